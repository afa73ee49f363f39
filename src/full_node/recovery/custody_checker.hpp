#pragma once

#include <set>

#include "recovery/custody_digest.hpp"

namespace proofledger {

/// Checks which holders have the same final headers and blocks as this one, one check at a time.
class CustodyChecker {
 public:
  struct Report {
    /// Only own.stored_heights were checked. If there are none, no holder was asked.
    CustodyDigest own;
    std::vector<uint32_t> passed_holders;
  };

  struct Request {
    /// At most check_height_count_max final heights.
    std::vector<Height> heights;
    std::set<uint32_t> holders;
    /// Ends the check early if it returns true for the holders that have passed. It may be null.
    std::function<bool(std::span<const uint32_t>)> is_sufficient;
    /// Fails if an own header is unreadable.
    std::function<void(const Result<Report>&)> on_done;
  };

  /// `queue` reads the own blocks.
  CustodyChecker(const RecoveryContext& context, JobQueue& queue) : context_(context), queue_(queue) {}

  /// The previous check must have reported.
  void start_check(Request request);
  void handle_answer(uint32_t sender_index, const CustodyAnswer& answer);

  /// Returns the number of answers that were wrong, negative or missing at the timeout.
  uint64_t get_failure_count() const { return failure_count_; }

 private:
  struct Check {
    /// Its holders are those that have not answered.
    Request request;
    Hash nonce;
    Report report;
  };

  void send_check(Check check);
  void record_failure(uint32_t holder_index, std::string_view reason);
  void finish_check();

  const RecoveryContext& context_;
  JobQueue& queue_;
  std::optional<Check> check_;
  uint64_t failure_count_ = 0;
};

}  // namespace proofledger
