#pragma once

#include <gtest/gtest.h>

#include "ids/id_flush.hpp"
#include "ids/id_model.hpp"
#include "ids/id_view.hpp"

namespace proofledger {

/// The expected ids of each account.
using IdModels = std::map<AccountId, IdModel>;

inline void expect_modelled_ids(const IdTries& tries, const IdModels& models) {
  WorkerPool workers(2);
  for (const auto& [account_id, model] : models) {
    const IdNodePtr& root = tries.get_root(account_id);
    ASSERT_EQ(get_id_root_hash(root), model.compute_root());
    // This hashes the entries that it reads.
    ASSERT_EQ(extract_id_paths(root, model.list_slots(), workers).compute_root(), model.compute_root());
    for (const IdSlot& slot : model.list_slots()) {
      const AttemptStates states = read_id_states(root, slot);
      for (uint32_t index = 0; index < 64; ++index) ASSERT_EQ(states.get_state(index), model.get_state(slot, index));
    }
  }
}

/// A store with a page directory, and the model of what its committer has set. Account 0 gets most ids.
struct ModelledIdStore {
  static constexpr uint32_t account_count = 8;

  ModelledIdStore(FileSystem& file_system, const std::filesystem::path& path, uint64_t seed = 1)
      : random(seed), directory(std::make_shared<IdPageDirectory>(file_system, path, /*cache_size=*/0)) {}

  void commit_block(size_t change_count) {
    ++height;
    for (size_t count = 0; count < change_count; ++count) {
      const auto account_id = static_cast<AccountId>(random() % 4 != 0 ? 0 : random() % account_count);
      const ModelState change = models[account_id].draw_change(random);
      models[account_id].set_state(change);
      view->set_state(height, account_id, change.slot, change.index, change.state);
    }
    for (const auto& [account_id, model] : models) view->compute_root(account_id);
  }

  void finalize_block(size_t change_count) {
    commit_block(change_count);
    view->finalize(height);
  }

  IdFlush start_flush(const IdFlushLimits& limits = {}) { return {store, store->pin_tries(), limits, random()}; }

  std::mt19937_64 random;
  std::shared_ptr<IdPageDirectory> directory;
  std::shared_ptr<IdStore> store = std::make_shared<IdStore>(IdTries(), directory);
  std::optional<IdTrieView> view{std::in_place, store};
  IdModels models;
  Height height = 0;
};

}  // namespace proofledger
