#include "recovery/results_replayer.hpp"

#include <random>

#include "execution/replay_limits.hpp"
#include "history/snapshot_ids.hpp"
#include "ids/id_flush.hpp"
#include "ledger/id_slots.hpp"

namespace proofledger {
namespace {

constexpr unsigned step_block_count_max = 64;
constexpr uint64_t page_cache_size = uint64_t{16} << 20;
constexpr uint64_t id_buffer_size = uint64_t{64} << 20;

}  // namespace

Result<std::optional<BlockResults>> ResultsReplayer::compute_results(Height height) try {
  if (!executor_ || executor_->get_executed_height() >= height) PROOFLEDGER_RETURN_IF_ERROR(load_accounts(height));
  for (unsigned count = 0; count < step_block_count_max; ++count) {
    const Height next_height = executor_->get_executed_height() + 1;
    const auto header = context_.header_store.read_header(next_height);
    PROOFLEDGER_RETURN_IF_ERROR(header);
    const auto ordered = context_.block_store.fetch_block({next_height, header->ordering_id}, 1);
    PROOFLEDGER_RETURN_IF_ERROR(ordered);
    const ExecutedBlockPtr executed = executor_->replay_block((*ordered)->block, header->next_membership_hash);
    store_ids(*executed);
    executor_->finalize(next_height);
    if (next_height == height) return executed->results;
  }
  return std::nullopt;
} catch (const IdPageError& error) {
  release_accounts();
  return make_error("io_error", "{}", error.what());
}

void ResultsReplayer::release_accounts() {
  executor_.reset();
  id_view_.reset();
  id_store_.reset();
  unflushed_id_count_ = unhashed_id_count_ = 0;
}

void ResultsReplayer::store_ids(const ExecutedBlock& executed) {
  const Height height = executed.block->descriptor.height;
  for (const IdChange& change : list_id_changes(*executed.block, executed.results)) {
    id_view_->set_state(height, change.key.account_id, change.key.slot, change.index, change.state);
    ++unflushed_id_count_;
    ++unhashed_id_count_;
  }
  // Until then the executor keeps the ids, and many blocks share the hashing.
  if (unhashed_id_count_ < group_transaction_count_max) return;
  unhashed_id_count_ = 0;
  id_view_->finalize(height);
  if (unflushed_id_count_ * sizeof(IdEntry) < id_buffer_size) return;
  unflushed_id_count_ = 0;
  try {
    std::random_device random;
    flush_ids_to_scratch_file(id_store_, id_buffer_size, std::uniform_int_distribution<uint64_t>()(random));
  } catch (const IoError& error) {
    // The disk may be full, or a snapshot's pruning may have removed the file. The next flush covers these ids.
    context_.holder.runtime.logger.warn("the replayed ids stay in memory: {}", error.what());
  }
}

Status ResultsReplayer::load_accounts(Height height_limit) try {
  release_accounts();
  FileSystem& file_system = context_.holder.runtime.file_system;
  const std::vector<Height> heights = list_snapshots(file_system, context_.snapshot_directory);
  const auto found = std::ranges::upper_bound(heights, height_limit, std::greater());
  const Height height = found == heights.end() ? 0 : *found;
  if (height < context_.header_store.get_pruned_height()) {
    return make_error("pruned", "the blocks after the snapshot of height {} are pruned", height);
  }
  const auto chain = context_.header_store.read_header(height).and_then(
      [&](const BlockHeader& header) { return find_chain_after(context_.epochs, header); });
  PROOFLEDGER_RETURN_IF_ERROR(chain);
  auto reader = SnapshotReader::open(file_system, context_.find_snapshot_path(height));
  PROOFLEDGER_RETURN_IF_ERROR(reader);
  const auto pages = std::make_shared<IdPageDirectory>(file_system, context_.snapshot_directory, page_cache_size);
  auto tries = read_snapshot_ids(*reader, pages, {});
  PROOFLEDGER_RETURN_IF_ERROR(tries);
  id_store_ = std::make_shared<IdStore>(std::move(*tries), pages);
  id_view_.emplace(id_store_);
  auto executor = Executor::create(**chain, height, id_store_);
  PROOFLEDGER_RETURN_IF_ERROR(
      reader->read_accounts([&](std::span<const Account> accounts) { executor->append_accounts(accounts); }));
  executor->set_registry(reader->get_info().get_registry((*chain)->genesis));
  executor_ = std::move(executor);
  return {};
} catch (const IoError& error) {
  // A newer snapshot can replace the file at any time.
  return make_error("io_error", "{}", error.what());
}

}  // namespace proofledger
