#pragma once

#include <deque>

#include "http_api/batch_result.hpp"
#include "http_api/http_exchange.hpp"

namespace proofledger {

/// Each account of a look-up takes a query of its own.
inline constexpr size_t lookup_account_count_max = 1024;

/// Looks up the ids of many accounts, with several queries at a time.
class PaymentLookup : public std::enable_shared_from_this<PaymentLookup> {
 public:
  /// Sorts, so it belongs on a worker thread, like take_rows().
  PaymentLookup(std::vector<PaymentRequest> requests, ProofScope proof_scope);

  size_t get_request_count() const { return requests_.size(); }
  size_t count_accounts() const;
  /// Calls `on_done` once every query has an answer, or one has failed. `exchange` owns the look-up until then.
  void send_queries(HttpExchange& exchange, const Callback& on_done);
  const std::optional<QueryError>& get_error() const { return error_; }

  /// Appends the proofs to `result`, and lowers its finalized_height to that of the answers. Returns a row for each
  /// request, which is empty if its query has no answer.
  std::vector<std::optional<RowResult>> take_rows(BatchResult& result);

 private:
  /// The requests from `begin` to before `end`, which have one account.
  struct Part {
    size_t begin = 0;
    size_t end = 0;
  };

  void add_answer(const Part& part, const Answer& answer);

  ProofScope proof_scope_;
  /// By ascending account, and otherwise in their given order.
  std::vector<PaymentRequest> requests_;
  /// The given index of each request.
  std::vector<size_t> row_indexes_;
  std::deque<Part> unsent_parts_;
  size_t running_count_ = 0;
  std::vector<std::pair<Part, PaymentsAnswer>> answers_;
  std::optional<QueryError> error_;
};

}  // namespace proofledger
