#include "producer/ordering_service.hpp"

#include "availability/certified_forks.hpp"
#include "base/overloaded.hpp"

namespace proofledger {
namespace {

/// A holder accepts this many times a lane's own limit from it, because it may execute later than the sender does.
constexpr size_t pooled_backlog_factor = 4;

std::set<BlockKey> list_stored_blocks(const BlockStore& store, Height final_height) {
  const std::vector<BlockKey> keys = store.list_blocks(final_height + 1);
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

std::vector<uint32_t> list_replaced_holders(const Membership& previous, const Membership& next) {
  std::vector<uint32_t> indexes;
  for (uint32_t index = 0; index < std::min(previous.producers.size(), next.producers.size()); ++index) {
    if (previous.producers[index].identity_key != next.producers[index].identity_key) indexes.push_back(index);
  }
  return indexes;
}

}  // namespace

OrderingService::OrderingService(const Dependencies& dependencies)
    : holder_(dependencies.context),
      lane_backlog_max_(std::clamp<size_t>(compute_tail_size_max(dependencies.settings) / holder_.peers.get_count(), 1,
                                           block_transaction_count_max)),
      recovered_blocks_(list_stored_blocks(dependencies.block_store, dependencies.final_height)),
      may_hold_submissions_(dependencies.may_hold_submissions),
      fence_({.context = holder_,
              .epochs = dependencies.epochs,
              .path = dependencies.consensus_directory / "recovery",
              .may_hold_submissions = may_hold_submissions_,
              .on_adopted = std::bind_front(&OrderingService::handle_adopted_recovery, this),
              .on_confirmed = std::bind_front(&OrderingService::handle_confirmed_recovery, this)}),
      tree_(dependencies.pipeline.get_key(dependencies.pipeline.get_finalized_height())),
      pool_(holder_.peers.get_count()),
      evidence_store_(holder_.runtime, *holder_.chain, dependencies.evidence_directory),
      writer_(holder_, dependencies.block_store, tree_),
      fetcher_({.context = holder_,
                .tree = tree_,
                .pool = pool_,
                .store = dependencies.block_store,
                .writer = writer_,
                .stored_height =
                    recovered_blocks_.empty() ? dependencies.final_height : recovered_blocks_.rbegin()->height}),
      server_(holder_, dependencies.block_store, tree_),
      exchange_({.context = holder_,
                 .pool = pool_,
                 .evidence_store = evidence_store_,
                 .fence = fence_,
                 .pooled_transaction_count_max = pooled_backlog_factor * lane_backlog_max_,
                 .on_block_response =
                     [this](const Manifest& manifest, const std::vector<BatchPtr>& batches) {
                       fetcher_.handle_batches(manifest, batches);
                     },
                 .on_probe = std::bind_front(&DelayMeter::handle_probe, &delay_meter_)}),
      custody_(holder_, tree_),
      releases_(holder_, tree_, dependencies.header_store),
      lane_(holder_.runtime, {.chain_id = holder_.chain->chain_id,
                              .producer_index = holder_.self_index,
                              .key = holder_.key,
                              .batch_interval = dependencies.settings.batch_interval,
                              .on_sealed =
                                  [this, &timer = dependencies.stage_timer](BatchPtr batch) {
                                    timer.record_sealed(*batch);
                                    exchange_.publish_batch(std::move(batch));
                                  }}),
      clock_(holder_, tree_, dependencies.pipeline, custody_,
             dependencies.block_store.list_blocks(dependencies.final_height + 1)),
      change_guard_(holder_, tree_, pool_, custody_, dependencies.settings.allows_copy_loss,
                    dependencies.removes_needed_copies),
      generation_guard_({.context = holder_,
                         .tree = tree_,
                         .pipeline = dependencies.pipeline,
                         .custody = custody_,
                         .path = dependencies.consensus_directory / "generation",
                         .find_locked_height = std::bind_front(&OrderingService::find_locked_height, this)}),
      context_{holder_,           dependencies.settings,      tree_,  pool_,         writer_,      exchange_,
               custody_,          dependencies.pipeline,      clock_, change_guard_, delay_meter_, fence_,
               generation_guard_, dependencies.leader_timeout},
      announced_heads_(producer_count_max) {}

void OrderingService::start_epoch(const ChainContext& previous) {
  view_.reset();
  inherited_tips_.clear();
  locked_blocks_.clear();
  writer_.get_fork_meter() = {};
  leader_.reset();
  monitor_.reset();
  pool_.set_producer_count(holder_.peers.get_count());
  exchange_.start_epoch(previous);
  custody_.start_epoch();
  const std::vector<uint32_t> replaced_indexes = list_replaced_holders(previous.membership, holder_.chain->membership);
  releases_.start_epoch(replaced_indexes);
  freshness_.start_epoch(replaced_indexes);
}

void OrderingService::start_view(const ActiveView& view) {
  const bool has_view_failed = view_ && !inherited_tips_.empty();
  const bool follows_working_view = monitor_ && !has_view_failed;
  view_ = view;
  leader_.reset();
  monitor_.reset();
  writer_.get_fork_meter().start_view(view.leader, (holder_.chain->leader_candidates.size() - 1) / 3);
  fetcher_.set_leader(view.leader);
  if (view.leader == holder_.self_index) {
    leader_.emplace(context_, view, follows_working_view);
  } else {
    monitor_.emplace(context_, view);
    custody_.resend_attestations(view.leader);
  }
}

std::optional<BlockKey> OrderingService::find_leader_head() const {
  if (!monitor_ || announced_heads_[view_->leader].first != view_->view) return std::nullopt;
  return announced_heads_[view_->leader].second;
}

Height OrderingService::find_locked_height() const {
  Height height = tree_.get_final_height();
  if (view_ && tree_.is_on_chain(get_block_key(view_->base))) height = std::max(height, view_->base.height);
  // After a restart of all holders, only the voting records have the custody certificate of a locked block.
  for (const BlockKey& block : locked_blocks_) {
    if (tree_.is_on_chain(block)) height = std::max(height, block.height);
  }
  return height;
}

Height OrderingService::find_certified_height() const {
  return std::max({custody_.get_available_height(), view_ ? view_->base.height : 0, find_locked_height(),
                   generation_guard_.get_kept_height()});
}

std::optional<Height> OrderingService::find_timely_height() {
  return clock_.find_acceptable_height(find_certified_height(), find_inherited_tip_height(), is_leading());
}

Height OrderingService::find_inherited_tip_height() const {
  Height height = 0;
  for (const BlockKey& tip : inherited_tips_) {
    const Linkage linkage = tree_.find_linkage(tip);
    if (linkage.state == Linkage::State::linked) height = std::max(height, linkage.key.height);
  }
  return height;
}

Height OrderingService::get_inherited_height() const {
  // A locked block has custody. The data of the blocks above may be withheld, so their proofs are not awaited.
  return std::min(find_inherited_tip_height(), std::max(tree_.get_durable_height(), custody_.get_available_height()));
}

bool OrderingService::is_fork_limit_exceeded() {
  return monitor_ && writer_.get_fork_meter().exceeds_size(tree_, context_.settings.abandoned_size_max);
}

bool OrderingService::load_recovered_tail() {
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

void OrderingService::update_tip() {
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

void OrderingService::update_data() {
  if (missing_manifest_ && missing_manifest_->height <= tree_.get_final_height()) missing_manifest_.reset();
  fetcher_.set_round_trip(delay_meter_.get_usual_round_trip());
  const std::optional<Height> timely_height = find_timely_height();
  fetcher_.update(context_.pipeline.get_executed_height(), timely_height.value_or(find_certified_height()),
                  missing_manifest_ ? missing_manifest_ : generation_guard_.find_missing_manifest());
  const Height accepted_height =
      std::min(change_guard_.check_chain(find_certified_height(), view_ ? view_->view : 0).accepted_height,
               generation_guard_.find_accepted_height());
  custody_.set_attested_height_max(std::min(accepted_height, timely_height.value_or(0)));
  custody_.update();
  releases_.update_stored_height();
}

std::optional<std::string_view> OrderingService::find_leader_stall(std::optional<Height> unleased_height) {
  if (monitor_ && clock_.is_leader_backdating(view_->view)) return "its blocks have timestamps in the past";
  if (is_fork_limit_exceeded()) return "it abandons more data than it finalizes";
  return monitor_ ? monitor_->find_stall(find_leader_head(), unleased_height) : std::nullopt;
}

void OrderingService::restore_forks() {
  fetcher_.set_fork_blocks(find_certified_forks(tree_, custody_).missing_blocks);
}

void OrderingService::broadcast_status(HolderStatus status) {
  status.epoch = holder_.get_epoch();
  clock_.add_clock_reading(status);
  status.excess_delays_ms = delay_meter_.measure_excess_delays();
  status.view = view_ ? view_->view : 0;
  status.durable_height = tree_.get_durable_height();
  if (is_leading()) status.head = tree_.get_tip();
  if (const auto* certificate = custody_.find_certificate(tree_.get_key(custody_.get_available_height()))) {
    status.custody = *certificate;
  }
  holder_.peers.broadcast(Channel::ordering, encode_shared<OrderingMessage>(status));
  holder_.peers.set_status(holder_.self_index, std::move(status));
}

void OrderingService::handle_executed(const OrderedBlock& block) {
  pool_.mark_executed(block);
  executed_transaction_count_ += block.weight;
  for (const auto& batch : block.batches)
    window_.record_executed_batch(batch.position.producer_index, batch.transaction_count);
}

void OrderingService::handle_rollback(const std::vector<OrderedBlockPtr>& dropped_blocks) {
  if (monitor_) monitor_->count_rollback();
  for (const OrderedBlockPtr& block : dropped_blocks) {
    pool_.mark_rolled_back(*block);
    if (fence_.get_latest_id() != RecoveryId{} && fenced_blocks_.contains(block->block->get_key())) continue;
    exchange_.restore_batches(block);
  }
}

// The processes that sealed the other lanes may have ended before a restore, and this holder would forward their
// batches long after the chain has resumed. Those that still run send them again.
void OrderingService::handle_adopted_recovery() {
  if (!may_hold_submissions_()) return;
  for (uint32_t index = 0; index < holder_.peers.get_count(); ++index) {
    if (index != holder_.self_index) pool_.remove_lane(index);
  }
}

void OrderingService::handle_confirmed_recovery(bool is_missed) {
  holder_.request_update();
  if (!is_missed) {
    for (uint32_t index = 0; index < holder_.peers.get_count(); ++index) exchange_.resend_to(index);
    return;
  }
  exchange_.drop_batches();
  for (Height height = tree_.get_final_height() + 1; height <= tree_.get_tip().height; ++height) {
    fenced_blocks_.insert(tree_.get_key(height));
  }
}

void OrderingService::handle_finalized(const OrderedBlock& block) {
  pool_.mark_finalized(block);
  writer_.get_fork_meter().record_finalized(block);
  tree_.advance_root(block.block->descriptor.height);
}

void OrderingService::forget_batches(const std::vector<OrderedBlockPtr>& dropped_blocks) {
  for (const OrderedBlockPtr& block : dropped_blocks) pool_.mark_rolled_back(*block);
  for (uint32_t index = 0; index < holder_.peers.get_count(); ++index) pool_.remove_lane(index);
}

void OrderingService::reset_chain() {
  tree_ = BlockTree(context_.pipeline.get_key(context_.pipeline.get_finalized_height()));
  followed_head_ = {};
  missing_manifest_.reset();
  writer_.get_fork_meter() = {};
  if (view_) start_view(ActiveView(*view_));
}

void OrderingService::handle_connect(uint32_t peer_index) {
  custody_.forget_attestations(peer_index);
  releases_.forget_stored_height(peer_index);
  holder_.peers.send(peer_index, Channel::ordering,
                     encode_shared<OrderingMessage>(holder_.peers.get_status(holder_.self_index)));
  fence_.handle_connect(peer_index);
  resend_custody(peer_index);
  exchange_.resend_to(peer_index);
}

void OrderingService::resend_custody(uint32_t peer_index) {
  generation_guard_.send_pending_start(peer_index);
  custody_.resend_attestations(peer_index);
  for (const BlockKey& tip : find_certified_forks(tree_, custody_).tips) {
    holder_.peers.send(peer_index, Channel::ordering, encode_shared<OrderingMessage>(*custody_.find_certificate(tip)));
  }
}

Status OrderingService::handle_ordering_message(uint32_t sender_index, ByteSpan message) {
  auto decoded = decode<OrderingMessage>(message);
  PROOFLEDGER_RETURN_IF_ERROR(decoded);
  holder_.peers.record_message(sender_index, is_routine_message(*decoded));
  // A holder announces a new epoch on this channel before it signs anything in it.
  const bool is_same_epoch = holder_.peers.get_status(sender_index).epoch == holder_.get_epoch();
  Status status;
  std::visit(
      Overloaded{[&](HolderStatus& holder_status) { status = handle_status(sender_index, std::move(holder_status)); },
                 [&](BlockOrder& order) { status = handle_block_order(sender_index, std::move(order)); },
                 [&](ManifestRequest& request) { server_.handle_manifest_request(sender_index, request); },
                 [&](ManifestResponse& response) { status = fetcher_.handle_manifests(std::move(response)); },
                 [&](BlockRequest& request) { server_.handle_block_request(sender_index, std::move(request)); },
                 [&](HeightProbe& probe) { freshness_.handle_probe(sender_index, probe); },
                 [&](HeightReport& report) { status = freshness_.handle_report(sender_index, std::move(report)); },
                 [&](ReleaseGrant& grant) { releases_.handle_grant(sender_index, grant); },
                 [&](RecoveryStatus& recovery_status) { fence_.handle_status(sender_index, recovery_status); },
                 [&](SignedRecovery& recovery) { fence_.handle_recovery(sender_index, std::move(recovery)); },
                 [&](StartGeneration& operation) { generation_guard_.adopt_start(operation); },
                 [&](BlockMissing& missing) { fetcher_.handle_missing(sender_index, missing.block); },
                 [&](CustodyCertificate& certificate) {
                   if (is_same_epoch) status = custody_.handle_certificate(certificate);
                 },
                 [&](AttestationList& list) {
                   if (is_same_epoch) status = custody_.handle_attestations(sender_index, list);
                 }},
      *decoded);
  return status;
}

Status OrderingService::handle_status(uint32_t sender_index, HolderStatus status) {
  if (status.history.stored_ranges.size() > stored_range_count_max) {
    return make_error("status_invalid", "holder status has {} stored ranges, expected at most {}",
                      status.history.stored_ranges.size(), stored_range_count_max);
  }
  if (status.custody && status.epoch == holder_.get_epoch())
    PROOFLEDGER_RETURN_IF_ERROR(custody_.handle_certificate(*status.custody));
  if (status.head) announced_heads_[sender_index] = {status.view, *status.head};
  if (status.head || status.view != holder_.peers.get_status(sender_index).view) holder_.request_update();
  holder_.peers.set_status(sender_index, std::move(status));
  return {};
}

Status OrderingService::handle_block_order(uint32_t sender_index, BlockOrder order) {
  PROOFLEDGER_RETURN_IF_ERROR(validate_manifest(order.manifest));
  // The order can overtake the view certificate. Its manifest is then fetched when the view starts here.
  announced_heads_[sender_index] = {order.view, order.manifest.compute_key()};
  if (!view_ || order.view != view_->view || sender_index != view_->leader) return {};
  tree_.add_manifest(std::move(order.manifest));
  holder_.request_update();
  return {};
}

void OrderingService::update_tail_limit() {
  std::vector<uint32_t> thread_counts = holder_.chain->leader_candidates;
  std::ranges::transform(thread_counts, thread_counts.begin(),
                         [&](uint32_t index) { return holder_.peers.get_status(index).prover_thread_count; });
  context_.tail_size_max =
      compute_tail_size_max(context_.settings, holder_.chain->genesis.proof_profile, std::move(thread_counts));
}

void OrderingService::update_window(Height proven_height) {
  const Pipeline& pipeline = context_.pipeline;
  const Height released_height =
      std::clamp(releases_.get_released_height(), pipeline.get_finalized_height(), pipeline.get_executed_height());
  // Votes and grants take the same time for any number of transactions. Released blocks that are not finalized here are
  // a backlog.
  const uint64_t voting_count = pipeline.count_transactions(std::max(proven_height, released_height)) -
                                pipeline.count_transactions(released_height);
  const uint64_t pooled_count = pool_.get_transaction_count() + lane_.get_unsealed_count();
  AdmissionWindow::Sample sample{.backlog = {executed_transaction_count_ + pooled_count,
                                             pooled_count + pipeline.count_transactions() - voting_count},
                                 .link_delay = delay_meter_.get_usual_round_trip() / 2,
                                 .appended_count = lane_.get_appended_count(),
                                 .lane_pooled_count = get_lane_backlog(),
                                 .pooled_count = pooled_count,
                                 .lane_count = holder_.peers.get_count()};
  for (uint32_t index = 0; index < holder_.peers.get_count(); ++index) {
    sample.prover_thread_count += holder_.peers.get_status(index).prover_thread_count;
  }
  window_.add_sample(holder_.get_time(), sample);
}

size_t OrderingService::get_lane_backlog() const {
  return pool_.get_transaction_count(holder_.self_index) + lane_.get_unsealed_count();
}

size_t OrderingService::get_window_capacity(bool is_light) const {
  const uint64_t limit = window_.get_appended_limit(is_light);
  return limit - std::min(limit, lane_.get_appended_count());
}

size_t OrderingService::get_lane_capacity() const {
  const uint64_t limit = std::min<uint64_t>(lane_backlog_max_, context_.get_tail_capacity());
  return limit - std::min<uint64_t>(limit, get_lane_backlog());
}

}  // namespace proofledger
