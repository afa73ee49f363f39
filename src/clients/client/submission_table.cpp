#include "client/submission_table.hpp"

namespace proofledger {
namespace {

TransactionKey get_key(const Submission& submission) {
  return {submission.transaction.sender, submission.transaction.nonce};
}

}  // namespace

SubmissionEntry& SubmissionTable::add_entry(const Submission& submission) {
  if (free_entries_.empty()) free_entries_.push_back(&storage_.emplace_back());
  SubmissionEntry& entry = *free_entries_.back();
  free_entries_.pop_back();
  entry.next_with_same_key = std::exchange(entries_by_key_[get_key(submission)], &entry);
  entry.submission = submission;
  entry.sequence = next_sequence_++;
  entries_by_age_.push_back(entry);
  return entry;
}

void SubmissionTable::remove_entry(SubmissionEntry& entry) {
  const auto head = entries_by_key_.find(get_key(entry.submission));
  SubmissionEntry** link = &head->second;
  while (*link != &entry) link = &(*link)->next_with_same_key;
  *link = entry.next_with_same_key;
  if (head->second == nullptr) entries_by_key_.erase(head);

  // Destruction unlinks the hooks, which assignment would not.
  std::destroy_at(&entry);
  free_entries_.push_back(std::construct_at(&entry));
}

void SubmissionTable::find_entries(AccountId sender, Nonce first_nonce, Nonce last_nonce,
                                   std::vector<SubmissionEntry*>& output) {
  output.clear();
  // A cancellation can cover far more nonces than the table has entries.
  if (last_nonce - first_nonce >= get_size()) {
    for (SubmissionEntry& entry : entries_by_age_) {
      const TransactionKey key = get_key(entry.submission);
      if (key.sender == sender && first_nonce <= key.nonce && key.nonce <= last_nonce) output.push_back(&entry);
    }
    return;
  }
  for (Nonce offset = 0; offset <= last_nonce - first_nonce; ++offset) {
    const auto head = entries_by_key_.find({sender, first_nonce + offset});
    if (head == entries_by_key_.end()) continue;
    for (SubmissionEntry* entry = head->second; entry != nullptr; entry = entry->next_with_same_key)
      output.push_back(entry);
  }
}

}  // namespace proofledger
