#include "producer/storage_service.hpp"

#include "objects/object_service.hpp"
#include "objects/offloaded_height_file.hpp"
#include "producer/state_loader.hpp"

namespace proofledger {
namespace {

/// A node whose last final header is farther below the highest certified block is still fetching headers.
constexpr Height header_lag_max = 512;
constexpr Duration fetch_poll_interval = 20ms;

}  // namespace

StorageService::StorageService(Dependencies dependencies)
    : dependencies_(std::move(dependencies)),
      snapshots_({.runtime = context_.runtime,
                  .pipeline = replica_.get_pipeline(),
                  .header_store = *stores_.header_store,
                  .clients = clients_,
                  .directory = get_snapshot_directory(dependencies_.options),
                  .interval_transactions = settings_.snapshot_interval_transactions,
                  .id_flush_limits = {.buffer_size_max = uint64_t{settings_.id_buffer_mib} << 20,
                                      .keeps_inline_entries = settings_.id_buffer_mib != 0},
                  .holder_index = std::min(context_.self_index, context_.peers.get_count() - 1),
                  .holder_count = context_.peers.get_count(),
                  .get_durable_height = [this] { return replica_.get_tree().get_durable_height(); },
                  .get_indexed_height = [this] { return stores_.outcome_index.get_indexed_height(); }}),
      recovery_({.context = {.holder = context_,
                             .host = *this,
                             .epochs = *stores_.epochs,
                             .pipeline = replica_.get_pipeline(),
                             .header_store = *stores_.header_store,
                             .block_store = *stores_.block_store,
                             .outcome_index = stores_.outcome_index,
                             .snapshot_directory = get_snapshot_directory(dependencies_.options),
                             .genesis_accounts_path = dependencies_.options.genesis_accounts_path,
                             .shards = {context_.chain->membership, settings_.block_segment_height_count}},
                 .fetcher = replica_.get_fetcher(),
                 .snapshot_sync_transactions_min = settings_.snapshot_sync_transactions_min,
                 .scrub_interval = settings_.scrub_interval,
                 .custody_check_interval = settings_.custody_check_interval,
                 .retention = {settings_.retention_block_count, settings_.retention_archive_count,
                               settings_.block_segment_height_count},
                 .unsharded_block_count = settings_.unsharded_block_count,
                 .count_offloaded_copies = [this] { return objects_->count_offloaded_copies(); }}) {
  auto* block_store = dynamic_cast<OffloadingBlockStore*>(stores_.block_store.get());
  if (block_store == nullptr) {
    FileSystem& file_system = context_.runtime.file_system;
    const std::filesystem::path& directory = dependencies_.options.data_directory;
    if (file_system.exists(directory / offloaded_height_file_name)) {
      remove_offloaded_height_after_fetch(
          read_offloaded_height(file_system, directory, context_.chain->chain_id).value_or(0));
    }
    return;
  }
  const auto get_final_state = [this]() -> ObjectService::FinalState {
    const Pipeline& pipeline = replica_.get_pipeline();
    if (!pipeline.has_state() || pipeline.is_replacing_state()) return {};
    std::vector<HeightRange> lost_ranges;
    for (const HeightInterval& interval : recovery_.get_lost_heights())
      lost_ranges.push_back({interval.lower(), interval.upper()});
    return {std::min(pipeline.get_finalized_height(), dependencies_.find_pending_lock_height().value_or(UINT64_MAX)),
            pipeline.get_executor().get_finalized_registry().generations, recovery_.get_served_height(),
            std::move(lost_ranges)};
  };
  objects_ = std::make_unique<ObjectService>(ObjectService::Dependencies{
      .runtime = context_.runtime,
      .settings = settings_.objects,
      .chain = {*stores_.header_store, *block_store, *stores_.epochs},
      .data_directory = dependencies_.options.data_directory,
      .snapshot_directory = get_snapshot_directory(dependencies_.options),
      .get_final_state = get_final_state,
      .lacks_copies = std::bind_front(&HolderMonitor::lacks_copies_between, &recovery_.get_holder_monitor()),
      .has_local_copies = std::bind_front(&HolderMonitor::has_local_copies, &recovery_.get_holder_monitor()),
      .mark_missing = std::bind_front(&RecoveryService::mark_missing, &recovery_)});
}

StorageService::~StorageService() = default;

void StorageService::remove_offloaded_height_after_fetch(Height offloaded_height) {
  context_.runtime.scheduler.schedule(fetch_poll_interval, [this, offloaded_height] {
    if (!has_history() || recovery_.lacks_blocks_through(offloaded_height))
      return remove_offloaded_height_after_fetch(offloaded_height);
    context_.runtime.scheduler.create_job_queue("offload-file", 1)
        .submit([this] { remove_offloaded_height(context_.runtime.file_system, dependencies_.options.data_directory); },
                [] {});
  });
}

void StorageService::fetch_remote_reads(RemoteReadsPtr reads, Callback on_done) {
  if (settings_.unsharded_block_count == 0) return objects_->fetch_reads(reads, std::move(on_done));
  recovery_.fetch_remote_reads(std::move(reads), std::move(on_done));
}

void StorageService::handle_finalized(const CommittedBlockPtr& block) {
  recovery_.handle_finalized(block);
  snapshots_.count_block(*block->executed->block);
  if (!recovery_.is_syncing()) snapshots_.start_due_snapshot(replica_.is_replaying());
}

std::optional<Height> StorageService::find_final_height() const {
  const Height final_height = replica_.get_final_height();
  return final_height + header_lag_max >= get_certified_height() ? std::optional(final_height) : std::nullopt;
}

void StorageService::add_status(NodeStatus& status, bool is_ready) const {
  recovery_.add_status(status);
  // The alerts use these on every holder.
  status.numbers["shipping_lag_ms"] = status.numbers["unrepaired_object_height"] = 0;
  status.numbers["conflicting_object_heads"] = 0;
  if (objects_) objects_->add_status(status);
  status.is_ready = is_ready && has_history();
  status.is_restoring_history = is_ready && !has_history();
  status.numbers["skipped_snapshots_total"] = snapshots_.get_skipped_count();
}

}  // namespace proofledger
