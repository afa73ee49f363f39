#include "replication/submission_forwarder.hpp"

namespace proofledger {
namespace {

constexpr Duration batch_interval = 2ms;
constexpr size_t transaction_count_max = size_t{1} << 20;
constexpr size_t request_size_max = size_t{1} << 20;
/// It doubles with each attempt.
constexpr Duration first_order_timeout = 1s;
constexpr uint32_t timeout_doubling_count_max = 3;
constexpr Duration refusal_penalty = 1s;
constexpr Duration loss_penalty = 10s;
/// Holders whose round trips are this close to the shortest one take turns.
constexpr Duration round_trip_tolerance = 10ms;

/// The client cannot tell which holder has refused, so two replicas could repeat one holder's lie. Its retry gets any
/// permanent refusal from the replica's own state.
RefusalReason make_retryable(RefusalReason reason) {
  using enum RefusalReason;
  if (reason == overloaded || reason == quota_exceeded) return overloaded;
  if (reason == not_ready || reason == unauthenticated || reason == forbidden) return not_ready;
  return reason == nonce_ranges_full ? reason : awaiting_finality;
}

}  // namespace

size_t SubmissionForwarder::get_capacity() const {
  return transaction_count_max -
         std::min(transaction_count_max, sent_transaction_count_ + unsent_batch_.transactions.size());
}

void SubmissionForwarder::add_transactions(std::vector<Transaction> transactions) {
  if (unsent_batch_.transactions.empty()) {
    unsent_batch_.link_number_max = dependencies_.links.get_last_link_number();
    context_.runtime.scheduler.schedule(batch_interval, [this] { send_batch(std::exchange(unsent_batch_, {})); });
  }
  transaction_total_ += transactions.size();
  std::ranges::move(transactions, std::back_inserter(unsent_batch_.transactions));
}

bool SubmissionForwarder::is_usable(uint32_t index, const Batch& batch) const {
  return context_.peers.is_live(index) && dependencies_.chains.shares_chain(index) &&
         dependencies_.links.get_link_number(index) <= batch.link_number_max;
}

std::optional<uint32_t> SubmissionForwarder::select_holder(const Batch& batch) {
  // The lowest rank wins: ready, then not penalized, then near.
  std::multimap<std::tuple<bool, bool, Duration>, uint32_t> ranking;
  for (uint32_t index = 0; index < context_.peers.get_count(); ++index) {
    if (!is_usable(index, batch)) continue;
    const HolderStatus& status = context_.peers.get_status(index);
    ranking.emplace(std::tuple(!status.is_ready || status.is_draining, context_.get_time() < penalty_end_times_[index],
                               dependencies_.links.get_round_trip(index)),
                    index);
  }
  if (ranking.empty()) return std::nullopt;
  auto rank_max = ranking.begin()->first;
  std::get<Duration>(rank_max) += round_trip_tolerance;
  const auto count = static_cast<uint64_t>(std::distance(ranking.begin(), ranking.upper_bound(rank_max)));
  return std::next(ranking.begin(), static_cast<ptrdiff_t>(batch_total_ % count))->second;
}

void SubmissionForwarder::send_batch(Batch batch) {
  if (batch.transactions.empty()) return;
  const SharedBytes request = batch.transactions.size() > submit_transaction_count_max
                                  ? nullptr
                                  : encode_shared<ClientRequest>(SubmitRequest{batch.transactions});
  if ((!request || request->size() > request_size_max) && batch.transactions.size() > 1) {
    Batch second_half{.link_number_max = batch.link_number_max, .attempt_count = batch.attempt_count};
    const auto middle = batch.transactions.begin() + (std::ssize(batch.transactions) / 2);
    second_half.transactions.assign(middle, batch.transactions.end());
    batch.transactions.erase(middle, batch.transactions.end());
    send_batch(std::move(batch));
    return send_batch(std::move(second_half));
  }
  const std::optional<uint32_t> index = select_holder(batch);
  if (!index || !context_.peers.send(*index, Channel::client, request)) return refuse_transactions(batch.transactions);
  ++batch_total_;
  sent_transaction_count_ += sum_weights(batch.transactions);
  batch.holder_index = *index;
  batch.order_deadline =
      context_.get_time() + first_order_timeout * (1 << std::min(batch.attempt_count++, timeout_doubling_count_max));
  batch.ordered_height.reset();
  sent_batches_.push_back(std::move(batch));
}

Height SubmissionForwarder::estimate_ordered_height() const {
  std::vector<Height> heights;
  for (const uint32_t index : dependencies_.links.list_live_holders()) {
    heights.push_back(context_.peers.get_status(index).durable_height);
  }
  std::ranges::sort(heights);
  return heights.empty() ? 0 : heights[(heights.size() - 1) / 2];
}

void SubmissionForwarder::update() {
  const TimePoint now = context_.get_time();
  std::vector<Batch> due_batches;
  for (auto batch = sent_batches_.begin(); batch != sent_batches_.end();) {
    if (!batch->ordered_height && now >= batch->order_deadline) batch->ordered_height = estimate_ordered_height();
    if (is_usable(batch->holder_index, *batch) &&
        (!batch->ordered_height || *batch->ordered_height > dependencies_.get_finalized_height())) {
      ++batch;
      continue;
    }
    sent_transaction_count_ -= sum_weights(batch->transactions);
    due_batches.push_back(std::move(*batch));
    batch = sent_batches_.erase(batch);
  }
  for (Batch& batch : due_batches) {
    remove_answered_transactions(batch);
    if (batch.transactions.empty()) continue;
    resent_total_ += batch.transactions.size();
    penalty_end_times_[batch.holder_index] = now + loss_penalty;
    send_batch(std::move(batch));
  }
}

void SubmissionForwarder::remove_answered_transactions(Batch& batch) const {
  std::erase_if(batch.transactions, [this](const Transaction& transaction) {
    const TransactionKey key = get_transaction_key(transaction);
    if (!dependencies_.is_awaited(key)) return true;
    if (!dependencies_.is_final(key)) return false;
    // A cancelled range has used the key without naming it. The client's retry gets that receipt.
    refuse_transactions({&transaction, 1});
    return true;
  });
}

void SubmissionForwarder::refuse_transactions(std::span<const Transaction> transactions) const {
  const std::vector<Hash> hashes = hash_transactions(transactions);
  for (size_t index = 0; index < transactions.size(); ++index) {
    dependencies_.refuse_submission({get_transaction_key(transactions[index]), hashes[index]},
                                    RefusalReason::not_ready);
  }
}

Status SubmissionForwarder::handle_response(uint32_t sender_index, ByteSpan message) {
  constexpr size_t refusal_tag = boost::mp11::mp_find<ClientResponse, RefusalNotice>::value;
  // A holder that has no batch could otherwise refuse what it has seen in another's lane.
  if (message.empty() || message.front() != refusal_tag ||
      std::ranges::count(sent_batches_, sender_index, &Batch::holder_index) == 0) {
    return {};
  }
  const auto response = decode<ClientResponse>(message);
  PROOFLEDGER_RETURN_IF_ERROR(response);
  for (const Refusal& refusal : std::get<RefusalNotice>(*response).refusals) {
    if (refusal.reason == RefusalReason::forbidden && !std::exchange(has_logged_token_refusal_, true)) {
      context_.runtime.logger.error(
          "{} refuses forwarded transactions, because holder_token_file has a read-only token",
          format_node_id(make_producer_id(sender_index)));
    }
    ++refused_total_;
    dependencies_.refuse_submission({refusal.key, refusal.transaction_hash}, make_retryable(refusal.reason));
  }
  TimePoint& penalty_end_time = penalty_end_times_[sender_index];
  penalty_end_time = std::max(penalty_end_time, context_.get_time() + refusal_penalty);
  return {};
}

void SubmissionForwarder::add_status(NodeStatus& status) const {
  status.numbers["forwarded_batches_total"] = batch_total_;
  status.numbers["forwarded_transactions_total"] = transaction_total_;
  status.numbers["forwarding_retries_total"] = resent_total_;
  status.numbers["forwarding_refusals_total"] = refused_total_;
}

}  // namespace proofledger
