#pragma once

#include <deque>

#include "net/time_budget.hpp"
#include "queries/state_checks.hpp"
#include "sessions/responses.hpp"

namespace proofledger {

/// Confirms the state for each read without a session, and starts the confirmed reads in batches.
template <typename Read>
class BatchingReader {
 public:
  virtual ~BatchingReader() = default;

  void add_read(Read read) {
    ++read_count_;
    if (auto error = check_caught_up(host_, read.allows_stale_state))
      return refuse_read(std::move(read), std::move(*error));
    if (!read.allows_stale_state && !host_.is_ready())
      return refuse_read(std::move(read), make_unconfirmed_error(host_.get_executor()));
    if (open_count_ >= open_count_max) {
      return refuse_read(std::move(read),
                         make_retryable_error("overloaded", "{} reads of this kind are open", open_count_));
    }
    ++open_count_;
    if (read.allows_stale_state) return enqueue_read(std::move(read));
    host_.confirm_state([this, read = std::move(read)](bool is_confirmed) mutable {
      if (!is_confirmed) return submit_error(std::move(read), make_unconfirmed_error(host_.get_executor()));
      enqueue_read(std::move(read));
    });
  }

  void refuse_read(Read read, QueryError error) {
    ++open_count_;
    submit_error(std::move(read), std::move(error));
  }

  void add_status(NodeStatus& status) const {
    status.numbers["ingress_queued_queries"] += open_count_;
    status.numbers["ingress_queries_total"] += read_count_;
  }

 protected:
  static constexpr size_t job_read_count_max = 64;

  /// `budget` limits the time on the protocol thread.
  BatchingReader(const ClientService::Dependencies& dependencies, TimeBudget& budget)
      : scheduler_(dependencies.runtime.scheduler), host_(dependencies.host), budget_(budget) {}

  /// Passes `error` to the handler of the open `read` on a reader thread.
  virtual void submit_error(Read read, QueryError error) = 0;
  /// Calls take_read() until that returns nothing.
  virtual void start_batch() = 0;

  /// Returns the next confirmed read, unless the batch has had one and has taken batch_duration_max.
  std::optional<Read> take_read() {
    if (confirmed_reads_.empty()) return std::nullopt;
    if (std::exchange(has_taken_read_, true) && scheduler_.get_time() >= batch_start_time_ + batch_duration_max) {
      return std::nullopt;
    }
    Read read = std::move(confirmed_reads_.front());
    confirmed_reads_.pop_front();
    return read;
  }

  void close_reads(size_t count) { open_count_ -= count; }
  IngressHost& get_host() const { return host_; }
  /// `read` must be open and confirmed.
  void enqueue_read(Read read) {
    confirmed_reads_.push_back(std::move(read));
    schedule_batch();
  }

 private:
  /// Above the number of HTTP connections, so only the reads of closed ones reach it.
  static constexpr size_t open_count_max = 131'072;
  static constexpr Duration batch_duration_max = 1ms;

  void schedule_batch() {
    if (confirmed_reads_.empty() || std::exchange(is_batch_scheduled_, true)) return;
    scheduler_.schedule(budget_.get_delay(scheduler_.get_time()), [this] {
      batch_start_time_ = scheduler_.get_time();
      has_taken_read_ = false;
      start_batch();
      budget_.charge_interval(batch_start_time_, scheduler_.get_time());
      is_batch_scheduled_ = false;
      schedule_batch();
    });
  }

  Scheduler& scheduler_;
  IngressHost& host_;
  TimeBudget& budget_;
  std::deque<Read> confirmed_reads_;
  bool is_batch_scheduled_ = false;
  TimePoint batch_start_time_;
  bool has_taken_read_ = false;
  size_t open_count_ = 0;
  uint64_t read_count_ = 0;
};

}  // namespace proofledger
