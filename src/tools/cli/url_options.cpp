#include "cli/url_options.hpp"

#include "base/parallel.hpp"
#include "deployment/cluster_layout.hpp"
#include "files/text_file.hpp"
#include "net/http_json.hpp"

namespace proofledger {
namespace {

constexpr Duration request_timeout = 3s;
constexpr unsigned query_thread_count = 64;

Status load_authorities(const ConnectionOptions& options) {
  std::filesystem::path path = options.ca_file;
  if (path.empty()) {
    path = ClusterLayout{options.cluster_directory}.get_ca_certificate_file();
    if (options.cluster_directory.empty() || !std::filesystem::exists(path)) return {};
  }
  return read_text_file(path).and_then(create_https_client_context).map(set_trusted_authorities);
}

Status check_certificates(const std::vector<std::string>& urls) {
  std::vector<Result<HttpResponse>> responses(urls.size());
  run_in_parallel(urls.size(), query_thread_count, [&](size_t index) {
    if (urls[index].starts_with("https://")) responses[index] = fetch_url(urls[index] + "/healthz", request_timeout);
  });
  for (const auto& response : responses) {
    if (response || response.error().code != "certificate_untrusted") continue;
    return make_error(response.error().code, "{}; check the host name and --ca-file", response.error().message);
  }
  return {};
}

}  // namespace

void add_ca_file_option(CLI::App& command, ConnectionOptions& options) {
  command
      .add_option("--ca-file", options.ca_file,
                  "Authorities of https:// URLs (default: the cluster's ca.pem, or those of the system)")
      ->type_name("FILE");
}

Result<std::vector<std::string>> prepare_node_urls(const ConnectionOptions& options, std::string_view option_name,
                                                   std::vector<std::string> urls) {
  if (urls.empty()) return urls;
  for (std::string& url : urls) {
    if (!url.starts_with("http://") && !url.starts_with("https://")) {
      return make_error(usage_error_code, "{} has \"{}\", expected http://HOST:PORT or https://HOST:PORT", option_name,
                        url);
    }
    if (url.ends_with('/')) url.pop_back();
  }
  PROOFLEDGER_RETURN_IF_ERROR(load_authorities(options));
  PROOFLEDGER_RETURN_IF_ERROR(check_certificates(urls));
  return urls;
}

}  // namespace proofledger
