#include "producer/stored_block_scanner.hpp"

#include <ranges>

#include "ledger/unprovable_transactions.hpp"
#include "ordering/block_tree.hpp"

namespace proofledger {
namespace {

static_assert(stored_block_count_max <= 2 * tail_block_count_max, "BlockTree links no longer chain");

std::optional<StoredBlock> describe_provable_block(const Block& block, const Hash& chain_id) {
  if (!find_unprovable_transactions(block.transactions, chain_id).empty()) return std::nullopt;
  const BlockDescriptor& descriptor = block.descriptor;
  return StoredBlock{.parent = {descriptor.height - 1, descriptor.parent_ordering_id},
                     .link = make_block_link(descriptor),
                     .timestamp_ms = descriptor.timestamp_ms,
                     .transaction_count = descriptor.transaction_count};
}

}  // namespace

StoredBlockList StoredBlockScanner::list_stored_blocks(Height final_height, bool is_store_complete) {
  if (!std::exchange(is_scanning_, true)) {
    run_job(
        queue_,
        [this, final_height, chain_id = context_.chain->chain_id] { return scan_blocks(final_height, chain_id); },
        [this, is_store_complete](StoredBlockList result) {
          result_ = std::move(result);
          result_.is_complete &= is_store_complete;
          is_scanning_ = false;
        });
  }
  result_.is_complete &= is_store_complete;
  return std::exchange(result_, {});
}

StoredBlockList StoredBlockScanner::scan_blocks(Height final_height, const Hash& chain_id) {
  const std::vector<BlockKey> keys = store_.list_blocks(final_height + 1);
  StoredBlockList list{.is_complete = keys.size() <= stored_block_count_max};
  auto previous_blocks = std::exchange(checked_blocks_, {});
  for (const BlockKey& key : keys | std::views::take(stored_block_count_max)) {
    if (auto node = previous_blocks.extract(key)) {
      checked_blocks_.insert(std::move(node));
    } else if (const Result<OrderedBlockPtr> block = store_.read_block(key)) {
      checked_blocks_.emplace(key, describe_provable_block(*(*block)->block, chain_id));
    }
  }
  for (const auto& [key, block] : checked_blocks_) {
    if (block) list.blocks.push_back(*block);
  }
  return list;
}

}  // namespace proofledger
