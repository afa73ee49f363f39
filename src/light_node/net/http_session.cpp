#include "net/http_session.hpp"

#include <poll.h>

#include <atomic>
#include <boost/asio/ssl/context.hpp>
#include <boost/asio/steady_timer.hpp>

#include "net/address.hpp"
#include "net/http_cancellation.hpp"
#include "net/http_request_reader.hpp"
#include "net/http_socket.hpp"

namespace proofledger {
namespace {

using std::chrono::steady_clock;

/// A larger body is read only after HttpSecurity::check_header, and counts against the quota.
constexpr size_t small_body_size_max = size_t{8} << 10;
/// A larger response needs its quota before it is sent. A smaller one needs it only if the socket blocks.
constexpr size_t small_response_size_max = size_t{64} << 10;
/// Bounds one read outside a large body, and the input that is read ahead of the current request.
constexpr size_t read_ahead_size = size_t{8} << 10;
constexpr Duration close_timeout = 2s;
constexpr Duration disconnection_check_interval = 250ms;

/// `framing` is a header line or empty.
std::string format_head(const HttpResponse& response, bool is_keep_alive, std::string_view framing) {
  namespace http = boost::beast::http;
  std::string head =
      fmt::format("HTTP/1.1 {} {}\r\nContent-Type: {}\r\nX-Content-Type-Options: nosniff\r\n", response.status,
                  std::string_view(obsolete_reason(http::int_to_status(response.status))), response.content_type);
  if (!response.headers.contains("Cache-Control")) head += "Cache-Control: no-store\r\n";
  for (const auto& [name, value] : response.headers) head.append(name).append(": ").append(value).append("\r\n");
  return head.append(is_keep_alive ? "" : "Connection: close\r\n").append(framing).append("\r\n");
}

HttpResponse make_connection_limit_problem() {
  HttpResponse problem = make_problem_response(503, {"overloaded", "the node is at its limit of connections"}, true);
  problem.headers["Retry-After"] = "1";
  return problem;
}

/// Its pending timer keeps it alive. All calls are on the thread of its loop.
class HttpSession final : public std::enable_shared_from_this<HttpSession> {
 public:
  HttpSession(EventLoop& loop, TcpSocket socket, ConnectionId id, std::string source, HttpServerContext& context)
      : loop_(loop),
        socket_(std::move(socket),
                context.security.https_context ? context.security.https_context->native_handle() : nullptr),
        id_(id),
        source_(std::move(source)),
        timer_(loop.get_context()),
        context_(context) {}

  void start() {
    if (phase_ != Phase::closed) await_request();
  }

  void close() {
    if (phase_ == Phase::closed) return;
    cancel_request();
    phase_ = Phase::closed;
    is_closed_ = true;
    close_socket(socket_.get_socket());
    timer_.cancel();
    dispatched_request_.reset();
    reservation_.reset();
    context_.connections.remove_connection(id_);
  }

  /// Closes the connection after the response to its current request.
  void preempt_connection() {
    if (phase_ == Phase::idle) return close();
    is_preempted_ = true;
    exchange_.is_keep_alive = false;
    if (!exchange_.cancellation) return;
    context_.handler_loop.post([cancellation = exchange_.cancellation] { cancellation->preempt_request(); });
  }

 private:
  /// While `handling`, the handler owes a response or its next part.
  enum class Phase : uint8_t { idle, reading, checking, handling, writing, closing, draining, closed };

  /// What is known of the current request.
  struct Exchange {
    bool is_header_checked = false;
    bool is_continue_sent = false;
    bool is_keep_alive = false;
    bool is_head_request = false;
    bool is_http_1_0 = false;
    bool has_sent_head = false;
    std::string quota_owner;
    std::shared_ptr<RequestCancellation> cancellation;
    /// Set while a part other than the last is being written.
    Callback on_sent;
  };

  void enter_phase(Phase phase, Duration timeout) {
    phase_ = phase;
    deadline_ = steady_clock::now() + timeout;
    arm_timer(deadline_);
  }

  /// The timer is only ever set to an earlier time, so most requests do not touch it.
  void arm_timer(steady_clock::time_point time) {
    if (time >= timer_time_) return;
    timer_.expires_at(timer_time_ = time);
    timer_.async_wait([self = shared_from_this()](SystemErrorCode error) {
      if (!error && self->phase_ != Phase::closed) self->handle_timer();
    });
  }

  void handle_timer() {
    timer_time_ = steady_clock::time_point::max();
    if (steady_clock::now() < deadline_) {
      arm_timer(deadline_);
      return wait_for_input();
    }
    if (phase_ != Phase::handling || exchange_.has_sent_head) return close();
    replace_response(make_problem_response(504, {"timeout", "the node did not complete the request in time"}, true));
  }

  /// Waits in every phase, so that the end of the input cancels the request at once.
  void wait_for_input() {
    if (phase_ == Phase::closed || is_awaiting_input_) return;
    if (has_input_ended_) return cancel_request();
    // TLS can answer input, so none is read while its output waits for a reader.
    if (is_awaiting_output_) return;
    if (phase_ != Phase::reading && input_.size() >= read_ahead_size) {
      // Unlike a read, POLLRDHUP detects a FIN behind unread input.
      pollfd descriptor{.fd = socket_.get_socket().native_handle(), .events = POLLRDHUP, .revents = 0};
      if (::poll(&descriptor, 1, 0) > 0) return cancel_request();
      return arm_timer(steady_clock::now() + disconnection_check_interval);
    }
    is_awaiting_input_ = true;
    socket_.get_socket().async_wait(TcpSocket::wait_read, [self = shared_from_this()](SystemErrorCode) {
      self->is_awaiting_input_ = false;
      if (self->phase_ != Phase::closed) self->read_input();
    });
  }

  void read_input() {
    const bool is_bulk = phase_ == Phase::draining || (phase_ == Phase::reading && exchange_.is_header_checked);
    std::array<uint8_t, HttpSocket::read_size_max> buffer;
    const auto bytes = socket_.receive_bytes(std::span(buffer).first(is_bulk ? buffer.size() : read_ahead_size));
    if (bytes && socket_.is_in_handshake() && context_.handshake_queue != nullptr) {
      return continue_handshake({bytes->begin(), bytes->end()});
    }
    handle_input(bytes && socket_.decode_bytes(*bytes, input_));
  }

  /// A wave of new connections must not delay the requests of the open ones, so another thread does their cryptography.
  void continue_handshake(Bytes bytes) {
    context_.connections.mark_in_handshake(id_);
    is_awaiting_input_ = true;
    const auto decode_bytes = [self = shared_from_this(), bytes = std::move(bytes)] {
      std::string input;
      const bool is_open = !self->is_closed_ && self->socket_.decode_bytes(bytes, input);
      self->loop_.post([self, is_open, input = std::move(input)] {
        self->is_awaiting_input_ = false;
        self->input_ += input;
        if (self->phase_ != Phase::closed) self->handle_input(is_open);
      });
    };
    context_.handshake_queue->submit(decode_bytes, {});
  }

  void handle_input(bool is_open) {
    has_input_ended_ = !is_open;
    if (phase_ == Phase::draining) {
      input_.clear();
      return has_input_ended_ ? close() : wait_for_input();
    }
    if (socket_.get_unsent_size() > 0) flush_output();
    parse_input();
  }

  void await_request() {
    exchange_ = {};
    reservation_.reset();
    context_.connections.mark_idle(id_);
    enter_phase(Phase::idle, context_.limits.io_timeout);
    parse_input();
  }

  void parse_input() {
    // The first byte of a request ends the idle timeout, and starts the request's own.
    if (phase_ == Phase::idle && !input_.empty()) {
      if (is_authenticated_ && !context_.connections.try_mark_busy(id_)) return close();
      reader_.emplace(context_.limits.body_size_max);
      enter_phase(Phase::reading, context_.limits.io_timeout);
    }
    if (phase_ == Phase::reading) {
      if (auto problem = parse_request()) abort_request(std::move(*problem));
    }
    has_input_ended_&& phase_ <= Phase::reading ? close() : wait_for_input();
  }

  std::optional<HttpResponse> parse_request() {
    if (!reader_->has_header()) {
      if (auto problem = reader_->parse_header(input_); problem || !reader_->has_header()) return problem;
    }
    const auto needs_check = [this] {
      return !exchange_.is_header_checked && reader_->get_body_size() > small_body_size_max;
    };
    if (needs_check()) return check_header();
    if (auto problem = reader_->parse_body(input_)) return problem;
    if (needs_check()) return check_header();
    if (reservation_ && !reservation_->reserve(reader_->get_received_body_size())) {
      return make_problem_response(429, {"overloaded", "too many large requests are in progress"}, true);
    }
    if (reader_->is_complete()) {
      handle_request();
    } else if (!std::exchange(exchange_.is_continue_sent, true) && reader_->expects_continue()) {
      socket_.queue_output("HTTP/1.1 100 Continue\r\n\r\n");
      flush_output();
    }
    return std::nullopt;
  }

  Result<HttpRequest> convert_header() const {
    return reader_->convert_header().map([this](HttpRequest request) {
      request.is_tls = socket_.get_tls_handle() != nullptr;
      request.is_loopback = is_loopback_;
      return request;
    });
  }

  /// Calls `handle` on the handler's thread, unless the connection is closed first.
  void dispatch_request(HttpRequest request, std::function<void(const HttpRequest&)> handle) {
    if (!is_authenticated_ && !context_.connections.try_mark_busy(id_)) return close();
    dispatched_request_ = std::make_shared<HttpRequest>(std::move(request));
    context_.dispatcher.dispatch_task(source_,
                                      [weak_request = std::weak_ptr(dispatched_request_), handle = std::move(handle)] {
                                        if (const auto open_request = weak_request.lock())
                                          handle(std::exchange(*open_request, {}));
                                        return false;
                                      });
  }

  struct Admission {
    /// Of HttpSecurity::check_header, or because of the limit on connections.
    std::optional<HttpResponse> refusal;
    bool is_authenticated = false;
    bool exceeds_limit = false;
  };

  /// Runs on the handler's thread. At the limit, a request without a token is served, such as a health check.
  static Admission admit_request(HttpServerContext& context, ConnectionId id, const HttpRequest& request) {
    if (context.security.check_header) {
      if (auto refusal = context.security.check_header(request)) return {.refusal = std::move(refusal)};
    }
    // Without the check, a client could invent any number of owners.
    const std::string owner = context.security.check_header ? get_quota_owner(request) : std::string();
    if (context.connections.try_authenticate(id, owner)) return {.is_authenticated = true};
    if (!request.headers.contains("authorization")) return {};
    return {.refusal = make_connection_limit_problem(), .exceeds_limit = true};
  }

  std::optional<HttpResponse> check_header() {
    auto request = convert_header();
    if (!request) return make_problem_response(400, request.error(), false);
    exchange_.is_header_checked = true;
    reservation_.emplace(context_.body_quota, get_quota_owner(*request));
    phase_ = Phase::checking;
    auto on_result = bind_to_request<Admission>([](HttpSession& session, Admission admission) {
      if (admission.refusal) return session.abort_request(std::move(*admission.refusal));
      session.is_authenticated_ |= admission.is_authenticated;
      session.phase_ = Phase::reading;
      session.parse_input();
    });
    dispatch_request(std::move(*request),
                     [&context = context_, id = id_, on_result = std::move(on_result)](const HttpRequest& header) {
                       on_result(admit_request(context, id, header));
                     });
    return std::nullopt;
  }

  void handle_request() {
    exchange_.is_keep_alive = reader_->is_keep_alive() && !is_preempted_;
    exchange_.is_head_request = reader_->is_head_request();
    auto request = convert_header();
    if (!request) return abort_request(make_problem_response(400, request.error(), false));
    request->body = reader_->take_body();
    reader_.reset();
    input_.shrink_to_fit();
    exchange_.is_http_1_0 = request->is_http_1_0;
    exchange_.quota_owner = get_quota_owner(*request);
    enter_phase(Phase::handling, context_.limits.handler_timeout);
    CancellableResponder responder{bind_to_request<HttpResponse>(std::mem_fn(&HttpSession::write_response))};
    exchange_.cancellation = responder.cancellation;
    responder.cancellation->is_preempted = is_preempted_;
    const auto handle_admission = [](HttpSession& session, Admission admission) {
      if (admission.exceeds_limit) return session.abort_request(std::move(admission.refusal).value());
      session.is_authenticated_ = admission.is_authenticated;
    };
    auto on_admission = is_authenticated_ ? nullptr : bind_to_request<Admission>(handle_admission);
    dispatch_request(std::move(*request), [&context = context_, id = id_, respond = HttpResponder(std::move(responder)),
                                           on_admission = std::move(on_admission)](const HttpRequest& received) {
      if (on_admission) {
        const Admission admission = admit_request(context, id, received);
        on_admission(admission);
        if (admission.exceeds_limit) return;
      }
      if (context.handler(received, respond)) return;
      const auto message = fmt::format("there is no endpoint {} {}", received.method, received.path);
      respond(make_problem_response(404, {"path_unknown", message}, false));
    });
  }

  void cancel_request() {
    if (!exchange_.cancellation) return;
    context_.handler_loop.post([cancellation = std::move(exchange_.cancellation)] { cancellation->cancel_request(); });
  }

  /// Returns a thread-safe function that calls `handler` on the session's thread, unless the request has its response.
  template <typename Value, typename Handler>
  std::function<void(Value)> bind_to_request(Handler handler) {
    return [&loop = loop_, weak_session = weak_from_this(), count = response_count_, handler](Value value) {
      loop.post([weak_session, count, handler, value = std::move(value)]() mutable {
        const auto session = weak_session.lock();
        if (session && session->response_count_ == count && session->phase_ != Phase::closed)
          handler(*session, std::move(value));
      });
    };
  }

  /// Responds, and closes the connection, because the request may not have been read to its end.
  void abort_request(HttpResponse response) {
    reader_.reset();
    exchange_.is_keep_alive = false;
    write_response(std::move(response));
  }

  void replace_response(HttpResponse response) {
    cancel_request();
    write_response(std::move(response));
  }

  void write_response(HttpResponse response) {
    if (!exchange_.has_sent_head) reservation_.reset();
    if (response.body.size() > small_response_size_max && !reserve_output(response.body.size())) {
      if (exchange_.has_sent_head) return close();
      cancel_request();
      response = make_problem_response(429, {"overloaded", "too many large responses are unread"}, true);
    }
    const bool is_stream = exchange_.has_sent_head || response.on_sent;
    if (is_stream && exchange_.is_head_request) cancel_request();
    exchange_.on_sent = exchange_.is_head_request ? nullptr : std::move(response.on_sent);
    queue_response(std::move(response), is_stream);
    if (!exchange_.on_sent) {
      ++response_count_;
      exchange_.cancellation.reset();
      // Otherwise clients without a token could protect their connections by not reading.
      if (!is_authenticated_) context_.connections.mark_idle(id_);
    }
    enter_phase(Phase::writing, context_.limits.io_timeout);
    flush_output();
  }

  void queue_response(HttpResponse response, bool is_stream) {
    const bool is_chunked = is_stream && !exchange_.is_http_1_0;
    std::string text;
    if (!std::exchange(exchange_.has_sent_head, true)) {
      const std::string framing = is_chunked  ? "Transfer-Encoding: chunked\r\n"
                                  : is_stream ? ""
                                              : fmt::format("Content-Length: {}\r\n", response.body.size());
      text = format_head(response, exchange_.is_keep_alive, framing);
    }
    if (exchange_.is_head_request) return socket_.queue_output(std::move(text));
    // An empty chunk would end the body.
    const bool has_chunk = is_chunked && !response.body.empty();
    if (has_chunk) text += fmt::format("{:x}\r\n", response.body.size());
    if (response.body.size() > small_response_size_max) {
      socket_.queue_output(std::exchange(text, {}));
      socket_.queue_output(std::move(response.body));
    } else {
      text += response.body;
    }
    text.append(has_chunk ? "\r\n" : "").append(is_chunked && !exchange_.on_sent ? "0\r\n\r\n" : "");
    socket_.queue_output(std::move(text));
  }

  bool reserve_output(size_t size) {
    if (!reservation_) reservation_.emplace(context_.response_quota, exchange_.quota_owner);
    return reservation_->reserve(size);
  }

  void flush_output() {
    const HttpSocket::FlushResult result = socket_.flush_output();
    if (result == HttpSocket::FlushResult::complete) return handle_flushed_output();
    if (result == HttpSocket::FlushResult::failed) return close();
    if (phase_ == Phase::writing && !reservation_ && !reserve_output(socket_.get_unsent_size())) return close();
    if (std::exchange(is_awaiting_output_, true)) return;
    socket_.get_socket().async_wait(TcpSocket::wait_write, [self = shared_from_this()](SystemErrorCode) {
      self->is_awaiting_output_ = false;
      if (self->phase_ != Phase::closed) self->flush_output();
      self->wait_for_input();
    });
  }

  void handle_flushed_output() {
    if (phase_ == Phase::closing) return drain_input();
    if (phase_ != Phase::writing) return;
    reservation_.reset();
    if (exchange_.on_sent) {
      enter_phase(Phase::handling, context_.limits.handler_timeout);
      return context_.handler_loop.post(std::exchange(exchange_.on_sent, {}));
    }
    if (exchange_.is_keep_alive) return await_request();
    enter_phase(Phase::closing, close_timeout);
    socket_.end_tls();
    flush_output();
  }

  // Closing with unread input would reset the connection, which can discard the response.
  void drain_input() {
    if (has_input_ended_) return close();
    SystemErrorCode ignored;
    std::ignore = socket_.get_socket().shutdown(TcpSocket::shutdown_send, ignored);
    phase_ = Phase::draining;
    input_.clear();
    wait_for_input();
  }

  EventLoop& loop_;
  HttpSocket socket_;
  const ConnectionId id_;
  const std::string source_;
  const bool is_loopback_ = is_loopback_ip_address(source_);
  asio::steady_timer timer_;
  steady_clock::time_point timer_time_ = steady_clock::time_point::max();
  /// Of the phase.
  steady_clock::time_point deadline_;
  HttpServerContext& context_;
  Phase phase_ = Phase::idle;
  std::string input_;
  std::optional<HttpRequestReader> reader_;
  Exchange exchange_;
  /// Owned here, so that the limit on connections bounds the requests that await the dispatcher.
  std::shared_ptr<HttpRequest> dispatched_request_;
  /// Identifies the current request, so that a late responder has no effect on a later one.
  uint64_t response_count_ = 0;
  /// For a large body, and then for the response.
  std::optional<MemoryReservation> reservation_;
  /// For the handshake threads.
  std::atomic<bool> is_closed_ = false;
  bool is_authenticated_ = false;
  bool is_preempted_ = false;
  bool is_awaiting_input_ = false;
  bool is_awaiting_output_ = false;
  bool has_input_ended_ = false;
};

}  // namespace

void start_http_session(EventLoop& loop, TcpSocket socket, ConnectionId id, const std::string& source,
                        HttpServerContext& context) {
  const auto session = std::make_shared<HttpSession>(loop, std::move(socket), id, source, context);
  const auto bind_to_session = [&](void (HttpSession::*method)()) -> Callback {
    return [&loop, method, weak_session = std::weak_ptr(session)] {
      loop.post([method, weak_session] {
        if (const auto open_session = weak_session.lock()) std::invoke(method, *open_session);
      });
    };
  };
  context.connections.add_connection(id, source, bind_to_session(&HttpSession::close),
                                     bind_to_session(&HttpSession::preempt_connection));
  loop.post([session] { session->start(); });
}

}  // namespace proofledger
