#include "queries/receipt_lookup.hpp"

#include "api/consumed_keys.hpp"
#include "sessions/nonce_state.hpp"

namespace proofledger {
namespace {

constexpr size_t request_count_max = 262144;
/// Each HTTP request is a batch of its own. See journal/decisions/clients/access-control.md.
constexpr size_t running_request_count_min = 64;
constexpr size_t batch_size_max = 1024;
/// How long a batch waits for blocks that are final but not yet indexed.
constexpr Duration index_wait_timeout = 500ms;

}  // namespace

ReceiptLookup::ReceiptLookup(const ClientService::Dependencies& dependencies, ClientSessions& sessions,
                             FinalBlockReader& reader, IndexWriter& index_writer)
    : dependencies_(dependencies),
      sessions_(sessions),
      reader_(reader),
      index_writer_(index_writer),
      job_queue_(dependencies.runtime.scheduler.create_job_queue("lookup", dependencies.settings.reader_thread_count)),
      queue_({.capacity = request_count_max,
              .running_batch_count_max = dependencies.settings.reader_thread_count,
              .running_item_count_min = running_request_count_min,
              .batch_size_max = batch_size_max},
             sessions.get_owner_lookup(), std::bind_front(&ReceiptLookup::start_batch, this)) {}

void ReceiptLookup::find_receipt(NodeId client, const SubmittedTransaction& transaction) {
  const Height finalized_height = dependencies_.host.get_executor().get_finalized_height();
  if (!enqueue_request(client, {transaction.key, transaction.hash, finalized_height})) {
    sessions_.send_refusal(client, transaction, RefusalReason::overloaded);
  }
}

void ReceiptLookup::answer_query(NodeId client, uint64_t request_id, const TransactionKey& key) {
  const Executor& executor = dependencies_.host.get_executor();
  const Height finalized_height = executor.get_finalized_height();
  const std::optional<NonceState> state = NonceStateReader(executor).find_state(key);
  if (!state) {
    sessions_.send_message(client, encode_answer(request_id, make_unreadable_ids_error()));
  } else if (state == NonceState::unused) {
    sessions_.send_message(client, encode_answer(request_id, LookupAnswer{.finalized_height = finalized_height}));
  } else if (!enqueue_request(client, {key, request_id, finalized_height, state == NonceState::pending})) {
    const QueryError error = make_retryable_error("overloaded", "{} look-ups are queued", get_request_count());
    sessions_.send_message(client, encode_answer(request_id, error));
  }
}

BulkLookupInput ReceiptLookup::prepare_bulk_lookup(std::span<const TransactionKey> keys) const {
  const Executor& executor = dependencies_.host.get_executor();
  BulkLookupInput input{.finalized_height = executor.get_finalized_height()};
  NonceStateReader nonces(executor);
  for (const TransactionKey& key : keys) {
    const NonceState state = nonces.get_state(key);
    if (state == NonceState::finalized) input.final_keys.push_back(key);
    if (state == NonceState::pending) input.pending_keys.push_back(key);
  }
  if (!input.pending_keys.empty()) input.pending_blocks = pending_blocks_;
  return input;
}

PaymentsLookupInput ReceiptLookup::prepare_payments_lookup(const PaymentsQuery& query) const {
  const Executor& executor = dependencies_.host.get_executor();
  const auto pause = executor.pause_execution();
  const AccountId account_id = query.account_id;
  PaymentsLookupInput input{{.finalized_height = executor.get_finalized_height(), .includes_originals = true}};
  BulkLookupInput& transactions = input.transactions;
  for (const PaymentId& id : query.ids) {
    const IdStatus status = executor.find_finalized_id_status(account_id, id);
    const bool is_failed = status.state == AttemptState::failed;
    if (status.state != AttemptState::unused) {
      transactions.final_keys.push_back(make_attempt_key(account_id, {id, status.attempt}));
    }
    const PaymentAttempt open_attempt{id, static_cast<uint16_t>(is_failed ? status.attempt + 1 : 0)};
    if ((is_failed || status.state == AttemptState::unused) &&
        executor.get_attempt_use(account_id, open_attempt) == NonceState::pending) {
      transactions.pending_keys.push_back(make_attempt_key(account_id, open_attempt));
    }
    if (query.proof_scope == ProofScope::all_ids || (query.proof_scope == ProofScope::failed_ids && is_failed)) {
      input.proven_ids.push_back(id);
    }
  }
  if (!transactions.pending_keys.empty()) transactions.pending_blocks = pending_blocks_;
  return input;
}

void ReceiptLookup::wait_for_index(Callback on_done) {
  index_writer_.wait_for_backlog(index_wait_timeout, std::move(on_done));
}

void ReceiptLookup::retain_pending_blocks(Height first, Height last) {
  const auto get_height = [](const ExecutedBlockPtr& executed) { return executed->block->descriptor.height; };
  while (!pending_blocks_.empty() && get_height(pending_blocks_.front()) < first) pending_blocks_.pop_front();
  while (!pending_blocks_.empty() && get_height(pending_blocks_.back()) > last) pending_blocks_.pop_back();
}

bool ReceiptLookup::enqueue_request(NodeId client, const LookupRequest& request) {
  if (!queue_.push_item(client, request)) return false;
  // Deferred, so that the requests of one protocol event share a batch.
  if (!std::exchange(is_start_scheduled_, true)) {
    dependencies_.runtime.scheduler.schedule({}, [this] {
      is_start_scheduled_ = false;
      queue_.start_batches();
    });
  }
  return true;
}

void ReceiptLookup::start_batch(NodeId client, std::vector<LookupRequest> requests) {
  const size_t batch_size = requests.size();
  run_batch(client, std::move(requests), batch_size, /*may_defer=*/true);
}

// Most outcomes are long indexed, so only the requests that miss wait for the index's backlog.
void ReceiptLookup::run_batch(NodeId client, std::vector<LookupRequest> requests, size_t batch_size, bool may_defer) {
  if (!sessions_.is_open(client)) requests.clear();
  // A block that left pending_blocks_ before the first copy is in the index when the deferred requests run.
  auto blocks = std::ranges::any_of(requests, &LookupRequest::is_pending) ? pending_blocks_ : PendingBlocks();
  auto work = [this, requests = std::move(requests), blocks = std::move(blocks), may_defer](HistoryReader& history) {
    return answer_lookups(reader_, history, requests, blocks, may_defer);
  };
  reader_.run_read_job(job_queue_, std::move(work), [this, client, batch_size](LookupJobResult result) {
    sessions_.send_responses(client, std::move(result.responses));
    if (result.deferred_requests.empty()) return queue_.finish_batch(client, batch_size);
    wait_for_index([this, client, batch_size, requests = std::move(result.deferred_requests)] {
      run_batch(client, requests, batch_size, /*may_defer=*/false);
    });
  });
}

}  // namespace proofledger
