#include "bench/trace_replay.hpp"

#include <algorithm>
#include <mutex>
#include <queue>
#include <thread>

#include "bench/trace_signing.hpp"

namespace proofledger {
namespace {

constexpr Duration status_retry_delay = 200ms;

/// Passes answers from the client's thread to the replay. The handlers may outlive the replay.
class Inbox {
 public:
  struct Entry {
    Duration time;
    uint32_t row = 0;
    /// Empty for a status row.
    std::optional<SubmissionResult> result;
    bool is_query_failure = false;
  };

  void push_entry(Entry entry) {
    entry.time = clock.get_time();
    const std::lock_guard lock(mutex_);
    entries_.push_back(std::move(entry));
  }

  std::vector<Entry> take_entries() {
    const std::lock_guard lock(mutex_);
    return std::exchange(entries_, {});
  }

  RunClock clock;

 private:
  std::mutex mutex_;
  std::vector<Entry> entries_;
};

class TraceReplay {
 public:
  TraceReplay(const BenchContext& context, std::span<const TraceRow> rows, std::vector<Transaction> transactions)
      : context_(context), rows_(rows), transactions_(std::move(transactions)), states_(rows.size()) {
    for (uint32_t row = 0; row < rows.size(); ++row) {
      if (rows[row].has_target()) {
        dependents_.emplace(rows[row].target_row, row);
      } else {
        schedule_row(row, Duration::zero());
      }
      if (rows[row].action == TraceAction::conflict) conflict_rows_.emplace(get_nonce_row(row), row);
    }
    inbox_ = std::make_shared<Inbox>();
  }

  TraceResult run() {
    while (!is_finished()) {
      send_due_rows();
      std::this_thread::sleep_for(send_interval);
      for (const Inbox::Entry& entry : inbox_->take_entries()) handle_answer(entry);
      if (inbox_->clock.poll_progress_timer() && context_.on_progress) {
        context_.on_progress(recorder_.take_progress(get_time()));
      }
    }
    return make_result();
  }

 private:
  struct RowState {
    /// Set once the row's dependency is met.
    std::optional<Duration> scheduled_time;
    bool is_sent = false;
    bool is_resolved = false;
    /// For a row with a new nonce: what consumed that nonce.
    std::optional<TraceOutcome> outcome;
  };
  using TimedRow = std::pair<Duration, uint32_t>;

  Duration get_time() const { return inbox_->clock.get_time(); }

  /// Returns the row that allocated the nonce which `row` uses.
  uint32_t get_nonce_row(uint32_t row) const {
    row = rows_[row].transaction_row;
    while (rows_[row].action == TraceAction::conflict) row = rows_[rows_[row].target_row].transaction_row;
    return row;
  }

  bool is_finished() {
    if (waiting_count_ == 0) last_activity_time_ = get_time();
    return (waiting_count_ == 0 && schedule_.empty()) || get_time() - last_activity_time_ >= context_.stall_timeout;
  }

  void schedule_row(uint32_t row, Duration earliest_time) {
    const Duration time = std::max(rows_[row].offset, earliest_time);
    states_[row].scheduled_time = time;
    schedule_.emplace(time, row);
    if (rows_[row].has_new_nonce()) recorder_.record_scheduled(time, 1);
  }

  /// Schedules the rows that wait for the receipt of `row`, or those that only wait until it is sent.
  void schedule_dependents(uint32_t row, bool has_receipt, Duration time) {
    const auto [begin, end] = dependents_.equal_range(row);
    for (auto entry = begin; entry != end; ++entry) {
      const uint32_t dependent = entry->second;
      const bool needs_receipt = rows_[dependent].action == TraceAction::submit_after;
      if (!states_[dependent].scheduled_time && (has_receipt || !needs_receipt)) schedule_row(dependent, time);
    }
  }

  void send_due_rows() {
    const Duration now = get_time();
    while (!schedule_.empty() && schedule_.top().first <= now && unsent_.size() < submit_transaction_count_max) {
      const auto [time, row] = schedule_.top();
      schedule_.pop();
      if (rows_[row].action == TraceAction::status) {
        send_status_query(row);
      } else {
        const bool is_resubmission = rows_[row].action == TraceAction::resubmit;
        unsent_.push_back({transactions_[rows_[row].transaction_row], row, is_resubmission});
      }
      if (std::exchange(states_[row].is_sent, true)) continue;
      ++waiting_count_;
      schedule_dependents(row, false, time);
    }

    const auto on_results = [inbox = inbox_](std::span<const SubmissionResult> results) {
      for (const SubmissionResult& result : results) {
        inbox->push_entry({.row = static_cast<uint32_t>(result.tag), .result = result});
      }
    };
    if (unsent_.empty() || !context_.get_first_client().submit(unsent_, on_results)) return;
    for (const Submission& submission : std::exchange(unsent_, {})) {
      recorder_.record_sent(*states_[submission.tag].scheduled_time, now,
                            rows_[submission.tag].has_new_nonce() ? 1 : 0);
    }
  }

  void send_status_query(uint32_t row) {
    const Transaction& transaction = transactions_[rows_[row].transaction_row];
    context_.get_first_client().start_query(LookupQuery{{transaction.sender, transaction.nonce}}, std::nullopt,
                                            [inbox = inbox_, row](const Result<Answer>& answer) {
                                              inbox->push_entry({.row = row, .is_query_failure = !answer});
                                            });
  }

  void handle_answer(const Inbox::Entry& entry) {
    if (entry.is_query_failure) {
      schedule_.emplace(entry.time + status_retry_delay, entry.row);
      return;
    }
    --waiting_count_;
    last_activity_time_ = entry.time;
    const TraceRow& row = rows_[entry.row];
    const bool is_resolved = !entry.result || check_result(entry);
    states_[entry.row].is_resolved = is_resolved;
    if (!is_resolved) {
      recorder_.record_event(fmt::format("unexpected_{}", get_submission_status_name(entry.result->status)));
      return;
    }
    if (!row.has_new_nonce()) recorder_.record_event(get_trace_action_name(row.action));
    schedule_dependents(entry.row, true, entry.time);
  }

  /// Records a receipt, and returns true if the result is one that the row's action should have.
  bool check_result(const Inbox::Entry& entry) {
    const SubmissionResult& result = *entry.result;
    const uint32_t nonce_row = get_nonce_row(entry.row);
    if (rows_[nonce_row].action == TraceAction::invalid_signature) return result.status == SubmissionStatus::rejected;
    const std::optional<uint32_t> winner = result.proof ? find_winner(nonce_row, result.transaction) : std::nullopt;
    if (!winner) return false;

    const TraceOutcome outcome{result.get_height(), result.get_outcome_index(), *winner, result.get_record().outcome};
    RowState& state = states_[nonce_row];
    if (!state.outcome) {
      state.outcome = outcome;
      recorder_.record_receipt(*state.scheduled_time, entry.time, result);
    }
    return state.outcome == outcome;
  }

  /// Returns the row that signed `transaction`, or nothing if a transaction from outside the trace took the nonce.
  std::optional<uint32_t> find_winner(uint32_t nonce_row, const Transaction& transaction) const {
    if (transactions_[nonce_row] == transaction) return nonce_row;
    const auto [begin, end] = conflict_rows_.equal_range(nonce_row);
    const auto match =
        std::find_if(begin, end, [&](const auto& entry) { return transactions_[entry.second] == transaction; });
    return match == end ? std::nullopt : std::optional(match->second);
  }

  TraceResult make_result() {
    TraceResult result;
    for (uint32_t row = 0; row < rows_.size(); ++row) {
      if (rows_[row].has_new_nonce() && !states_[row].scheduled_time) recorder_.record_scheduled(rows_[row].offset, 1);
      if (states_[row].outcome) result.outcomes.push_back(*states_[row].outcome);
    }
    std::ranges::sort(result.outcomes);
    result.report = recorder_.make_report(get_trace_length(rows_), get_time());
    result.report.unresolved_count = std::ranges::count(states_, false, &RowState::is_resolved);
    return result;
  }

  const BenchContext& context_;
  const std::span<const TraceRow> rows_;
  const std::vector<Transaction> transactions_;
  std::vector<RowState> states_;
  /// From a row to the rows that name it.
  std::multimap<uint32_t, uint32_t> dependents_;
  /// From a row with a new nonce to the conflicts that use that nonce.
  std::multimap<uint32_t, uint32_t> conflict_rows_;
  std::priority_queue<TimedRow, std::vector<TimedRow>, std::greater<>> schedule_;
  /// Due, but not yet accepted by the client.
  std::vector<Submission> unsent_;
  /// Rows that are due and have no answer.
  size_t waiting_count_ = 0;
  Duration last_activity_time_{};
  RunRecorder recorder_;
  /// Created last, because it starts the clock.
  std::shared_ptr<Inbox> inbox_;
};

}  // namespace

Result<TraceResult> replay_trace(const BenchContext& context, std::span<const TraceRow> rows) {
  return sign_trace(context, rows).map([&](std::vector<Transaction> transactions) {
    return TraceReplay(context, rows, std::move(transactions)).run();
  });
}

}  // namespace proofledger
