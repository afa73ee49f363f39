#pragma once

// The nodes of a holder's id tries. They are immutable, and versions share them. The lowest levels are not nodes: a
// *bucket* stands for a whole subtree, whose entries are those of a page on disk and those of a buffer.
// All functions are thread-safe. Those that need a bucket's entries throw IdPageError.

#include <atomic>
#include <boost/smart_ptr/intrusive_ptr.hpp>

#include "ids/id_entry.hpp"
#include "ids/id_page.hpp"

namespace proofledger {

inline constexpr size_t id_bucket_entry_count_max = 128;
/// A bucket's *segments* are its largest subtrees with at most this many entries. A change hashes only its segment.
inline constexpr size_t id_segment_entry_count_max = 32;

/// Describes a subtree.
struct IdNode {
  Hash hash;
  /// The longest common prefix of the subtree's slots.
  IdPrefix prefix;
  /// 0 in an IdBranch. Any other node is an IdBucket.
  uint8_t bucket_entry_count = 0;

  bool operator==(const IdNode&) const = default;
};

/// An IdBranch or an IdBucket.
class SharedIdNode : public IdNode {
 public:
  explicit SharedIdNode(const IdNode& node) : IdNode(node) {}

  const IdNode& get_node() const { return *this; }
  bool has_one_reference() const { return reference_count_.load(std::memory_order_acquire) == 1; }

  friend void intrusive_ptr_add_ref(const SharedIdNode* node) {
    node->reference_count_.fetch_add(1, std::memory_order_relaxed);
  }
  friend void intrusive_ptr_release(const SharedIdNode* node) {
    if (node->reference_count_.fetch_sub(1, std::memory_order_acq_rel) == 1) node->destroy_node();
  }

 private:
  friend class IdBucket;

  void destroy_node() const;

  // The next two belong to IdBucket. They fill the padding, which saves 16 bytes for each account.
  uint8_t segment_count_ = 0;
  mutable std::atomic<uint8_t> delta_count_ = 0;
  mutable std::atomic<uint32_t> reference_count_ = 0;
};
/// Null for the empty trie.
using IdNodePtr = boost::intrusive_ptr<const SharedIdNode>;

/// Has more than id_leaf_entry_count_max entries, so it is a branch of the commitment too.
struct IdBranch : SharedIdNode {
  explicit IdBranch(const IdPrefix& common_prefix) : SharedIdNode({.prefix = common_prefix}) {}

  std::array<IdNodePtr, 2> children;
};

/// Returns null if `node` is a bucket.
inline const IdBranch* get_branch(const SharedIdNode& node) {
  return node.bucket_entry_count == 0 ? static_cast<const IdBranch*>(&node) : nullptr;
}

/// What consecutive versions of a bucket share: the page, and the older entries of the buffer.
class IdBucketBase {
 public:
  /// Returns null if both arguments are empty.
  static boost::intrusive_ptr<const IdBucketBase> create(const IdPage& page, IdEntrySpan entries);

  const IdPage& get_page() const { return page_; }
  IdEntrySpan get_entries() const { return {reinterpret_cast<const IdEntry*>(this + 1), entry_count_}; }

  friend void intrusive_ptr_add_ref(const IdBucketBase* base) {
    base->reference_count_.fetch_add(1, std::memory_order_relaxed);
  }
  friend void intrusive_ptr_release(const IdBucketBase* base);

 private:
  IdBucketBase(IdPage page, uint32_t entry_count) : entry_count_(entry_count), page_(std::move(page)) {}

  mutable std::atomic<uint32_t> reference_count_ = 0;
  /// They follow this object in its allocation.
  uint32_t entry_count_;
  IdPage page_;
};

/// Its allocation continues with the segments and the delta.
class IdBucket : public SharedIdNode {
 public:
  struct Storage {
    /// After a split it also has the entries of other buckets, which do not match the prefix.
    IdPage page;
    /// The used states that the page lacks.
    IdEntries buffer;
  };
  /// The storage without a copy of its entries. It is valid while the bucket exists.
  struct StorageView {
    /// May be null.
    boost::intrusive_ptr<const IdBucketBase> base;
    /// The used states that the base lacks.
    IdEntrySpan delta;

    const IdPage& get_page() const;
    IdEntrySpan get_base_entries() const { return base ? base->get_entries() : IdEntrySpan(); }
    /// Returns the view of a new bucket with `entry_count` entries. It may refer to `buffer`.
    static StorageView create(size_t entry_count, const IdPage& page, IdEntrySpan buffer);
  };

  /// Each version copies its delta, and a larger delta is merged into a copy of the base.
  static constexpr size_t get_delta_count_max(size_t entry_count) { return 2 + (entry_count / 32); }

  /// The segments are uninitialized. Without any, the whole bucket counts as one segment, whatever its size.
  static boost::intrusive_ptr<IdBucket> create(const IdNode& node, StorageView storage, size_t segment_count);
  static boost::intrusive_ptr<const IdBucket> create(const IdNode& node, const Storage& storage);

  std::span<const IdNode> get_segments() const {
    return {segment_count_ == 0 ? this : get_segment_data(), std::max<size_t>(segment_count_, 1)};
  }
  std::span<IdNode> get_segments() {
    return {segment_count_ == 0 ? this : get_segment_data(), std::max<size_t>(segment_count_, 1)};
  }

  /// Caches the page even if `slot` is outside the prefix, because adding that slot needs it.
  AttemptStates read_states(const IdSlot& slot) const;
  /// `storage` must be a result of get_storage().
  IdEntries read_entries(const Storage& storage) const;
  /// Reads the page from its file, and leaves the cache alone.
  IdEntries read_uncached_entries() const;

  StorageView get_storage_view() const;
  Storage get_storage() const;
  IdPage get_page() const { return get_storage_view().get_page(); }
  /// Replaces the page by one that has its states and also `written_states`, which then leave the buffer. So the
  /// bucket's content does not change. One thread at a time may call it.
  void replace_page(const IdPage& page, IdEntrySpan written_states) const;

  void prefetch_base() const;
  /// Starts to load the segments, the buffer and a cached page. It reads the base, so it should follow prefetch_base().
  void prefetch_entries() const;

 private:
  class StorageLock;

  using SharedIdNode::SharedIdNode;

  static size_t get_delta_offset(size_t segment_count);
  uint8_t* get_trailing_bytes() const { return reinterpret_cast<uint8_t*>(const_cast<IdBucket*>(this) + 1); }
  IdNode* get_segment_data() const { return reinterpret_cast<IdNode*>(get_trailing_bytes()); }
  IdEntry* get_delta_data() const {
    return reinterpret_cast<IdEntry*>(get_trailing_bytes() + get_delta_offset(segment_count_));
  }

  /// Guarded by StorageLock.
  mutable boost::intrusive_ptr<const IdBucketBase> base_;
};

using IdBucketPtr = boost::intrusive_ptr<const IdBucket>;

/// Returns null if `node` is a branch.
inline const IdBucket* get_bucket(const SharedIdNode& node) {
  return node.bucket_entry_count != 0 ? static_cast<const IdBucket*>(&node) : nullptr;
}

/// Returns a copy of `node` without children or entries, of which only the fields of IdNode may be used.
IdNodePtr create_id_stub(const IdNode& node);

}  // namespace proofledger
