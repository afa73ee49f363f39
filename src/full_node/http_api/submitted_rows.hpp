#pragma once

#include "http_api/batch_result.hpp"
#include "ids/id_store.hpp"
#include "sessions/nonce_state.hpp"

namespace proofledger {

/// Matches the notices of a session with the rows that it submitted. Rows may repeat or contradict each other.
class SubmittedRows {
 public:
  /// Hashes and sorts, so it belongs on a worker thread, like take_result().
  explicit SubmittedRows(std::vector<Transaction> transactions);

  std::span<const Transaction> get_transactions() const { return transactions_; }
  bool has_attempts() const { return !attempt_rows_.empty(); }
  /// Returns true if every row is refused, final or, unless `requires_finality`, pending.
  bool is_complete(bool requires_finality) const {
    return (requires_finality ? settled_count_ : answered_count_) == rows_.size();
  }

  /// `refusal` must be for one of the rows.
  const Transaction& get_transaction(const Refusal& refusal) const;
  void add_response(const ClientResponse& response);
  /// Refuses the rows from `first_row` on for `reason`, unless they have an answer.
  void refuse_rows(size_t first_row, RefusalReason reason);

  /// Returns the slots of the keyed rows that have no answer.
  std::vector<AccountSlot> list_unanswered_slots() const;

  using NonceStateLookup = std::function<NonceState(const TransactionKey&)>;
  /// Returns true if a row has a final key, and neither a receipt nor a refusal yet.
  bool awaits_receipt(const NonceStateLookup& get_state) const;
  /// Makes the rows true at `finalized_height`: refuses as not_ready those that await a receipt, and
  /// withdraws the pending outcomes of dropped blocks. No response may follow.
  void reconcile_rows(const NonceStateLookup& get_state, Height finalized_height);

  BatchResult take_result(Height finalized_height);

 private:
  struct KeyEntry {
    TransactionKey key;
    uint32_t row = 0;
  };

  std::span<const KeyEntry> find_rows(const TransactionKey& first, const TransactionKey& last) const;
  std::span<const KeyEntry> find_copies(const Refusal& refusal) const;
  void add_notice(const RefusalNotice& notice);
  void add_notice(const PendingNotice& notice);
  void add_notice(const ReceiptNotice& notice);
  /// Returns null unless a row has an attempt and the transaction `hash`.
  const Transaction* find_row_with_attempt(const Hash& hash) const;
  /// Counts the row as refused or final. Returns false if it was already.
  bool settle_row(uint32_t row);
  void refuse_row(uint32_t row, RefusalReason reason);
  TransactionKey get_key(uint32_t row) const { return get_transaction_key(transactions_[row]); }

  std::vector<Transaction> transactions_;
  std::vector<Hash> hashes_;
  /// By ascending key.
  std::vector<KeyEntry> entries_;
  /// The rows that have an attempt, by ascending hash. A record does not name its attempts.
  std::vector<uint32_t> attempt_rows_;
  std::vector<RowResult> rows_;
  std::vector<OutcomeProof> proofs_;
  std::vector<Transaction> other_transactions_;
  size_t answered_count_ = 0;
  size_t settled_count_ = 0;
};

}  // namespace proofledger
