#include "recovery/recovery_service.hpp"

#include "base/overloaded.hpp"
#include "recovery/message_limits.hpp"

namespace proofledger {
namespace {

/// Longer than the backfill waits before it recomputes results.
constexpr Duration stall_timeout = 15s;

enum class IndexState : uint8_t { pending, in_gap, indexed };

/// Returns the states of `height` in the indexes of the sources that have pruned nothing.
std::set<IndexState> list_unpruned_index_states(const RecoveryContext& context, Height height) {
  std::set<IndexState> states;
  for (const uint32_t index : context.list_sources()) {
    const HolderStatus& status = context.holder.peers.get_status(index);
    if (status.pruned_height != 0) continue;
    if (status.index_gap.begin <= height && height < status.index_gap.end) {
      states.insert(IndexState::in_gap);
    } else {
      states.insert(status.indexed_height < height ? IndexState::pending : IndexState::indexed);
    }
  }
  return states;
}

}  // namespace

RecoveryService::RecoveryService(Dependencies dependencies)
    : context_(std::move(dependencies.context)),
      fetcher_(dependencies.fetcher),
      count_offloaded_copies_(std::move(dependencies.count_offloaded_copies)),
      restorer_(context_, inventory_, dependencies.fetcher),
      snapshot_server_(context_, [this](Height height) { sync_.mark_unreadable(height); }),
      results_server_(context_),
      sync_(context_, dependencies.snapshot_sync_transactions_min),
      id_scrubber_(context_, dependencies.scrub_interval),
      history_(context_, inventory_, restorer_, dependencies.scrub_interval,
               std::bind_front(&RecoveryService::is_unrecoverable, this),
               std::bind_front(&RecoveryService::has_results_source, this)),
      custody_responder_(context_, inventory_),
      custody_queue_(context_.holder.runtime.scheduler.create_job_queue("custody-check", 1)),
      copy_counter_(context_, inventory_, custody_queue_, dependencies.custody_check_interval),
      pruner_(context_, custody_queue_, dependencies.retention),
      timestamps_(context_, custody_queue_, dependencies.retention.archive_count),
      sharder_(context_, inventory_, history_, custody_queue_, dependencies.unsharded_block_count) {}

void RecoveryService::start_epoch() {
  context_.is_banned.assign(producer_count_max, false);
  context_.shards = {context_.holder.chain->membership, context_.shards.get_segment_height_count()};
  sharder_.update_optional_heights();
}

void RecoveryService::update() {
  sync_.update();
  id_scrubber_.update();
  pruner_.update(sync_.get_served_height());
  timestamps_.update();
  inventory_.update();
  sharder_.update(sync_.get_served_height());
  read_client_.update();
  certificates_.update();
  // If the segment is needed again, the restorer must not take its blocks for stored just before they go.
  if (!sharder_.is_removing_segment()) restorer_.update();
  history_.update();
  const std::tuple progress(fetcher_.get_repaired_count(), history_.count_unverified_blocks(),
                            history_.is_index_complete() ? 0 : history_.get_queued_height());
  if (std::exchange(progress_, progress) != progress || !inventory_.is_checked() || has_obtainable_history()) {
    progress_time_ = context_.holder.get_time();
  }
  // Without a snapshot above a block that nobody delivers, no holder could reach the current state after a restart.
  if (restorer_.get_last_unobtainable_height() > sync_.get_served_height() && !sync_.is_active()) {
    context_.host.request_snapshot();
  }
}

void RecoveryService::handle_finalized(const CommittedBlockPtr& block) {
  inventory_.handle_finalized(block->header.height);
  history_.handle_finalized(block);
}

void RecoveryService::mark_missing(Height first_height, Height last_height) {
  for (Height height = first_height; height <= last_height; ++height) inventory_.mark_missing(height);
}

bool RecoveryService::lacks_blocks_through(Height height) const {
  return boost::icl::intersects(inventory_.get_missing_heights(), HeightInterval(0, height + 1));
}

bool RecoveryService::needs_pruned_blocks(Height height) const {
  return sync_.find_local_height(height - 1) < context_.header_store.get_pruned_height();
}

bool RecoveryService::is_unrecoverable(Height height) const {
  // A holder that is down may have the results.
  if (restorer_.find_reported_height() < height) return false;
  const HeightInterval replayed_heights(sync_.find_local_height(height - 1) + 1, height + 1);
  if (boost::icl::intersects(restorer_.get_lost_heights(), replayed_heights)) return true;
  // Only the holders that have not pruned can tell whether a pruned block is lost.
  return needs_pruned_blocks(height) && list_unpruned_index_states(context_, height) == std::set{IndexState::in_gap};
}

bool RecoveryService::has_results_source(Height height) const {
  return !needs_pruned_blocks(height) || list_unpruned_index_states(context_, height) == std::set{IndexState::indexed};
}

bool RecoveryService::has_obtainable_history() const {
  // A producer that has become an archive fetches what it has pruned only after its node is created again.
  if (context_.holder.is_member() && context_.get_holder(context_.holder.self_index).is_archive &&
      context_.header_store.get_pruned_height() != 0)
    return false;
  // The history cursor counts a live block once it is queued for the index.
  if (context_.outcome_index.get_indexed_height() < holder_monitor_.get_settled_height()) return false;
  return (restorer_.get_needed_heights() - restorer_.get_lost_heights()).empty() && history_.is_index_complete() &&
         history_.is_verified();
}

HistoryState RecoveryService::get_history_state() const {
  if (!context_.host.has_current_state()) return HistoryState::catching_up;
  if (!inventory_.is_checked()) return HistoryState::checking;
  if (has_obtainable_history()) return HistoryState::complete;
  return context_.holder.get_time() < progress_time_ + stall_timeout ? HistoryState::restoring : HistoryState::stalled;
}

HistoryClaim RecoveryService::get_history_claim() const {
  const Height offloaded_height = context_.block_store.get_offloaded_height();
  return {.state = get_history_state(),
          .finalized_height = context_.pipeline.get_finalized_height(),
          .stored_ranges = inventory_.list_stored_ranges(),
          .is_sharding = sharder_.is_enabled(),
          .unprovable_range = inventory_.get_unprovable_range(),
          .can_prune = pruner_.can_prune(),
          .offload = {offloaded_height, offloaded_height == 0 ? 0 : count_offloaded_copies_()}};
}

Status RecoveryService::handle_message(uint32_t sender_index, ByteSpan message) {
  // A whole block can be larger than the limit.
  if (message.size() > recovery_message_size_max && message.front() != RecoveryMessage(BlockPartResponse()).index()) {
    return make_error("message_too_large", "recovery message has {} bytes, expected at most {}", message.size(),
                      recovery_message_size_max);
  }
  auto decoded = decode<RecoveryMessage>(message);
  PROOFLEDGER_RETURN_IF_ERROR(decoded);
  SnapshotDownloader& downloader = sync_.get_downloader();
  Status status;
  std::visit(
      Overloaded{
          [&](SnapshotRequest& request) { snapshot_server_.handle_request(sender_index, request); },
          [&](SnapshotChunk& chunk) { downloader.handle_chunk(sender_index, std::move(chunk)); },
          [&](SnapshotUnavailable& unavailable) { downloader.handle_unavailable(sender_index, unavailable); },
          [&](SnapshotProgress& progress) { downloader.handle_progress(sender_index, progress); },
          [&](ResultsRequest& request) { results_server_.handle_request(sender_index, request); },
          [&](ResultsResponse& response) { history_.handle_results(sender_index, std::move(response)); },
          [&](CustodyCheck& check) { status = custody_responder_.handle_check(sender_index, std::move(check)); },
          [&](BlockPartRequest& request) { read_server_.handle_request(sender_index, request); },
          [&](BlockPartResponse& response) { read_client_.handle_response(sender_index, std::move(response)); },
          [&](CertificateRequest& request) { certificates_.handle_request(sender_index, request); },
          [&](CertificateResponse& response) { certificates_.handle_response(sender_index, std::move(response)); },
          [&](TimestampsRequest& request) { timestamps_.handle_request(sender_index, request); },
          [&](TimestampsResponse& response) { timestamps_.handle_response(sender_index, std::move(response)); },
          [&](IdRangesRequest& request) { status = id_range_server_.handle_request(sender_index, std::move(request)); },
          [&](IdRangesResponse& response) { sync_.get_id_repair().handle_response(sender_index, std::move(response)); },
          [&](CustodyAnswer& answer) {
            sharder_.get_checker().handle_answer(sender_index, answer);
            copy_counter_.get_checker().handle_answer(sender_index, answer);
            pruner_.get_checker().handle_answer(sender_index, answer);
          }},
      *decoded);
  return status;
}

void RecoveryService::add_status(NodeStatus& status) const {
  sync_.add_status(status);
  id_scrubber_.add_status(status);
  history_.add_status(status);
  if (context_.holder.is_member()) {
    custody_responder_.add_status(status);
    copy_counter_.add_status(status);
    pruner_.add_status(status);
    sharder_.add_status(status);
    read_client_.add_status(status);
    holder_monitor_.add_status(status);
  }
  status.numbers["missing_blocks"] = boost::icl::length(restorer_.get_needed_heights());
  status.numbers["lost_blocks"] = boost::icl::length(restorer_.get_lost_heights());
  status.numbers["repaired_blocks_total"] = fetcher_.get_repaired_count();
  status.numbers["block_requests_total"] = fetcher_.get_request_count();
  status.numbers["failed_custody_challenges_total"] = copy_counter_.get_checker().get_failure_count() +
                                                      pruner_.get_checker().get_failure_count() +
                                                      sharder_.get_checker().get_failure_count();
  status.numbers["banned_recovery_sources"] = std::count(context_.is_banned.begin(), context_.is_banned.end(), true);
}

}  // namespace proofledger
