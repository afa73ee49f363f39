#include "http_api/http_exchange.hpp"

#include "access/http_authentication.hpp"
#include "base/assert.hpp"
#include "http_api/http_responses.hpp"
#include "http_api/known_block.hpp"
#include "http_api/stale_response.hpp"

namespace proofledger {
namespace {

constexpr Duration quota_retry_interval = 50ms;
/// Estimates the size of a response in memory, or as JSON, from that of its binary encoding.
constexpr size_t decoded_size_factor = 2;

}  // namespace

QueryError make_query_timeout_error() {
  return {"timeout", fmt::format("the query took longer than {} ms", query_timeout / 1ms), true};
}

HttpExchange::HttpExchange(Dependencies dependencies, std::string quota_owner)
    : dependencies_(std::move(dependencies)), quota_owner_(std::move(quota_owner)) {}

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
  if (allows_stale_reads_) send_request(StaleReadsRequest());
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
    finish_with_error(make_query_timeout_error());
  });
  send_request(QueryRequest{request_id, std::move(query)});
}

bool HttpExchange::must_stop_waiting() const {
  const RequestCancellation* cancellation = find_cancellation(dependencies_.responder);
  return cancellation != nullptr && (cancellation->is_cancelled || cancellation->is_preempted);
}

void HttpExchange::set_end_handlers(Callback on_cancelled, Callback on_finished) {
  on_cancelled_ = std::move(on_cancelled);
  on_finished_ = std::move(on_finished);
  const auto handle_cancellation = [weak_self = weak_from_this()] {
    if (const auto self = weak_self.lock(); self && self->on_cancelled_) std::exchange(self->on_cancelled_, {})();
  };
  if (must_stop_waiting()) return schedule({}, handle_cancellation);
  if (RequestCancellation* cancellation = find_cancellation(dependencies_.responder)) {
    cancellation->on_cancelled = handle_cancellation;
  }
}

void HttpExchange::send_events(std::function<HttpResponse()> format_part, Callback on_sent) {
  on_sent_ = std::move(on_sent);
  run_on_worker(
      [this, format_part = std::move(format_part)]() -> std::optional<HttpResponse> {
        HttpResponse part = format_if_known(format_part);
        if (part.content_type != event_stream_type) return part;
        part.on_sent = [weak_self = weak_from_this()] {
          const auto self = weak_self.lock();
          if (!self || !self->on_sent_) return;
          if (std::exchange(self->response_memory_size_, 0) != 0) {
            self->reservation_.emplace(self->dependencies_.workers.quota, self->quota_owner_);
          }
          std::exchange(self->on_sent_, {})();
        };
        send_response(std::move(part));
        return std::nullopt;
      },
      [this](std::optional<HttpResponse> problem) {
        if (problem) finish([response = std::move(*problem)] { return response; });
      });
}

HttpResponse HttpExchange::format_if_known(const std::function<HttpResponse()>& format_response) const {
  if (!known_block_) return format_response();
  auto problem = check_known_block(get_service().get_header_store(), *known_block_, /*is_submission=*/false);
  return problem ? std::move(*problem) : format_response();
}

void HttpExchange::send_response(HttpResponse response) {
  const std::scoped_lock lock(responder_mutex_);
  if (has_responded_) return;
  has_responded_ = !response.on_sent;
  if (has_responded_ && has_sent_events_) response.body = fmt::format("event: problem\ndata: {}\n\n", response.body);
  has_sent_events_ = !has_responded_;
  dependencies_.responder(allows_stale_reads_ ? mark_possibly_stale(std::move(response)) : std::move(response));
}

void HttpExchange::finish(std::function<HttpResponse()> format_response) {
  const auto self = shared_from_this();
  timers_.clear();
  answer_handlers_.clear();
  is_finished_ = true;
  on_cancelled_ = on_sent_ = nullptr;
  if (on_finished_) std::exchange(on_finished_, {})();
  if (session_) get_service().on_disconnected(*session_);
  dependencies_.workers.job_queue.submit(
      [self, format_response = std::move(format_response)] {
        self->send_response(self->format_if_known(format_response));
      },
      [] {});
}

void HttpExchange::finish_with_error(const QueryError& error) {
  finish([error] { return make_query_error_response(error); });
}

void HttpExchange::reject_request(const Error& error) {
  finish([error] { return make_problem_response(error.code == "batch_too_large" ? 413 : 400, error, false); });
}

}  // namespace proofledger
