#pragma once

#include "execution/pipeline.hpp"
#include "history/snapshot.hpp"
#include "ids/id_flush.hpp"
#include "sessions/client_service.hpp"

namespace proofledger {

/// Writes a snapshot of the finalized state now and then, one chunk at a time, while execution continues. It
/// also moves buffered ids to pages. A snapshot that does not fit on the disk, or whose write fails, is skipped.
class SnapshotTaker {
 public:
  struct Dependencies {
    Runtime runtime;
    Pipeline& pipeline;
    HeaderStore& header_store;
    ClientService& clients;
    std::filesystem::path directory;
    /// 0 derives the interval from the account count.
    uint64_t interval_transactions = 0;
    IdFlushLimits id_flush_limits;
    uint32_t holder_index = 0;
    uint32_t holder_count = 1;
    std::function<Height()> get_durable_height;
    std::function<Height()> get_indexed_height;
  };

  explicit SnapshotTaker(Dependencies dependencies);

  /// Counts a finalized block towards the interval.
  void count_block(const Block& block);
  /// Must follow Executor::finalize() and ClientService::on_block_finalized(). A holder that `is_replaying` lets three
  /// intervals elapse, because a snapshot would slow a replay that usually ends sooner.
  void start_due_snapshot(bool is_replaying);
  /// For a state that continues from a snapshot.
  void restart_interval() { draw_interval(); }
  /// Makes the current snapshot end without a file, unless it is being committed.
  void cancel_snapshot() { is_cancelled_ = true; }
  /// Starts a snapshot now, unless one is being written or the last one ended recently.
  void request_snapshot();
  bool is_writing() const { return current_.has_value(); }
  /// Returns true while the current snapshot is so slow that the ids behind it must not grow any further.
  bool must_finalization_wait() const { return is_writing() && unsaved_cost_ >= 2 * get_overdue_cost(); }
  uint64_t get_skipped_count() const { return skipped_count_; }

 private:
  void draw_interval();
  /// From this unsaved_cost_ on, snapshots neither pause nor yield to the block log.
  int64_t get_overdue_cost() const;
  bool is_overdue() const { return unsaved_cost_ >= get_overdue_cost(); }
  void start_snapshot(Height height);
  void open_writer();
  void write_id_buckets(uint32_t chunk_count);
  void write_accounts(uint32_t chunk_count);
  void commit_snapshot();
  /// `waited_duration` is how long the chunk has yielded to the block log.
  void write_next_chunk(Duration waited_duration = {});
  /// Runs `step` on queue_ unless an earlier one has failed, and then `on_done`.
  void run_step(std::function<Status()> step, Callback on_done);
  /// Like run_step(), and then continues with the next chunk.
  void run_chunk_step(uint32_t chunk_count, std::function<Status()> step);
  bool is_disk_contended() const {
    return dependencies_.runtime.scheduler.get_time() < contention_end_time_ && !is_overdue();
  }
  /// Extends the contention, or starts one that lasts twice as long as the previous one.
  void record_contention();
  void finish_snapshot();

  Dependencies dependencies_;
  JobQueue& queue_;
  /// The next three are in the units of sum_resource_weights(). The second is negative while a snapshot is overdue.
  int64_t interval_ = 0;
  int64_t remaining_cost_ = 0;
  /// Of the blocks since the last snapshot started.
  int64_t unsaved_cost_ = 0;
  /// When the cost counted so far would have accrued at the highest counted rate.
  TimePoint paced_time_ = TimePoint::min();
  TimePoint start_time_;
  TimePoint next_request_time_ = TimePoint::min();
  TimePoint next_start_time_;
  std::optional<SnapshotInfo> current_;
  /// The indexed height after the flush that precedes the current snapshot.
  Height indexed_height_ = 0;
  uint32_t written_count_ = 0;
  /// After a chunk has waited, each is synced until this time, so that the block log never waits for more than one.
  TimePoint contention_end_time_ = TimePoint::min();
  /// For how long the last wait extends the contention.
  Duration contention_timeout_{};
  /// When the last step of chunks was submitted, or the writer was opened.
  TimePoint step_time_;
  bool is_cancelled_ = false;
  /// Used only by jobs of queue_.
  std::unique_ptr<SnapshotWriter> writer_;
  /// Null if the state has no ids. Like the next two, it is used only by the one running job and its continuation.
  std::unique_ptr<IdFlush> id_flush_;
  IdTries pinned_ids_;
  bool has_unwritten_ids_ = false;
  /// The first failure of the current snapshot. Used only by the one running job and its continuation.
  Status status_;
  uint64_t skipped_count_ = 0;
};

}  // namespace proofledger
