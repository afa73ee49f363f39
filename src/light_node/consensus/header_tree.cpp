#include "consensus/header_tree.hpp"

#include <algorithm>

namespace proofledger {
namespace {

constexpr size_t cached_header_count_max = 2 * finality_header_count_max;
constexpr size_t custody_block_count_max = 8 * pipeline_depth;

}  // namespace

HeaderTree::HeaderTree(const HeaderStore& store) : store_(store), final_header_(store.get_last_header()) {}

void HeaderTree::add_entry(const Entry& added) {
  const auto& [header, custody_generation] = added;
  if (header.height <= final_header_.height) return;
  // A lying leader could aim any finer eviction policy at the honest chain. What is needed is fetched again.
  if (cache_.size() >= cached_header_count_max) cache_.clear();
  Entry& entry = cache_.try_emplace({header.height, hash_header(header)}, Entry{header}).first->second;
  entry.custody_generation = std::max(entry.custody_generation, custody_generation);
}

void HeaderTree::add_custody(const CustodyCertificate& certificate) {
  if (custody_certificates_.size() == custody_block_count_max) custody_certificates_.pop_front();
  custody_certificates_.push_back(certificate);
}

const CustodyCertificate* HeaderTree::find_custody(const BlockKey& block) const {
  const auto found = std::ranges::find(custody_certificates_, block, &CustodyCertificate::block);
  return found == custody_certificates_.end() ? nullptr : &*found;
}

void HeaderTree::copy_headers(const HeaderTree& previous) {
  for (const auto& [key, entry] : previous.cache_) add_header(entry.header);
}

void HeaderTree::set_final_header(const BlockHeader& header) {
  final_header_ = header;
  cache_.erase(cache_.begin(), cache_.lower_bound({.height = header.height + 1}));
}

std::optional<BlockHeader> HeaderTree::find_header(const Key& key) const {
  if (const BlockHeader* header = find_cached_header(key)) return *header;
  if (key.height > final_header_.height) return std::nullopt;
  const Result<BlockHeader> header =
      key.height == final_header_.height ? final_header_ : store_.read_header(key.height);
  if (!header || hash_header(*header) != key.header_hash) return std::nullopt;
  return *header;
}

const BlockHeader* HeaderTree::find_cached_header(const Key& key) const {
  const auto entry = cache_.find(key);
  return entry == cache_.end() ? nullptr : &entry->second.header;
}

HeaderTree::Key HeaderTree::find_oldest_link(Key tip, Height height_min) const {
  while (tip.height > height_min) {
    const BlockHeader* header = find_cached_header(tip);
    if (header == nullptr) break;
    tip = get_parent_key(*header);
  }
  return tip;
}

bool HeaderTree::is_final(const Key& key) const {
  return key.height <= final_header_.height && find_header(key).has_value();
}

bool HeaderTree::has_ancestor(const BlockReference& tip, const BlockKey& ancestor) const {
  if (tip.height <= ancestor.height) return get_block_key(tip) == ancestor;
  const Key link = find_oldest_link(get_key(tip), ancestor.height);
  if (const BlockHeader* header = find_cached_header(link)) return header->ordering_id == ancestor.ordering_id;
  if (!is_final(link)) return false;
  const Result<BlockHeader> header = store_.read_header(ancestor.height);
  return header && header->ordering_id == ancestor.ordering_id;
}

bool HeaderTree::is_ancestor(const BlockReference& ancestor, const BlockReference& tip) const {
  if (!has_header_hash(ancestor)) return has_ancestor(tip, get_block_key(ancestor));
  if (tip.height <= ancestor.height) return tip == ancestor;
  const Key link = find_oldest_link(get_key(tip), ancestor.height);
  return link == get_key(ancestor) || (is_final(link) && is_final(get_key(ancestor)));
}

bool HeaderTree::is_range_verified(const BlockReference& ancestor, const BlockReference& tip,
                                   uint64_t generation_min) const {
  if (tip == ancestor) return true;
  // The vote also signs the tip's ordering id, which must be the one that the proof and the custody certificate bind.
  const std::optional<BlockHeader> tip_header = find_header(get_key(tip));
  if (!tip_header || tip_header->ordering_id != tip.ordering_id || !is_ancestor(ancestor, tip)) return false;
  // Blocks that became final meanwhile have left the cache; a quorum has verified them.
  for (Key key = get_key(tip); key.height > std::max(ancestor.height, final_header_.height);) {
    const Entry& entry = cache_.at(key);
    if (!entry.custody_generation || *entry.custody_generation < generation_min) return false;
    key = get_parent_key(entry.header);
  }
  return true;
}

}  // namespace proofledger
