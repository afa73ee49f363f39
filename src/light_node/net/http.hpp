#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>

#include "base/result.hpp"
#include "base/time.hpp"
#include "net/https_context.hpp"

namespace proofledger {

struct HttpRequest {
  std::string method;
  /// Without the query string.
  std::string path;
  std::map<std::string, std::string> query;
  std::string body;
  /// By lower-case name. The values of a repeated header are joined with commas.
  std::map<std::string, std::string> headers;
  bool is_tls = false;
  /// False if the peer of the connection has an address other than a loopback address.
  bool is_loopback = true;
  bool is_http_1_0 = false;
};

/// Returns the same text for all requests with one bearer token, and for all without one.
std::string get_quota_owner(const HttpRequest& request);

struct HttpResponse {
  unsigned status = 200;
  std::string content_type = "application/json";
  std::string body;
  /// In addition to Content-Type, Content-Length and Connection.
  std::map<std::string, std::string> headers;
  /// If set, `body` is a part of a longer one, and the responder takes the next part once this has run on the handler's
  /// thread. A part without it is the last, and may come at any time. Only the first part's status and headers count.
  /// Any thread may destroy it.
  std::function<void()> on_sent;
};

struct HttpLimits {
  size_t body_size_max = size_t{1} << 20;
  /// For the received parts of the large bodies of all requests without a response. One more gets 429.
  size_t buffered_body_size_max = size_t{256} << 20;
  /// Likewise for large responses that their clients have not read. One token gets at most half of either.
  size_t buffered_response_size_max = size_t{256} << 20;
  /// See HttpConnectionTable.
  size_t connection_count_max = 81'920;
  /// Limits each of: the idle time before a request, the request from its first byte, and sending a response.
  Duration io_timeout = 30s;
  /// A request that its handler has not completed by then gets 504. It also limits the time between two parts.
  Duration handler_timeout = 120s;
};

struct HttpSecurity {
  /// Null to serve only plain HTTP.
  HttpsContext https_context;
  /// Optional. Runs like the handler, before a large body is read, and returns a response to refuse the request.
  std::function<std::optional<HttpResponse>(const HttpRequest&)> check_header;
};

/// Completes a request. Call it once, or once for each part, from any thread, before the Host is destroyed.
using HttpResponder = std::function<void(HttpResponse)>;
/// Returns false, without using the responder, if the request's path is not one of this handler's.
using HttpHandler = std::function<bool(const HttpRequest&, const HttpResponder&)>;

/// Returns RFC 9457 problem details with the extension members "code" and "retryable".
HttpResponse make_problem_response(unsigned status, const Error& error, bool is_retryable);

struct HttpCredentials {
  /// From create_https_client_context(). With it a URL must begin with https://, and otherwise with http://.
  HttpsContext https_context;
  /// Sent as a bearer token unless it is empty. Requires https_context.
  std::string token;
};

/// Sends one request to a URL such as "http://127.0.0.1:8000/v1/status", and blocks until the response or `timeout`.
Result<HttpResponse> send_http_request(std::string_view method, std::string_view url, std::string_view body,
                                       Duration timeout, const HttpCredentials& credentials = {});

}  // namespace proofledger
