#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "client/receipt_verification.hpp"
#include "client/submission.hpp"
#include "net/http.hpp"

namespace proofledger {

struct HttpTargets {
  /// The producers' base URLs.
  std::vector<std::string> urls;
  HttpCredentials credentials;
};

std::optional<RefusalReason> find_refusal_reason(std::string_view code);

/// Removes the producers that do not answer an authenticated request. Fails with the last one's error if none remains.
Status remove_unusable_targets(HttpTargets& targets);

/// Submits through POST /v1/transactions/batch, verifies every receipt, and resubmits rows that have none to the next
/// producer. Each of its threads has one request in flight. Thread-safe.
class HttpSubmitter {
 public:
  /// `on_results` is called from several threads.
  HttpSubmitter(const ChainContext& chain, HttpTargets targets, ResultHandler on_results);
  /// Waits for the requests in flight, and discards the queue.
  ~HttpSubmitter();

  void submit(std::span<const Submission> submissions);

 private:
  void run_worker(const std::stop_token& stop);
  /// Returns the next batch and the URL for it, or an empty batch after a stop.
  std::pair<std::vector<Submission>, std::string_view> take_batch(const std::stop_token& stop);
  /// Reports the results in a response, and returns the submissions to repeat.
  std::vector<Submission> send_batch(std::string_view url, std::vector<Submission> batch, FinalityVerifier& verifier);

  const ChainContext& chain_;
  const HttpTargets targets_;
  const ResultHandler on_results_;
  /// Held by the one thread that waits for the next batch.
  std::mutex turn_mutex_;
  std::chrono::steady_clock::time_point next_batch_time_;
  size_t batch_count_ = 0;
  std::mutex mutex_;
  std::condition_variable_any queue_changed_;
  std::deque<Submission> queue_;
  /// The last member, so that the threads are joined first.
  std::vector<std::jthread> workers_;
};

}  // namespace proofledger
