#pragma once

#include <deque>

#include "ids/id_read_set.hpp"

namespace proofledger {

/// The ids after the finalized block, and after the unfinalized changes. One thread at a time may use a view. Any call
/// that needs a page that is not cached blocks, and may throw IdPageError; it never takes such a state for `unused`.
class IdView {
 public:
  virtual ~IdView() = default;

  virtual AttemptState get_state(AccountId account_id, const IdSlot& slot, uint32_t index) const = 0;
  virtual AttemptState get_finalized_state(AccountId account_id, const IdSlot& slot, uint32_t index) const = 0;
  /// Changes an unused state in the block at `height`, which is at least the height of every other change.
  virtual void set_state(Height height, AccountId account_id, const IdSlot& slot, uint32_t index,
                         AttemptState state) = 0;
  /// Undoes a change of the newest block that has one. The cheapest order is the reverse of set_state().
  virtual void unset_state(Height height, AccountId account_id, const IdSlot& slot, uint32_t index) = 0;
  /// Finalizes the changes up to `height`.
  virtual void finalize(Height height) = 0;

 protected:
  struct ChangedBlock {
    Height height = 0;
    /// Not empty.
    std::vector<IdChange> changes;
  };
};

/// The executor's view, which hashes nothing. It keeps each change in memory until the store has it.
class IdOverlayView final : public IdView {
 public:
  explicit IdOverlayView(std::shared_ptr<const IdStore> store = std::make_shared<IdStore>())
      : store_(std::move(store)) {}

  AttemptState get_state(AccountId account_id, const IdSlot& slot, uint32_t index) const override;
  AttemptState get_finalized_state(AccountId account_id, const IdSlot& slot, uint32_t index) const override;
  void set_state(Height height, AccountId account_id, const IdSlot& slot, uint32_t index, AttemptState state) override;
  void unset_state(Height height, AccountId account_id, const IdSlot& slot, uint32_t index) override;
  void finalize(Height height) override;

  /// Replaces the previous one. `read_set` is null, or a complete one of this view's store.
  void set_read_set(IdReadSetPtr read_set) { read_set_ = std::move(read_set); }

 private:
  struct OverlayEntry {
    AttemptStates executed;
    /// A subset of `executed`.
    AttemptStates finalized;
  };

  AttemptState read_state(const AccountSlot& key, uint32_t index, AttemptStates OverlayEntry::* version) const;
  void erase_state(const AccountSlot& key, uint32_t index);

  std::shared_ptr<const IdStore> store_;
  IdReadSetPtr read_set_;
  AccountSlotMap<OverlayEntry> entries_;
  std::deque<ChangedBlock> unfinalized_blocks_;
  /// Finalized in this view, but perhaps not yet in the store.
  std::deque<ChangedBlock> finalized_blocks_;
};

/// The committer's view. It hashes the changes of one height together, as one version, when a call needs a trie.
/// Undoing a part of a version hashes the other part again.
class IdTrieView final : public IdView {
 public:
  explicit IdTrieView(std::shared_ptr<IdStore> store = std::make_shared<IdStore>()) : store_(std::move(store)) {}

  AttemptState get_state(AccountId account_id, const IdSlot& slot, uint32_t index) const override;
  AttemptState get_finalized_state(AccountId account_id, const IdSlot& slot, uint32_t index) const override;
  void set_state(Height height, AccountId account_id, const IdSlot& slot, uint32_t index, AttemptState state) override;
  void unset_state(Height height, AccountId account_id, const IdSlot& slot, uint32_t index) override;
  /// Also passes the changes to the store.
  void finalize(Height height) override;

  /// Hashes all changes. Until the next change, any thread may then call get_trie() and compute_root().
  void update_tries() const { create_versions(UINT64_MAX); }
  /// Likewise, but as one version for all heights, which share the work. Undoing or finalizing only some of those
  /// heights hashes them again.
  void update_tries_together() const {
    if (!pending_blocks_.empty()) create_version(pending_blocks_.size());
  }
  /// Returns the account's trie with all changes.
  IdNodePtr get_trie(AccountId account_id) const { return update_trie(account_id); }

  // The next two return nothing for an account without entries. The second reads no page.
  std::optional<Hash> compute_root(AccountId account_id) const {
    const SharedIdNode* root = update_trie(account_id);
    return root != nullptr ? std::optional(root->hash) : std::nullopt;
  }
  std::optional<Hash> get_finalized_root(AccountId account_id) const {
    return get_id_root_hash(store_->tries_.get_root(account_id));
  }

  // The next two return the smallest trie that reveals `slots`, which have any order.
  PartialIdTrie extract_paths(AccountId account_id, std::span<const IdSlot> slots) const {
    return extract_id_paths(get_trie(account_id), slots, workers_);
  }
  PartialIdTrie extract_finalized_paths(AccountId account_id, std::span<const IdSlot> slots) const {
    return extract_id_paths(store_->tries_.get_root(account_id), slots, workers_);
  }

 private:
  struct ChangedTrie {
    AccountId account_id = 0;
    uint32_t slot_count = 0;
    /// An earlier version or the store owns it.
    const SharedIdNode* old_root = nullptr;
    IdNodePtr new_root;
  };
  /// The tries after all or some changes of consecutive blocks.
  struct Version {
    /// Not empty.
    std::vector<ChangedBlock> blocks;
    /// By ascending account.
    std::vector<ChangedTrie> tries;
  };

  /// Returns the account's trie with all changes.
  const SharedIdNode* update_trie(AccountId account_id) const;
  /// Returns the account's trie without the pending changes.
  const SharedIdNode* get_hashed_root(AccountId account_id) const;
  /// Hashes the pending changes up to `height`.
  void create_versions(Height height) const;
  /// Hashes the first `block_count` of `pending_blocks_`.
  void create_version(size_t block_count) const;
  /// Makes the changes of the newest version pending again.
  void remove_newest_version();
  void finalize_oldest_version();

  static constexpr unsigned thread_count_max = 8;

  std::shared_ptr<IdStore> store_;
  mutable WorkerPool workers_{std::min(get_core_count(), thread_count_max)};
  /// The unfinalized versions, the oldest first.
  mutable std::deque<Version> versions_;
  /// The newest root of each account that has one in `versions_`.
  mutable boost::unordered_flat_map<AccountId, const SharedIdNode*> newest_roots_;
  /// The changes after the newest version.
  mutable std::deque<ChangedBlock> pending_blocks_;
  /// The states of `pending_blocks_`. Absent until get_state() needs them, which is rare.
  mutable std::optional<AccountSlotMap<AttemptStates>> pending_states_;
};

}  // namespace proofledger
