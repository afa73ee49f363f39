#include "net/http_json.hpp"

#include <boost/json/parse.hpp>
#include <mutex>

namespace proofledger {
namespace {

/// Returns the process's context, after storing `replacement` unless that is null.
HttpsContext update_trusted_authorities(HttpsContext replacement) {
  static std::mutex mutex;
  static HttpsContext context;
  const std::scoped_lock lock(mutex);
  if (replacement) context = std::move(replacement);
  if (!context) context = create_system_https_client_context();
  return context;
}

HttpCredentials make_credentials(std::string_view url) {
  return {.https_context = url.starts_with("https://") ? update_trusted_authorities({}) : nullptr};
}

}  // namespace

void set_trusted_authorities(HttpsContext context) {
  update_trusted_authorities(std::move(context));
}

Result<HttpResponse> fetch_url(std::string_view url, Duration timeout) {
  return send_http_request("GET", url, "", timeout, make_credentials(url));
}

Result<HttpResponse> post_url(std::string_view url, std::string_view body, Duration timeout) {
  return send_http_request("POST", url, body, timeout, make_credentials(url));
}

boost::json::object fetch_json_object(std::string_view url, Duration timeout) {
  const auto response = fetch_url(url, timeout);
  if (!response || response->status != 200) return {};
  std::error_code error;
  boost::json::value body = boost::json::parse(response->body, error);
  return body.is_object() ? std::move(body.get_object()) : boost::json::object();
}

std::string get_string_member(const boost::json::object& object, std::string_view name) {
  const boost::json::value* member = object.if_contains(name);
  return member != nullptr && member->is_string() ? member->get_string().c_str() : "";
}

std::optional<uint64_t> find_number_member(const boost::json::object& object, std::string_view name) {
  const boost::json::value* member = object.if_contains(name);
  if (member == nullptr) return std::nullopt;
  std::error_code error;
  const auto number = member->to_number<uint64_t>(error);
  return error ? std::nullopt : std::optional(number);
}

}  // namespace proofledger
