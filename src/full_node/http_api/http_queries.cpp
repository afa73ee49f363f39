#include "http_api/http_queries.hpp"

#include "api/batch_json.hpp"
#include "api/bulk_lookup.hpp"
#include "http_api/http_responses.hpp"
#include "http_api/key_lookup.hpp"
#include "http_api/outcome_pages.hpp"
#include "http_api/void_changes.hpp"
#include "sessions/responses.hpp"

namespace proofledger {
namespace {

/// Passes the answer to `on_answer`, or responds with the query's error.
template <typename Value, typename OnAnswer>
void run_query(HttpExchange& exchange, Query query, OnAnswer on_answer) {
  exchange.send_query(std::move(query), [&exchange, on_answer = std::move(on_answer)](const Answer& answer) {
    if (const auto* error = std::get_if<QueryError>(&answer)) return exchange.finish_with_error(*error);
    on_answer(std::get<Value>(answer));
  });
}

/// Responds with what `format_answer` makes of the query's answer, on a worker.
template <typename Value, typename FormatAnswer>
void respond_to_query(HttpExchange& exchange, Query query, FormatAnswer format_answer) {
  run_query<Value>(exchange, std::move(query),
                   [&exchange, format_answer = std::move(format_answer)](const Value& answer) {
                     exchange.finish([format_answer, answer] { return format_answer(answer); });
                   });
}

/// Responds with the rows that `make_result` returns on a worker. Call it after the last query.
void respond_with_rows(HttpExchange& exchange, NamedChanges changes, std::function<BatchResult()> make_result) {
  // A stale state may precede the generation that a change signs.
  if (exchange.allows_stale_reads()) changes.clear();
  const ClientService& service = exchange.get_service();
  exchange.finish([filter = VoidChangeFilter(service.get_chain_id(), service.get_executor()),
                   changes = std::move(changes), make_result = std::move(make_result)] {
    return make_lookup_response(filter.mark_void_rows(changes, make_result()));
  });
}

struct StatusLookup {
  explicit StatusLookup(std::vector<StatusRequest> rows) : requests(std::move(rows)) {}

  std::vector<StatusRequest> requests;
  NamedChanges changes = list_named_changes(requests);
  BulkLookup lookup{requests};
};

void continue_lookup(HttpExchange& exchange, const std::shared_ptr<StatusLookup>& state) {
  if (state->lookup.is_complete()) {
    return respond_with_rows(exchange, std::move(state->changes),
                             [state] { return make_statuses_result(state->requests, state->lookup.get_answer()); });
  }
  exchange.send_query(state->lookup.get_next_query(), [&exchange, state](const Answer& answer) {
    const auto* error = std::get_if<QueryError>(&answer);
    if (error != nullptr && !state->lookup.try_shrink_query(error->code)) return exchange.finish_with_error(*error);
    if (error == nullptr) state->lookup.add_answer(std::get<BulkLookupAnswer>(answer));
    continue_lookup(exchange, state);
  });
}

/// Refuses a look-up whose last query could not start before the server's timeout, even with the token's whole quota.
Status check_row_count(const HttpExchange& exchange, std::string_view field_name, size_t row_count) {
  const std::optional<uint32_t> quota = exchange.get_grant().queries_per_second;
  if (!quota) return {};
  const auto timeout_seconds = static_cast<size_t>(HttpLimits().handler_timeout / 1s);
  const size_t row_count_max = (*quota * timeout_seconds / lookup_key_count_max + 1) * lookup_key_count_max;
  if (row_count <= row_count_max) return {};
  return make_error("batch_too_large",
                    "{} has {} rows, expected at most {} with the token's quota of {} queries a second", field_name,
                    row_count, row_count_max, *quota);
}

ProofScope take_proof_scope(HttpParameters& parameters) {
  return parameters.take_boolean("proof") ? ProofScope::all_ids : ProofScope::failed_ids;
}

/// Passes a function that returns the rows to `respond`, or responds with the error of any query.
void run_key_lookup(HttpExchange& exchange, const std::shared_ptr<KeyLookup>& lookup,
                    const std::function<void(std::function<BatchResult()>)>& respond) {
  lookup->send_queries(exchange, [&exchange, lookup, respond] {
    if (const auto& error = lookup->get_error()) return exchange.finish_with_error(*error);
    respond(std::bind_front(&KeyLookup::make_result, lookup, exchange.get_service().get_heights().finalized_height));
  });
}

/// A cursor that a restore has invalidated explains the answer's error, so it is checked first.
HttpResponse format_statement(const CursorChain& chain, AccountId account_id,
                              const std::optional<StatementPageCursor>& cursor, const Answer& answer) {
  const auto* query_error = std::get_if<QueryError>(&answer);
  if (query_error == nullptr && !chain.covers_height(std::get<StatementAnswer>(answer).last_height)) {
    return make_query_error_response(make_state_replaced_error());
  }
  const bool is_state_current =
      query_error == nullptr || query_error->code == "not_found" || query_error->code == "invalid_query";
  if (cursor && is_state_current) {
    const auto error = check_cursor(chain.header_store, chain.generations, cursor->origin, cursor->cursor.last_height,
                                    chain.finalized_height);
    if (error) return make_cursor_error_response(*error);
  }
  if (query_error != nullptr) return make_query_error_response(*query_error);
  const auto& page = std::get<StatementAnswer>(answer);
  std::optional<std::string> next_cursor;
  if (page.next_cursor)
    next_cursor = format_statement_cursor(chain.header_store, *page.next_cursor, chain.get_generation());
  return make_statement_response(account_id, page, next_cursor);
}

}  // namespace

Status get_transaction(const HttpExchangePtr& exchange, HttpParameters& parameters, const std::string&) {
  const StatusRequest request{
      .key = {parameters.take_path_account_id("sender"), parameters.take_path_number("nonce", nonce_max)},
      .expiry_height = parameters.take_number("expiry_height"),
      .operation = parameters.take_transfer()};
  PROOFLEDGER_RETURN_IF_ERROR(parameters.finish());
  respond_to_query<LookupAnswer>(*exchange, LookupQuery{request.key}, std::bind_front(make_status_response, request));
  return {};
}

Status get_transaction_statuses(const HttpExchangePtr& exchange, HttpParameters& parameters, const std::string& body) {
  PROOFLEDGER_RETURN_IF_ERROR(parameters.finish());
  const auto parse = [](std::string_view text) {
    return parse_status_requests_json(text).map(
        [](std::vector<StatusRequest> requests) { return std::make_shared<StatusLookup>(std::move(requests)); });
  };
  exchange->parse_body(body, parse, [&exchange = *exchange](const std::shared_ptr<StatusLookup>& state) {
    const Status status = check_row_count(exchange, "transactions", state->requests.size());
    status ? continue_lookup(exchange, state) : exchange.reject_request(status.error());
  });
  return {};
}

Status get_registry(const HttpExchangePtr& exchange, HttpParameters& parameters, const std::string&) {
  const std::optional<Hash> challenge = parameters.take_challenge();
  PROOFLEDGER_RETURN_IF_ERROR(parameters.finish());
  if (challenge) {
    respond_to_query<HeadAnswer>(*exchange, HeadQuery{*challenge}, make_head_response);
  } else {
    respond_to_query<RegistryAnswer>(*exchange, RegistryQuery(), make_registry_response);
  }
  return {};
}

PaymentParameters take_payment_parameters(HttpParameters& parameters, const Hash& chain_id) {
  const AccountId account_id = parameters.take_path_account_id("account id");
  const std::optional<std::string> key = parameters.take_text("key");
  return {{account_id, parameters.take_payment_id(chain_id, account_id, key), parameters.take_transfer(), key},
          take_proof_scope(parameters)};
}

Status get_payment(const HttpExchangePtr& exchange, HttpParameters& parameters, const std::string&) {
  const auto [request, proof_scope] = take_payment_parameters(parameters, exchange->get_service().get_chain_id());
  PROOFLEDGER_RETURN_IF_ERROR(parameters.finish());
  run_key_lookup(*exchange, std::make_shared<KeyLookup>(std::vector{request}, proof_scope),
                 [&exchange = *exchange, key = request.key](const std::function<BatchResult()>& make_result) {
                   exchange.finish([key, make_result] { return make_payment_response(key, make_result()); });
                 });
  return {};
}

Status get_payment_statuses(const HttpExchangePtr& exchange, HttpParameters& parameters, const std::string& body) {
  const ProofScope proof_scope = take_proof_scope(parameters);
  PROOFLEDGER_RETURN_IF_ERROR(parameters.finish());
  const auto changes = std::make_shared<NamedChanges>();
  const auto parse = [changes, chain_id = exchange->get_service().get_chain_id(),
                      proof_scope](std::string_view text) -> Result<std::shared_ptr<KeyLookup>> {
    auto requests = parse_payment_requests_json(chain_id, text);
    PROOFLEDGER_RETURN_IF_ERROR(requests);
    *changes = list_named_changes(*requests);
    auto lookup = std::make_shared<KeyLookup>(std::move(*requests), proof_scope);
    if (lookup->get_id_lookup().count_accounts() <= lookup_account_count_max) return lookup;
    return make_error("batch_too_large", "payments names {} accounts, expected at most {}",
                      lookup->get_id_lookup().count_accounts(), lookup_account_count_max);
  };
  exchange->parse_body(body, parse, [&exchange = *exchange, changes](const std::shared_ptr<KeyLookup>& lookup) {
    const Status status = check_row_count(exchange, "payments", lookup->get_id_lookup().get_request_count());
    if (!status) return exchange.reject_request(status.error());
    run_key_lookup(exchange, lookup, std::bind_front(respond_with_rows, std::ref(exchange), std::move(*changes)));
  });
  return {};
}

Status get_headers(const HttpExchangePtr& exchange, HttpParameters& parameters, const std::string&) {
  const std::optional<Height> first_height = parameters.take_number("from_height", 1);
  if (!first_height) parameters.reject_value("from_height", "", "a height");
  const HeaderRangeQuery query{first_height.value_or(0),
                               parameters.take_number("to_height").value_or(first_height.value_or(0))};
  PROOFLEDGER_RETURN_IF_ERROR(parameters.finish());
  respond_to_query<FinalityProof>(*exchange, query, make_headers_response);
  return {};
}

Status report_conflict(const HttpExchangePtr& exchange, HttpParameters& parameters, const std::string& body) {
  PROOFLEDGER_RETURN_IF_ERROR(parameters.finish());
  exchange->parse_body(body, parse_conflict_report_json, [&exchange = *exchange](ConflictReport report) {
    respond_to_query<StatusAnswer>(exchange, std::move(report),
                                   [](const StatusAnswer&) { return HttpResponse{.status = 202, .body = "{}"}; });
  });
  return {};
}

Status get_statement(const HttpExchangePtr& exchange, HttpParameters& parameters, const std::string&) {
  const std::optional<StatementPageCursor> cursor = parameters.take_statement_cursor();
  const StatementQuery query{.account_id = parameters.take_path_account_id("account id"),
                             .from = parameters.take_range_start(),
                             .to = parameters.take_range_end(),
                             .cursor = cursor ? std::optional(cursor->cursor) : std::nullopt,
                             .entry_count_max = parameters.take_limit(),
                             .is_descending = parameters.take_is_descending(),
                             .includes_currencies = true};
  PROOFLEDGER_RETURN_IF_ERROR(parameters.finish());
  exchange->send_query(query, [&exchange = *exchange, account_id = query.account_id, cursor](const Answer& answer) {
    exchange.finish(std::bind_front(format_statement, CursorChain(exchange.get_service()), account_id, cursor, answer));
  });
  return {};
}

Status get_block_outcomes(const HttpExchangePtr& exchange, HttpParameters& parameters, const std::string&) {
  const Height height = parameters.take_path_number("height", UINT64_MAX);
  // The genesis has no outcomes, like the range from height 1 to height 0.
  const OutcomesQuery query{
      .first_position = {std::max<Height>(height, 1), parameters.take_uint32("offset").value_or(0)},
      .last_height = height,
      .entry_count_max = parameters.take_limit(),
      .includes_currencies = true};
  PROOFLEDGER_RETURN_IF_ERROR(parameters.finish());
  respond_to_query<OutcomesAnswer>(*exchange, query, std::bind_front(make_block_outcomes_response, height));
  return {};
}

}  // namespace proofledger
