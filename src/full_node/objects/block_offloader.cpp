#include "objects/block_offloader.hpp"

#include "availability/peer_table.hpp"

namespace proofledger {

static_assert(object_segment_height_count % object_step_block_count == 0);

size_t count_shipped_copies(std::span<const ShippedStore> stores, Height height) {
  ObjectStores complete_stores;
  for (const ShippedStore& entry : stores) {
    if (entry.shipped_height >= height) complete_stores.push_back(entry.store);
  }
  return count_failure_domains(complete_stores);
}

Result<bool> BlockOffloader::offload_next_blocks(std::span<const ShippedStore> stores, Height height_max) {
  height_max = round_down_to_object_segment(height_max);
  Height target_height = 0;
  for (const ShippedStore& entry : stores) {
    const Height height = std::min(height_max, round_down_to_object_segment(entry.shipped_height));
    if (count_shipped_copies(stores, height) >= block_copy_count_min) target_height = std::max(target_height, height);
  }
  // It precedes the verification, so that a holder with a new disk does not fetch blocks only to delete them.
  block_store_.raise_offloaded_height(target_height);

  const std::vector<BlockKey> keys = block_store_.list_next_blocks(1);
  const Height deleted_height = keys.empty() ? height_max : round_down_to_object_segment(keys.front().height - 1);
  overdue_count_ = height_max - std::min(height_max, deleted_height);
  const Height previous_height = std::exchange(verified_height_, 0);
  if (deleted_height >= target_height) return false;
  const bool is_same_segment = round_down_to_object_segment(previous_height) == deleted_height;
  const Height first_height = (is_same_segment ? previous_height : deleted_height) + 1;
  const Height last_height = first_height + object_step_block_count - 1;

  ObjectStores intact_stores;
  Status last_failure;
  for (const ShippedStore& entry : stores) {
    if (entry.shipped_height < last_height) continue;
    const Status status = run_fallible_tasks(pool_, object_step_block_count, [&](size_t index) {
      return entry.shipper->verify_height(first_height + index);
    });
    if (!status) {
      last_failure = status;
      continue;
    }
    intact_stores.push_back(entry.store);
    if (count_failure_domains(intact_stores) < block_copy_count_min) continue;
    if (last_height % object_segment_height_count == 0) {
      block_store_.prune_through(last_height);
    } else {
      verified_height_ = last_height;
    }
    return true;
  }
  return last_failure.map([] { return false; });
}

Status BlockOffloader::fetch_back_next_blocks(const HeaderStore& header_store) {
  const Height last_height = block_store_.get_offloaded_height();
  const Height lower_height = round_down_to_object_segment(last_height - 1);
  std::vector<BlockKey> keys;
  for (Height height = std::max(lower_height, header_store.get_pruned_height()) + 1;
       height <= last_height && keys.size() < object_step_block_count; ++height) {
    const auto header = header_store.read_header(height);
    PROOFLEDGER_RETURN_IF_ERROR(header);
    if (const BlockKey key{height, header->ordering_id}; !block_store_.has_block(key)) keys.push_back(key);
  }
  if (keys.empty()) {
    block_store_.lower_offloaded_height(lower_height);
    return {};
  }
  std::vector<OrderedBlockPtr> blocks(keys.size());
  const auto fetch_block = [&](size_t index) {
    return block_store_.fetch_block(keys[index], 1).map([&](OrderedBlockPtr block) {
      blocks[index] = std::move(block);
    });
  };
  return run_fallible_tasks(pool_, keys.size(), fetch_block).map([&] { block_store_.append_blocks(blocks); });
}

}  // namespace proofledger
