#include "ids/id_view.hpp"

#include "base/assert.hpp"
#include "base/hex.hpp"

namespace proofledger {
namespace {

/// Returns the last of `blocks`, after appending one unless its height is `height`.
template <typename Blocks>
typename Blocks::reference open_block(Blocks& blocks, Height height) {
  if (blocks.empty() || blocks.back().height < height) blocks.push_back({.height = height});
  PROOFLEDGER_ASSERT(blocks.back().height == height, "an id changes at height {} after one at height {}", height,
                     blocks.back().height);
  return blocks.back();
}

/// Removes a change from the last of `blocks`, and that block if it becomes empty. Returns the change's position.
template <typename Blocks>
size_t remove_change(Blocks& blocks, Height height, const AccountSlot& key, uint32_t index) {
  PROOFLEDGER_ASSERT(!blocks.empty() && blocks.back().height == height, "height {} does not have the newest id change",
                     height);
  std::vector<IdChange>& changes = blocks.back().changes;
  const auto change = std::find_if(changes.rbegin(), changes.rend(),
                                   [&](const IdChange& other) { return other.key == key && other.index == index; });
  PROOFLEDGER_ASSERT(change != changes.rend(), "block {} did not set state {} of id slot {} of account {}", height,
                     index, format_hex(key.slot), key.account_id);
  const auto position = static_cast<size_t>(changes.rend() - change) - 1;
  changes.erase(std::prev(change.base()));
  if (changes.empty()) blocks.pop_back();
  return position;
}

IdEntries convert_to_entries(std::span<const IdChange> changes) {
  std::vector<IdEntry> entries;
  for (const IdChange& change : changes) {
    if (entries.empty() || entries.back().slot != change.key.slot) entries.push_back({.slot = change.key.slot});
    entries.back().states.set_state(change.index, change.state);
  }
  return normalize_entries(std::move(entries));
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
  open_block(unfinalized_blocks_, height).changes.push_back({{account_id, slot}, static_cast<uint8_t>(index), state});
  entries_[{account_id, slot}].executed.set_state(index, state);
}

void IdOverlayView::unset_state(Height height, AccountId account_id, const IdSlot& slot, uint32_t index) {
  remove_change(unfinalized_blocks_, height, {account_id, slot}, index);
  erase_state({account_id, slot}, index);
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
}

void IdOverlayView::erase_state(const AccountSlot& key, uint32_t index) {
  const auto entry = entries_.find(key);
  entry->second.executed.set_state(index, AttemptState::unused);
  entry->second.finalized.set_state(index, AttemptState::unused);
  if (entry->second.executed.is_unused()) entries_.erase(entry);
}

AttemptState IdTrieView::get_state(AccountId account_id, const IdSlot& slot, uint32_t index) const {
  return read_id_states(update_trie(account_id), slot).get_state(index);
}

AttemptState IdTrieView::get_finalized_state(AccountId account_id, const IdSlot& slot, uint32_t index) const {
  return read_id_states(store_->tries_.get_root(account_id), slot).get_state(index);
}

void IdTrieView::set_state(Height height, AccountId account_id, const IdSlot& slot, uint32_t index,
                           AttemptState state) {
  std::vector<IdChange>& changes = open_block(versions_[account_id], height).changes;
  if (changes.empty()) {
    auto block = std::ranges::lower_bound(blocks_, height, {}, &ChangedBlock::height);
    if (block == blocks_.end() || block->height != height) block = blocks_.insert(block, {.height = height});
    block->account_ids.push_back(account_id);
  }
  changes.push_back({{account_id, slot}, static_cast<uint8_t>(index), state});
}

void IdTrieView::unset_state(Height height, AccountId account_id, const IdSlot& slot, uint32_t index) {
  std::vector<Version>& versions = versions_[account_id];
  const size_t position = remove_change(versions, height, {account_id, slot}, index);
  if (versions.empty()) {
    versions_.erase(account_id);
  } else if (Version& last = versions.back(); last.height == height && position < last.applied_count) {
    last.applied_count = 0;
  }
}

void IdTrieView::finalize(Height height) {
  for (; !blocks_.empty() && blocks_.front().height <= height; blocks_.pop_front()) {
    const ChangedBlock& block = blocks_.front();
    for (const AccountId account_id : block.account_ids) {
      const auto versions = versions_.find(account_id);
      if (versions == versions_.end() || versions->second.front().height != block.height) continue;
      const IdNodePtr& root = update_trie(account_id, block.height);
      // The replaced nodes are freed outside the lock.
      const IdNodePtr replaced_root = store_->tries_.get_root(account_id);
      {
        const std::lock_guard lock(store_->mutex_);
        store_->tries_.set_root(account_id, root);
      }
      versions->second.erase(versions->second.begin());
      if (versions->second.empty()) versions_.erase(versions);
    }
  }
  store_->height_ = height;
}

const IdNodePtr& IdTrieView::update_trie(AccountId account_id, Height height) const {
  const IdNodePtr* root = &store_->tries_.get_root(account_id);
  const auto versions = versions_.find(account_id);
  if (versions == versions_.end()) return *root;
  for (Version& version : versions->second) {
    if (version.height > height) break;
    if (version.applied_count < version.changes.size()) {
      IdTrieUpdate update{version.applied_count == 0 ? *root : version.root,
                          convert_to_entries(std::span(version.changes).subspan(version.applied_count))};
      add_id_entries({&update, 1}, workers_);
      version.root = std::move(update.root);
      version.applied_count = version.changes.size();
    }
    root = &version.root;
  }
  return *root;
}

}  // namespace proofledger
