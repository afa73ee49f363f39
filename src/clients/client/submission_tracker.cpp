#include "client/submission_tracker.hpp"

#include <algorithm>
#include <map>

#include "ledger/attempt.hpp"

namespace proofledger {
namespace {

/// The entries of this many records are loaded into the cache together.
constexpr size_t prefetch_count = 32;

std::map<Hash, const Transaction*> index_by_hash(std::span<const Transaction> transactions) {
  std::map<Hash, const Transaction*> index;
  const std::vector<Hash> hashes = hash_transactions(transactions);
  for (size_t offset = 0; offset < hashes.size(); ++offset) index.emplace(hashes[offset], &transactions[offset]);
  return index;
}

}  // namespace

SubmissionTracker::SubmissionTracker(const Dependencies& dependencies)
    : dependencies_(dependencies),
      sender_(dependencies.runtime, dependencies.settings, dependencies.pool, dependencies.statistics) {}

void SubmissionTracker::add_submissions(std::span<const Submission> submissions, ResultHandler on_results) {
  std::vector<Transaction> transactions;
  transactions.reserve(submissions.size());
  for (const Submission& submission : submissions) transactions.push_back(submission.transaction);
  const std::vector<Hash> hashes = hash_transactions(transactions);
  const auto shared_handler = std::make_shared<const ResultHandler>(std::move(on_results));
  const TimePoint deadline = dependencies_.runtime.scheduler.get_time() + dependencies_.settings.submission_timeout;

  for (size_t index = 0; index < submissions.size(); ++index) {
    SubmissionEntry& entry = table_.add_entry(submissions[index], hashes[index]);
    entry.on_results = shared_handler;
    entry.deadline = deadline;
    sender_.enqueue_entry(entry);
  }
  sender_.send_queued_entries();
}

Status SubmissionTracker::handle_receipts(uint32_t producer_index, ReceiptNotice notice) {
  if (const auto& checkpoint = dependencies_.settings.checkpoint;
      checkpoint && notice.proof.finality.certificate.vote.epoch < checkpoint->epoch) {
    handle_untrusted_records(producer_index, notice);
    return {};
  }
  PROOFLEDGER_RETURN_IF_ERROR(dependencies_.verifier.verify_outcomes(notice.proof));
  sender_.record_receipt_notice(producer_index);
  const auto proof = std::make_shared<const OutcomeProof>(std::move(notice.proof));
  const auto other_transactions = index_by_hash(notice.other_transactions);

  std::vector<SubmissionEntry*> entries;
  for (uint32_t offset = 0; offset < proof->records.size(); ++offset) {
    if (offset % prefetch_count == 0) {
      const std::span next_records = std::span(proof->records).subspan(offset);
      for (const OutcomeRecord& next : next_records.first(std::min(prefetch_count, next_records.size())))
        table_.prefetch_entry({next.sender, next.first_nonce});
    }
    const OutcomeRecord& record = proof->records[offset];
    // Without the transaction, a conflict cannot be told from the same payment, so the entries keep waiting.
    const Transaction* found = match_record(record, other_transactions, entries);
    if (found == nullptr || !verify_record_fields(record, *found)) continue;

    const Transaction transaction = *found;
    for (SubmissionEntry* entry : entries) {
      sender_.record_receipt(producer_index, *entry, proof->finality.headers.front().height);
      const bool is_same =
          is_same_operation(entry->submission.transaction.operation, transaction.operation) &&
          (entry->submission.transaction.payment || entry->submission.transaction.nonce == transaction.nonce);
      SubmissionResult& result =
          finish_entry(*entry, is_same ? SubmissionStatus::finalized : SubmissionStatus::conflict);
      result.transaction = transaction;
      result.proof = proof;
      result.record_offset = offset;
    }
  }
  deliver_results();
  return {};
}

const Transaction* SubmissionTracker::match_record(const OutcomeRecord& record,
                                                   const std::map<Hash, const Transaction*>& other_transactions,
                                                   std::vector<SubmissionEntry*>& entries) {
  entries.clear();
  table_.append_nonce_entries(record.sender, {record.first_nonce, record.last_nonce}, entries);
  const auto own_entry = std::ranges::find(entries, record.transaction_hash, &SubmissionEntry::transaction_hash);
  const Transaction* transaction =
      own_entry != entries.end() ? &(*own_entry)->submission.transaction : table_.find_payment(record.transaction_hash);
  if (transaction == nullptr) {
    const auto other = other_transactions.find(record.transaction_hash);
    if (other == other_transactions.end()) return nullptr;
    transaction = other->second;
  }
  visit_used_attempts(*transaction, record.outcome, [&](AccountId account_id, const auto& payment, AttemptState) {
    table_.append_entries({account_id, no_nonce, payment}, entries);
  });
  if (entries.size() > 1) {
    // The transaction of an unverified record may name an attempt twice.
    std::ranges::sort(entries, {}, &SubmissionEntry::sequence);
    entries.erase(std::ranges::unique(entries).begin(), entries.end());
  }
  return transaction;
}

void SubmissionTracker::handle_untrusted_records(uint32_t producer_index, const ReceiptNotice& notice) {
  const auto other_transactions = index_by_hash(notice.other_transactions);
  std::vector<SubmissionEntry*> entries;
  for (OutcomeRecord record : notice.proof.records) {
    // An unverified range could make each record cost a scan of the table.
    record.last_nonce = record.first_nonce;
    match_record(record, other_transactions, entries);
    for (SubmissionEntry* entry : entries) {
      if (entry->is_sent && entry->producer_index == producer_index) {
        finish_if_confirmed(*entry, SubmissionStatus::before_checkpoint);
      }
    }
  }
  sender_.send_queued_entries();
  deliver_results();
}

void SubmissionTracker::handle_refusals(uint32_t producer_index, const RefusalNotice& notice) {
  std::vector<SubmissionEntry*> entries;
  for (const Refusal& refusal : notice.refusals) {
    entries.clear();
    table_.append_entries(refusal.key, entries);
    for (SubmissionEntry* entry : entries) {
      if (entry->is_sent && entry->producer_index == producer_index &&
          entry->transaction_hash == refusal.transaction_hash) {
        handle_refusal(*entry, refusal);
      }
    }
  }
  sender_.send_queued_entries();
  deliver_results();
}

void SubmissionTracker::handle_refusal(SubmissionEntry& entry, const Refusal& refusal) {
  ++dependencies_.statistics.refusal_counts.at(static_cast<size_t>(refusal.reason));
  entry.refusal = refusal.reason;
  // Its token registry may be behind that of the others.
  if (refusal.reason == RefusalReason::unauthenticated) dependencies_.pool.penalize(*entry.producer_index);
  if (!is_retryable(refusal.reason) || requires_account_change(refusal.reason))
    return finish_if_confirmed(entry, SubmissionStatus::rejected);
  entry.has_retryable_refusal = true;
  const Duration requested_delay = std::max<Duration>(refusal.retry_after_ms * 1ms, client_tick_interval);

  if (refusal.reason == RefusalReason::nonce_ranges_full || refusal.reason == RefusalReason::awaiting_finality) {
    // This delay applies at every producer, so a lying one must not be able to make it long.
    entry.backoff = std::min(std::max(requested_delay, 2 * entry.backoff), dependencies_.settings.attempt_timeout);
    sender_.delay_entry(entry, entry.backoff);
  } else if (refusal.reason == RefusalReason::pruned) {
    dependencies_.pool.dial_all_archives();
    // It is no sign of congestion. Without an archive, only another producer that keeps more can answer.
    const bool has_archive = !dependencies_.pool.list_healthy_archives().empty();
    sender_.delay_entry(entry, has_archive ? client_tick_interval : dependencies_.settings.attempt_timeout);
  } else {
    const Duration delay = std::min(requested_delay, dependencies_.settings.query_timeout);
    if (refusal.reason == RefusalReason::overloaded) {
      sender_.handle_overload(entry, delay);
    } else {
      sender_.throttle_producer(*entry.producer_index, delay);
      entry.leaves_domain = refusal.reason == RefusalReason::not_ready;
    }
    sender_.enqueue_entry(entry);
  }
}

void SubmissionTracker::finish_if_confirmed(SubmissionEntry& entry, SubmissionStatus status) {
  std::optional<uint32_t>& first_producer =
      status == SubmissionStatus::rejected ? entry.rejecting_producer : entry.untrusted_receipt_producer;
  if (first_producer || dependencies_.pool.get_indexes().size() == 1) {
    // A refusal of the token says nothing about an attempt that a producer accepted while the token was valid.
    const bool may_execute = status == SubmissionStatus::rejected && entry.refusal == RefusalReason::unauthenticated &&
                             (entry.has_abandoned_attempt || entry.has_retryable_refusal);
    finish_entry(entry, may_execute ? SubmissionStatus::timed_out : status);
  } else {
    // No later attempt goes to this producer, so the next such claim is an independent one.
    first_producer = entry.producer_index;
    sender_.enqueue_entry(entry);
  }
}

void SubmissionTracker::handle_disconnection(uint32_t producer_index) {
  sender_.handle_disconnection(producer_index);
  sender_.send_queued_entries();
}

void SubmissionTracker::fail_submissions(SubmissionStatus status) {
  while (table_.get_oldest() != nullptr) finish_entry(*table_.get_oldest(), status);
  deliver_results();
}

void SubmissionTracker::handle_tick() {
  const TimePoint now = dependencies_.runtime.scheduler.get_time();
  while (table_.get_oldest() != nullptr && (sender_.is_stopped() || table_.get_oldest()->deadline <= now)) {
    finish_entry(*table_.get_oldest(),
                 sender_.is_stopped() ? SubmissionStatus::chain_mismatch : SubmissionStatus::timed_out);
  }
  sender_.handle_tick();
  deliver_results();
}

SubmissionResult& SubmissionTracker::finish_entry(SubmissionEntry& entry, SubmissionStatus status) {
  if (result_groups_.empty() || result_groups_.back().on_results != entry.on_results) {
    result_groups_.push_back({.on_results = entry.on_results});
  }
  std::vector<SubmissionResult>& results = result_groups_.back().results;
  results.push_back({.tag = entry.submission.tag,
                     .status = status,
                     .transaction = entry.submission.transaction,
                     .refusal = entry.refusal});
  sender_.end_attempt(entry);
  table_.remove_entry(entry);
  return results.back();
}

void SubmissionTracker::deliver_results() {
  for (const ResultGroup& group : std::exchange(result_groups_, {})) (*group.on_results)(group.results);
}

}  // namespace proofledger
