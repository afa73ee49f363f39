#include "leadership/proposal_deferral.hpp"

#include <algorithm>

namespace proofledger {

void ProposalDeferral::record_proposal(Height height, TimePoint now) {
  if (height > committable_height_) proposal_times_.try_emplace(height, now);
}

void ProposalDeferral::record_committable_height(Height height, TimePoint now) {
  committable_height_ = height;
  while (!proposal_times_.empty() && proposal_times_.begin()->first <= height) {
    proof_delays_.push_back(now - proposal_times_.begin()->second);
    proposal_times_.erase(proposal_times_.begin());
  }
}

std::optional<TimePoint> ProposalDeferral::find_deadline(Height height, Duration delay_max) const {
  const auto proposal = proposal_times_.find(height);
  if (proposal == proposal_times_.end() || !proof_delays_.full() || std::ranges::max(proof_delays_) > delay_max) {
    return std::nullopt;
  }
  return proposal->second + delay_max;
}

}  // namespace proofledger
