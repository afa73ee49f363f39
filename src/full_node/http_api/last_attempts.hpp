#pragma once

// A failed attempt does not show that its id is unpaid, an import does not show what was paid, and the refusal of
// a later attempt does not show whether the id has ended. A submission's response describes such a row by a look-up.

#include "http_api/payment_lookup.hpp"

namespace proofledger {

class LastAttemptLookup {
 public:
  /// `result` has a row for each of `submitted`. It belongs on a worker thread, like take_result().
  LastAttemptLookup(std::span<const Transaction> submitted, BatchResult result);

  PaymentLookup& get_lookup() { return *lookup_; }
  /// Refuses the rows whose look-up has no answer.
  BatchResult take_result();

 private:
  std::span<const Transaction> submitted_;
  BatchResult result_;
  /// The row of each request of lookup_.
  std::vector<size_t> row_indexes_;
  std::shared_ptr<PaymentLookup> lookup_;
};

}  // namespace proofledger
