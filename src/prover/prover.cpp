#include "prover/prover.hpp"

#include <map>

#include "base/overloaded.hpp"
#include "membership/epoch_tracker.hpp"
#include "proof/job_size.hpp"
#include "prover/messages.hpp"
#include "prover/proof_system.hpp"

namespace proofledger {
namespace {

constexpr size_t queued_size_max_per_producer = size_t{128} << 20;
/// While several producers wait, the home producer gets this many threads for each one of another.
constexpr uint32_t home_share_factor = 16;

/// Merges run first, because they are short and finish work that is already paid for; then the oldest segment.
struct JobPriority {
  bool is_segment = false;
  Height height = 0;
  uint64_t job_id = 0;

  auto operator<=>(const JobPriority&) const = default;
};

struct QueuedJob {
  JobInput input;
  size_t encoded_size = 0;
};

struct ProducerQueue {
  std::map<JobPriority, QueuedJob> jobs;
  std::map<uint64_t, JobPriority> priority_by_job_id;
  size_t queued_size = 0;
  /// Includes the jobs of earlier links.
  uint32_t running_count = 0;
  /// Job ids are unique within one link only, so results for an earlier link are dropped.
  uint64_t link_generation = 0;

  JobInput remove_job(std::map<JobPriority, QueuedJob>::iterator position) {
    auto node = jobs.extract(position);
    priority_by_job_id.erase(node.key().job_id);
    queued_size -= node.mapped().encoded_size;
    return std::move(node.mapped().input);
  }
};

/// Running jobs keep it alive across a hand-over.
struct EpochState {
  std::shared_ptr<const ChainContext> chain;
  std::unique_ptr<ProofSystem> proof_system;
};

/// Returns true if `input` claims to be from an epoch after that of `chain`.
bool is_of_later_epoch(const ChainContext& chain, const JobInput& input) {
  if (const auto* witness = std::get_if<SegmentWitness>(&input)) {
    return witness->parent_header.epoch > chain.membership.epoch || is_last_of_epoch(chain, witness->parent_header);
  }
  const std::vector<Proof>& children = std::get<MergeInput>(input).children;
  return !children.empty() && children.front().statement.context.epoch > chain.membership.epoch;
}

class Prover final : public Node {
 public:
  Prover(const Runtime& runtime, std::unique_ptr<HandoverStore> store, const ProverOptions& options)
      : runtime_(runtime),
        store_(std::move(store)),
        prover_index_(options.prover_index),
        key_(options.key_seed),
        thread_count_(options.prover.thread_count),
        workers_(runtime.scheduler.create_job_queue("prove", 2 * thread_count_)),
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
    auto proof_system = create_stand_in_proof_system(*chain, prover_index_, key_, runtime_.cpu_burner);
    epoch_ = std::make_shared<const EpochState>(EpochState{std::move(chain), std::move(proof_system)});
    start_jobs();
  }

  bool is_slot_outdated() const override { return tracker_.is_slot_outdated(); }

  void on_connected(NodeId peer) override {
    tracker_.on_connected(peer);
    if (peer.role == NodeRole::producer) send_response(peer.index, ProverCapacity{is_draining_ ? 0 : thread_count_});
  }

  void on_disconnected(NodeId peer) override {
    tracker_.on_disconnected(peer);
    if (peer.role != NodeRole::producer) return;
    ProducerQueue& queue = queues_[peer.index];
    queue = {.running_count = queue.running_count, .link_generation = queue.link_generation + 1};
  }

  Status on_message(NodeId peer, Channel channel, ByteSpan message) override {
    if (channel == Channel::membership) return tracker_.on_message(peer, channel, message);
    if (peer.role != NodeRole::producer || channel != Channel::proving) {
      return make_error("channel_not_allowed", "a prover accepts only proving jobs from producers");
    }
    auto request = decode<ProverRequest>(message);
    PROOFLEDGER_RETURN_IF_ERROR(request);
    if (auto* job = std::get_if<JobRequest>(&*request)) return enqueue_job(peer.index, std::move(*job), message.size());
    cancel_job(queues_[peer.index], std::get<JobCancellation>(*request).job_id);
    return {};
  }

  /// Returns the jobs that have not started.
  void start_draining() override {
    is_draining_ = true;
    for (uint32_t index = 0; index < queues_.size(); ++index) {
      send_response(index, ProverCapacity{0});
      for (ProducerQueue& queue = queues_[index]; !queue.jobs.empty(); queue.remove_job(queue.jobs.begin())) {
        return_job(index, queue.jobs.begin()->first.job_id);
      }
    }
  }

  bool is_drained() const override { return running_count_ == 0; }

  NodeStatus get_status() const override {
    NodeStatus status{.is_ready = !is_draining_, .numbers = counters_};
    tracker_.add_status(status);
    status.numbers["thread_count"] = thread_count_;
    status.numbers["running_jobs"] = running_count_;
    uint64_t& queued_count = status.numbers["queued_jobs"];
    for (const ProducerQueue& queue : queues_) queued_count += queue.jobs.size();
    return status;
  }

 private:
  void return_job(uint32_t producer_index, uint64_t job_id) const {
    send_response(producer_index, JobResult{job_id, Error{"overloaded", "the prover is stopping"}});
  }

  Status enqueue_job(uint32_t producer_index, JobRequest job, size_t encoded_size) {
    if (is_draining_) {
      return_job(producer_index, job.job_id);
      return {};
    }
    ProducerQueue& queue = queues_[producer_index];
    const size_t charged_size = encoded_size + sizeof(QueuedJob);
    if (queue.queued_size + charged_size > queued_size_max_per_producer) {
      send_response(
          producer_index,
          JobResult{job.job_id, Error{"overloaded", fmt::format("{} bytes of jobs are queued", queue.queued_size)}});
      return {};
    }
    const auto* witness = std::get_if<SegmentWitness>(&job.input);
    const uint32_t segment_size_max = compute_segment_size_max(epoch_->chain->genesis.proof_profile);
    if (witness != nullptr && witness->transactions.size() > segment_size_max) {
      return make_error("segment_too_large", "segment has {} transactions, expected at most {}",
                        witness->transactions.size(), segment_size_max);
    }
    const JobPriority priority{witness != nullptr, witness != nullptr ? witness->descriptor.height : 0, job.job_id};
    // A producer may resend a job that timed out.
    if (!queue.priority_by_job_id.emplace(job.job_id, priority).second) return {};
    queue.jobs.emplace(priority, QueuedJob{std::move(job.input), charged_size});
    queue.queued_size += charged_size;
    start_jobs();
    return {};
  }

  static void cancel_job(ProducerQueue& queue, uint64_t job_id) {
    const auto found = queue.priority_by_job_id.find(job_id);
    if (found != queue.priority_by_job_id.end()) queue.remove_job(queue.jobs.find(found->second));
  }

  void start_jobs() {
    while (const std::optional<uint32_t> producer_index = select_producer()) {
      // A merge shares the cores with running segments, because each level of merges would otherwise wait for one.
      const bool is_segment = queues_[*producer_index].jobs.begin()->first.is_segment;
      if ((is_segment ? running_count_ : merging_count_) >= thread_count_) return;
      last_served_index_ = *producer_index;
      start_job(*producer_index);
    }
  }

  /// Returns the waiting producer that is farthest below its share of the threads. Ties are served round-robin. Shares
  /// count running jobs, so long jobs and low heights gain a producer nothing.
  std::optional<uint32_t> select_producer() const {
    const uint32_t home_index = epoch_->chain->membership.provers[prover_index_].home_producer;
    const auto compute_usage = [&](uint32_t index) {
      return queues_[index].running_count * (index == home_index ? 1 : home_share_factor);
    };
    std::optional<uint32_t> selected;
    for (size_t step = 1; step <= queues_.size(); ++step) {
      const auto index = static_cast<uint32_t>((last_served_index_ + step) % queues_.size());
      const auto& jobs = queues_[index].jobs;
      // A producer can start an epoch before its hand-over has arrived here.
      if (jobs.empty() || is_of_later_epoch(*epoch_->chain, jobs.begin()->second.input)) continue;
      if (!selected || compute_usage(index) < compute_usage(*selected)) selected = index;
    }
    return selected;
  }

  void start_job(uint32_t producer_index) {
    ProducerQueue& queue = queues_[producer_index];
    const uint64_t job_id = queue.jobs.begin()->first.job_id;
    auto input = std::make_shared<const JobInput>(queue.remove_job(queue.jobs.begin()));
    ++running_count_;
    ++queue.running_count;
    merging_count_ += std::holds_alternative<MergeInput>(*input);
    run_job(
        workers_, [epoch = epoch_, input] { return create_proof(*epoch->proof_system, *input); },
        [this, input, producer_index, job_id, generation = queue.link_generation,
         start_time = runtime_.scheduler.get_time()](Result<Proof> proof) {
          --running_count_;
          --queues_[producer_index].running_count;
          merging_count_ -= std::holds_alternative<MergeInput>(*input);
          start_jobs();
          count_job(*input, proof.has_value());
          if (generation != queues_[producer_index].link_generation) return;
          JobResult result = proof ? JobResult{job_id, std::move(*proof)} : JobResult{job_id, proof.error()};
          result.run_time_us = (runtime_.scheduler.get_time() - start_time) / 1us;
          send_response(producer_index, std::move(result));
        });
  }

  static Result<Proof> create_proof(const ProofSystem& proof_system, const JobInput& input) {
    return std::visit(Overloaded{[&](const SegmentWitness& witness) { return proof_system.prove_segment(witness); },
                                 [&](const MergeInput& merge) { return proof_system.merge_proofs(merge.children); }},
                      input);
  }

  void count_job(const JobInput& input, bool is_proven) {
    if (!is_proven) {
      ++counters_["rejected_jobs_total"];
    } else if (const auto* witness = std::get_if<SegmentWitness>(&input)) {
      ++counters_["proven_segments_total"];
      counters_["proven_transfers_total"] += witness->transactions.size();
    } else {
      counters_["merged_children_total"] += std::get<MergeInput>(input).children.size();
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
  JobQueue& workers_;
  EpochTracker tracker_;
  std::shared_ptr<const EpochState> epoch_;
  std::vector<ProducerQueue> queues_;
  bool is_draining_ = false;
  uint32_t last_served_index_ = 0;
  uint32_t running_count_ = 0;
  /// The merges among the running jobs.
  uint32_t merging_count_ = 0;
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
  return std::make_unique<Prover>(runtime, std::move(*store), options);
}

}  // namespace proofledger
