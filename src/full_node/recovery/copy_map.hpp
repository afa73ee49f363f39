#pragma once

#include <boost/icl/interval_set.hpp>

#include "availability/peer_table.hpp"

namespace proofledger {

using HeightInterval = boost::icl::right_open_interval<Height>;
using HeightSet = boost::icl::interval_set<Height, std::less, HeightInterval>;

/// Returns the heights whose blocks the sender of `status` claims to have.
HeightSet get_held_heights(const HolderStatus& status);

/// Partitions `heights`: element N of the result has those that exactly N of `holdings` contain.
std::vector<HeightSet> group_by_copy_count(const HeightSet& heights, std::span<const HeightSet> holdings);

}  // namespace proofledger
