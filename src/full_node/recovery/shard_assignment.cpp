#include "recovery/shard_assignment.hpp"

#include <bit>
#include <map>

#include "chain/copy_guarantee.hpp"

namespace proofledger {
namespace {

constexpr HashDomain ranking_domain("proofledger shard ranking");
constexpr uint32_t copy_count_min = 8;
/// Shards double in length after this many, so the ranges in a heartbeat grow with the logarithm of the height.
constexpr uint64_t equal_length_shard_count = 32;

struct HolderRank {
  bool is_producer = false;
  /// The number of holders of the same failure domain that precede this one.
  uint32_t domain_position = 0;
  Hash score;
  uint32_t holder_index = 0;

  auto operator<=>(const HolderRank&) const = default;
};

}  // namespace

ShardAssignment::ShardAssignment(const Membership& membership, uint64_t segment_height_count)
    : holders_(membership.producers),
      segment_height_count_(segment_height_count),
      copy_count_(std::min(count_holders(membership), std::max({copy_count_min, count_required_signers(membership) + 1,
                                                                membership.custody_policy.signer_count_min}))) {}

// Rendezvous hashing of slots, not of keys: a replacement inherits its shards, and no holder can choose its own.
std::vector<uint32_t> ShardAssignment::rank_holders(uint64_t shard_index) const {
  std::vector<HolderRank> ranks;
  for (uint32_t index = 0; index < holders_.size(); ++index) {
    if (holders_[index].is_vacant()) continue;
    ranks.push_back({!holders_[index].is_archive, 0, hash_values(ranking_domain, shard_index, index), index});
  }
  std::ranges::sort(ranks);
  std::map<uint32_t, uint32_t> counts_by_domain;
  for (HolderRank& rank : ranks) rank.domain_position = counts_by_domain[holders_[rank.holder_index].failure_domain]++;
  std::ranges::sort(ranks);
  std::vector<uint32_t> ranking(ranks.size());
  std::ranges::transform(ranks, ranking.begin(), &HolderRank::holder_index);
  return ranking;
}

std::span<const ShardAssignment::Shard> ShardAssignment::list_shards(Height last_height) const {
  while (shards_.empty() || shards_.back().heights.upper() <= last_height) {
    const Height first_height = shards_.empty() ? 1 : shards_.back().heights.upper();
    const uint64_t segment_index = (first_height - 1) / segment_height_count_;
    const uint64_t segment_count = std::max<uint64_t>(1, std::bit_floor(segment_index) / equal_length_shard_count);
    shards_.push_back({HeightInterval(first_height, first_height + (segment_count * segment_height_count_)),
                       rank_holders(shards_.size())});
  }
  return {shards_.begin(),
          std::ranges::upper_bound(shards_, last_height, {}, [](const Shard& shard) { return shard.heights.lower(); })};
}

bool ShardAssignment::is_assigned(const Shard& shard, uint32_t holder_index) const {
  return holders_[holder_index].is_archive ||
         std::ranges::count(std::span(shard.ranking).subspan(copy_count_), holder_index) == 0;
}

HeightSet ShardAssignment::list_unassigned_heights(uint32_t holder_index, Height last_height) const {
  HeightSet heights;
  for (const Shard& shard : list_shards(last_height)) {
    if (!is_assigned(shard, holder_index)) heights += shard.heights;
  }
  return heights & HeightInterval(0, last_height + 1);
}

}  // namespace proofledger
