#pragma once

#include <boost/json/object.hpp>

#include "bench/http_submitter.hpp"

namespace proofledger {

struct ConnectionLoadOptions {
  /// For transfers.
  size_t connection_count = 0;
  /// Each has a connection of its own.
  size_t subscription_count = 0;
  /// After the first transfer, when all connections close and open again.
  std::optional<uint64_t> reconnect_second;
};

/// Submits each transfer in a request of its own, over persistent connections, as the apps of many wallets do. Other
/// connections subscribe to the outcomes of the run's first recipients. Every receipt is verified.
class ConnectionLoad {
 public:
  /// Returns once all connections are open. `wallet_count` and `seed` are those of the traffic.
  static Result<std::unique_ptr<ConnectionLoad>> open(const ChainContext& chain, const HttpTargets& targets,
                                                      const ConnectionLoadOptions& options, uint32_t wallet_count,
                                                      uint64_t seed);
  virtual ~ConnectionLoad() = default;

  /// `on_results` is called from several threads.
  virtual void submit(std::span<const Submission> submissions, const ResultHandler& on_results) = 0;
  /// Waits up to `timeout` for the connections to be open, and the subscribers to have their outcomes. Returns false if
  /// they are not.
  virtual bool wait_for_completion(Duration timeout) = 0;
  virtual boost::json::object format_report() = 0;
};

}  // namespace proofledger
