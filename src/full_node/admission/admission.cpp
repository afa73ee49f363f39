#include "admission/admission.hpp"

#include "admission/reservation_budget.hpp"
#include "admission/state_refusal.hpp"
#include "base/overloaded.hpp"
#include "ids/id_page_file.hpp"
#include "ledger/id_slots.hpp"
#include "ledger/unprovable_transactions.hpp"

namespace proofledger {
namespace {

/// At 80 microseconds a signature, without AVX-512, a full queue takes 0.66 s to verify, and one client's share takes
/// half of that.
constexpr size_t queue_capacity_per_thread = 8192;
/// Enough to keep the threads busy while the protocol thread executes a block, and few enough that a new client waits
/// at most 20 ms for its turn.
constexpr size_t running_batches_per_thread = 4;
/// Batches of single transactions share jobs, so more of them run.
constexpr size_t running_items_per_thread = 32;
constexpr size_t batch_size_divisor_max = 4;
constexpr size_t duplicate_batch_size = 64;
/// Duplicates keep at most one of this many threads busy.
constexpr size_t threads_per_duplicate_batch = 4;
/// Transactions whose refusal awaits a confirmation of the state. One client's share holds an HTTP batch.
constexpr size_t unconfirmed_count_max = 32768;
/// A governance change is large, so it counts as this many of them.
constexpr size_t unconfirmed_change_cost = 1024;

/// The last transactions that the lane accepts are reserved for clients with few unanswered transactions. The
/// light senders of other clients within an equal share may take half of them.
constexpr size_t reserved_lane_capacity = 256;
constexpr size_t reserved_count_per_client = 64;

/// A change that the governance keys have signed passes the backlog, but anyone can submit copies of it.
constexpr Duration priority_interval = 1s;
constexpr size_t change_key_count_max = 16;
constexpr Duration release_interval = 5ms;
/// The cache slots of this many final transactions are loaded together.
constexpr size_t prefetch_count = 64;
constexpr uint64_t failing_usage_key = UINT64_MAX;
constexpr uint64_t anonymous_partner_key = UINT64_MAX;

/// Only the vector backends, whose batch sizes are larger, verify a long list faster than several short ones.
bool prefers_long_lists(const IngressSettings& settings) {
  return settings.verifier_batch_size > IngressSettings().verifier_batch_size;
}

uint64_t get_session_key(NodeId client, uint64_t usage_key) {
  return usage_key ^ (uint64_t{client.index} << 32);
}

bool is_key_used(std::optional<SkipReason> reason) {
  return reason == SkipReason::nonce_used || reason == SkipReason::attempt_used;
}

std::vector<std::optional<RefusalReason>> check_without_state(std::span<const Transaction> transactions,
                                                              const Hash& chain_id) {
  std::vector<std::optional<RefusalReason>> reasons(transactions.size());
  for (size_t index = 0; index < transactions.size(); ++index) {
    if (assigns_unusable_key(transactions[index].operation)) reasons[index] = RefusalReason::invalid_fields;
  }
  for (const uint32_t index : find_invalid_signatures(transactions, chain_id)) {
    reasons[index] = RefusalReason::signature_invalid;
  }
  return reasons;
}

/// Call it before the state checks of each `index` in `elements`, whose transactions `get_transaction` returns. A
/// single look-up of a random key misses the processor's cache about 20 times in a row.
template <typename Elements, typename Projection>
void prefetch_id_states(const IngressHost& host, const Elements& elements, size_t index, Projection get_transaction) {
  constexpr size_t window_size = IdTries::prefetch_count_max;
  if (index % window_size != 0 || index + 1 == elements.size()) return;
  std::vector<AccountSlot> slots;
  for (const size_t end = std::min(index + window_size, elements.size()); index < end; ++index) {
    std::ranges::copy(list_id_slots({&std::invoke(get_transaction, elements[index]), 1}), std::back_inserter(slots));
  }
  if (!slots.empty()) host.get_id_store()->prefetch_states(slots);
}

}  // namespace

Admission::Admission(const ClientService::Dependencies& dependencies, ClientSessions& sessions,
                     ReceiptDelivery& delivery)
    : dependencies_(dependencies),
      sessions_(sessions),
      delivery_(delivery),
      job_queue_(
          dependencies.runtime.scheduler.create_job_queue("verify", dependencies.settings.verifier_thread_count)),
      queue_({.capacity = queue_capacity_per_thread * dependencies.settings.verifier_thread_count,
              .running_batch_count_max = running_batches_per_thread * dependencies.settings.verifier_thread_count,
              .running_item_count_min = std::max(running_items_per_thread,
                                                 dependencies.settings.verifier_batch_size / batch_size_divisor_max) *
                                        dependencies.settings.verifier_thread_count,
              .queued_item_count_min = dependencies.settings.verifier_batch_size / batch_size_divisor_max,
              .parallelism = dependencies.settings.verifier_thread_count,
              .batch_size_min = dependencies.settings.verifier_batch_size / batch_size_divisor_max,
              .batch_size_max = dependencies.settings.verifier_batch_size},
             sessions.get_owner_lookup(), std::bind_front(&Admission::verify_batch, this, std::ref(queue_))),
      duplicate_queue_(
          {.capacity = queue_capacity_per_thread,
           .running_batch_count_max =
               std::max<size_t>(dependencies.settings.verifier_thread_count / threads_per_duplicate_batch, 1),
           .batch_size_min = duplicate_batch_size,
           .batch_size_max = duplicate_batch_size},
          sessions.get_owner_lookup(), std::bind_front(&Admission::verify_batch, this, std::ref(duplicate_queue_))),
      confirmations_(dependencies.host, {unconfirmed_count_max, sessions.get_owner_lookup()}),
      verified_hashes_(dependencies.host.get_executor().get_account_count()) {}

void Admission::admit_transactions(NodeId client, const SubmitRequest& request) {
  submitted_count_ += request.transactions.size();
  if (!dependencies_.host.accepts_submissions()) {
    return sessions_.send_refusals(client, request.transactions, RefusalReason::not_ready);
  }
  if (sessions_.is_congested(client)) {
    return sessions_.send_refusals(client, request.transactions, RefusalReason::overloaded);
  }
  enqueue_transactions(client, request, /*is_state_confirmed=*/false);
}

void Admission::enqueue_transactions(NodeId client, const SubmitRequest& request, bool is_state_confirmed) {
  const IngressHost& host = dependencies_.host;
  const TimePoint now = dependencies_.runtime.scheduler.get_time();
  const std::vector<Hash> hashes = hash_transactions(request.transactions);
  for (const Hash& hash : hashes) verified_hashes_.prefetch_slot(hash);
  const auto pause = host.get_executor().pause_execution();
  // A loop of its own overlaps the cache misses of the senders' accounts.
  std::vector<uint64_t> usage_keys(hashes.size());
  std::ranges::transform(request.transactions, usage_keys.begin(), std::bind_front(&Admission::get_usage_key, this));
  for (const uint64_t usage_key : usage_keys) unverified_usage_.prefetch_slots(get_session_key(client, usage_key));
  size_t available_count = get_lane_share(client);
  VerifiedBatch verified;
  for (size_t index = 0; index < hashes.size(); ++index) {
    prefetch_id_states(host, request.transactions, index, std::identity());
    const Candidate candidate{request.transactions[index], hashes[index], request.reports_pending, is_state_confirmed,
                              now};
    if (!enqueue_candidate(client, candidate, usage_keys[index], available_count, verified)) {
      sessions_.send_refusal(client, candidate.get_submitted(), RefusalReason::overloaded);
    }
  }
  queue_.start_batches();
  duplicate_queue_.start_batches();
  verified.refusal_reasons.resize(verified.candidates.size());
  order_batch(client, verified, available_count);
}

bool Admission::enqueue_candidate(NodeId client, const Candidate& candidate, uint64_t usage_key,
                                  size_t& available_count, VerifiedBatch& verified) try {
  const Transaction& transaction = candidate.transaction;
  // The queues count items, so only the governance keys may fill them with large ones.
  const bool is_large = is_governance_change(transaction.operation);
  // Verification reads the pages, off the protocol thread and only for a valid signature.
  const bool needs_pages = !is_large && needs_id_pages(transaction);
  if (needs_pages && !try_reserve_page_read(client, usage_key, candidate.arrival_time)) return false;
  const bool is_verified = verified_hashes_.contains_hash(candidate.hash);
  if (is_verified && !needs_pages) {
    verified.candidates.push_back(candidate);
    return true;
  }
  const std::optional<SkipReason> reason = needs_pages ? std::nullopt : find_skip_reason(transaction);
  if (is_verified || is_key_used(reason)) {
    return (!is_large || duplicate_queue_.get_quota().get_total_count() < duplicate_batch_size) &&
           duplicate_queue_.push_item(client, candidate);
  }
  if (is_large && reason) {
    refuse_skipped_candidate(client, candidate, *reason);
    return true;
  }
  if (has_priority(candidate, candidate.arrival_time))
    return queue_.push_item(client, candidate, /*has_priority=*/true);
  if (!try_start_verification(client, candidate, usage_key, available_count != 0)) return false;
  available_count = subtract_saturating(available_count, candidate.get_weight());
  return true;
} catch (const IdPageError&) {
  sessions_.send_refusal(client, candidate.get_submitted(), RefusalReason::not_ready);
  return true;
}

bool Admission::needs_id_pages(const Transaction& transaction) const {
  if (!has_id_slots(transaction)) return false;
  const std::shared_ptr<const IdStore> store = dependencies_.host.get_id_store();
  return store->has_pages() && !store->are_pages_cached(list_id_slots({&transaction, 1}));
}

bool Admission::try_reserve_page_read(NodeId client, uint64_t usage_key, TimePoint now) {
  const uint64_t read_count = dependencies_.host.get_id_store()->get_page_directory()->get_read_count();
  return page_read_budget_.try_reserve_read(get_client_key(client), get_session_key(client, usage_key), read_count,
                                            now);
}

uint64_t Admission::get_usage_key(const Transaction& transaction) const {
  const Executor& executor = dependencies_.host.get_executor();
  const auto can_pay = [&](const Leg& leg) {
    return leg.amount > 0 && leg.amount <= executor.get_executed_balance(leg.sender) &&
           leg.recipient < executor.get_account_count();
  };
  const bool is_paying = visit_operation(
      transaction.operation,
      [&](const Transfer& transfer) { return can_pay({transaction.sender, transfer.recipient, transfer.amount}); },
      [&](const Reserve& reserve) { return can_pay({transaction.sender, reserve.recipient, reserve.amount}); },
      [&](const ResolutionKind auto&) { return executor.get_executed_balance(transaction.sender) > 0; },
      [&](const AtomicTransfer& transfer) {
        // The key decides on refusals, so it must not depend on a balance that the client's token may not read.
        if (!transfer.legs.empty() && transfer.legs.front().sender == transaction.sender)
          return can_pay(transfer.legs.front());
        return executor.get_executed_balance(transaction.sender) > 0;
      },
      [&](const OneOf<Issue, Redeem, SetFrozen> auto&) {
        return std::ranges::count(executor.get_executed_registry().roles, transaction.sender,
                                  &RoleAssignment::account_id) != 0;
      },
      [&](const OneOf<OpenAccount, RotateKey, CancelNonces, SaltAccounts> auto&) {
        return executor.get_executed_balance(transaction.sender) > 0;
      },
      [&](const ControlKind auto&) { return executor.get_executed_balance(transaction.sender) > 0; },
      [](const OneOf<ChangeMembership, ChangeRegistry, StartGeneration> auto&) { return true; },
      [&](const IdMaintenance auto&) { return executor.get_executed_balance(transaction.sender) > 0; });
  return is_paying ? transaction.sender : failing_usage_key;
}

uint64_t Admission::get_client_key(NodeId client) const {
  return std::visit(
      Overloaded{[](NodeId session) -> uint64_t { return session.index; },
                 [](const TokenId& token_id) -> uint64_t { return XXH3_64bits(&token_id, sizeof(token_id)); }},
      sessions_.get_owner_lookup()(client));
}

uint64_t Admission::get_partner_key(NodeId client, uint32_t sender_rank, TimePoint now) {
  const uint64_t client_key = get_client_key(client);
  const bool has_token = std::holds_alternative<TokenId>(sessions_.get_owner_lookup()(client));
  return has_token || std::max(sender_rank, client_usage_.get_rank(client_key, now)) <= light_sender_rank_max
             ? client_key
             : anonymous_partner_key;
}

bool Admission::can_wait(NodeId client, uint64_t usage_key, TimePoint now) {
  if (waiting_.get_size() == 0) return true;
  const uint32_t rank = sender_usage_.get_rank(usage_key, now);
  return waiting_.can_accept(get_partner_key(client, rank, now), rank, now);
}

bool Admission::has_priority(const Candidate& candidate, TimePoint now) const {
  const Transaction& transaction = candidate.transaction;
  if (now < next_priority_time_) return false;
  const bool is_cancellation = std::holds_alternative<CancelNonces>(transaction.operation) ||
                               std::holds_alternative<AbortAttempt>(transaction.operation);
  return is_cancellation ? std::ranges::count(change_keys_, get_transaction_key(transaction)) != 0
                         : is_governance_change(transaction.operation);
}

void Admission::record_change(const Transaction& change) {
  const TransactionKey key = get_transaction_key(change);
  std::erase(change_keys_, key);
  change_keys_.push_back(key);
  if (change_keys_.size() > change_key_count_max) change_keys_.pop_front();
}

bool Admission::try_start_verification(NodeId client, const Candidate& candidate, uint64_t usage_key,
                                       bool has_lane_share) {
  const TimePoint now = candidate.arrival_time;
  if (!can_wait(client, usage_key, now)) return false;
  // A burst that fills the client's share of the queue must not exclude its other senders.
  const bool is_light = unverified_usage_.count_transaction(get_session_key(client, usage_key), now,
                                                            candidate.get_weight()) <= light_sender_rank_max;
  if (!has_lane_share && (!is_light || get_lane_share(client, /*is_sender_light=*/true) == 0)) return false;
  return queue_.push_item(client, candidate, is_light);
}

void Admission::handle_final_block(const CommittedBlock& committed) {
  final_timestamp_ms_ = committed.header.timestamp_ms;
  // The block's proof covers their signatures.
  const std::span<const OutcomeRecord> records = committed.outcomes.records;
  for (size_t offset = 0; offset < records.size(); offset += prefetch_count) {
    const auto group = records.subspan(offset, std::min(prefetch_count, records.size() - offset));
    for (const OutcomeRecord& record : group) verified_hashes_.prefetch_slot(record.transaction_hash);
    for (const OutcomeRecord& record : group) verified_hashes_.insert_hash(record.transaction_hash);
  }
}

void Admission::add_status(NodeStatus& status) const {
  status.numbers["ingress_verifying_transactions"] =
      queue_.get_quota().get_total_count() + duplicate_queue_.get_quota().get_total_count();
  status.numbers["ingress_waiting_transactions"] = waiting_.get_size();
  status.numbers["ingress_nonce_leaves"] = dependencies_.host.get_executor().get_nonce_leaf_total();
  status.numbers["ingress_open_reservations"] = dependencies_.host.get_executor().get_reservation_total();
  status.numbers["ingress_signature_checks_total"] = signature_check_count_;
  status.numbers["ingress_submitted_total"] = submitted_count_;
  status.numbers["ingress_ordered_total"] = ordered_count_;
  status.histograms["stage_verification_seconds"] = verification_times_;
}

size_t Admission::get_available_count(NodeId client) const {
  return std::min(get_lane_share(client), queue_.get_quota().get_available_count(client));
}

size_t Admission::get_lane_share(NodeId client, bool is_sender_light) const {
  if (sessions_.is_congested(client)) return 0;
  const FairQuota& verifying = queue_.get_quota();
  const size_t verifying_count = verifying.get_count(client);
  const size_t unanswered_count = verifying_count + delivery_.get_quota().get_count(client);
  const size_t lane_capacity = subtract_saturating(dependencies_.host.get_lane_capacity(), verifying.get_total_count());
  // Under overload, the owners with less than an equal share thus take first what the lane frees.
  size_t reserved_count = is_sender_light ? reserved_lane_capacity / 2 : reserved_lane_capacity;
  if (delivery_.get_quota().is_above_equal_share(client)) reserved_count = 2 * reserved_lane_capacity;
  const size_t lane_share =
      std::max(subtract_saturating(lane_capacity, reserved_count),
               std::min(lane_capacity, subtract_saturating(reserved_count_per_client, unanswered_count)));
  return std::min(lane_share, subtract_saturating(delivery_.get_available_count(client), verifying_count));
}

void Admission::verify_batch(FairQueue<Candidate>& queue, NodeId client, std::vector<Candidate> candidates) {
  signature_check_count_ += candidates.size();
  // Each HTTP request has a session of its own, and one signature costs as much as a full vector of them.
  const bool is_single = candidates.size() == 1 && candidates.front().get_weight() == 1 && sessions_.is_open(client) &&
                         sessions_.is_local(client);
  const bool is_grouped = is_single || (&queue == &queue_ && prefers_long_lists(dependencies_.settings));
  const size_t weight = sum_candidate_weights(candidates);
  ClientBatch batch{&queue, client, {std::move(candidates)}};
  if (!is_grouped) {
    std::vector<ClientBatch> batches;
    batches.push_back(std::move(batch));
    return submit_verification(std::move(batches));
  }
  if (!is_single && group_weight_ + weight > dependencies_.settings.verifier_batch_size) submit_group();
  if (started_weight_ == 0) {
    dependencies_.runtime.scheduler.schedule({}, [this] {
      submit_group();
      const size_t started_weight = std::exchange(started_weight_, 0);
      if (prefers_long_lists(dependencies_.settings)) pacer_.record_signatures(started_weight);
    });
  }
  started_weight_ += weight;
  group_.push_back(std::move(batch));
  group_weight_ += weight;
}

size_t Admission::sum_candidate_weights(std::span<const Candidate> candidates) {
  size_t weight = 0;
  for (const Candidate& candidate : candidates) weight += candidate.get_weight();
  return weight;
}

void Admission::submit_group() {
  if (group_.empty()) return;
  submit_verification(std::exchange(group_, {}));
  group_weight_ = 0;
}

void Admission::submit_verification(std::vector<ClientBatch> batches) {
  auto work = [&chain = dependencies_.chain, store = dependencies_.host.get_id_store(),
               batches = std::move(batches)]() mutable {
    std::vector<Transaction> transactions;
    size_t count = 0;
    for (const ClientBatch& entry : batches) count += entry.batch.candidates.size();
    transactions.reserve(count);
    for (const ClientBatch& entry : batches) {
      std::ranges::transform(entry.batch.candidates, std::back_inserter(transactions), &Candidate::transaction);
    }
    const auto reasons = check_without_state(transactions, chain.chain_id);
    std::vector<AccountSlot> slots;
    for (size_t index = 0; store->has_pages() && index < transactions.size(); ++index) {
      if (!reasons[index]) std::ranges::copy(list_id_slots({&transactions[index], 1}), std::back_inserter(slots));
    }
    store->prefetch_pages(slots);
    for (auto begin = reasons.begin(); ClientBatch& entry : batches) {
      const auto end = begin + std::ssize(entry.batch.candidates);
      entry.batch.refusal_reasons.assign(std::exchange(begin, end), end);
    }
    return std::move(batches);
  };
  run_job(job_queue_, std::move(work), [this](const std::vector<ClientBatch>& verified) {
    for (const auto& [queue, client, batch] : verified) {
      queue->finish_batch(client, sum_candidate_weights(batch.candidates));
      for (const Candidate& candidate : batch.candidates) verified_hashes_.prefetch_slot(candidate.hash);
      for (size_t index = 0; index < batch.candidates.size(); ++index) {
        if (!batch.refusal_reasons[index]) verified_hashes_.insert_hash(batch.candidates[index].hash);
      }
      order_batch(client, batch, dependencies_.host.get_lane_capacity());
    }
  });
}

void Admission::refuse_skipped_candidate(NodeId client, const Candidate& candidate, SkipReason skip_reason) {
  const SubmittedTransaction submitted = candidate.get_submitted();
  const RefusalReason reason =
      select_state_refusal(dependencies_, candidate.transaction, skip_reason, final_timestamp_ms_);
  const bool needs_current_state = !is_retryable(reason) || requires_account_change(reason);
  if (!needs_current_state || candidate.is_state_confirmed) {
    return sessions_.send_refusal(client, submitted, reason);
  }
  // The client may have a receipt that has not reached this producer: of an opening, a rotation or this key.
  const auto check_again = [this, client, submitted, candidate](bool is_confirmed) {
    if (!is_confirmed) return sessions_.send_refusal(client, submitted, RefusalReason::not_ready);
    enqueue_transactions(client, {{candidate.transaction}, candidate.reports_pending}, is_confirmed);
  };
  const size_t cost = is_governance_change(candidate.transaction.operation) ? unconfirmed_change_cost
                                                                            : get_weight(candidate.transaction);
  if (!confirmations_.push_request(client, cost, check_again)) {
    sessions_.send_refusal(client, submitted, RefusalReason::overloaded);
  }
}

void Admission::refuse_skipped_submissions(std::span<const SkippedSubmission> submissions) {
  if (submissions.empty()) return;
  const Executor& executor = dependencies_.host.get_executor();
  const auto pause = executor.pause_execution();
  for (const SkippedSubmission& submission : submissions) {
    if (!sessions_.is_open(submission.client)) continue;
    // The account's opening is final now, so the next blocks certify it.
    if (submission.reason == SkipReason::account_not_certified) {
      admit_transactions(submission.client, {{submission.transaction}, submission.reports_pending});
      continue;
    }
    const Candidate candidate{submission.transaction, submission.hash, submission.reports_pending};
    // The reason for the skip may have ended since, for example by a key rotation later in the same block.
    try {
      if (const std::optional<SkipReason> reason = find_skip_reason(submission.transaction)) {
        refuse_skipped_candidate(submission.client, candidate, *reason);
      } else {
        sessions_.send_refusal(submission.client, candidate.get_submitted(), RefusalReason::not_ready);
      }
    } catch (const IdPageError&) {
      sessions_.send_refusal(submission.client, candidate.get_submitted(), RefusalReason::not_ready);
    }
  }
}

bool Admission::check_state(NodeId client, const Candidate& candidate, std::optional<RefusalReason> stateless_reason,
                            bool is_ready) try {
  const Executor& executor = dependencies_.host.get_executor();
  const SubmittedTransaction submitted = candidate.get_submitted();
  if (const bool is_forged = stateless_reason == RefusalReason::signature_invalid; is_forged || !is_ready) {
    sessions_.send_refusal(client, submitted, is_forged ? *stateless_reason : RefusalReason::not_ready);
  } else if (const auto reason = find_skip_reason(candidate.transaction); is_key_used(reason)) {
    NonceStateReader nonces(executor);
    delivery_.subscribe_to_used_key(client, submitted, candidate.reports_pending, nonces);
  } else if (stateless_reason) {
    sessions_.send_refusal(client, submitted, *stateless_reason);
  } else if (reason) {
    refuse_skipped_candidate(client, candidate, *reason);
  } else {
    const MembershipChange* change = find_membership_change(candidate.transaction);
    if (change != nullptr) record_change(candidate.transaction);
    if (change == nullptr || !dependencies_.host.removes_needed_copies(change->delta)) return true;
    sessions_.send_refusal(client, submitted, RefusalReason::not_ready);
  }
  return false;
} catch (const IdPageError&) {
  sessions_.send_refusal(client, candidate.get_submitted(), RefusalReason::not_ready);
  return false;
}

void Admission::accept_candidate(NodeId client, const Candidate& candidate, size_t lane_capacity,
                                 AcceptedBatch& accepted) {
  if (has_id_slots(candidate.transaction) && dependencies_.host.get_id_store()->is_buffer_full() &&
      !is_governance_change(candidate.transaction.operation)) {
    return sessions_.send_refusal(client, candidate.get_submitted(), RefusalReason::overloaded);
  }
  if (exceeds_reservation_budget(dependencies_.host.get_executor(), candidate.transaction,
                                 dependencies_.settings.reservation_budget)) {
    return sessions_.send_refusal(client, candidate.get_submitted(), RefusalReason::overloaded);
  }
  if (!nonce_budget_.try_reserve_leaves(dependencies_.host.get_executor(), candidate.transaction)) {
    return sessions_.send_refusal(client, candidate.get_submitted(), RefusalReason::nonce_ranges_full);
  }
  if (delivery_.subscribe_to_unused_key(client, candidate.get_submitted(), candidate.reports_pending,
                                        accepted.weight < lane_capacity, accepted.time)) {
    accepted.transactions.push_back(candidate.transaction);
    accepted.weight += candidate.get_weight();
    verification_times_.add_samples(accepted.time - candidate.arrival_time, 1);
  }
}

void Admission::append_to_lane(std::vector<Transaction> transactions) {
  ordered_count_ += transactions.size();
  if (!transactions.empty()) dependencies_.host.append_to_lane(std::move(transactions));
}

void Admission::order_batch(NodeId client, const VerifiedBatch& batch, size_t lane_capacity) {
  const IngressHost& host = dependencies_.host;
  // It may have changed during verification.
  const bool is_ready = host.accepts_submissions();
  const TimePoint now = dependencies_.runtime.scheduler.get_time();
  AcceptedBatch accepted{.time = now};
  accepted.transactions.reserve(batch.candidates.size());
  const uint64_t client_key = get_client_key(client);
  const size_t credit_count = host.get_admission_credits();
  const auto pause = host.get_executor().pause_execution();
  // Loops of their own overlap the cache misses.
  std::vector<uint64_t> usage_keys(batch.candidates.size());
  std::ranges::transform(batch.candidates, usage_keys.begin(), std::bind_front(&Admission::get_usage_key, this),
                         &Candidate::transaction);
  for (uint32_t index = 0; index < batch.candidates.size(); ++index) {
    sender_usage_.prefetch_slots(usage_keys[index]);
    delivery_.prefetch_key(get_transaction_key(batch.candidates[index].transaction));
  }
  for (uint32_t index = 0; index < batch.candidates.size(); ++index) {
    prefetch_id_states(host, batch.candidates, index, &Candidate::transaction);
    const Candidate& candidate = batch.candidates[index];
    if (!check_state(client, candidate, batch.refusal_reasons[index], is_ready)) continue;
    if (has_priority(candidate, now)) {
      next_priority_time_ = now + priority_interval;
      accept_candidate(client, candidate, SIZE_MAX, accepted);
      continue;
    }
    const uint64_t usage_key = usage_keys[index];
    if (!can_wait(client, usage_key, now)) {
      sessions_.send_refusal(client, candidate.get_submitted(), RefusalReason::overloaded);
      continue;
    }
    client_usage_.count_transaction(client_key, now, candidate.get_weight());
    const uint32_t rank = sender_usage_.count_transaction(usage_key, now, candidate.get_weight());
    if (waiting_.get_size() == 0 && accepted.weight < credit_count) {
      accept_candidate(client, candidate, lane_capacity, accepted);
    } else {
      if (waiting_.get_size() == 0) schedule_release();
      waiting_.push_item(get_partner_key(client, rank, now), rank, now, {client, candidate});
    }
  }
  append_to_lane(std::move(accepted.transactions));
}

void Admission::schedule_release() {
  dependencies_.runtime.scheduler.schedule(release_interval, [this] { release_waiting_candidates(); });
}

void Admission::release_waiting_candidates() {
  const IngressHost& host = dependencies_.host;
  const bool is_ready = host.accepts_submissions();
  const size_t lane_capacity = host.get_lane_capacity();
  AcceptedBatch accepted{.time = dependencies_.runtime.scheduler.get_time()};
  const auto pause = host.get_executor().pause_execution();
  waiting_.take_items(
      accepted.time,
      [&, credit_count = std::min(lane_capacity, host.get_admission_credits())] {
        return !is_ready || accepted.weight < credit_count;
      },
      [&](const WaitingCandidate& waiting) {
        if (!check_state(waiting.client, waiting.candidate, std::nullopt, is_ready)) return;
        accept_candidate(waiting.client, waiting.candidate, lane_capacity, accepted);
      },
      [&](const WaitingCandidate& waiting) {
        sessions_.send_refusal(waiting.client, waiting.candidate.get_submitted(), RefusalReason::overloaded);
      });
  append_to_lane(std::move(accepted.transactions));
  if (waiting_.get_size() > 0) schedule_release();
}

}  // namespace proofledger
