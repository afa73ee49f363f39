#pragma once

#include <openssl/ssl.h>

#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>

#include "net/http.hpp"
#include "net/http_socket.hpp"

namespace proofledger {

struct HttpEndpoint {
  std::string host;
  asio::ip::tcp::endpoint address;
};

/// Resolves base URLs, and blocks meanwhile.
Result<std::vector<HttpEndpoint>> resolve_endpoints(std::span<const std::string> urls);

/// A client's connection, which has one request at a time, and can reconnect with its TLS ticket. It is used on the
/// thread of its loop, and destroyed after that loop has shut down.
class HttpConnection {
 public:
  HttpConnection(EventLoop& loop, const HttpCredentials& credentials, size_t index)
      : loop_(loop), credentials_(credentials), index_(index) {}
  virtual ~HttpConnection() = default;

  /// Opens the connection, and sends a GET request for `target`.
  void connect_to(const HttpEndpoint& endpoint, std::string_view target);
  // For these two, the previous response must be complete.
  void send_get(std::string_view target) { send_request("GET", target, ""); }
  void post_json(std::string_view target, std::string_view body) { send_request("POST", target, body); }
  /// Calls handle_close(), unless the connection is closed already.
  void close();
  bool is_session_resumed() const;

 protected:
  /// Gets what has arrived of the body, and may remove any of it.
  virtual void handle_response(unsigned status, std::string& body, bool is_complete) = 0;
  virtual void handle_close() = 0;

 private:
  void send_request(std::string_view method, std::string_view target, std::string_view body);
  /// Calls `step` when the socket is ready, unless it has been closed since.
  void wait_for_socket(TcpSocket::wait_type type, void (HttpConnection::*step)());
  void read_input();
  void flush_output();
  /// Returns false if the response is malformed or unexpected.
  bool parse_input();

  EventLoop& loop_;
  const HttpCredentials& credentials_;
  const size_t index_;
  const HttpEndpoint* endpoint_ = nullptr;
  std::optional<HttpSocket> socket_;
  std::shared_ptr<SSL_SESSION> ticket_;
  /// Identifies the socket.
  uint64_t close_count_ = 0;
  std::string input_;
  std::optional<boost::beast::http::response_parser<boost::beast::http::string_body>> parser_;
};

}  // namespace proofledger
