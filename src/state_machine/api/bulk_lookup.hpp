#pragma once

#include "api/transaction_status.hpp"

namespace proofledger {

/// Splits the look-up of many nonces into queries, one at a time, and joins their answers.
class BulkLookup {
 public:
  explicit BulkLookup(std::span<const StatusRequest> requests);

  bool is_complete() const { return has_answer_ && answered_count_ == keys_.size(); }
  BulkLookupQuery get_next_query() const;
  /// Takes the answer to get_next_query().
  void add_answer(BulkLookupAnswer answer);
  /// Returns true if get_next_query() has become small enough to avoid the error with `error_code`.
  bool try_shrink_query(const ErrorCode& error_code);

  /// Its finalized height is the lowest of all answers, at which every absent nonce was unused.
  const BulkLookupAnswer& get_answer() const { return answer_; }

 private:
  size_t get_next_key_count() const { return std::min(key_count_max_, keys_.size() - answered_count_); }

  /// Ascending, so that nonces of one block tend to share a query and a proof.
  std::vector<TransactionKey> keys_;
  size_t answered_count_ = 0;
  size_t key_count_max_ = lookup_key_count_max;
  bool has_answer_ = false;
  BulkLookupAnswer answer_{.finalized_height = UINT64_MAX};
};

}  // namespace proofledger
