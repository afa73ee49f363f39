#pragma once

#include <deque>
#include <mutex>

#include "chain/block_descriptor.hpp"
#include "runtime/runtime.hpp"

namespace proofledger {

/// What a call of the committer does, which decides the calls that may overtake it.
struct CommitCall {
  enum class Kind : uint8_t {
    /// Nothing overtakes it, and it overtakes nothing.
    barrier,
    /// Appends blocks, and nothing else.
    append,
    /// Commits the block at `height`.
    commit,
    /// Advances or reads the finalized state.
    finalized_state,
    /// Captures a witness that starts at `transaction_index` of the block at `height`.
    witness,
  };

  Kind kind = Kind::barrier;
  Height height = 0;
  uint32_t transaction_index = 0;
};

/// Runs the calls of a committer on one thread. They run in submission order while the thread keeps up. Behind a
/// backlog, the witness with the lowest position runs first, after the appends and the commits of lower blocks that
/// were submitted before it. So a prover does not wait for finalization, and the cursor does not pass a position that a
/// queued witness needs.
class CommitQueue {
 public:
  /// Nothing overtakes a call that has waited this long. The thread is then saturated, and finalization must proceed.
  static constexpr Duration overtaken_delay_max = 50ms;

  /// The queue has a backlog if its oldest call has waited this long.
  static constexpr Duration backlog_delay_min = 2ms;

  explicit CommitQueue(Scheduler& scheduler)
      : scheduler_(scheduler), job_queue_(scheduler.create_job_queue("commit", 1)) {}

  /// Runs `work` on the thread, and then passes its result to `on_done` on the protocol thread. Both may be move-only.
  template <typename Work, typename OnDone>
  void submit(const CommitCall& call, Work work, OnDone on_done) {
    CallSubmitter submitter(*this, call);
    run_job(submitter, std::move(work), std::move(on_done));
  }

  /// Returns the total duration of the completed commits and witnesses.
  Duration get_cursor_time() const { return cursor_time_; }

 private:
  struct Entry {
    CommitCall call;
    Callback work;
    Callback on_done;
    TimePoint submit_time;
  };

  class CallSubmitter final : public JobQueue {
   public:
    CallSubmitter(CommitQueue& queue, const CommitCall& call) : queue_(queue), call_(call) {}
    void submit(Callback work, Callback on_done) override {
      queue_.submit_entry({call_, std::move(work), std::move(on_done)});
    }

   private:
    CommitQueue& queue_;
    CommitCall call_;
  };

  void submit_entry(Entry entry);
  Entry take_next_entry();
  std::deque<Entry>::iterator select_next_entry();

  Scheduler& scheduler_;
  JobQueue& job_queue_;
  std::mutex mutex_;
  /// job_queue_ has one job for each, which runs whichever entry is next by then.
  std::deque<Entry> entries_;
  /// Of entries_. A replay queues thousands of calls without a witness, which need no search.
  size_t witness_count_ = 0;
  Duration cursor_time_{};
};

}  // namespace proofledger
