#pragma once

#include "http_api/payment_lookup.hpp"

namespace proofledger {

/// A look-up that also finds the payments which an import did not match to their keys. See api/unmatched_payments.hpp.
class KeyLookup {
 public:
  /// Sorts and hashes, so it belongs on a worker thread, like make_result().
  KeyLookup(std::vector<PaymentRequest> requests, ProofScope proof_scope);

  const PaymentLookup& get_id_lookup() const { return *id_lookup_; }
  /// Calls `on_done` once every query has an answer, or one has failed. `on_done` must own this object.
  void send_queries(HttpExchange& exchange, const Callback& on_done);
  const std::optional<QueryError>& get_error() const;
  /// Call it once, and only without an error.
  BatchResult make_result(Height finalized_height);

 private:
  struct KeyRow {
    size_t index = 0;
    PaymentRequest reference_request;
    PaymentId tag_id;
  };

  static std::vector<KeyRow> list_key_rows(std::span<const PaymentRequest> requests);

  ProofScope proof_scope_;
  std::vector<KeyRow> key_rows_;
  std::shared_ptr<PaymentLookup> id_lookup_;
  /// Has two requests for each of key_rows_, once id_lookup_ has ended.
  std::shared_ptr<PaymentLookup> record_lookup_;
};

}  // namespace proofledger
