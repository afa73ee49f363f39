#include "overlay/vote_participation.hpp"

#include <algorithm>

namespace proofledger {
namespace {

constexpr Duration period_length_min = 3s;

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
