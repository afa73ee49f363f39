#include "payout/row_sender.hpp"

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <condition_variable>
#include <deque>
#include <mutex>

#include "base/parallel.hpp"

namespace proofledger {
namespace {

using Clock = std::chrono::steady_clock;

/// The window is the number of chunks that finished in the last window_duration, within these bounds. A slow cluster
/// therefore gets no more rows than it can finalize before they time out.
constexpr size_t window_chunk_count_min = 4;
constexpr size_t window_chunk_count_max = 64;
constexpr Duration window_duration = 2s;
constexpr size_t signing_task_row_count = 512;
constexpr unsigned signer_thread_count_max = 8;
constexpr Duration progress_interval = 100ms;

struct PendingChunk {
  RowChunk rows;
  size_t unanswered_count = 0;
};

struct SignedRows {
  std::shared_ptr<PendingChunk> chunk;
  std::vector<Submission> submissions;
};

/// What the client's thread updates. It outlives the sender, which an exception may destroy early.
struct SharedState {
  std::mutex mutex;
  std::condition_variable chunk_finished;
  uint64_t finished_row_count = 0;
  std::optional<Error> error;

  void record_results(PendingChunk& chunk, std::span<const SubmissionResult> results) {
    const std::scoped_lock lock(mutex);
    for (const SubmissionResult& result : results) {
      PayoutRowResult& row = chunk.rows[result.tag].result;
      if (!result.proof) {
        if (!error) error = describe_missing_receipt(result);
        continue;
      }
      const bool is_cancelled = std::holds_alternative<CancelNonces>(result.transaction.operation);
      const RowStatus conflict_status = is_cancelled ? RowStatus::cancelled : RowStatus::conflict;
      row.status = result.status == SubmissionStatus::finalized ? RowStatus::finalized : conflict_status;
      row.outcome = result.get_record().outcome;
      row.height = result.get_height();
      ++finished_row_count;
    }
    finish_rows(chunk, results.size());
  }

  void record_error(PendingChunk& chunk, size_t row_count, const Error& cause) {
    const std::scoped_lock lock(mutex);
    if (!error) error = cause;
    finish_rows(chunk, row_count);
  }

  void finish_rows(PendingChunk& chunk, size_t row_count) {
    chunk.unanswered_count -= row_count;
    if (chunk.unanswered_count == 0) chunk_finished.notify_one();
  }
};

class RowSender {
 public:
  RowSender(Wallet& wallet, RowStore& rows, Nonce first_nonce)
      : wallet_(wallet), rows_(rows), next_nonce_(first_nonce) {}

  Result<bool> send_rows(const EntryWaiter& wait_for_entry, const RowProgressHandler& on_progress) {
    Result<bool> has_entry = fill_window().and_then(wait_for_entry);
    if (!has_entry || !*has_entry) return has_entry;
    release_held_rows();
    return collect_results(on_progress).map([] { return true; });
  }

 private:
  Status collect_results(const RowProgressHandler& on_progress) {
    Status status;
    while (true) {
      if (status) status = fill_window();
      if (pending_chunks_.empty()) break;
      std::unique_lock lock(state_->mutex);
      const bool is_finished = state_->chunk_finished.wait_for(
          lock, progress_interval, [&] { return pending_chunks_.front()->unanswered_count == 0; });
      if (status && state_->error) status = tl::unexpected(*state_->error);
      const uint64_t finished_row_count = state_->finished_row_count;
      lock.unlock();
      if (is_finished) store_oldest_chunk();
      on_progress(finished_row_count);
    }
    // An earlier run may have paid the rows that this one has not reached.
    for (; next_chunk_index_ < rows_.get_chunk_count(); ++next_chunk_index_) {
      rows_.write_chunk(next_chunk_index_, assign_row_nonces(rows_.read_chunk(next_chunk_index_), next_nonce_));
    }
    return status;
  }

  Status fill_window() {
    const Clock::time_point now = Clock::now();
    while (!finish_times_.empty() && finish_times_.front() < now - window_duration) finish_times_.pop_front();
    const size_t window_size = std::clamp(finish_times_.size(), window_chunk_count_min, window_chunk_count_max);
    while (pending_chunks_.size() < window_size && next_chunk_index_ < rows_.get_chunk_count()) {
      const Result<Height> expiry_height = wallet_.choose_expiry_height();
      PROOFLEDGER_RETURN_IF_ERROR(expiry_height);
      start_chunk(assign_row_nonces(rows_.read_chunk(next_chunk_index_++), next_nonce_), *expiry_height);
    }
    return {};
  }

  void start_chunk(RowChunk rows, Height expiry_height) {
    const auto chunk = std::make_shared<PendingChunk>(PendingChunk{std::move(rows)});
    std::vector<std::vector<size_t>> tasks;
    for (size_t index = 0; index < chunk->rows.size(); ++index) {
      if (chunk->rows[index].result.status != RowStatus::unknown) continue;
      if (chunk->unanswered_count++ % signing_task_row_count == 0) tasks.emplace_back();
      tasks.back().push_back(index);
    }
    {
      const std::scoped_lock lock(state_->mutex);
      state_->finished_row_count += chunk->rows.size() - chunk->unanswered_count;
    }
    pending_chunks_.push_back(chunk);
    for (std::vector<size_t>& indexes : tasks) {
      boost::asio::post(signers_, [this, chunk, indexes = std::move(indexes), expiry_height] {
        sign_rows(chunk, indexes, expiry_height);
      });
    }
  }

  /// Runs on a signer thread.
  void sign_rows(const std::shared_ptr<PendingChunk>& chunk, std::span<const size_t> indexes, Height expiry_height) {
    std::vector<Transaction> transactions(indexes.size());
    std::ranges::transform(indexes, transactions.begin(), [&](size_t index) {
      const PayoutRow& row = chunk->rows[index];
      return Transaction{.nonce = row.result.nonce, .expiry_height = expiry_height, .operation = row.transfer};
    });
    wallet_.sign_batch(transactions);
    std::vector<Submission> submissions(indexes.size());
    for (size_t offset = 0; offset < indexes.size(); ++offset)
      submissions[offset] = {transactions[offset], indexes[offset]};
    if (const std::scoped_lock lock(held_rows_mutex_); held_rows_) {
      held_rows_->push_back({chunk, std::move(submissions)});
      return;
    }
    submit_rows({chunk, std::move(submissions)});
  }

  void release_held_rows() {
    const std::scoped_lock lock(held_rows_mutex_);
    for (const SignedRows& rows : held_rows_.value()) submit_rows(rows);
    held_rows_.reset();
  }

  void submit_rows(const SignedRows& rows) {
    const Status status = wallet_.get_client().submit(
        rows.submissions,
        [state = state_, chunk = rows.chunk](auto results) { state->record_results(*chunk, results); });
    if (!status) state_->record_error(*rows.chunk, rows.submissions.size(), status.error());
  }

  void store_oldest_chunk() {
    const RowChunk& rows = pending_chunks_.front()->rows;
    for (const PayoutRow& row : rows) wallet_.observe_final_height(row.result.height);
    rows_.write_chunk(next_chunk_index_ - pending_chunks_.size(), rows);
    pending_chunks_.pop_front();
    finish_times_.push_back(Clock::now());
  }

  Wallet& wallet_;
  RowStore& rows_;
  Nonce next_nonce_;
  size_t next_chunk_index_ = 0;
  std::mutex held_rows_mutex_;
  /// Signed before the entry is final. Unset afterwards.
  std::optional<std::vector<SignedRows>> held_rows_{std::in_place};
  std::deque<std::shared_ptr<PendingChunk>> pending_chunks_;
  std::deque<Clock::time_point> finish_times_;
  const std::shared_ptr<SharedState> state_ = std::make_shared<SharedState>();
  /// Last, so that its threads end before the other members are destroyed.
  boost::asio::thread_pool signers_{std::min(get_core_count(), signer_thread_count_max)};
};

}  // namespace

Result<bool> send_rows(Wallet& wallet, RowStore& rows, Nonce first_nonce, const EntryWaiter& wait_for_entry,
                       const RowProgressHandler& on_progress) {
  return RowSender(wallet, rows, first_nonce).send_rows(wait_for_entry, on_progress);
}

}  // namespace proofledger
