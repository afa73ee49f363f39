#include "recovery/results_replayer.hpp"

#include "history/snapshot_ids.hpp"

namespace proofledger {
namespace {

constexpr unsigned step_block_count_max = 64;
constexpr uint64_t page_cache_size = uint64_t{16} << 20;

}  // namespace

Result<std::optional<BlockResults>> ResultsReplayer::compute_results(Height height) try {
  if (!executor_ || executor_->get_executed_height() >= height) PROOFLEDGER_RETURN_IF_ERROR(load_accounts(height));
  for (unsigned count = 0; count < step_block_count_max; ++count) {
    const Height next_height = executor_->get_executed_height() + 1;
    const auto header = context_.header_store.read_header(next_height);
    PROOFLEDGER_RETURN_IF_ERROR(header);
    const auto ordered = context_.block_store.read_block({next_height, header->ordering_id});
    PROOFLEDGER_RETURN_IF_ERROR(ordered);
    const ExecutedBlockPtr executed = executor_->replay_block((*ordered)->block, header->next_membership_hash);
    executor_->finalize(next_height);
    if (next_height == height) return executed->results;
  }
  return std::nullopt;
} catch (const IdPageError& error) {
  executor_.reset();
  return make_error("io_error", "{}", error.what());
}

Status ResultsReplayer::load_accounts(Height height_limit) try {
  executor_.reset();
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
  auto executor = Executor::create(**chain, height, std::make_shared<IdStore>(std::move(*tries), pages));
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
