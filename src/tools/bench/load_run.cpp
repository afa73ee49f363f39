#include "bench/load_run.hpp"

#include <algorithm>
#include <mutex>
#include <thread>

#include "bench/http_submitter.hpp"
#include "bench/load_pipeline.hpp"
#include "client/signing.hpp"

namespace proofledger {
namespace {

/// Small enough that the hot wallet's default balance lasts for many runs.
Amount choose_amount_limit(uint64_t transfer_count) {
  return std::clamp<Amount>(10'000'000 / std::max<uint64_t>(transfer_count, 1), 1, 100);
}

/// The state that the sending thread shares with the result handlers, which may outlive the run.
struct SharedState {
  RunClock clock;
  std::mutex mutex;
  RunRecorder recorder;
  uint64_t result_count = 0;
  Duration last_result_time{};
  /// Refused for their generation. They count as sent, and have no result yet.
  std::vector<Submission> outdated_submissions;

  void record_results(std::span<const SubmissionResult> results) {
    const Duration now = clock.get_time();
    const std::lock_guard lock(mutex);
    for (const SubmissionResult& result : results) {
      if (needs_new_signature(result, /*renews_expiry=*/false)) {
        outdated_submissions.push_back({result.transaction, result.tag});
        continue;
      }
      ++result_count;
      last_result_time = now;
      const TransferTag tag = TransferTag::decode_tag(result.tag);
      if (result.refusal) recorder.record_refused(tag.is_sender_heavy);
      if (result.status == SubmissionStatus::finalized) {
        recorder.record_receipt(tag.scheduled_time, now, result, tag.is_sender_heavy);
      } else {
        recorder.record_event(get_submission_status_name(result.status));
      }
    }
  }
};

class LoadRun {
 public:
  /// `traffic` is at the start of the schedule.
  LoadRun(const BenchContext& context, const LoadOptions& options, ShardTraffic traffic, LoadPipeline& pipeline,
          TransferSigner signer, RunClock clock)
      : context_(context),
        options_(options),
        traffic_(std::move(traffic)),
        pipeline_(pipeline),
        signer_(std::move(signer)) {
    state_->clock = clock;
    if (!context.http_targets.urls.empty() && !context.connections)
      http_.emplace(context.get_first_client().get_chain(), context.http_targets, on_results_);
  }

  Result<BenchReport> run() {
    while (state_->clock.get_time() < 0s) std::this_thread::sleep_for(-state_->clock.get_time());
    while (!is_finished()) {
      const uint64_t previous_sent_count = sent_count_;
      if (const Status status = send_due_transfers(); !status) {
        // Once transfers are out, their report matters more than the error. The remaining ones are unresolved.
        if (batched_count_ == 0) return tl::unexpected(status.error());
        const std::lock_guard lock(state_->mutex);
        state_->recorder.record_event(status.error().code.get_name());
        has_failed_ = true;
      }
      resubmit_outdated_transfers();
      if (state_->clock.poll_progress_timer() && context_.on_progress) context_.on_progress(take_progress());
      if (sent_count_ - previous_sent_count < submit_transaction_count_max) std::this_thread::sleep_for(send_interval);
    }
    const Duration end_time = state_->clock.get_time();
    const std::lock_guard lock(state_->mutex);
    if (has_failed_ || !is_schedule_batched()) record_unbatched_transfers();
    return state_->recorder.make_report(options_.second_count * 1s, end_time);
  }

 private:
  bool is_schedule_batched() const { return slice_offset_ == slice_.size() && pipeline_.is_exhausted(); }

  bool is_finished() {
    const Duration now = state_->clock.get_time();
    const std::lock_guard lock(state_->mutex);
    if (state_->result_count == sent_count_) last_idle_time_ = now;
    return ((has_failed_ || is_schedule_batched()) && state_->result_count == batched_count_) ||
           now - std::max(state_->last_result_time, last_idle_time_) >= context_.stall_timeout;
  }

  // Only the traffic itself tells which of the remaining transfers belong to this shard.
  void record_unbatched_transfers() {
    uint64_t local_count = 0;
    for (uint64_t index = 0; index < traffic_.get_block_count(); ++index) {
      for (const auto& [transfer, tag, is_local] : traffic_.draw_block()) {
        if (is_local && ++local_count > batched_count_) {
          state_->recorder.record_scheduled(tag.scheduled_time, 1, tag.is_sender_heavy);
        }
      }
    }
  }

  BenchProgress take_progress() {
    const std::lock_guard lock(state_->mutex);
    return state_->recorder.take_progress(state_->clock.get_time());
  }

  // If the signers are behind or a client is full, the transfers wait, and their latency includes the wait.
  Status send_due_transfers() {
    submit_batches();
    if (has_failed_ || sent_count_ != batched_count_) return {};
    Status status = batch_due_transfers();
    submit_batches();
    return status;
  }

  Status batch_due_transfers() {
    const Duration now = state_->clock.get_time();
    const std::lock_guard lock(state_->mutex);
    for (; batched_count_ < sent_count_ + submit_transaction_count_max; ++batched_count_) {
      if (slice_offset_ == slice_.size()) {
        auto slice = pipeline_.take_submissions();
        PROOFLEDGER_RETURN_IF_ERROR(slice);
        if (slice->empty()) break;
        slice_ = std::move(*slice);
        slice_offset_ = 0;
      }
      const Submission& submission = slice_[slice_offset_];
      const TransferTag tag = TransferTag::decode_tag(submission.tag);
      if (tag.scheduled_time > now) break;
      ++slice_offset_;
      state_->recorder.record_scheduled(tag.scheduled_time, 1, tag.is_sender_heavy);
      batches_[batched_count_ % batches_.size()].push_back(submission);
    }
    return {};
  }

  bool submit_batch(size_t client_index, std::span<const Submission> batch) {
    if (!http_ && !context_.connections) return context_.clients[client_index]->submit(batch, on_results_).has_value();
    http_ ? http_->submit(batch) : context_.connections->submit(batch, on_results_);
    return true;
  }

  // A failure leaves the transfers for the next call, until stall_timeout ends the run.
  void resubmit_outdated_transfers() {
    std::unique_lock lock(state_->mutex);
    std::vector<Submission>& outdated = state_->outdated_submissions;
    const auto count = static_cast<ptrdiff_t>(std::min<size_t>(outdated.size(), submit_transaction_count_max));
    if (count == 0) return;
    std::vector<Submission> batch(outdated.begin(), outdated.begin() + count);
    lock.unlock();
    const size_t client_index = resubmission_count_++ % batches_.size();
    if (!signer_.renew_signatures(context_.get_first_client(), batch) || !submit_batch(client_index, batch)) return;
    lock.lock();
    outdated.erase(outdated.begin(), outdated.begin() + count);
  }

  void submit_batches() {
    for (size_t index = 0; index < batches_.size(); ++index) {
      std::vector<Submission>& batch = batches_[index];
      if (batch.empty() || !submit_batch(index, batch)) continue;
      const std::lock_guard lock(state_->mutex);
      state_->recorder.record_sent(TransferTag::decode_tag(batch.front().tag).scheduled_time, state_->clock.get_time(),
                                   batch.size());
      sent_count_ += batch.size();
      batch.clear();
    }
  }

  const BenchContext& context_;
  const LoadOptions& options_;
  ShardTraffic traffic_;
  LoadPipeline& pipeline_;
  const TransferSigner signer_;
  const std::shared_ptr<SharedState> state_ = std::make_shared<SharedState>();
  const ResultHandler on_results_ = [state = state_](auto results) { state->record_results(results); };
  std::optional<HttpSubmitter> http_;
  std::vector<Submission> slice_;
  size_t slice_offset_ = 0;
  /// The due transfers that are not yet submitted, by client.
  std::vector<std::vector<Submission>> batches_{context_.clients.size()};
  uint64_t batched_count_ = 0;
  uint64_t sent_count_ = 0;
  size_t resubmission_count_ = 0;
  bool has_failed_ = false;
  /// When every sent transfer last had a result.
  Duration last_idle_time_{};
};

}  // namespace

Result<BenchReport> run_load(const BenchContext& context, const LoadOptions& options) {
  if (context.wallet_count < 2) {
    return make_error("wallet_count_invalid", "a load needs at least 2 wallets, got {}", context.wallet_count);
  }
  const uint64_t transfer_count = options.rate * options.second_count + options.count_surge_transfers();
  const TrafficGenerator traffic(context.wallet_count, choose_amount_limit(transfer_count), options.seed);
  const auto signer = TransferSigner::create(context, options.second_count * 1s);
  PROOFLEDGER_RETURN_IF_ERROR(signer);
  const ShardTraffic shard_traffic(traffic, options);
  LoadPipeline pipeline(context, shard_traffic, *signer, options);
  pipeline.wait_until_filled();
  const auto now = std::chrono::system_clock::now();
  const auto delay = std::chrono::duration_cast<Duration>(options.start_time.value_or(now) - now);
  // The other shards may already have used nonces of the hot wallet, so this one may have read another state.
  if (delay < 0s) {
    return make_error("start_time_passed", "the load was ready {} ms after its start time; choose a later --start-at",
                      -delay / 1ms);
  }
  return LoadRun(context, options, shard_traffic, pipeline, *signer, RunClock(delay)).run();
}

}  // namespace proofledger
