#include "http_api/outcome_pages.hpp"

#include "http_api/http_responses.hpp"
#include "sessions/responses.hpp"

namespace proofledger {
namespace {

/// Answers with the next page. If there is none, it waits for a notice of the feed, the timeout or a cancellation.
class LongPoll : public std::enable_shared_from_this<LongPoll> {
 public:
  LongPoll(HttpExchange& exchange, StreamStart start, const OutcomesQuery& query)
      : exchange_(exchange), start_(std::move(start)), query_(query) {}

  void start(Duration timeout) {
    is_due_ = timeout == 0s;
    if (!is_due_) {
      const auto self = shared_from_this();
      OutcomeFeed& feed = exchange_.get_service().get_outcome_feed();
      const auto watcher_id = feed.add_watcher(select_accounts(exchange_.get_grant_pointer(), query_.account_id),
                                               [self](const FeedNotice& notice) {
                                                 self->notice_height_ = notice.height;
                                                 self->continue_poll();
                                               });
      exchange_.set_end_handlers([self] { self->continue_poll(); },
                                 [&feed, watcher_id] { feed.remove_watcher(watcher_id); });
      exchange_.schedule(timeout, [self] {
        self->is_due_ = true;
        self->continue_poll();
      });
    }
    send_query(/*is_probe=*/has_quota());
  }

 private:
  bool has_quota() const { return exchange_.get_grant().queries_per_second.has_value(); }

  /// A probe asks only whether there is an entry, which costs one unit of the quota instead of those of a page.
  void send_query(bool is_probe) {
    OutcomesQuery query = query_;
    if (is_probe) {
      query.entry_count_max = 1;
      query.includes_receipts = false;
    }
    is_waiting_ = false;
    exchange_.send_query(query, [self = shared_from_this(), is_probe](const Answer& answer) {
      if (const auto* error = std::get_if<QueryError>(&answer)) return self->exchange_.finish_with_error(*error);
      self->handle_page(std::get<OutcomesAnswer>(answer), is_probe);
    });
  }

  void handle_page(const OutcomesAnswer& page, bool is_probe) {
    if (!page.entries.empty()) return is_probe ? send_query(/*is_probe=*/false) : finish(page);
    query_.first_position = page.next_position;
    if (query_.last_height && page.next_position.height > *query_.last_height) return finish(page);
    // One query reads a limited number of blocks, but an empty page tells the client that it has read all of them.
    if (page.next_position.height <= page.finalized_height) return send_query(is_probe);
    if (is_due_) return finish(page);
    empty_page_ = page;
    is_waiting_ = true;
    continue_poll();
  }

  void continue_poll() {
    if (!is_waiting_) return;
    if (exchange_.must_stop_waiting()) return finish(empty_page_);
    if (is_due_ || notice_height_ >= query_.first_position.height) send_query(/*is_probe=*/has_quota());
  }

  void finish(const OutcomesAnswer& page) {
    is_waiting_ = false;
    exchange_.finish([chain = CursorChain(exchange_.get_service()), start = start_, page] {
      if (auto problem = find_page_problem(chain, start, page)) return std::move(*problem);
      return make_outcomes_response(page, read_hash_prefixes(chain.header_store, start.cursor.position, page),
                                    chain.get_generation());
    });
  }

  /// It owns the handlers that keep this object alive.
  HttpExchange& exchange_;
  const StreamStart start_;
  OutcomesQuery query_;
  /// The latest answer that has no entry and covers all final blocks.
  OutcomesAnswer empty_page_;
  Height notice_height_ = 0;
  bool is_waiting_ = false;
  bool is_due_ = false;
};

}  // namespace

StreamStart take_stream_start(HttpParameters& parameters, Height default_height) {
  const std::optional<StreamCursor> cursor = parameters.take_stream_cursor();
  const std::optional<Height> first_height = parameters.take_number("from_height", 1);
  if (cursor && first_height)
    parameters.reject_value("from_height", std::to_string(*first_height), "no value together with cursor");
  return {cursor.value_or(StreamCursor{{.height = first_height.value_or(default_height)}}), cursor.has_value()};
}

std::optional<HttpResponse> find_page_problem(const CursorChain& chain, const StreamStart& start,
                                              const OutcomesAnswer& page) {
  if (!chain.covers_height(page.finalized_height)) return make_query_error_response(make_state_replaced_error());
  if (!start.is_resumed) return std::nullopt;
  const auto error = check_cursor(chain.header_store, chain.generations, start.cursor.origin,
                                  get_cursor_height(start.cursor.position), page.finalized_height);
  return error ? std::optional(make_cursor_error_response(*error)) : std::nullopt;
}

GrantPtr select_accounts(const GrantPtr& grant, std::optional<AccountId> account_id) {
  return account_id ? make_account_grant(*account_id) : grant;
}

Status get_outcomes(const HttpExchangePtr& exchange, HttpParameters& parameters, const std::string&) {
  const StreamStart start = take_stream_start(parameters, /*default_height=*/1);
  const auto& [position, origin] = start.cursor;
  const Height start_height = get_cursor_height(position);
  const OutcomesQuery query{.first_position = position,
                            .last_height = parameters.take_number("to_height", start_height),
                            .account_id = parameters.take_account_id("account"),
                            .entry_count_max = parameters.take_limit(),
                            .includes_receipts = parameters.take_boolean("receipts"),
                            .includes_currencies = true};
  Duration timeout = parameters.take_timeout(0s);
  PROOFLEDGER_RETURN_IF_ERROR(parameters.finish());
  // A cursor that is certain to fail does not wait for an outcome first.
  const CursorChain chain(exchange->get_service());
  if (start.is_resumed && origin.hash_prefix.empty() &&
      start_height > find_surviving_height(chain.generations, origin.generation).value_or(UINT64_MAX)) {
    timeout = 0s;
  }
  std::make_shared<LongPoll>(*exchange, start, query)->start(timeout);
  return {};
}

}  // namespace proofledger
