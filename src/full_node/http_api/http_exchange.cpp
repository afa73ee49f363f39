#include "http_api/http_exchange.hpp"

#include "access/http_authentication.hpp"
#include "base/assert.hpp"
#include "http_api/http_responses.hpp"

namespace proofledger {
namespace {

constexpr Duration query_timeout = 10s;
constexpr Duration quota_retry_interval = 50ms;
/// Estimates the size of a response in memory, or as JSON, from that of its binary encoding.
constexpr size_t decoded_size_factor = 2;

}  // namespace

HttpExchange::HttpExchange(Dependencies dependencies, std::string quota_owner)
    : dependencies_(std::move(dependencies)), reservation_(dependencies_.workers.quota, std::move(quota_owner)) {}

void HttpExchange::open_session(ResponseHandler on_notice, std::function<void()> on_overflow) {
  if (!on_overflow) on_overflow = [this] { finish_with_overflow(); };
  const auto self = shared_from_this();
  session_ = get_service().open_local_session(
      dependencies_.grant,
      {.on_response =
           [self, on_notice = std::move(on_notice), on_overflow = std::move(on_overflow)](
               const ClientResponse& response, size_t encoded_size) {
             if (!self->charge_response(encoded_size)) return on_overflow();
             const auto* answer = std::get_if<QueryResponse>(&response);
             answer != nullptr ? self->handle_answer(*answer) : on_notice(response);
           },
       .on_unauthenticated =
           [self](const Error& error) { self->finish([error] { return make_access_problem(error); }); }});
}

bool HttpExchange::charge_response(size_t encoded_size) {
  response_memory_size_ += decoded_size_factor * encoded_size;
  return response_memory_size_ <= response_size_max && reserve_memory(response_memory_size_);
}

void HttpExchange::finish_with_overflow() {
  if (response_memory_size_ > response_size_max) return finish(make_too_large_response);
  finish_with_error({"overloaded", "too many large responses are unfinished", true});
}

void HttpExchange::send_request(ClientRequest request) {
  const Status status = get_service().handle_request(session_.value(), std::move(request));
  PROOFLEDGER_ASSERT(status, "{}", status.error().message);
}

// The scheduler cannot cancel, so it holds only an id, and a finished request's memory does not wait for its timeout.
void HttpExchange::schedule(Duration delay, Callback callback) {
  timers_[next_timer_id_] = std::move(callback);
  dependencies_.scheduler.schedule(delay, [weak_self = weak_from_this(), id = next_timer_id_++] {
    const auto self = weak_self.lock();
    if (!self) return;
    if (const auto timer = self->timers_.extract(id)) timer.mapped()();
  });
}

void HttpExchange::handle_answer(const QueryResponse& response) {
  if (const auto handler = answer_handlers_.extract(response.request_id)) handler.mapped()(response.answer);
}

void HttpExchange::send_query(Query query, std::function<void(const Answer&)> on_answer) {
  if (!session_) open_session([](const ClientResponse&) {});
  const uint64_t request_id = query_count_++;
  if (request_id == 0 || !get_grant().queries_per_second) {
    answer_handlers_[request_id] = std::move(on_answer);
  } else {
    answer_handlers_[request_id] = [this, query, on_answer = std::move(on_answer)](const Answer& answer) {
      const auto* error = std::get_if<QueryError>(&answer);
      if (error == nullptr || error->code != "quota_exceeded") return on_answer(answer);
      schedule(quota_retry_interval, [this, query, on_answer, refusal = *error] {
        is_cancelled() ? finish_with_error(refusal) : send_query(query, on_answer);
      });
    };
  }
  schedule(query_timeout, [this, request_id] {
    if (!answer_handlers_.contains(request_id)) return;
    finish_with_error({"timeout", fmt::format("the query took longer than {} ms", query_timeout / 1ms), true});
  });
  send_request(QueryRequest{request_id, std::move(query)});
}

void HttpExchange::finish(std::function<HttpResponse()> format_response) {
  const auto self = shared_from_this();
  timers_.clear();
  answer_handlers_.clear();
  is_finished_ = true;
  if (session_) get_service().on_disconnected(*session_);
  dependencies_.workers.job_queue.submit(
      [self, format_response = std::move(format_response)] { self->dependencies_.responder(format_response()); },
      [] {});
}

void HttpExchange::finish_with_error(const QueryError& error) {
  finish([error] { return make_query_error_response(error); });
}

void HttpExchange::reject_request(const Error& error) {
  finish([error] { return make_problem_response(error.code == "batch_too_large" ? 413 : 400, error, false); });
}

}  // namespace proofledger
