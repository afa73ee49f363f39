#include "ids/id_node.hpp"

#include <thread>

#include "base/prefetch.hpp"
#include "ids/id_page_file.hpp"

namespace proofledger {
namespace {

static_assert(id_bucket_entry_count_max <= UINT8_MAX);
// With one entry, a bucket has 112 bytes, which is a size class of the allocator.
static_assert(sizeof(IdBucket) == 72);

IdEntries merge_page(const IdBucket& bucket, IdEntrySpan page_entries, IdEntrySpan buffer) {
  return merge_entries(select_by_prefix(page_entries, bucket.prefix), buffer);
}

/// Frees an object whose allocation continues with trivially destructible arrays.
template <typename Object>
void delete_with_trailing_bytes(const Object* object) {
  object->~Object();
  ::operator delete(const_cast<Object*>(object));
}

}  // namespace

void SharedIdNode::destroy_node() const {
  if (const IdBucket* bucket = get_bucket(*this)) {
    delete_with_trailing_bytes(bucket);
  } else {
    delete get_branch(*this);
  }
}

boost::intrusive_ptr<const IdBucketBase> IdBucketBase::create(const IdPage& page, IdEntrySpan entries) {
  if (!page.file && entries.empty()) return nullptr;
  auto* base = new (::operator new(sizeof(IdBucketBase) + entries.size_bytes()))
      IdBucketBase(page, static_cast<uint32_t>(entries.size()));
  std::uninitialized_copy_n(entries.data(), entries.size(), reinterpret_cast<IdEntry*>(base + 1));
  // An atomic increment would wait for the stores to the new allocation, which miss the cache.
  base->reference_count_.store(1, std::memory_order_relaxed);
  return {base, /*add_ref=*/false};
}

void intrusive_ptr_release(const IdBucketBase* base) {
  if (base->reference_count_.fetch_sub(1, std::memory_order_acq_rel) == 1) delete_with_trailing_bytes(base);
}

/// A spin lock in the bucket's delta count, because a mutex would add a third to a small bucket. It is held for a few
/// instructions.
class IdBucket::StorageLock {
 public:
  explicit StorageLock(const IdBucket& bucket) : bucket_(bucket) {
    while ((delta_count = bucket.delta_count_.exchange(locked_value, std::memory_order_acquire)) == locked_value)
      std::this_thread::yield();
  }
  StorageLock(const StorageLock&) = delete;
  StorageLock& operator=(const StorageLock&) = delete;
  ~StorageLock() { bucket_.delta_count_.store(delta_count, std::memory_order_release); }

  uint8_t delta_count = 0;

 private:
  static constexpr uint8_t locked_value = UINT8_MAX;

  const IdBucket& bucket_;
};

const IdPage& IdBucket::StorageView::get_page() const {
  static const IdPage no_page;
  return base ? base->get_page() : no_page;
}

IdBucket::StorageView IdBucket::StorageView::create(size_t entry_count, const IdPage& page, IdEntrySpan buffer) {
  if (buffer.size() <= get_delta_count_max(entry_count)) return {IdBucketBase::create(page, {}), buffer};
  return {IdBucketBase::create(page, buffer), {}};
}

size_t IdBucket::get_delta_offset(size_t segment_count) {
  return ((segment_count * sizeof(IdNode)) + alignof(IdEntry) - 1) / alignof(IdEntry) * alignof(IdEntry);
}

boost::intrusive_ptr<IdBucket> IdBucket::create(const IdNode& node, StorageView storage, size_t segment_count) {
  auto* bucket = new (::operator new(sizeof(IdBucket) + get_delta_offset(segment_count) + storage.delta.size_bytes()))
      IdBucket(node);
  bucket->segment_count_ = static_cast<uint8_t>(segment_count);
  bucket->delta_count_.store(static_cast<uint8_t>(storage.delta.size()), std::memory_order_relaxed);
  bucket->base_ = std::move(storage.base);
  std::uninitialized_copy_n(storage.delta.data(), storage.delta.size(), bucket->get_delta_data());
  bucket->reference_count_.store(1, std::memory_order_relaxed);
  return {bucket, /*add_ref=*/false};
}

IdBucketPtr IdBucket::create(const IdNode& node, const Storage& storage) {
  return create(node, StorageView::create(node.bucket_entry_count, storage.page, storage.buffer), /*segment_count=*/0);
}

AttemptStates IdBucket::read_states(const IdSlot& slot) const {
  const StorageView storage = get_storage_view();
  AttemptStates states = find_states(storage.delta, slot);
  states.add_states(find_states(storage.get_base_entries(), slot));
  if (const IdPage& page = storage.get_page(); page.file)
    states.add_states(find_states(*page.file->read_cached_page(page.offset, page.entry_count), slot));
  return prefix.matches(slot) ? states : AttemptStates();
}

IdEntries IdBucket::read_entries(const Storage& storage) const {
  const IdPage& page = storage.page;
  if (!page.file) return storage.buffer;
  return merge_page(*this, *page.file->read_cached_page(page.offset, page.entry_count), storage.buffer);
}

IdEntries IdBucket::read_uncached_entries() const {
  auto [page, buffer] = get_storage();
  return page.file ? merge_page(*this, page.file->read_page(page.offset, page.entry_count), buffer) : std::move(buffer);
}

IdBucket::StorageView IdBucket::get_storage_view() const {
  const StorageLock lock(*this);
  return {base_, {get_delta_data(), lock.delta_count}};
}

IdBucket::Storage IdBucket::get_storage() const {
  const StorageView storage = get_storage_view();
  return {storage.get_page(), merge_entries(storage.get_base_entries(), storage.delta)};
}

void IdBucket::replace_page(const IdPage& page, IdEntrySpan written_states) const {
  const Storage storage = get_storage();
  IdEntries buffer;
  for (IdEntry entry : storage.buffer) {
    entry.states.remove_states(find_states(written_states, entry.slot));
    if (!entry.states.is_unused()) buffer.push_back(entry);
  }
  if (!storage.page.file && buffer == storage.buffer) return;
  auto base = IdBucketBase::create(page, buffer);
  StorageLock lock(*this);
  base_.swap(base);
  lock.delta_count = 0;
}

void IdBucket::prefetch_base() const {
  const StorageLock lock(*this);
  if (base_) prefetch_bytes(base_.get(), sizeof(IdBucketBase));
}

void IdBucket::prefetch_entries() const {
  const StorageView storage = get_storage_view();
  prefetch_bytes(get_trailing_bytes(), get_delta_offset(segment_count_) + storage.delta.size_bytes());
  prefetch_bytes(storage.get_base_entries().data(), storage.get_base_entries().size_bytes());
  const IdPage& page = storage.get_page();
  if (const IdEntriesPtr entries = page.file ? page.file->find_cached_page(page.offset) : nullptr)
    prefetch_bytes(entries->data(), entries->size() * sizeof(IdEntry));
}

IdNodePtr create_id_stub(const IdNode& node) {
  if (node.bucket_entry_count != 0) return IdBucket::create(node, {});
  auto* branch = new IdBranch(node.prefix);
  branch->hash = node.hash;
  return branch;
}

}  // namespace proofledger
