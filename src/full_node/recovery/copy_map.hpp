#pragma once

#include <boost/icl/interval_set.hpp>

#include "availability/peer_table.hpp"

namespace proofledger {

using HeightInterval = boost::icl::right_open_interval<Height>;
using HeightSet = boost::icl::interval_set<Height, std::less, HeightInterval>;

/// The blocks that one holder serves.
struct Holding {
  HeightSet heights;
  OffloadClaim offload;

  HeightSet get_local_heights() const { return heights - HeightInterval(0, offload.height + 1); }
};

/// Returns the heights of each independent copy: one for each holder's disk, and at most block_copy_count_min for the
/// stores, which all holders may share. N copies in stores need N holders that claim so many, so a faulty holder adds
/// at most one.
std::vector<HeightSet> list_independent_copies(std::span<const Holding> holdings);

/// Returns the heights whose blocks the sender of `status` claims to serve.
HeightSet get_held_heights(const HolderStatus& status);

/// Partitions `heights`: element N of the result has those that exactly N of `holdings` contain.
std::vector<HeightSet> group_by_copy_count(const HeightSet& heights, std::span<const HeightSet> holdings);

}  // namespace proofledger
