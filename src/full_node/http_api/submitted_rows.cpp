#include "http_api/submitted_rows.hpp"

#include <map>

#include "api/consumed_keys.hpp"
#include "base/overloaded.hpp"

namespace proofledger {
namespace {

bool is_settled(const RowResult& row) {
  return row.refusal || row.status.receipt_index;
}

}  // namespace

SubmittedRows::SubmittedRows(std::vector<Transaction> transactions)
    : transactions_(std::move(transactions)), hashes_(hash_transactions(transactions_)), rows_(transactions_.size()) {
  entries_.reserve(rows_.size());
  for (uint32_t row = 0; row < rows_.size(); ++row) entries_.push_back({get_key(row), row});
  std::ranges::sort(entries_, [this](const KeyEntry& left, const KeyEntry& right) {
    return std::tie(left.key, hashes_[left.row]) < std::tie(right.key, hashes_[right.row]);
  });
  for (const auto& [key, row] : entries_) {
    if (key.payment) attempt_rows_.push_back(row);
  }
  std::ranges::sort(attempt_rows_, {}, [this](uint32_t row) -> const Hash& { return hashes_[row]; });
}

const Transaction* SubmittedRows::find_row_with_attempt(const Hash& hash) const {
  const auto row = std::ranges::lower_bound(attempt_rows_, hash, {},
                                            [this](uint32_t index) -> const Hash& { return hashes_[index]; });
  return row != attempt_rows_.end() && hashes_[*row] == hash ? &transactions_[*row] : nullptr;
}

std::span<const SubmittedRows::KeyEntry> SubmittedRows::find_rows(const TransactionKey& first,
                                                                  const TransactionKey& last) const {
  return {std::ranges::lower_bound(entries_, first, {}, &KeyEntry::key),
          std::ranges::upper_bound(entries_, last, {}, &KeyEntry::key)};
}

void SubmittedRows::add_response(const ClientResponse& response) {
  std::visit(Overloaded{[](const QueryResponse&) {}, [this](const auto& notice) { add_notice(notice); }}, response);
}

bool SubmittedRows::settle_row(uint32_t row) {
  if (is_settled(rows_[row])) return false;
  if (rows_[row].status.state == TransactionState::unknown) ++answered_count_;
  ++settled_count_;
  return true;
}

std::span<const SubmittedRows::KeyEntry> SubmittedRows::find_copies(const Refusal& refusal) const {
  return std::ranges::equal_range(find_rows(refusal.key, refusal.key), refusal.transaction_hash, {},
                                  [this](const KeyEntry& entry) { return hashes_[entry.row]; });
}

const Transaction& SubmittedRows::get_transaction(const Refusal& refusal) const {
  return transactions_[find_copies(refusal).front().row];
}

void SubmittedRows::add_notice(const RefusalNotice& notice) {
  for (const Refusal& refusal : notice.refusals) {
    // Copies of one transaction are settled together, so the cost stays linear when each gets a refusal.
    for (const KeyEntry& entry : find_copies(refusal)) {
      if (!settle_row(entry.row)) break;
      rows_[entry.row].refusal = refusal;
    }
  }
}

void SubmittedRows::add_notice(const PendingNotice& notice) {
  for (const auto& [key, outcome] : notice.outcomes) {
    const auto entries = find_rows(key, key);
    for (const KeyEntry& entry : entries) {
      if (is_settled(rows_[entry.row])) continue;
      TransactionStatus& status = rows_[entry.row].status;
      if (status.state == TransactionState::unknown) ++answered_count_;
      status = {.state = TransactionState::pending, .height = notice.height};
      // The notice does not say which of several transactions with one key was executed.
      if (hashes_[entries.front().row] == hashes_[entries.back().row]) status.outcome = outcome;
    }
  }
}

void SubmittedRows::add_notice(const ReceiptNotice& notice) {
  const size_t initial_settled_count = settled_count_;
  // They are in the order of their records.
  const std::vector<Hash> other_hashes =
      has_attempts() ? hash_transactions(notice.other_transactions) : std::vector<Hash>();
  size_t other_index = 0;
  for (uint32_t index = 0; index < notice.proof.records.size(); ++index) {
    const OutcomeRecord& record = notice.proof.records[index];
    const auto settle_range = [&](const TransactionKey& first, const TransactionKey& last) {
      for (const KeyEntry& entry : find_rows(first, last)) {
        if (settle_row(entry.row))
          rows_[entry.row].status.receipt_index = {static_cast<uint32_t>(proofs_.size()), index};
      }
    };
    const bool is_other = other_index < other_hashes.size() && other_hashes[other_index] == record.transaction_hash;
    const Transaction* consumer =
        is_other ? &notice.other_transactions[other_index++] : find_row_with_attempt(record.transaction_hash);
    if (consumer != nullptr) {
      visit_consumed_keys(*consumer, record.outcome, settle_range);
    } else if (record.first_nonce != no_nonce) {
      settle_range({record.sender, record.first_nonce}, {record.sender, record.last_nonce});
    }
  }
  if (settled_count_ == initial_settled_count) return;
  proofs_.push_back(notice.proof);
  std::ranges::copy(notice.other_transactions, std::back_inserter(other_transactions_));
}

void SubmittedRows::refuse_row(uint32_t row, RefusalReason reason) {
  if (settle_row(row)) rows_[row] = make_refused_row(get_key(row), reason);
}

void SubmittedRows::refuse_rows(size_t first_row, RefusalReason reason) {
  for (auto row = static_cast<uint32_t>(first_row); row < rows_.size(); ++row) {
    if (rows_[row].status.state == TransactionState::unknown) refuse_row(row, reason);
  }
}

std::vector<AccountSlot> SubmittedRows::list_unanswered_slots() const {
  std::vector<AccountSlot> slots;
  for (const auto& [key, row] : entries_) {
    if (key.payment && !is_settled(rows_[row]) && rows_[row].status.state == TransactionState::unknown)
      slots.push_back({key.sender, derive_id_slot(*key.payment)});
  }
  return slots;
}

bool SubmittedRows::awaits_receipt(const NonceStateLookup& get_state) const {
  return std::ranges::any_of(entries_, [&](const KeyEntry& entry) {
    return !is_settled(rows_[entry.row]) && get_state(entry.key) == NonceState::finalized;
  });
}

void SubmittedRows::reconcile_rows(const NonceStateLookup& get_state, Height finalized_height) {
  for (const auto& [key, row] : entries_) {
    if (is_settled(rows_[row])) continue;
    const NonceState state = get_state(key);
    if (state == NonceState::finalized) {
      refuse_row(row, RefusalReason::not_ready);
    } else if (state == NonceState::unused || rows_[row].status.height <= finalized_height) {
      rows_[row].status = {};
    }
  }
}

BatchResult SubmittedRows::take_result(Height finalized_height) {
  // A record's transaction is one of the rows, or came with its notice. Most batches never need this table.
  std::map<Hash, const Transaction*> transactions_by_hash;
  const auto find_transaction = [&](const Hash& hash) {
    if (transactions_by_hash.empty()) {
      for (size_t row = 0; row < rows_.size(); ++row) transactions_by_hash[hashes_[row]] = &transactions_[row];
      for (const Transaction& other : other_transactions_) transactions_by_hash[hash_transaction(other)] = &other;
    }
    return *transactions_by_hash.at(hash);
  };
  for (size_t row = 0; row < rows_.size(); ++row) {
    TransactionStatus& status = rows_[row].status;
    status.finalized_height = finalized_height;
    const Transaction& submitted = transactions_[row];
    if (submitted.payment && !rows_[row].refusal) {
      rows_[row].payment = PaymentDetails{submitted.payment->id, submitted.payment->attempt};
    }
    if (!status.receipt_index) continue;
    const OutcomeProof& proof = proofs_[status.receipt_index->proof_index];
    const OutcomeRecord& record = proof.records[status.receipt_index->record_index];
    if (record.transaction_hash != hashes_[row]) status.transaction = find_transaction(record.transaction_hash);
    const StatusRequest request{.key = get_transaction_key(submitted), .operation = submitted.operation};
    const bool is_conflict =
        status.transaction && (submitted.payment ? is_payment_conflict(request.operation, *status.transaction)
                                                 : !is_requested_operation(request, *status.transaction));
    if (auto& payment = rows_[row].payment)
      payment->state = get_attempt_state(record.outcome, payment->attempt.value());
    status.state = is_conflict ? TransactionState::conflict : TransactionState::final;
    status.height = proof.finality.headers.front().height;
    status.outcome = is_conflict ? std::nullopt : std::optional(record.outcome);
  }
  return {finalized_height, std::move(rows_), std::move(proofs_)};
}

}  // namespace proofledger
