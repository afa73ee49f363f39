#include "http_api/http_queries.hpp"

#include "api/batch_json.hpp"
#include "api/bulk_lookup.hpp"
#include "http_api/http_responses.hpp"

namespace proofledger {
namespace {

constexpr Duration stream_poll_interval = 20ms;

void finish_with_error(HttpExchange& exchange, const QueryError& error) {
  exchange.finish([error] { return make_query_error_response(error); });
}

/// Passes the answer to `on_answer`, or responds with the query's error.
template <typename Value, typename OnAnswer>
void run_query(HttpExchange& exchange, Query query, OnAnswer on_answer) {
  exchange.send_query(std::move(query), [&exchange, on_answer = std::move(on_answer)](const Answer& answer) {
    if (const auto* error = std::get_if<QueryError>(&answer)) return finish_with_error(exchange, *error);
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

struct StatusLookup {
  explicit StatusLookup(std::vector<StatusRequest> rows) : requests(std::move(rows)) {}

  std::vector<StatusRequest> requests;
  BulkLookup lookup{requests};
};

void continue_lookup(HttpExchange& exchange, const std::shared_ptr<StatusLookup>& state) {
  if (state->lookup.is_complete()) {
    return exchange.finish([state] { return make_statuses_response(state->requests, state->lookup.get_answer()); });
  }
  exchange.send_query(state->lookup.get_next_query(), [&exchange, state](const Answer& answer) {
    const auto* error = std::get_if<QueryError>(&answer);
    if (error != nullptr && !state->lookup.try_shrink_query(error->code)) return finish_with_error(exchange, *error);
    if (error == nullptr) state->lookup.add_answer(std::get<BulkLookupAnswer>(answer));
    continue_lookup(exchange, state);
  });
}

void poll_stream(HttpExchange& exchange, const OutcomesQuery& query, TimePoint deadline);

/// Queries again only once there is a new block, so that waiting costs no quota.
void wait_for_block(HttpExchange& exchange, const OutcomesQuery& query, TimePoint deadline) {
  if (exchange.get_service().get_heights().finalized_height >= query.first_position.height ||
      exchange.get_time() >= deadline) {
    return poll_stream(exchange, query, deadline);
  }
  exchange.schedule(stream_poll_interval, [&exchange, query, deadline] { wait_for_block(exchange, query, deadline); });
}

void poll_stream(HttpExchange& exchange, const OutcomesQuery& query, TimePoint deadline) {
  run_query<OutcomesAnswer>(exchange, query, [&exchange, query, deadline](const OutcomesAnswer& answer) {
    // One query reads a limited number of blocks, but an empty page tells the client that it has read all of them.
    const bool has_reached_end = answer.next_position.height > answer.finalized_height;
    if (!answer.entries.empty() || (has_reached_end && exchange.get_time() >= deadline)) {
      return exchange.finish([answer] { return make_outcomes_response(answer); });
    }
    OutcomesQuery next_query = query;
    next_query.first_position = answer.next_position;
    wait_for_block(exchange, next_query, deadline);
  });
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
  exchange->parse_body(body, parse, std::bind_front(continue_lookup, std::ref(*exchange)));
  return {};
}

Status get_account(const HttpExchangePtr& exchange, HttpParameters& parameters, const std::string&) {
  const AccountId account_id = parameters.take_path_account_id("account id");
  const Nonce first_nonce = parameters.take_number("first_nonce").value_or(0);
  PROOFLEDGER_RETURN_IF_ERROR(parameters.finish());
  // The executed state is read second, so that it is never older than the proof.
  run_query<AccountProofAnswer>(*exchange, AccountProofQuery{account_id, first_nonce},
                                [&exchange = *exchange, account_id](const AccountProofAnswer& finalized) {
                                  respond_to_query<AccountsAnswer>(exchange, AccountsQuery{{account_id}},
                                                                   std::bind_front(make_account_response, finalized));
                                });
  return {};
}

Status get_registry(const HttpExchangePtr& exchange, HttpParameters& parameters, const std::string&) {
  PROOFLEDGER_RETURN_IF_ERROR(parameters.finish());
  respond_to_query<RegistryAnswer>(*exchange, RegistryQuery(), make_registry_response);
  return {};
}

Status get_statement(const HttpExchangePtr& exchange, HttpParameters& parameters, const std::string&) {
  const StatementQuery query{.account_id = parameters.take_path_account_id("account id"),
                             .from = parameters.take_range_bound("from"),
                             .to = parameters.take_range_bound("to"),
                             .cursor = parameters.take_statement_cursor(),
                             .entry_count_max = parameters.take_limit(),
                             .is_descending = parameters.take_is_descending()};
  PROOFLEDGER_RETURN_IF_ERROR(parameters.finish());
  respond_to_query<StatementAnswer>(*exchange, query, std::bind_front(make_statement_response, query.account_id));
  return {};
}

Status get_outcomes(const HttpExchangePtr& exchange, HttpParameters& parameters, const std::string&) {
  const OutcomesQuery query{.first_position = parameters.take_stream_cursor().value_or(OutcomePosition()),
                            .account_id = parameters.take_uint32("account"),
                            .entry_count_max = parameters.take_limit(),
                            .includes_receipts = parameters.take_boolean("receipts")};
  const Duration timeout = parameters.take_timeout(0s);
  PROOFLEDGER_RETURN_IF_ERROR(parameters.finish());
  poll_stream(*exchange, query, exchange->get_time() + timeout);
  return {};
}

Status get_block_outcomes(const HttpExchangePtr& exchange, HttpParameters& parameters, const std::string&) {
  const Height height = parameters.take_path_number("height", UINT64_MAX);
  // The genesis has no outcomes, like the range from height 1 to height 0.
  const OutcomesQuery query{
      .first_position = {std::max<Height>(height, 1), parameters.take_uint32("offset").value_or(0)},
      .last_height = height,
      .entry_count_max = parameters.take_limit()};
  PROOFLEDGER_RETURN_IF_ERROR(parameters.finish());
  respond_to_query<OutcomesAnswer>(*exchange, query, std::bind_front(make_block_outcomes_response, height));
  return {};
}

}  // namespace proofledger
