#include "admission/receipt_delivery.hpp"

#include "api/consumed_keys.hpp"

namespace proofledger {
namespace {

/// Bounds the linear search among the subscriptions of one key.
constexpr size_t subscriptions_per_key_max = 32;
/// A transaction that is not executed this long after it entered the lane is ordered again if it is resubmitted.
constexpr Duration in_flight_timeout = 10s;
constexpr Duration shard_scan_interval = 100ms;
/// The subscriptions of this many records are loaded into the cache together.
constexpr size_t prefetch_count = 32;

}  // namespace

ReceiptDelivery::ReceiptDelivery(const ClientService::Dependencies& dependencies, ClientSessions& sessions,
                                 ReceiptLookup& lookup)
    : dependencies_(dependencies),
      sessions_(sessions),
      lookup_(lookup),
      job_queue_(dependencies.runtime.scheduler.create_job_queue("receipts", 1)),
      table_({dependencies.settings.subscription_count_max, sessions.get_owner_lookup()},
             dependencies.runtime.random.draw_uint64()) {
  dependencies.runtime.scheduler.schedule_periodic(shard_scan_interval, [this] { expire_next_shard(); });
}

size_t ReceiptDelivery::get_available_count(NodeId client) const {
  return subtract_saturating(table_.get_quota().get_available_count(client), unsent_receipt_count_);
}

bool ReceiptDelivery::subscribe_to_unused_key(NodeId client, const SubmittedTransaction& transaction,
                                              bool reports_pending, bool has_lane_capacity, TimePoint now) {
  TimePoint order_time = TimePoint::min();
  for (const Subscription& other : table_.find_subscriptions(transaction.key)) {
    if (other.transaction_hash == transaction.hash) order_time = std::max(order_time, other.order_time);
  }
  // A rollback may have dropped the transaction. Ordering it twice is harmless, whereas never ordering it is not.
  const bool is_in_flight = order_time > std::max(last_rollback_time_, now - in_flight_timeout);
  if (!is_in_flight && !has_lane_capacity) {
    sessions_.send_refusal(client, transaction, RefusalReason::overloaded);
    return false;
  }
  Subscription* subscription = subscribe(client, transaction, reports_pending, now);
  if (subscription == nullptr) return false;
  subscription->order_time = is_in_flight ? order_time : now;
  return !is_in_flight;
}

void ReceiptDelivery::subscribe_to_used_key(NodeId client, const SubmittedTransaction& transaction,
                                            bool reports_pending, NonceStateReader& nonces) {
  switch (nonces.get_state(transaction.key)) {
    case NonceState::finalized:
      lookup_.find_receipt(client, transaction);
      break;
    case NonceState::pending:
      if (subscribe(client, transaction, reports_pending, dependencies_.runtime.scheduler.get_time()) != nullptr)
        pending_keys_.insert(transaction.key);
      break;
    case NonceState::unused:
      sessions_.send_refusal(client, transaction, get_refusal_reason(SkipReason::nonce_used));
      break;
  }
}

void ReceiptDelivery::handle_pending_block(const ExecutedBlock& executed) {
  if (dependencies_.runtime.scheduler.get_time() > pending_report_deadline_) return;
  const Block& block = *executed.block;
  const std::span<const Hash> hashes = block.data_tree.get_leaves();
  std::map<NodeId, std::vector<PendingOutcome>> outcomes_by_client;
  for (size_t index = 0; index < block.transactions.size(); ++index) {
    const auto* outcome = std::get_if<Outcome>(&executed.results.results[index]);
    if (outcome == nullptr) continue;
    const TransactionKey key = get_transaction_key(block.transactions[index]);
    for (const Subscription& subscription : table_.find_subscriptions(key)) {
      if (subscription.reports_pending && subscription.transaction_hash == hashes[index]) {
        outcomes_by_client[subscription.client].push_back({key, *outcome});
      }
    }
  }
  for (auto& [client, outcomes] : outcomes_by_client) {
    sessions_.send_message(client, encode_response(PendingNotice{block.descriptor.height, std::move(outcomes)}));
  }
}

void ReceiptDelivery::handle_rollback() {
  last_rollback_time_ = dependencies_.runtime.scheduler.get_time();
  // Deferred, so that it sees the executor after the rollback and after any blocks that replace the dropped ones.
  dependencies_.runtime.scheduler.schedule({}, [this] { refuse_dropped_keys(); });
}

std::vector<SkippedSubmission> ReceiptDelivery::handle_final_block(const CommittedBlockPtr& committed) {
  if (table_.get_quota().get_total_count() == 0 && pending_keys_.empty()) return {};
  // Receipts come first, because a block can both skip and execute the same transaction.
  RequestsByClient requests = take_consumed_subscriptions(*committed);
  if (!requests.empty()) send_receipts(make_final_block(committed), std::move(requests));
  return answer_skipped_transactions(*committed->executed);
}

void ReceiptDelivery::add_status(NodeStatus& status) const {
  status.numbers["ingress_subscriptions"] = table_.get_quota().get_total_count();
  status.numbers["ingress_receipts_total"] = sent_receipt_count_;
  status.histograms["stage_delivery_seconds"] = delivery_times_;
}

Subscription* ReceiptDelivery::subscribe(NodeId client, const SubmittedTransaction& transaction, bool reports_pending,
                                         TimePoint now) {
  const TimePoint deadline = now + dependencies_.settings.subscription_timeout;
  if (reports_pending) pending_report_deadline_ = deadline;
  std::span<Subscription> subscriptions = table_.find_subscriptions(transaction.key);
  for (Subscription& subscription : subscriptions) {
    if (subscription.client == client && subscription.transaction_hash == transaction.hash) {
      subscription.deadline = deadline;
      subscription.reports_pending |= reports_pending;
      return &subscription;
    }
  }
  if (subscriptions.size() == subscriptions_per_key_max) {
    table_.remove_subscriptions(transaction.key,
                                [this](const Subscription& other) { return !sessions_.is_open(other.client); });
    subscriptions = table_.find_subscriptions(transaction.key);
  }
  if (subscriptions.size() == subscriptions_per_key_max || get_available_count(client) == 0) {
    sessions_.send_refusal(client, transaction, RefusalReason::overloaded);
    return nullptr;
  }
  return &table_.insert_subscription(transaction.key, {.client = client,
                                                       .transaction_hash = transaction.hash,
                                                       .deadline = deadline,
                                                       .reports_pending = reports_pending});
}

ReceiptDelivery::RequestsByClient ReceiptDelivery::take_consumed_subscriptions(const CommittedBlock& committed) {
  const BlockOutcomes& outcomes = committed.outcomes;
  RequestsByClient requests;
  // Every pending key has a subscription.
  const std::vector<uint32_t> indexes = table_.filter_records(committed);
  for (size_t rank = 0; rank < indexes.size(); ++rank) {
    for (size_t next = rank; rank % prefetch_count == 0 && next < std::min(rank + prefetch_count, indexes.size());
         ++next) {
      const OutcomeRecord& record = outcomes.records[indexes[next]];
      prefetch_address(&committed.executed->block->transactions[outcomes.transaction_indexes[indexes[next]]]);
      table_.prefetch_subscriptions({record.sender, record.first_nonce});
    }
    const uint32_t index = indexes[rank];
    const auto take_key = [&](const TransactionKey& key) {
      table_.remove_subscriptions(key, [&](const Subscription& subscription) {
        requests[subscription.client].push_back({index, {key, subscription.transaction_hash}});
        return true;
      });
    };
    const auto take_range = [&](const TransactionKey& first_key, const TransactionKey& last_key) {
      take_key(first_key);
      for (auto key = pending_keys_.lower_bound(first_key); key != pending_keys_.end() && *key <= last_key;) {
        take_key(*key);
        key = pending_keys_.erase(key);
      }
    };
    visit_consumed_keys(committed.executed->block->transactions[outcomes.transaction_indexes[index]],
                        outcomes.records[index].outcome, take_range);
  }
  std::erase_if(requests, [this](const auto& entry) { return !sessions_.is_open(entry.first); });
  return requests;
}

std::vector<SkippedSubmission> ReceiptDelivery::answer_skipped_transactions(const ExecutedBlock& executed) {
  std::vector<SkippedSubmission> unanswered;
  const Block& block = *executed.block;
  const auto pause = dependencies_.host.get_executor().pause_execution();
  NonceStateReader nonces(dependencies_.host.get_executor());
  for (size_t index = 0; index < block.transactions.size(); ++index) {
    const auto* reason = std::get_if<SkipReason>(&executed.results.results[index]);
    if (reason == nullptr) continue;
    const SubmittedTransaction transaction{get_transaction_key(block.transactions[index]),
                                           block.data_tree.get_leaves()[index]};
    table_.remove_subscriptions(transaction.key, [&](const Subscription& subscription) {
      if (subscription.transaction_hash != transaction.hash) return false;
      // Whatever the reason for the skip, a key that has been used since then is answered with its receipt.
      const std::optional<NonceState> state = nonces.find_state(transaction.key);
      if (state == NonceState::pending) pending_keys_.insert(transaction.key);
      if (state == NonceState::finalized) lookup_.find_receipt(subscription.client, transaction);
      if (!state || state == NonceState::unused) {
        unanswered.push_back(
            {subscription.client, block.transactions[index], transaction.hash, subscription.reports_pending, *reason});
      }
      return state != NonceState::pending;
    });
  }
  return unanswered;
}

void ReceiptDelivery::send_receipts(const FinalBlock& block, RequestsByClient requests) {
  size_t receipt_count = 0;
  for (const auto& entry : requests) receipt_count += entry.second.size();
  unsent_receipt_count_ += receipt_count;
  auto work = [this, block, requests = std::move(requests)]() mutable {
    const auto finality = dependencies_.header_store.read_finality_proof(block.get_height(), 1);
    std::map<NodeId, ResponseBatch> responses;
    for (auto& [client, client_requests] : requests) {
      if (finality) {
        add_receipt_notices(block, *finality, std::move(client_requests), responses[client]);
      } else {
        std::ranges::transform(client_requests, std::back_inserter(responses[client].unavailable_transactions),
                               &ReceiptRequest::transaction);
      }
    }
    return responses;
  };
  const TimePoint final_time = dependencies_.runtime.scheduler.get_time();
  run_job(job_queue_, std::move(work), [this, receipt_count, final_time](std::map<NodeId, ResponseBatch> responses) {
    delivery_times_.add_samples(dependencies_.runtime.scheduler.get_time() - final_time, receipt_count);
    unsent_receipt_count_ -= receipt_count;
    sent_receipt_count_ += receipt_count;
    for (auto& [client, client_responses] : responses) {
      sent_receipt_count_ -= client_responses.unavailable_transactions.size();
      sessions_.send_responses(client, std::move(client_responses));
    }
  });
}

void ReceiptDelivery::refuse_dropped_keys() {
  NonceStateReader nonces(dependencies_.host.get_executor());
  std::erase_if(pending_keys_, [&](const TransactionKey& key) {
    if (const auto state = nonces.find_state(key); state && state != NonceState::unused) return false;
    table_.remove_subscriptions(key, [&](const Subscription& subscription) {
      sessions_.send_refusal(subscription.client, {key, subscription.transaction_hash}, RefusalReason::not_ready);
      return true;
    });
    return true;
  });
}

void ReceiptDelivery::refuse_all_subscriptions() {
  for (size_t shard_index = 0; shard_index < SubscriptionTable::shard_count; ++shard_index) {
    table_.scan_shard(shard_index, [&](const TransactionKey& key, const Subscription& subscription) {
      sessions_.send_refusal(subscription.client, {key, subscription.transaction_hash}, RefusalReason::not_ready);
      return true;
    });
  }
  pending_keys_.clear();
}

void ReceiptDelivery::refuse_subscriptions(const SubmittedTransaction& transaction, RefusalReason reason) {
  table_.remove_subscriptions(transaction.key, [&](const Subscription& subscription) {
    if (subscription.transaction_hash != transaction.hash) return false;
    sessions_.send_refusal(subscription.client, transaction, reason);
    return true;
  });
  if (!has_subscription(transaction.key)) pending_keys_.erase(transaction.key);
}

void ReceiptDelivery::expire_next_shard() {
  const TimePoint now = dependencies_.runtime.scheduler.get_time();
  NonceStateReader nonces(dependencies_.host.get_executor());
  std::vector<TransactionKey> expired_keys;
  table_.scan_shard(next_shard_index_, [&](const TransactionKey& key, const Subscription& subscription) {
    if (subscription.deadline > now) return false;
    // A pending transaction only waits for its proof, however long the tail is. Resending it would gain nothing.
    if (sessions_.is_open(subscription.client) && nonces.find_state(key) == NonceState::pending) return false;
    sessions_.send_refusal(subscription.client, {key, subscription.transaction_hash}, RefusalReason::overloaded);
    expired_keys.push_back(key);
    return true;
  });
  for (const TransactionKey& key : expired_keys) {
    if (table_.find_subscriptions(key).empty()) pending_keys_.erase(key);
  }
  next_shard_index_ = (next_shard_index_ + 1) % SubscriptionTable::shard_count;
}

}  // namespace proofledger
