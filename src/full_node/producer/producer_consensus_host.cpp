#include "producer/producer_node.hpp"

#include "runtime/event_trace.hpp"

namespace proofledger {
namespace {

/// Covers the views that fail between the draft of a recovery and the certificate of the next new block.
constexpr uint64_t view_time_margin_ms = 1000;

/// Returns StoredBlockList::kept_account_count for the state of `account_count` accounts after `block`.
///
/// A view exceeds a block's timestamp only through the view floor of a later recovery. If that has kept the block, the
/// start that retires its accounts may be lost. No block before that start certifies one of them.
uint32_t count_kept_accounts(const HeaderStore& headers, const BlockDescriptor& block, uint32_t account_count) {
  if (block.rules_version < RulesVersion::version_4 || block.certified_account_count >= account_count) return 0;
  const Result<FinalityProof> proof = headers.read_finality_proof(block.height, 1);
  const View view_max = (block.timestamp_ms + view_time_margin_ms) / milliseconds_per_view;
  return proof && proof->certificate.vote.rank.view <= view_max ? 0 : account_count - block.certified_account_count;
}

}  // namespace

void ProducerNode::on_epoch_started(std::shared_ptr<const ChainContext> chain) {
  const std::shared_ptr<const ChainContext> previous = std::exchange(context_.chain, std::move(chain));
  peers_.set_count(context_.chain->get_member_count(NodeRole::producer));
  verifier_.start_epoch(context_.chain);
  ordered_height_ = certified_height_ = context_.chain->base_header.height;
  proposed_height_.reset();
  is_leading_ = false;
  sequencer_.start_epoch(*previous);
  holder_.start_epoch(*previous);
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
  sequencer_.start_view(view);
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
  record_trace_event("commit_proposed", vote.justify_tip.height);
  proving_.get_extensions().add_order_height(vote.tip.height);
  if (!std::exchange(proposed_height_, vote.justify_tip.height)) request_update();
}

void ProducerNode::set_inherited_tips(std::vector<BlockKey> tips) {
  sequencer_.set_inherited_tips(std::move(tips));
  request_update();
}

void ProducerNode::set_locked_blocks(std::vector<BlockKey> blocks) {
  sequencer_.set_locked_blocks(std::move(blocks));
  request_update();
}

bool ProducerNode::is_selecting_tail() const {
  return sequencer_.get_leader() && sequencer_.get_leader()->is_preparing_view();
}

bool ProducerNode::is_proving_inherited_blocks() const {
  // A leader starts no lease or merge before it has selected its tail.
  if (proposed_height_ && !is_leading_) return true;
  Height height = sequencer_.get_inherited_height();
  // A faulty leader can order blocks above the last one of the epoch.
  if (sequencer_.get_context().is_epoch_ending()) height = std::min(height, pipeline_.get_executed_height());
  return height != 0 && (std::min(proving_.get_proven_height(), pipeline_.get_committed_height()) < height ||
                         proving_.get_extensions().is_merging());
}

void ProducerNode::on_challenge_joined() {
  holder_.handle_joined_challenge();
  request_update();
}

void ProducerNode::adopt_generation_start(const StartGeneration& operation) {
  GenerationGuard& guard = sequencer_.get_generation_guard();
  // A copy of the cluster may be ahead of this chain. A holder that only lags gets the start from its peers.
  const auto may_have_kept_tip = [&, &tip = operation.start.kept_tip] {
    const BlockTree& tree = replica_.get_tree();
    return !replica_.get_catch_up_height() || tip.height <= tree.get_final_height() ||
           tree.find_entry(tip) != nullptr || has_intact_chain(tip, tip.height - 1);
  };
  if (guard.is_new_start(operation) && may_have_kept_tip()) guard.adopt_start(operation);
  if (guard.is_pending()) replica_feed_.get_importer().disable();
}

HolderInventory ProducerNode::collect_inventory(Height final_height) {
  replica_.finish_running_block();
  // The recovery may drop the tail, with the accounts that it opens.
  const Height height = pipeline_.get_finalized_height();
  const bool has_tail = pipeline_.get_executed_height() > height;
  const Registry& registry = pipeline_.get_executor().get_finalized_registry();
  const uint32_t account_count = has_tail ? pipeline_.get_block(height + 1).executed->results.initial_account_count
                                          : pipeline_.get_executor().get_account_count();
  const BlockDescriptor* descriptor = sequencer_.get_finality_guard().find_descriptor(height);
  StoredBlockList stored_blocks = block_scanner_.list_stored_blocks(
      final_height, account_count, replica_feed_.get_importer().is_complete() && descriptor != nullptr);
  if (descriptor != nullptr) {
    stored_blocks.kept_account_count = count_kept_accounts(*stores_.header_store, *descriptor, account_count);
  }
  return {.state_height = height,
          .account_count = account_count,
          .finalized_generation = registry.get_generation(),
          .are_openings_suspended = registry.are_openings_suspended(),
          .pending_start = sequencer_.get_generation_guard().find_pending_start(),
          .stored_blocks = std::move(stored_blocks),
          .replicas = replica_feed_.get_importer().collect_inventory()};
}

FinalBlockImporter::Host ProducerNode::make_import_host() {
  return {.get_catch_up_height = [this] { return replica_.get_catch_up_height(); },
          .get_chain = [this]() -> const ChainContext& { return *context_.chain; },
          .get_highest_vote = [this] { return consensus_->get_highest_vote(); },
          .get_recovery_id = [this] { return sequencer_.get_fence().get_latest_id(); },
          .on_block_stored = [this](const BlockKey& key) { replica_.get_fetcher().handle_stored(key); },
          .add_finality_proof = [this](const FinalityProof& proof) { consensus_->add_finality_proof(proof); }};
}

void ProducerNode::on_finalized(const FinalityProof& proof) {
  record_trace_event("finality_received", proof.certificate.vote.justify_tip.height);
  replica_.get_final_headers().handle_finalized(proof);
  holder_.get_releases().handle_finalized(proof);
  request_update();
}

void ProducerNode::on_challenge_covered(Height height) {
  replica_.set_catch_up_height(height);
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
  return sequencer_.get_leader()->list_ordered_blocks(parent, height_min,
                                                      {proving_.get_proven_height(), ordered_height_});
}

void ProducerNode::cut_block() {
  if (is_leading_ && pipeline_.has_state() && replica_.has_all_final_blocks() && sequencer_.get_leader()->cut_block())
    request_update();
}

}  // namespace proofledger
