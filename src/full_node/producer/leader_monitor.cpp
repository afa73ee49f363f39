#include "producer/leader_monitor.hpp"

#include <algorithm>

namespace proofledger {
namespace {

constexpr Duration custody_timeout = 800ms;
/// A step that waits for no disk, prover or validator is overdue after this fraction of leader_timeout.
constexpr int message_timeout_divisor = 3;
/// The timeouts that depend on transfers of batches grow by this many usual round trips, and by as many usual queue
/// delays again, up to the maximum.
constexpr int transfer_round_trip_count = 2;
constexpr Duration transfer_duration_max = 8s;
constexpr Duration ordering_timeout = 2s;
constexpr Duration forward_timeout = 300ms;
constexpr Duration forward_interval_max = 10s;
constexpr Duration lane_timeout = 900ms;
/// An honest leader takes batches round-robin. It has passed a lane over after this many for each holder.
constexpr uint64_t passed_over_batch_count = 8;

}  // namespace

LeaderMonitor::LeaderMonitor(const ProducerContext& context, const ActiveView& view)
    : context_(context), view_(view), lanes_(context.holder.peers.get_count()) {}

std::optional<std::string_view> LeaderMonitor::find_stall(const std::optional<BlockKey>& leader_head,
                                                          std::optional<Height> unleased_height) {
  const TimePoint now = context_.holder.get_time();
  const BlockTree& tree = context_.tree;
  // A leader with almost no room left may see none, since it learns of finality at another time than this producer.
  if (context_.get_tail_capacity() <= context_.tail_size_max / 8 || !context_.is_tip_executed() ||
      context_.is_epoch_ending()) {
    full_tail_time_ = now;
  }
  const DelayMeter& delays = context_.delay_meter;
  transfer_duration_ =
      std::min(transfer_round_trip_count * (delays.get_usual_round_trip() + delays.get_usual_queue_delay()),
               transfer_duration_max);
  context_.change_guard.drop_unsafe_batches();
  bool is_any_lane_stalled = false;
  for (uint32_t index = 0; index < lanes_.size(); ++index) is_any_lane_stalled |= is_lane_stalled(index);

  const Height available_height = context_.custody.get_available_height();
  const bool is_head_uncertified = leader_head && leader_head->height > tree.get_final_height() &&
                                   (leader_head->height > available_height || !tree.is_on_chain(*leader_head));
  const bool awaits_custody = is_head_uncertified && context_.custody.can_certify_next_block();
  const Duration custody_wait =
      custody_timer_.update(awaits_custody ? std::optional(available_height) : std::nullopt, now);

  const bool awaits_block = !leader_head || leader_head->height <= tree.get_final_height();
  const Duration block_wait =
      ordering_timer_.update(awaits_block ? std::optional(tree.get_final_height()) : std::nullopt, now);

  const Duration message_timeout = context_.leader_timeout / message_timeout_divisor + transfer_duration_;
  is_data_overdue_ = measure_data_wait(leader_head) > message_timeout;
  const bool awaits_no_disk = awaits_custody && is_height_durable(available_height + 1);
  const bool are_chains_split =
      split_timer_.update(awaits_no_disk ? std::optional(available_height) : std::nullopt, now) > message_timeout;
  // An honest leader grants no lease to a producer whose disk lags.
  const bool expects_lease = leader_head && unleased_height <= tree.get_durable_height();
  const Duration lease_wait = lease_timer_.update(expects_lease ? unleased_height : std::nullopt, now);
  if (is_data_overdue_) return "no holder delivers the data of its block";
  if (are_chains_split) return "the holders have synced its blocks, but attest no common one";
  if (lease_wait > message_timeout) return "it leaves provers idle while a block has no lease";
  if (custody_wait > custody_timeout + transfer_duration_ + 2 * context_.writer.get_delay())
    return "its blocks get no custody certificate";
  if (is_any_lane_stalled) return "it does not order a lane";
  const Duration block_interval_max = std::max(context_.settings.idle_block_interval, context_.get_block_interval());
  if (block_wait > ordering_timeout + (leader_head ? block_interval_max : 0s)) return "it orders no blocks";
  // An honest leader drops blocks when it takes over, and for producers that sign invalid transactions.
  if (rollback_count_ > 2 * lanes_.size()) return "it keeps dropping its own blocks";
  return std::nullopt;
}

bool LeaderMonitor::is_height_durable(Height height) const {
  const PeerTable& peers = context_.holder.peers;
  std::vector<CustodyAttestation> holders;
  for (uint32_t index = 0; index < peers.get_count(); ++index) {
    const HolderStatus& status = peers.get_status(index);
    if (peers.has_current_state(index) && status.view == view_.view && status.durable_height >= height)
      holders.push_back({.producer_index = index});
  }
  const ChainContext& chain = *context_.holder.chain;
  return 3 * holders.size() > 2 * chain.leader_candidates.size() && check_custody_policy(chain.membership, holders);
}

Duration LeaderMonitor::measure_data_wait(const std::optional<BlockKey>& leader_head) {
  const BlockTree& tree = context_.tree;
  const Height height = context_.pipeline.get_executed_height() + 1;
  const bool is_uncertified = leader_head && height <= leader_head->height && tree.is_on_chain(*leader_head) &&
                              height > context_.custody.get_available_height();
  const BlockTree::Entry* entry = is_uncertified ? tree.find_entry(tree.get_key(height)) : nullptr;
  return data_timer_.update(entry != nullptr && !entry->data ? std::optional(height) : std::nullopt,
                            context_.holder.get_time());
}

std::vector<uint32_t> LeaderMonitor::list_withholders() const {
  if (!is_data_overdue_) return {};
  std::vector<uint32_t> indexes = context_.holder.chain->leader_candidates;
  std::erase_if(indexes, [this](uint32_t index) {
    return context_.holder.peers.get_status(index).durable_height <= context_.pipeline.get_executed_height();
  });
  return indexes;
}

bool LeaderMonitor::is_batch_ordered(const Hash& hash) const {
  const BlockTree& tree = context_.tree;
  for (Height height = context_.pipeline.get_executed_height() + 1; height <= tree.get_tip().height; ++height) {
    const BlockTree::Entry* entry = tree.find_entry(tree.get_key(height));
    if (entry != nullptr && std::ranges::count(entry->manifest.batch_hashes, hash) != 0) return true;
  }
  return false;
}

bool LeaderMonitor::is_lane_stalled(uint32_t source_index) {
  const TimePoint now = context_.holder.get_time();
  LaneState& lane = lanes_[source_index];
  const auto oldest = context_.pool.get_oldest_batches(source_index, 1);
  const Duration wait = lane.timer.update(oldest.empty() ? std::nullopt : std::optional(oldest.front()->hash), now);
  if (wait == 0s) lane.initial_batch_count = context_.pool.get_executed_batch_count();

  // While the tail is full a batch may wait indefinitely, but not while many of other lanes are ordered.
  const bool is_passed_over =
      context_.pool.get_executed_batch_count() - lane.initial_batch_count > passed_over_batch_count * lanes_.size();
  // This producer may lag, and then has not executed the block that the leader has ordered the batch in.
  if (is_passed_over && is_batch_ordered(oldest.front()->hash)) return false;
  const Duration overdue = (is_passed_over ? wait : std::min(wait, now - full_tail_time_)) -
                           context_.get_block_interval() - transfer_duration_;
  // The interval grows once the leader is suspected, because the view change may take arbitrarily long.
  const Duration forward_interval =
      std::clamp(overdue / (lane_timeout / forward_timeout), forward_timeout, forward_interval_max);
  if (overdue > forward_timeout && now - lane.forward_time > forward_interval) {
    lane.forward_time = now;
    context_.exchange.forward_batches(source_index, view_.leader);
  }
  return overdue > lane_timeout;
}

}  // namespace proofledger
