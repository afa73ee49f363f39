#include "proving/lease_scheduler.hpp"

#include <algorithm>

namespace proofledger {
namespace {

/// A producer whose last status is farther behind a block than this is still catching up.
constexpr Height durable_lag_max = 20;
/// One that keeps up can be this far behind, because it is storing one block and the attestation of another is in
/// transit.
constexpr Height durable_lag_min = 3;
/// About what a producer needs to execute a transaction and commit it.
constexpr auto catch_up_cost = 700ns;
/// Covers the verification of the view certificate.
constexpr Duration view_report_delay = 20ms;
constexpr Duration excess_delay_max = 100ms;
/// Smaller differences between two lessees' delays are noise.
constexpr Duration lease_cost_min = 3ms;

}  // namespace

void LeaseScheduler::renew_leases(Height proven_height) {
  for (Height height = proven_height + 1; context_.is_provable(height); ++height) {
    LeaseGrant grant{.view = view_, .block = context_.pipeline.get_key(height)};
    for (const LeaseTable::Record& record : table_.get_records(grant.block)) grant.leases.push_back(record.lease);
    if (!grant.leases.empty()) publish_grant(grant);
  }
}

void LeaseScheduler::publish_grant(const LeaseGrant& grant) const {
  context_.holder.peers.broadcast(Channel::proving, encode_shared<ProvingMessage>(grant));
  apply_grant_(grant);
}

void LeaseScheduler::update(Height proven_height) {
  grant_times_.erase(grant_times_.begin(), grant_times_.upper_bound(proven_height));
  for (Height height = proven_height + 1; context_.is_provable(height); ++height) {
    const Block& block = context_.get_block(height);
    LeaseGrant grant{.view = view_, .block = block.get_key()};
    const bool is_new = table_.get_records(grant.block).empty() && !context_.proofs.has_proofs(block);
    const bool is_leased = context_.is_within_rewind_limit(height, proven_height) &&
                           schedule_block(block, height == proven_height + 1, grant.leases);
    if (!grant.leases.empty()) {
      grant_times_.try_emplace(height, context_.holder.get_time());
      const bool needs_collection = is_new && is_leased && !has_backlog_ && is_one_wave(grant.leases);
      const auto collection =
          needs_collection ? merger_.start_collection(grant.block) : merger_.find_collection(grant.block);
      for (Lease& lease : grant.leases) lease.collection = collection;
      // For an older block, a probed producer would have to move its state tree back.
      if (!table_.has_leases_above(height)) add_probes(grant.block, grant.leases);
      grant.leased_height = is_leased ? height : height - 1;
      if (is_leased) commit_delays_.add_block(height, context_.holder.get_time());
      publish_grant(grant);
    }
    if (!is_leased) {
      has_backlog_ = true;
      return;
    }
  }
  has_backlog_ = false;
}

bool LeaseScheduler::is_one_wave(const std::vector<Lease>& leases) const {
  const uint32_t first_index = leases.front().get_owner_index();
  const CostModel& costs = context_.costs;
  return std::ranges::any_of(leases, [&](const Lease& lease) { return lease.get_owner_index() != first_index; }) &&
         table_.get_lessees().estimate_queue_time(first_index) <= 2 * costs.estimate_segment(costs.get_segment_size());
}

bool LeaseScheduler::schedule_block(const Block& block, bool is_oldest, std::vector<Lease>& leases) {
  const BlockKey key = block.get_key();
  const std::vector<ProofPool::Piece> proven = context_.proofs.select_pieces(block);
  std::vector<const Proof*> pieces;
  size_t missing_count = 0;
  for (uint32_t index = 0; index < get_full_range(block).end;) {
    uint32_t gap_end = pieces.size() < proven.size() ? proven[pieces.size()].range.begin : get_full_range(block).end;
    if (gap_end == index) {
      index = proven[pieces.size()].range.end;
      pieces.push_back(proven[pieces.size()].proof);
      continue;
    }
    ++missing_count;
    bool is_leased = false;
    for (const auto& record : table_.get_records(key)) {
      const ProofRange& range = record.lease.range;
      if (range.end <= index || range.end > get_full_range(block).end) continue;
      is_leased |= range.begin <= index;
      gap_end = std::min(gap_end, range.begin <= index ? range.end : range.begin);
    }
    if (is_leased) {
      repeat_overdue_lease(block, {index, gap_end}, is_oldest, leases);
      index = gap_end;
      continue;
    }
    const auto candidate = find_candidate_with_capacity(key.height, is_oldest);
    if (!candidate) return false;
    leases.push_back(create_lease(block, {index, gap_end}, *candidate));
    table_.add_lease(key, leases.back());
    lease_duration_ = table_.estimate_lease(leases.back()).duration;
    index = leases.back().range.end;
  }
  if (missing_count > 0) {
    // With a backlog, the CPU time of further merges costs more than their latency.
    if (!has_backlog_) merger_.merge_early(key, pieces, missing_count);
    return true;
  }
  if (const auto entry = grant_times_.extract(key.height)) context_.record_step("block_leases", entry.mapped());
  if (pieces.size() > 1) merger_.merge_block(key, pieces);
  return true;
}

// A rewind delays the other leases of the repeat's lessee. Their repeats would then make further lessees late.
bool LeaseScheduler::is_waiting_cheaper(const BlockKey& block, const ProofRange& range) const {
  const Pipeline& pipeline = context_.pipeline;
  const uint64_t rewound_count = pipeline.count_transactions(std::max(block.height, pipeline.get_committed_height())) -
                                 pipeline.count_transactions(block.height);
  const auto wait = std::min<std::chrono::nanoseconds>(pipeline.get_rewind_cost() * static_cast<int64_t>(rewound_count),
                                                       rewind_wait_max);
  return std::ranges::any_of(table_.get_records(block), [&](const LeaseTable::Record& record) {
    return record.lease.range.contains(range) && context_.holder.peers.is_responsive(record.lease.producer_index) &&
           context_.holder.get_time() - record.grant_time < wait;
  });
}

Duration LeaseScheduler::estimate_catch_up_time(uint32_t producer_index, Height height) const {
  const Pipeline& pipeline = context_.pipeline;
  const PeerTable& peers = context_.holder.peers;
  height -= std::min(height, durable_lag_min);
  const Height first_height = peers.get_status(producer_index).durable_height;
  if (producer_index == context_.holder.self_index || first_height >= height) return {};
  const uint64_t count = pipeline.count_transactions(height) - pipeline.count_transactions(first_height);
  return std::chrono::duration_cast<Duration>(catch_up_cost * static_cast<int64_t>(count));
}

bool LeaseScheduler::is_lessee_lagging(Height height, const LeaseTable::Record& record) const {
  const HolderContext& holder = context_.holder;
  const auto get_durable_height = [&](uint32_t index) { return holder.peers.get_status(index).durable_height; };
  const uint32_t lessee_index = record.lease.producer_index;
  if (lessee_index == holder.self_index || get_durable_height(lessee_index) >= height ||
      !table_.get_lessees().is_past_due(record.assignment)) {
    return false;
  }
  const auto& indexes = holder.chain->leader_candidates;
  return 2 * std::ranges::count_if(indexes, [&](uint32_t index) { return get_durable_height(index) > height; }) >
         std::ssize(indexes);
}

void LeaseScheduler::repeat_overdue_lease(const Block& block, const ProofRange& range, bool is_oldest,
                                          std::vector<Lease>& leases) {
  const BlockKey key = block.get_key();
  const auto should_repeat = [&](std::optional<uint32_t> target_index) {
    return std::ranges::all_of(table_.get_records(key), [&](const LeaseTable::Record& record) {
      return !record.lease.range.contains(range) ||
             table_.get_lessees().should_repeat(record.assignment, target_index) ||
             (is_oldest && is_lessee_lagging(key.height, record));
    });
  };
  if (!should_repeat(std::nullopt) || is_waiting_cheaper(key, range)) return;
  std::vector<uint32_t> lessees;
  for (const auto& record : table_.get_records(key)) {
    if (record.lease.range.contains(range)) lessees.push_back(record.lease.producer_index);
  }
  // The number of lessees doubles, so that a few rounds reach a producer that works. Only the oldest block holds up
  // finality, so only its repeats may exceed a producer's capacity.
  for (const size_t late_count = lessees.size(); lessees.size() < 2 * late_count;) {
    const auto candidate =
        find_candidate(key.height, [&](uint32_t index) { return std::ranges::count(lessees, index) != 0; });
    if (!candidate || (!is_oldest && !has_capacity(*candidate))) return;
    if (lessees.size() == late_count && !should_repeat(candidate->lessee_index)) return;
    lessees.push_back(candidate->lessee_index);
    leases.push_back(copy_lease(key.height, range, *candidate));
    table_.add_lease(key, leases.back());
    repeated_transaction_count_ += range.get_size();
  }
}

Lease LeaseScheduler::make_lease(Height height, const ProofRange& range, const Candidate& candidate) const {
  Lease lease{.range = range,
              .producer_index = candidate.lessee_index,
              .extra_weight = context_.get_extra_weight(height, range)};
  if (candidate.owner_index != candidate.lessee_index) lease.lender_index = candidate.owner_index;
  return lease;
}

Lease LeaseScheduler::copy_lease(Height height, const ProofRange& range, const Candidate& candidate) const {
  Lease lease = make_lease(height, range, candidate);
  lease.segment_size = context_.costs.select_segment_size(lease.get_weight(), candidate.threads.thread_count);
  return lease;
}

uint64_t LeaseScheduler::get_block_weight(Height height) const {
  return std::max<uint64_t>(get_full_range(context_.get_block(height)).end,
                            context_.pipeline.get_block(height).ordered->weight);
}

bool LeaseScheduler::is_small_block(Height height, uint32_t thread_count) const {
  return 2 * get_block_weight(height) <=
         uint64_t{context_.costs.count_lease_slots_min(thread_count)} * context_.costs.get_segment_size();
}

Lease LeaseScheduler::create_lease(const Block& block, const ProofRange& gap, const Candidate& candidate) const {
  const CostModel& costs = context_.costs;
  const WorkerTracker& lessees = table_.get_lessees();
  const Height height = block.descriptor.height;
  // Segments shorter than the queue before them would only add merges.
  const double pace = lessees.get_pace(candidate.owner_index);
  const auto queued_cost = std::chrono::round<Duration>(lessees.estimate_queue_time(candidate.owner_index) / pace);
  const uint32_t segment_size_min = has_backlog_ ? costs.get_segment_size() : costs.fit_segment_size(queued_cost);
  const int64_t slot_count = costs.count_slots(candidate.threads.thread_count);
  const auto fill_slots = [&](int64_t segment_count, uint32_t segment_size) {
    segment_size = std::max(segment_size, segment_size_min);
    Lease lease = make_lease(height, context_.select_prefix(height, gap, segment_count * segment_size), candidate);
    lease.segment_size = segment_size;
    return lease;
  };
  const uint64_t block_size = get_block_weight(height);
  if (is_small_block(height, candidate.threads.thread_count)) {
    return fill_slots(slot_count, costs.select_segment_size(block_size, candidate.threads.thread_count));
  }
  std::vector<ThreadGroup> groups{candidate.threads};
  for (const Candidate& other : list_candidates(block.descriptor.height)) {
    if (other.owner_index != candidate.owner_index && !lessees.is_late(other.lessee_index))
      groups.push_back(other.threads);
  }
  const int64_t slot_count_min = costs.count_lease_slots_min(candidate.threads.thread_count);
  const Duration finish_time = compute_finish_time(
      std::move(groups), costs.estimate_busy_time(gap.get_size() * block_size / get_full_range(block).end, 1),
      costs.get_segment_duration_min() * slot_count_min / slot_count);
  const Duration share = candidate.threads.compute_share(finish_time);
  // A share below the shortest segment fills fewer slots.
  const int64_t segment_count =
      has_backlog_ ? slot_count
                   : std::clamp(share * slot_count / costs.get_segment_duration_min(), slot_count_min, slot_count);
  return fill_slots(segment_count, costs.fit_segment_size(share * slot_count / segment_count));
}

void LeaseScheduler::add_probes(const BlockKey& block, std::vector<Lease>& leases) {
  const ProofRange range = leases.back().range;
  for (Candidate candidate : list_candidates(block.height)) {
    if (!table_.get_lessees().is_probe_due(candidate.owner_index, has_backlog_)) continue;
    // Only its own result ends the lateness of a producer.
    if (table_.get_lessees().is_late(candidate.owner_index)) {
      if (!is_following(candidate.owner_index, block.height)) continue;
      candidate.lessee_index = candidate.owner_index;
    }
    // A lessee proves a range once.
    const auto is_duplicate = [&](const Lease& lease) {
      return lease.range == range && lease.producer_index == candidate.lessee_index &&
             lease.get_owner_index() != candidate.owner_index;
    };
    if (std::ranges::any_of(leases, is_duplicate)) continue;
    leases.push_back(copy_lease(block.height, range, candidate));
    leases.back().is_probe = true;
    table_.add_lease(block, leases.back());
  }
}

bool LeaseScheduler::is_following(uint32_t producer_index, Height height) const {
  const HolderContext& holder = context_.holder;
  if (context_.proofs.is_banned(producer_index)) return false;
  if (producer_index == holder.self_index) return true;
  const HolderStatus& status = holder.peers.get_status(producer_index);
  // A holder's status names the view a round trip after its start. Meanwhile the leader would lease all to itself.
  const bool is_in_view =
      status.view == view_ ||
      holder.get_time() < start_time_ + holder.peers.get_base_round_trip(producer_index) + view_report_delay;
  // Its queue may still be growing, and the lease would hold up all later blocks.
  const bool is_slow = holder.peers.get_excess_delay(producer_index) > std::max(lease_duration_, excess_delay_max);
  return holder.peers.is_responsive(producer_index) && is_in_view && !is_slow &&
         status.durable_height + durable_lag_max >= height;
}

std::optional<uint32_t> LeaseScheduler::find_borrower(uint32_t owner_index, Height height) const {
  const HolderContext& holder = context_.holder;
  // The provers of a silent producer may be cut off together with it. If they are not, they get a new owner.
  if (!holder.peers.is_responsive(owner_index)) return std::nullopt;
  const auto& producers = holder.chain->membership.producers;
  std::vector<uint32_t> indexes;
  std::vector<LesseeDelay> delays;
  for (const uint32_t index : holder.chain->leader_candidates) {
    // is_responsive() reads the clock, so a second call could omit the owner.
    if (producers[index].failure_domain != producers[owner_index].failure_domain ||
        (index != owner_index && !holder.peers.is_responsive(index)) ||
        holder.peers.get_status(index).prover_thread_count == 0) {
      continue;
    }
    indexes.push_back(index);
    delays.emplace_back();
    if (is_following(index, height) && !table_.get_lessees().is_late(index))
      delays.back() = commit_delays_.estimate_delay(index, holder.get_time());
  }
  const auto lease_size = static_cast<int64_t>(get_block_weight(height) / holder.chain->leader_candidates.size());
  const auto lessees = assign_lessees(std::move(delays), std::max(witness_cost * lease_size, lease_cost_min));
  const std::optional<size_t> offset = lessees[std::ranges::find(indexes, owner_index) - indexes.begin()];
  return offset && indexes[*offset] != owner_index ? std::optional(indexes[*offset]) : std::nullopt;
}

std::vector<LeaseScheduler::Candidate> LeaseScheduler::list_candidates(Height height) const {
  const HolderContext& holder = context_.holder;
  const WorkerTracker& lessees = table_.get_lessees();
  std::vector<Candidate> candidates;
  for (const uint32_t index : holder.chain->leader_candidates) {
    const uint32_t thread_count = holder.peers.get_status(index).prover_thread_count;
    if (thread_count == 0) continue;
    const uint32_t lessee_index = find_borrower(index, height).value_or(index);
    if (!is_following(lessee_index, height)) continue;
    ThreadGroup threads = lessees.get_thread_group(index, thread_count, lease_duration_);
    threads.delay += holder.peers.get_excess_delay(lessee_index) + estimate_catch_up_time(lessee_index, height);
    // The lessee may be stalled now. Avoiding it costs no capacity if the block needs only one.
    if (is_small_block(height, thread_count)) threads.delay += lessees.get_overdue_time(index);
    candidates.push_back({index, lessee_index, threads});
  }
  return candidates;
}

std::optional<LeaseScheduler::Candidate> LeaseScheduler::find_candidate(
    Height height, const std::function<bool(uint32_t)>& is_excluded) const {
  const HolderContext& holder = context_.holder;
  const WorkerTracker& lessees = table_.get_lessees();
  const auto rank = [&](const Candidate& candidate) {
    // The leader wins ties, which saves a round trip for a lone transfer.
    return std::tuple(lessees.is_late(candidate.lessee_index), !has_capacity(candidate),
                      candidate.threads.compute_finish_time(context_.costs.get_segment_duration_min()),
                      candidate.owner_index != holder.self_index,
                      lessees.estimate_delay(candidate.owner_index, lease_duration_));
  };
  std::optional<Candidate> best;
  for (const Candidate& candidate : list_candidates(height)) {
    if (is_excluded(candidate.lessee_index) || is_excluded(candidate.owner_index)) continue;
    if (!best || rank(candidate) < rank(*best)) best = candidate;
  }
  // Any prover serves any producer, so the leader can use the provers of producers that it cannot lease to. While it
  // has provers of its own, those get all its jobs.
  const uint32_t own_thread_count = context_.provers.count_preferred_threads();
  const uint32_t thread_count = own_thread_count > 0 ? own_thread_count : context_.provers.count_connected_threads();
  if ((!best || lessees.is_late(best->lessee_index)) && thread_count > 0 && !is_excluded(holder.self_index)) {
    return Candidate{holder.self_index,
                     holder.self_index,
                     {.thread_count = thread_count, .pace = lessees.get_pace(holder.self_index)}};
  }
  return best;
}

std::optional<LeaseScheduler::Candidate> LeaseScheduler::find_candidate_with_capacity(Height height,
                                                                                      bool is_oldest) const {
  const auto candidate = find_candidate(height, [](uint32_t) { return false; });
  // Leases of later blocks can fill every window, for example after a lessee of the oldest block went down.
  const bool is_blocked = candidate && is_oldest && table_.has_leases_above(height);
  return candidate && (is_blocked || has_capacity(*candidate)) ? candidate : std::nullopt;
}

bool LeaseScheduler::has_capacity(const Candidate& candidate) const {
  const uint32_t index = candidate.owner_index;
  return table_.get_leased_count(index) <
         context_.costs.get_window_size(candidate.threads.thread_count,
                                        table_.get_lessees().estimate_delay(index, lease_duration_));
}

}  // namespace proofledger
