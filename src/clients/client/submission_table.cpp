#include "client/submission_table.hpp"

#include <boost/container_hash/hash.hpp>

#include "ledger/flat_array.hpp"

namespace proofledger {
namespace {

TransactionKey get_key(const Submission& submission) {
  return get_transaction_key(submission.transaction);
}

void prefetch_fields(const SubmissionEntry* entry) {
  for (size_t offset = 0; offset < sizeof(*entry); offset += 64)
    prefetch_address(reinterpret_cast<const std::byte*>(entry) + offset);
}

}  // namespace

size_t TransactionKeyHash::operator()(const TransactionKey& key) const {
  size_t hash = key.sender * 0x9E3779B97F4A7C15ULL + key.nonce;
  if (key.payment) boost::hash_combine(hash, boost::hash_value(key.payment->id.bytes) + key.payment->attempt);
  return hash;
}

SubmissionEntry& SubmissionTable::add_entry(const Submission& submission, const Hash& transaction_hash) {
  if (free_entries_.empty()) free_entries_.push_back(&storage_.emplace_back());
  SubmissionEntry& entry = *free_entries_.back();
  free_entries_.pop_back();
  if (constexpr ptrdiff_t distance = 4; std::ssize(free_entries_) >= distance)
    prefetch_fields(free_entries_.end()[-distance]);
  entry.next_with_same_key = std::exchange(entries_by_key_[get_key(submission)], &entry);
  entry.submission = submission;
  entry.transaction_hash = transaction_hash;
  if (submission.transaction.payment) payments_by_hash_[transaction_hash] = &entry;
  entry.sequence = next_sequence_++;
  entries_by_age_.push_back(entry);
  return entry;
}

void SubmissionTable::remove_entry(SubmissionEntry& entry) {
  const auto head = entries_by_key_.find(get_key(entry.submission));
  SubmissionEntry** link = &head->second;
  while (*link != &entry) link = &(*link)->next_with_same_key;
  *link = entry.next_with_same_key;
  if (entry.submission.transaction.payment) {
    SubmissionEntry* duplicate = head->second;
    while (duplicate != nullptr && duplicate->transaction_hash != entry.transaction_hash)
      duplicate = duplicate->next_with_same_key;
    if (duplicate != nullptr) {
      payments_by_hash_[entry.transaction_hash] = duplicate;
    } else {
      payments_by_hash_.erase(entry.transaction_hash);
    }
  }
  if (head->second == nullptr) entries_by_key_.erase(head);

  // Destruction unlinks the hooks, which assignment would not.
  std::destroy_at(&entry);
  free_entries_.push_back(std::construct_at(&entry));
}

void SubmissionTable::append_entries(const TransactionKey& key, std::vector<SubmissionEntry*>& output) const {
  const auto head = entries_by_key_.find(key);
  if (head == entries_by_key_.end()) return;
  for (SubmissionEntry* entry = head->second; entry != nullptr; entry = entry->next_with_same_key)
    output.push_back(entry);
}

void SubmissionTable::prefetch_entry(const TransactionKey& key) const {
  if (const auto head = entries_by_key_.find(key); head != entries_by_key_.end()) prefetch_fields(head->second);
}

void SubmissionTable::append_nonce_entries(AccountId sender, NonceRange nonces, std::vector<SubmissionEntry*>& output) {
  if (nonces.last == no_nonce) return;
  // A cancellation can cover far more nonces than the table has entries.
  if (nonces.last - nonces.first >= get_size()) {
    for (SubmissionEntry& entry : entries_by_age_) {
      const Transaction& transaction = entry.submission.transaction;
      if (transaction.sender == sender && nonces.first <= transaction.nonce && transaction.nonce <= nonces.last)
        output.push_back(&entry);
    }
    return;
  }
  for (Nonce nonce = nonces.first; nonce <= nonces.last; ++nonce) append_entries({sender, nonce}, output);
}

const Transaction* SubmissionTable::find_payment(const Hash& transaction_hash) const {
  const auto entry = payments_by_hash_.find(transaction_hash);
  return entry == payments_by_hash_.end() ? nullptr : &entry->second->submission.transaction;
}

}  // namespace proofledger
