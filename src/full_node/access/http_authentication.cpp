#include "access/http_authentication.hpp"

#include <boost/algorithm/string/predicate.hpp>

#include "net/address.hpp"

namespace proofledger {
namespace {

constexpr std::string_view bearer_prefix = "Bearer ";

const std::string* find_header(const HttpRequest& request, const std::string& name) {
  const auto header = request.headers.find(name);
  return header == request.headers.end() ? nullptr : &header->second;
}

bool is_proxy_header(std::string_view name) {
  return name == "forwarded" || name == "via" || name == "x-real-ip" || name.starts_with("x-forwarded-");
}

/// Returns why a request that arrived on loopback may not come from a program or a page of this machine.
std::optional<std::string_view> find_remote_indication(const HttpRequest& request) {
  if (!request.is_loopback) return "it is not from a loopback address";
  // nginx, by default, adds no header and names the upstream address in Host, but it speaks HTTP/1.0.
  if (request.is_http_1_0) return "it uses HTTP/1.0, as a reverse proxy does";
  if (std::ranges::any_of(request.headers, [](const auto& header) { return is_proxy_header(header.first); })) {
    return "it passed through a proxy";
  }
  const std::string* host = find_header(request, "host");
  if (host == nullptr) return {};
  // After DNS rebinding, a foreign page has the same origin as the API, but under its own host name.
  if (!is_loopback_address(add_default_port(*host, 80))) return "its Host header does not name a loopback address";
  const std::string* origin = find_header(request, "origin");
  const std::string* site = find_header(request, "sec-fetch-site");
  if ((origin != nullptr && *origin != (request.is_tls ? "https://" : "http://") + *host) ||
      (site != nullptr && *site != "same-origin" && *site != "none")) {
    return "a page of another origin sent it";
  }
  return {};
}

}  // namespace

Result<GrantPtr> authenticate_http_request(const AccessPolicy& policy, const HttpRequest& request,
                                           uint64_t wall_time_ms) {
  if (!request.is_tls && !request.is_loopback) {
    return make_error("tls_required", "the client API requires https://; revoke any token that was sent without TLS");
  }
  if (const std::string* authorization = find_header(request, "authorization")) {
    if (!boost::istarts_with(*authorization, bearer_prefix)) {
      return make_error("unauthenticated", "the Authorization header does not have the scheme Bearer");
    }
    const std::string_view token = std::string_view(*authorization).substr(bearer_prefix.size());
    return policy.authenticate_token(token.substr(std::min(token.find_first_not_of(' '), token.size())), wall_time_ms);
  }
  auto grant = policy.authenticate_anonymous_client();
  PROOFLEDGER_RETURN_IF_ERROR(grant);
  if (const auto indication = find_remote_indication(request)) {
    return make_error("unauthenticated", "the request requires an API token, because {}", *indication);
  }
  return grant;
}

std::optional<unsigned> find_access_status(const ErrorCode& error_code) {
  if (error_code == "unauthenticated" || error_code == "token_not_received") return 401;
  if (error_code == "forbidden" || error_code == "tls_required") return 403;
  if (error_code == "quota_exceeded") return 429;
  return {};
}

HttpResponse make_access_problem(const Error& error) {
  return make_problem_response(find_access_status(error.code).value(), error, error.code == "token_not_received");
}

}  // namespace proofledger
