#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "runtime/job_queue.hpp"

namespace proofledger {

/// A JobQueue that starts a thread only when a job finds none idle.
class ThreadJobQueue final : public JobQueue {
 public:
  /// Called on a worker thread to run a callback on the protocol thread.
  using PostFunction = std::function<void(Callback)>;

  /// An exception from a job is rethrown by the callback that is posted instead of its `on_done`.
  ThreadJobQueue(std::string name, unsigned thread_count_max, PostFunction post);
  ~ThreadJobQueue() override { join_threads(); }

  void submit(Callback work, Callback on_done) override;
  /// Jobs only accumulate until this call.
  void start_threads();
  /// Starts no further job.
  void request_stop();
  /// Waits for the running jobs and discards the others.
  void join_threads();

 private:
  struct Job {
    Callback work;
    Callback on_done;
  };

  std::optional<Job> wait_for_job();
  void run_worker();

  const std::string name_;
  const unsigned thread_count_max_;
  const PostFunction post_;
  std::mutex mutex_;
  std::condition_variable condition_;
  std::deque<Job> jobs_;
  std::vector<std::thread> threads_;
  size_t idle_thread_count_ = 0;
  bool is_started_ = false;
  bool is_stopping_ = false;
};

}  // namespace proofledger
