#include "ingress/ingress_fixture.hpp"

#include "ingress/ingress.hpp"

namespace proofledger {

bool RecordingTransport::send(NodeId peer, Channel channel, SharedBytes message) {
  EXPECT_EQ(channel, Channel::client);
  EXPECT_LE(message->size(), message_size_max);
  if (full_peers.contains(peer)) return false;
  responses[peer].push_back(decode<ClientResponse>(*message).value());
  return true;
}

JobQueue& PausableScheduler::create_job_queue(std::string_view name, unsigned thread_count) {
  Queue& queue = queues_[std::string(name)];
  queue.inner = &inner_.create_job_queue(name, thread_count);
  return queue;
}

void PausableScheduler::resume_queue(const std::string& name) {
  Queue& queue = queues_.at(name);
  queue.is_paused = false;
  for (auto& [work, on_done] : std::exchange(queue.held_jobs, {})) queue.submit(std::move(work), std::move(on_done));
}

void PausableScheduler::Queue::submit(Callback work, Callback on_done) {
  if (is_paused) {
    held_jobs.emplace_back(std::move(work), std::move(on_done));
  } else {
    inner->submit(std::move(work), std::move(on_done));
  }
}

Result<OrderedBlockPtr> ObservedBlockStore::read_block(const BlockKey& key) const {
  if (is_corrupt) return make_error("corrupt", "the block at height {} has a bad checksum", key.height);
  auto ordered = inner_->read_block(key);
  if (ordered) read_transaction_count += (*ordered)->block->transactions.size();
  return ordered;
}

Result<std::vector<Transaction>> ObservedBlockStore::read_transactions(const BlockKey& key, uint32_t begin,
                                                                       uint32_t end) const {
  read_transaction_count += end - begin;
  auto transactions = inner_->read_transactions(key, begin, end);
  if (transactions && is_corrupt) transactions->front().expiry_height ^= 1;
  return transactions;
}

IngressTest::IngressTest(uint64_t seed, AccountMode mode)
    : accounts(set_test_mode(add_test_salts(make_test_accounts(8)), mode)), simulator(seed) {
  restart_service();
}

void IngressTest::restart_service() {
  host.crash();
  Runtime& runtime = host.start_runtime();
  service.reset();
  scheduler = std::make_unique<PausableScheduler>(runtime.scheduler);
  service =
      create_client_service({{*scheduler, transport, file_system, runtime.random, runtime.cpu_burner, runtime.logger},
                             chain.get_context(),
                             settings,
                             *header_store,
                             block_store,
                             outcome_index,
                             *this,
                             "headers"});
  service->on_connected(first_client);
  service->on_connected(second_client);
}

Transaction IngressTest::make_transfer(const TestTransfer& transfer) const {
  return make_test_transfer(chain.get_context().chain_id, transfer);
}

std::vector<Transaction> IngressTest::make_transfers(AccountId sender, size_t count) const {
  std::vector<Transaction> transfers;
  while (transfers.size() < count) transfers.push_back(make_transfer({.sender = sender, .nonce = transfers.size()}));
  return transfers;
}

Transaction IngressTest::make_cancellation(Nonce first, Nonce last) const {
  return sign_test_transaction(chain.get_context().chain_id,
                               {.nonce = first, .expiry_height = UINT64_MAX, .operation = CancelNonces{last}});
}

PaymentAttempt IngressTest::make_attempt(std::string_view key, uint16_t attempt, AccountId account_id) const {
  return make_test_payment(chain.get_context().chain_id, account_id, key, attempt);
}

Transaction IngressTest::sign_format_2(Transaction transaction) const {
  if (transaction.expiry_height == 0) transaction.expiry_height = UINT64_MAX;
  return sign_test_format_2(chain.get_context().chain_id, std::move(transaction));
}

Transaction IngressTest::make_payment(std::string_view key, uint16_t attempt, Amount amount) const {
  return sign_format_2({.operation = Transfer{1, amount}, .payment = make_attempt(key, attempt)});
}

Transaction IngressTest::make_cosigned_payment(std::string_view key, Nonce nonce) const {
  const AtomicTransfer transfer{.legs = {{0, 2, 5}, {2, 3, 7}}, .cosignatures = {{.payment = make_attempt(key)}}};
  return sign_format_2({.sender = 2, .nonce = nonce, .operation = transfer});
}

std::vector<Transaction> IngressTest::make_import(std::vector<ImportedId> ids) const {
  return {sign_format_2({.operation = BeginImport(), .payment = PaymentAttempt{begin_import_id}}),
          sign_format_2({.operation = ImportIds{std::move(ids)},
                         .payment = PaymentAttempt{replace_payment_number(begin_import_id, 2)}}),
          sign_format_2({.operation = EnableIds(), .payment = PaymentAttempt{enable_ids_id}})};
}

void IngressTest::send_request(NodeId client, const ClientRequest& request) {
  EXPECT_EQ(get_error_code(service->on_message(client, Channel::client, encode(request))), "ok");
}

void IngressTest::submit(NodeId client, std::vector<Transaction> transactions, bool reports_pending) {
  send_request(client, SubmitRequest{std::move(transactions), reports_pending});
  run_for();
}

Answer IngressTest::query(const Query& query_body, NodeId client) {
  send_request(client, QueryRequest{42, query_body});
  run_for(1s);
  const auto responses = take_responses<QueryResponse>(client);
  EXPECT_EQ(responses.size(), 1);
  EXPECT_EQ(responses.at(0).request_id, 42);
  return responses.at(0).answer;
}

void IngressTest::execute_block(std::vector<Transaction> transactions) {
  std::vector<BatchPtr> batches;
  for (size_t offset = 0; offset < transactions.size(); offset += batch_transaction_count_max) {
    const auto part = std::span(transactions)
                          .subspan(offset, std::min<size_t>(batch_transaction_count_max, transactions.size() - offset));
    batches.push_back(hash_batch({.transactions = {part.begin(), part.end()}}));
  }
  const OrderedBlockPtr ordered =
      create_block(ledger.block_keys.back(), block_timestamp_ms, batches, block_rules_version);
  block_store.append_blocks({&ordered, 1});
  const ExecutedBlockPtr executed = ledger.executor->execute_block(ordered->block);
  ledger.committer->append_block(executed);
  ledger.block_keys.push_back(ordered->block->get_key());
  service->on_block_pending(executed);
}

void IngressTest::roll_back(Height height) {
  ledger.roll_back(height);
  service->on_rolled_back(height);
}

void IngressTest::finalize_blocks() {
  std::vector<CommittedBlockPtr> blocks;
  std::vector<BlockHeader> headers;
  for (Height height = ledger.executor->get_finalized_height() + 1; height < ledger.block_keys.size(); ++height) {
    headers.push_back(blocks.emplace_back(ledger.committer->commit_block(height))->header);
  }
  if (blocks.empty()) return;
  header_store->append(chain.make_finality_proof(std::move(headers)));
  for (const CommittedBlockPtr& block : blocks) {
    ledger.finalize(block->header.height);
    service->on_block_finalized(block);
  }
}

void IngressTest::commit_block(std::vector<Transaction> transactions) {
  execute_block(std::move(transactions));
  finalize_blocks();
  run_for();
}

std::vector<Refusal> IngressTest::take_refusals(NodeId client) {
  std::vector<Refusal> refusals;
  for (const RefusalNotice& notice : take_responses<RefusalNotice>(client)) {
    refusals.insert(refusals.end(), notice.refusals.begin(), notice.refusals.end());
  }
  for (const Refusal& refusal : refusals) EXPECT_EQ(refusal.retry_after_ms != 0, is_retryable(refusal.reason));
  return refusals;
}

std::vector<RefusalReason> IngressTest::take_refusal_reasons(NodeId client) {
  std::vector<RefusalReason> reasons;
  std::ranges::transform(take_refusals(client), std::back_inserter(reasons), &Refusal::reason);
  return reasons;
}

std::vector<ReceiptNotice> IngressTest::take_receipt_notices(NodeId client) {
  auto notices = take_responses<ReceiptNotice>(client);
  for (const ReceiptNotice& notice : notices) {
    EXPECT_TRUE(verify_outcome_inclusion(notice.proof));
    EXPECT_TRUE(verify_finality_proof(chain.get_context(), notice.proof.finality));
  }
  return notices;
}

std::vector<Hash> IngressTest::take_receipt_hashes(NodeId client) {
  std::vector<Hash> hashes;
  for (const ReceiptNotice& notice : take_receipt_notices(client)) {
    std::ranges::transform(notice.proof.records, std::back_inserter(hashes), &OutcomeRecord::transaction_hash);
  }
  return hashes;
}

uint64_t IngressTest::get_status_number(const std::string& name) const {
  NodeStatus status;
  service->add_status(status);
  return status.numbers.at(name);
}

void IngressTest::append_to_lane(std::vector<Transaction> transactions) {
  EXPECT_LE(transactions.size(), get_lane_capacity());
  lane.insert(lane.end(), transactions.begin(), transactions.end());
}

void IngressTest::prove_ids(AccountId account_id, std::vector<PaymentId> ids,
                            std::function<void(std::optional<IdProof>)> on_done) {
  scheduler->schedule(10ms,
                      std::bind_front(std::move(on_done), ledger.committer->prove_finalized_ids(account_id, ids)));
}

void IngressTest::prove_account(AccountId account_id, Nonce first_nonce,
                                std::function<void(std::optional<AccountProof>)> on_done) {
  scheduler->schedule(
      10ms, std::bind_front(std::move(on_done), ledger.committer->prove_finalized_account(account_id, first_nonce)));
}

}  // namespace proofledger
