#include "producer/stored_block_scanner.hpp"

#include <ranges>

#include "ledger/generation_rules.hpp"
#include "ledger/unprovable_transactions.hpp"
#include "ordering/block_tree.hpp"

namespace proofledger {
namespace {

static_assert(stored_block_count_max <= 2 * tail_block_count_max, "BlockTree links no longer chain");

std::optional<StoredBlock> describe_provable_block(const Block& block, uint32_t account_count, const Hash& chain_id) {
  if (!find_unprovable_transactions(block.transactions, chain_id).empty()) return std::nullopt;
  const BlockDescriptor& descriptor = block.descriptor;
  StoredBlock stored{.parent = {descriptor.height - 1, descriptor.parent_ordering_id},
                     .link = make_block_link(descriptor),
                     .timestamp_ms = descriptor.timestamp_ms,
                     .transaction_count = descriptor.transaction_count};
  if (descriptor.rules_version >= RulesVersion::version_4)
    stored.certified_account_count = descriptor.certified_account_count;
  for (const Transaction& transaction : block.transactions) {
    stored.has_governance_change |=
        find_membership_change(transaction) != nullptr || find_kind<ChangeRegistry>(transaction.operation) != nullptr;
    if (find_opening(transaction.operation)) ++stored.added_account_count;
    stored.first_new_target = std::min(stored.first_new_target, find_first_target(transaction, account_count));
  }
  if (const StartGeneration* operation = find_generation_operation(descriptor, block.transactions))
    stored.added_account_count = operation->start.placeholder_count;
  return stored;
}

}  // namespace

StoredBlockList StoredBlockScanner::list_stored_blocks(Height final_height, uint32_t account_count,
                                                       bool is_store_complete) {
  if (!std::exchange(is_scanning_, true)) {
    run_job(
        queue_,
        [this, final_height, account_count, chain_id = context_.chain->chain_id] {
          return scan_blocks(final_height, account_count, chain_id);
        },
        [this, is_store_complete](StoredBlockList result) {
          result_ = std::move(result);
          result_.is_complete &= is_store_complete;
          is_scanning_ = false;
        });
  }
  result_.is_complete &= is_store_complete;
  result_.is_extended = true;
  return std::exchange(result_, {});
}

StoredBlockList StoredBlockScanner::scan_blocks(Height final_height, uint32_t account_count, const Hash& chain_id) {
  const std::vector<BlockKey> keys = store_.list_blocks(final_height + 1);
  StoredBlockList list{.is_complete = keys.size() <= stored_block_count_max, .account_count = account_count};
  auto previous_blocks = std::exchange(checked_blocks_, {});
  for (const BlockKey& key : keys | std::views::take(stored_block_count_max)) {
    if (auto node = previous_blocks.extract(key);
        node && (!node.mapped() || node.mapped()->first_new_target >= account_count)) {
      checked_blocks_.insert(std::move(node));
    } else if (const Result<OrderedBlockPtr> block = store_.read_block(key)) {
      checked_blocks_.emplace(key, describe_provable_block(*(*block)->block, account_count, chain_id));
    }
  }
  for (const auto& [key, block] : checked_blocks_) {
    if (block) list.blocks.push_back(*block);
  }
  return list;
}

}  // namespace proofledger
