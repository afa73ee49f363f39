#include "producer/producer_node.hpp"

#include "execution/skipped_change.hpp"
#include "ingress/ingress.hpp"
#include "producer/state_loader.hpp"

namespace proofledger {
namespace {

constexpr Duration tick_interval = 20ms;
/// For this long after a start, a member without a link may still be connecting.
constexpr Duration startup_timeout = 10s;
/// One update executes and finalizes about this many transactions each before other events get their turn.
constexpr uint64_t update_transaction_count_max = 32768;
/// Bounds the memory of a producer that replays final blocks faster than it can commit or index them.
constexpr uint64_t replay_transaction_count_max = 500'000;
/// A producer that is farther behind finality than this many blocks sends its clients elsewhere.
constexpr Height finality_lag_max = 100;
/// A producer whose last final header is farther below the highest certified block is still fetching headers.
constexpr Height header_lag_max = 512;

}  // namespace

ProducerNode::ProducerNode(const Runtime& runtime, const ChainContext& chain, ProducerOptions options,
                           RecoveredState state)
    : options_(std::move(options)),
      key_(options_.key_seed),
      epochs_(std::move(state.epochs)),
      header_store_(std::move(state.header_store)),
      block_store_(std::move(state.block_store)),
      outcome_index_(state.outcome_index),
      peers_(runtime, epochs_->get_chain()->get_member_count(NodeRole::producer), options_.producer_index),
      holder_{runtime, epochs_->get_chain(), options_.producer_index, key_, peers_, [this] { request_update(); }},
      costs_(chain.genesis.proof_profile, options_.producer.segment_size, options_.producer.merge_arity),
      pipeline_(runtime.scheduler, std::move(state.ledger),
                std::bind_front(&ProducerNode::handle_committed_block, this)),
      ordering_({.context = holder_,
                 .settings = options_.producer,
                 .block_store = *block_store_,
                 .pipeline = pipeline_,
                 .evidence_directory = options_.data_directory / "evidence",
                 .header_store = *header_store_,
                 .final_height = header_store_->get_last_header().height,
                 .stage_timer = stage_timer_,
                 .leader_timeout = options_.consensus.leader_timeout,
                 .removes_needed_copies = std::bind_front(&ProducerNode::removes_needed_copies, this),
                 .consensus_directory = options_.data_directory / "consensus",
                 .epochs = *epochs_,
                 .may_hold_submissions = [this] { return catch_up_height_.has_value(); }}),
      final_headers_(holder_, *header_store_, *block_store_, pipeline_, ordering_.get_tree()),
      conflicts_({.context = holder_,
                  .epochs = *epochs_,
                  .header_store = *header_store_,
                  .pipeline = pipeline_,
                  .path = options_.data_directory / "evidence" / "conflicting-finality"}),
      proving_({.context = holder_,
                .costs = costs_,
                .verifier = verifier_,
                .pipeline = pipeline_,
                .custody = ordering_.get_custody(),
                .on_invalid_signature =
                    [this](OrderedBlockPtr block, const ProofRange& range) {
                      ordering_.get_exchange().report_invalid_batches(std::move(block), range.begin, range.end);
                    }}),
      clients_(create_client_service(
          {.runtime = runtime,
           .chain = chain,
           .settings = options_.ingress,
           .header_store = *header_store_,
           .block_store = *block_store_,
           .outcome_index = state.outcome_index,
           .host = *this,
           .data_directory = options_.data_directory,
           .fetch_remote_reads = options_.producer.unsharded_block_count == 0
                                     ? FetchRemoteReads()
                                     : std::bind_front(&RecoveryService::fetch_remote_reads, &recovery_)})),
      snapshots_({.runtime = runtime,
                  .pipeline = pipeline_,
                  .header_store = *header_store_,
                  .clients = *clients_,
                  .directory = get_snapshot_directory(options_),
                  .interval_transactions = options_.producer.snapshot_interval_transactions,
                  .id_flush_limits = {uint64_t{options_.producer.id_buffer_mib} << 20},
                  .holder_index = options_.producer_index,
                  .holder_count = peers_.get_count(),
                  .get_durable_height = [this] { return ordering_.get_tree().get_durable_height(); },
                  .get_indexed_height = [this] { return outcome_index_.get_indexed_height(); }}),
      recovery_({.context = {.holder = holder_,
                             .host = *this,
                             .epochs = *epochs_,
                             .pipeline = pipeline_,
                             .header_store = *header_store_,
                             .block_store = *block_store_,
                             .outcome_index = outcome_index_,
                             .snapshot_directory = get_snapshot_directory(options_),
                             .genesis_accounts_path = options_.genesis_accounts_path,
                             .shards = {holder_.chain->membership, options_.producer.block_segment_height_count}},
                 .fetcher = ordering_.get_fetcher(),
                 .snapshot_sync_transactions_min = options_.producer.snapshot_sync_transactions_min,
                 .scrub_interval = options_.producer.scrub_interval,
                 .custody_check_interval = options_.producer.custody_check_interval,
                 .retention = {options_.producer.retention_block_count, options_.producer.retention_archive_count,
                               options_.producer.block_segment_height_count},
                 .unsharded_block_count = options_.producer.unsharded_block_count}),
      consensus_(ProducerConsensus::create({.runtime = runtime,
                                            .handover_store = *epochs_,
                                            .settings = options_.consensus,
                                            .producer_index = options_.producer_index,
                                            .identity_key = key_,
                                            .header_store = *header_store_,
                                            .directory = options_.data_directory / "consensus",
                                            .host = *this})),
      pending_height_(pipeline_.get_finalized_height()) {
  ordering_.get_server().set_read_failure_handler([this](Height height) { recovery_.check_block(height); });
  broadcast_status();
  runtime.scheduler.schedule(0s, [this] { connect_peers(); });
  runtime.scheduler.schedule_periodic(tick_interval, [this] { handle_tick(); });
  runtime.scheduler.schedule(startup_timeout, [this] { is_starting_ = false; });
  runtime.scheduler.schedule_periodic(holder_status_interval, [this] {
    if (is_starting_ && is_ready() && has_all_links()) is_starting_ = false;
    broadcast_status();
    if (has_all_final_blocks()) ordering_.restore_forks();
    conflicts_.check_deferred_proofs();
  });
}

void ProducerNode::connect_peers() const {
  const Membership& membership = holder_.chain->membership;
  for (uint32_t index = 0; index < membership.producers.size(); ++index) {
    if (index != holder_.self_index) holder_.runtime.transport.connect(make_producer_id(index));
  }
  if (membership.producers[holder_.self_index].is_archive) return;
  for (uint32_t index = 0; index < membership.provers.size(); ++index) {
    holder_.runtime.transport.connect(make_prover_id(index));
  }
}

void ProducerNode::on_connected(NodeId peer) {
  if (peer.role == NodeRole::client) return clients_->on_connected(peer);
  if (peer.role == NodeRole::producer) {
    peers_.set_connected(peer.index, true);
    ordering_.handle_connect(peer.index);
    proving_.handle_connect(peer);
  }
  consensus_->on_connected(peer);
}

void ProducerNode::on_disconnected(NodeId peer) {
  if (peer.role == NodeRole::client) clients_->on_disconnected(peer);
  if (peer.role == NodeRole::producer) peers_.set_connected(peer.index, false);
  if (peer.role == NodeRole::producer || peer.role == NodeRole::prover) proving_.handle_disconnect(peer);
  consensus_->on_disconnected(peer);
}

Status ProducerNode::on_message(NodeId peer, Channel channel, ByteSpan message) {
  const bool is_producer = peer.role == NodeRole::producer;
  if (channel == Channel::client && peer.role == NodeRole::client) return clients_->on_message(peer, channel, message);
  if (channel == Channel::membership || channel == Channel::consensus) {
    return consensus_->on_message(peer, channel, message);
  }
  if (channel == Channel::proving && (is_producer || peer.role == NodeRole::prover)) {
    return proving_.handle_message(peer, message);
  }
  if (channel == Channel::ordering && is_producer) return handle_ordering_message(peer, message);
  if (channel == Channel::snapshot && is_producer) return recovery_.handle_message(peer.index, message);
  if (channel == Channel::bulk && is_producer) {
    ordering_.get_exchange().handle_message(peer.index, message);
    return {};
  }
  return make_error("channel_not_allowed", "a {} may not use channel {}", get_role_name(peer.role),
                    static_cast<int>(channel));
}

Status ProducerNode::handle_ordering_message(NodeId peer, ByteSpan message) {
  const Epoch previous_epoch = peers_.get_status(peer.index).epoch;
  PROOFLEDGER_RETURN_IF_ERROR(ordering_.handle_ordering_message(peer.index, message));
  if (previous_epoch < holder_.get_epoch() && peers_.get_status(peer.index).epoch == holder_.get_epoch()) {
    ordering_.resend_custody(peer.index);
    proving_.handle_connect(peer);
  }
  return {};
}

void ProducerNode::handle_committed_block(const BlockHeader& header) {
  if (header.height > final_headers_.get_final_height()) consensus_->add_executed_header(header);
  if (const ExecutedBlock& executed = *pipeline_.get_block(header.height).executed; executed.change_index) {
    const Transaction& transaction = executed.block->transactions[*executed.change_index];
    consensus_->add_membership_delta(header, find_membership_change(transaction)->delta);
  }
  request_update();
}

void ProducerNode::on_epoch_started(std::shared_ptr<const ChainContext> chain) {
  const std::shared_ptr<const ChainContext> previous = std::exchange(holder_.chain, std::move(chain));
  peers_.set_count(holder_.chain->get_member_count(NodeRole::producer));
  verifier_.start_epoch(holder_.chain);
  ordered_height_ = certified_height_ = holder_.chain->base_header.height;
  proposed_height_.reset();
  is_leading_ = false;
  ordering_.start_epoch(*previous);
  proving_.start_epoch();
  recovery_.start_epoch();
  broadcast_status();
  connect_peers();
  request_update();
}

void ProducerNode::on_view_started(const ActiveView& view) {
  ordered_height_ = certified_height_ = view.base.height;
  proposed_height_.reset();
  is_leading_ = false;
  ordering_.start_view(view);
  proving_.start_view(view.view, view.leader);
  broadcast_status();
  request_update();
}

void ProducerNode::on_block_certified(const Vote& vote) {
  certified_height_ = get_commit_tip(vote).height;
  ordered_height_ = vote.tip.height;
  request_update();
}

void ProducerNode::on_proposal_sent(const Vote& vote) {
  proving_.get_extensions().add_order_height(vote.tip.height);
  if (!std::exchange(proposed_height_, vote.justify_tip.height)) request_update();
}

void ProducerNode::set_inherited_tips(std::vector<BlockKey> tips) {
  ordering_.set_inherited_tips(std::move(tips));
  request_update();
}

void ProducerNode::set_locked_blocks(std::vector<BlockKey> blocks) {
  ordering_.set_locked_blocks(std::move(blocks));
  request_update();
}

bool ProducerNode::has_intact_chain(BlockKey tip, Height base_height) const {
  while (tip.height > base_height) {
    const Result<OrderedBlockPtr> block = block_store_->read_block(tip);
    if (!block) return false;
    tip = (*block)->get_manifest().get_parent_key();
  }
  return true;
}

bool ProducerNode::is_selecting_tail() const {
  return ordering_.get_leader() && ordering_.get_leader()->is_awaiting_reports();
}

bool ProducerNode::is_proving_inherited_blocks() const {
  // A leader starts no lease or merge before it has selected its tail.
  if (proposed_height_ && !is_leading_) return true;
  Height height = ordering_.get_inherited_height();
  // A faulty leader can order blocks above the last one of the epoch.
  if (ordering_.get_context().is_epoch_ending()) height = std::min(height, pipeline_.get_executed_height());
  return height != 0 && (std::min(proving_.get_proven_height(), pipeline_.get_committed_height()) < height ||
                         proving_.get_extensions().is_merging());
}

void ProducerNode::on_challenge_joined() {
  is_challenge_joined_ = true;
  request_update();
}

uint64_t ProducerNode::adopt_generation_start(const StartGeneration& operation) {
  ordering_.get_generation_guard().adopt_start(operation);
  return ordering_.get_generation_guard().get_durable_number();
}

HolderInventory ProducerNode::collect_inventory(Height final_height) {
  finish_running_block();
  // The recovery may drop the tail, with the accounts that it opens.
  const Height height = pipeline_.get_finalized_height();
  const bool has_tail = pipeline_.get_executed_height() > height;
  return {.account_count = has_tail ? pipeline_.get_block(height + 1).executed->results.initial_account_count
                                    : pipeline_.get_executor().get_account_count(),
          .finalized_generation = pipeline_.get_executor().get_finalized_registry().get_generation(),
          .pending_start = ordering_.get_generation_guard().find_pending_start(),
          .stored_blocks = block_scanner_.list_stored_blocks(final_height)};
}

void ProducerNode::on_finalized(const FinalityProof& proof) {
  final_headers_.handle_finalized(proof);
  ordering_.get_releases().handle_finalized(proof);
  request_update();
}

void ProducerNode::on_challenge_covered(Height height) {
  catch_up_height_ = height;
  request_update();
}

std::optional<ChainExtension> ProducerNode::find_extension(const BlockReference& parent,
                                                           const std::optional<BlockKey>& order_tip) {
  // Before the tail is selected, the chain may be a fork that conflicts with the validators' locks.
  if (!is_leading_) return std::nullopt;
  return proving_.find_extension(parent, order_tip);
}

std::vector<BlockDescriptor> ProducerNode::list_ordered_blocks(const BlockKey& parent, Height height_min) const {
  if (!is_leading_) return {};
  return ordering_.get_leader()->list_ordered_blocks(parent, height_min,
                                                     {proving_.get_proven_height(), ordered_height_});
}

void ProducerNode::cut_block() {
  if (is_leading_ && pipeline_.has_state() && has_all_final_blocks() && ordering_.get_leader()->cut_block())
    request_update();
}

bool ProducerNode::has_caught_up() const {
  // A snapshot, or the replay after a start, can lead above the released height.
  if (pipeline_.get_finalized_height() > ordering_.get_releases().get_released_height()) return false;
  // Kept blocks may be missing from the state, and clients would sign for the previous generation.
  if (ordering_.get_generation_guard().is_pending()) return false;
  return !is_draining_ && has_current_state() && !is_replaying();
}

Height ProducerNode::get_finalizable_height() const {
  const ReleaseTracker& releases = ordering_.get_releases();
  const Height height = pipeline_.get_finalized_height();
  if (height != releases.get_released_height()) return height;
  return std::min(releases.get_releasable_height(), pipeline_.get_committed_height());
}

bool ProducerNode::is_replaying() const {
  return get_finalizable_height() + finality_lag_max < final_headers_.get_final_height();
}

void ProducerNode::append_to_lane(std::vector<Transaction> transactions) {
  stage_timer_.record_admitted(transactions.size());
  ordering_.get_lane().append(transactions);
}

void ProducerNode::prove_account(AccountId account_id, Nonce first_nonce, std::function<void(AccountProof)> on_done) {
  pipeline_.prove_finalized_account(account_id, first_nonce, std::move(on_done));
}

bool ProducerNode::has_current_state() const {
  return pipeline_.has_state() && !pipeline_.get_id_store()->has_failed() && catch_up_height_ &&
         pipeline_.get_finalized_height() >= *catch_up_height_ && has_executed_initial_tail_;
}

std::optional<Height> ProducerNode::find_final_height() const {
  const Height final_height = final_headers_.get_final_height();
  return final_height + header_lag_max >= certified_height_ ? std::optional(final_height) : std::nullopt;
}

void ProducerNode::load_snapshot(const BlockHeader& header, std::function<void(const Status&)> on_done) {
  const auto status = std::make_shared<Status>();
  const auto load = [this, header, status] {
    auto state = load_stored_snapshot(holder_.runtime, *epochs_, options_, header, PageCheck::all_pages);
    if (state) return state;
    *status = tl::unexpected(state.error());
    holder_.runtime.logger.warn("rejecting the snapshot of height {}: {}", header.height, state.error().message);
    return load_ledger_state(holder_.runtime, *epochs_, options_, *header_store_, PageCheck::all_pages);
  };
  replace_state(load, [status, on_done = std::move(on_done)] { on_done(*status); });
}

void ProducerNode::reload_state(Callback on_done) {
  // Clients may have seen the dropped state.
  if (catch_up_height_) catch_up_height_ = std::max(*catch_up_height_, pipeline_.get_finalized_height());
  replace_state(
      [this] { return load_ledger_state(holder_.runtime, *epochs_, options_, *header_store_, PageCheck::all_pages); },
      std::move(on_done));
}

void ProducerNode::replace_state(std::function<Result<LedgerState>()> load, Callback on_done) {
  ordering_.forget_batches(pipeline_.roll_back(pipeline_.get_finalized_height()));
  report_rollback();
  const auto load_or_throw = [load = std::move(load)] {
    Result<LedgerState> state = load();
    if (!state) throw IoError(state.error().message);
    return std::move(*state);
  };
  const auto resume = [this, on_done = std::move(on_done)] {
    holder_.runtime.logger.info("continuing from height {}", pipeline_.get_finalized_height());
    pending_height_ = pipeline_.get_finalized_height();
    report_rollback();
    final_headers_.clear_window();
    ordering_.reset_chain();
    is_leading_ = false;
    if (const auto& view = ordering_.get_view()) proving_.start_view(view->view, view->leader);
    on_done();
    request_update();
  };
  pipeline_.replace_state(Executor::create(*holder_.chain, pipeline_.get_finalized_height()), load_or_throw, resume);
}

bool ProducerNode::has_all_final_blocks() const {
  return ordering_.get_tree().get_final_height() == final_headers_.get_final_height();
}

bool ProducerNode::can_attest() const {
  return catch_up_height_ || is_challenge_joined_;
}

void ProducerNode::request_update() {
  if (std::exchange(is_update_scheduled_, true)) return;
  holder_.runtime.scheduler.schedule(0s, [this] {
    is_update_scheduled_ = false;
    update();
  });
}

void ProducerNode::update() {
  if (pipeline_.is_replacing_state()) return;
  if (!pipeline_.has_state()) return recovery_.update();
  final_headers_.update();
  if (has_all_final_blocks()) ordering_.update_tip();
  roll_back_to_chain();
  // After a power loss on all nodes, the headers up to the epoch's base may have to be computed again. Their blocks are
  // executed like certified ones, but belong to an earlier epoch, so nothing is proven or ordered until they are final.
  const bool has_epoch_base = ordering_.get_tree().get_final_height() >= holder_.chain->base_header.height;
  if (has_epoch_base && ordering_.is_leading() && !std::exchange(is_leading_, true)) {
    broadcast_status();
    proving_.start_leading();
    consensus_->notify_extension_available();
  }
  consensus_->notify_finality_synced();
  finalize_blocks();
  recovery_.update();
  if (can_attest()) ordering_.get_custody().start_attesting();
  ordering_.get_fetcher().set_throttled(recovery_.needs_bandwidth());
  ordering_.update_data();
  execute_blocks();
  revert_skipped_change();
  if (has_epoch_base && has_all_final_blocks() && ordering_.order_block()) execute_blocks();
  const Height inherited_height = ordering_.get_inherited_height();
  proving_.get_extensions().set_inherited_range(proposed_height_.value_or(inherited_height), inherited_height);
  // Proving requests its witnesses before any block is committed, so that the state tree only moves forward.
  proving_.update();
  pipeline_.commit_through(
      std::max({proving_.get_commit_target(), certified_height_, final_headers_.get_final_height()}));
  report_pending_blocks();
  track_initial_tail();
  ordering_.update_window(std::min(proving_.get_proven_height(), pending_height_));
  if (catch_up_height_) {
    ordering_.get_freshness().set_heights({pipeline_.get_finalized_height(),
                                           std::max(*catch_up_height_, final_headers_.get_final_height()),
                                           get_finalizable_height()});
  }
  stage_timer_.record_heights(
      {.available = pending_height_, .proven = proving_.get_proven_height(), .certified = ordered_height_});

  const std::tuple proposable(ordering_.get_tree().get_tip(),
                              std::min(proving_.get_proven_height(), pipeline_.get_committed_height()),
                              pending_height_);
  if (std::exchange(proposable_blocks_, proposable) != proposable) consensus_->notify_extension_available();
}

void ProducerNode::handle_tick() {
  peers_.update_silence(tick_interval);
  ordering_.get_fence().update_links();
  proving_.handle_tick();
  ordering_.update_tail_limit();
  update();
  monitor_leader();
  monitor_degradation();
}

void ProducerNode::monitor_leader() {
  // A producer that is catching up cannot tell whose fault a stall is.
  if (!pipeline_.has_state() || is_replaying()) return;
  if (const auto reason = ordering_.find_leader_stall(proving_.find_unleased_height())) {
    consensus_->suspect_leader(*reason);
  } else if (!is_leading_ && proving_.is_leader_stalling()) {
    consensus_->suspect_leader("it does not have the oldest block proven");
  }
}

void ProducerNode::monitor_degradation() {
  ordering_.get_delay_meter().update(final_headers_.get_final_height());
  const bool was_degraded = degradation_.is_degraded();
  degradation_.update();
  if (degradation_.is_degraded() && !was_degraded) clients_->refuse_open_submissions();
  LeaderPreference preference = degradation_.get_preference();
  for (const uint32_t index : ordering_.list_withholders()) {
    if (std::ranges::count(preference.skipped_indexes, index) == 0) preference.skipped_indexes.push_back(index);
  }
  consensus_->set_leader_preference(std::move(preference));
}

void ProducerNode::roll_back_to_chain() {
  Height height = pipeline_.get_executed_height();
  while (!ordering_.get_tree().is_on_chain(pipeline_.get_key(height))) --height;
  if (const OrderedBlockPtr& running = pipeline_.get_running_block();
      running && !ordering_.get_tree().is_on_chain(running->block->get_key())) {
    pipeline_.roll_back(pipeline_.get_executed_height());
    report_rollback();
  }
  if (height == pipeline_.get_executed_height()) return;
  holder_.runtime.logger.info("dropping the unfinalized blocks {} to {}", height + 1, pipeline_.get_executed_height());
  rolled_back_block_count_ += pipeline_.get_executed_height() - height;
  ordering_.handle_rollback(pipeline_.roll_back(height));
  report_rollback();
}

void ProducerNode::revert_skipped_change() {
  const std::optional<ActiveView>& view = ordering_.get_view();
  for (const Height height : pipeline_.get_ambiguous_heights()) {
    const bool is_certified = view && height > holder_.chain->base_header.height && height <= view->base.height &&
                              ordering_.get_tree().is_on_chain({view->base.height, view->base.ordering_id});
    const TailBlock block = pipeline_.get_block(height);
    if (!is_change_skipped(block, final_headers_.find_header(height), is_certified ? &view->base : nullptr)) continue;
    holder_.runtime.logger.info("executing block {} again, because its certified header skips its membership change",
                                height);
    ordering_.handle_rollback(pipeline_.roll_back(height - 1));
    report_rollback();
    ordering_.handle_executed(*block.ordered);
    pipeline_.execute_block(block.ordered, block.executed->membership->hash);
    return request_update();
  }
}

void ProducerNode::report_rollback() {
  const Height height = pipeline_.get_executed_height();
  proving_.handle_rollback();
  pending_height_ = std::min(pending_height_, height);
  clients_->on_rolled_back(height);
}

uint64_t ProducerNode::get_tail_limit(Height height) const {
  if (height <= final_headers_.get_final_height()) return replay_transaction_count_max;
  // After a power loss on all nodes, blocks that were final are merely certified until their headers are computed
  // again.
  if (height <= std::max(certified_height_, ordering_.get_inherited_height())) return UINT64_MAX;
  // This limit holds even if the leader ignores it. An honest one exceeds its own by one batch.
  return ordering_.get_context().tail_size_max + block_transaction_count_max;
}

void ProducerNode::execute_blocks() {
  const BlockTree& tree = ordering_.get_tree();
  if (pipeline_.get_running_block()) {
    // Reads pause the running block, so a busy protocol thread could starve it. It takes over once the next one waits.
    const Height next_height = pipeline_.get_executed_height() + 2;
    const BlockTree::Entry* next =
        next_height <= tree.get_tip().height ? tree.find_entry(tree.get_key(next_height)) : nullptr;
    if (next == nullptr || !next->data) return;
    finish_running_block();
  }
  const uint64_t initial_count = pipeline_.count_transactions();
  for (Height height = pipeline_.get_executed_height() + 1; height <= tree.get_tip().height; ++height) {
    const BlockTree::Entry* entry = tree.find_entry(tree.get_key(height));
    if (entry == nullptr || !entry->data || ordering_.get_context().is_epoch_ending()) return;
    if (pipeline_.get_memory_weight() >= get_tail_limit(height)) return;
    if (pipeline_.count_transactions() - initial_count >= update_transaction_count_max) return request_update();
    if (!pipeline_.prefetch_ids(*entry->data, [this] { request_update(); })) return;
    stage_timer_.record_executed(*entry->data);
    if (entry->data->weight >= options_.producer.concurrent_block_size_min &&
        entry->data->governance_change_count == 0) {
      return pipeline_.start_block(entry->data, [this] {
        finish_running_block();
        update();
      });
    }
    ordering_.handle_executed(*entry->data);
    pipeline_.execute_block(entry->data);
    // The fetcher's window and the leader's next block follow the executed height.
    request_update();
  }
}

void ProducerNode::finish_running_block() {
  if (!pipeline_.get_running_block()) return;
  ordering_.handle_executed(*pipeline_.get_running_block());
  pipeline_.finish_block();
  request_update();
}

// Clients resend what they had submitted to the previous process. Before the tail is executed, those nonces look
// unused, and the transactions would be ordered and proven again.
void ProducerNode::track_initial_tail() {
  if (has_executed_initial_tail_) return;
  if (const auto head = ordering_.find_head()) initial_tail_height_ = std::min(initial_tail_height_, head->height);
  has_executed_initial_tail_ = pipeline_.get_executed_height() >= initial_tail_height_;
}

void ProducerNode::report_pending_blocks() {
  const Height last_height = std::min(ordering_.get_custody().get_available_height(), pipeline_.get_executed_height());
  while (pending_height_ < last_height) clients_->on_block_pending(pipeline_.get_block(++pending_height_).executed);
}

void ProducerNode::finalize_blocks() {
  const Height last_height = std::min(pipeline_.get_committed_height(), ordering_.get_tree().get_durable_height());
  // Receipts need no index, so they wait for it only when its backlog takes as much memory as a full tail.
  const uint64_t index_backlog_max =
      std::max(replay_transaction_count_max, has_current_state() ? compute_tail_size_max(options_.producer) : 0);
  const uint64_t initial_count = finalized_transaction_count_;
  while (const BlockHeader* next = final_headers_.peek_header()) {
    if (next->height > last_height || clients_->get_index_backlog() > index_backlog_max) return;
    if (catch_up_height_ && next->height > ordering_.get_releases().get_released_height()) return;
    if (finalized_transaction_count_ - initial_count >= update_transaction_count_max) return request_update();
    // Until the hand-over is stored, a restart must execute this block again to find its delta.
    if (ordering_.get_context().awaits_next_epoch(*pipeline_.get_block(next->height).executed)) return;
    const BlockHeader header = *next;
    final_headers_.pop_header();
    const TailBlock block = pipeline_.finalize_block(header);
    ordering_.handle_finalized(*block.ordered);
    pending_height_ = std::max(pending_height_, header.height);
    finalized_transaction_count_ += header.transaction_count;
    finality_time_ = holder_.get_time();
    stage_timer_.record_finalized(header.height);
    clients_->on_block_finalized(block.committed);
    recovery_.handle_finalized(block.committed);
    if (!recovery_.is_syncing()) snapshots_.handle_finalized_block(header);
  }
}

// Until it stops, the producer still orders, attests and forwards votes, so the view change interrupts only voting.
void ProducerNode::start_draining() {
  is_draining_ = true;
  consensus_->start_draining();
  broadcast_status();
}

bool ProducerNode::is_drained() const {
  const auto is_serving = std::bind_front(&PeerTable::is_serving, &peers_);
  if (std::ranges::none_of(holder_.chain->leader_candidates, is_serving)) return true;
  const bool leads_view = ordering_.get_view() && ordering_.get_view()->leader == holder_.self_index;
  return !leads_view && !proving_.has_leases() && !clients_->has_open_submissions();
}

void ProducerNode::broadcast_status() {
  // A producer that replays old blocks can build no witness for new ones, so its provers would be idle.
  const bool is_draining = is_draining_ || degradation_.is_degraded() || is_replaying();
  ordering_.broadcast_status({.prover_thread_count = is_draining ? 0 : proving_.count_preferred_threads(),
                              .snapshot_height = recovery_.get_served_height(),
                              .indexed_height = outcome_index_.get_indexed_height(),
                              .index_gap = recovery_.get_index_gap(),
                              .pruned_height = header_store_->get_pruned_height(),
                              .history = recovery_.get_history_claim(),
                              .is_draining = is_draining,
                              .is_ready = is_ready(),
                              .absent_prover_indexes = proving_.list_absent_provers()});
}

}  // namespace proofledger
