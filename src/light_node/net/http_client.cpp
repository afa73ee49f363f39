#include <boost/asio/ssl/host_name_verification.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/http/string_body.hpp>
#include <boost/beast/http/write.hpp>
#include <boost/beast/ssl/ssl_stream.hpp>

#include "base/assert.hpp"
#include "net/address.hpp"
#include "net/dialler.hpp"
#include "net/http.hpp"

namespace proofledger {
namespace {

namespace http = boost::beast::http;

constexpr size_t response_size_max = size_t{256} << 20;

/// One request and its response on a connection of their own.
class HttpExchange {
 public:
  /// A null `https_context` selects plain HTTP.
  HttpExchange(http::request<http::string_body> request, HttpsContext https_context)
      : request_(std::move(request)), https_context_(std::move(https_context)) {
    parser_.body_limit(response_size_max);
    parser_.skip(request_.method() == http::verb::head);
  }

  Result<HttpResponse> run(const std::string& address, Duration timeout) {
    result_ = make_error("timeout", "no response within {} ms", timeout / 1ms);
    const auto dialler = std::make_shared<Dialler>(context_);
    dialler->dial(address, [&](Result<TcpSocket> socket) {
      if (!socket) {
        result_ = tl::unexpected(socket.error());
        return;
      }
      socket_ = std::move(*socket);
      https_context_ ? start_handshake(parse_host_and_port(address).value().host) : write_request(socket_);
    });
    context_.run_for(timeout);
    return std::move(result_);
  }

 private:
  void start_handshake(const std::string& host) {
    tls_stream_.emplace(socket_, *https_context_);
    tls_stream_->set_verify_callback([this, host](bool is_preverified, asio::ssl::verify_context& context) {
      certificate_depth_ = X509_STORE_CTX_get_error_depth(context.native_handle());
      return asio::ssl::host_name_verification(host)(is_preverified, context);
    });
    SystemErrorCode address_error;
    asio::ip::make_address(host, address_error);
    // A reverse proxy selects its certificate by this name, which must not be an IP address.
    if (address_error) SSL_set_tlsext_host_name(tls_stream_->native_handle(), host.c_str());
    tls_stream_->async_handshake(asio::ssl::stream_base::client,
                                 [this](SystemErrorCode error) { finish_handshake(error); });
  }

  void finish_handshake(SystemErrorCode error) {
    if (!error) return write_request(*tls_stream_);
    finish(error);
    const auto verify_result = SSL_get_verify_result(tls_stream_->native_handle());
    if (verify_result == X509_V_OK) return;
    result_ =
        make_error("certificate_untrusted", "{}: {}{}", error.message(), X509_verify_cert_error_string(verify_result),
                   certificate_depth_ == 0 ? "" : " (the certificate of an authority, not of the node)");
  }

  // A server can answer before it has read the whole request, so a failed write is followed by the read too.
  template <typename Stream>
  void write_request(Stream& stream) {
    http::async_write(stream, request_, [this, &stream](SystemErrorCode, size_t) {
      http::async_read(stream, buffer_, parser_, [this](SystemErrorCode error, size_t) { finish(error); });
    });
  }

  void finish(SystemErrorCode error) {
    if (error) {
      result_ = make_error("http_failed", "{}", error.message());
      return;
    }
    auto response = parser_.release();
    result_ = HttpResponse{response.result_int(), response[http::field::content_type], std::move(response.body())};
  }

  http::request<http::string_body> request_;
  HttpsContext https_context_;
  boost::beast::flat_buffer buffer_{response_size_max};
  http::response_parser<http::string_body> parser_;
  Result<HttpResponse> result_;
  /// The chain depth of the last certificate examined; 0 is the certificate of the server.
  int certificate_depth_ = 0;
  /// Its pending operations refer to the members above.
  asio::io_context context_{1};
  TcpSocket socket_{context_};
  std::optional<boost::beast::ssl_stream<TcpSocket&>> tls_stream_;
};

}  // namespace

Result<HttpResponse> send_http_request(std::string_view method, std::string_view url, std::string_view body,
                                       Duration timeout, const HttpCredentials& credentials) {
  const bool uses_tls = credentials.https_context != nullptr;
  const std::string_view scheme = uses_tls ? "https://" : "http://";
  if (!url.starts_with(scheme)) return make_error("url_invalid", "URL \"{}\" does not start with {}", url, scheme);
  PROOFLEDGER_ASSERT(uses_tls || credentials.token.empty(), "a token requires https_context");
  const size_t target_offset = std::min(url.find('/', scheme.size()), url.size());
  const std::string authority(url.substr(scheme.size(), target_offset - scheme.size()));

  http::request<http::string_body> request;
  request.method_string(method);
  request.target(target_offset < url.size() ? url.substr(target_offset) : "/");
  request.set(http::field::host, authority);
  request.keep_alive(false);
  if (!credentials.token.empty()) request.set(http::field::authorization, "Bearer " + credentials.token);
  if (!body.empty()) request.set(http::field::content_type, "application/json");
  request.body() = body;
  request.prepare_payload();
  return HttpExchange(std::move(request), credentials.https_context)
      .run(add_default_port(authority, uses_tls ? 443 : 80), timeout)
      .map_error(
          [&](const Error& error) { return Error{error.code, fmt::format("{} {}: {}", method, url, error.message)}; });
}

}  // namespace proofledger
