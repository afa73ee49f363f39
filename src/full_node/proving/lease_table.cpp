#include "proving/lease_table.hpp"

namespace proofledger {
namespace {

constexpr size_t record_count_max = 16384;

std::optional<uint32_t> find_borrower(const Lease& lease) {
  return lease.lender_index ? std::optional(lease.producer_index) : std::nullopt;
}

}  // namespace

void LeaseTable::add_lease(const BlockKey& block, const Lease& lease) {
  const uint32_t index = lease.get_owner_index();
  const WorkEstimate estimate = estimate_lease(lease);
  if (lease.is_probe) {
    probes_[index] = {block.height, lease};
    return lessees_.start_probe(index, block.height, estimate, find_borrower(lease));
  }
  if (record_count_ >= record_count_max) return;
  std::vector<Record>& records = records_[block];
  const TimePoint now = context_.holder.get_time();
  // The lessee of a repeat first moves its state tree back, which takes no longer than moving it forward did.
  const auto first =
      std::ranges::find_if(records, [&](const Record& record) { return record.lease.range.contains(lease.range); });
  const Duration grace_period = first == records.end() ? Duration() : now - first->grant_time;
  records.push_back({lease, now, lessees_.add_assignment(index, estimate, grace_period, find_borrower(lease))});
  leased_counts_[index] += lease.get_weight();
  ++record_count_;
}

void LeaseTable::handle_announcement(uint32_t producer_index, Height height, uint32_t begin,
                                     const ProverReport& report) {
  const auto is_announced = [&](const Lease& lease) {
    return lease.producer_index == producer_index && lease.range.begin == begin;
  };
  uint32_t owner_index = producer_index;
  for (const auto& [index, probe] : probes_) {
    if (probe.first == height && is_announced(probe.second)) owner_index = index;
  }
  for (auto entry = records_.lower_bound({.height = height}); entry != records_.end() && entry->first.height == height;
       ++entry) {
    const auto record = std::ranges::find_if(entry->second, is_announced, &Record::lease);
    if (record == entry->second.end()) continue;
    owner_index = record->lease.get_owner_index();
    if (report.pace_percent != 0) lessees_.correct_queue_time(record->assignment, report.queue_ms * 1ms);
  }
  if (report.pace_percent != 0) {
    lessees_.set_pace(owner_index, report.pace_percent);
    result_times_[producer_index] = context_.holder.get_time();
  }
  lessees_.finish_probe(owner_index, height);
}

WorkEstimate LeaseTable::estimate_lease(const Lease& lease) const {
  const uint32_t size = lease.get_weight();
  return context_.costs.estimate_work({size, context_.costs.count_segments(size, lease.segment_size)},
                                      get_thread_count(lease.get_owner_index()));
}

uint32_t LeaseTable::get_thread_count(uint32_t producer_index) const {
  return std::max(context_.holder.peers.get_status(producer_index).prover_thread_count, 1U);
}

void LeaseTable::update() {
  for (auto entry = records_.begin(); entry != records_.end();) {
    std::erase_if(entry->second, [&](const Record& record) { return retire_if_ended(entry->first, record); });
    entry = entry->second.empty() ? records_.erase(entry) : std::next(entry);
  }
}

void LeaseTable::handle_tick() {
  update();
  const PeerTable& peers = context_.holder.peers;
  std::vector<uint32_t> indexes;
  for (const uint32_t index : context_.holder.chain->leader_candidates) {
    if (peers.is_live(index) && peers.get_status(index).prover_thread_count > 0) indexes.push_back(index);
  }
  lessees_.handle_tick(indexes);
}

void LeaseTable::start_view() {
  std::vector<bool> is_overcommitted(leased_counts_.size());
  for (uint32_t index = 0; index < leased_counts_.size(); ++index) {
    is_overcommitted[index] =
        get_leased_count(index) > 2 * context_.costs.get_window_size(get_thread_count(index), Duration::max());
  }
  for (auto& [block, records] : records_) {
    std::erase_if(records, [&](const Record& record) {
      if (!is_overcommitted[record.lease.get_owner_index()] && context_.pipeline.find_block(block) != nullptr)
        return false;
      retire_lease(record, /*is_delivered=*/false);
      return true;
    });
  }
  std::erase_if(records_, [](const auto& entry) { return entry.second.empty(); });
  // The former leader may have sent leases here that never reached their lessees.
  lessees_.reset_workers();
  for (auto& [block, records] : records_) {
    for (Record& record : records) {
      const uint32_t index = record.lease.get_owner_index();
      record.assignment = lessees_.add_assignment(index, estimate_lease(record.lease), {}, find_borrower(record.lease));
      const Duration remaining_duration =
          context_.costs.estimate_range(record.lease.get_weight(), get_leased_count(index), get_thread_count(index));
      record.expiry_time =
          std::min(record.expiry_time, context_.holder.get_time() + 2 * lessees_.get_timeout(remaining_duration));
    }
  }
}

bool LeaseTable::retire_if_ended(const BlockKey& key, const Record& record) {
  const uint32_t producer_index = record.lease.producer_index;
  const TailBlock* block = context_.pipeline.find_block(key);
  const bool is_proven =
      block != nullptr && context_.proofs.is_range_proven(*block->ordered->block, record.lease.range);
  const bool is_dropped = block == nullptr && key.height <= context_.pipeline.get_executed_height();
  const PeerTable& peers = context_.holder.peers;
  // A short silence does not justify repeating a long lease. The peer table does not see the results of leases.
  const Duration silence =
      std::min(peers.get_silence(producer_index), context_.holder.get_time() - result_times_[producer_index]);
  const bool is_silent = !peers.is_responsive(producer_index) && silence >= estimate_lease(record.lease).duration;
  const bool is_abandoned = is_silent || !peers.is_live(producer_index) || context_.proofs.is_banned(producer_index) ||
                            context_.holder.get_time() >= record.expiry_time;
  if (!is_proven && !is_dropped && !is_abandoned) return false;
  retire_lease(record,
               is_proven && context_.proofs.has_proof_from(producer_index, *block->ordered->block, record.lease.range));
  return true;
}

void LeaseTable::retire_lease(const Record& record, bool is_delivered) {
  if (is_delivered) {
    context_.record_step("lease_round_trip", record.grant_time);
    lessees_.finish_assignment(record.assignment);
  } else {
    lessees_.cancel_assignment(record.assignment);
  }
  leased_counts_[record.lease.get_owner_index()] -= record.lease.get_weight();
  --record_count_;
}

bool LeaseTable::has_lease(const BlockKey& block, const Lease& lease) const {
  return std::ranges::any_of(get_records(block), [&](const Record& record) {
    return record.lease.range == lease.range && record.lease.producer_index == lease.producer_index;
  });
}

std::span<const LeaseTable::Record> LeaseTable::get_records(const BlockKey& block) const {
  const auto found = records_.find(block);
  return found == records_.end() ? std::span<const Record>() : found->second;
}

}  // namespace proofledger
