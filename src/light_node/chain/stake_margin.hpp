#pragma once

#include "chain/membership.hpp"

namespace proofledger {

/// Returns how much of `voting_stake` can stop voting while the rest is still a quorum.
constexpr uint64_t compute_stake_margin(uint64_t voting_stake, uint64_t total_stake) {
  return is_stake_quorum(voting_stake, total_stake) ? voting_stake - (2 * total_stake / 3) - 1 : 0;
}

}  // namespace proofledger
