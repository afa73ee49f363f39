#include "proving/prover_pool.hpp"

#include <algorithm>
#include <cmath>
#include <tuple>

#include "proving/load_balance.hpp"
#include "runtime/event_trace.hpp"

namespace proofledger {
namespace {

constexpr uint32_t prover_thread_count_max = 4096;
/// What a transaction adds to the witness of a large job, in a large state.
constexpr size_t witness_size_per_transaction = 1024;
/// Smaller differences between two paces are noise.
constexpr int64_t pace_noise_percent = 5;
/// A collector that no grant has named for this long gets segments again.
constexpr Duration collector_timeout = 200ms;
/// If the fastest prover is slower, most jobs have partial results, and one prover cannot merge them all.
constexpr uint16_t collector_pace_percent_max = 150;
/// The proofs of each prover take about 1.5% of the collector's time. From this many on, its segments would end last.
constexpr int64_t dedicated_collector_prover_count_min = 24;

}  // namespace

ProverPool::ProverPool(const HolderContext& context, CostModel& costs)
    : context_(context),
      costs_(costs),
      verifier_(context.chain, context.runtime.cpu_burner),
      verify_queue_(context.runtime.scheduler.create_job_queue("prover-results", 1)),
      provers_(context.chain->membership.provers.size()),
      tracker_(context.runtime.scheduler, provers_.size()) {}

void ProverPool::start_epoch() {
  while (!jobs_.empty()) remove_job(jobs_.begin());
  while (!collections_.empty()) cancel_task(collections_.begin()->second.task);
  verifier_.start_epoch(context_.chain);
  provers_.resize(context_.chain->membership.provers.size());
  tracker_.set_worker_count(provers_.size());
  update_ownership();
}

std::vector<JobPlan> ProverPool::plan_jobs(uint32_t segment_count, uint32_t segment_size, uint32_t owner_index) const {
  const auto job_size_max =
      costs_.is_witness_bound()
          ? 1
          : static_cast<uint32_t>(std::clamp<size_t>(job_input_size_max / witness_size_per_transaction / segment_size,
                                                     1, job_segment_count_max));
  const Duration segment_duration = costs_.estimate_segment(segment_size);
  std::vector<JobPlan> wave;
  // The estimates read the clock, and a key that changes during a sort makes its behavior undefined.
  std::vector<std::chrono::duration<double>> finish_delays(provers_.size());
  for (const uint32_t index : list_leased_provers(owner_index)) {
    finish_delays[index] =
        tracker_.estimate_start_delay(index, segment_duration) + (segment_duration * tracker_.get_pace(index));
    for (uint32_t count = costs_.count_slots(provers_[index].thread_count); count > 0;
         count -= wave.back().segment_count) {
      wave.push_back({.segment_count = std::min(count, job_size_max), .prover_index = index});
    }
  }
  // The largest job is dispatched first, and so gets the prover that has enough threads for it.
  std::ranges::stable_sort(wave, {}, [&](const JobPlan& job) {
    return std::pair(-int64_t{job.segment_count}, finish_delays[job.prover_index.value()]);
  });
  if (wave.empty()) wave.push_back({.segment_count = 1});
  std::vector<JobPlan> jobs;
  for (uint32_t count = segment_count; count > 0; count -= jobs.back().segment_count) {
    const JobPlan& full_job = wave[jobs.size() % wave.size()];
    const uint32_t job_size = std::min(count, full_job.segment_count);
    // Without a plan, a job goes to the owned prover that is free first.
    jobs.push_back({job_size, job_size, owner_index == context_.self_index ? std::nullopt : full_job.prover_index});
  }
  if (jobs.size() < 2 || jobs.size() > wave.size()) return jobs;
  wave.resize(jobs.size());
  wave.back().segment_count = jobs.back().segment_count;
  return balance_jobs(wave, segment_duration).value_or(jobs);
}

std::optional<std::vector<JobPlan>> ProverPool::balance_jobs(std::vector<JobPlan> jobs,
                                                             Duration segment_duration) const {
  std::vector<ThreadGroup> groups;
  Duration work{};
  for (const JobPlan& job : jobs) {
    const uint32_t index = job.prover_index.value();
    groups.push_back(tracker_.get_thread_group(index, job.segment_count, segment_duration));
    work += segment_duration * job.segment_count;
  }
  const Duration share_min = costs_.get_segment_duration_min() / 2;
  const Duration finish_time = compute_finish_time(groups, work, share_min);
  for (size_t index = 0; index < jobs.size(); ++index) {
    const Duration share = groups[index].compute_share(finish_time);
    if (share > costs_.estimate_segment(costs_.get_segment_size())) return std::nullopt;
    jobs[index].share = share < share_min ? 0 : share.count() * jobs[index].segment_count;
  }
  std::erase_if(jobs, [](const JobPlan& job) { return job.share == 0; });
  return jobs.empty() ? std::nullopt : std::optional(std::move(jobs));
}

void ProverPool::submit_job(TaskId task, JobInput input, uint32_t segment_count, ProofCallback on_done,
                            std::optional<uint32_t> planned_index, PartialProofCallback on_partial) {
  if (get_extent(input).front().first < context_.chain->base_header.height) return;
  const auto* witness = std::get_if<SegmentWitness>(&input);
  const WorkSize size = witness != nullptr
                            ? WorkSize{sum_weights(witness->transactions), segment_count}
                            : WorkSize{0, static_cast<uint32_t>(std::get<MergeInput>(input).children.size())};
  const bool is_witness = witness != nullptr;
  const size_t size_max = is_witness && witness->transactions.size() > 1 ? job_input_size_max : message_size_max;
  const ProofExtent extent = get_extent(input);
  const uint64_t job_id = ++job_count_;
  SharedBytes request = encode_shared<ProverRequest>(
      JobRequest{job_id, std::move(input), segment_count, costs_.get_merge_arity(), on_partial != nullptr});
  if (request->size() > size_max)
    return on_done(make_error("job_too_large", "the job has {} bytes, expected at most {}", request->size(), size_max));
  Job& job = jobs_[job_id];
  job = {.id = job_id,
         .task = task,
         .request = std::move(request),
         .size = size,
         .extent = extent,
         .on_done = std::move(on_done),
         .on_partial = std::move(on_partial),
         .planned_index = planned_index};
  const bool has_backlog = std::ranges::all_of(
      list_preferred_provers(), [&](uint32_t index) { return tracker_.estimate_queue_time(index) > 0s; });
  dispatch_job(job);
  // A merge is too short to show that a prover is slow.
  if (is_witness) send_probes(job, has_backlog);
}

void ProverPool::send_probes(const Job& job, bool has_backlog) {
  for (uint32_t index = 0; index < provers_.size(); ++index) {
    if (!can_take_job(index, job) || !tracker_.is_probe_due(index, has_backlog)) continue;
    Prover& prover = provers_[index];
    if ((!is_owned(index) || is_dedicated_collector(index)) && !tracker_.is_late(index)) continue;
    if (prover.probe_job_id != 0) send_cancellation(index, prover.probe_job_id);
    context_.runtime.transport.send(make_prover_id(index), Channel::proving, job.request);
    prover.probe_job_id = job.id;
    prover.probe_answer = job.create_answer();
    tracker_.start_probe(index, job.id, costs_.estimate_work(job.size, prover.thread_count));
  }
}

void ProverPool::merge_proofs(TaskId task, std::vector<Proof> proofs, ProofCallback on_done) {
  if (proofs.size() == 1) return on_done(std::move(proofs.front()));
  const size_t proof_size = context_.chain->genesis.proof_profile.proof_size;
  if (proofs.size() <= std::clamp<size_t>(job_input_size_max / proof_size, 2, costs_.get_job_proof_count_max())) {
    return submit_job(task, MergeInput{std::move(proofs)}, 1, std::move(on_done));
  }
  const std::vector<ProofCallback> callbacks = merge_results(task, 2, std::move(on_done));
  const auto middle = proofs.begin() + std::ssize(proofs) / 2;
  merge_proofs(task, {proofs.begin(), middle}, callbacks[0]);
  merge_proofs(task, {middle, proofs.end()}, callbacks[1]);
}

std::vector<ProofCallback> ProverPool::merge_results(TaskId task, size_t part_count, ProofCallback on_done,
                                                     PartialProofCallback on_partial) {
  struct Merge {
    std::vector<Proof> parts;
    size_t pending_count = 0;
    ProofCallback on_done;
    PartialProofCallback on_partial;
  };
  const auto merge = std::make_shared<Merge>(
      Merge{std::vector<Proof>(part_count), part_count, std::move(on_done), std::move(on_partial)});
  std::vector<ProofCallback> callbacks;
  callbacks.reserve(part_count);
  for (size_t index = 0; index < part_count; ++index) {
    callbacks.emplace_back([this, task, merge, index](Result<Proof> part) {
      if (!part) {
        cancel_task(task);
        return merge->on_done(std::move(part));
      }
      const bool is_last = --merge->pending_count == 0;
      if (merge->on_partial) return is_last ? merge->on_done(std::move(part)) : merge->on_partial(std::move(*part));
      merge->parts[index] = std::move(*part);
      if (is_last) merge_proofs(task, std::move(merge->parts), std::move(merge->on_done));
    });
  }
  return callbacks;
}

// The share of the collector follows its load with a delay, so only a clearly faster prover replaces it.
void ProverPool::update_collector() {
  const Membership& membership = context_.chain->membership;
  const auto compute_rank = [&](uint32_t index) {
    return provers_[index].merge_pace_percent - (index == collector_index_ ? pace_noise_percent : 0);
  };
  std::optional<uint32_t> best;
  for (uint32_t index = 0; index < provers_.size(); ++index) {
    if (is_connected(index) && !tracker_.is_late(index) &&
        membership.producers[membership.provers[index].home_producer].failure_domain ==
            membership.producers[context_.self_index].failure_domain &&
        (!best || compute_rank(index) < compute_rank(*best)))
      best = index;
  }
  collector_index_ = best;
}

std::optional<CollectionId> ProverPool::start_collection(TaskId task, Height height, ProofCallback on_done) {
  update_collector();
  const uint64_t job_id = ++job_count_;
  if (!collector_index_ || provers_[*collector_index_].merge_pace_percent > collector_pace_percent_max ||
      !context_.runtime.transport.send(
          make_prover_id(*collector_index_), Channel::proving,
          encode_shared<ProverRequest>(CollectionRequest{job_id, height, costs_.get_merge_arity()})))
    return std::nullopt;
  const ProofExtent extent{{{height - 1, 0}, {height, 0}}};
  collections_[job_id] = {task, *collector_index_, {std::make_shared<ResultCoverage>(extent)}, std::move(on_done)};
  return CollectionId{context_.self_index, *collector_index_, job_id};
}

bool ProverPool::is_dedicated_collector(uint32_t prover_index) const {
  if (!announced_collector_ || announced_collector_->first != prover_index ||
      context_.get_time() - announced_collector_->second >= collector_timeout)
    return false;
  // A producer without provers for segments would count as cut off.
  const auto is_sibling = [&](const Prover& prover) {
    return prover.thread_count > 0 && prover.owner_index == provers_[prover_index].owner_index;
  };
  return std::ranges::count_if(provers_, &Prover::thread_count) >= dedicated_collector_prover_count_min &&
         std::ranges::count_if(provers_, is_sibling) > 1;
}

void ProverPool::send_part(const CollectionId& collection, const Proof& proof) const {
  if (collection.prover_index >= provers_.size()) return;
  context_.runtime.transport.send(
      make_prover_id(collection.prover_index), Channel::proving,
      encode_shared<ProverRequest>(CollectionPart{collection.producer_index, collection.job_id, proof}));
}

void ProverPool::finish_collection(uint64_t job_id, Result<Proof> result) {
  const auto entry = collections_.extract(job_id);
  entry.mapped().on_done(std::move(result));
}

void ProverPool::cancel_task(TaskId task) {
  std::erase_if(collections_, [&](const auto& entry) {
    if (entry.second.task == task) send_cancellation(entry.second.prover_index, entry.first);
    return entry.second.task == task;
  });
  for (auto job = jobs_.begin(); job != jobs_.end();) job = job->second.task == task ? remove_job(job) : std::next(job);
}

void ProverPool::send_cancellation(uint32_t prover_index, uint64_t job_id) const {
  context_.runtime.transport.send(make_prover_id(prover_index), Channel::proving,
                                  encode_shared<ProverRequest>(JobCancellation{job_id}));
}

ProverPool::JobIterator ProverPool::remove_job(JobIterator job) {
  for (const Dispatch& dispatch : job->second.dispatches) {
    tracker_.cancel_assignment(dispatch.assignment);
    send_cancellation(dispatch.prover_index, job->first);
  }
  return jobs_.erase(job);
}

bool ProverPool::can_take_job(uint32_t prover_index, const Job& job) const {
  return is_connected(prover_index) && job.rejecting_index != prover_index &&
         std::ranges::count(job.dispatches, prover_index, &Dispatch::prover_index) == 0;
}

Duration ProverPool::estimate_merge_delay(uint32_t prover_index, Duration duration) const {
  size_t size = 0;
  for (const auto& [job_id, job] : jobs_) {
    size += job.request->size() * std::ranges::count(job.dispatches, prover_index, &Dispatch::prover_index);
  }
  return (witness_cost * static_cast<int64_t>(size / witness_size_per_transaction)) +
         tracker_.estimate_excess_delay(prover_index, duration) +
         (is_owned(prover_index) ? Duration() : duration * pace_noise_percent / 100);
}

std::optional<uint32_t> ProverPool::select_prover(const Job& job) const {
  const Membership& membership = context_.chain->membership;
  const bool is_merge = job.size.transaction_count == 0;
  // Such a merge waits for no segment. A slow one would delay another owner's jobs by far more than it saves.
  const bool is_short_merge = is_merge && costs_.get_merged_child_cost() <= short_child_cost_max;
  const auto get_distance = [&](uint32_t index) {
    if (is_owned(index) || index == job.planned_index) return 0;
    const auto domain = membership.producers[membership.provers[index].home_producer].failure_domain;
    if (!is_merge || domain != membership.producers[context_.self_index].failure_domain) return 2;
    return is_short_merge ? 0 : 1;
  };
  const auto compute_rank = [&](uint32_t index) {
    const Duration duration = costs_.estimate_work(job.size, provers_[index].thread_count).duration;
    // A prover may be cut off together with its home, before its link here times out.
    const bool is_suspected = !is_owned(index) && index != job.planned_index &&
                              !context_.peers.is_responsive(membership.provers[index].home_producer);
    const int distance = get_distance(index);
    const Duration delay = is_short_merge && distance == 0 ? estimate_merge_delay(index, duration)
                                                           : tracker_.estimate_start_delay(index, duration);
    return std::tuple(tracker_.is_late(index), is_suspected, !is_merge && is_dedicated_collector(index), distance,
                      index != job.planned_index, (duration * tracker_.get_pace(index)) + delay);
  };
  std::optional<uint32_t> best;
  for (uint32_t step = 0; step < provers_.size(); ++step) {
    // Starting at a varying index spreads ties, above all between provers of other producers.
    const auto index = static_cast<uint32_t>((job.id + step) % provers_.size());
    if (can_take_job(index, job) && (!best || compute_rank(index) < compute_rank(*best))) best = index;
  }
  return best;
}

void ProverPool::dispatch_jobs() {
  for (auto& [job_id, job] : jobs_) dispatch_job(job);
}

void ProverPool::dispatch_job(Job& job) {
  const auto is_replaceable = [&](std::optional<uint32_t> index) {
    return std::ranges::all_of(
        job.dispatches, [&](const Dispatch& dispatch) { return tracker_.should_repeat(dispatch.assignment, index); });
  };
  if (is_replaceable(std::nullopt)) {
    const std::optional<uint32_t> index = select_prover(job);
    if (index && is_replaceable(index)) add_dispatch(job, *index);
    // The prover that was to confirm a rejection has disconnected.
    if (job.dispatches.empty()) job.rejecting_index.reset();
  }
  for (Dispatch& dispatch : job.dispatches) {
    if (dispatch.is_sent) continue;
    dispatch.is_sent =
        context_.runtime.transport.send(make_prover_id(dispatch.prover_index), Channel::proving, job.request);
  }
}

void ProverPool::add_dispatch(Job& job, uint32_t prover_index) {
  if (job.dispatches.empty()) {
    job.first_dispatch_time = context_.get_time();
  } else {
    ++repeated_job_count_;
  }
  if (job.size.transaction_count > 0) record_trace_event("witness_sent", job.extent.front().first + 1, prover_index);
  Prover& prover = provers_[prover_index];
  // The grace period doubles the interval between the repeats of one job.
  job.dispatches.push_back({prover_index,
                            tracker_.add_assignment(prover_index, costs_.estimate_work(job.size, prover.thread_count),
                                                    context_.get_time() - job.first_dispatch_time),
                            context_.get_time(), job.create_answer()});
  // A prover answers each job id once.
  if (prover.probe_job_id != job.id) return;
  prover.probe_job_id = 0;
  job.dispatches.back().answer = prover.probe_answer;
}

void ProverPool::remove_dispatch(Job& job, uint32_t prover_index) {
  const auto dispatch = std::ranges::find(job.dispatches, prover_index, &Dispatch::prover_index);
  if (dispatch == job.dispatches.end()) return;
  tracker_.cancel_assignment(dispatch->assignment);
  job.dispatches.erase(dispatch);
}

std::optional<uint32_t> ProverPool::find_owner(uint32_t prover_index) const {
  const ProverMember& prover = context_.chain->membership.provers[prover_index];
  const auto& producers = context_.chain->membership.producers;
  // An owner in another failure domain pays its round trip for each job.
  for (const bool requires_same_domain : {true, false}) {
    for (uint32_t step = 0; step < producers.size(); ++step) {
      const auto index = static_cast<uint32_t>((prover.home_producer + step) % producers.size());
      if (requires_same_domain && producers[index].failure_domain != producers[prover.home_producer].failure_domain)
        continue;
      if (producers[index].is_archive || !context_.peers.is_serving(index)) continue;
      if (index == context_.self_index ||
          !std::ranges::binary_search(context_.peers.get_status(index).absent_prover_indexes, prover_index))
        return index;
    }
  }
  return std::nullopt;
}

bool ProverPool::has_prover_link(uint32_t producer_index) const {
  if (producer_index == context_.self_index) return count_connected_threads() > 0;
  return std::ssize(context_.peers.get_status(producer_index).absent_prover_indexes) <
         std::ranges::count(context_.chain->membership.provers, false, &ProverMember::is_vacant);
}

bool ProverPool::are_serving_producers_cut_off() const {
  bool has_serving_producer = false;
  for (const uint32_t index : context_.chain->leader_candidates) {
    if (!context_.peers.is_serving(index)) continue;
    if (index == context_.self_index || has_prover_link(index)) return false;
    has_serving_producer = true;
  }
  return has_serving_producer;
}

void ProverPool::update_ownership() {
  const bool owns_all_provers = are_serving_producers_cut_off();
  for (uint32_t index = 0; index < provers_.size(); ++index) {
    const ProverMember& member = context_.chain->membership.provers[index];
    const bool was_owned = is_owned(index);
    provers_[index].owner_index = owns_all_provers ? context_.self_index : find_owner(index);
    // A prover may be cut off together with its home, before its link here times out.
    if (is_owned(index) != was_owned && member.home_producer != context_.self_index) {
      tracker_.set_probe_required(index, is_owned(index));
    }
  }
}

void ProverPool::update_costs() {
  std::vector<uint32_t> thread_counts;
  for (const Prover& prover : provers_) {
    if (prover.thread_count > 0) thread_counts.push_back(prover.thread_count);
  }
  if (thread_counts.empty()) return;
  std::ranges::sort(thread_counts);
  costs_.set_prover_thread_count(thread_counts[(thread_counts.size() - 1) / 2]);
}

void ProverPool::handle_tick() {
  update_ownership();
  tracker_.handle_tick(list_owned_provers());
  dispatch_jobs();
}

void ProverPool::handle_disconnect(uint32_t prover_index) {
  for (auto& [job_id, job] : jobs_) remove_dispatch(job, prover_index);
  provers_[prover_index] = {.owner_index = provers_[prover_index].owner_index};
  dispatch_jobs();
}

Status ProverPool::handle_message(uint32_t prover_index, ByteSpan message) {
  auto response = decode<ProverResponse>(message);
  PROOFLEDGER_RETURN_IF_ERROR(response);
  if (const auto* capacity = std::get_if<ProverCapacity>(&*response)) {
    provers_[prover_index].thread_count = std::min(capacity->thread_count, prover_thread_count_max);
    update_costs();
    update_ownership();
    dispatch_jobs();
  } else {
    handle_result(prover_index, std::get<JobResult>(std::move(*response)));
  }
  return {};
}

ProverPool::Answer ProverPool::Job::create_answer() const {
  return {std::make_shared<ResultCoverage>(extent), on_partial ? job_segment_count_max - 1 : 0};
}

bool ProverPool::Answer::count_result(JobResult& result) {
  result.is_partial &= partial_count_max > 0 && std::holds_alternative<Proof>(result.result);
  partial_count_max -= result.is_partial;
  return !result.is_partial;
}

void ProverPool::handle_result(uint32_t prover_index, JobResult result) {
  auto* error = std::get_if<Error>(&result.result);
  // The slower of the link and the threads limits what a prover takes.
  if (error == nullptr && !result.is_partial) {
    tracker_.set_pace(prover_index, std::max(result.pace_percent, provers_[prover_index].link_pace.get_percent()));
    provers_[prover_index].merge_pace_percent = result.merge_pace_percent;
  }
  if (Prover& prover = provers_[prover_index]; prover.probe_job_id != 0 && prover.probe_job_id == result.job_id) {
    if (prover.probe_answer.count_result(result)) prover.probe_job_id = 0;
    if (error == nullptr) verify_result(prover_index, std::move(result), prover.probe_answer);
    return;
  }
  if (const auto found = collections_.find(result.job_id); found != collections_.end()) {
    Collection& collection = found->second;
    if (collection.prover_index != prover_index || std::exchange(collection.is_verifying, true)) return;
    if (error != nullptr) return finish_collection(result.job_id, tl::unexpected(std::move(*error)));
    collection.answer.count_result(result);
    return verify_result(prover_index, std::move(result), collection.answer);
  }
  const auto job = jobs_.find(result.job_id);
  if (job == jobs_.end()) return;
  const auto dispatch = std::ranges::find(job->second.dispatches, prover_index, &Dispatch::prover_index);
  if (dispatch == job->second.dispatches.end() || dispatch->is_verifying) return;
  if (error != nullptr) return handle_rejection(job, prover_index, std::move(*error));
  if (!dispatch->answer.count_result(result)) return verify_result(prover_index, std::move(result), dispatch->answer);
  dispatch->is_verifying = true;
  if (job->second.size.transaction_count > 0) {
    measure_link(job->second, *dispatch, result.duration_ms * 1ms);
    provers_[prover_index].queue_ms = result.queue_ms;
    latest_queue_time_ = result.queue_ms * 1ms;
    tracker_.correct_queue_time(dispatch->assignment, latest_queue_time_);
  }
  verify_result(prover_index, std::move(result), dispatch->answer);
}

void ProverPool::measure_link(const Job& job, const Dispatch& dispatch, Duration prover_duration) {
  Prover& prover = provers_[dispatch.prover_index];
  // The wait for earlier witnesses does not count, so the pace is independent of the load.
  const TimePoint start_time = std::max(dispatch.time, prover.arrival_time);
  prover.arrival_time = std::max(start_time, context_.get_time() - prover_duration);
  const Duration cost = std::max(costs_.estimate_busy_time(job.size.transaction_count, prover.thread_count), 1us);
  std::shift_right(prover.link_ratios.begin(), prover.link_ratios.end(), 1);
  prover.link_ratios.front() = std::chrono::duration<double>(prover.arrival_time - start_time) / cost;
  // A slow link delays every witness, and a stall of either host only some, which the median ignores.
  auto ratios = prover.link_ratios;
  std::ranges::sort(ratios);
  prover.link_pace.add_sample(std::chrono::round<Duration>(cost * ratios[ratios.size() / 2]), cost);
}

void ProverPool::handle_rejection(JobIterator job, uint32_t prover_index, Error error) {
  remove_dispatch(job->second, prover_index);
  if (error.code == "overloaded") return tracker_.mark_late(prover_index);
  // A rejection counts only if a second prover confirms it, or if there is none to ask.
  const bool is_confirmed = std::exchange(job->second.rejecting_index, prover_index).has_value();
  const std::optional<uint32_t> next_index = select_prover(job->second);
  if (is_confirmed || !next_index || tracker_.is_late(*next_index))
    return finish_job(job, tl::unexpected(std::move(error)));
  dispatch_job(job->second);
}

void ProverPool::verify_result(uint32_t prover_index, JobResult result, const Answer& answer) {
  run_job(
      verify_queue_,
      [this, coverage = answer.coverage, is_partial = result.is_partial,
       proof = std::get<Proof>(std::move(result.result))]() mutable -> Result<Proof> {
        PROOFLEDGER_RETURN_IF_ERROR(verifier_.verify(proof));
        return coverage->add_result(proof.statement, is_partial).map([&] { return std::move(proof); });
      },
      std::bind_front(&ProverPool::handle_verified_result, this, prover_index, result.job_id, result.is_partial));
}

void ProverPool::handle_verified_result(uint32_t prover_index, uint64_t job_id, bool is_partial, Result<Proof> proof) {
  // A lessee's part can be the result, so an invalid one is not the fault of the prover.
  if (collections_.contains(job_id)) return finish_collection(job_id, std::move(proof));
  const auto job = jobs_.find(job_id);
  if (!proof) {
    context_.runtime.logger.warn("prover-{} returned an invalid proof: {}", prover_index, proof.error().message);
    if (job != jobs_.end()) remove_dispatch(job->second, prover_index);
    return tracker_.mark_late(prover_index);
  }
  if (is_partial) {
    if (job != jobs_.end() && job->second.on_partial) job->second.on_partial(std::move(*proof));
    return;
  }
  tracker_.finish_probe(prover_index, job_id);
  if (job == jobs_.end()) return;
  std::vector<Dispatch>& dispatches = job->second.dispatches;
  if (const auto dispatch = std::ranges::find(dispatches, prover_index, &Dispatch::prover_index);
      dispatch != dispatches.end()) {
    tracker_.mark_overtaken_assignments(dispatch->assignment);
    tracker_.finish_assignment(dispatch->assignment);
    dispatches.erase(dispatch);
  }
  if (const std::optional<uint32_t> index = job->second.rejecting_index) tracker_.mark_late(*index);
  finish_job(job, std::move(proof));
}

void ProverPool::finish_job(JobIterator job, Result<Proof> result) {
  timer_.record_step(job->second.size.transaction_count > 0 ? "witness_job" : "merge_job",
                     job->second.first_dispatch_time);
  if (job->second.size.transaction_count > 0)
    record_trace_event("result_verified", job->second.extent.front().first + 1);
  const ProofCallback on_done = std::move(job->second.on_done);
  remove_job(job);
  on_done(std::move(result));
}

std::vector<uint32_t> ProverPool::list_owned_provers() const {
  std::vector<uint32_t> indexes;
  for (uint32_t index = 0; index < provers_.size(); ++index) {
    if (is_owned(index) && is_connected(index)) indexes.push_back(index);
  }
  return indexes;
}

std::vector<uint32_t> ProverPool::list_preferred_provers() const {
  std::vector<uint32_t> indexes = list_owned_provers();
  const auto is_straggler = [&](uint32_t index) {
    return tracker_.is_straggler(index) || is_dedicated_collector(index);
  };
  if (!std::ranges::all_of(indexes, is_straggler)) std::erase_if(indexes, is_straggler);
  return indexes;
}

std::vector<uint32_t> ProverPool::list_leased_provers(uint32_t owner_index) const {
  std::vector<uint32_t> indexes;
  for (uint32_t index = 0; index < provers_.size(); ++index) {
    if (provers_[index].owner_index == owner_index && is_connected(index) && !tracker_.is_late(index) &&
        !is_dedicated_collector(index))
      indexes.push_back(index);
  }
  return owner_index == context_.self_index || indexes.empty() ? list_preferred_provers() : indexes;
}

uint32_t ProverPool::count_threads(const std::vector<uint32_t>& prover_indexes) const {
  uint32_t count = 0;
  for (const uint32_t index : prover_indexes) count += provers_[index].thread_count;
  return count;
}

uint32_t ProverPool::count_lent_threads() const {
  std::vector<uint32_t> indexes = list_owned_provers();
  // An adopted prover may be cut off together with its home, until it passes a probe.
  std::erase_if(indexes, [&](uint32_t index) {
    return context_.chain->membership.provers[index].home_producer != context_.self_index && tracker_.is_late(index);
  });
  if (indexes.size() > 1) std::erase_if(indexes, [&](uint32_t index) { return is_dedicated_collector(index); });
  return count_threads(indexes);
}

ProverReport ProverPool::compute_report(uint32_t owner_index) const {
  double speed = 0;
  double queued_ms = 0;
  for (const uint32_t index : list_leased_provers(owner_index)) {
    const double prover_speed = provers_[index].thread_count / tracker_.get_pace(index);
    speed += prover_speed;
    queued_ms += prover_speed * provers_[index].queue_ms;
  }
  if (speed == 0) return {.pace_percent = 100};
  const uint32_t thread_count = owner_index == context_.self_index
                                    ? count_preferred_threads()
                                    : context_.peers.get_status(owner_index).prover_thread_count;
  return {static_cast<uint16_t>(std::clamp(std::round(100.0 * thread_count / speed), 100.0, double{UINT16_MAX})),
          static_cast<uint32_t>(std::floor(queued_ms / speed))};
}

bool ProverPool::has_timely_prover() const {
  return std::ranges::any_of(list_owned_provers(), [&](uint32_t index) { return !tracker_.is_late(index); });
}

uint32_t ProverPool::count_connected_threads() const {
  uint32_t count = 0;
  for (const Prover& prover : provers_) count += prover.thread_count;
  return count;
}

}  // namespace proofledger
