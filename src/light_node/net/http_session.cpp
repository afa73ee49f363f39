#include "net/http_session.hpp"

#include <poll.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/http/string_body.hpp>
#include <boost/beast/http/write.hpp>
#include <boost/beast/ssl/ssl_stream.hpp>

#include "net/address.hpp"
#include "net/http_cancellation.hpp"
#include "net/http_target.hpp"

namespace proofledger {
namespace {

namespace http = boost::beast::http;

constexpr uint32_t header_size_max = 8192;
/// Also bounds the chunk headers and trailers of a chunked body, which the parser's limits do not count.
constexpr size_t read_buffer_size_max = size_t{64} << 10;
/// A larger body is read only after HttpSecurity::check_header. Larger bodies and responses count against the quotas.
constexpr size_t small_body_size_max = size_t{64} << 10;
constexpr Duration close_timeout = 2s;
constexpr Duration activity_report_interval = 1s;
constexpr Duration disconnection_check_interval = 250ms;
/// The first byte of a TLS connection (RFC 8446, section 5.1). No HTTP method starts with it.
constexpr uint8_t tls_handshake_type = 22;
constexpr std::string_view continue_response = "HTTP/1.1 100 Continue\r\n\r\n";

class BeastHttpSession final : public HttpSession, public std::enable_shared_from_this<BeastHttpSession> {
 public:
  BeastHttpSession(EventLoop& loop, TcpSocket socket, std::string source, HttpServerContext& context, Events events)
      : loop_(loop),
        socket_(std::move(socket)),
        source_(std::move(source)),
        timer_(loop.get_context()),
        context_(context),
        events_(std::move(events)) {}

  void start() override {
    SystemErrorCode endpoint_error;
    is_loopback_ = is_loopback_ip_address(socket_.remote_endpoint(endpoint_error).address().to_string());
    if (!context_.security.https_context) return read_header();
    set_timeout(context_.limits.io_timeout, [this] { close(); });
    socket_.async_receive(asio::buffer(&first_byte_, 1), TcpSocket::message_peek,
                          [this, self = shared_from_this()](SystemErrorCode error, size_t) {
                            if (error || !socket_.is_open()) return close();
                            first_byte_ == tls_handshake_type ? start_tls() : read_header();
                          });
  }

  void close() override {
    if (!socket_.is_open()) return;
    close_socket(socket_);
    timer_.cancel();
    request_stop_source_.request_stop();
    dispatched_request_.reset();
    reservation_.reset();
    events_.on_closed();
  }

 private:
  template <typename Operation>
  void use_stream(const Operation& operation) {
    tls_stream_ ? operation(*tls_stream_) : operation(socket_);
  }

  void start_tls() {
    tls_stream_.emplace(socket_, *context_.security.https_context);
    tls_stream_->async_handshake(asio::ssl::stream_base::server,
                                 [this, self = shared_from_this()](SystemErrorCode error) {
                                   error || !socket_.is_open() ? close() : read_header();
                                 });
  }

  void set_timeout(Duration timeout, Callback on_timeout) {
    ++step_;
    start_timer(timeout, std::move(on_timeout));
  }

  /// Calls `on_timeout` after `timeout`, unless the current step has ended.
  void start_timer(Duration timeout, Callback on_timeout) {
    timer_.expires_after(timeout);
    timer_.async_wait(
        [this, self = shared_from_this(), step = step_, on_timeout = std::move(on_timeout)](SystemErrorCode) {
          if (step == step_ && socket_.is_open()) on_timeout();
        });
  }

  /// Returns a completion handler that continues with the request being read.
  auto make_read_handler() {
    return [this, self = shared_from_this()](SystemErrorCode error, size_t) {
      if (socket_.is_open()) error ? handle_read_error(error) : continue_request();
    };
  }

  void read_header() {
    parser_.emplace();
    parser_->header_limit(header_size_max);
    parser_->body_limit(context_.limits.body_size_max);
    is_header_checked_ = false;
    is_continue_sent_ = false;
    set_timeout(context_.limits.io_timeout, [this] { close(); });
    parse_header(0);
  }

  // Beast applies header_limit to each call of put(), and does not count the lines that earlier calls consumed.
  void parse_header(size_t parsed_size) {
    SystemErrorCode error;
    const size_t size = buffer_.size() == 0 ? 0 : parser_->put(buffer_.data(), error);
    buffer_.consume(size);
    parsed_size += size;
    if (error && error != http::error::need_more) return handle_read_error(error);
    if (parsed_size + (parser_->is_header_done() ? 0 : buffer_.size()) > header_size_max) {
      return handle_read_error(http::error::header_limit);
    }
    if (parser_->is_header_done()) {
      return has_supported_framing() ? continue_request() : handle_read_error(http::error::bad_transfer_encoding);
    }
    const auto on_read = [this, self = shared_from_this(), parsed_size](SystemErrorCode read_error, size_t read_size) {
      if (read_error || !socket_.is_open()) return close();
      // The first byte of a request ends the idle timeout, and starts the request's own.
      if (parsed_size == 0 && buffer_.size() == 0) set_timeout(context_.limits.io_timeout, [this] { close(); });
      buffer_.commit(read_size);
      parse_header(parsed_size);
    };
    use_stream([&](auto& stream) { stream.async_read_some(buffer_.prepare(header_size_max), on_read); });
  }

  /// Beast ignores every transfer coding but a final "chunked", which HTTP/1.0 lacks (RFC 9112, section 6.1).
  bool has_supported_framing() const {
    const auto& message = parser_->get();
    const size_t field_count = message.count(http::field::transfer_encoding);
    return field_count == 0 || (field_count == 1 && message.version() == 11 &&
                                boost::beast::iequals(message[http::field::transfer_encoding], "chunked"));
  }

  /// Returns a lower bound on the size of the header's fields, which include the trailer of a chunked body.
  size_t get_field_size() const {
    size_t size = 0;
    for (const auto& field : parser_->get()) {
      size += field.name_string().size() + field.value().size() + std::string_view(":\r\n").size();
    }
    return size;
  }

  /// Calls `handle` on the protocol thread, unless the connection is closed first.
  void dispatch_request(HttpRequest request, std::function<void(const HttpRequest&)> handle) {
    dispatched_request_ = std::make_shared<HttpRequest>(std::move(request));
    context_.dispatcher.dispatch_task(source_,
                                      [weak_request = std::weak_ptr(dispatched_request_), handle = std::move(handle)] {
                                        if (const auto open_request = weak_request.lock())
                                          handle(std::exchange(*open_request, {}));
                                        return false;
                                      });
  }

  void continue_request() {
    const size_t body_size = std::max<size_t>(parser_->content_length().value_or(0), parser_->get().body().size());
    if (body_size > small_body_size_max) {
      if (!std::exchange(is_header_checked_, true)) return check_header();
      if (!reservation_->reserve(parser_->get().body().size())) {
        return abort_request(
            make_problem_response(429, {"overloaded", "too many large requests are in progress"}, true));
      }
      // Beast reads no more at a time than the buffer has room for.
      buffer_.reserve(read_buffer_size_max);
    }
    if (parser_->is_done()) return handle_request();
    if (!std::exchange(is_continue_sent_, true) &&
        boost::beast::iequals(parser_->get()[http::field::expect], "100-continue")) {
      return use_stream(
          [this](auto& stream) { asio::async_write(stream, asio::buffer(continue_response), make_read_handler()); });
    }
    parser_->eager(true);
    use_stream([this](auto& stream) { http::async_read_some(stream, buffer_, *parser_, make_read_handler()); });
  }

  void check_header() {
    auto request = convert_header();
    if (!request) return abort_request(make_problem_response(400, request.error(), false));
    reservation_.emplace(context_.body_quota, get_quota_owner(*request));
    if (!context_.security.check_header) return continue_request();
    auto on_result = bind_to_step<std::optional<HttpResponse>>([this](std::optional<HttpResponse> refusal) {
      if (refusal) return abort_request(std::move(*refusal));
      report_authentication();
      continue_request();
    });
    dispatch_request(std::move(*request),
                     [&context = context_, on_result = std::move(on_result)](const HttpRequest& header) {
                       on_result(context.security.check_header(header));
                     });
  }

  void handle_read_error(SystemErrorCode error) {
    const bool is_parse_error = error.category() == http::make_error_code(http::error::bad_method).category();
    if (!is_parse_error || error == http::error::end_of_stream || error == http::error::partial_message) return close();
    const auto abort_with = [this](unsigned status, const Error& cause) {
      abort_request(make_problem_response(status, cause, false));
    };
    if (error == http::error::body_limit) {
      abort_with(413, {"body_too_large", fmt::format("the body exceeds {} bytes", context_.limits.body_size_max)});
    } else if (error == http::error::header_limit) {
      abort_with(431, {"header_too_large", fmt::format("the header exceeds {} bytes", header_size_max)});
    } else {
      abort_with(400, {"request_malformed", fmt::format("the HTTP request is malformed: {}", error.message())});
    }
  }

  /// Answers a request that is not read to its end, and closes the connection.
  void abort_request(HttpResponse response) {
    parser_.reset();
    is_keep_alive_ = false;
    is_head_request_ = false;
    write_response(std::move(response));
  }

  Result<HttpRequest> convert_header() const {
    const auto& message = parser_->get();
    auto request = parse_request_target(message.target());
    PROOFLEDGER_RETURN_IF_ERROR(request);
    request->method = message.method() == http::verb::head ? "GET" : std::string(message.method_string());
    for (const auto& field : message) {
      std::string name(field.name_string());
      boost::to_lower(name, std::locale::classic());
      const auto [header, is_new] = request->headers.try_emplace(std::move(name));
      header->second.append(is_new ? "" : ",").append(field.value());
    }
    request->is_tls = tls_stream_.has_value();
    request->is_loopback = is_loopback_;
    request->is_http_1_0 = message.version() == 10;
    return request;
  }

  void handle_request() {
    if (get_field_size() > header_size_max) return handle_read_error(http::error::header_limit);
    auto& message = parser_->get();
    // An HTTP/1.0 client gets one response for each connection.
    is_keep_alive_ = message.version() == 11 && message.keep_alive();
    is_head_request_ = message.method() == http::verb::head;
    auto request = convert_header();
    if (!request) return write_response(make_problem_response(400, request.error(), false));
    request->body = std::move(message.body());
    report_activity();
    ++step_;
    request_stop_source_ = std::stop_source();
    monitor_request(std::chrono::steady_clock::now() + context_.limits.handler_timeout);
    auto send_response = bind_to_step<HttpResponse>([this, owner = get_quota_owner(*request)](HttpResponse response) {
      write_response_within_quota(owner, std::move(response));
    });
    HttpResponder responder = CancellableResponder{std::move(send_response), request_stop_source_.get_token()};
    auto on_authenticated = is_authenticated_ ? nullptr : bind_to_step<bool>([this](bool) { report_authentication(); });
    dispatch_request(
        std::move(*request), [&context = context_, responder = std::move(responder),
                              on_authenticated = std::move(on_authenticated)](const HttpRequest& received) {
          const auto& find_refusal = context.security.check_header;
          if (on_authenticated && !(find_refusal && find_refusal(received))) on_authenticated(true);
          if (context.handler(received, responder)) return;
          const Error error{"path_unknown", fmt::format("there is no endpoint {} {}", received.method, received.path)};
          responder(make_problem_response(404, error, false));
        });
  }

  /// Cancels the dispatched request when its client disconnects, or at `deadline`, when it also responds with 504.
  void monitor_request(std::chrono::steady_clock::time_point deadline) {
    const auto remaining_time = std::chrono::ceil<Duration>(deadline - std::chrono::steady_clock::now());
    start_timer(std::min(remaining_time, disconnection_check_interval), [this, deadline] {
      const bool is_timed_out = std::chrono::steady_clock::now() >= deadline;
      if (is_timed_out || has_peer_closed()) request_stop_source_.request_stop();
      if (!is_timed_out) return monitor_request(deadline);
      write_response(make_problem_response(504, {"timeout", "the node did not complete the request in time"}, true));
    });
  }

  /// Unlike a read, POLLRDHUP also detects a FIN behind unread input, such as a TLS close_notify.
  bool has_peer_closed() {
    pollfd descriptor{.fd = socket_.native_handle(), .events = POLLRDHUP, .revents = 0};
    return ::poll(&descriptor, 1, 0) > 0;
  }

  void report_authentication() {
    if (!std::exchange(is_authenticated_, true)) events_.on_authenticated();
  }

  void report_activity() {
    const auto now = std::chrono::steady_clock::now();
    if (now < next_report_time_) return;
    next_report_time_ = now + activity_report_interval;
    events_.on_active();
  }

  /// Returns a thread-safe function that calls `handler` on the session's thread, unless the current step has ended.
  template <typename Value, typename Handler>
  std::function<void(Value)> bind_to_step(Handler handler) {
    return [&loop = loop_, weak_session = weak_from_this(), step = step_, handler = std::move(handler)](Value value) {
      loop.post([weak_session, step, handler, value = std::move(value)]() mutable {
        const auto session = weak_session.lock();
        if (session && session->step_ == step && session->socket_.is_open()) handler(std::move(value));
      });
    };
  }

  void write_response_within_quota(const std::string& owner, HttpResponse response) {
    reservation_.emplace(context_.response_quota, owner);
    if (response.body.size() > small_body_size_max && !reservation_->reserve(response.body.size())) {
      response = make_problem_response(429, {"overloaded", "too many large responses are unread"}, true);
    }
    write_response(std::move(response));
  }

  void write_response(HttpResponse response) {
    response_ = {};
    response_.result(response.status);
    response_.set(http::field::content_type, response.content_type);
    response_.set(http::field::cache_control, "no-store");
    response_.set("X-Content-Type-Options", "nosniff");
    for (const auto& [name, value] : response.headers) response_.set(name, value);
    response_.keep_alive(is_keep_alive_);
    response_.content_length(response.body.size());
    if (!is_head_request_) response_.body() = std::move(response.body);
    set_timeout(context_.limits.io_timeout, [this] { close(); });
    use_stream([this](auto& stream) {
      http::async_write(stream, response_, [this, self = shared_from_this()](SystemErrorCode error, size_t) {
        // Assigning a short string would keep the body's capacity.
        std::string().swap(response_.body());
        reservation_.reset();
        if (error || !socket_.is_open()) return close();
        is_keep_alive_ ? read_header() : begin_close();
      });
    });
  }

  // Closing with unread input would reset the connection, which can discard the response.
  void begin_close() {
    set_timeout(close_timeout, [this] { close(); });
    if (!tls_stream_) return close_output();
    // This sends close_notify without waiting for the peer's.
    SSL_set_shutdown(tls_stream_->native_handle(), SSL_RECEIVED_SHUTDOWN);
    tls_stream_->async_shutdown([this, self = shared_from_this()](SystemErrorCode) { close_output(); });
  }

  void close_output() {
    SystemErrorCode ignored;
    std::ignore = socket_.shutdown(TcpSocket::shutdown_send, ignored);
    buffer_.clear();
    discard_input();
  }

  void discard_input() {
    socket_.async_read_some(
        buffer_.prepare(read_buffer_size_max),
        [this, self = shared_from_this()](SystemErrorCode error, size_t) { error ? close() : discard_input(); });
  }

  EventLoop& loop_;
  TcpSocket socket_;
  const std::string source_;
  std::optional<boost::beast::ssl_stream<TcpSocket&>> tls_stream_;
  asio::steady_timer timer_;
  HttpServerContext& context_;
  const Events events_;
  boost::beast::flat_buffer buffer_{read_buffer_size_max};
  std::optional<http::request_parser<http::string_body>> parser_;
  /// Owned here, so that the limit on connections bounds the requests that await the dispatcher.
  std::shared_ptr<HttpRequest> dispatched_request_;
  std::stop_source request_stop_source_{std::nostopstate};
  http::response<http::string_body> response_;
  /// Counts reads, handler calls and writes, so that a late timer or responder has no effect on a later one.
  uint64_t step_ = 0;
  /// For a large body, and then for the response.
  std::optional<MemoryReservation> reservation_;
  std::chrono::steady_clock::time_point next_report_time_;
  uint8_t first_byte_ = 0;
  bool is_loopback_ = false;
  bool is_authenticated_ = false;
  bool is_header_checked_ = false;
  bool is_continue_sent_ = false;
  bool is_keep_alive_ = false;
  bool is_head_request_ = false;
};

}  // namespace

std::shared_ptr<HttpSession> HttpSession::create(EventLoop& loop, TcpSocket socket, std::string source,
                                                 HttpServerContext& context, Events events) {
  return std::make_shared<BeastHttpSession>(loop, std::move(socket), std::move(source), context, std::move(events));
}

}  // namespace proofledger
