#include "bench/http_connection.hpp"

#include <boost/asio/ssl/context.hpp>

#include "net/address.hpp"

namespace proofledger {
namespace {

using asio::ip::tcp;

/// One source address has only about 28,000 ports for a destination.
constexpr size_t loopback_source_count = 16;

void bind_loopback_source(TcpSocket& socket, size_t index, SystemErrorCode& error) {
  // Otherwise bind() would choose a port that no other destination can share.
  const int is_enabled = 1;
  setsockopt(socket.native_handle(), IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, &is_enabled, sizeof(is_enabled));
  const asio::ip::address_v4 source(INADDR_LOOPBACK + (index % loopback_source_count));
  std::ignore = socket.bind({source, 0}, error);
}

Result<HttpEndpoint> resolve_endpoint(std::string_view url) {
  const auto authority = parse_host_and_port(url.substr(url.find("//") + 2));
  PROOFLEDGER_RETURN_IF_ERROR(authority);
  asio::io_context context;
  SystemErrorCode error;
  const auto results = tcp::resolver(context).resolve(authority->host, std::to_string(authority->port), error);
  if (error) return make_error("connect_failed", "cannot resolve {}: {}", url, error.message());
  return HttpEndpoint{authority->host, results.begin()->endpoint()};
}

}  // namespace

Result<std::vector<HttpEndpoint>> resolve_endpoints(std::span<const std::string> urls) {
  std::vector<HttpEndpoint> endpoints;
  for (const std::string& url : urls) {
    auto endpoint = resolve_endpoint(url);
    PROOFLEDGER_RETURN_IF_ERROR(endpoint);
    endpoints.push_back(std::move(*endpoint));
  }
  return endpoints;
}

void HttpConnection::connect_to(const HttpEndpoint& endpoint, std::string_view target) {
  endpoint_ = &endpoint;
  TcpSocket& socket = socket_.emplace(TcpSocket(loop_.get_context())).get_socket();
  SystemErrorCode error;
  const asio::ip::address address = endpoint.address.address();
  if (!socket.open(endpoint.address.protocol(), error) && address.is_v4() && address.is_loopback()) {
    bind_loopback_source(socket, index_, error);
  }
  if (error) return close();
  enable_socket_option<tcp::no_delay>(socket);
  socket.async_connect(endpoint.address,
                       [this, count = close_count_, target = std::string(target)](SystemErrorCode result) {
                         if (count != close_count_) return;
                         if (result) return close();
                         if (credentials_.https_context) {
                           socket_->start_client_tls(credentials_.https_context->native_handle());
                           SSL_set1_host(socket_->get_tls_handle(), endpoint_->host.c_str());
                           // The order of browsers and phones. A node uses the first that its own OpenSSL configuration
                           // permits.
                           SSL_set1_groups_list(socket_->get_tls_handle(), "X25519:P-256:P-384");
                           SSL_set_mode(socket_->get_tls_handle(), SSL_MODE_RELEASE_BUFFERS);
                           SSL_set_session(socket_->get_tls_handle(), ticket_.get());
                         }
                         send_request("GET", target, "");
                         if (socket_) read_input();
                       });
}

void HttpConnection::close() {
  if (!socket_) return;
  if (SSL* tls = socket_->get_tls_handle(); tls != nullptr && SSL_is_init_finished(tls) == 1) {
    // Without this, OpenSSL would invalidate the ticket.
    SSL_set_shutdown(tls, SSL_SENT_SHUTDOWN);
    ticket_.reset(SSL_get1_session(tls), SSL_SESSION_free);
  }
  ++close_count_;
  socket_.reset();
  input_.clear();
  handle_close();
}

bool HttpConnection::is_session_resumed() const {
  return socket_->get_tls_handle() != nullptr && SSL_session_reused(socket_->get_tls_handle()) == 1;
}

void HttpConnection::send_request(std::string_view method, std::string_view target, std::string_view body) {
  parser_.emplace();
  parser_->body_limit(UINT64_MAX);
  parser_->eager(true);
  std::string text = fmt::format("{} {} HTTP/1.1\r\nHost: {}\r\n", method, target, endpoint_->host);
  if (!credentials_.token.empty()) text += fmt::format("Authorization: Bearer {}\r\n", credentials_.token);
  if (!body.empty()) text += fmt::format("Content-Type: application/json\r\nContent-Length: {}\r\n", body.size());
  socket_->queue_output(std::move(text.append("\r\n").append(body)));
  flush_output();
}

void HttpConnection::wait_for_socket(TcpSocket::wait_type type, void (HttpConnection::*step)()) {
  socket_->get_socket().async_wait(type, [this, step, count = close_count_](SystemErrorCode) {
    if (count == close_count_) (this->*step)();
  });
}

void HttpConnection::read_input() {
  std::array<uint8_t, HttpSocket::read_size_max> buffer;
  const std::optional<ByteSpan> bytes = socket_->receive_bytes(buffer);
  const bool is_open = bytes && socket_->decode_bytes(*bytes, input_);
  if (!parse_input() || !is_open) return close();
  if (socket_ && socket_->get_unsent_size() > 0) flush_output();
  if (socket_) wait_for_socket(TcpSocket::wait_read, &HttpConnection::read_input);
}

void HttpConnection::flush_output() {
  const HttpSocket::FlushResult result = socket_->flush_output();
  if (result == HttpSocket::FlushResult::failed) close();
  if (result == HttpSocket::FlushResult::blocked) wait_for_socket(TcpSocket::wait_write, &HttpConnection::flush_output);
}

bool HttpConnection::parse_input() {
  if (input_.empty()) return true;
  if (!parser_) return false;
  SystemErrorCode error;
  input_.erase(0, parser_->put(asio::buffer(input_), error));
  input_.shrink_to_fit();
  if (error && error != boost::beast::http::error::need_more) return false;
  if (!parser_->is_header_done()) return true;
  const unsigned status = parser_->get().result_int();
  if (!parser_->is_done()) {
    handle_response(status, parser_->get().body(), /*is_complete=*/false);
    return true;
  }
  std::string body = std::move(parser_->get().body());
  parser_.reset();
  handle_response(status, body, /*is_complete=*/true);
  return true;
}

}  // namespace proofledger
