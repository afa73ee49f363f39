#include "prover/prover.hpp"

#include <map>
#include <numeric>

#include "base/thread_priority.hpp"
#include "ledger/segment_split.hpp"
#include "membership/epoch_tracker.hpp"
#include "proof/pace_meter.hpp"
#include "prover/proof_system.hpp"
#include "prover/step_queue.hpp"
#include "runtime/event_trace.hpp"
#include "runtime/step_timer.hpp"

namespace proofledger {
namespace {

/// A producer may queue this many bytes, or a few full segments for each slot if that is more.
constexpr size_t queued_size_min = size_t{128} << 20;
constexpr size_t queued_size_per_transaction = 4096;
/// While several producers wait, the home producer gets this many threads for each one of another: of its failure
/// domain, which may have borrowed this prover, and of any other.
constexpr uint32_t neighbor_share_divisor = 2;
constexpr uint32_t remote_share_divisor = 16;
/// A job may take the cost of this many merged children beyond its segments, twice what its merges need, before its
/// results are partial.
constexpr int64_t partial_result_child_count = 12;

/// By StepKind.
constexpr std::array step_names{"prover_merge", "prover_split", "prover_segment"};

struct ProducerQueue {
  StepQueue steps;
  /// Includes the steps of earlier links.
  uint32_t running_count = 0;
  /// The virtual time of start-time fair queuing: it advances by the duration of each step.
  Duration service_time{};
};

struct RunningStep {
  uint32_t pending_thread_count = 0;
  Result<StepOutput> output;
};

/// Running steps keep it alive across a hand-over.
struct EpochState {
  std::shared_ptr<const ChainContext> chain;
  std::unique_ptr<ProofSystem> proof_system;
};

/// Returns true if `input` claims to be from an epoch after that of `chain`.
bool is_of_later_epoch(const ChainContext& chain, const JobInput& input) {
  if (const auto* witness = std::get_if<SegmentWitness>(&input)) {
    return witness->parent_header.epoch > chain.membership.epoch || is_last_of_epoch(chain, witness->parent_header);
  }
  return std::get<MergeInput>(input).children.front().statement.context.epoch > chain.membership.epoch;
}

Result<StepOutput> run_step(const EpochState& epoch, const Step& step) {
  if (step.kind == StepKind::merge) return epoch.proof_system->merge_proofs(std::get<MergeInput>(step.input).children);
  const auto& witness = std::get<SegmentWitness>(step.input);
  if (step.kind == StepKind::segment) return epoch.proof_system->prove_segment(witness);
  return split_witness_by_sizes(*epoch.chain, witness, step.segment_sizes);
}

class Prover final : public Node {
 public:
  Prover(const Runtime& runtime, std::unique_ptr<HandoverStore> store, const ProofProfile& profile,
         const ProverOptions& options)
      : runtime_(runtime),
        store_(std::move(store)),
        prover_index_(options.prover_index),
        key_(options.key_seed),
        thread_count_(options.prover.thread_count),
        slot_width_(compute_slot_width(profile, thread_count_)),
        slot_count_(thread_count_ / slot_width_),
        lowers_segment_priority_(options.lowers_segment_priority),
        segment_workers_(runtime.scheduler.create_job_queue("prove-segment", thread_count_)),
        other_workers_(runtime.scheduler.create_job_queue("prove", thread_count_)),
        tracker_({.runtime = runtime,
                  .store = *store_,
                  .role = NodeRole::prover,
                  .identity_key = key_.get_public_key(),
                  .on_handovers = [this](std::span<const Handover>) {
                    tracker_.start_epoch();
                    start_epoch(tracker_.get_chain());
                  }}) {
    start_epoch(tracker_.get_chain());
  }

  /// `chain` must come from a hand-over that this prover has verified.
  void start_epoch(std::shared_ptr<const ChainContext> chain) {
    queues_.resize(chain->membership.producers.size());
    auto proof_system = create_stand_in_proof_system(*chain, prover_index_, key_, runtime_.cpu_burner, slot_width_);
    epoch_ = std::make_shared<const EpochState>(EpochState{std::move(chain), std::move(proof_system)});
    start_steps();
  }

  bool is_slot_outdated() const override { return tracker_.is_slot_outdated(); }

  void on_connected(NodeId peer) override {
    tracker_.on_connected(peer);
    if (peer.role == NodeRole::producer) send_response(peer.index, ProverCapacity{is_draining_ ? 0 : thread_count_});
  }

  void on_disconnected(NodeId peer) override {
    tracker_.on_disconnected(peer);
    if (peer.role == NodeRole::producer) queues_[peer.index].steps.cancel_all_jobs();
  }

  Status on_message(NodeId peer, Channel channel, ByteSpan message) override {
    if (channel == Channel::membership) return tracker_.on_message(peer, channel, message);
    if (peer.role != NodeRole::producer || channel != Channel::proving) {
      return make_error("channel_not_allowed", "a prover accepts only proving jobs from producers");
    }
    auto request = decode<ProverRequest>(message);
    PROOFLEDGER_RETURN_IF_ERROR(request);
    if (auto* job = std::get_if<JobRequest>(&*request)) return enqueue_job(peer.index, std::move(*job), message.size());
    if (const auto* collection = std::get_if<CollectionRequest>(&*request))
      return start_collection(peer.index, *collection);
    if (auto* part = std::get_if<CollectionPart>(&*request)) return add_part(std::move(*part));
    queues_[peer.index].steps.cancel_job(std::get<JobCancellation>(*request).job_id);
    return {};
  }

  /// Returns the jobs that have not started.
  void start_draining() override {
    is_draining_ = true;
    for (uint32_t index = 0; index < queues_.size(); ++index) {
      send_response(index, ProverCapacity{0});
      for (const uint64_t job_id : queues_[index].steps.list_unstarted_jobs()) {
        queues_[index].steps.cancel_job(job_id);
        return_job(index, job_id, "the prover is stopping");
      }
    }
  }

  bool is_drained() const override { return running_count_ == 0; }

  NodeStatus get_status() const override {
    NodeStatus status{.is_ready = !is_draining_, .numbers = counters_};
    tracker_.add_status(status);
    timer_.add_status(status, "proving");
    status.numbers["thread_count"] = thread_count_;
    status.numbers["running_jobs"] = running_count_;
    uint64_t& queued_count = status.numbers["queued_jobs"];
    for (const ProducerQueue& queue : queues_) queued_count += queue.steps.count_waiting_steps();
    return status;
  }

 private:
  void return_job(uint32_t producer_index, uint64_t job_id, std::string reason) const {
    send_response(producer_index, JobResult{job_id, Error{"overloaded", std::move(reason)}});
  }

  Status enqueue_job(uint32_t producer_index, JobRequest job, size_t encoded_size) {
    PROOFLEDGER_RETURN_IF_ERROR(validate_job_size(job, get_profile()));
    const uint64_t job_id = job.job_id;
    if (is_draining_) {
      return_job(producer_index, job_id, "the prover is stopping");
      return {};
    }
    if (const auto* witness = std::get_if<SegmentWitness>(&job.input))
      record_trace_event("witness_received", witness->descriptor.height, witness->transactions.size());
    const std::vector<Duration> slot_delays = estimate_delays();
    std::vector<uint32_t> segment_sizes = plan_segments(job, slot_delays);
    const Duration queued_cost = std::reduce(slot_delays.begin(), slot_delays.end()) / slot_count_;
    if (job.accepts_partial_results) schedule_partial_results(producer_index, job, queued_cost);
    queues_[producer_index].steps.add_job(std::move(job), encoded_size, runtime_.scheduler.get_time(),
                                          std::move(segment_sizes),
                                          std::chrono::round<Duration>(queued_cost / get_slot_rate()));
    return_job_if_over_quota(producer_index, job_id);
    start_steps();
    return {};
  }

  Status start_collection(uint32_t producer_index, const CollectionRequest& request) {
    PROOFLEDGER_RETURN_IF_ERROR(validate_merge_arity(request.merge_arity));
    if (is_draining_) {
      return_job(producer_index, request.job_id, "the prover is stopping");
      return {};
    }
    queues_[producer_index].steps.add_collection(request, runtime_.scheduler.get_time());
    return_job_if_over_quota(producer_index, request.job_id);
    return {};
  }

  Status add_part(CollectionPart part) {
    if (part.proof.argument.size() > get_profile().proof_size) {
      return make_error("job_invalid", "the proof has {} bytes, expected at most {}", part.proof.argument.size(),
                        get_profile().proof_size);
    }
    // A merge of a later epoch would hold up the other steps of the collection's producer.
    if (part.producer_index >= queues_.size() || part.proof.statement.context.epoch != epoch_->chain->membership.epoch)
      return {};
    if (std::optional<JobResult> result =
            queues_[part.producer_index].steps.add_part(part.job_id, std::move(part.proof)))
      send_response(part.producer_index, std::move(*result));
    return_job_if_over_quota(part.producer_index, part.job_id);
    start_steps();
    return {};
  }

  /// A job that outlasts its cost in the profile probably has one of the last segments of its block. Merging here would
  /// put every level of the job's tree behind that segment.
  void schedule_partial_results(uint32_t producer_index, const JobRequest& job, Duration queued_cost) {
    const auto* witness = std::get_if<SegmentWitness>(&job.input);
    if (witness == nullptr || job.segment_count == 1 || job.segment_count > slot_count_) return;
    const ProofProfile& profile = get_profile();
    const Duration segment_cost =
        compute_transfer_cost(profile) * static_cast<int64_t>(sum_weights(witness->transactions)) / job.segment_count;
    // With a backlog, later blocks wait for threads and not for merges.
    if (queued_cost > compute_transfer_cost(profile) * compute_segment_size_max(profile)) return;
    const Duration delay = queued_cost + segment_cost + partial_result_child_count * compute_merged_child_cost(profile);
    runtime_.scheduler.schedule(delay, [this, producer_index, job_id = job.job_id] {
      if (producer_index >= queues_.size()) return;
      for (JobResult& result : queues_[producer_index].steps.start_partial_results(job_id))
        send_response(producer_index, std::move(result));
      start_steps();
    });
  }

  /// Returns the CPU time under the profile that a slot works off in a unit of time.
  double get_slot_rate() const { return 100.0 * slot_width_ / pace_.get_percent(); }

  /// Returns the CPU time that each slot needs before it is free for a new job, ascending.
  std::vector<Duration> estimate_delays() const {
    const ProofProfile& profile = get_profile();
    ProverLoad load;
    for (const ProducerQueue& queue : queues_) queue.steps.add_load(load, profile);
    for (const auto& [step, start_time] : start_times_) {
      if (step->kind == StepKind::split) add_waiting_step(load, *step, profile);
      const auto done_cost =
          std::chrono::round<Duration>((runtime_.scheduler.get_time() - start_time) * get_slot_rate());
      load.running_steps.push_back(std::max(compute_step_cost(*step, profile) - done_cost, Duration()));
    }
    // The order of start_times_ is that of addresses.
    std::ranges::sort(load.running_steps, std::greater());
    std::ranges::sort(load.waiting_steps, std::greater());
    return estimate_slot_delays(load, slot_count_);
  }

  /// Sizes the segments of a job of one wave so that they end together. Otherwise a segment that waits for an earlier
  /// job ends late, and makes the next job wait in turn. Returns nothing for other jobs.
  std::vector<uint32_t> plan_segments(const JobRequest& job, std::vector<Duration> delays) const {
    const auto* witness = std::get_if<SegmentWitness>(&job.input);
    if (witness == nullptr || job.segment_count == 1 || job.segment_count > slot_count_) return {};
    const ProofProfile& profile = get_profile();
    delays.resize(job.segment_count);

    const auto count = static_cast<uint32_t>(witness->transactions.size());
    const auto weight = static_cast<int64_t>(sum_weights(witness->transactions));
    const Duration transaction_cost = compute_transfer_cost(profile) * weight / count;
    const SegmentLimits limits{
        .size_min =
            static_cast<uint32_t>(std::max<int64_t>(2 * compute_merged_child_cost(profile) / transaction_cost, 1)),
        .size_max = std::max(static_cast<uint32_t>(int64_t{compute_segment_size_max(profile)} * count / weight),
                             (count + job.segment_count - 1) / job.segment_count)};
    return plan_segment_sizes(std::move(delays), count, transaction_cost, limits);
  }

  const ProofProfile& get_profile() const { return epoch_->chain->genesis.proof_profile; }

  void return_job_if_over_quota(uint32_t producer_index, uint64_t job_id) {
    StepQueue& steps = queues_[producer_index].steps;
    const size_t wave_size = size_t{slot_count_} * compute_segment_size_max(get_profile());
    if (steps.get_size() <= std::max(queued_size_min, wave_size * queued_size_per_transaction)) return;
    return_job(producer_index, job_id, fmt::format("{} bytes of jobs are queued", steps.get_size()));
    steps.cancel_job(job_id);
  }

  void start_steps() {
    while (const std::optional<uint32_t> producer_index = select_producer()) {
      last_served_index_ = *producer_index;
      start_step(*producer_index);
    }
  }

  /// Other steps share the cores with running segments, because each level of merges would otherwise wait for one.
  /// A segment does not wait for collections, so their load shows in the pace, and shrinks this prover's share.
  bool has_free_slot(StepKind kind) const {
    return (kind == StepKind::segment ? running_count_ - running_collection_count_
                                      : running_count_ - running_segment_count_) < slot_count_;
  }

  /// Of the producers whose next step can start, returns the one farthest below its share of the threads. Shares count
  /// running steps, so long jobs and low heights gain a producer nothing. Ties, as always with one thread, go to the
  /// lowest service time.
  std::optional<uint32_t> select_producer() const {
    const auto compute_usage = [&](uint32_t index) {
      return std::pair(queues_[index].running_count * get_share_divisor(index), get_service_time(index));
    };
    std::optional<uint32_t> selected;
    for (size_t step = 1; step <= queues_.size(); ++step) {
      const auto index = static_cast<uint32_t>((last_served_index_ + step) % queues_.size());
      const Step* next = queues_[index].steps.find_next_step();
      // A producer can start an epoch before its hand-over has arrived here.
      if (next == nullptr || !has_free_slot(next->kind) || is_of_later_epoch(*epoch_->chain, next->input)) continue;
      if (!selected || compute_usage(index) < compute_usage(*selected)) selected = index;
    }
    return selected;
  }

  uint32_t get_share_divisor(uint32_t producer_index) const {
    const Membership& membership = epoch_->chain->membership;
    const uint32_t home_index = membership.provers[prover_index_].home_producer;
    if (producer_index == home_index) return 1;
    const bool is_neighbor =
        membership.producers[producer_index].failure_domain == membership.producers[home_index].failure_domain;
    return is_neighbor ? neighbor_share_divisor : remote_share_divisor;
  }

  /// An idle producer saves up no time.
  Duration get_service_time(uint32_t producer_index) const {
    return std::max(queues_[producer_index].service_time, last_service_time_);
  }

  void start_step(uint32_t producer_index) {
    last_service_time_ = queues_[producer_index].service_time = get_service_time(producer_index);
    auto step = std::make_shared<const Step>(queues_[producer_index].steps.take_next_step());
    if (step->kind == StepKind::segment) timer_.record_step("prover_segment_wait", step->arrival_time);
    start_times_[step.get()] = runtime_.scheduler.get_time();
    ++running_count_;
    ++queues_[producer_index].running_count;
    running_segment_count_ += step->kind == StepKind::segment;
    running_collection_count_ += step->is_collection;
    const uint32_t thread_count = step->kind == StepKind::split ? 1 : slot_width_;
    const auto running = std::make_shared<RunningStep>(RunningStep{.pending_thread_count = thread_count});
    const auto finish_thread = [this, step, running, producer_index, start_time = runtime_.scheduler.get_time()] {
      if (--running->pending_thread_count > 0) return;
      queues_[producer_index].service_time += runtime_.scheduler.get_time() - start_time;
      timer_.record_step(step_names[static_cast<size_t>(step->kind)], start_time);
      if (step->kind != StepKind::split && running->output) measure_pace(*step, start_time);
      finish_step(producer_index, *step, std::move(running->output));
    };
    const bool is_segment = step->kind == StepKind::segment;
    for (uint32_t index = 0; index < thread_count; ++index) {
      const auto run_thread = [epoch = epoch_, step, running, index, yields = is_segment && lowers_segment_priority_] {
        if (yields) lower_thread_priority();
        if (index > 0) return epoch->proof_system->assist_proof(step->input);
        running->output = run_step(*epoch, *step);
      };
      (is_segment ? segment_workers_ : other_workers_).submit(run_thread, finish_thread);
    }
  }

  void measure_pace(const Step& step, TimePoint start_time) {
    const Duration cost = compute_step_cost(step, get_profile()) / slot_width_;
    (step.kind == StepKind::segment ? pace_ : merge_pace_).add_sample(runtime_.scheduler.get_time() - start_time, cost);
  }

  void finish_step(uint32_t producer_index, const Step& step, Result<StepOutput> output) {
    start_times_.erase(&step);
    --running_count_;
    --queues_[producer_index].running_count;
    running_segment_count_ -= step.kind == StepKind::segment;
    running_collection_count_ -= step.is_collection;
    if (output) count_step(step);
    if (std::optional<JobResult> result = queues_[producer_index].steps.finish_step(step, std::move(output))) {
      if (!result->is_partial && !step.is_collection)
        timer_.record_step(step.is_merge_job ? "prover_merge_job" : "prover_witness_job", step.arrival_time);
      counters_["rejected_jobs_total"] += std::holds_alternative<Error>(result->result);
      result->pace_percent = pace_.get_percent();
      result->merge_pace_percent = merge_pace_.get_percent();
      result->duration_ms = static_cast<uint32_t>((runtime_.scheduler.get_time() - step.arrival_time) / 1ms);
      send_response(producer_index, std::move(*result));
    }
    return_job_if_over_quota(producer_index, step.job_id);
    start_steps();
  }

  void count_step(const Step& step) {
    if (step.kind == StepKind::segment) {
      record_trace_event("segment_proven", std::get<SegmentWitness>(step.input).descriptor.height);
      ++counters_["proven_segments_total"];
      counters_["proven_transfers_total"] += std::get<SegmentWitness>(step.input).transactions.size();
    } else if (step.kind == StepKind::merge) {
      counters_["merged_children_total"] += std::get<MergeInput>(step.input).children.size();
    }
  }

  void send_response(uint32_t producer_index, const ProverResponse& response) const {
    runtime_.transport.send(make_producer_id(producer_index), Channel::proving, encode_shared(response));
  }

  Runtime runtime_;
  std::unique_ptr<HandoverStore> store_;
  uint32_t prover_index_;
  SigningKey key_;
  uint32_t thread_count_;
  uint32_t slot_width_;
  /// The number of segments that are proven concurrently.
  uint32_t slot_count_;
  bool lowers_segment_priority_;
  JobQueue& segment_workers_;
  /// For merges and splits.
  JobQueue& other_workers_;
  EpochTracker tracker_;
  StepTimer timer_{runtime_.scheduler};
  std::shared_ptr<const EpochState> epoch_;
  std::vector<ProducerQueue> queues_;
  /// Of segments. Their waiting does not count, so it is independent of the load.
  PaceMeter pace_{/*horizon=*/3s};
  PaceMeter merge_pace_{/*horizon=*/3s};
  /// Of the running steps.
  std::map<const Step*, TimePoint> start_times_;
  bool is_draining_ = false;
  uint32_t last_served_index_ = 0;
  /// The service time at which the last step started.
  Duration last_service_time_{};
  uint32_t running_count_ = 0;
  uint32_t running_segment_count_ = 0;
  uint32_t running_collection_count_ = 0;
  std::map<std::string, uint64_t> counters_{{"rejected_jobs_total", 0},
                                            {"proven_segments_total", 0},
                                            {"proven_transfers_total", 0},
                                            {"merged_children_total", 0}};
};

}  // namespace

Result<std::unique_ptr<Node>> create_prover(const Runtime& runtime, const ChainContext& chain,
                                            const ProverOptions& options) {
  if (options.prover.thread_count == 0) return make_error("config_invalid", "prover.thread_count must be at least 1");
  auto store = HandoverStore::open(runtime.file_system, options.data_directory, chain);
  PROOFLEDGER_RETURN_IF_ERROR(store);
  return std::make_unique<Prover>(runtime, std::move(*store), chain.genesis.proof_profile, options);
}

}  // namespace proofledger
