#include "recovery/results_replayer.hpp"

namespace proofledger {
namespace {

constexpr unsigned step_block_count_max = 64;

}  // namespace

Result<std::optional<BlockResults>> ResultsReplayer::compute_results(Height height) {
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
  auto executor = Executor::create(**chain, height);
  const Result<SnapshotInfo> info =
      read_snapshot(file_system, context_.find_snapshot_path(height),
                    [&](std::span<const Account> accounts) { executor->append_accounts(accounts); });
  PROOFLEDGER_RETURN_IF_ERROR(info);
  executor->set_registry(info->get_registry((*chain)->genesis));
  executor_ = std::move(executor);
  return {};
} catch (const IoError& error) {
  // A newer snapshot can replace the file at any time.
  return make_error("io_error", "{}", error.what());
}

}  // namespace proofledger
