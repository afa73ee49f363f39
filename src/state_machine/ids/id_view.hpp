#pragma once

#include <boost/container/small_vector.hpp>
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
  struct ChangedBlock {
    Height height = 0;
    std::vector<IdChange> changes;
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

/// The committer's view. It hashes an account's changes together, when a call needs that trie.
class IdTrieView final : public IdView {
 public:
  explicit IdTrieView(std::shared_ptr<IdStore> store = std::make_shared<IdStore>()) : store_(std::move(store)) {}

  AttemptState get_state(AccountId account_id, const IdSlot& slot, uint32_t index) const override;
  AttemptState get_finalized_state(AccountId account_id, const IdSlot& slot, uint32_t index) const override;
  void set_state(Height height, AccountId account_id, const IdSlot& slot, uint32_t index, AttemptState state) override;
  void unset_state(Height height, AccountId account_id, const IdSlot& slot, uint32_t index) override;
  /// Also passes the changes to the store.
  void finalize(Height height) override;

  /// Hashes the changes of many accounts together. Until the next change, any thread may then call compute_root() for
  /// them. `account_ids` has no duplicate.
  void update_tries(std::span<const AccountId> account_ids) const { apply_changes(account_ids, UINT64_MAX); }

  // The next two return nothing for an account without entries. The second reads no page.
  std::optional<Hash> compute_root(AccountId account_id) const { return get_id_root_hash(update_trie(account_id)); }
  std::optional<Hash> get_finalized_root(AccountId account_id) const {
    return get_id_root_hash(store_->tries_.get_root(account_id));
  }

  /// The same as extract_paths() for each account.
  std::vector<PartialIdTrie> extract_all_paths(std::map<AccountId, std::vector<IdSlot>> slots_by_account) const;
  // The next two return the smallest trie that reveals `slots`, which have any order.
  PartialIdTrie extract_paths(AccountId account_id, std::span<const IdSlot> slots) const {
    return extract_id_paths(update_trie(account_id), slots, workers_);
  }
  PartialIdTrie extract_finalized_paths(AccountId account_id, std::span<const IdSlot> slots) const {
    return extract_id_paths(store_->tries_.get_root(account_id), slots, workers_);
  }

 private:
  /// An account's trie after one block.
  struct Version {
    Height height = 0;
    boost::container::small_vector<IdChange, 1> changes;
    /// The previous version with the first `applied_count` changes. Unused while that count is 0.
    IdNodePtr root;
    size_t applied_count = 0;
  };
  struct ChangedBlock {
    Height height = 0;
    /// May list an account twice, or one whose changes were undone.
    std::vector<AccountId> account_ids;
  };

  /// Returns the account's trie with all changes.
  const IdNodePtr& update_trie(AccountId account_id) const;
  /// Brings the versions up to `height` up to date.
  void apply_changes(std::span<const AccountId> account_ids, Height height) const;
  void finalize_block(ChangedBlock& block);

  static constexpr unsigned thread_count_max = 8;

  std::shared_ptr<IdStore> store_;
  mutable WorkerPool workers_{std::min(get_core_count(), thread_count_max)};
  /// By ascending height. No version is without changes.
  mutable boost::unordered_flat_map<AccountId, std::vector<Version>> versions_;
  std::deque<ChangedBlock> blocks_;
};

}  // namespace proofledger
