#include "net/thread_job_queue.hpp"

#include <exception>

#include "base/assert.hpp"
#include "net/event_loop.hpp"
#include "runtime/event_trace.hpp"

namespace proofledger {

ThreadJobQueue::ThreadJobQueue(std::string name, unsigned thread_count_max, PostFunction post)
    : name_(std::move(name)), thread_count_max_(thread_count_max), post_(std::move(post)) {
  PROOFLEDGER_ASSERT(thread_count_max > 0, "job queue {} has no thread", name_);
}

void ThreadJobQueue::submit(Callback work, Callback on_done) {
  {
    const std::lock_guard lock(mutex_);
    if (is_stopping_) return;
    jobs_.push_back({std::move(work), std::move(on_done)});
    if (is_started_ && jobs_.size() > idle_thread_count_ && threads_.size() < thread_count_max_) {
      threads_.emplace_back([this] { run_worker(); });
    }
    // The worker that takes the earlier job wakes the next one, which spares the protocol thread a system call.
    if (jobs_.size() > 1) return;
  }
  condition_.notify_one();
}

void ThreadJobQueue::start_threads() {
  const std::lock_guard lock(mutex_);
  is_started_ = true;
  while (threads_.size() < std::min<size_t>(jobs_.size(), thread_count_max_))
    threads_.emplace_back([this] { run_worker(); });
}

void ThreadJobQueue::request_stop() {
  const std::lock_guard lock(mutex_);
  is_stopping_ = true;
  condition_.notify_all();
}

void ThreadJobQueue::join_threads() {
  request_stop();
  for (std::thread& thread : threads_) thread.join();
  threads_.clear();
  jobs_.clear();
}

std::optional<ThreadJobQueue::Job> ThreadJobQueue::wait_for_job() {
  std::unique_lock lock(mutex_);
  ++idle_thread_count_;
  condition_.wait(lock, [this] { return is_stopping_ || !jobs_.empty(); });
  --idle_thread_count_;
  if (is_stopping_) return std::nullopt;
  Job job = std::move(jobs_.front());
  jobs_.pop_front();
  const bool has_more_jobs = !jobs_.empty();
  lock.unlock();
  if (has_more_jobs) condition_.notify_one();
  return job;
}

void ThreadJobQueue::run_worker() {
  set_thread_name(name_);
  while (std::optional<Job> job = wait_for_job()) {
    try {
      const TraceSpan span(name_);
      job->work();
    } catch (...) {
      // Later jobs may assume that this one succeeded, as a sync assumes of the write before it.
      request_stop();
      job->on_done = [exception = std::current_exception()] { std::rethrow_exception(exception); };
    }
    // State that both callbacks share is then released last on the protocol thread.
    job->work = nullptr;
    if (job->on_done) post_(std::move(job->on_done));
  }
}

}  // namespace proofledger
