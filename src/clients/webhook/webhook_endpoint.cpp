#include "webhook/webhook_endpoint.hpp"

#include <curl/curl.h>

#include "base/assert.hpp"
#include "client/signing.hpp"
#include "net/address.hpp"
#include "webhook/webhook_secret.hpp"

namespace proofledger {
namespace {

constexpr curl_off_t retry_after_seconds_max = 3600;

template <typename Value>
void set_option(CURL* handle, CURLoption option, Value value) {
  const CURLcode result = curl_easy_setopt(handle, option, value);
  PROOFLEDGER_ASSERT(result == CURLE_OK, "libcurl refuses option {}: {}", static_cast<int>(option),
                     curl_easy_strerror(result));
}

/// Returns the empty text for an invalid URL. It uses the parser that later connects.
std::string get_url_part(const std::string& url, CURLUPart part) {
  const std::unique_ptr<CURLU, decltype(&curl_url_cleanup)> parsed(curl_url(), curl_url_cleanup);
  char* text = nullptr;
  if (curl_url_set(parsed.get(), CURLUPART_URL, url.c_str(), 0) == CURLUE_OK)
    curl_url_get(parsed.get(), part, &text, 0);
  const std::unique_ptr<char, decltype(&curl_free)> owner(text, curl_free);
  return text == nullptr ? "" : text;
}

size_t discard_body(char* /*data*/, size_t size, size_t count, void* /*context*/) {
  return size * count;
}

}  // namespace

WebhookEndpoint::WebhookEndpoint(WebhookEndpointOptions options)
    : options_(std::move(options)), handle_(curl_easy_init(), curl_easy_cleanup) {}

Result<WebhookEndpoint> WebhookEndpoint::create(WebhookEndpointOptions options) {
  const std::string scheme = get_url_part(options.url, CURLUPART_SCHEME);
  if (scheme != "https" && scheme != "http") return make_error("usage_invalid", "--url is no https:// or http:// URL");
  const std::string host = get_url_part(options.url, CURLUPART_HOST);
  const bool is_loopback = is_loopback_address(add_default_port(host, 80));
  if (scheme == "http" && !is_loopback && !options.allows_plain_http) {
    return make_error("usage_invalid",
                      "--url would send payment data to {} unencrypted; use https://, or give --allow-http", host);
  }
  WebhookEndpoint endpoint(std::move(options));
  CURL* handle = endpoint.handle_.get();
  set_option(handle, CURLOPT_URL, endpoint.options_.url.c_str());
  set_option(handle, CURLOPT_NOSIGNAL, 1L);
  set_option(handle, CURLOPT_TIMEOUT_MS, static_cast<long>(endpoint.options_.request_timeout / 1ms));
  set_option(handle, CURLOPT_USERAGENT, "proofledger");
  set_option(handle, CURLOPT_WRITEFUNCTION, discard_body);
  // A proxy of the environment would otherwise get the plain text.
  if (is_loopback) set_option(handle, CURLOPT_PROXY, "");
  if (!endpoint.options_.ca_file.empty()) {
    set_option(handle, CURLOPT_CAINFO, endpoint.options_.ca_file.c_str());
    set_option(handle, CURLOPT_CAPATH, static_cast<const char*>(nullptr));
  }
  return endpoint;
}

std::optional<DeliveryFailure> WebhookEndpoint::post_message(std::string_view message_id, const std::string& body) {
  const uint64_t time_seconds = get_unix_time_ms() / 1000;
  // The empty Expect saves a round trip before a large body.
  const std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)> headers(curl_slist_append(nullptr, "Expect:"),
                                                                            curl_slist_free_all);
  for (const std::string& header :
       {std::string("Content-Type: application/json"), fmt::format("webhook-id: {}", message_id),
        fmt::format("webhook-timestamp: {}", time_seconds),
        "webhook-signature: " + sign_webhook(options_.secrets, message_id, time_seconds, body)}) {
    curl_slist_append(headers.get(), header.c_str());
  }
  CURL* handle = handle_.get();
  set_option(handle, CURLOPT_HTTPHEADER, headers.get());
  set_option(handle, CURLOPT_POSTFIELDS, body.c_str());
  set_option(handle, CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(body.size()));
  const CURLcode result = curl_easy_perform(handle);
  long status = 0;
  curl_off_t retry_after_seconds = 0;
  curl_easy_getinfo(handle, CURLINFO_RESPONSE_CODE, &status);
  curl_easy_getinfo(handle, CURLINFO_RETRY_AFTER, &retry_after_seconds);
  // A final status counts whatever happens to the body of its response.
  if (status < 200) return DeliveryFailure{curl_easy_strerror(result)};
  if (status / 100 == 2) return std::nullopt;
  return DeliveryFailure{fmt::format("HTTP status {}", status),
                         std::clamp<curl_off_t>(retry_after_seconds, 0, retry_after_seconds_max) * 1s, status == 410};
}

}  // namespace proofledger
