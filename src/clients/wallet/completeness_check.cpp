#include "wallet/completeness_check.hpp"

#include "ledger/effects.hpp"

namespace proofledger {
namespace {

constexpr ErrorCode error_code = "statement_inconsistent";
constexpr uint32_t page_receipt_count = 1000;

void extend_digest(Hash& digest, OutcomePosition position, const OutcomeRecord& record, const Operation& operation) {
  digest = hash_values(HashDomain("proofledger statement entries"), digest, position, record, operation);
}

}  // namespace

CompletenessCheck::CompletenessCheck(const AccountProofAnswer& opening, const AccountProofAnswer& closing)
    : account_id_(closing.proof.account_id),
      last_height_(closing.finality.headers.front().height),
      expected_count_(closing.proof.account.entry_count - opening.proof.account.entry_count),
      next_position_{opening.finality.headers.front().height + 1, 0} {}

CompletenessCheck::CompletenessCheck(const AccountProofAnswer& closing)
    : account_id_(closing.proof.account_id),
      last_height_(closing.finality.headers.front().height),
      closing_account_(closing.proof.account),
      next_position_{1, 0} {}

void CompletenessCheck::add_entry(const OutcomeEntry& entry) {
  extend_digest(entry_digest_, entry.position, entry.record, entry.operation);
}

std::optional<OutcomesQuery> CompletenessCheck::get_next_query() const {
  if (next_position_.height > last_height_) return std::nullopt;
  return OutcomesQuery{.first_position = next_position_,
                       .last_height = last_height_,
                       .account_id = account_id_,
                       .entry_count_max = page_receipt_count,
                       .includes_receipts = true};
}

Status CompletenessCheck::add_receipts(const OutcomesAnswer& answer) {
  const OutcomePosition first_position = next_position_;
  std::vector<AccountId> account_ids;
  for (const auto& [proof, transactions] : answer.receipts) {
    for (size_t index = 0; index < transactions.size(); ++index) {
      const OutcomePosition position{proof.finality.headers.front().height, proof.indexes[index]};
      list_statement_accounts(proof.records[index], transactions[index], account_ids);
      if (position < next_position_ || position.height > last_height_ ||
          std::ranges::count(account_ids, account_id_) == 0) {
        return make_error(error_code, "the receipt {} of block {} is repeated, or is no entry of this statement",
                          position.index, position.height);
      }
      extend_digest(receipt_digest_, position, proof.records[index], transactions[index].operation);
      if (!expected_count_) used_keys_.add_receipt(transactions[index], proof.records[index].outcome);
      ++receipt_count_;
      next_position_ = {position.height, position.index + 1};
    }
  }
  next_position_ = std::max(next_position_, answer.next_position);
  if (next_position_ != first_position) return {};
  return make_error(error_code, "a page of receipts does not advance from block {}", first_position.height);
}

Status CompletenessCheck::check_completeness() const {
  if (!expected_count_) {
    PROOFLEDGER_RETURN_IF_ERROR(used_keys_.check_account(closing_account_));
  } else if (receipt_count_ != *expected_count_) {
    return make_error(error_code, "the entry_count of wallet {} rose by {}, but the producers sent {} receipts",
                      account_id_, *expected_count_, receipt_count_);
  }
  if (entry_digest_ == receipt_digest_) return {};
  return make_error(error_code, "the entries of the statement differ from its {} receipts", receipt_count_);
}

}  // namespace proofledger
