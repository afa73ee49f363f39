#pragma once

#include <xxhash.h>

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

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
/// It is sharded so that neither a rehash nor an expiry scan stalls the protocol thread.
class SubscriptionTable {
 public:
  static constexpr size_t shard_count = 64;
  using List = boost::container::small_vector<Subscription, 1>;

  SubscriptionTable(FairQuota quota, uint64_t hash_seed)
      : hasher_{hash_seed}, shards_(shard_count, Shard(0, hasher_)), quota_(std::move(quota)) {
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
    if (filter_[get_filter_index(key)] == 0) return {};
    Shard& shard = get_shard(key);
    const auto entry = shard.find(key);
    return entry == shard.end() ? std::span<Subscription>() : std::span(entry->second.data(), entry->second.size());
  }

  void prefetch_filter(const TransactionKey& key) const { prefetch_address(&filter_[get_filter_index(key)]); }

  /// A loop of these calls overlaps the cache misses that a later use of the keys would have one after another.
  void prefetch_subscriptions(const TransactionKey& key) {
    Shard& shard = get_shard(key);
    if (const auto entry = shard.find(key); entry != shard.end()) prefetch_address(entry->second.data());
  }

  Subscription& insert_subscription(const TransactionKey& key, const Subscription& subscription) {
    quota_.acquire(subscription.client, 1);
    if (key.payment) ++attempt_subscription_count_;
    if (uint8_t& count = filter_[get_filter_index(key)]; count != UINT8_MAX) ++count;
    return get_shard(key)[key].emplace_back(subscription);
  }

  /// Removes the subscriptions of `key` for which should_remove(subscription) is true. It must not use the table.
  template <typename Predicate>
  void remove_subscriptions(const TransactionKey& key, const Predicate& should_remove) {
    if (filter_[get_filter_index(key)] == 0) return;
    Shard& shard = get_shard(key);
    const auto entry = shard.find(key);
    if (entry != shard.end() && remove_from_list(key, entry->second, should_remove)) shard.erase(entry);
  }

  /// The same for all keys of one shard, with should_remove(key, subscription).
  template <typename Predicate>
  void scan_shard(size_t shard_index, const Predicate& should_remove) {
    Shard& shard = shards_[shard_index];
    boost::unordered::erase_if(shard, [&](auto& entry) {
      return remove_from_list(entry.first, entry.second, [&](const Subscription& subscription) {
        return should_remove(entry.first, subscription);
      });
    });
    // Returns the memory of a past backlog.
    if (shard.bucket_count() > retained_bucket_count && shard.size() < shard.bucket_count() / 8) shard.rehash(0);
  }

 private:
  static constexpr size_t retained_bucket_count = 8192;
  static constexpr uint32_t filter_size = 1 << 19;

  /// Seeded, because clients choose the keys.
  struct KeyHasher {
    uint64_t seed = 0;

    size_t operator()(const TransactionKey& key) const {
      const std::array<uint64_t, 2> words{key.sender, key.nonce};
      const uint64_t hash = XXH3_64bits_withSeed(words.data(), sizeof(words), seed);
      return key.payment ? XXH3_64bits_withSeed(&*key.payment, sizeof(PaymentAttempt), hash) : hash;
    }
  };
  using Shard = boost::unordered_flat_map<TransactionKey, List, KeyHasher>;

  Shard& get_shard(const TransactionKey& key) { return shards_[hasher_(key) % shard_count]; }

  uint32_t get_filter_index(const TransactionKey& key) const { return hasher_(key) % filter_size; }

  /// Returns true if `list` is empty afterwards.
  template <typename Predicate>
  bool remove_from_list(const TransactionKey& key, List& list, const Predicate& should_remove) {
    const auto removed = std::ranges::remove_if(list, [&](const Subscription& subscription) {
      if (!should_remove(subscription)) return false;
      quota_.release(subscription.client, 1);
      if (key.payment) --attempt_subscription_count_;
      if (uint8_t& count = filter_[get_filter_index(key)]; count != UINT8_MAX) --count;
      return true;
    });
    list.erase(removed.begin(), removed.end());
    return list.empty();
  }

  KeyHasher hasher_;
  std::vector<Shard> shards_;
  FairQuota quota_;
  size_t attempt_subscription_count_ = 0;
  /// The number of subscriptions by get_filter_index(). A count that reaches its maximum stays there. The additional
  /// last element is never 0.
  std::vector<uint8_t> filter_ = std::vector<uint8_t>(filter_size + 1);
};

}  // namespace proofledger
