#include "recovery/holder_monitor.hpp"

#include "recovery/copy_map.hpp"

namespace proofledger {
namespace {

constexpr Duration sample_interval = 1s;
/// A holder lags if it has not finalized the height of the oldest sample, which is 5 to 6 s old.
constexpr size_t sample_count = 6;

}  // namespace

HolderMonitor::HolderMonitor(const RecoveryContext& context)
    : context_(context), sampled_heights_(sample_count, context.pipeline.get_finalized_height()) {
  context.holder.runtime.scheduler.schedule_periodic(sample_interval, [this] {
    sampled_heights_.pop_front();
    sampled_heights_.push_back(context_.pipeline.get_finalized_height());
  });
}

bool HolderMonitor::removes_needed_copies(const MembershipDelta& delta, uint32_t pruned_copy_count_min) const {
  const PeerTable& peers = context_.holder.peers;
  HeightSet removed_heights;
  // A holder with a complete history does not restore the other heights.
  HeightSet unpruned_heights(HeightInterval(0, UINT64_MAX));
  std::vector<HeightSet> remaining_holdings;
  bool is_restoring = false;
  for (uint32_t index = 0; index < peers.get_count(); ++index) {
    const ProducerMember& holder = context_.get_holder(index);
    if (holder.is_vacant()) continue;
    // A new member is not live at first.
    const HolderStatus status = peers.is_live(index) ? peers.get_status(index) : HolderStatus();
    const auto update = std::ranges::find(delta.producers, index, &ProducerUpdate::index);
    if (update != delta.producers.end() && (!update->member || update->member->identity_key != holder.identity_key)) {
      removed_heights += get_held_heights(status);
    } else {
      remaining_holdings.push_back(get_held_heights(status));
      const bool is_complete = status.history.state == HistoryState::complete;
      // Its heartbeat may not cover the newest blocks yet.
      if (is_complete) {
        remaining_holdings.back() += HeightInterval(status.history.finalized_height + 1, UINT64_MAX);
        unpruned_heights &= remaining_holdings.back();
      }
      is_restoring |= !is_complete;
    }
  }
  const auto lacks_copies = [&](const HeightSet& heights, size_t copy_count_min) {
    std::vector<HeightSet> groups = group_by_copy_count(heights, remaining_holdings);
    groups.resize(copy_count_min);
    return !std::ranges::all_of(groups, [](const HeightSet& group) { return group.empty(); });
  };
  const bool adds_archive = std::ranges::any_of(delta.producers, [&](const ProducerUpdate& update) {
    if (!update.member || !update.member->is_archive) return false;
    return update.index >= peers.get_count() ||
           update.member->identity_key != context_.get_holder(update.index).identity_key;
  });
  return lacks_copies(removed_heights, is_restoring ? block_copy_count_min : 1) ||
         lacks_copies(removed_heights - unpruned_heights, pruned_copy_count_min - (adds_archive ? 1 : 0));
}

void HolderMonitor::add_status(NodeStatus& status) const {
  add_copy_counts(status);
  const PeerTable& peers = context_.holder.peers;
  std::vector<NodeId>& lagging_holders = status.node_lists["lagging_holders"];
  std::vector<NodeId>& restoring_holders = status.node_lists["restoring_holders"];
  std::vector<NodeId>& stalled_holders = status.node_lists["stalled_holders"];
  for (uint32_t index = 0; index < peers.get_count(); ++index) {
    if (!peers.is_live(index)) continue;
    const HistoryClaim& claim = peers.get_status(index).history;
    if (claim.state == HistoryState::catching_up || claim.finalized_height < sampled_heights_.front()) {
      lagging_holders.push_back(make_producer_id(index));
    } else if (claim.state != HistoryState::complete) {
      (claim.state == HistoryState::stalled ? stalled_holders : restoring_holders).push_back(make_producer_id(index));
    }
  }
}

void HolderMonitor::add_copy_counts(NodeStatus& status) const {
  const PeerTable& peers = context_.holder.peers;
  std::vector<HeightSet> holdings;
  size_t holder_count = 0;
  for (uint32_t index = 0; index < peers.get_count(); ++index) {
    if (context_.get_holder(index).is_vacant()) continue;
    ++holder_count;
    if (peers.is_live(index)) holdings.push_back(get_held_heights(peers.get_status(index)));
  }
  // Heartbeats may not cover the blocks of the last second yet.
  HeightSet final_heights;
  final_heights += HeightInterval(1, sampled_heights_[sample_count - 2] + 1);
  const std::vector<HeightSet> groups = group_by_copy_count(final_heights, holdings);
  uint64_t& block_count = status.numbers["under_replicated_blocks"];
  for (size_t count = 0; count < std::min({size_t{block_copy_count_min}, holder_count, groups.size()}); ++count) {
    block_count += boost::icl::length(groups[count]);
  }
  status.numbers["unavailable_blocks"] = boost::icl::length(groups.front());
  if (groups.front().empty()) return;
  status.numbers["first_unavailable_height"] = boost::icl::first(groups.front());
  status.numbers["last_unavailable_height"] = boost::icl::last(groups.front());
}

}  // namespace proofledger
