#include "producer/producer_node.hpp"

#include "availability/quorum_continuity.hpp"

namespace proofledger {
namespace {

constexpr Duration tick_interval = 20ms;
/// For this long after a start, a member without a link may still be connecting.
constexpr Duration startup_timeout = 10s;

}  // namespace

ProducerNode::ProducerNode(const Runtime& runtime, const ChainContext& chain, ProducerOptions options,
                           ReplicaStores stores, LedgerState state)
    : options_(std::move(options)),
      key_(options_.key_seed),
      stores_(std::move(stores)),
      peers_(runtime, stores_.epochs->get_chain()->get_member_count(NodeRole::producer), options_.producer_index),
      context_{runtime, stores_.epochs->get_chain(), options_.producer_index, key_,
               peers_,  [this] { request_update(); }},
      costs_(chain.genesis.proof_profile, options_.producer.segment_size, options_.producer.merge_arity),
      replica_(context_, options_, stores_, std::move(state), *this),
      sequencer_({.context = context_,
                  .settings = options_.producer,
                  .replica = replica_,
                  .holder = holder_,
                  .evidence_directory = options_.data_directory / "evidence",
                  .stage_timer = stage_timer_,
                  .leader_timeout = options_.consensus.leader_timeout,
                  .removes_needed_copies = std::bind_front(&ProducerNode::removes_needed_copies, this),
                  .consensus_directory = options_.data_directory / "consensus"}),
      proving_({.context = context_,
                .costs = costs_,
                .verifier = verifier_,
                .pipeline = pipeline_,
                .custody = holder_.get_custody(),
                .on_invalid_signature =
                    [this](OrderedBlockPtr block, const ProofRange& range) {
                      sequencer_.get_exchange().report_invalid_batches(std::move(block), range.begin, range.end);
                    }}),
      queries_({.context = context_,
                .genesis_chain = chain,
                .options = options_,
                .replica = replica_,
                .guard = *this,
                .sink = sequencer_,
                .repair_block = [this](Height height) { recovery_.check_block(height); },
                .fetch_remote_reads = select_remote_reader()}),
      storage_({.context = context_,
                .options = options_,
                .replica = replica_,
                .clients = queries_.get_clients(),
                .get_certified_height = [this] { return certified_height_; },
                .get_round_trip = [this] { return sequencer_.get_delay_meter().get_usual_round_trip(); },
                .find_pending_lock_height =
                    [this] {
                      const auto pending = sequencer_.get_generation_guard().find_pending_start();
                      return pending ? std::optional(pending->start.generation.lock_height) : std::nullopt;
                    }}),
      replica_feed_(
          {.recovery = recovery_.get_context(),
           .tree = replica_.get_tree(),
           .freshness = holder_.get_freshness(),
           .find_grant = [this](NodeId client) { return queries_.get_clients().find_grant(client); },
           .is_current = [this] { return replica_.has_caught_up() && !sequencer_.get_generation_guard().is_pending(); },
           .repair_block = [this](Height height) { recovery_.check_block(height); },
           .import_host = make_import_host()}),
      consensus_(ProducerConsensus::create({.runtime = runtime,
                                            .handover_store = *stores_.epochs,
                                            .settings = options_.consensus,
                                            .producer_index = options_.producer_index,
                                            .identity_key = key_,
                                            .header_store = *stores_.header_store,
                                            .directory = options_.data_directory / "consensus",
                                            .host = *this,
                                            .first_process_epoch = options_.first_process_epoch})) {
  holder_.get_server().set_read_failure_handler([this](Height height) { recovery_.check_block(height); });
  broadcast_status();
  runtime.scheduler.schedule(0s, [this] { connect_peers(); });
  runtime.scheduler.schedule_periodic(tick_interval, [this] { handle_tick(); });
  runtime.scheduler.schedule(startup_timeout, [this] { is_starting_ = false; });
  runtime.scheduler.schedule_periodic(holder_status_interval, [this] {
    if (is_starting_ && queries_.is_ready() && has_all_links()) is_starting_ = false;
    broadcast_status();
    if (replica_.has_all_final_blocks()) holder_.restore_forks();
    queries_.check_reported_conflicts();
  });
}

FetchRemoteReads ProducerNode::select_remote_reader() {
  if (options_.producer.unsharded_block_count == 0 && options_.object_stores.empty()) return {};
  return [this](RemoteReadsPtr reads, Callback on_done) {
    storage_.fetch_remote_reads(std::move(reads), std::move(on_done));
  };
}

void ProducerNode::request_update() {
  if (std::exchange(is_update_scheduled_, true)) return;
  context_.runtime.scheduler.schedule(0s, [this] {
    is_update_scheduled_ = false;
    update();
  });
}

void ProducerNode::update() {
  if (pipeline_.is_replacing_state()) return;
  if (!pipeline_.has_state()) return recovery_.update();
  replica_feed_.get_importer().update();
  replica_.get_final_headers().update();
  if (replica_.has_all_final_blocks()) sequencer_.update_tip();
  replica_.roll_back_to_chain();
  proving_.set_final_height(replica_.get_final_height());
  // After a power loss on all nodes, the headers up to the epoch's base may have to be computed again. Their blocks are
  // executed like certified ones, but belong to an earlier epoch, so nothing is proven or ordered until they are final.
  const bool has_epoch_base = replica_.get_tree().get_final_height() >= context_.chain->base_header.height;
  if (has_epoch_base && sequencer_.is_leading() && !std::exchange(is_leading_, true)) {
    broadcast_status();
    proving_.start_leading();
    consensus_->notify_extension_available();
  }
  consensus_->notify_finality_synced();
  replica_.finalize_blocks();
  recovery_.update();
  if (holder_.can_attest()) holder_.get_custody().start_attesting();
  replica_.get_fetcher().set_throttled(recovery_.needs_bandwidth());
  sequencer_.update_data();
  replica_.execute_blocks();
  const std::optional<ActiveView>& view = sequencer_.get_view();
  replica_.revert_skipped_change(view ? &view->base : nullptr);
  replica_.commit_final_blocks();
  if (has_epoch_base && replica_.has_all_final_blocks() && sequencer_.order_block()) replica_.execute_blocks();
  const Height inherited_height = sequencer_.get_inherited_height();
  proving_.get_extensions().set_inherited_range(proposed_height_.value_or(inherited_height), inherited_height);
  // Proving requests its witnesses before any block is committed, so that the state tree only moves forward.
  proving_.update();
  replica_.commit_through(std::max({proving_.get_commit_target(), certified_height_, replica_.get_final_height()}));
  queries_.report_pending_blocks(holder_.get_custody().get_available_height());
  const std::optional<BlockKey> head = sequencer_.find_head();
  replica_.track_initial_tail(head ? std::optional(head->height) : std::nullopt);
  const Height pending_height = queries_.get_pending_height();
  sequencer_.update_credits(pending_height, proving_.get_proven_height(), proving_.find_announced_height());
  commit_timer_.update(pipeline_, context_.get_time());
  holder_.update_freshness(sequencer_.get_generation_guard().is_pending());
  stage_timer_.record_heights(
      {.available = pending_height, .proven = proving_.get_proven_height(), .certified = ordered_height_});

  const std::tuple proposable(replica_.get_tree().get_tip(),
                              std::min(proving_.get_proven_height(), pipeline_.get_committed_height()), pending_height);
  if (std::exchange(proposable_blocks_, proposable) != proposable) consensus_->notify_extension_available();
}

void ProducerNode::handle_tick() {
  peers_.update_silence(tick_interval);
  sequencer_.get_fence().update_links();
  proving_.handle_tick();
  sequencer_.update_tail_limit();
  update();
  monitor_leader();
  monitor_degradation();
}

void ProducerNode::monitor_leader() {
  // A producer that is catching up cannot tell whose fault a stall is.
  if (!pipeline_.has_state() || replica_.is_replaying()) return;
  if (const auto reason = sequencer_.find_leader_stall(proving_.find_unleased_height())) {
    consensus_->suspect_leader(*reason);
  } else if (!is_leading_ && proving_.is_leader_stalling()) {
    consensus_->suspect_leader("it does not have the oldest block proven");
  } else if (!is_leading_ && proving_.is_leader_cut_off_from_provers()) {
    consensus_->suspect_leader("it reaches no prover");
  }
}

void ProducerNode::monitor_degradation() {
  sequencer_.get_delay_meter().update(replica_.get_final_height());
  const bool was_degraded = degradation_.is_degraded();
  degradation_.update();
  if (degradation_.is_degraded() && !was_degraded) queries_.get_clients().refuse_open_submissions();
  LeaderPreference preference = degradation_.get_preference();
  for (const uint32_t index : sequencer_.list_withholders()) {
    if (std::ranges::count(preference.skipped_indexes, index) == 0) preference.skipped_indexes.push_back(index);
  }
  preference.is_unable_to_lead |= replica_.is_committing_old_blocks() || proving_.is_cut_off_from_provers();
  preference.round_trip = sequencer_.get_delay_meter().get_usual_base_round_trip();
  preference.commit_duration = commit_timer_.get_peak_duration();
  consensus_->set_leader_preference(std::move(preference));
}

void ProducerNode::on_block_committed(const BlockHeader& header) {
  if (header.height > replica_.get_final_height()) consensus_->add_executed_header(header);
  if (const ExecutedBlock& executed = *pipeline_.get_block(header.height).executed; executed.change_index) {
    const Transaction& transaction = executed.block->transactions[*executed.change_index];
    consensus_->add_membership_delta(header, find_membership_change(transaction)->delta);
  }
}

void ProducerNode::on_block_finalized(const TailBlock& block) {
  sequencer_.handle_finalized(*block.ordered);
  stage_timer_.record_finalized(block.committed->header.height);
  queries_.handle_finalized(block.committed);
  storage_.handle_finalized(block.committed);
  replica_feed_.handle_finalized(block.ordered);
}

void ProducerNode::on_rolled_back() {
  proving_.handle_rollback();
  queries_.handle_rollback();
}

void ProducerNode::on_state_replaced() {
  proving_.handle_rollback();
  queries_.handle_replaced_state();
  sequencer_.reset_chain();
  is_leading_ = false;
  if (const auto& view = sequencer_.get_view()) proving_.start_view(view->view, view->leader);
}

bool ProducerNode::allows_answers() const {
  // Kept blocks may be missing from the state, and clients would sign for the previous generation.
  if (sequencer_.get_generation_guard().is_pending()) return false;
  return !is_draining_;
}

bool ProducerNode::removes_needed_copies(const MembershipDelta& delta) const {
  if (!check_quorum_continuity(context_.chain->membership, delta)) return true;
  return !options_.producer.allows_copy_loss &&
         recovery_.get_holder_monitor().removes_needed_copies(delta, options_.producer.retention_archive_count);
}

bool ProducerNode::can_extend_tail(Height height) const {
  // After a power loss on all nodes, blocks that were final are merely certified until their headers are computed
  // again.
  if (height <= std::max(certified_height_, sequencer_.get_inherited_height())) return true;
  // These limits hold even if the leader ignores them. An honest one extends only a tail that is below its own.
  const ProducerContext& context = sequencer_.get_context();
  return pipeline_.count_transactions() < context.tail_size_max + block_transaction_count_max &&
         pipeline_.get_resource_weight() < context.tail_weight_max + block_transaction_count_max;
}

// Until it stops, the producer still orders, attests and forwards votes, so the view change interrupts only voting.
void ProducerNode::start_draining() {
  is_draining_ = true;
  consensus_->start_draining();
  broadcast_status();
}

bool ProducerNode::is_drained() const {
  const auto is_serving = std::bind_front(&PeerTable::is_serving, &peers_);
  if (std::ranges::none_of(context_.chain->leader_candidates, is_serving)) return true;
  const bool leads_view = sequencer_.get_view() && sequencer_.get_view()->leader == context_.self_index;
  return !leads_view && !proving_.has_leases() && !queries_.get_clients().has_open_submissions();
}

void ProducerNode::broadcast_status() {
  // A producer that replays old blocks can build no witness for new ones, so its provers would be idle.
  const bool can_prove = !is_draining_ && !replica_.is_replaying();
  const bool is_draining = !can_prove || degradation_.is_degraded();
  // A degraded producer passes its provers on only if a serving one can take any.
  const bool offers_provers = !is_draining || (can_prove && proving_.are_serving_producers_cut_off());
  sequencer_.broadcast_status({.prover_thread_count = offers_provers ? proving_.count_preferred_threads() : 0,
                               .snapshot_height = recovery_.get_served_height(),
                               .indexed_height = stores_.outcome_index.get_indexed_height(),
                               .index_gap = recovery_.get_index_gap(),
                               .pruned_height = stores_.header_store->get_pruned_height(),
                               .history = recovery_.get_history_claim(),
                               .is_draining = is_draining,
                               .is_ready = queries_.is_ready(),
                               .absent_prover_indexes = proving_.list_absent_provers(),
                               .commit_busy_percent = commit_timer_.get_busy_percent()});
  replica_feed_.broadcast_status();
}

}  // namespace proofledger
