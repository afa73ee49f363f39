#include "objects/s3_store.hpp"

#include <curl/curl.h>
#include <openssl/evp.h>

#include <atomic>
#include <mutex>
#include <thread>

#include "base/assert.hpp"
#include "base/hex.hpp"
#include "base/time.hpp"
#include "objects/s3_xml.hpp"
#include "objects/store_config.hpp"

namespace proofledger {
namespace {

constexpr Duration first_stall_timeout = 4s;
constexpr Duration stall_timeout_max = 16s;
/// libcurl counts a body as sent once socket buffers and proxies have it, and sees no progress while those drain.
constexpr curl_off_t drained_bytes_per_second_min = 32 << 10;
constexpr int stop_poll_interval_ms = 50;
constexpr Duration first_retry_delay = 100ms;

using Handle = std::unique_ptr<CURL, decltype([](CURL* handle) { curl_easy_cleanup(handle); })>;
using MultiHandle = std::unique_ptr<CURLM, decltype([](CURLM* handle) { curl_multi_cleanup(handle); })>;
using HeaderList = std::unique_ptr<curl_slist, decltype([](curl_slist* list) { curl_slist_free_all(list); })>;

enum class Method : uint8_t { get, head, put };

struct Request {
  Method method = Method::get;
  /// What follows the bucket in the URL. libcurl 7.88 signs it verbatim, so a query must be escaped and sorted by name.
  std::string target;
  ByteSpan body;
  std::optional<ByteRange> range;
};

struct Response {
  CURLcode result = CURLE_OK;
  long status = 0;
  Bytes body;

  bool is_too_large() const { return result == CURLE_WRITE_ERROR; }
  bool has_status(long expected_status) const { return result == CURLE_OK && status == expected_status; }
  bool is_transient_failure() const {
    if (result != CURLE_OK) return !is_too_large() && result != CURLE_ABORTED_BY_CALLBACK;
    // S3 reports a stalled upload with status 400.
    if (status == 400) return parse_s3_error_code(body) == "RequestTimeout";
    return status == 408 || status == 429 || status >= 500;
  }
};

/// `multi_handle` keeps the connection open between requests.
struct Connection {
  MultiHandle multi_handle{curl_multi_init()};
  Handle handle{curl_easy_init()};
};

/// Performs the request of `connection.handle`, until it ends, stalls for `stall_timeout`, or `stop_token` stops.
CURLcode run_transfer(const Connection& connection, Duration stall_timeout, const std::stop_token& stop_token) {
  CURLM* multi_handle = connection.multi_handle.get();
  CURL* handle = connection.handle.get();
  if (curl_multi_add_handle(multi_handle, handle) != CURLM_OK) return CURLE_FAILED_INIT;
  CURLcode result = CURLE_ABORTED_BY_CALLBACK;
  std::pair<curl_off_t, curl_off_t> previous_sizes;
  auto progress_time = std::chrono::steady_clock::now();
  while (!stop_token.stop_requested()) {
    int count = 0;
    if (curl_multi_perform(multi_handle, &count) != CURLM_OK || count == 0) {
      const CURLMsg* message = curl_multi_info_read(multi_handle, &count);
      result = message != nullptr ? message->data.result : CURLE_FAILED_INIT;
      break;
    }
    std::pair<curl_off_t, curl_off_t> sizes;
    curl_easy_getinfo(handle, CURLINFO_SIZE_UPLOAD_T, &sizes.first);
    curl_easy_getinfo(handle, CURLINFO_SIZE_DOWNLOAD_T, &sizes.second);
    const auto now = std::chrono::steady_clock::now();
    if (std::exchange(previous_sizes, sizes) != sizes) progress_time = now;
    if (now - progress_time > stall_timeout + (sizes.first / drained_bytes_per_second_min * 1s)) {
      result = CURLE_OPERATION_TIMEDOUT;
      break;
    }
    curl_multi_poll(multi_handle, nullptr, 0, stop_poll_interval_ms, nullptr);
  }
  curl_multi_remove_handle(multi_handle, handle);
  return result;
}

template <typename Value>
void set_option(const Handle& handle, CURLoption option, Value value) {
  const CURLcode result = curl_easy_setopt(handle.get(), option, value);
  PROOFLEDGER_ASSERT(result == CURLE_OK, "libcurl refuses option {}: {}", static_cast<int>(option),
                     curl_easy_strerror(result));
}

size_t append_to_body(const char* data, size_t /*element_size*/, size_t size, Bytes* body) {
  if (body->size() + size > object_size_max) return 0;
  body->insert(body->end(), data, data + size);
  return size;
}

Bytes compute_digest(const EVP_MD* algorithm, ByteSpan content) {
  Bytes digest(EVP_MD_get_size(algorithm));
  const int result = EVP_Digest(content.data(), content.size(), digest.data(), nullptr, algorithm, nullptr);
  PROOFLEDGER_ASSERT(result == 1, "OpenSSL cannot compute {}", EVP_MD_get0_name(algorithm));
  return digest;
}

HeaderList make_headers(const Request& request) {
  // libcurl 7.88 does not add this header, which S3 requires, but signs its value as the hash of the body.
  const std::string hash = "x-amz-content-sha256: " + format_hex(compute_digest(EVP_sha256(), request.body));
  HeaderList headers(curl_slist_append(nullptr, hash.c_str()));
  if (request.method != Method::put) return headers;
  // A bucket with Object Lock requires it.
  const Bytes md5 = compute_digest(EVP_md5(), request.body);
  std::array<uint8_t, 25> base64{};
  const int size = EVP_EncodeBlock(base64.data(), md5.data(), static_cast<int>(md5.size()));
  curl_slist_append(headers.get(), fmt::format("Content-MD5: {}", as_string_view(base64).substr(0, size)).c_str());
  curl_slist_append(headers.get(), "Content-Type: application/octet-stream");
  return headers;
}

std::string escape_query_value(const std::string& value) {
  const std::unique_ptr<char, decltype(&curl_free)> escaped(curl_easy_escape(nullptr, value.c_str(), 0), curl_free);
  return escaped ? escaped.get() : "";
}

class S3Store final : public ObjectStore {
 public:
  S3Store(StoreConfig config, S3Options options)
      : config_(std::move(config)),
        key_prefix_(config_.prefix.empty() ? "" : config_.prefix + "/"),
        options_(std::move(options)) {}

  const std::string& get_name() const override { return config_.name; }
  uint32_t get_failure_domain() const override { return config_.failure_domain; }
  bool is_reachable() const override { return is_reachable_; }

  Result<bool> has_object(const std::string& key) override {
    const Response response = send_request({Method::head, get_target(key)});
    if (response.has_status(200) || response.has_status(404)) return response.status == 200;
    return make_failure("look up", key, response);
  }

  Result<Bytes> read_object(const std::string& key, std::optional<ByteRange> range) override {
    Response response = send_request({Method::get, get_target(key), {}, range});
    const auto has_server_error = [&] { return response.result == CURLE_OK && response.status >= 500; };
    const bool is_store_working = options_.detects_lasting_errors && has_server_error() && list_objects(key);
    // An outage may have ended before the listing.
    if (is_store_working) response = send_request({Method::get, get_target(key), {}, range});
    // HTTP lets a server ignore the range, and send the whole object.
    if (range && response.has_status(200)) {
      const ByteSpan rest = ByteSpan(response.body).subspan(std::min<uint64_t>(range->offset, response.body.size()));
      const ByteSpan part = rest.first(std::min<uint64_t>(range->size, rest.size()));
      response.body = Bytes(part.begin(), part.end());
    }
    const bool has_content = response.has_status(200) || (range && response.has_status(206));
    if (has_content && (!range || response.body.size() == range->size)) return std::move(response.body);
    if (has_content || response.has_status(416) || response.is_too_large())
      return make_error("object_damaged", "{} in store {} has the wrong size", key, config_.name);
    if (response.has_status(404) && parse_s3_error_code(response.body) != "NoSuchBucket")
      return make_error("not_found", "store {} lacks {}", config_.name, key);
    tl::unexpected<Error> failure = make_failure("read", key, response);
    // S3 answers so for an archived object too.
    if (response.has_status(403) || (is_store_working && has_server_error() && list_objects(key)))
      return make_error("object_refused", "{}", failure.value().message);
    return failure;
  }

  Status write_object(const std::string& key, ByteSpan content) override {
    if (content.size() > object_size_max)
      return make_error("shipping_blocked", "{} has {} bytes, expected at most {}", key, content.size(),
                        object_size_max);
    const Response response = send_request({Method::put, get_target(key), content});
    if (response.has_status(200)) return {};
    return make_failure("write", key, response);
  }

  Result<std::vector<std::string>> list_objects_after(const std::string& prefix,
                                                      const std::string& previous_key) override {
    const std::string full_prefix = key_prefix_ + prefix;
    const std::string start_parameter =
        previous_key.empty() ? "" : "&start-after=" + escape_query_value(key_prefix_ + previous_key);
    std::vector<std::string> names;
    std::string token;
    do {
      const std::string token_parameter = token.empty() ? "" : "continuation-token=" + escape_query_value(token) + "&";
      const Response response =
          send_request({Method::get, fmt::format("?{}list-type=2&prefix={}{}", token_parameter,
                                                 escape_query_value(full_prefix), start_parameter)});
      const auto listing = parse_object_listing(response.body);
      if (!response.has_status(200) || !listing || (!token.empty() && listing->continuation_token == token))
        return make_failure("list", prefix, response);
      for (const std::string& key : listing->keys) {
        if (key.starts_with(full_prefix)) names.push_back(key.substr(full_prefix.size()));
      }
      token = listing->continuation_token;
    } while (!token.empty());
    return names;
  }

 private:
  std::string get_target(const std::string& key) const { return "/" + key_prefix_ + key; }

  tl::unexpected<Error> make_failure(std::string_view operation, const std::string& key,
                                     const Response& response) const {
    const std::string code = parse_s3_error_code(response.body);
    const std::string cause = response.result != CURLE_OK
                                  ? curl_easy_strerror(response.result)
                                  : fmt::format("HTTP status {}{}{}", response.status, code.empty() ? "" : ", ", code);
    return make_error("object_store_failed", "cannot {} {} in store {}: {}", operation, key, config_.name, cause);
  }

  Response send_request(const Request& request) {
    Duration stall_timeout = first_stall_timeout;
    Response response = perform_attempt(request, stall_timeout);
    for (unsigned count = 1; count < options_.attempt_count && response.is_transient_failure(); ++count) {
      if (response.result == CURLE_OPERATION_TIMEDOUT) {
        if (!options_.retries_timeouts) break;
        stall_timeout = std::min(2 * stall_timeout, stall_timeout_max);
      }
      std::this_thread::sleep_for(first_retry_delay * (1 << (count - 1)));
      response = perform_attempt(request, stall_timeout);
    }
    is_reachable_ = response.result == CURLE_OK || response.is_too_large();
    return response;
  }

  Response perform_attempt(const Request& request, Duration stall_timeout) {
    Connection connection = take_connection();
    const Handle& handle = connection.handle;
    const HeaderList headers = make_headers(request);
    Response response;
    set_option(handle, CURLOPT_URL, fmt::format("{}/{}{}", config_.endpoint, config_.bucket, request.target).c_str());
    set_option(handle, CURLOPT_HTTPHEADER, headers.get());
    set_option(handle, CURLOPT_WRITEFUNCTION, append_to_body);
    set_option(handle, CURLOPT_WRITEDATA, &response.body);
    if (request.method == Method::head) set_option(handle, CURLOPT_NOBODY, 1L);
    if (request.method == Method::put) {
      set_option(handle, CURLOPT_CUSTOMREQUEST, "PUT");
      set_option(handle, CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(request.body.size()));
      set_option(handle, CURLOPT_POSTFIELDS, request.body.data());
    }
    if (const auto& range = request.range)
      set_option(handle, CURLOPT_RANGE, fmt::format("{}-{}", range->offset, range->offset + range->size - 1).c_str());
    response.result = run_transfer(connection, stall_timeout, options_.stop_token);
    curl_easy_getinfo(handle.get(), CURLINFO_RESPONSE_CODE, &response.status);
    curl_easy_reset(handle.get());
    const std::lock_guard lock(mutex_);
    idle_connections_.push_back(std::move(connection));
    return response;
  }

  /// Its handle has the options that all requests share.
  Connection take_connection() {
    std::unique_lock lock(mutex_);
    if (idle_connections_.empty()) idle_connections_.emplace_back();
    Connection connection = std::move(idle_connections_.back());
    idle_connections_.pop_back();
    lock.unlock();
    const Handle& handle = connection.handle;
    set_option(handle, CURLOPT_AWS_SIGV4, fmt::format("aws:amz:{}:s3", config_.region).c_str());
    set_option(handle, CURLOPT_USERNAME, config_.access_key_id.c_str());
    set_option(handle, CURLOPT_PASSWORD, config_.secret_access_key.c_str());
    set_option(handle, CURLOPT_PROXY, "");
    set_option(handle, CURLOPT_NOSIGNAL, 1L);
    set_option(handle, CURLOPT_HTTP_VERSION, static_cast<long>(CURL_HTTP_VERSION_1_1));
    if (!config_.ca_certificate.empty()) {
      curl_blob certificate{config_.ca_certificate.data(), config_.ca_certificate.size(), CURL_BLOB_COPY};
      set_option(handle, CURLOPT_CAINFO_BLOB, &certificate);
      set_option(handle, CURLOPT_CAPATH, static_cast<const char*>(nullptr));
    }
    return connection;
  }

  StoreConfig config_;
  const std::string key_prefix_;
  const S3Options options_;
  std::atomic<bool> is_reachable_ = true;
  std::mutex mutex_;
  std::vector<Connection> idle_connections_;
};

}  // namespace

Result<ObjectStores> open_s3_stores(const std::filesystem::path& path, const S3Options& options) {
  static const CURLcode result = curl_global_init(CURL_GLOBAL_DEFAULT);
  if (result != CURLE_OK) return make_error("object_store_failed", "libcurl: {}", curl_easy_strerror(result));
  const auto configs = load_store_configs(path);
  PROOFLEDGER_RETURN_IF_ERROR(configs);
  ObjectStores stores;
  for (const StoreConfig& config : *configs) stores.push_back(std::make_shared<S3Store>(config, options));
  return stores;
}

}  // namespace proofledger
