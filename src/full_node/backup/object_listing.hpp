#pragma once

#include <map>
#include <set>

#include "objects/object_layout.hpp"

namespace proofledger {

/// The blocks and the header runs that object stores list, by descending height.
struct ChainObjects {
  /// That of the lowest segment.
  Height first_height = 1;
  std::set<BlockKey, std::greater<>> blocks;
  /// With the stores that list each.
  std::map<HeaderName, ObjectStores, std::greater<>> runs;
};

enum class ListingExtent : uint8_t { one_segment, all_later_segments };

/// Begins with the segment of `height`. It lists the blocks first, so none is more than one step of a running shipper
/// above the listed runs. Every store must answer. Blocking.
Result<ChainObjects> list_chain_objects(const ObjectStores& stores, const ObjectKeys& keys, Height height,
                                        ListingExtent extent);

}  // namespace proofledger
