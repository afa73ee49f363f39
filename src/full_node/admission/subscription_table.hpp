#pragma once

#include <xxhash.h>

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_set.hpp>

#include "api/messages.hpp"
#include "base/time.hpp"
#include "ledger/committer.hpp"
#include "ledger/flat_array.hpp"
#include "sessions/fair_quota.hpp"

namespace proofledger {

/// One client's interest in one transaction.
struct Subscription {
  NodeId client;
  Hash transaction_hash;
  TimePoint deadline;
  /// When this producer appended the transaction to its lane on behalf of this subscription.
  TimePoint order_time = TimePoint::min();
  bool reports_pending = false;
};

/// Subscriptions by nonce or attempt. Every transaction of every block is looked up here, so it is a flat hash table.
/// It is sharded so that neither a rehash nor an expiry scan stalls the protocol thread. It holds only pointers, and so
/// stays in the cache, while the entries are allocated and freed in about the order of the lane.
class SubscriptionTable {
 public:
  static constexpr size_t shard_count = 64;
  using List = boost::container::small_vector<Subscription, 1>;

  SubscriptionTable(FairQuota quota, uint64_t hash_seed)
      : hash_seed_(hash_seed), shards_(shard_count), quota_(std::move(quota)) {
    filter_.back() = 1;
  }

  const FairQuota& get_quota() const { return quota_; }

  /// Returns the ascending indexes of the block's records that may consume a key with a subscription. Its loop over the
  /// filter has no branch that depends on the data, so the cache misses overlap.
  std::vector<uint32_t> filter_records(const CommittedBlock& committed) const {
    const BlockOutcomes& outcomes = committed.outcomes;
    std::vector<uint32_t> indexes(outcomes.records.size());
    for (size_t index = 0; index < indexes.size(); ++index) {
      const OutcomeRecord& record = outcomes.records[index];
      // In format 2, a cosigner may use an attempt although the sender uses a nonce.
      const bool may_use_attempt =
          attempt_subscription_count_ != 0 &&
          committed.executed->block->transactions[outcomes.transaction_indexes[index]].format ==
              TransactionFormat::version_2;
      const bool has_one_key = record.first_nonce == record.last_nonce && !may_use_attempt;
      indexes[index] = has_one_key ? get_filter_index({record.sender, record.first_nonce}) : filter_size;
    }
    size_t count = 0;
    for (uint32_t index = 0; index < indexes.size(); ++index) {
      const bool is_candidate = filter_[indexes[index]] != 0;
      indexes[count] = index;
      count += is_candidate;
    }
    indexes.resize(count);
    return indexes;
  }

  /// The result is valid until the next insertion or removal.
  std::span<Subscription> find_subscriptions(const TransactionKey& key) {
    const HashedKey hashed = hash_key(key);
    if (get_filter_count(hashed.hash) == 0) return {};
    Shard& shard = get_shard(hashed.hash);
    const auto entry = shard.find(hashed);
    return entry == shard.end() ? std::span<Subscription>() : std::span((*entry)->list.data(), (*entry)->list.size());
  }

  void prefetch_filter(const TransactionKey& key) const { prefetch_address(&filter_[get_filter_index(key)]); }

  /// A loop of these calls overlaps the cache misses that a later use of the keys would have one after another.
  void prefetch_subscriptions(const TransactionKey& key) { prefetch_address(find_subscriptions(key).data()); }

  Subscription& insert_subscription(const TransactionKey& key, const Subscription& subscription) {
    quota_.acquire(subscription.client, 1);
    if (key.payment) ++attempt_subscription_count_;
    const HashedKey hashed = hash_key(key);
    if (uint8_t& count = get_filter_count(hashed.hash); count != UINT8_MAX) ++count;
    Shard& shard = get_shard(hashed.hash);
    auto entry = shard.find(hashed);
    if (entry == shard.end()) entry = shard.insert(std::make_unique<Entry>(Entry{hashed.hash, key})).first;
    return (*entry)->list.emplace_back(subscription);
  }

  /// Removes the subscriptions of `key` for which should_remove(subscription) is true. It must not use the table.
  template <typename Predicate>
  void remove_subscriptions(const TransactionKey& key, const Predicate& should_remove) {
    const HashedKey hashed = hash_key(key);
    if (get_filter_count(hashed.hash) == 0) return;
    Shard& shard = get_shard(hashed.hash);
    const auto entry = shard.find(hashed);
    if (entry != shard.end() && remove_from_entry(**entry, should_remove)) shard.erase(entry);
  }

  /// The same for all keys of one shard, with should_remove(key, subscription).
  template <typename Predicate>
  void scan_shard(size_t shard_index, const Predicate& should_remove) {
    Shard& shard = shards_[shard_index];
    boost::unordered::erase_if(shard, [&](const EntryPtr& entry) {
      return remove_from_entry(
          *entry, [&](const Subscription& subscription) { return should_remove(entry->key, subscription); });
    });
    // Returns the memory of a past backlog.
    if (shard.bucket_count() > retained_bucket_count && shard.size() < shard.bucket_count() / 8) shard.rehash(0);
  }

 private:
  static constexpr size_t retained_bucket_count = 8192;
  static constexpr uint32_t filter_size = 1 << 19;

  struct HashedKey {
    size_t hash;
    const TransactionKey& key;
  };
  struct Entry {
    size_t hash = 0;
    TransactionKey key;
    List list;
  };
  using EntryPtr = std::unique_ptr<Entry>;
  struct EntryHasher {
    using is_transparent = void;  // NOLINT(readability-identifier-naming): Boost prescribes the name.

    size_t operator()(const HashedKey& hashed) const { return hashed.hash; }
    size_t operator()(const EntryPtr& entry) const { return entry->hash; }
  };
  struct EntryComparator {
    using is_transparent = void;  // NOLINT(readability-identifier-naming): Boost prescribes the name.

    bool operator()(const HashedKey& hashed, const EntryPtr& entry) const { return hashed.key == entry->key; }
    bool operator()(const EntryPtr& left, const EntryPtr& right) const { return left->key == right->key; }
  };
  using Shard = boost::unordered_flat_set<EntryPtr, EntryHasher, EntryComparator>;

  /// Seeded, because clients choose the keys.
  HashedKey hash_key(const TransactionKey& key) const {
    const std::array<uint64_t, 2> words{key.sender, key.nonce};
    const uint64_t hash = XXH3_64bits_withSeed(words.data(), sizeof(words), hash_seed_);
    return {key.payment ? XXH3_64bits_withSeed(&*key.payment, sizeof(PaymentAttempt), hash) : hash, key};
  }

  Shard& get_shard(size_t hash) { return shards_[hash % shard_count]; }
  uint8_t& get_filter_count(size_t hash) { return filter_[hash % filter_size]; }
  uint32_t get_filter_index(const TransactionKey& key) const { return hash_key(key).hash % filter_size; }

  /// Returns true if the entry's list is empty afterwards.
  template <typename Predicate>
  bool remove_from_entry(Entry& entry, const Predicate& should_remove) {
    const auto removed = std::ranges::remove_if(entry.list, [&](const Subscription& subscription) {
      if (!should_remove(subscription)) return false;
      quota_.release(subscription.client, 1);
      if (entry.key.payment) --attempt_subscription_count_;
      if (uint8_t& count = get_filter_count(entry.hash); count != UINT8_MAX) --count;
      return true;
    });
    entry.list.erase(removed.begin(), removed.end());
    return entry.list.empty();
  }

  uint64_t hash_seed_;
  std::vector<Shard> shards_;
  FairQuota quota_;
  size_t attempt_subscription_count_ = 0;
  /// The number of subscriptions by get_filter_index(). A count that reaches its maximum stays there. The additional
  /// last element is never 0.
  std::vector<uint8_t> filter_ = std::vector<uint8_t>(filter_size + 1);
};

}  // namespace proofledger
