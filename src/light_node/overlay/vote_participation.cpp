#include "overlay/vote_participation.hpp"

#include <algorithm>

namespace proofledger {
namespace {

constexpr Duration period_length_min = 3s;
/// Validators redial a restarted relay within one period.
constexpr uint32_t unreachable_period_count_min = 3;
/// The first members of a group are its relays.
constexpr MemberMask relay_members = (MemberMask{1} << Topology::relays_per_group) - 1;

}  // namespace

VoteParticipation::VoteParticipation(const Topology& topology, size_t validator_count)
    : topology_(topology),
      validator_count_(validator_count),
      current_masks_(topology.get_group_count()),
      previous_masks_(topology.get_group_count()),
      latest_masks_(topology.get_group_count()) {}

bool VoteParticipation::is_period_complete(TimePoint now) const {
  return now >= period_start_ + period_length_min;
}

void VoteParticipation::note_ballot(TimePoint now) {
  if (is_period_complete(now)) count_idle_relay_periods(now);
  ++ballot_count_;
  latest_ballot_time_ = now;
  std::ranges::fill(latest_masks_, 0);
  if (!is_period_complete(now)) return;
  std::erase_if(peer_reports_, [this](const auto& entry) { return entry.second.time < period_start_; });
  if (ballot_count_ > 1) inherited_indexes_.clear();
  period_start_ = now;
  previous_masks_ = current_masks_;
  std::ranges::fill(current_masks_, 0);
}

void VoteParticipation::note_part(NodeId sender, const VotePart& part) {
  current_masks_[part.group] |= part.members;
  latest_masks_[part.group] |= part.members;
  if (topology_.is_relay(sender) && topology_.get_group(sender.index) == part.group) {
    relayed_masks_[sender.index] |= part.members;
  }
}

void VoteParticipation::count_idle_relay_periods(TimePoint now) {
  std::map<uint32_t, uint32_t> counts;
  std::optional<SignerSet> voters;
  for (const auto& [relay_index, members] : std::exchange(relayed_masks_, {})) {
    if ((members & ~relay_members) != 0) continue;
    if (!voters) voters = get_voters(now);
    const uint32_t group = topology_.get_group(relay_index);
    if (std::ranges::any_of(topology_.list_validators(group, topology_.get_full_mask(group) & ~relay_members),
                            [&](uint32_t index) { return voters->contains(index); })) {
      counts[relay_index] = idle_period_counts_[relay_index] + 1;
    }
  }
  idle_period_counts_ = std::move(counts);
}

std::vector<NodeId> VoteParticipation::list_unreachable_relays() const {
  std::vector<NodeId> relays;
  for (const auto& [relay_index, count] : idle_period_counts_) {
    if (count >= unreachable_period_count_min) relays.push_back(make_validator_id(relay_index));
  }
  return relays;
}

Status VoteParticipation::set_peer_voters(uint32_t producer_index, SignerSet voters, TimePoint now) {
  const size_t expected_size = SignerSet::create_empty(validator_count_).bits.size();
  if (voters.bits.size() != expected_size) {
    return make_error("voters_invalid", "voters has {} bytes, expected {}", voters.bits.size(), expected_size);
  }
  peer_reports_[producer_index] = {std::move(voters), now};
  return {};
}

SignerSet VoteParticipation::get_local_voters(TimePoint now) const {
  SignerSet voters = SignerSet::create_empty(validator_count_);
  for (uint32_t group = 0; group < current_masks_.size(); ++group) {
    MemberMask members = current_masks_[group] | (is_period_complete(now) ? 0 : previous_masks_[group]);
    if (now >= latest_ballot_time_ + period_length_min) members = latest_masks_[group];
    for (const uint32_t index : topology_.list_validators(group, members)) voters.insert(index);
  }
  return voters;
}

SignerSet VoteParticipation::get_voters(TimePoint now) const {
  SignerSet voters = get_local_voters(now);
  if (ballot_count_ == 0 || !is_period_complete(now)) {
    for (const uint32_t index : inherited_indexes_) voters.insert(index);
  }
  for (const auto& [producer_index, report] : peer_reports_) {
    if (is_period_complete(now) && report.time < period_start_) continue;
    std::ranges::transform(voters.bits, report.voters.bits, voters.bits.begin(), std::bit_or<uint8_t>());
  }
  return voters;
}

}  // namespace proofledger
