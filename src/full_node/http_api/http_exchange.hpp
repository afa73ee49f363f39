#pragma once

#include "http_api/http_parameters.hpp"
#include "net/http_cancellation.hpp"
#include "net/memory_quota.hpp"
#include "sessions/client_service.hpp"

namespace proofledger {

inline constexpr const char* event_stream_type = "text/event-stream";
inline constexpr Duration query_timeout = 10s;
QueryError make_query_timeout_error();

/// What the requests of one kind share: threads for JSON, and a limit on the memory of unfinished requests.
struct HttpWorkers {
  JobQueue& job_queue;
  std::shared_ptr<MemoryQuota> quota = std::make_shared<MemoryQuota>(size_t{512} << 20);
};

/// One authenticated HTTP request, served through a local session. Its pending job or open session keeps it alive. It
/// runs on the protocol thread, and hands all parsing and formatting to workers.
class HttpExchange : public std::enable_shared_from_this<HttpExchange> {
 public:
  struct Dependencies {
    Scheduler& scheduler;
    ClientService& service;
    HttpWorkers workers;
    GrantPtr grant;
    HttpResponder responder;
  };
  using ResponseHandler = std::function<void(const ClientResponse&)>;

  HttpExchange(Dependencies dependencies, std::string quota_owner);

  /// Holds `size` bytes of the workers' quota until the exchange is destroyed. Returns false if they are not available.
  bool reserve_memory(size_t size) { return reservation_->reserve(size); }

  /// Must precede the first query. See StaleReadsRequest.
  void allow_stale_reads() { allows_stale_reads_ = true; }
  bool allows_stale_reads() const { return allows_stale_reads_; }

  /// Replaces the response, or the next events, with a problem if the chain contradicts `block` by then.
  void set_known_block(KnownBlock block) { known_block_ = std::move(block); }

  ClientService& get_service() const { return dependencies_.service; }
  const AccessGrant& get_grant() const { return *dependencies_.grant; }
  const GrantPtr& get_grant_pointer() const { return dependencies_.grant; }
  bool is_finished() const { return is_finished_; }
  TimePoint get_time() const { return dependencies_.scheduler.get_time(); }
  bool is_cancelled() const { return is_request_cancelled(dependencies_.responder); }
  /// Returns true if the request is cancelled, or another token needs its connection.
  bool must_stop_waiting() const;
  size_t get_submit_capacity() const { return get_service().get_submit_capacity(session_.value()); }

  /// Runs `work` on a worker, and passes its result to `on_done` unless the exchange has finished by then.
  template <typename Work, typename OnDone>
  void run_on_worker(Work work, OnDone on_done) {
    run_job(dependencies_.workers.job_queue, std::move(work),
            [self = shared_from_this(), on_done = std::move(on_done)](auto&& result) mutable {
              if (!self->is_finished_) on_done(std::forward<decltype(result)>(result));
            });
  }

  /// Runs `parse` on a worker, and passes its value to `on_parsed` or responds with its error.
  template <typename Parse, typename OnParsed>
  void parse_body(std::string body, Parse parse, OnParsed on_parsed) {
    run_on_worker([body = std::move(body), parse = std::move(parse)] { return parse(body); },
                  [this, on_parsed = std::move(on_parsed)](auto value) mutable {
                    value ? on_parsed(std::move(*value)) : reject_request(value.error());
                  });
  }

  /// The exchange owns the handlers until finish(). `on_notice` gets every response but those to queries.
  /// `on_overflow` replaces the error response if the session's responses exceed the memory limits, and must lead to
  /// finish().
  void open_session(ResponseHandler on_notice, std::function<void()> on_overflow = {});
  void send_request(ClientRequest request);
  /// Calls `callback` after `delay`, unless the exchange has finished. The exchange owns it until then.
  void schedule(Duration delay, Callback callback);

  /// Sends the query, and passes its answer or QueryError to `on_answer`, which may send more. Responds with
  /// "timeout" if a query takes too long. Only the first query can fail with "quota_exceeded": later ones wait for the
  /// quota. If the request is cancelled meanwhile, it responds with that error.
  void send_query(Query query, std::function<void(const Answer&)> on_answer);

  /// `on_cancelled` runs once must_stop_waiting() is true, and `on_finished` in finish(), which drops both.
  void set_end_handlers(Callback on_cancelled, Callback on_finished);
  /// Sends the server-sent events that `format_part` returns on a worker, frees the memory of the session's responses,
  /// and calls `on_sent` unless the exchange has finished. If `format_part` returns a problem, it finishes with that.
  void send_events(std::function<HttpResponse()> format_part, Callback on_sent);

  /// Closes the session, and responds with what `format_response` returns on a worker. After events, that must be a
  /// problem, which is sent as the last event.
  void finish(std::function<HttpResponse()> format_response);
  void finish_with_error(const QueryError& error);
  void reject_request(const Error& error);

 private:
  /// Reserves memory for a response of the session. Returns false if it is not available.
  bool charge_response(size_t encoded_size);
  void finish_with_overflow();
  /// Blocking. Calls `format_response` unless the chain contradicts known_block_.
  HttpResponse format_if_known(const std::function<HttpResponse()>& format_response) const;
  /// Thread-safe. Ignores everything after the last part.
  void send_response(HttpResponse response);
  void handle_answer(const QueryResponse& response);

  Dependencies dependencies_;
  const std::string quota_owner_;
  std::optional<MemoryReservation> reservation_{std::in_place, dependencies_.workers.quota, quota_owner_};
  Callback on_cancelled_;
  Callback on_finished_;
  Callback on_sent_;
  /// Orders the responses of workers, and guards the next two.
  std::mutex responder_mutex_;
  bool has_sent_events_ = false;
  bool has_responded_ = false;
  size_t response_memory_size_ = 0;
  std::optional<NodeId> session_;
  /// By request id.
  std::map<uint64_t, std::function<void(const Answer&)>> answer_handlers_;
  uint64_t query_count_ = 0;
  std::map<uint64_t, Callback> timers_;
  uint64_t next_timer_id_ = 0;
  bool is_finished_ = false;
  bool allows_stale_reads_ = false;
  std::optional<KnownBlock> known_block_;
};

using HttpExchangePtr = std::shared_ptr<HttpExchange>;

}  // namespace proofledger
