#include "queries/query_server.hpp"

#include "ids/id_store.hpp"
#include "ledger/nonce_growth.hpp"
#include "queries/posting_currencies.hpp"
#include "queries/state_checks.hpp"
#include "queries/status_pages.hpp"
#include "sessions/nonce_state.hpp"

namespace proofledger {
namespace {

constexpr size_t queued_query_count_max = 1024;
/// While it awaits a confirmation of the state, any other query counts as this many look-ups.
constexpr size_t unconfirmed_query_cost = 256;
/// An account proof waits for the state tree's thread, so more queries run than there are reader threads.
constexpr size_t running_queries_per_thread = 4;
constexpr Duration pause_duration_min = 1ms;
constexpr size_t header_count_target = 1024;
/// Bounds the memory of an AccountsAnswer, and its time on the protocol thread.
constexpr size_t answer_nonce_range_count_max = message_size_max / 2 / sizeof(NonceRange);

/// Counts a used range as the most leaves that it can have in a nonce tree, because listing it visits them all.
size_t count_weighted_ranges(const Account& account) {
  size_t range_count = account.omitted_nonces.size();
  for (const NonceRange& range : account.used_nonces) {
    range_count += 1 + estimate_full_node_count(range);
  }
  return range_count;
}

QueryError make_not_final_error(Height height, Height finalized_height) {
  return make_retryable_error("not_found", "height {} is above the finalized height {}", height, finalized_height);
}

QueryError make_genesis_height_error() {
  return {"invalid_query", "height is 0, expected at least 1: the genesis has no data and no certificate"};
}

QueryError make_key_count_error(std::string_view field_name, size_t count) {
  return {"invalid_query",
          fmt::format("{} has {} entries, expected at most {}", field_name, count, lookup_key_count_max)};
}

/// Returns true if no later block changes the answer, so that an old state gives it too.
bool has_permanent_answer(const Executor& executor, const Query& query) {
  if (const auto* lookup = std::get_if<LookupQuery>(&query)) {
    return NonceStateReader(executor).find_state(lookup->key) == NonceState::finalized;
  }
  if (const auto* outcomes = std::get_if<OutcomesQuery>(&query)) return outcomes->last_height.has_value();
  return std::holds_alternative<HeadersQuery>(query) || std::holds_alternative<HeaderRangeQuery>(query) ||
         std::holds_alternative<BlockQuery>(query);
}

/// Returns null unless `query` is a PaymentsQuery of a valid size.
const PaymentsQuery* find_payments_query(const Query& query) {
  const auto* payments = std::get_if<PaymentsQuery>(&query);
  return payments != nullptr && payments->ids.size() <= lookup_key_count_max ? payments : nullptr;
}

/// Returns the slots of the attempts that `query` looks up by their keys.
std::vector<AccountSlot> list_lookup_slots(const Query& query) {
  std::vector<AccountSlot> slots;
  if (const auto* lookup = std::get_if<LookupQuery>(&query); lookup && lookup->key.payment) {
    slots.push_back({lookup->key.sender, derive_id_slot(*lookup->key.payment)});
  }
  if (const auto* lookup = std::get_if<BulkLookupQuery>(&query);
      lookup && lookup->keys.size() <= lookup_key_count_max) {
    for (const TransactionKey& key : lookup->keys) {
      if (key.payment) slots.push_back({key.sender, derive_id_slot(*key.payment)});
    }
  }
  return slots;
}

Answer make_head_answer(const HeaderStore& header_store, RegistryAnswer registry, const ReadCertificate& certificate) {
  const Height height = registry.finality.headers.front().height;
  const Height first_height = std::ranges::min(certificate.heads, {}, &SignedHead::height).height;
  if (first_height + header_count_target < height) {
    return make_retryable_error("not_ready", "finalized height {} is too far above the signed head {}", height,
                                first_height);
  }
  HeadAnswer answer{std::move(registry), certificate};
  for (Height ancestor_height = first_height; ancestor_height < height; ++ancestor_height) {
    const Result<BlockHeader> header = header_store.read_header(ancestor_height);
    if (!header) return make_read_error(ancestor_height, header.error());
    answer.ancestors.push_back(*header);
  }
  return answer;
}

}  // namespace

QueryServer::QueryServer(const ClientService::Dependencies& dependencies, ClientSessions& sessions,
                         FinalBlockReader& reader, ReceiptLookup& lookup, TransactionCharger charge_transactions)
    : dependencies_(dependencies),
      sessions_(sessions),
      reader_(reader),
      lookup_(lookup),
      charge_transactions_(std::move(charge_transactions)),
      job_queue_(dependencies.runtime.scheduler.create_job_queue("query", dependencies.settings.reader_thread_count)),
      queue_({.capacity = queued_query_count_max,
              .running_batch_count_max = running_queries_per_thread * dependencies.settings.reader_thread_count},
             sessions.get_owner_lookup(),
             [this](NodeId client, const std::vector<ConfirmedQuery>& batch) {
               prefetch_and_start_query(client, batch.front());
             }),
      uncached_lookups_(
          {.capacity = queued_query_count_max * unconfirmed_query_cost,
           .running_batch_count_max = running_queries_per_thread * dependencies.settings.reader_thread_count},
          sessions.get_owner_lookup(), std::bind_front(&QueryServer::prefetch_and_confirm_lookup, this)),
      confirmations_(dependencies.host,
                     {queued_query_count_max * unconfirmed_query_cost, sessions.get_owner_lookup()}) {}

void QueryServer::answer_query(NodeId client, QueryRequest request) {
  ++query_count_;
  if (!std::holds_alternative<LookupQuery>(request.query) || are_pages_cached(request.query)) {
    return confirm_query(client, std::move(request));
  }
  const Ticket ticket{client, request.request_id};
  if (!uncached_lookups_.push_item(client, std::move(request))) {
    return send_answer(ticket, make_retryable_error("overloaded", "too many look-ups await a page of ids"));
  }
  uncached_lookups_.start_batches();
}

bool QueryServer::are_pages_cached(const Query& query) const {
  const std::shared_ptr<const IdStore> store = dependencies_.host.get_id_store();
  if (const PaymentsQuery* payments = find_payments_query(query)) {
    return are_status_pages_cached(*store, payments->account_id, payments->ids);
  }
  return !store->has_pages() || store->are_pages_cached(list_lookup_slots(query));
}

void QueryServer::prefetch_pages(const Query& query, Callback on_done) {
  auto work = [store = dependencies_.host.get_id_store(), query] {
    const PaymentsQuery* payments = find_payments_query(query);
    payments != nullptr ? prefetch_status_pages(*store, payments->account_id, payments->ids)
                        : store->prefetch_pages(list_lookup_slots(query));
  };
  job_queue_.submit(std::move(work), std::move(on_done));
}

void QueryServer::prefetch_and_confirm_lookup(NodeId client, const std::vector<QueryRequest>& batch) {
  prefetch_pages(batch.front().query, [this, client, request = batch.front()] {
    confirm_query(client, request);
    uncached_lookups_.finish_batch(client, 1);
  });
}

void QueryServer::confirm_query(NodeId client, QueryRequest request) {
  const Ticket ticket{client, request.request_id};
  IngressHost& host = dependencies_.host;
  const Executor& executor = host.get_executor();
  const auto* report = std::get_if<ConflictReport>(&request.query);
  if (report != nullptr) host.report_conflict(report->finality);
  if (report != nullptr || std::holds_alternative<StatusQuery>(request.query)) {
    return send_answer(ticket,
                       StatusAnswer{host.is_ready(), executor.get_executed_height(), executor.get_finalized_height()});
  }
  if (auto error = find_obstacle(client)) return send_answer(ticket, std::move(*error));
  const bool allows_stale_state = sessions_.allows_stale_reads(client);
  if (allows_stale_state && std::holds_alternative<HeadQuery>(request.query)) {
    return send_answer(ticket, QueryError{"invalid_query", "a stale read cannot answer a challenge"});
  }
  if (allows_stale_state || has_permanent_answer(executor, request.query))
    return enqueue_query(client, {std::move(request)});
  if (!host.is_ready()) return send_answer(ticket, make_unconfirmed_error(executor));

  const size_t cost = std::holds_alternative<LookupQuery>(request.query) ? 1 : unconfirmed_query_cost;
  const auto* head_query = std::get_if<HeadQuery>(&request.query);
  const std::optional<Hash> challenge = head_query != nullptr ? std::optional(head_query->challenge) : std::nullopt;
  auto on_done = [this, ticket, request = std::move(request)](bool is_confirmed,
                                                              std::optional<ReadCertificate> certificate = {}) mutable {
    auto error =
        is_confirmed ? find_obstacle(ticket.client) : make_unconfirmed_error(dependencies_.host.get_executor());
    error ? send_answer(ticket, std::move(*error))
          : enqueue_query(ticket.client, {std::move(request), std::move(certificate)});
  };
  const bool is_accepted =
      challenge ? confirmations_.push_challenge(client, cost, *challenge,
                                                [on_done](const std::optional<ReadCertificate>& certificate) mutable {
                                                  on_done(certificate.has_value(), certificate);
                                                })
                : confirmations_.push_request(client, cost, std::move(on_done));
  if (!is_accepted) {
    send_answer(ticket, make_retryable_error("overloaded", "too many queries await a confirmation of the state"));
  }
}

void QueryServer::enqueue_query(NodeId client, ConfirmedQuery request) {
  const Ticket ticket{client, request.request_id};
  if (const auto* query = std::get_if<LookupQuery>(&request.query)) {
    lookup_.answer_query(client, request.request_id, query->key);
  } else if (queue_.push_item(client, std::move(request))) {
    queue_.start_batches();
  } else {
    send_answer(ticket,
                make_retryable_error("overloaded", "{} queries are queued", queue_.get_quota().get_total_count()));
  }
}

void QueryServer::send_answer(const Ticket& ticket, Answer answer) {
  sessions_.send_message(ticket.client, encode_answer(ticket.request_id, std::move(answer)));
}

void QueryServer::add_status(NodeStatus& status) const {
  status.numbers["ingress_queued_queries"] = queue_.get_quota().get_total_count();
  status.numbers["ingress_queued_lookups"] = lookup_.get_request_count();
  status.numbers["ingress_queries_total"] = query_count_;
}

std::optional<QueryError> QueryServer::find_obstacle(NodeId client) const {
  if (auto error = check_caught_up(dependencies_.host, sessions_.allows_stale_reads(client))) return error;
  if (!sessions_.is_open(client) || sessions_.is_congested(client)) {
    return make_retryable_error("overloaded", "the client has not read its earlier responses");
  }
  return {};
}

template <typename Read>
void QueryServer::read_history(const Ticket& ticket, Read read) {
  lookup_.wait_for_index([this, ticket, read = std::move(read)] {
    finish_query(ticket, [this, read](HistoryReader& history) -> Answer {
      auto answer = read(history);
      if (!answer) return reader_.make_query_error(answer.error());
      return std::move(*answer);
    });
  });
}

template <typename Read>
void QueryServer::read_page(const Ticket& ticket, bool includes_currencies, Read read) {
  if (!includes_currencies) return read_history(ticket, std::move(read));
  lookup_.wait_for_index([this, ticket, read = std::move(read)] {
    reader_.run_read_job(job_queue_, read, [this, ticket](auto page) {
      if (!page) return finish_query(ticket, reader_.make_query_error(page.error()));
      if (!try_add_currencies(dependencies_.host.get_executor(), *page)) {
        return finish_query(ticket, make_state_replaced_error());
      }
      finish_query(ticket, std::move(*page));
    });
  });
}

void QueryServer::look_up_keys(const Ticket& ticket, const BulkLookupQuery& query) {
  if (query.keys.size() > lookup_key_count_max) {
    return finish_query(ticket, make_key_count_error("keys", query.keys.size()));
  }
  read_history(ticket, [input = lookup_.prepare_bulk_lookup(query.keys)](HistoryReader& history) {
    return answer_bulk_lookup(history, input);
  });
}

void QueryServer::look_up_payments(const Ticket& ticket, const PaymentsQuery& query) {
  if (query.ids.size() > lookup_key_count_max)
    return finish_query(ticket, make_key_count_error("ids", query.ids.size()));
  const Executor& executor = dependencies_.host.get_executor();
  const Height height = executor.get_finalized_height();
  if (!executor.find_finalized_key(query.account_id)) {
    return finish_query(ticket, make_unknown_account_error(query.account_id, height));
  }
  PaymentsLookupInput input = lookup_.prepare_payments_lookup(query);
  charge_transactions_(ticket.client, query,
                       input.transactions.final_keys.size() + input.transactions.pending_keys.size());
  auto read_receipts = [this, ticket, height, keys = std::move(input.transactions)](std::optional<IdProof> proof) {
    read_history(ticket, [height, keys, proof = std::move(proof)](HistoryReader& history) -> Result<PaymentsAnswer> {
      auto transactions = answer_bulk_lookup(history, keys);
      PROOFLEDGER_RETURN_IF_ERROR(transactions);
      if (!proof) return PaymentsAnswer{std::move(*transactions)};
      return history.read_finality_proof(height).map([&](const FinalityProof& finality) {
        return PaymentsAnswer{std::move(*transactions), IdProofAnswer{*proof, finality}};
      });
    });
  };
  if (input.proven_ids.empty()) return read_receipts(std::nullopt);
  if (height == 0) return finish_query(ticket, make_no_certificate_error());
  if (auto error = check_proof_privacy(executor, get_grant(ticket.client), query.account_id)) {
    return finish_query(ticket, std::move(*error));
  }
  dependencies_.host.prove_ids(query.account_id, std::move(input.proven_ids),
                               [this, ticket, read_receipts = std::move(read_receipts)](std::optional<IdProof> proof) {
                                 proof ? read_receipts(std::move(proof))
                                       : finish_query(ticket, make_unreadable_ids_error());
                               });
}

TimeSource QueryServer::get_time_source() const {
  return {reader_.get_timestamps(), dependencies_.host.find_clock_range()};
}

void QueryServer::start_statement(const Ticket& ticket, const StatementQuery& query) {
  const Executor& executor = dependencies_.host.get_executor();
  const Height height = executor.get_finalized_height();
  const auto account = executor.find_finalized_account(query.account_id);
  if (!account) return finish_query(ticket, make_unknown_account_error(query.account_id, height));
  read_page(ticket, query.includes_currencies,
            [time_source = get_time_source(), query, height, account = *account](HistoryReader& history) {
              return read_statement(history, time_source, query, height, account);
            });
}

void QueryServer::start_outcomes(const Ticket& ticket, const OutcomesQuery& query) {
  GrantPtr granted_accounts;
  if (query.selects_granted_accounts && !query.account_id) {
    const Result<GrantPtr>& grant = sessions_.get_identity(ticket.client).grant;
    if (!grant) return finish_query(ticket, QueryError{grant.error().code, grant.error().message});
    if (!(*grant)->can_read_all()) granted_accounts = *grant;
  }
  read_page(ticket, query.includes_currencies,
            [time_source = get_time_source(), query, granted_accounts,
             height = dependencies_.host.get_executor().get_finalized_height()](HistoryReader& history) {
              return read_outcomes(history, time_source, query, granted_accounts, height);
            });
}

void QueryServer::prefetch_and_start_query(NodeId client, const ConfirmedQuery& request) {
  if (are_pages_cached(request.query)) return start_metered_query(client, request);
  prefetch_pages(request.query, [this, client, request] { start_metered_query(client, request); });
}

void QueryServer::start_metered_query(NodeId client, const ConfirmedQuery& request) {
  Scheduler& scheduler = dependencies_.runtime.scheduler;
  const TimePoint start_time = scheduler.get_time();
  try {
    start_query(client, request);
  } catch (const IdPageError&) {
    finish_query({client, request.request_id}, make_unreadable_ids_error());
  }
  const TimePoint end_time = scheduler.get_time();
  TimeBudget& budget = sessions_.get_query_budget();
  budget.charge_interval(start_time, end_time);
  if (const Duration delay = budget.get_delay(end_time); delay > Duration::zero()) {
    queue_.pause_batches();
    scheduler.schedule(std::max(delay, pause_duration_min), [this] { queue_.resume_batches(); });
  }
}

void QueryServer::start_query(NodeId client, const ConfirmedQuery& request) {
  const Ticket ticket{client, request.request_id};
  if (auto error = find_obstacle(client)) {
    finish_query(ticket, std::move(*error));
  } else if (const auto* accounts = std::get_if<AccountsQuery>(&request.query)) {
    finish_query(ticket, read_accounts(*accounts));
  } else if (const auto* account = std::get_if<AccountProofQuery>(&request.query)) {
    prove_account(ticket, *account);
  } else if (std::holds_alternative<RegistryQuery>(request.query) || request.certificate) {
    prove_registry(ticket, request.certificate);
  } else if (const auto* lookup = std::get_if<BulkLookupQuery>(&request.query)) {
    look_up_keys(ticket, *lookup);
  } else if (const auto* payments = std::get_if<PaymentsQuery>(&request.query)) {
    look_up_payments(ticket, *payments);
  } else if (const auto* statement = std::get_if<StatementQuery>(&request.query)) {
    start_statement(ticket, *statement);
  } else if (const auto* outcomes = std::get_if<OutcomesQuery>(&request.query)) {
    start_outcomes(ticket, *outcomes);
  } else if (const auto* headers = std::get_if<HeadersQuery>(&request.query)) {
    finish_query(ticket, [this, height = headers->first_height](HistoryReader&) { return read_headers(height); });
  } else if (const auto* range = std::get_if<HeaderRangeQuery>(&request.query)) {
    finish_query(ticket, [this, query = *range](HistoryReader&) { return read_header_range(query); });
  } else {
    finish_query(ticket, [this, height = std::get<BlockQuery>(request.query).height](HistoryReader& history) {
      return read_block(history, height);
    });
  }
}

Answer QueryServer::read_accounts(const AccountsQuery& query) const {
  dependencies_.host.finish_running_block();
  const Executor& executor = dependencies_.host.get_executor();
  AccountsAnswer answer{.executed_height = executor.get_executed_height()};
  answer.accounts.reserve(query.account_ids.size());
  size_t range_count = 0;
  // An account with nonce ranges is listed once. Its repeats are copied only after the answer is known to fit.
  struct Listing {
    size_t index = 0;
    size_t range_count = 0;
  };
  std::map<AccountId, Listing> listings;
  std::vector<size_t> repeat_indexes;
  for (const AccountId account_id : query.account_ids) {
    const size_t index = answer.accounts.size();
    if (const auto listing = listings.find(account_id); listing != listings.end()) {
      answer.accounts.emplace_back();
      repeat_indexes.push_back(index);
      range_count += listing->second.range_count;
    } else if (auto& account = answer.accounts.emplace_back(executor.find_executed_account(account_id))) {
      // Only a proof needs the salt.
      account->salt = 0;
      const size_t account_range_count = count_weighted_ranges(*account);
      if (account_range_count > 0) listings.emplace(account_id, Listing{index, account_range_count});
      range_count += account_range_count;
    }
    if (range_count > answer_nonce_range_count_max) {
      return QueryError{"answer_too_large",
                        fmt::format("the first {} accounts count as {} nonce ranges, expected at most {}",
                                    answer.accounts.size(), range_count, answer_nonce_range_count_max)};
    }
  }
  for (const size_t index : repeat_indexes) {
    answer.accounts[index] = answer.accounts[listings.at(query.account_ids[index]).index];
  }
  return answer;
}

const AccessGrant& QueryServer::get_grant(NodeId client) const {
  static const AccessGrant empty_grant;
  const Result<GrantPtr>& grant = sessions_.get_identity(client).grant;
  return grant ? **grant : empty_grant;
}

void QueryServer::prove_account(const Ticket& ticket, const AccountProofQuery& query) {
  auto error = check_account_proof(dependencies_.host.get_executor(), get_grant(ticket.client), query.account_id);
  if (error) return finish_query(ticket, std::move(*error));
  send_state_proof(ticket, query, [](AccountProofAnswer answer) { return answer; });
}

// The path of any account leads to the root of the account tree.
void QueryServer::prove_registry(const Ticket& ticket, const std::optional<ReadCertificate>& certificate) {
  const auto make_answer = [this, certificate, registry = dependencies_.host.get_executor().get_finalized_registry()](
                               AccountProofAnswer account) -> Answer {
    RegistryAnswer answer{{registry, account.proof.account_count, compute_tree_root(account.proof).value()},
                          std::move(account.finality)};
    if (!certificate) return answer;
    return make_head_answer(dependencies_.header_store, std::move(answer), *certificate);
  };
  send_state_proof(ticket, {}, make_answer);
}

void QueryServer::send_state_proof(const Ticket& ticket, const AccountProofQuery& query,
                                   const std::function<Answer(AccountProofAnswer)>& make_answer) {
  const Height height = dependencies_.host.get_executor().get_finalized_height();
  if (height == 0) return finish_query(ticket, make_no_certificate_error());
  dependencies_.host.prove_account(
      query.account_id, query.first_nonce, [this, ticket, height, make_answer](std::optional<AccountProof> proof) {
        if (!proof) return finish_query(ticket, make_unreadable_ids_error());
        finish_query(ticket, [this, height, make_answer, proof = std::move(*proof)](HistoryReader&) mutable -> Answer {
          auto finality = dependencies_.header_store.read_finality_proof(height, 1);
          if (!finality) return make_read_error(height, finality.error());
          return make_answer({std::move(proof), std::move(*finality)});
        });
      });
}

Answer QueryServer::read_headers(Height first_height) const {
  if (first_height == 0) return make_genesis_height_error();
  const Height finalized_height = dependencies_.header_store.get_last_header().height;
  if (first_height > finalized_height) return make_not_final_error(first_height, finalized_height);
  auto finality = dependencies_.header_store.read_finality_proof(first_height, header_count_target);
  if (!finality) return make_read_error(first_height, finality.error());
  return std::move(*finality);
}

Answer QueryServer::read_header_range(const HeaderRangeQuery& query) const {
  if (query.first_height == 0) return make_genesis_height_error();
  if (query.first_height > query.last_height) {
    return QueryError{"invalid_query", fmt::format("the range begins at height {}, after its end {}",
                                                   query.first_height, query.last_height)};
  }
  const Height finalized_height = dependencies_.header_store.get_last_header().height;
  if (query.last_height > finalized_height) return make_not_final_error(query.last_height, finalized_height);
  const Height last_height = std::min(query.last_height, query.first_height + header_range_size_max - 1);
  FinalityProof finality;
  for (Height height = query.first_height; height <= last_height; height = finality.headers.back().height + 1) {
    auto part = dependencies_.header_store.read_finality_proof(height, last_height - height + 1);
    if (!part) return make_read_error(height, part.error());
    if (!finality.headers.empty() && part->headers.front().epoch != finality.headers.back().epoch) break;
    finality.headers.insert(finality.headers.end(), part->headers.begin(), part->headers.end());
    finality.certificate = std::move(part->certificate);
  }
  return finality;
}

Answer QueryServer::read_block(const HistoryReader& history, Height height) const {
  if (height == 0) return make_genesis_height_error();
  const Height finalized_height = dependencies_.header_store.get_last_header().height;
  if (height > finalized_height) return make_not_final_error(height, finalized_height);
  const auto ordered = dependencies_.header_store.read_header(height).and_then(
      [&](const BlockHeader& header) { return history.read_block(header); });
  if (!ordered) return make_read_error(height, ordered.error());
  BlockData data{.descriptor = (*ordered)->block->descriptor};
  for (const BatchPtr& batch : (*ordered)->extract_batches()) data.batches.push_back(batch->batch);
  return data;
}

void QueryServer::finish_query(const Ticket& ticket, std::function<Answer(HistoryReader&)> read_answer) {
  auto work = [ticket, read_answer = std::move(read_answer)](HistoryReader& history) {
    return encode_answer(ticket.request_id, read_answer(history));
  };
  reader_.run_read_job(job_queue_, std::move(work), [this, ticket](SharedBytes message) {
    sessions_.send_message(ticket.client, std::move(message));
    queue_.finish_batch(ticket.client, 1);
  });
}

void QueryServer::finish_query(const Ticket& ticket, Answer answer) {
  finish_query(ticket, [answer = std::move(answer)](HistoryReader&) mutable { return std::move(answer); });
}

}  // namespace proofledger
