#pragma once

#include <boost/intrusive/list.hpp>
#include <boost/intrusive/set.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>

#include "base/time.hpp"
#include "client/submission.hpp"

namespace proofledger {

/// A submission without a result. Removing it from its table also removes it from its queue.
struct SubmissionEntry {
  using AutoUnlink = boost::intrusive::link_mode<boost::intrusive::auto_unlink>;

  Submission submission;
  Hash transaction_hash;
  std::shared_ptr<const ResultHandler> on_results;
  /// Ascending in submission order.
  int64_t sequence = 0;
  TimePoint deadline;

  /// The producer of the latest attempt.
  std::optional<uint32_t> producer_index;
  /// True while that attempt is unanswered.
  bool is_sent = false;
  /// True if the next attempt should go to another failure domain than the latest.
  bool leaves_domain = false;
  bool is_resent = false;
  /// True once an attempt was abandoned without an answer, so that a receipt may be due to either attempt.
  bool has_abandoned_attempt = false;
  /// True after a refusal that a node also sends for a transaction which it has accepted.
  bool has_retryable_refusal = false;
  /// The executed height that the producers had reported when the latest attempt was sent.
  Height height_at_send = 0;
  std::optional<RefusalReason> refusal;
  /// The last delay after nonce_ranges_full or awaiting_finality. It doubles with each such refusal.
  Duration backoff{};
  /// The first producer that sent a refusal which retrying alone does not end.
  std::optional<uint32_t> rejecting_producer;
  /// The first producer that sent a receipt from before the pinned checkpoint.
  std::optional<uint32_t> untrusted_receipt_producer;

  SubmissionEntry* next_with_same_key = nullptr;
  int64_t queue_key = 0;
  boost::intrusive::set_member_hook<AutoUnlink> queue_hook;
  boost::intrusive::list_member_hook<AutoUnlink> age_hook;

  /// Returns true if the producer with `index` has claimed a result that another producer must confirm.
  bool has_claim_from(uint32_t index) const {
    return index == rejecting_producer || index == untrusted_receipt_producer;
  }
};

/// Entries ordered by an integer key. It owns none of them, and an entry is in at most one queue.
class SubmissionQueue {
 public:
  /// Moves `entry` here from the queue that holds it.
  void push_entry(SubmissionEntry& entry, int64_t key) {
    entry.queue_hook.unlink();
    entry.queue_key = key;
    entries_.insert(entries_.end(), entry);
  }
  void push_entry(SubmissionEntry& entry, TimePoint time) { push_entry(entry, time.time_since_epoch().count()); }

  bool is_empty() const { return entries_.empty(); }
  /// Returns null if the queue is empty.
  SubmissionEntry* get_front() { return entries_.empty() ? nullptr : &*entries_.begin(); }
  /// Returns null unless the lowest key is a time before `time`.
  SubmissionEntry* get_front_before(TimePoint time) {
    SubmissionEntry* entry = get_front();
    return entry != nullptr && entry->queue_key < time.time_since_epoch().count() ? entry : nullptr;
  }

 private:
  struct KeyLess {
    bool operator()(const SubmissionEntry& left, const SubmissionEntry& right) const {
      return left.queue_key < right.queue_key;
    }
  };

  boost::intrusive::multiset<SubmissionEntry,
                             boost::intrusive::member_hook<SubmissionEntry, decltype(SubmissionEntry::queue_hook),
                                                           &SubmissionEntry::queue_hook>,
                             boost::intrusive::compare<KeyLess>, boost::intrusive::constant_time_size<false>>
      entries_;
};

/// Unseeded, because only the application inserts keys.
struct TransactionKeyHash {
  size_t operator()(const TransactionKey& key) const;
};

/// Owns the entries, at stable addresses. Several entries may have the same key.
class SubmissionTable {
 public:
  /// Returns a new entry that holds `submission` and has the next sequence number.
  SubmissionEntry& add_entry(const Submission& submission, const Hash& transaction_hash);
  void remove_entry(SubmissionEntry& entry);
  void append_entries(const TransactionKey& key, std::vector<SubmissionEntry*>& output) const;
  /// A loop of these calls overlaps the cache misses that a later use of the keys would have one after another.
  void prefetch_entry(const TransactionKey& key) const;
  /// Appends nothing for the range of a record that has a payment id.
  void append_nonce_entries(AccountId sender, NonceRange nonces, std::vector<SubmissionEntry*>& output);
  /// Returns the submitted transaction with a payment id that has this hash, or null. Its record names no id.
  const Transaction* find_payment(const Hash& transaction_hash) const;

  /// Returns null if the table is empty.
  SubmissionEntry* get_oldest() { return entries_by_age_.empty() ? nullptr : &entries_by_age_.front(); }
  size_t get_size() const { return storage_.size() - free_entries_.size(); }

 private:
  struct DigestHash {
    size_t operator()(const Hash& hash) const { return Reader(hash.bytes).read<uint64_t>(); }
  };

  std::deque<SubmissionEntry> storage_;
  std::vector<SubmissionEntry*> free_entries_;
  /// The head of each key's chain. A node-based multimap took 45% of the protocol thread in cache misses.
  boost::unordered_flat_map<TransactionKey, SubmissionEntry*, TransactionKeyHash> entries_by_key_;
  boost::unordered_flat_map<Hash, SubmissionEntry*, DigestHash> payments_by_hash_;
  boost::intrusive::list<
      SubmissionEntry,
      boost::intrusive::member_hook<SubmissionEntry, decltype(SubmissionEntry::age_hook), &SubmissionEntry::age_hook>,
      boost::intrusive::constant_time_size<false>>
      entries_by_age_;
  int64_t next_sequence_ = 0;
};

}  // namespace proofledger
