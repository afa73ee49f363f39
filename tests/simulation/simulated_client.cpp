#include "simulation/simulated_client.hpp"

#include "ledger/attempt.hpp"
#include "simulation/check.hpp"
#include "support/test_ledger.hpp"

namespace proofledger {
namespace {

constexpr Duration send_interval = 10ms;
constexpr Duration receipt_timeout = 1500ms;

}  // namespace

SimulatedClient::SimulatedClient(const Runtime& runtime, const EpochPlan& plan, GenerationReader get_generation)
    : runtime_(runtime), plan_(plan), get_generation_(std::move(get_generation)) {
  connect_producers();
  runtime.scheduler.schedule_periodic(send_interval, [this] { send_due_submissions(); });
}

void SimulatedClient::connect_producers() const {
  for (const uint32_t index : plan_.get_last_chain().leader_candidates)
    runtime_.transport.connect(make_producer_id(index));
}

const Submission& SimulatedClient::submit(const Transaction& transaction) {
  const TimePoint now = runtime_.scheduler.get_time();
  Submission& submission = submissions_.emplace_back(Submission{transaction, hash_transaction(transaction), now, now});
  unresolved_.emplace(submission.get_key(), &submission);
  if (transaction.format == TransactionFormat::version_2)
    transactions_by_hash_[submission.transaction_hash] = &submission.transaction;
  return submission;
}

uint64_t SimulatedClient::get_refusal_count(RefusalReason reason) const {
  return refusal_counts_.contains(reason) ? refusal_counts_.at(reason) : 0;
}

Status SimulatedClient::on_message(NodeId peer, Channel, ByteSpan message) {
  const auto response = decode<ClientResponse>(message);
  PROOFLEDGER_RETURN_IF_ERROR(response);
  if (const auto* receipt = std::get_if<ReceiptNotice>(&*response)) {
    handle_receipt(peer, *receipt);
  } else if (const auto* notice = std::get_if<RefusalNotice>(&*response)) {
    for (const Refusal& refusal : notice->refusals) handle_refusal(peer, refusal);
  }
  return {};
}

void SimulatedClient::send_due_submissions() {
  const TimePoint now = runtime_.scheduler.get_time();
  std::erase_if(throttle_ends_, [&](const auto& entry) { return entry.second <= now; });
  std::vector<NodeId> candidates(producers_.begin(), producers_.end());
  std::erase_if(candidates, [this](NodeId producer) { return throttle_ends_.contains(producer); });
  if (candidates.empty()) return;
  SubmitRequest request{.reports_pending = true};
  for (const auto& [key, submission] : unresolved_) {
    if (submission->retry_time > now) continue;
    submission->retry_time = now + receipt_timeout;
    request.transactions.push_back(submission->transaction);
    if (request.transactions.size() == submit_transaction_count_max) break;
  }
  if (request.transactions.empty()) return;
  runtime_.transport.send(candidates[runtime_.random.draw_uint64() % candidates.size()], Channel::client,
                          encode_shared(ClientRequest(std::move(request))));
}

void SimulatedClient::sign_again(NodeId peer, const Refusal& refusal) {
  for (auto [entry, end] = unresolved_.equal_range(refusal.key); entry != end; ++entry) {
    Submission& submission = *entry->second;
    if (submission.transaction_hash != refusal.transaction_hash) continue;
    Transaction& transaction = submission.transaction;
    PROOFLEDGER_CHECK(transaction.format == TransactionFormat::version_2 && transaction.generation < get_generation_(),
                      "{} refused a transaction of generation {} as wrong_generation, but no later one is final",
                      format_node_id(peer), transaction.generation);
    transaction.generation = get_generation_();
    transaction = sign_test_format_2(plan_.get_last_chain().chain_id, transaction);
    submission.transaction_hash = hash_transaction(transaction);
    submission.retry_time = runtime_.scheduler.get_time();
    transactions_by_hash_[submission.transaction_hash] = &transaction;
  }
}

void SimulatedClient::handle_refusal(NodeId peer, const Refusal& refusal) {
  if (refusal.reason == RefusalReason::wrong_generation) return sign_again(peer, refusal);
  PROOFLEDGER_CHECK(is_retryable(refusal.reason) && !requires_account_change(refusal.reason),
                    "{} refused the valid transaction of sender {} with nonce {} as {}", format_node_id(peer),
                    refusal.key.sender, refusal.key.nonce, get_refusal_name(refusal.reason));
  if (refusal_counts_[refusal.reason]++ == 0 && refusal.reason == RefusalReason::pruned) {
    for (uint32_t index = 0; index < plan_.get_last_chain().membership.producers.size(); ++index) {
      if (plan_.get_last_chain().membership.producers[index].is_archive)
        runtime_.transport.connect(make_producer_id(index));
    }
  }
  TimePoint retry_time = runtime_.scheduler.get_time() + std::chrono::milliseconds(refusal.retry_after_ms);
  if (refusal.reason == RefusalReason::not_ready) {
    throttle_ends_[peer] = std::exchange(retry_time, runtime_.scheduler.get_time());
  }
  for (auto [entry, end] = unresolved_.equal_range(refusal.key); entry != end; ++entry) {
    entry->second->retry_time = retry_time;
  }
}

const Transaction* SimulatedClient::find_transaction(const ReceiptNotice& receipt, const OutcomeRecord& record) const {
  if (const auto entry = transactions_by_hash_.find(record.transaction_hash); entry != transactions_by_hash_.end())
    return entry->second;
  const auto other = std::ranges::find(receipt.other_transactions, record.transaction_hash, hash_transaction);
  return other != receipt.other_transactions.end() ? &*other : nullptr;
}

void SimulatedClient::resolve_submissions(const TransactionKey& first_key, const TransactionKey& last_key,
                                          const OutcomeRecord& record, Height height) {
  const auto begin = unresolved_.lower_bound(first_key);
  const auto end = unresolved_.upper_bound(last_key);
  for (auto entry = begin; entry != end; ++entry) {
    Submission& submission = *entry->second;
    submission.record = record;
    submission.height = height;
    submission.latency = runtime_.scheduler.get_time() - submission.submit_time;
  }
  unresolved_.erase(begin, end);
}

void SimulatedClient::handle_receipt(NodeId peer, const ReceiptNotice& receipt) {
  const OutcomeProof& proof = receipt.proof;
  const Status status =
      verify_finality_proof(plan_.get_chain(proof.finality.certificate.vote.epoch), proof.finality).and_then([&] {
        return verify_outcome_inclusion(proof);
      });
  PROOFLEDGER_CHECK(status, "a receipt from {} does not verify: {}", format_node_id(peer), status.error().message);
  const Height height = proof.finality.headers.front().height;
  for (const OutcomeRecord& record : proof.records) {
    resolve_submissions({record.sender, record.first_nonce}, {record.sender, record.last_nonce}, record, height);
    const Transaction* transaction = find_transaction(receipt, record);
    if (transaction == nullptr) continue;
    visit_used_attempts(*transaction, record.outcome,
                        [&](AccountId account_id, const PaymentAttempt& payment, AttemptState) {
                          const TransactionKey key{account_id, no_nonce, payment};
                          resolve_submissions(key, key, record, height);
                        });
  }
}

}  // namespace proofledger
