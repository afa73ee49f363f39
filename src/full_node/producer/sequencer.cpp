#include "producer/sequencer.hpp"

#include "runtime/event_trace.hpp"

namespace proofledger {
namespace {

/// A holder accepts this many times a lane's own limit from it, because it may execute later than the sender does.
constexpr size_t pooled_backlog_factor = 4;

size_t compute_lane_backlog_max(uint64_t tail_size_max, size_t lane_count) {
  return std::clamp<size_t>(tail_size_max / lane_count, 1, block_transaction_count_max);
}
/// It keeps this many manifests of a sender whose view has not started here.
constexpr size_t early_order_count_max = 16;

std::vector<BlockKey> list_unfinalized_blocks(const ReplicaStores& stores) {
  return stores.block_store->list_blocks(stores.header_store->get_last_header().height + 1);
}

std::set<BlockKey> make_key_set(const std::vector<BlockKey>& keys) {
  return {keys.begin(), keys.end()};
}

/// Returns the highest of `blocks` that may extend the final height, and erases the abandoned forks above it.
std::optional<BlockKey> select_recovered_tip(std::set<BlockKey>& blocks, const BlockTree& tree) {
  while (!blocks.empty() && tree.find_linkage(*blocks.rbegin()).state == Linkage::State::rejected) {
    for (BlockKey key = *blocks.rbegin(); blocks.erase(key) != 0 && tree.find_entry(key) != nullptr;) {
      key = tree.find_entry(key)->manifest.get_parent_key();
    }
  }
  return blocks.empty() ? std::nullopt : std::optional(*blocks.rbegin());
}

}  // namespace

Sequencer::Sequencer(const Dependencies& dependencies)
    : holder_context_(dependencies.context),
      replica_(dependencies.replica),
      holder_(dependencies.holder),
      stage_timer_(dependencies.stage_timer),
      removes_needed_copies_(dependencies.removes_needed_copies),
      lane_backlog_max_(
          compute_lane_backlog_max(compute_tail_size_max(dependencies.settings), holder_context_.peers.get_count())),
      recovered_blocks_(make_key_set(list_unfinalized_blocks(replica_.get_stores()))),
      fence_({.context = holder_context_,
              .epochs = *replica_.get_stores().epochs,
              .path = dependencies.consensus_directory / "recovery",
              .may_hold_submissions = std::bind_front(&Sequencer::may_hold_submissions, this),
              .on_adopted = std::bind_front(&Sequencer::handle_adopted_recovery, this),
              .on_confirmed = std::bind_front(&Sequencer::handle_confirmed_recovery, this)}),
      evidence_store_(holder_context_.runtime, *holder_context_.chain, dependencies.evidence_directory),
      exchange_({.context = holder_context_,
                 .pool = pool_,
                 .evidence_store = evidence_store_,
                 .fence = fence_,
                 .pooled_transaction_count_max =
                     pooled_backlog_factor *
                     compute_lane_backlog_max(
                         compute_tail_size_max(dependencies.settings, holder_context_.chain->genesis.proof_profile,
                                               /*prover_thread_counts=*/{UINT32_MAX}),
                         holder_context_.peers.get_count()),
                 .relayed_batch_size_min = dependencies.settings.relayed_batch_size_min,
                 .on_block_response =
                     [this](const Manifest& manifest, const std::vector<BatchPtr>& batches) {
                       fetcher_.handle_batches(manifest, batches);
                     },
                 .on_probe = std::bind_front(&DelayMeter::handle_probe, &delay_meter_)}),
      lane_(holder_context_.runtime, {.chain_id = holder_context_.chain->chain_id,
                                      .producer_index = holder_context_.self_index,
                                      .key = holder_context_.key,
                                      .batch_interval = dependencies.settings.batch_interval,
                                      .on_sealed =
                                          [this](BatchPtr batch) {
                                            stage_timer_.record_sealed(*batch);
                                            exchange_.publish_batch(std::move(batch));
                                          }}),
      clock_(holder_context_, tree_, replica_.get_pipeline(), custody_, list_unfinalized_blocks(replica_.get_stores())),
      finality_guard_({.context = holder_context_,
                       .tree = tree_,
                       .pipeline = replica_.get_pipeline(),
                       .releases = holder_.get_releases(),
                       .store = *replica_.get_stores().block_store,
                       .fetcher = fetcher_}),
      change_guard_(holder_context_, tree_, pool_, custody_, dependencies.settings.allows_copy_loss,
                    dependencies.removes_needed_copies,
                    std::bind_front(&GenerationGuard::is_new_start, &generation_guard_)),
      generation_guard_({.context = holder_context_,
                         .tree = tree_,
                         .pipeline = replica_.get_pipeline(),
                         .custody = custody_,
                         .path = dependencies.consensus_directory / "generation",
                         .find_committed_height = std::bind_front(&Sequencer::find_committed_height, this),
                         .find_locked_height = std::bind_front(&Sequencer::find_locked_height, this),
                         .find_descriptor = std::bind_front(&FinalityGuard::find_descriptor, &finality_guard_)}),
      context_{holder_context_,
               dependencies.settings,
               tree_,
               pool_,
               writer_,
               exchange_,
               custody_,
               replica_.get_pipeline(),
               clock_,
               finality_guard_,
               change_guard_,
               delay_meter_,
               fence_,
               generation_guard_,
               dependencies.leader_timeout},
      announced_heads_(producer_count_max) {}

void Sequencer::start_epoch(const ChainContext& previous) {
  view_.reset();
  inherited_tips_.clear();
  locked_blocks_.clear();
  writer_.get_fork_meter() = {};
  leader_.reset();
  monitor_.reset();
  pool_.set_producer_count(holder_context_.peers.get_count());
  exchange_.start_epoch(previous);
}

void Sequencer::start_view(const ActiveView& view) {
  const bool has_view_failed = view_ && !inherited_tips_.empty();
  const bool follows_working_view = monitor_ && !has_view_failed;
  view_ = view;
  leader_.reset();
  monitor_.reset();
  writer_.get_fork_meter().start_view(view.leader, (holder_context_.chain->leader_candidates.size() - 1) / 3);
  fetcher_.set_leader(view.leader);
  exchange_.set_leader(view.leader);
  if (view.leader == holder_context_.self_index) {
    leader_.emplace(context_, view, follows_working_view);
  } else {
    monitor_.emplace(context_, view);
    custody_.resend_attestations(view.leader);
    for (BlockOrder& order : std::exchange(early_orders_[view.leader], {})) {
      if (order.view == view.view) tree_.add_manifest(std::move(order.manifest));
    }
  }
}

std::optional<BlockKey> Sequencer::find_leader_head() const {
  if (!monitor_ || announced_heads_[view_->leader].first != view_->view) return std::nullopt;
  return announced_heads_[view_->leader].second;
}

Height Sequencer::find_committed_height() const {
  const bool has_base = view_ && tree_.is_on_chain(get_block_key(view_->base));
  return std::max(tree_.get_final_height(), has_base ? view_->base.height : 0);
}

Height Sequencer::find_locked_height() const {
  Height height = find_committed_height();
  // After a restart of all holders, only the voting records have the custody certificate of a locked block.
  for (const BlockKey& block : locked_blocks_) {
    if (tree_.is_on_chain(block)) height = std::max(height, block.height);
  }
  return height;
}

Height Sequencer::find_certified_height() const {
  return std::max({custody_.get_available_height(), view_ ? view_->base.height : 0, find_locked_height(),
                   generation_guard_.get_kept_height()});
}

std::optional<Height> Sequencer::find_timely_height() {
  return clock_.find_acceptable_height(find_certified_height(), is_leading());
}

FinalityGuard::ChainCheck Sequencer::check_finality_bounds() {
  return finality_guard_.check_chain(
      {.committed = find_committed_height(),
       .locked_or_kept = std::max(find_locked_height(), generation_guard_.get_kept_height()),
       .certified = find_certified_height()});
}

Height Sequencer::find_inherited_tip_height() const {
  Height height = 0;
  for (const BlockKey& tip : inherited_tips_) {
    const Linkage linkage = tree_.find_linkage(tip);
    if (linkage.state == Linkage::State::linked) height = std::max(height, linkage.key.height);
  }
  return height;
}

Height Sequencer::get_inherited_height() const {
  // A locked block has custody. The data of the blocks above may be withheld, so their proofs are not awaited.
  return std::min(find_inherited_tip_height(), std::max(tree_.get_durable_height(), custody_.get_available_height()));
}

bool Sequencer::is_fork_limit_exceeded() {
  return monitor_ && writer_.get_fork_meter().exceeds_size(tree_, context_.settings.abandoned_size_max);
}

bool Sequencer::load_recovered_tail() {
  const std::optional<BlockKey> tip = select_recovered_tip(recovered_blocks_, tree_);
  if (!tip || tip->height <= tree_.get_final_height()) return true;
  const Linkage linkage = tree_.select_tip(*tip);
  if (linkage.state != Linkage::State::incomplete) return true;
  // Only the own disk is awaited: the other holders may withhold a block, or never have had it.
  if (!recovered_blocks_.contains(linkage.key) || fetcher_.is_fetching_remotely(linkage.key)) {
    recovered_blocks_.clear();
    return true;
  }
  missing_manifest_ = linkage.key;
  return false;
}

void Sequencer::update_tip() {
  if (leader_) {
    followed_head_ = {};
    if (!load_recovered_tail()) return;
    if (generation_guard_.is_kept_tip_unlinked()) return missing_manifest_.reset();
    missing_manifest_ = leader_->update_tip(inherited_tips_, recovered_blocks_);
    if (!is_leading()) return;
    recovered_blocks_.clear();
    generation_guard_.select_tip();
    // The holders do not attest the blocks above these heights, whether an earlier leader or this one ordered them.
    const std::optional<Height> height = find_timely_height();
    if (height && *height < tree_.get_tip().height) tree_.select_tip(tree_.get_key(*height));
    if (const auto [accepted_height, is_next_refused] = check_finality_bounds();
        is_next_refused && accepted_height >= find_certified_height()) {
      tree_.select_tip(tree_.get_key(accepted_height));
    }
    const ChangeGuard::ChainCheck check = change_guard_.check_chain(find_certified_height(), view_->view);
    if (check.is_next_refused) tree_.select_tip(tree_.get_key(check.accepted_height));
    if (const auto change_height = change_guard_.find_suspended_height();
        change_height && *change_height > find_certified_height()) {
      tree_.select_tip(tree_.get_key(*change_height - 1));
    }
    return;
  }
  std::optional<BlockKey> head = find_leader_head();
  if (head) recovered_blocks_.clear();
  if (!head) head = select_recovered_tip(recovered_blocks_, tree_);
  // One holder cannot replace the leader, so it also stops storing the forks. It still fetches the final blocks.
  if (!head || is_fork_limit_exceeded()) {
    followed_head_ = {};
    missing_manifest_.reset();
  } else if (followed_head_ != std::pair(*head, tree_.get_revision())) {
    const Linkage linkage = tree_.select_tip(*head);
    missing_manifest_ = linkage.state == Linkage::State::incomplete ? std::optional(linkage.key) : std::nullopt;
    followed_head_ = {*head, tree_.get_revision()};
  }
}

void Sequencer::update_data() {
  if (missing_manifest_ && missing_manifest_->height <= tree_.get_final_height()) missing_manifest_.reset();
  // The pages of live batches would evict those of the replayed blocks, and be evicted before their use.
  if (!replica_.is_replaying()) {
    batch_prefetcher_.update(context_.pipeline.get_id_store(), holder_context_.peers.get_count());
  }
  fetcher_.set_link_delays(delay_meter_.get_usual_round_trip(), delay_meter_.get_usual_queue_delay());
  const std::optional<Height> timely_height = find_timely_height();
  const Height bounded_height = check_finality_bounds().accepted_height;
  fetcher_.update(context_.pipeline.get_executed_height(),
                  std::min(timely_height.value_or(find_certified_height()), bounded_height),
                  missing_manifest_ ? missing_manifest_ : generation_guard_.find_missing_manifest());
  const Height accepted_height =
      std::min(change_guard_.check_chain(find_certified_height(), view_ ? view_->view : 0).accepted_height,
               generation_guard_.find_accepted_height());
  holder_.attest_blocks(std::min({accepted_height, timely_height.value_or(0), bounded_height}),
                        generation_guard_.get_durable_number());
}

std::optional<std::string_view> Sequencer::find_leader_stall(std::optional<Height> unleased_height) {
  if (monitor_ && clock_.is_leader_backdating(view_->view)) return "its blocks have timestamps in the past";
  if (monitor_ && finality_guard_.is_leader_withholding(view_->view)) return "its blocks ignore their final ancestors";
  if (is_fork_limit_exceeded()) return "it abandons more data than it finalizes";
  return monitor_ ? monitor_->find_stall(find_leader_head(), unleased_height) : std::nullopt;
}

void Sequencer::broadcast_status(HolderStatus status) {
  status.epoch = holder_context_.get_epoch();
  clock_.add_clock_reading(status);
  delay_meter_.add_measurements(status);
  status.view = view_ ? view_->view : 0;
  status.local_backlog = local_backlog_;
  status.executed_height = context_.pipeline.get_executed_height();
  status.durable_height = tree_.get_durable_height();
  if (is_leading()) status.head = tree_.get_tip();
  if (const auto* certificate = custody_.find_certificate(tree_.get_key(custody_.get_available_height()))) {
    status.custody = *certificate;
  }
  holder_context_.peers.broadcast(Channel::ordering, encode_shared<OrderingMessage>(status));
  holder_context_.peers.set_status(holder_context_.self_index, std::move(status));
}

void Sequencer::handle_executed(const OrderedBlock& block) {
  pool_.mark_executed(block);
  lane_progress_.record_executed(block, holder_context_.get_time());
  for (const auto& batch : block.batches)
    credits_.record_executed_batch(batch.position.producer_index, batch.transaction_count);
}

void Sequencer::handle_finalized(const OrderedBlock& block) {
  pool_.mark_finalized(block);
  finality_guard_.handle_finalized(block.block->descriptor);
  lane_progress_.record_finalized(block.block->descriptor.height);
}

void Sequencer::handle_rollback(const std::vector<OrderedBlockPtr>& dropped_blocks) {
  if (monitor_) monitor_->count_rollback();
  for (const OrderedBlockPtr& block : dropped_blocks) {
    pool_.mark_rolled_back(*block);
    if (fence_.get_latest_id() != RecoveryId{} && fenced_blocks_.contains(block->block->get_key())) continue;
    exchange_.restore_batches(block);
  }
}

// The processes that sealed the other lanes may have ended before a restore, and this holder would forward their
// batches long after the chain has resumed. Those that still run send them again.
void Sequencer::handle_adopted_recovery() {
  if (!may_hold_submissions()) return;
  for (uint32_t index = 0; index < holder_context_.peers.get_count(); ++index) {
    if (index != holder_context_.self_index) pool_.remove_lane(index);
  }
}

void Sequencer::handle_confirmed_recovery(bool is_missed) {
  holder_context_.request_update();
  if (!is_missed) {
    for (uint32_t index = 0; index < holder_context_.peers.get_count(); ++index) exchange_.resend_to(index);
    return;
  }
  exchange_.drop_batches();
  for (Height height = tree_.get_final_height() + 1; height <= tree_.get_tip().height; ++height) {
    fenced_blocks_.insert(tree_.get_key(height));
  }
}

void Sequencer::forget_batches(const std::vector<OrderedBlockPtr>& dropped_blocks) {
  for (const OrderedBlockPtr& block : dropped_blocks) pool_.mark_rolled_back(*block);
  for (uint32_t index = 0; index < holder_context_.peers.get_count(); ++index) pool_.remove_lane(index);
}

void Sequencer::reset_chain() {
  followed_head_ = {};
  missing_manifest_.reset();
  if (view_) start_view(ActiveView(*view_));
}

void Sequencer::handle_connect(uint32_t peer_index) {
  holder_context_.peers.send(
      peer_index, Channel::ordering,
      encode_shared<OrderingMessage>(holder_context_.peers.get_status(holder_context_.self_index)));
  fence_.handle_connect(peer_index);
  resend_custody(peer_index);
  exchange_.resend_to(peer_index);
}

void Sequencer::resend_custody(uint32_t peer_index) {
  generation_guard_.send_pending_start(peer_index);
  holder_.resend_custody(peer_index);
}

Status Sequencer::handle_status(uint32_t sender_index, HolderStatus status) {
  PROOFLEDGER_RETURN_IF_ERROR(validate_holder_status(status));
  if (status.custody && status.epoch == holder_context_.get_epoch())
    PROOFLEDGER_RETURN_IF_ERROR(custody_.handle_certificate(*status.custody));
  if (status.head) announced_heads_[sender_index] = {status.view, *status.head};
  if (status.head || status.view != holder_context_.peers.get_status(sender_index).view)
    holder_context_.request_update();
  holder_context_.peers.set_status(sender_index, std::move(status));
  return {};
}

Status Sequencer::handle_block_order(uint32_t sender_index, BlockOrder order) {
  PROOFLEDGER_RETURN_IF_ERROR(validate_manifest(order.manifest));
  announced_heads_[sender_index] = {order.view, order.manifest.compute_key()};
  if (!view_ || order.view > view_->view) {
    // The order can overtake the view certificate.
    std::deque<BlockOrder>& orders = early_orders_[sender_index];
    if (orders.size() == early_order_count_max) orders.pop_front();
    orders.push_back(std::move(order));
    return {};
  }
  if (order.view != view_->view || sender_index != view_->leader) return {};
  record_trace_event("manifest_received", order.manifest.descriptor.height);
  tree_.add_manifest(std::move(order.manifest));
  holder_context_.request_update();
  return {};
}

void Sequencer::update_tail_limit() {
  std::vector<uint32_t> thread_counts = holder_context_.chain->leader_candidates;
  std::ranges::transform(thread_counts, thread_counts.begin(),
                         [&](uint32_t index) { return holder_context_.peers.get_status(index).prover_thread_count; });
  const ProofProfile& profile = holder_context_.chain->genesis.proof_profile;
  context_.tail_size_max = compute_tail_size_max(context_.settings, profile, thread_counts);
  context_.tail_weight_max = compute_tail_weight_max(context_.settings, profile, std::move(thread_counts));
  lane_backlog_max_ = compute_lane_backlog_max(context_.tail_size_max, holder_context_.peers.get_count());
}

void Sequencer::update_credits(Height available_height, Height proven_height, Height announced_height) {
  const Height finalized_height = context_.pipeline.get_finalized_height();
  const Height executed_height = context_.pipeline.get_executed_height();
  const auto count_through = [&](Height height) {
    return lane_progress_.get_totals(std::clamp(height, finalized_height, executed_height)).count;
  };
  const auto make_stage_counts = [&](uint64_t passed_count) {
    const LaneProgress::Totals totals = lane_progress_.find_totals(passed_count);
    const uint64_t executed_count = lane_progress_.get_totals(executed_height).lane_count;
    return AdmissionCredits::StageCounts{get_lane_backlog() + executed_count - totals.lane_count, totals.count};
  };
  // Votes and grants take the same time for any number of transactions, so they are no part of a stage.
  const uint64_t released_count = count_through(holder_.get_releases().get_released_height());
  const auto count_proven = [&](Height height) {
    return std::max(count_through(std::min(available_height, height)), released_count);
  };
  const uint64_t announced_count = count_proven(announced_height);
  local_backlog_ = announced_count - count_proven(proven_height) + released_count - count_through(finalized_height);
  const uint64_t backlog = std::min(select_cluster_backlog(announced_count - released_count), announced_count);
  AdmissionCredits::Sample sample{
      .appended_count = lane_.get_appended_count(),
      .stages = {make_stage_counts(count_through(available_height)), make_stage_counts(announced_count - backlog)},
      .round_trip = delay_meter_.get_base_round_trip(view_ ? view_->leader : holder_context_.self_index),
      .disk_delay = lane_progress_.measure_disk_delay(tree_.get_durable_height(), holder_context_.get_time()),
      .block_interval = context_.get_block_interval(),
      .block_size_max = context_.settings.block_size_max,
      .lane_count = holder_context_.peers.get_count(),
      .is_catching_up = !replica_.has_current_state() || replica_.is_replaying()};
  for (uint32_t index = 0; index < holder_context_.peers.get_count(); ++index) {
    sample.prover_thread_count += holder_context_.peers.get_status(index).prover_thread_count;
    // A busy holder is often unresponsive for a moment, but misses no two statuses.
    sample.failed_lanes[index] =
        !holder_context_.peers.is_live(index) || holder_context_.peers.get_silence(index) > 2 * holder_status_interval;
  }
  credits_.add_sample(holder_context_.get_time(), sample);
}

uint64_t Sequencer::select_cluster_backlog(uint64_t unreleased_count) const {
  const PeerTable& peers = holder_context_.peers;
  const auto get_backlog = [&](uint32_t index) {
    return index == holder_context_.self_index ? local_backlog_ : peers.get_status(index).local_backlog;
  };
  const std::vector<uint32_t>& candidates = holder_context_.chain->leader_candidates;
  std::vector<uint64_t> backlogs;
  for (const uint32_t index : candidates) {
    if (peers.is_live(index) && peers.has_current_state(index)) backlogs.push_back(get_backlog(index));
  }
  if (backlogs.empty()) return local_backlog_;
  // An absent producer counts among the slowest third. Otherwise each that falls behind would let the next one follow.
  std::ranges::sort(backlogs);
  const uint64_t usual_backlog =
      backlogs[std::min(candidates.size() - ((candidates.size() - 1) / 3), backlogs.size()) - 1];
  // Nothing is released before the leader has committed it, so it can claim no more.
  return std::max(usual_backlog, view_ ? std::min(get_backlog(view_->leader), unreleased_count) : 0);
}

size_t Sequencer::get_lane_backlog() const {
  return pool_.get_transaction_count(holder_context_.self_index) + lane_.get_unsealed_count();
}

size_t Sequencer::get_admission_credits() const {
  const uint64_t limit = credits_.get_appended_limit();
  return limit - std::min(limit, lane_.get_appended_count());
}

size_t Sequencer::get_lane_capacity() const {
  const uint64_t limit = std::min<uint64_t>(lane_backlog_max_, context_.get_tail_capacity());
  return limit - std::min<uint64_t>(limit, get_lane_backlog());
}

void Sequencer::append_to_lane(std::vector<Transaction> transactions) {
  stage_timer_.record_admitted(transactions.size());
  lane_.append(transactions);
}

void Sequencer::add_status(NodeStatus& status) const {
  status.numbers["unproven_transfers_max"] = context_.tail_size_max;
  status.numbers["admission_window_transfers"] = credits_.get_window_size();
  status.numbers["unordered_transfers"] = pool_.get_transaction_count();
  if (const auto offset_ms = finality_guard_.find_recovery_time_offset_ms()) {
    status.numbers["recovery_time_offset_ms"] = *offset_ms;
  }
  status.numbers["generation_pending"] = generation_guard_.is_pending();
  std::vector<NodeId>& faulty_producers = status.node_lists["faulty_producers"];
  for (const auto& [index, evidence] : evidence_store_.get_evidence()) {
    if (std::ranges::count(faulty_producers, make_producer_id(index)) == 0)
      faulty_producers.push_back(make_producer_id(index));
  }
  status.numbers["faulty_producer_count"] = faulty_producers.size();
}

}  // namespace proofledger
