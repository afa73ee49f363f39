#include "http_api/http_queries.hpp"

#include "api/batch_json.hpp"
#include "api/bulk_lookup.hpp"
#include "http_api/http_responses.hpp"

namespace proofledger {
namespace {

constexpr Duration stream_poll_interval = 20ms;
/// At a quota of one query a second. The probes of a long poll take at most a quarter of any quota.
constexpr Duration unit_quota_probe_interval = 4s;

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

/// Refuses a look-up whose last query could not start before the server's timeout, even with the token's whole quota.
void start_lookup(HttpExchange& exchange, const std::shared_ptr<StatusLookup>& state) {
  if (const std::optional<uint32_t> quota = exchange.get_grant().queries_per_second) {
    const auto timeout_seconds = static_cast<size_t>(HttpLimits().handler_timeout / 1s);
    const size_t row_count_max = (*quota * timeout_seconds / lookup_key_count_max + 1) * lookup_key_count_max;
    if (state->requests.size() > row_count_max) {
      return exchange.reject_request(
          {"batch_too_large",
           fmt::format("transactions has {} rows, expected at most {} with the token's quota of {} queries a second",
                       state->requests.size(), row_count_max, *quota)});
    }
  }
  continue_lookup(exchange, state);
}

struct StreamPoll {
  StreamCursor cursor;
  OutcomesQuery query;
  TimePoint deadline;
  /// The latest answer that has no entry and covers all final blocks.
  std::optional<OutcomesAnswer> empty_page;
};
using StreamPollPtr = std::shared_ptr<StreamPoll>;

void finish_with_page(HttpExchange& exchange, const StreamCursor& cursor, const OutcomesAnswer& page) {
  exchange.finish([&header_store = exchange.get_service().get_header_store(), cursor, page] {
    const Status status = check_stream_cursor(header_store, cursor, page.finalized_height);
    if (status) return make_outcomes_response(page, read_hash_prefixes(header_store, cursor.position, page));
    if (status.error().code == "parameter_invalid") return make_problem_response(400, status.error(), false);
    return make_query_error_response({status.error().code, status.error().message, true});
  });
}

void poll_stream(HttpExchange& exchange, const StreamPollPtr& poll, bool is_probe);

/// Queries again only once there is a new block.
void wait_for_block(HttpExchange& exchange, const StreamPollPtr& poll) {
  if (poll->empty_page && exchange.is_cancelled()) return finish_with_page(exchange, poll->cursor, *poll->empty_page);
  if (exchange.get_service().get_heights().finalized_height >= poll->query.first_position.height ||
      exchange.get_time() >= poll->deadline) {
    return poll_stream(exchange, poll, /*is_probe=*/exchange.get_grant().queries_per_second.has_value());
  }
  exchange.schedule(stream_poll_interval, [&exchange, poll] { wait_for_block(exchange, poll); });
}

/// A probe asks only whether there is an entry, which costs one unit of the quota instead of those of a page.
void poll_stream(HttpExchange& exchange, const StreamPollPtr& poll, bool is_probe) {
  OutcomesQuery query = poll->query;
  if (is_probe) {
    query.entry_count_max = 1;
    query.includes_receipts = false;
  }
  run_query<OutcomesAnswer>(exchange, query, [&exchange, poll, is_probe](const OutcomesAnswer& answer) {
    if (!answer.entries.empty())
      return is_probe ? poll_stream(exchange, poll, /*is_probe=*/false)
                      : finish_with_page(exchange, poll->cursor, answer);
    poll->query.first_position = answer.next_position;
    // One query reads a limited number of blocks, but an empty page tells the client that it has read all of them.
    if (answer.next_position.height <= answer.finalized_height) return wait_for_block(exchange, poll);
    if (exchange.get_time() >= poll->deadline) return finish_with_page(exchange, poll->cursor, answer);
    const std::optional<uint32_t> quota = exchange.get_grant().queries_per_second;
    if (!quota) return wait_for_block(exchange, poll);
    if (!std::exchange(poll->empty_page, answer)) {
      exchange.schedule(poll->deadline - exchange.get_time(),
                        [&exchange, poll] { finish_with_page(exchange, poll->cursor, poll->empty_page.value()); });
    }
    exchange.schedule(unit_quota_probe_interval / *quota, [&exchange, poll] { wait_for_block(exchange, poll); });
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
  exchange->parse_body(body, parse, std::bind_front(start_lookup, std::ref(*exchange)));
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
  const StreamCursor cursor = parameters.take_stream_cursor();
  const OutcomesQuery query{.first_position = cursor.position,
                            .account_id = parameters.take_uint32("account"),
                            .entry_count_max = parameters.take_limit(),
                            .includes_receipts = parameters.take_boolean("receipts")};
  const Duration timeout = parameters.take_timeout(0s);
  PROOFLEDGER_RETURN_IF_ERROR(parameters.finish());
  poll_stream(*exchange, std::make_shared<StreamPoll>(StreamPoll{cursor, query, exchange->get_time() + timeout}),
              /*is_probe=*/exchange->get_grant().queries_per_second.has_value());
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
