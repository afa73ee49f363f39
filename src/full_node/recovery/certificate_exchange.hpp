#pragma once

#include "recovery/recovery_context.hpp"

namespace proofledger {

/// Keeps receipts short: fetches the certificates that a catch-up or repair of headers has skipped from other holders,
/// and serves this holder's.
class CertificateExchange {
 public:
  explicit CertificateExchange(const RecoveryContext& context);

  void update();
  void handle_request(uint32_t sender_index, const CertificateRequest& request);
  void handle_response(uint32_t sender_index, CertificateResponse response);

 private:
  /// Stores the valid ones of `certificates`, and asks the next source if the range still has a long proof.
  void check_range(std::vector<QuorumCertificate> certificates);
  void request_range(const CertificateRequest& request);

  const RecoveryContext& context_;
  JobQueue& queue_;
  /// The senders whose request is being served.
  std::set<uint32_t> served_indexes_;

  /// The range that is being completed.
  std::optional<CertificateRequest> range_;
  /// The sources that have not been asked for `range_`.
  std::vector<uint32_t> source_indexes_;
  std::optional<uint32_t> requested_index_;
  TimePoint deadline_;
};

}  // namespace proofledger
