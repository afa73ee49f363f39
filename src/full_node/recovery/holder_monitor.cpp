#include "recovery/holder_monitor.hpp"

#include <map>

#include "chain/copy_guarantee.hpp"

namespace proofledger {
namespace {

constexpr Duration sample_interval = 1s;
/// A holder lags if it has not finalized the height of the oldest sample, which is 5 to 6 s old.
constexpr size_t sample_count = 6;

bool lacks_copies(const HeightSet& heights, std::span<const HeightSet> holdings, size_t copy_count_min) {
  std::vector<HeightSet> groups = group_by_copy_count(heights, holdings);
  groups.resize(std::min(groups.size(), copy_count_min));
  return !std::ranges::all_of(groups, [](const HeightSet& group) { return group.empty(); });
}

/// Returns the first archive that `delta` adds to `holders`, or null.
const ProducerMember* find_new_archive(const std::vector<ProducerMember>& holders, const MembershipDelta& delta) {
  for (const auto& [index, member] : delta.producers) {
    if (!member || !member->is_archive) continue;
    if (index >= holders.size() || member->identity_key != holders[index].identity_key) return &*member;
  }
  return nullptr;
}

/// Returns the lowest finalized height in the heartbeats of the live holders that have caught up, or 0 if none has.
Height find_common_finalized_height(const PeerTable& peers) {
  std::optional<Height> height;
  for (uint32_t index = 0; index < peers.get_count(); ++index) {
    const HistoryClaim& claim = peers.get_status(index).history;
    if (!peers.is_live(index) || claim.state == HistoryState::catching_up) continue;
    height = std::min(height.value_or(UINT64_MAX), claim.finalized_height);
  }
  return height.value_or(0);
}

/// Returns the highest finalized height in the heartbeats of the live holders.
Height find_highest_finalized_height(const PeerTable& peers) {
  Height height = 0;
  for (uint32_t index = 0; index < peers.get_count(); ++index) {
    if (peers.is_live(index)) height = std::max(height, peers.get_status(index).history.finalized_height);
  }
  return height;
}

}  // namespace

HolderMonitor::HolderMonitor(const RecoveryContext& context)
    : context_(context), sampled_heights_(sample_count, context.pipeline.get_finalized_height()) {
  context.holder.runtime.scheduler.schedule_periodic(sample_interval, [this] {
    sampled_heights_.pop_front();
    sampled_heights_.push_back(context_.pipeline.get_finalized_height());
    sampled_certified_heights_.pop_front();
    sampled_certified_heights_.push_back(context_.host.get_certified_height());
  });
}

Height HolderMonitor::get_reported_height() const {
  return sampled_heights_[sample_count - 2];
}

bool HolderMonitor::removes_needed_copies(const MembershipDelta& delta, uint32_t pruned_domain_count_min) const {
  const PeerTable& peers = context_.holder.peers;
  const std::vector<ProducerMember>& holders = context_.holder.chain->membership.producers;
  const Height final_height = context_.header_store.get_last_header().height;
  const HeightSet final_heights(HeightInterval(1, final_height + 1));
  // The heights that a removed holder may have, and those among them that it claims or must have as an archive.
  HeightSet possible_heights;
  HeightSet expected_heights;
  Height pruned_height = 0;
  std::vector<Holding> remaining_holdings;
  std::set<uint32_t> current_domains;
  std::set<uint32_t> removed_indexes;
  std::map<uint32_t, HeightSet> holdings_by_domain;
  // A silent holder passes no custody check, so no further pruning relies on it.
  const bool changes_live_holder = std::ranges::any_of(delta.producers, [&](const ProducerUpdate& update) {
    return update.index < holders.size() && peers.is_live(update.index);
  });
  for (uint32_t index = 0; index < holders.size(); ++index) {
    const ProducerMember& holder = holders[index];
    if (holder.is_vacant()) continue;
    current_domains.insert(holder.failure_domain);
    const HolderStatus status = peers.is_live(index) ? peers.get_status(index) : HolderStatus();
    // The first pruning can follow this check, or precede the heartbeat that reports it.
    const Height assumed_pruned_height = changes_live_holder && status.history.can_prune ? 1 : 0;
    HeightSet heights = get_held_heights(status) - HeightInterval(0, assumed_pruned_height + 1);
    const auto update = std::ranges::find(delta.producers, index, &ProducerUpdate::index);
    const ProducerMember next = update == delta.producers.end() ? holder : update->member.value_or(ProducerMember());
    if (next.identity_key != holder.identity_key) {
      if (const auto [begin, end] = status.history.unprovable_range; begin < end) heights += HeightInterval(begin, end);
      // A holder that is silent, or has not listed its disk yet, may have any block.
      const HeightSet stored_heights =
          status.history.state < HistoryState::restoring ? final_heights : heights & final_heights;
      possible_heights += stored_heights;
      if (peers.is_live(index)) removed_indexes.insert(index);
      expected_heights += holder.is_archive ? final_heights : heights & final_heights;
      continue;
    }
    if (status.history.state == HistoryState::complete) {
      heights += HeightInterval(std::max(status.history.finalized_height, get_reported_height()) + 1, UINT64_MAX);
    } else {
      // In any other state, it may claim blocks that it has not read since its start.
      heights.clear();
    }
    if (status.history.is_sharding) heights -= context_.shards.list_unassigned_heights(index, final_height);
    pruned_height = std::max({pruned_height, status.pruned_height, assumed_pruned_height});
    const Holding& holding = remaining_holdings.emplace_back(std::move(heights), status.history.offload);
    // As in the custody check before pruning, an offloaded block counts only with all its copies.
    holdings_by_domain[next.failure_domain] +=
        holding.offload.copy_count >= block_copy_count_min ? holding.heights : holding.get_local_heights();
  }
  if (lacks_copies(possible_heights, list_independent_copies(remaining_holdings), block_copy_count_min)) return true;
  if (removes_assigned_holders(delta, removed_indexes)) return true;

  // With fewer failure domains, a faulty holder could block every removal by claiming to have pruned.
  const size_t domain_count_min = std::min<size_t>(pruned_domain_count_min, current_domains.size());
  if (const ProducerMember* archive = find_new_archive(holders, delta)) {
    holdings_by_domain[archive->failure_domain] = final_heights;
  }
  std::vector<HeightSet> domain_holdings;
  domain_holdings.reserve(holdings_by_domain.size());
  for (auto& [domain, heights] : holdings_by_domain) domain_holdings.push_back(std::move(heights));
  return lacks_copies(expected_heights & HeightInterval(0, pruned_height + 1), domain_holdings, domain_count_min);
}

bool HolderMonitor::removes_assigned_holders(const MembershipDelta& delta,
                                             const std::set<uint32_t>& removed_indexes) const {
  const PeerTable& peers = context_.holder.peers;
  const auto is_sharding = [&](uint32_t index) { return peers.get_status(index).history.is_sharding; };
  const auto shards = context_.shards.list_shards(context_.header_store.get_last_header().height);
  const Membership& membership = context_.holder.chain->membership;
  if (shards.empty() || std::ranges::none_of(shards.front().ranking, is_sharding)) return false;
  Membership next = membership;
  if (!apply_slot_updates(next, delta)) return false;
  const auto count_min = std::min<ptrdiff_t>({count_required_signers(membership), count_required_signers(next),
                                              count_holders(membership) - std::ssize(removed_indexes)});
  return std::ranges::any_of(shards, [&](const ShardAssignment::Shard& shard) {
    return std::ranges::count_if(shard.ranking, [&](uint32_t index) {
             return !removed_indexes.contains(index) &&
                    (context_.shards.is_assigned(shard, index) || (peers.is_live(index) && !is_sharding(index)));
           }) < count_min;
  });
}

void HolderMonitor::add_status(NodeStatus& status) const {
  add_copy_counts(status);
  const PeerTable& peers = context_.holder.peers;
  std::vector<NodeId>& lagging_holders = status.node_lists["lagging_holders"];
  std::vector<NodeId>& restoring_holders = status.node_lists["restoring_holders"];
  std::vector<NodeId>& stalled_holders = status.node_lists["stalled_holders"];
  std::vector<NodeId>& unready_holders = status.node_lists["unready_holders"];
  std::vector<NodeId>& holders_at_final_height = status.node_lists["lagging_holders_at_final_height"];
  const Height final_height = find_highest_finalized_height(peers);
  for (uint32_t index = 0; index < peers.get_count(); ++index) {
    if (!peers.is_live(index)) continue;
    const HistoryClaim& claim = peers.get_status(index).history;
    if (claim.state == HistoryState::catching_up || claim.finalized_height < sampled_heights_.front()) {
      lagging_holders.push_back(make_producer_id(index));
      if (claim.finalized_height == final_height) holders_at_final_height.push_back(make_producer_id(index));
    } else if (claim.state != HistoryState::complete) {
      (claim.state == HistoryState::stalled ? stalled_holders : restoring_holders).push_back(make_producer_id(index));
    } else if (!peers.get_status(index).is_ready) {
      unready_holders.push_back(make_producer_id(index));
    }
  }
}

std::vector<Holding> HolderMonitor::list_live_holdings() const {
  const PeerTable& peers = context_.holder.peers;
  std::vector<Holding> holdings;
  for (uint32_t index = 0; index < peers.get_count(); ++index) {
    if (context_.get_holder(index).is_vacant() || !peers.is_live(index)) continue;
    holdings.push_back({get_held_heights(peers.get_status(index)), peers.get_status(index).history.offload});
  }
  return holdings;
}

bool HolderMonitor::lacks_copies_between(Height first_height, Height last_height) const {
  return lacks_copies(HeightSet(HeightInterval(first_height, last_height + 1)),
                      list_independent_copies(list_live_holdings()), block_copy_count_min);
}

bool HolderMonitor::has_local_copies(Height first_height, Height last_height) const {
  HeightSet heights(HeightInterval(first_height, last_height + 1));
  for (const Holding& holding : list_live_holdings()) heights -= holding.get_local_heights();
  return heights.empty();
}

void HolderMonitor::add_copy_counts(NodeStatus& status) const {
  const PeerTable& peers = context_.holder.peers;
  size_t holder_count = 0;
  Height stored_height = context_.pipeline.get_finalized_height();
  for (uint32_t index = 0; index < peers.get_count(); ++index) {
    if (context_.get_holder(index).is_vacant()) continue;
    ++holder_count;
    if (!peers.is_live(index)) continue;
    stored_height = std::max(stored_height, peers.get_status(index).durable_height);
  }
  // The samples may predate a snapshot load or a replay, so every height that the heartbeats cover counts too.
  const Height common_height = std::min(find_common_finalized_height(peers), context_.pipeline.get_finalized_height());
  HeightSet final_heights;
  final_heights += HeightInterval(1, std::max(get_reported_height(), common_height) + 1);
  // The pipeline stops before a final block that no holder has.
  if (sampled_heights_.front() == context_.pipeline.get_finalized_height() &&
      stored_height < sampled_certified_heights_.front()) {
    final_heights += HeightInterval(stored_height + 1, sampled_certified_heights_.front() + 1);
  }
  const std::vector<HeightSet> groups =
      group_by_copy_count(final_heights, list_independent_copies(list_live_holdings()));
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
