#include "queries/status_reader.hpp"

#include "api/consumed_keys.hpp"
#include "ids/id_store.hpp"
#include "ledger/executor.hpp"
#include "queries/status_pages.hpp"

namespace proofledger {
namespace {

std::vector<PaymentId> list_ids(const StatusRead& read) {
  std::vector<PaymentId> ids{read.query.ids.front()};
  std::ranges::copy(read.record_ids, std::back_inserter(ids));
  return ids;
}

/// Proves the id of `query` at the prover's height, which may be above that of `input`, and raises that to it. Returns
/// nothing if `input` does not hold there, or only the commit thread can prove the account. Throws IdPageError.
std::optional<IdProof> try_prove_id(const AccountProver& prover, const IdStore& id_store, const PaymentsQuery& query,
                                    BulkLookupInput& input) {
  // From the last nonce on, a nonce tree reveals the fewest ranges.
  std::optional<FinalAccountProof> account = prover.try_prove_account(query.account_id, nonce_max);
  if (!account) return std::nullopt;
  // A trie is immutable, so its pages are read without the prover's lock. Its hash shows that it is the proven version.
  const IdNodePtr root = id_store.get_root(query.account_id);
  if (get_id_root_hash(root) != find_section(account->proof.account.sections, id_section_type)) return std::nullopt;
  const PaymentId& id = query.ids.front();
  const IdStatus status = find_id_status(id, [&](const PaymentAttempt& payment) {
    return read_id_states(root, derive_id_slot(payment)).get_state(get_state_index(id));
  });
  std::vector<TransactionKey> final_keys;
  if (status.state != AttemptState::unused)
    final_keys.push_back(make_attempt_key(query.account_id, {id, status.attempt}));
  const bool is_same_state = account->height == input.finalized_height ||
                             (account->height > input.finalized_height && input.pending_keys.empty());
  if (!is_same_state || final_keys != input.final_keys) return std::nullopt;
  input.finalized_height = account->height;
  WorkerPool workers(1);
  Bytes id_trie = encode(extract_id_paths(root, list_proven_slots({&status, 1}), workers));
  return make_id_proof(std::move(account->proof), {status}, std::move(id_trie));
}

/// Returns nothing if the read is to be declined.
std::optional<tl::expected<StatusReport, QueryError>> try_make_report(const HistoryStores& stores,
                                                                      const AccountProver* prover,
                                                                      const IdStore& id_store,
                                                                      const PaymentsQuery& query,
                                                                      PaymentsLookupInput input) try {
  std::optional<IdProof> proof;
  if (!input.proven_ids.empty()) {
    if (prover == nullptr) return tl::unexpected(make_unreadable_ids_error());
    proof = try_prove_id(*prover, id_store, query, input.transactions);
    if (!proof) return std::nullopt;
  }
  HistoryReader history(stores, nullptr);
  // The query of a session waits for the index, asks other holders, and requests repairs.
  Result<BulkLookupAnswer> transactions = answer_bulk_lookup(history, std::move(input.transactions));
  if (!transactions) return std::nullopt;
  return StatusReport{std::move(*transactions), std::move(proof)};
} catch (const IdPageError&) {
  return tl::unexpected(make_unreadable_ids_error());
}

}  // namespace

StatusReader::StatusReader(const ClientService::Dependencies& dependencies, TimeBudget& budget,
                           const FinalBlockReader& reader, const ReceiptLookup& lookup)
    : BatchingReader(dependencies, budget),
      reader_(reader),
      lookup_(lookup),
      job_queue_(
          dependencies.runtime.scheduler.create_job_queue("status-read", dependencies.settings.reader_thread_count)) {}

void StatusReader::submit_error(OpenStatusRead read, QueryError error) {
  submit_jobs({{std::move(read), tl::unexpected(std::move(error))}}, nullptr);
}

void StatusReader::start_batch() {
  const Executor& executor = get_host().get_executor();
  const std::shared_ptr<const IdStore> id_store = get_host().get_id_store();
  const auto batch = std::make_shared<std::vector<Jobs>>();
  std::vector<Callback> decline_handlers;
  bool needs_prover = false;
  for (const auto pause = executor.pause_execution(); std::optional<OpenStatusRead> read = take_read();) {
    if (!may_have_import_records(executor.find_finalized_account(read->query.account_id))) read->record_ids.clear();
    if (!read->has_prefetched_pages && !are_status_pages_cached(*id_store, read->query.account_id, list_ids(*read))) {
      prefetch_pages(std::move(*read));
      continue;
    }
    auto input = classify_id(*read);
    if (!input) {
      decline_handlers.push_back(std::move(read->on_declined));
      continue;
    }
    needs_prover = needs_prover || (*input && !(*input)->proven_ids.empty());
    if (batch->empty() || batch->back().size() == job_read_count_max) batch->emplace_back();
    batch->back().push_back({std::move(*read), std::move(*input)});
  }
  decline_reads(decline_handlers);
  const auto submit_batch = [this, batch](const AccountProverPtr& prover) {
    for (Jobs& jobs : *batch) submit_jobs(std::move(jobs), prover);
  };
  needs_prover ? get_host().share_prover(submit_batch) : submit_batch(nullptr);
}

void StatusReader::prefetch_pages(OpenStatusRead read) {
  read.has_prefetched_pages = true;
  auto work = [store = get_host().get_id_store(), account_id = read.query.account_id, ids = list_ids(read)] {
    prefetch_status_pages(*store, account_id, ids);
  };
  job_queue_.submit(std::move(work), [this, read = std::move(read)]() mutable { enqueue_read(std::move(read)); });
}

std::optional<tl::expected<PaymentsLookupInput, QueryError>> StatusReader::classify_id(const StatusRead& read) const
    try {
  if (auto error = check_caught_up(get_host(), read.allows_stale_state)) return tl::unexpected(std::move(*error));
  const Executor& executor = get_host().get_executor();
  const AccountId account_id = read.query.account_id;
  if (!executor.find_finalized_key(account_id)) {
    return tl::unexpected(make_unknown_account_error(account_id, executor.get_finalized_height()));
  }
  for (const PaymentId& id : read.record_ids) {
    if (executor.find_finalized_id_status(account_id, id).state != AttemptState::unused) return std::nullopt;
  }
  PaymentsLookupInput input = lookup_.prepare_payments_lookup(read.query);
  if (input.proven_ids.empty()) return input;
  if (auto error = check_account_proof(executor, *read.grant, account_id)) return tl::unexpected(std::move(*error));
  return input;
} catch (const IdPageError&) {
  return tl::unexpected(make_unreadable_ids_error());
}

void StatusReader::decline_reads(const std::vector<Callback>& handlers) {
  close_reads(handlers.size());
  for (const Callback& on_declined : handlers) on_declined();
}

void StatusReader::submit_jobs(Jobs jobs, AccountProverPtr prover) {
  const size_t count = jobs.size();
  auto finish_jobs = [this, jobs = std::move(jobs), prover = std::move(prover),
                      id_store = get_host().get_id_store()]() mutable {
    std::vector<Callback> decline_handlers;
    for (auto& [read, input] : jobs) {
      if (!input) {
        read.on_done(tl::unexpected(input.error()));
      } else if (auto report =
                     try_make_report(reader_.get_stores(), prover.get(), *id_store, read.query, std::move(*input))) {
        read.on_done(std::move(*report));
      } else {
        decline_handlers.push_back(std::move(read.on_declined));
      }
    }
    // Otherwise the protocol thread would free them.
    jobs = Jobs();
    return decline_handlers;
  };
  run_job(job_queue_, std::move(finish_jobs), [this, count](const std::vector<Callback>& decline_handlers) {
    close_reads(count - decline_handlers.size());
    decline_reads(decline_handlers);
  });
}

}  // namespace proofledger
