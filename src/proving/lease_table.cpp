#include "proving/lease_table.hpp"

namespace proofledger {
namespace {

constexpr size_t record_count_max = 16384;
constexpr Duration first_suspension_duration = 1s;
constexpr uint32_t suspension_doubling_count_max = 5;

}  // namespace

void LeaseTable::add_lease(const BlockKey& block, const Lease& lease) {
  if (record_count_ >= record_count_max) return;
  Producer& producer = producers_[lease.producer_index];
  const uint32_t thread_count = get_thread_count(lease.producer_index);
  const CostModel& costs = context_.costs;
  const TimePoint now = context_.holder.get_time();
  const uint32_t size = lease.range.get_size();
  const TimePoint start_time = std::max(producer.busy_until, now);
  records_[block].push_back(
      {.lease = lease,
       .grant_time = now,
       .expected_duration = costs.estimate_range(size, producer.leased_count, thread_count),
       .proving_duration = start_time - now + costs.estimate_tree(size, costs.clamp_segment_size(lease.segment_size))});
  producer.leased_count += size;
  producer.busy_until = start_time + costs.estimate_busy_time(size, thread_count);
  producer.last_grant_time = now;
  ++record_count_;
}

uint32_t LeaseTable::get_thread_count(uint32_t producer_index) const {
  return context_.holder.peers.get_status(producer_index).prover_thread_count;
}

Duration LeaseTable::estimate_queue_time(uint32_t producer_index) const {
  const Producer& producer = producers_[producer_index];
  return std::max(producer.busy_until - context_.holder.get_time(), Duration()) +
         context_.costs.estimate_busy_time(producer.late_count, get_thread_count(producer_index));
}

void LeaseTable::update() {
  const TimePoint now = context_.holder.get_time();
  for (Producer& producer : producers_) producer.late_count = 0;
  for (auto entry = records_.begin(); entry != records_.end();) {
    record_count_ -=
        std::erase_if(entry->second, [&](const Record& record) { return retire_if_ended(entry->first, record); });
    for (const Record& record : entry->second) {
      Producer& producer = producers_[record.lease.producer_index];
      const Duration usual_duration = record.proving_duration + 2 * producer.delay.get_bound();
      if (now - record.grant_time <= std::max(record.expected_duration, usual_duration)) continue;
      producer.late_count += record.lease.range.get_size();
    }
    entry = entry->second.empty() ? records_.erase(entry) : std::next(entry);
  }
  for (uint32_t index = 0; index < producers_.size(); ++index) {
    Producer& producer = producers_[index];
    const Duration busy_time_max = context_.costs.estimate_busy_time(producer.leased_count, get_thread_count(index));
    producer.busy_until = std::min(producer.busy_until, now + busy_time_max);
  }
}

void LeaseTable::start_view() {
  std::vector<bool> is_overcommitted(producers_.size());
  for (uint32_t index = 0; index < producers_.size(); ++index) {
    const uint64_t window_size_max =
        context_.costs.get_window_size(std::max(get_thread_count(index), 1U), Duration::max());
    is_overcommitted[index] = get_leased_count(index) > 2 * window_size_max;
  }
  for (auto& [block, records] : records_) {
    record_count_ -= std::erase_if(records, [&](const Record& record) {
      const uint32_t index = record.lease.producer_index;
      if (!is_overcommitted[index] && context_.pipeline.find_block(block) != nullptr) return false;
      producers_[index].leased_count -= record.lease.range.get_size();
      return true;
    });
  }
  std::erase_if(records_, [](const auto& entry) { return entry.second.empty(); });
  for (auto& [block, records] : records_) {
    for (Record& record : records) {
      // record.expected_duration may include the time for leases that were dropped above.
      const uint32_t index = record.lease.producer_index;
      const Duration remaining_duration = context_.costs.estimate_range(
          record.lease.range.get_size(), get_leased_count(index), get_thread_count(index));
      record.expiry_time =
          std::min(record.expiry_time, context_.holder.get_time() + 2 * get_timeout(remaining_duration));
    }
  }
}

bool LeaseTable::retire_if_ended(const BlockKey& key, const Record& record) {
  const uint32_t producer_index = record.lease.producer_index;
  const TailBlock* block = context_.pipeline.find_block(key);
  const bool is_proven =
      block != nullptr && context_.proofs.is_range_proven(*block->ordered->block, record.lease.range);
  const bool is_dropped = block == nullptr && key.height <= context_.pipeline.get_executed_height();
  const bool is_abandoned = !context_.holder.peers.is_live(producer_index) ||
                            context_.proofs.is_banned(producer_index) ||
                            context_.holder.get_time() >= record.expiry_time;
  if (!is_proven && !is_dropped && !is_abandoned) return false;
  if (is_proven) {
    if (!is_overdue(record)) producers_[producer_index].suspension_count = 0;
    // The age of a lease that another lessee delivered is only a lower bound. It may also be the timeout, and would
    // then raise the timeout that it measures.
    const bool is_delivered =
        context_.proofs.has_proof_from(producer_index, *block->ordered->block, record.lease.range);
    const Duration age = context_.holder.get_time() - record.grant_time;
    if (is_delivered) timeouts_.record_duration(record.expected_duration, age);
    DelayEstimator& delay = producers_[producer_index].delay;
    if (is_delivered || age - record.proving_duration > delay.get_mean())
      delay.record_delay(age - record.proving_duration, context_.holder.get_time());
  }
  producers_[producer_index].leased_count -= record.lease.range.get_size();
  return true;
}

std::span<const LeaseTable::Record> LeaseTable::get_records(const BlockKey& block) const {
  const auto found = records_.find(block);
  return found == records_.end() ? std::span<const Record>() : found->second;
}

bool LeaseTable::is_overdue(const Record& record) const {
  return context_.holder.get_time() - record.grant_time > timeouts_.get_timeout(record.expected_duration);
}

bool LeaseTable::is_suspended(uint32_t producer_index) const {
  return context_.holder.get_time() < producers_[producer_index].suspended_until;
}

void LeaseTable::suspend_producer(uint32_t producer_index) {
  if (is_suspended(producer_index)) return;
  Producer& producer = producers_[producer_index];
  const uint32_t doubling_count = std::min(producer.suspension_count++, suspension_doubling_count_max);
  producer.suspended_until = context_.holder.get_time() + first_suspension_duration * (1 << doubling_count);
}

}  // namespace proofledger
