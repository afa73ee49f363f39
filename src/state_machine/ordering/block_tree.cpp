#include "ordering/block_tree.hpp"

#include "base/assert.hpp"

namespace proofledger {
namespace {

// A follower learns of finality later than the leader does, so it accepts a longer tail than a leader creates.
constexpr Height linked_block_count_max = 2 * tail_block_count_max;
constexpr size_t fork_entry_count_max = 2 * tail_block_count_max;

}  // namespace

BlockTree::Entry* BlockTree::insert_entry(const BlockKey& key, Manifest manifest) {
  if (key.height <= get_root_height()) return nullptr;
  if (entries_.size() >= chain_.size() + fork_entry_count_max) {
    std::erase_if(entries_, [&](const auto& entry) { return !is_on_chain(entry.first); });
    ++revision_;
  }
  const auto [position, is_inserted] = entries_.try_emplace(key, Entry{.manifest = std::move(manifest)});
  if (is_inserted) ++revision_;
  return &position->second;
}

void BlockTree::add_manifest(Manifest manifest) {
  const BlockKey key = manifest.compute_key();
  insert_entry(key, std::move(manifest));
}

void BlockTree::add_data(OrderedBlockPtr block) {
  if (Entry* entry = insert_entry(block->block->get_key(), block->get_manifest())) entry->data = std::move(block);
}

void BlockTree::mark_durable(const BlockKey& key) {
  const auto found = entries_.find(key);
  if (found == entries_.end()) return;
  found->second.is_durable = true;
  release_data_if_unused(key);
  extend_durable_prefix();
}

const BlockTree::Entry* BlockTree::find_entry(const BlockKey& key) const {
  const auto found = entries_.find(key);
  return found == entries_.end() ? nullptr : &found->second;
}

bool BlockTree::is_on_chain(const BlockKey& key) const {
  return key.height >= get_root_height() && key.height <= get_tip().height && get_key(key.height) == key;
}

Linkage BlockTree::find_linkage(const BlockKey& key) const {
  if (key.height > final_height_ + linked_block_count_max) return {Linkage::State::rejected, key};
  BlockKey ancestor = key;
  while (!is_on_chain(ancestor)) {
    if (ancestor.height <= final_height_) return {Linkage::State::rejected, ancestor};
    const Entry* entry = find_entry(ancestor);
    if (entry == nullptr) return {Linkage::State::incomplete, ancestor};
    ancestor = entry->manifest.get_parent_key();
  }
  return {Linkage::State::linked, ancestor};
}

Linkage BlockTree::select_tip(const BlockKey& key) {
  const Linkage linkage = find_linkage(key);
  if (linkage.state != Linkage::State::linked || key == get_tip()) return linkage;
  truncate_chain(std::max(linkage.key.height, final_height_));
  std::vector<BlockKey> branch;
  for (BlockKey block = key; block != linkage.key; block = entries_.at(block).manifest.get_parent_key()) {
    branch.push_back(block);
  }
  chain_.insert(chain_.end(), branch.rbegin(), branch.rend());
  extend_durable_prefix();
  ++revision_;
  return linkage;
}

void BlockTree::append_final(const BlockKey& key) {
  PROOFLEDGER_ASSERT(key.height == final_height_ + 1, "final block {} follows {}", key.height, final_height_);
  if (!is_on_chain(key)) {
    truncate_chain(final_height_);
    chain_.push_back(key);
    extend_durable_prefix();
  }
  ++final_height_;
  ++revision_;
}

void BlockTree::advance_root(Height height) {
  PROOFLEDGER_ASSERT(height <= std::min(final_height_, get_durable_height()), "block {} is not final and durable",
                     height);
  for (; get_root_height() < height; --durable_count_) chain_.pop_front();
  entries_.erase(entries_.begin(), entries_.lower_bound(BlockKey{.height = height + 1}));
}

void BlockTree::truncate_chain(Height height) {
  while (get_tip().height > height) {
    const BlockKey dropped = chain_.back();
    chain_.pop_back();
    release_data_if_unused(dropped);
  }
  durable_count_ = std::min(durable_count_, chain_.size() - 1);
}

void BlockTree::release_data_if_unused(const BlockKey& key) {
  const auto found = entries_.find(key);
  if (found != entries_.end() && found->second.is_durable && !is_on_chain(key)) found->second.data = nullptr;
}

void BlockTree::extend_durable_prefix() {
  for (; durable_count_ + 1 < chain_.size(); ++durable_count_) {
    const Entry* entry = find_entry(chain_[durable_count_ + 1]);
    if (entry == nullptr || !entry->is_durable) break;
  }
}

}  // namespace proofledger
