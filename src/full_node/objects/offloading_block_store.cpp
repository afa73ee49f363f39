#include "objects/offloading_block_store.hpp"

#include "objects/object_reads.hpp"
#include "objects/offloaded_height_file.hpp"

namespace proofledger {

Result<std::unique_ptr<OffloadingBlockStore>> OffloadingBlockStore::open(Dependencies dependencies,
                                                                         Height final_height) {
  const auto height =
      read_offloaded_height(dependencies.file_system, dependencies.data_directory, dependencies.chain_id);
  PROOFLEDGER_RETURN_IF_ERROR(height);
  return std::make_unique<OffloadingBlockStore>(std::move(dependencies),
                                                std::min(*height, round_down_to_object_segment(final_height)));
}

void OffloadingBlockStore::raise_offloaded_height(Height height) {
  if (height <= offloaded_height_) return;
  write_offloaded_height(dependencies_.file_system, dependencies_.data_directory, dependencies_.chain_id, height);
  offloaded_height_ = height;
}

void OffloadingBlockStore::lower_offloaded_height(Height height) {
  write_offloaded_height(dependencies_.file_system, dependencies_.data_directory, dependencies_.chain_id, height);
  offloaded_height_ = height;
}

bool OffloadingBlockStore::has_free_space() const {
  std::error_code error;
  const auto space = std::filesystem::space(dependencies_.data_directory / "blocks", error);
  return !error && space.available >= space.capacity / 10;
}

void OffloadingBlockStore::report_damage(Height height) const {
  constexpr size_t damaged_height_count_max = 1024;
  const std::lock_guard lock(damage_mutex_);
  if (damaged_heights_.size() < damaged_height_count_max) damaged_heights_.insert(height);
}

std::optional<Height> OffloadingBlockStore::take_damaged_height() {
  const std::lock_guard lock(damage_mutex_);
  if (damaged_heights_.empty()) return std::nullopt;
  return damaged_heights_.extract(damaged_heights_.begin()).value();
}

Result<OrderedBlockPtr> OffloadingBlockStore::fetch_block(const BlockKey& key, size_t object_copy_count) const {
  if (auto block = local_.read_block(key); block || key.height > offloaded_height_) return block;
  ObjectStores intact_stores;
  for (const auto& store : get_stores()) {
    if (!store->is_reachable()) continue;
    auto block = read_block_object(*store, keys_, key);
    if (block) {
      intact_stores.push_back(store);
      if (count_failure_domains(intact_stores) >= object_copy_count) return block;
    } else if (is_object_damage(block.error())) {
      report_damage(key.height);
    }
  }
  return make_error("not_found", "{} independent object stores have delivered block {}, expected {}",
                    count_failure_domains(intact_stores), key.height, object_copy_count);
}

}  // namespace proofledger
