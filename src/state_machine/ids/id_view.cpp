#include "ids/id_view.hpp"

#include "base/assert.hpp"
#include "base/hex.hpp"
#include "base/radix_sort.hpp"
#include "ids/id_trie_update.hpp"

namespace proofledger {
namespace {

/// A larger table shrinks when it is mostly empty, which returns the memory of a past backlog.
constexpr size_t retained_bucket_count = size_t{1} << 18;

template <typename Table>
void shrink_table(Table& table) {
  if (table.bucket_count() > retained_bucket_count && table.size() < table.bucket_count() / 8) table.rehash(0);
}

template <typename Blocks>
void append_change(Blocks& blocks, Height height, const IdChange& change) {
  if (blocks.empty() || blocks.back().height < height) blocks.push_back({.height = height});
  PROOFLEDGER_ASSERT(blocks.back().height == height, "an id changes at height {} after one at height {}", height,
                     blocks.back().height);
  blocks.back().changes.push_back(change);
}

/// Removes a change from the last of `blocks`, and that block if it becomes empty. Returns false if it is not there.
template <typename Blocks>
bool try_remove_change(Blocks& blocks, Height height, const AccountSlot& key, uint32_t index) {
  if (blocks.empty()) return false;
  PROOFLEDGER_ASSERT(blocks.back().height == height, "height {} does not have the newest id change", height);
  auto& changes = blocks.back().changes;
  const auto change = std::find_if(changes.rbegin(), changes.rend(),
                                   [&](const IdChange& other) { return other.key == key && other.index == index; });
  if (change == changes.rend()) return false;
  changes.erase(std::prev(change.base()));
  if (changes.empty()) blocks.pop_back();
  return true;
}

void assert_change_exists(bool exists, Height height, const AccountSlot& key, uint32_t index) {
  PROOFLEDGER_ASSERT(exists, "block {} did not set state {} of id slot {} of account {}", height, index,
                     format_hex(key.slot), key.account_id);
}

/// Calls visit(window) for consecutive parts of `changed_tries`, after it has started to load their roots in `tries`.
template <typename ChangedTrie, typename Visitor>
void visit_prefetched_windows(const IdTries& tries, std::span<ChangedTrie> changed_tries, const Visitor& visit) {
  std::array<AccountId, IdTries::prefetch_count_max> account_ids{};
  while (!changed_tries.empty()) {
    const auto window = changed_tries.first(std::min(account_ids.size(), changed_tries.size()));
    changed_tries = changed_tries.subspan(window.size());
    std::ranges::transform(window, account_ids.begin(), &ChangedTrie::account_id);
    tries.prefetch_roots(std::span(account_ids).first(window.size()));
    visit(window);
  }
}

}  // namespace

AttemptState IdOverlayView::get_state(AccountId account_id, const IdSlot& slot, uint32_t index) const {
  return read_state({account_id, slot}, index, &OverlayEntry::executed);
}

AttemptState IdOverlayView::get_finalized_state(AccountId account_id, const IdSlot& slot, uint32_t index) const {
  return read_state({account_id, slot}, index, &OverlayEntry::finalized);
}

AttemptState IdOverlayView::read_state(const AccountSlot& key, uint32_t index,
                                       AttemptStates OverlayEntry::* version) const {
  const auto entry = entries_.find(key);
  if (entry != entries_.end() && entry->second.executed.get_state(index) != AttemptState::unused) {
    return (entry->second.*version).get_state(index);
  }
  if (const AttemptStates* states = read_set_ ? read_set_->find_states(key) : nullptr) return states->get_state(index);
  return read_id_states(store_->get_root(key.account_id), key.slot).get_state(index);
}

void IdOverlayView::set_state(Height height, AccountId account_id, const IdSlot& slot, uint32_t index,
                              AttemptState state) {
  append_change(unfinalized_blocks_, height, {{account_id, slot}, static_cast<uint8_t>(index), state});
  entries_[{account_id, slot}].executed.set_state(index, state);
}

void IdOverlayView::unset_state(Height height, AccountId account_id, const IdSlot& slot, uint32_t index) {
  const AccountSlot key{account_id, slot};
  assert_change_exists(try_remove_change(unfinalized_blocks_, height, key, index), height, key, index);
  erase_state(key, index);
}

void IdOverlayView::finalize(Height height) {
  for (; !unfinalized_blocks_.empty() && unfinalized_blocks_.front().height <= height;
       unfinalized_blocks_.pop_front()) {
    for (const IdChange& change : unfinalized_blocks_.front().changes) {
      entries_.at(change.key).finalized.set_state(change.index, change.state);
    }
    finalized_blocks_.push_back(std::move(unfinalized_blocks_.front()));
  }
  const Height settled_height = store_->get_settled_height();
  for (; !finalized_blocks_.empty() && finalized_blocks_.front().height <= settled_height;
       finalized_blocks_.pop_front()) {
    for (const IdChange& change : finalized_blocks_.front().changes) erase_state(change.key, change.index);
  }
  shrink_table(entries_);
}

void IdOverlayView::erase_state(const AccountSlot& key, uint32_t index) {
  const auto entry = entries_.find(key);
  entry->second.executed.set_state(index, AttemptState::unused);
  entry->second.finalized.set_state(index, AttemptState::unused);
  if (entry->second.executed.is_unused()) entries_.erase(entry);
}

// It hashes nothing, because undoing a block may read a state between any two changes.
AttemptState IdTrieView::get_state(AccountId account_id, const IdSlot& slot, uint32_t index) const {
  if (!pending_states_) {
    pending_states_.emplace();
    for (const ChangedBlock& block : pending_blocks_) {
      for (const IdChange& change : block.changes) (*pending_states_)[change.key].set_state(change.index, change.state);
    }
  }
  AttemptStates states = read_id_states(get_hashed_root(account_id), slot);
  if (const auto pending = pending_states_->find({account_id, slot}); pending != pending_states_->end())
    states.add_states(pending->second);
  return states.get_state(index);
}

AttemptState IdTrieView::get_finalized_state(AccountId account_id, const IdSlot& slot, uint32_t index) const {
  return read_id_states(store_->tries_.get_root(account_id), slot).get_state(index);
}

void IdTrieView::set_state(Height height, AccountId account_id, const IdSlot& slot, uint32_t index,
                           AttemptState state) {
  append_change(pending_blocks_, height, {{account_id, slot}, static_cast<uint8_t>(index), state});
  if (pending_states_) (*pending_states_)[{account_id, slot}].set_state(index, state);
}

void IdTrieView::unset_state(Height height, AccountId account_id, const IdSlot& slot, uint32_t index) {
  const AccountSlot key{account_id, slot};
  while (!try_remove_change(pending_blocks_, height, key, index)) {
    assert_change_exists(!versions_.empty() && versions_.back().blocks.back().height == height, height, key, index);
    remove_newest_version();
  }
  if (pending_states_) pending_states_->at(key).set_state(index, AttemptState::unused);
}

void IdTrieView::finalize(Height height) {
  const auto spans_height = [&](const Version& version) {
    return version.blocks.front().height <= height && height < version.blocks.back().height;
  };
  const auto removed_count = versions_.end() - std::ranges::find_if(versions_, spans_height);
  for (ptrdiff_t count = 0; count < removed_count; ++count) remove_newest_version();
  create_versions(height);
  while (!versions_.empty() && versions_.front().blocks.back().height <= height) finalize_oldest_version();
  shrink_table(newest_roots_);
  store_->height_ = height;
}

const SharedIdNode* IdTrieView::update_trie(AccountId account_id) const {
  update_tries();
  return get_hashed_root(account_id);
}

const SharedIdNode* IdTrieView::get_hashed_root(AccountId account_id) const {
  const auto root = newest_roots_.find(account_id);
  return root != newest_roots_.end() ? root->second : store_->tries_.get_root(account_id).get();
}

void IdTrieView::create_versions(Height height) const {
  while (!pending_blocks_.empty() && pending_blocks_.front().height <= height) create_version(1);
}

void IdTrieView::create_version(size_t block_count) const {
  const auto end = pending_blocks_.begin() + static_cast<ptrdiff_t>(block_count);
  const Height previous_height = versions_.empty() ? 0 : versions_.back().blocks.back().height;
  PROOFLEDGER_ASSERT(previous_height <= pending_blocks_.front().height,
                     "an id changes at height {} after one at height {}", pending_blocks_.front().height,
                     previous_height);
  std::vector<std::pair<AccountId, const IdChange*>> order;
  order.reserve(pending_blocks_.front().changes.size());
  for (auto block = pending_blocks_.begin(); block != end; ++block) {
    block->changes.shrink_to_fit();
    for (const IdChange& change : block->changes) order.emplace_back(change.key.account_id, &change);
  }
  sort_by_integer_key(std::span(order), [](const auto& element) { return element.first; });

  // The entries of each account are consecutive.
  std::vector<IdEntry> entries;
  entries.reserve(order.size());
  Version version;
  version.tries.reserve(
      1 + std::transform_reduce(order.begin() + 1, order.end(), order.begin(), size_t{0}, std::plus(),
                                [](const auto& next, const auto& previous) { return next.first != previous.first; }));
  for (const auto& [account_id, change_pointer] : order) {
    const IdChange& change = *change_pointer;
    const bool is_first = version.tries.empty() || version.tries.back().account_id != account_id;
    if (is_first) version.tries.push_back({.account_id = account_id});
    if (is_first || count_common_bits(entries.back().slot, change.key.slot) != slot_bit_count) {
      entries.push_back({.slot = change.key.slot});
      ++version.tries.back().slot_count;
    }
    entries.back().states.set_state(change.index, change.state);
  }

  std::vector<IdTrieUpdate> updates;
  updates.reserve(version.tries.size());
  std::span remaining_entries(entries);
  visit_prefetched_windows(store_->tries_, std::span(version.tries), [&](std::span<ChangedTrie> window) {
    for (ChangedTrie& trie : window) {
      trie.old_root = get_hashed_root(trie.account_id);
      updates.push_back({trie.old_root, normalize_entries(remaining_entries.first(trie.slot_count)), &trie.new_root});
      remaining_entries = remaining_entries.subspan(trie.slot_count);
    }
  });
  add_id_entries(updates, workers_);

  for (const ChangedTrie& trie : version.tries) newest_roots_[trie.account_id] = trie.new_root.get();
  std::move(pending_blocks_.begin(), end, std::back_inserter(version.blocks));
  versions_.push_back(std::move(version));
  pending_blocks_.erase(pending_blocks_.begin(), end);
  pending_states_.reset();
}

void IdTrieView::remove_newest_version() {
  Version& version = versions_.back();
  std::vector<ReplacedTrie> replaced_tries;
  replaced_tries.reserve(version.tries.size());
  visit_prefetched_windows(store_->tries_, std::span(version.tries), [&](std::span<ChangedTrie> window) {
    for (ChangedTrie& trie : window) {
      if (trie.old_root == store_->tries_.get_root(trie.account_id)) {
        newest_roots_.erase(trie.account_id);
      } else {
        newest_roots_[trie.account_id] = trie.old_root;
      }
      replaced_tries.push_back({std::move(trie.new_root), trie.slot_count});
    }
  });
  if (!pending_blocks_.empty() && pending_blocks_.front().height == version.blocks.back().height) {
    std::ranges::copy(pending_blocks_.front().changes, std::back_inserter(version.blocks.back().changes));
    pending_blocks_.pop_front();
  }
  std::move(version.blocks.rbegin(), version.blocks.rend(), std::front_inserter(pending_blocks_));
  versions_.pop_back();
  pending_states_.reset();
  release_id_tries(std::move(replaced_tries), workers_);
}

void IdTrieView::finalize_oldest_version() {
  Version& version = versions_.front();
  std::vector<ReplacedTrie> replaced_tries;
  replaced_tries.reserve(version.tries.size());
  visit_prefetched_windows(store_->tries_, std::span(version.tries), [&](std::span<ChangedTrie> window) {
    for (const ChangedTrie& trie : window) {
      const auto newest_root = newest_roots_.find(trie.account_id);
      if (newest_root->second == trie.new_root) newest_roots_.erase(newest_root);
    }
    const std::lock_guard lock(store_->mutex_);
    for (ChangedTrie& trie : window)
      replaced_tries.push_back({store_->tries_.set_root(trie.account_id, std::move(trie.new_root)), trie.slot_count});
  });
  versions_.pop_front();
  release_id_tries(std::move(replaced_tries), workers_);
}

}  // namespace proofledger
