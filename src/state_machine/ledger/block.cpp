#include "ledger/block.hpp"

#include "base/assert.hpp"

namespace proofledger {

const char* get_skip_reason_name(SkipReason reason) {
  static constexpr std::array names = {
      "unknown_sender",        "nonce_used",        "expired",         "wrong_key",
      "nonce_ranges_full",     "invalid_fields",    "not_authorized",  "attempt_used",
      "attempt_not_open",      "wrong_generation",  "import_required", "format_not_accepted",
      "account_not_certified", "payments_suspended"};
  static_assert(names.size() == static_cast<size_t>(get_last_enumerator(SkipReason())) + 1);
  return names.at(static_cast<size_t>(reason));
}

std::vector<OutcomeRecord> list_outcome_records(std::span<const Transaction> transactions,
                                                std::span<const Hash> transaction_hashes, const BlockResults& results) {
  PROOFLEDGER_ASSERT(transaction_hashes.size() == transactions.size() && results.results.size() == transactions.size(),
                     "{} transactions have {} hashes and {} results", transactions.size(), transaction_hashes.size(),
                     results.results.size());
  std::vector<OutcomeRecord> records;
  records.reserve(transactions.size());
  AccountId next_account_id = results.initial_account_count;
  for (size_t index = 0; index < transactions.size(); ++index) {
    const auto* outcome = std::get_if<Outcome>(&results.results[index]);
    if (outcome == nullptr) continue;
    const Transaction& transaction = transactions[index];
    records.push_back({.transaction_hash = transaction_hashes[index],
                       .sender = transaction.sender,
                       .first_nonce = transaction.nonce,
                       .last_nonce = get_last_nonce(transaction),
                       .outcome = *outcome,
                       .opened_account = opens_account(transaction, *outcome) ? next_account_id++ : 0});
  }
  return records;
}

BlockOutcomes build_block_outcomes(const Block& block, const BlockResults& results) {
  BlockOutcomes outcomes;
  outcomes.records = list_outcome_records(block.transactions, block.data_tree.get_leaves(), results);
  outcomes.transaction_indexes.reserve(outcomes.records.size());
  for (uint32_t index = 0; index < results.results.size(); ++index) {
    if (std::holds_alternative<Outcome>(results.results[index])) outcomes.transaction_indexes.push_back(index);
  }
  outcomes.tree = MerkleTree(hash_outcome_records(outcomes.records));
  return outcomes;
}

}  // namespace proofledger
