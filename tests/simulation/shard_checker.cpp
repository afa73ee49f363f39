#include "simulation/shard_checker.hpp"

#include "chain/copy_guarantee.hpp"
#include "simulation/check.hpp"
#include "storage/height_name.hpp"

namespace proofledger {

std::vector<Height> ShardChecker::list_segments(const ClusterMember& holder) {
  FileSystem& disk = holder.host.get_file_system();
  const auto directory = std::filesystem::path("/data/blocks") / format_height_name(1, "");
  return disk.exists(directory) ? list_height_names(disk, directory, ".blocks") : std::vector<Height>();
}

void ShardChecker::check_deletions(TimePoint now) {
  const ProducerSettings& settings = deployment_.settings.producer;
  if (settings.unsharded_block_count == 0 || now < next_check_time_) return;
  next_check_time_ = now + 250ms;
  std::set<Height> deleted_segments;
  for (const ClusterMember& member : members_) {
    if (member.get_id().role != NodeRole::producer || !member.host.is_running()) continue;
    std::vector<Height>& segments = segments_[{member.host.get_index(), member.host.get_start_count()}];
    for (const Height first_height : std::exchange(segments, list_segments(member))) {
      if (std::ranges::binary_search(segments, first_height)) continue;
      deleted_segments.insert(first_height);
      ++deletion_count_;
    }
  }
  for (const Height first_height : deleted_segments) {
    for (Height offset = 0; offset < settings.block_segment_height_count; ++offset) check_copies(first_height + offset);
  }
}

size_t ShardChecker::count_required_copies() const {
  size_t copy_count = SIZE_MAX;
  for (Epoch epoch = 0; epoch <= deployment_.plan.get_last_epoch(); ++epoch) {
    const size_t faulty_count = (count_holders(deployment_.plan.get_chain(epoch).membership) - 1) / 3;
    copy_count = std::min(copy_count, std::max<size_t>(8, faulty_count + 4));
  }
  return copy_count;
}

void ShardChecker::check_copies(Height height) {
  PROOFLEDGER_CHECK(height <= ledger_.get_height(), "a holder deleted height {}, which is not final", height);
  const BlockKey key{height, ledger_.get_header(height).ordering_id};
  std::set<PublicKey> holders;
  for (ClusterMember& member : members_) {
    if (member.get_id().role != NodeRole::producer) continue;
    member.scan_durable_blocks();
    // A disk can fail right after its holder has passed the check.
    if (member.has_durable_block(key) || member.find_loss_time(key)) holders.insert(member.get_identity_key());
  }
  PROOFLEDGER_CHECK(holders.size() >= count_required_copies(), "a deletion left height {} on {} disks, expected {}",
                    height, holders.size(), count_required_copies());
}

}  // namespace proofledger
