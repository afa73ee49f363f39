#pragma once

#include <deque>
#include <list>
#include <random>
#include <thread>

#include "bench/connection_record.hpp"
#include "bench/http_connection.hpp"
#include "client/receipt_verification.hpp"

namespace proofledger {

/// A thread with some of the connections of a run. Each sends one transfer at a time, or holds one subscription. After
/// any failure it reconnects to the next endpoint, and repeats its transfer or resumes its cursor.
class ConnectionWorker {
 public:
  /// They outlive the worker.
  struct Dependencies {
    const ChainContext& chain;
    const std::vector<HttpEndpoint>& endpoints;
    const HttpCredentials& credentials;
    ConnectionRecord& record;
  };

  explicit ConnectionWorker(const Dependencies& dependencies);
  ~ConnectionWorker();

  // These are thread-safe.
  /// Without `subscribed_account`, the connection is for transfers. `index` is unique in the run.
  void add_connection(size_t index, std::optional<AccountId> subscribed_account);
  void submit(std::vector<Submission> submissions, const ResultHandler& on_results);
  /// Closes every connection, and opens it again.
  void reconnect_all();

 private:
  class AppConnection;
  class PayingConnection;
  class SubscribedConnection;

  void send_transfers();
  void close_stalled_connections();
  /// Returns a random delay, so that retries spread out.
  Duration draw_retry_delay();

  const Dependencies dependencies_;
  EventLoop loop_;
  FinalityVerifier verifier_{dependencies_.chain};
  std::minstd_rand generator_{std::random_device()()};
  ResultHandler on_results_;
  std::deque<Submission> queue_;
  std::vector<std::unique_ptr<AppConnection>> connections_;
  /// The longest idle one is first, so that all are in use.
  std::list<PayingConnection*> idle_connections_;
  std::thread thread_;
};

}  // namespace proofledger
