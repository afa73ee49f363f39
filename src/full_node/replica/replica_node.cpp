#include "replica/replica_node.hpp"

#include "availability/answer_quorums.hpp"
#include "ledger/control_rules.hpp"
#include "producer/state_loader.hpp"
#include "sessions/nonce_state.hpp"

namespace proofledger {
namespace {

constexpr Duration tick_interval = 20ms;

}  // namespace

Result<std::unique_ptr<LedgerNode>> ReplicaNode::create(const Runtime& runtime, const ChainContext& chain,
                                                        ReplicaOptions options, OutcomeIndex& outcome_index) {
  ProducerOptions& ledger = options.ledger;
  const std::filesystem::path& directory = ledger.data_directory = options.directory.path;
  ledger.producer.custody_check_interval = {};
  ledger.producer.retention_block_count = ledger.producer.unsharded_block_count = 0;
  runtime.file_system.create_directories(directory / "evidence");
  auto epochs = HandoverStore::open(runtime.file_system, directory, chain);
  PROOFLEDGER_RETURN_IF_ERROR(epochs);
  auto block_store = BlockStore::open(runtime.file_system, directory / "blocks", chain.chain_id,
                                      ledger.producer.block_segment_height_count);
  PROOFLEDGER_RETURN_IF_ERROR(block_store);
  auto header_store = HeaderStore::open(runtime.file_system, directory / "headers", chain,
                                        ledger.consensus.header_segment_height_count);
  PROOFLEDGER_RETURN_IF_ERROR(header_store);
  const TimePoint load_start_time = runtime.scheduler.get_time();
  auto state = load_ledger_state(runtime, **epochs, ledger, **header_store, PageCheck::none);
  PROOFLEDGER_RETURN_IF_ERROR(state);
  ledger.state_load_duration = runtime.scheduler.get_time() - load_start_time;
  runtime.logger.info("loaded the state of height {} from {}", state->header.height, directory.string());
  return std::make_unique<ReplicaNode>(
      runtime, chain, std::move(options),
      ReplicaStores{std::move(*epochs), std::move(*header_store), std::move(*block_store), outcome_index},
      std::move(*state));
}

ReplicaNode::ReplicaNode(const Runtime& runtime, const ChainContext& chain, ReplicaOptions options,
                         ReplicaStores stores, LedgerState state)
    : options_(std::move(options)),
      stores_(std::move(stores)),
      tunnel_(runtime, [](NodeId holder) { return holder; }),
      peers_(tunnel_.get_runtime(), stores_.epochs->get_chain()->get_member_count(NodeRole::producer),
             non_member_index),
      context_{tunnel_.get_runtime(),       stores_.epochs->get_chain(), non_member_index, unused_key_, peers_,
               [this] { request_update(); }},
      client_context_{runtime, context_.chain, non_member_index, unused_key_, peers_, context_.request_update},
      epoch_tracker_(
          {.runtime = runtime,
           .store = *stores_.epochs,
           .role = NodeRole::replica,
           .headers = stores_.header_store.get(),
           .on_handovers = [this](std::span<const Handover>) { start_epoch(); },
           .find_highest_certificate =
               [&store = *stores_.header_store] {
                 const auto proof = store.read_finality_proof(store.get_last_header().height, 1);
                 return proof ? std::optional(proof->certificate) : std::nullopt;
               },
           .on_handover_refuted = [this](const FinalityProof& proof) { fork_guard_.handle_refuted_handover(proof); },
           .is_holder_current = [this](uint32_t index) { return chains_.has_claim(index); }}),
      headers_({.context = context_,
                .epochs = *stores_.epochs,
                .store = *stores_.header_store,
                .chains = chains_,
                .on_appended =
                    [this](const FinalityProof& proof) {
                      epoch_tracker_.note_progress();
                      replica_.get_final_headers().handle_finalized(proof);
                    }}),
      replica_(context_, options_.ledger, stores_, std::move(state), *this),
      forwarder_({.context = context_,
                  .links = links_,
                  .chains = chains_,
                  .get_finalized_height = [this] { return pipeline_.get_finalized_height(); },
                  .is_awaited = [this](const TransactionKey& key) { return queries_.get_clients().is_awaited(key); },
                  .is_final =
                      [this](const TransactionKey& key) {
                        return pipeline_.has_state() &&
                               NonceStateReader(pipeline_.get_executor()).find_state(key) == NonceState::finalized;
                      },
                  .refuse_submission =
                      [this](const SubmittedTransaction& transaction, RefusalReason reason) {
                        queries_.get_clients().refuse_submission(transaction.key, transaction.hash, reason);
                      }}),
      queries_({.context = client_context_,
                .genesis_chain = chain,
                .options = options_.ledger,
                .replica = replica_,
                .guard = *this,
                .sink = *this,
                .repair_block = [this](Height height) { recovery_.check_block(height); }}),
      storage_({.context = context_,
                .options = options_.ledger,
                .replica = replica_,
                .clients = queries_.get_clients(),
                .get_certified_height = [this] { return chains_.find_released_height().value_or(0); },
                .get_round_trip = [this] { return links_.get_median_round_trip(); }}),
      block_check_queue_(runtime.scheduler.create_job_queue("block-check", 2)) {
  if (const auto block = stores_.block_store->read_block(pipeline_.get_key(pipeline_.get_finalized_height()))) {
    finalized_descriptor_ = (*block)->block->descriptor;
  }
  runtime.scheduler.schedule(0s, [this] { links_.connect_holders(); });
  runtime.scheduler.schedule_periodic(tick_interval, [this] { handle_tick(); });
}

void ReplicaNode::start_epoch() {
  const std::shared_ptr<const ChainContext> previous = std::exchange(context_.chain, epoch_tracker_.get_chain());
  peers_.set_count(context_.chain->get_member_count(NodeRole::producer));
  const std::vector<uint32_t> replaced_indexes =
      list_replaced_holders(previous->membership, context_.chain->membership);
  for (const uint32_t index : replaced_indexes) chains_.reset_holder(index);
  freshness_.start_epoch(replaced_indexes);
  recovery_.start_epoch();
  epoch_tracker_.start_epoch();
  links_.connect_holders();
  request_update();
}

void ReplicaNode::request_update() {
  if (std::exchange(is_update_scheduled_, true)) return;
  context_.runtime.scheduler.schedule(0s, [this] {
    is_update_scheduled_ = false;
    update();
  });
}

void ReplicaNode::update() {
  // From then on, the Replica finalizes only synced headers. None is appended before.
  if (const auto height = chains_.find_released_height(); height && !replica_.get_catch_up_height()) {
    replica_.set_catch_up_height(*height);
  }
  headers_.update();
  if (pipeline_.is_replacing_state()) return;
  if (!pipeline_.has_state()) return recovery_.update();
  replica_.get_final_headers().update();
  replica_.finalize_blocks();
  recovery_.update();
  BlockFetcher& fetcher = replica_.get_fetcher();
  fetcher.set_throttled(recovery_.needs_bandwidth());
  fetcher.update(pipeline_.get_executed_height(), replica_.get_final_height(), std::nullopt);
  replica_.execute_blocks();
  replica_.revert_skipped_change(nullptr);
  replica_.commit_final_blocks();
  replica_.commit_through(replica_.get_final_height());
  queries_.report_pending_blocks(replica_.get_final_height());
  replica_.track_initial_tail(0);
  freshness_.set_heights(
      {.finalized = pipeline_.get_finalized_height(), .finalizable = replica_.get_finalizable_height()});
}

void ReplicaNode::handle_tick() {
  peers_.update_silence(tick_interval);
  replica_.get_fetcher().set_link_delays(links_.get_median_round_trip(), links_.get_median_round_trip());
  chains_.compare_chains();
  fork_guard_.update();
  if (headers_.is_chain_unlinkable()) fork_guard_.abandon_unlinkable_chain();
  forwarder_.update();
  const std::optional<FinalityProof>& abandoned_proof = fork_guard_.get_abandoned_proof();
  if (abandoned_proof && queries_.is_ready() && !std::exchange(has_checked_abandoned_proof_, true)) {
    queries_.report_conflict(*abandoned_proof);
  }
  queries_.check_reported_conflicts();
  update();
}

void ReplicaNode::on_block_finalized(const TailBlock& block) {
  queries_.handle_finalized(block.committed);
  storage_.handle_finalized(block.committed);
  finalized_descriptor_ = block.ordered->block->descriptor;
}

NodeStatus ReplicaNode::get_status() const {
  NodeStatus status;
  epoch_tracker_.add_status(status);
  queries_.add_status(status);
  storage_.add_status(status, queries_.is_ready());
  replica_.add_status(status, links_.get_median_time_ms());
  // The alerts on a stall and on lost producers take this number from holders only.
  status.numbers.erase("finalized_height_age_ms");
  forwarder_.add_status(status);
  if (finalized_descriptor_ && finalized_descriptor_->height == pipeline_.get_finalized_height()) {
    status.numbers["recovery_time_offset_ms"] =
        get_recovery_time_offset_ms(*finalized_descriptor_, compute_lag_max_ms(context_.chain->genesis.proof_profile));
  }
  const std::vector<uint32_t> live_indexes = links_.list_live_holders();
  const AnswerQuorums quorums = compute_answer_quorums(context_.chain->membership);
  status.numbers["replica_refusing"] = !status.is_serving();
  status.numbers["source_count"] = quorums.holder_count;
  status.numbers["live_source_count"] = live_indexes.size();
  status.numbers["answer_source_count_min"] = quorums.read_count;
  status.numbers["agreeing_source_count"] =
      std::ranges::count_if(live_indexes, [this](uint32_t index) { return chains_.shares_chain(index); });
  const Height height = pipeline_.get_finalized_height();
  status.numbers["stored_final_height"] = height;
  status.numbers["stored_header_height"] = stores_.header_store->get_last_header().height;
  status.numbers["released_height"] = std::max(chains_.find_released_height().value_or(0), height);
  status.numbers["lag_blocks"] = status.numbers["released_height"] - height;
  status.numbers["rejected_proofs_total"] = headers_.get_rejected_count();
  status.numbers["abandoned_chains_total"] = options_.directory.number;
  return status;
}

}  // namespace proofledger
