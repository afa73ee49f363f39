#include "ids/id_view.hpp"

#include "base/assert.hpp"
#include "base/hex.hpp"
#include "base/radix_sort.hpp"

namespace proofledger {
namespace {

/// A larger table shrinks when it is mostly empty, which returns the memory of a past backlog.
constexpr size_t retained_bucket_count = size_t{1} << 18;

template <typename Table>
void shrink_table(Table& table) {
  if (table.bucket_count() > retained_bucket_count && table.size() < table.bucket_count() / 8) table.rehash(0);
}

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
  auto& changes = blocks.back().changes;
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
  entries.reserve(changes.size());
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
  shrink_table(entries_);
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
  auto& changes = open_block(versions_[account_id], height).changes;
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
  for (; !blocks_.empty() && blocks_.front().height <= height; blocks_.pop_front()) finalize_block(blocks_.front());
  shrink_table(versions_);
  store_->height_ = height;
}

void IdTrieView::finalize_block(ChangedBlock& block) {
  std::vector<AccountId>& account_ids = block.account_ids;
  sort_by_integer_key(std::span(account_ids), std::identity());
  account_ids.erase(std::ranges::unique(account_ids).begin(), account_ids.end());
  apply_changes(account_ids, block.height);
  std::vector<ReplacedTrie> replaced_tries;
  replaced_tries.reserve(account_ids.size());
  for (const AccountId account_id : account_ids) {
    const auto versions = versions_.find(account_id);
    if (versions == versions_.end() || versions->second.front().height != block.height) continue;
    Version& version = versions->second.front();
    std::unique_lock lock(store_->mutex_);
    replaced_tries.push_back({store_->tries_.set_root(account_id, std::move(version.root)), version.changes.size()});
    lock.unlock();
    versions->second.erase(versions->second.begin());
    if (versions->second.empty()) versions_.erase(versions);
  }
  release_id_tries(std::move(replaced_tries), workers_);
}

std::vector<PartialIdTrie> IdTrieView::extract_all_paths(
    std::map<AccountId, std::vector<IdSlot>> slots_by_account) const {
  std::vector<IdPathRequest> requests;
  requests.reserve(slots_by_account.size());
  for (auto& [account_id, slots] : slots_by_account)
    requests.push_back({update_trie(account_id).get(), std::move(slots)});
  return extract_id_paths(std::move(requests), workers_);
}

const IdNodePtr& IdTrieView::update_trie(AccountId account_id) const {
  const auto versions = versions_.find(account_id);
  if (versions == versions_.end()) return store_->tries_.get_root(account_id);
  const Version& last = versions->second.back();
  if (last.applied_count < last.changes.size()) apply_changes({&account_id, 1}, UINT64_MAX);
  return last.root;
}

// A version builds on the previous one, so each round updates the oldest outdated version of every account.
void IdTrieView::apply_changes(std::span<const AccountId> account_ids, Height height) const {
  const auto is_outdated = [&](const Version& version) {
    return version.height <= height && version.applied_count < version.changes.size();
  };
  for (std::vector remaining_ids(account_ids.begin(), account_ids.end()); !remaining_ids.empty();) {
    std::vector<Version*> updated_versions;
    std::vector<IdTrieUpdate> updates;
    for (const AccountId account_id : std::exchange(remaining_ids, {})) {
      const auto entry = versions_.find(account_id);
      if (entry == versions_.end()) continue;
      std::vector<Version>& versions = entry->second;
      // Only the newest versions can be outdated.
      auto version = std::ranges::upper_bound(versions, height, {}, &Version::height);
      if (version == versions.begin() || !is_outdated(version[-1])) continue;
      --version;
      if (version != versions.begin() && is_outdated(version[-1])) remaining_ids.push_back(account_id);
      while (version != versions.begin() && is_outdated(version[-1])) --version;
      const IdNodePtr& previous_root =
          version == versions.begin() ? store_->tries_.get_root(account_id) : version[-1].root;
      const std::span changes(version->changes.data(), version->changes.size());
      updates.push_back({version->applied_count == 0 ? previous_root : version->root,
                         convert_to_entries(changes.subspan(version->applied_count))});
      updated_versions.push_back(&*version);
    }
    add_id_entries(updates, workers_);
    std::vector<ReplacedTrie> replaced_tries;
    for (size_t index = 0; index < updates.size(); ++index) {
      Version& version = *updated_versions[index];
      if (version.root) replaced_tries.push_back({std::move(version.root), updates[index].entries.size()});
      version.root = std::move(updates[index].root);
      version.applied_count = version.changes.size();
    }
    release_id_tries(std::move(replaced_tries), workers_);
  }
}

}  // namespace proofledger
