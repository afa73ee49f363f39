#pragma once

#include "chain/membership.hpp"
#include "recovery/copy_map.hpp"

namespace proofledger {

/// Assigns old blocks to the holders of one membership. A shard is a range of whole segments, and has its own ranking
/// of all holders; the first get_copy_count() are assigned to it. See journal/decisions/storage/sharding.md.
class ShardAssignment {
 public:
  struct Shard {
    HeightInterval heights;
    /// Holder indexes: the archives, and then the producers of all failure domains in turn.
    std::vector<uint32_t> ranking;
  };

  ShardAssignment(const Membership& membership, uint64_t segment_height_count);

  /// Three copies remain if the tolerated number of holders lie while another one has lost its disk.
  size_t get_copy_count() const { return copy_count_; }
  uint64_t get_segment_height_count() const { return segment_height_count_; }
  /// Returns the shards from height 1 to the one that contains `last_height`, valid until the next call.
  std::span<const Shard> list_shards(Height last_height) const;
  /// Returns the shard of `height` >= 1, valid until the next call.
  const Shard& get_shard(Height height) const { return shards_[list_shards(height).size() - 1]; }
  /// Also true for every archive, and for a holder that was removed from its slot: neither deletes anything.
  bool is_assigned(const Shard& shard, uint32_t holder_index) const;
  /// Returns the heights up to `last_height` of the shards that the holder is not assigned to.
  HeightSet list_unassigned_heights(uint32_t holder_index, Height last_height) const;

 private:
  std::vector<uint32_t> rank_holders(uint64_t shard_index) const;

  std::vector<ProducerMember> holders_;
  uint64_t segment_height_count_;
  size_t copy_count_;
  /// Computed on demand.
  mutable std::vector<Shard> shards_;
};

}  // namespace proofledger
