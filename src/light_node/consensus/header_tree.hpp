#pragma once

#include <deque>
#include <map>

#include "consensus/voting_rules.hpp"
#include "storage/header_store.hpp"

namespace proofledger {

/// The headers that a node knows: the final ones in its HeaderStore, and a bounded cache of those above them.
///
/// Headers are looked up by hash only, so a header from an untrusted source cannot pose as another.
class HeaderTree : public ChainEvidence {
 public:
  struct Key {
    Height height = 0;
    Hash header_hash;

    auto operator<=>(const Key&) const = default;
  };

  explicit HeaderTree(const HeaderStore& store);

  static Key get_key(const BlockReference& block) { return {block.height, block.header_hash}; }
  static Key get_parent_key(const BlockHeader& header) { return {header.height - 1, header.parent_hash}; }

  void add_header(const BlockHeader& header) { add_entry({header}); }
  /// A valid proof leads from its parent to `header`, and a custody certificate of `custody_generation` covers it.
  void add_verified_header(const BlockHeader& header, uint64_t custody_generation) {
    add_entry({header, custody_generation});
  }
  /// Notes a verified custody certificate. Only the latest few are kept.
  void add_custody(const CustodyCertificate& certificate);
  /// Adds the cached headers of the previous epoch's tree, as unverified.
  void copy_headers(const HeaderTree& previous);
  /// Drops the cached headers up to `header`, which the store now holds.
  void set_final_header(const BlockHeader& header);

  const BlockHeader& get_final_header() const { return final_header_; }
  const HeaderStore& get_store() const { return store_; }
  Height get_pruned_height() const { return store_.get_pruned_height(); }
  /// Looks in the cache, then in the store.
  std::optional<BlockHeader> find_header(const Key& key) const;
  /// Looks in the cache only.
  const BlockHeader* find_cached_header(const Key& key) const;
  /// Follows cached parents from `tip`, and returns the first block that is not cached or is at `height_min`.
  Key find_oldest_link(Key tip, Height height_min) const;

  bool is_ancestor(const BlockReference& ancestor, const BlockReference& tip) const override;
  bool is_range_verified(const BlockReference& ancestor, const BlockReference& tip,
                         uint64_t generation_min) const override;
  const CustodyCertificate* find_custody(const BlockKey& block) const override;

 private:
  struct Entry {
    BlockHeader header;
    /// The highest argument of add_verified_header().
    std::optional<uint64_t> custody_generation;
  };

  void add_entry(const Entry& added);
  bool has_ancestor(const BlockReference& tip, const BlockKey& ancestor) const;
  bool is_final(const Key& key) const;

  const HeaderStore& store_;
  BlockHeader final_header_;
  std::map<Key, Entry> cache_;
  std::deque<CustodyCertificate> custody_certificates_;
};

}  // namespace proofledger
