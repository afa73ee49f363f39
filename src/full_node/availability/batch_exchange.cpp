#include "availability/batch_exchange.hpp"

#include "availability/block_response.hpp"
#include "base/overloaded.hpp"
#include "ledger/unprovable_transactions.hpp"

namespace proofledger {
namespace {

constexpr size_t queued_size_max_per_holder = size_t{128} << 20;
/// For each holder. A change_membership transaction can be 500 times as large as a transfer.
constexpr size_t pooled_change_count_max = 256;
constexpr size_t forwarded_transaction_count = 16384;

SharedBytes encode_evidence(const InvalidBatch& evidence) {
  return encode_shared<BulkMessage>(InvalidBatchEvidence{evidence.batch->batch, evidence.transaction_index});
}

std::optional<PublicKey> find_signer(const ChainContext& chain, const HashedBatch& batch) {
  if (!verify_batch(chain, batch)) return std::nullopt;
  return chain.get_identity_key(make_producer_id(batch.batch.position.producer_index));
}

}  // namespace

BatchExchange::BatchExchange(Dependencies dependencies)
    : context_(dependencies.context),
      pool_(dependencies.pool),
      evidence_store_(dependencies.evidence_store),
      fence_(dependencies.fence),
      pooled_transaction_count_max_(dependencies.pooled_transaction_count_max),
      on_block_response_(std::move(dependencies.on_block_response)),
      on_probe_(std::move(dependencies.on_probe)),
      router_(context_, dependencies.relayed_batch_size_min),
      check_queue_(context_.runtime.scheduler.create_job_queue("batch-check", 2)),
      queued_sizes_(producer_count_max) {
  reset_signers();
}

void BatchExchange::reset_signers() {
  signers_ = {.chain = context_.chain};
  for (const auto& [producer_index, evidence] : evidence_store_.get_evidence())
    signers_.is_distrusted[producer_index] = true;
}

void BatchExchange::start_epoch(const ChainContext& previous) {
  evidence_store_.start_epoch(*context_.chain);
  reset_signers();
  for (NodeId node = make_producer_id(0); node.index < previous.get_member_count(node.role); ++node.index) {
    // Nobody could forward these batches to a leader. Their clients resend the transactions.
    if (previous.get_identity_key(node) != context_.chain->get_identity_key(node)) pool_.remove_lane(node.index);
  }
}

SharedBytes BatchExchange::encode_lane_batch(const HashedBatch& batch, bool is_forwarded) const {
  return encode_shared<BulkMessage>(LaneBatch{batch.batch, is_forwarded, fence_.get_confirmed_id()});
}

void BatchExchange::publish_batch(BatchPtr batch) {
  BatchRouter::Routes routes = router_.select_routes(*batch);
  BulkMessage message = LaneBatch{.batch = batch->batch, .recovery_id = fence_.get_confirmed_id()};
  const SharedBytes direct_message = encode_shared(message);
  for (const uint32_t index : routes.direct_indexes) context_.peers.send(index, Channel::bulk, direct_message);
  for (BatchRouter::Relay& relay : routes.relays) {
    std::get<LaneBatch>(message).relay_recipients = std::move(relay.recipient_indexes);
    context_.peers.send(relay.holder_index, Channel::bulk, encode_shared(message));
  }
  pool_.add_batch(context_.self_index, std::move(batch));
  context_.request_update();
}

void BatchExchange::resend_to(uint32_t peer_index) const {
  for (const auto& [producer_index, evidence] : evidence_store_.get_evidence()) {
    context_.peers.send(peer_index, Channel::bulk, encode_evidence(evidence));
  }
  for (const BatchPtr& batch : pool_.get_oldest_batches(context_.self_index, pooled_transaction_count_max_)) {
    context_.peers.send(peer_index, Channel::bulk, encode_lane_batch(*batch));
  }
}

void BatchExchange::forward_batches(uint32_t source_index, uint32_t leader_index) const {
  if (context_.runtime.transport.get_queued_size(make_producer_id(leader_index), Channel::bulk) > (1 << 20)) return;
  // A live source resends its own batches; one from another holder is enough to show whether the leader censors it.
  const bool is_sole_sender = source_index == context_.self_index || !context_.peers.is_responsive(source_index);
  const size_t transaction_count = is_sole_sender ? forwarded_transaction_count : 1;
  for (const BatchPtr& batch : pool_.get_oldest_batches(source_index, transaction_count)) {
    context_.peers.send(leader_index, Channel::bulk, encode_lane_batch(*batch, /*is_forwarded=*/true));
  }
}

void BatchExchange::restore_batches(OrderedBlockPtr block) {
  std::set<Hash> invalid;
  for (const auto& entry : block->batches) invalid.insert(invalid_batches_.extract(entry.hash));
  // A leader may have ordered batches that were never checked here.
  recheck_batches([block = std::move(block), invalid = std::move(invalid)] {
    auto batches = block->extract_batches();
    std::erase_if(batches, [&](const BatchPtr& batch) { return invalid.contains(batch->hash); });
    return batches;
  });
}

void BatchExchange::drop_batches() {
  ++drop_count_;
  for (uint32_t index = 0; index < context_.peers.get_count(); ++index) pool_.remove_lane(index);
}

void BatchExchange::recheck_batches(std::function<std::vector<BatchPtr>()> get_batches) {
  run_job(
      check_queue_.get_sender_queue(context_.self_index),
      [get_batches = std::move(get_batches), signers = signers_] {
        std::vector<CheckedBatch> results;
        for (BatchPtr& batch : get_batches()) results.push_back(check_batch(std::move(batch), signers));
        return results;
      },
      [this, drop_count = drop_count_](const std::vector<CheckedBatch>& results) {
        if (drop_count != drop_count_) return;
        for (const CheckedBatch& checked : results) {
          if (!pool_.is_recently_finalized(checked.batch->hash)) {
            admit_batch(checked.batch->batch.position.producer_index, checked);
          }
        }
      });
}

void BatchExchange::report_invalid_batches(OrderedBlockPtr block, uint32_t begin, uint32_t end) {
  run_job(
      check_queue_.get_sender_queue(context_.self_index),
      [block = std::move(block), begin, end, signers = signers_] {
        std::vector<CheckedBatch> results;
        size_t offset = 0;
        for (BatchPtr& batch : block->extract_batches()) {
          const size_t batch_begin = std::exchange(offset, offset + batch->batch.transactions.size());
          if (batch_begin < end && offset > begin) results.push_back(check_transactions(std::move(batch), signers));
        }
        return results;
      },
      [this](const std::vector<CheckedBatch>& results) {
        for (const CheckedBatch& checked : results) {
          if (!checked.invalid_index) continue;
          context_.peers.broadcast(Channel::bulk, encode_evidence({checked.batch, *checked.invalid_index}));
          record_evidence(checked);
        }
      });
}

void BatchExchange::handle_message(uint32_t sender_index, ByteSpan message) {
  // A dropped batch is forwarded again, and a dropped block is requested again.
  if (queued_sizes_[sender_index] > queued_size_max_per_holder) return;
  const size_t charged_size = message.size() + 1024;
  queued_sizes_[sender_index] += charged_size;
  run_job(
      check_queue_.get_sender_queue(sender_index),
      [this, sender_index, bytes = Bytes(message.begin(), message.end()), signers = signers_] {
        return check_message(sender_index, bytes, signers);
      },
      [this, sender_index, charged_size](const Continuation& continuation) {
        queued_sizes_[sender_index] -= charged_size;
        if (continuation) return (*continuation)();
        const NodeId sender = make_producer_id(sender_index);
        context_.runtime.logger.warn("closing the link to {}: {}", format_node_id(sender),
                                     continuation.error().message);
        context_.runtime.transport.disconnect(sender);
        context_.runtime.scheduler.schedule(1s, [this, sender] { context_.runtime.transport.connect(sender); });
      });
}

// Runs on a worker thread. Only the returned callback, which runs on the protocol thread, touches mutable state.
BatchExchange::Continuation BatchExchange::check_message(uint32_t sender_index, ByteSpan bytes,
                                                         const Signers& signers) {
  auto message = decode<BulkMessage>(bytes);
  PROOFLEDGER_RETURN_IF_ERROR(message);
  const auto check_lane = [&](LaneBatch& lane_batch) {
    return check_lane_batch(sender_index, std::move(lane_batch), signers);
  };
  const auto check_block_response = [&](BlockResponse& response) -> Continuation {
    auto hashed = hash_block_response(std::move(response));
    PROOFLEDGER_RETURN_IF_ERROR(hashed);
    return [this, block = std::move(*hashed)] { handle_fetched_batches(block.manifest, block.batches); };
  };
  const auto check_evidence = [&](InvalidBatchEvidence& evidence) -> Continuation {
    const std::span<const Transaction> transactions = evidence.batch.transactions;
    const uint32_t index = evidence.transaction_index;
    if (index >= transactions.size() ||
        find_unprovable_transactions(transactions.subspan(index, 1), signers.chain->chain_id).empty()) {
      return make_error("evidence_invalid", "the batch has no unprovable transaction at transaction_index {}", index);
    }
    const BatchPtr batch = hash_batch(std::move(evidence.batch));
    const CheckedBatch checked{.batch = batch, .signer = find_signer(*signers.chain, *batch), .invalid_index = index};
    return [this, checked] { record_evidence(checked); };
  };
  const auto pass_probe = [&](DelayProbe& probe) -> Continuation {
    return [this, sender_index, probe] { on_probe_(sender_index, probe); };
  };
  const auto pass_request = [&](DirectBatchRequest&) -> Continuation {
    return [this, sender_index] { router_.handle_direct_request(sender_index); };
  };
  return std::visit(Overloaded{check_lane, check_block_response, check_evidence, pass_probe, pass_request}, *message);
}

BatchExchange::Continuation BatchExchange::check_lane_batch(uint32_t sender_index, LaneBatch lane_batch,
                                                            const Signers& signers) {
  const bool is_relayed_copy = lane_batch.relay_recipients && lane_batch.relay_recipients->empty();
  const std::vector<uint8_t> recipients = std::move(lane_batch.relay_recipients).value_or(std::vector<uint8_t>());
  SharedBytes relayed_copy;
  if (!recipients.empty()) {
    relayed_copy = encode_shared<BulkMessage>(LaneBatch{
        .batch = lane_batch.batch, .recovery_id = lane_batch.recovery_id, .relay_recipients = std::vector<uint8_t>()});
  }
  CheckedBatch checked = check_batch(hash_batch(std::move(lane_batch.batch)), signers);
  // A forwarder or a relay in another epoch knows other producers.
  if (!checked.signer && !lane_batch.is_forwarded && !is_relayed_copy)
    return tl::unexpected(verify_batch(*signers.chain, *checked.batch).error());
  return [this, sender_index, checked, recipients, relayed_copy, is_forwarded = lane_batch.is_forwarded,
          recovery_id = lane_batch.recovery_id] {
    if (recovery_id != fence_.get_latest_id()) return;
    // The forwarder has not seen the batch in any block, and will suspect this leader unless it is ordered again.
    if (!is_forwarded && pool_.is_recently_finalized(checked.batch->hash)) return;
    if (checked.batch->governance_change_count > 0 && pool_.get_change_count(sender_index) >= pooled_change_count_max)
      return;
    // A relayed copy counts for the relay, which so cannot fill the share of another holder.
    if (pool_.get_transaction_count(sender_index) >= pooled_transaction_count_max_) return;
    const bool is_new = !pool_.find_batch(checked.batch->hash);
    admit_batch(sender_index, checked);
    if (!relayed_copy || !is_new || !pool_.find_batch(checked.batch->hash)) return;
    for (const uint32_t index : router_.select_recipients(sender_index, *checked.batch, recipients))
      context_.peers.send(index, Channel::bulk, relayed_copy);
  };
}

void BatchExchange::handle_fetched_batches(const Manifest& manifest, const std::vector<BatchPtr>& batches) {
  for (const BatchPtr& batch : batches) {
    if (!pool_.find_batch(batch->hash) && !pool_.is_in_tail(batch->hash) && !pool_.is_recently_finalized(batch->hash))
      router_.request_direct_batches(*batch);
  }
  on_block_response_(manifest, batches);
}

BatchExchange::CheckedBatch BatchExchange::check_transactions(BatchPtr batch, const Signers& signers) {
  const std::optional<PublicKey> signer = find_signer(*signers.chain, *batch);
  const auto invalid_indexes = find_unprovable_transactions(batch->batch.transactions, signers.chain->chain_id);
  CheckedBatch checked{.batch = std::move(batch), .signer = signer, .are_transactions_checked = true};
  if (!invalid_indexes.empty()) checked.invalid_index = invalid_indexes.front();
  return checked;
}

BatchExchange::CheckedBatch BatchExchange::check_batch(BatchPtr batch, const Signers& signers) {
  const std::optional<PublicKey> signer = find_signer(*signers.chain, *batch);
  if (signer && signers.is_distrusted[batch->batch.position.producer_index])
    return check_transactions(std::move(batch), signers);
  return {.batch = std::move(batch), .signer = signer};
}

bool BatchExchange::is_signed(const CheckedBatch& checked) const {
  return checked.signer && *checked.signer == context_.chain->get_identity_key(
                                                  make_producer_id(checked.batch->batch.position.producer_index));
}

void BatchExchange::admit_batch(uint32_t source_index, const CheckedBatch& checked) {
  if (!is_signed(checked) || checked.invalid_index) return;
  if (signers_.is_distrusted[checked.batch->batch.position.producer_index] && !checked.are_transactions_checked) {
    // The evidence arrived while this batch was being checked.
    recheck_batches([batch = checked.batch] { return std::vector{batch}; });
    return;
  }
  pool_.add_batch(source_index, checked.batch);
  context_.request_update();
}

void BatchExchange::record_evidence(const CheckedBatch& checked) {
  if (pool_.is_in_tail(checked.batch->hash)) invalid_batches_.insert(checked.batch->hash);
  context_.request_update();
  const uint32_t producer_index = checked.batch->batch.position.producer_index;
  if (!is_signed(checked) || signers_.is_distrusted[producer_index]) return;
  context_.runtime.logger.warn(
      "{} signed a batch with an invalid transaction signature; its batches are verified from now on",
      format_node_id(make_producer_id(producer_index)));
  signers_.is_distrusted[producer_index] = true;
  evidence_store_.add_evidence({checked.batch, checked.invalid_index.value()});
  recheck_batches([batches = pool_.remove_lane(producer_index)] { return batches; });
}

}  // namespace proofledger
