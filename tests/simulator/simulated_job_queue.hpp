#pragma once

#include <deque>

#include "simulator/simulated_host.hpp"

namespace proofledger {

/// A job occupies one of `thread_count` virtual threads. Its work runs atomically, at one instant of that interval.
class SimulatedJobQueue final : public JobQueue {
 public:
  SimulatedJobQueue(SimulatedHost& host, std::string_view name, unsigned thread_count)
      : host_(host), name_(name), idle_thread_count_(thread_count) {}

  void submit(Callback work, Callback on_done) override {
    waiting_jobs_.push_back({std::move(work), std::move(on_done)});
    start_next_job();
  }

  void discard_jobs() { waiting_jobs_.clear(); }

 private:
  struct Job {
    Callback work;
    Callback on_done;
  };

  void start_next_job() {
    if (idle_thread_count_ == 0 || waiting_jobs_.empty()) return;
    --idle_thread_count_;
    const Duration delay = host_.random_.draw_duration(host_.settings.job_duration);
    host_.schedule(delay, [this, job = std::move(waiting_jobs_.front())]() mutable { run_work(std::move(job)); });
    waiting_jobs_.pop_front();
  }

  void run_work(Job job) {
    Duration duration = host_.run_job_work(job.work);
    if (host_.settings.adjust_job_duration) duration = host_.settings.adjust_job_duration(name_, duration);
    Callback finish_job = [this, on_done = std::move(job.on_done)] {
      ++idle_thread_count_;
      start_next_job();
      if (on_done) on_done();
    };
    if (!host_.settings.occupy_core) return host_.schedule(duration, std::move(finish_job));
    // The host owns the callback, so that the end of the process discards it.
    const uint64_t callback_id = host_.next_callback_id_++;
    host_.callbacks_.emplace(callback_id, std::move(finish_job));
    host_.settings.occupy_core(name_, duration, [&host = host_, callback_id] { host.run_callback(callback_id); });
  }

  SimulatedHost& host_;
  std::string name_;
  unsigned idle_thread_count_;
  std::deque<Job> waiting_jobs_;
};

}  // namespace proofledger
