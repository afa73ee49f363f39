#include "producer/member_table.hpp"

namespace proofledger {
namespace {

constexpr Duration participation_time_constant = 24h;
/// An idle ledger finalizes a block at least every 5 s, so a longer interval is a halt or a pause of this process.
constexpr Duration progress_interval_max = 10s;

uint64_t get_number(const NodeStatus& status, const char* name) {
  const auto entry = status.numbers.find(name);
  return entry == status.numbers.end() ? 0 : entry->second;
}

void add_interval(MemberRecord& record, Duration interval, bool has_voted) {
  const auto decay = [&](uint64_t value) {
    return value - (value / 1000 * (interval / 1ms) / (participation_time_constant / 1s));
  };
  record.observed_us = decay(record.observed_us) + (interval / 1us);
  record.voted_us = decay(record.voted_us) + (has_voted ? interval / 1us : 0);
  if (!has_voted) record.absent_ms += interval / 1ms;
}

}  // namespace

MemberTable::MemberTable(MemberRecords records) : records_(std::move(records)) {
  for (auto& [key, record] : records_) {
    if (record.report && !is_well_formed(*record.report)) record.report.reset();
  }
}

void MemberTable::add_sample(const ChainContext& chain, const NodeStatus& status, TimePoint time,
                             uint64_t wall_time_ms) {
  if (get_number(status, "epoch") != chain.membership.epoch) return;
  const uint64_t ballot_count = get_number(status, "ballots_total");
  const bool has_new_ballot = std::exchange(ballot_count_, ballot_count) < ballot_count;
  const Height height = get_number(status, "finalized_height");
  Duration interval{};
  // A producer that is starting cannot tell a validator that is down from one that it has not reached.
  if (std::exchange(finalized_height_, height) < height && status.is_serving() && get_number(status, "starting") == 0) {
    interval = time - std::exchange(progress_time_, time).value_or(time);
    if (interval > progress_interval_max) interval = {};
    if (std::exchange(epoch_, chain.membership.epoch) != chain.membership.epoch) remove_former_members(chain);
  }

  std::set<NodeId> absent_ids;
  for (const AbsentMember& member : status.absent_members) absent_ids.insert(member.id);
  absent_keys_.reset();
  if (ballot_count > 0 && get_number(status, "starting") == 0) absent_keys_.emplace();
  for (NodeId id = make_validator_id(0); id.index < chain.membership.validators.size(); ++id.index) {
    if (!chain.is_member(id)) continue;
    MemberRecord& record = records_[chain.get_identity_key(id)];
    const bool has_voted = !absent_ids.contains(id);
    add_interval(record, interval, has_voted);
    if (!has_voted && absent_keys_) absent_keys_->insert(chain.get_identity_key(id));
    if (!has_voted || !has_new_ballot) continue;
    record.last_vote_time_ms = wall_time_ms;
    record.absent_ms = 0;
  }
}

void MemberTable::remove_former_members(const ChainContext& chain) {
  MemberRecords records;
  for (const NodeId id : list_members(chain)) records.insert(records_.extract(chain.get_identity_key(id)));
  records_ = std::move(records);
}

bool MemberTable::is_report_new(const ChainContext& chain, const MemberReport& report) const {
  if (!chain.is_member(report.node)) return false;
  const std::optional<MemberReport>& stored = get_record(chain.get_identity_key(report.node)).report;
  return !stored || report.time_ms > stored->time_ms;
}

void MemberTable::set_report(const ChainContext& chain, const MemberReport& report) {
  records_[chain.get_identity_key(report.node)].report = report;
}

const MemberRecord& MemberTable::get_record(const PublicKey& identity_key) const {
  static const MemberRecord empty_record;
  const auto entry = records_.find(identity_key);
  return entry == records_.end() ? empty_record : entry->second;
}

std::optional<bool> MemberTable::is_online(const PublicKey& identity_key) const {
  if (!absent_keys_) return std::nullopt;
  return !absent_keys_->contains(identity_key);
}

}  // namespace proofledger
