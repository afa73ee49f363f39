#include "cli/url_options.hpp"

#include <openssl/x509.h>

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

std::vector<CertificateFailure> list_certificate_failures(const std::vector<std::string>& urls) {
  std::vector<Result<HttpResponse>> responses(urls.size());
  run_in_parallel(urls.size(), query_thread_count, [&](size_t index) {
    if (urls[index].starts_with("https://")) responses[index] = fetch_url(urls[index] + "/healthz", request_timeout);
  });
  std::vector<CertificateFailure> failures;
  for (size_t index = 0; index < urls.size(); ++index) {
    if (responses[index] || responses[index].error().code != "certificate_untrusted") continue;
    Error error = responses[index].error();
    const bool is_expired = error.message.ends_with(X509_verify_cert_error_string(X509_V_ERR_CERT_HAS_EXPIRED));
    error.message += is_expired ? "; renew it" : "; check the host name and --ca-file";
    failures.push_back({urls[index], std::move(error), is_expired});
  }
  return failures;
}

}  // namespace

void add_ca_file_option(CLI::App& command, ConnectionOptions& options) {
  command
      .add_option("--ca-file", options.ca_file,
                  "Authorities of https:// URLs (default: the cluster's ca.pem, or those of the system)")
      ->type_name("FILE");
}

Result<ProbedUrls> probe_node_urls(const ConnectionOptions& options, std::string_view option_name,
                                   std::vector<std::string> urls) {
  if (urls.empty()) return ProbedUrls();
  for (std::string& url : urls) {
    if (!url.starts_with("http://") && !url.starts_with("https://")) {
      return make_error(usage_error_code, "{} has \"{}\", expected http://HOST:PORT or https://HOST:PORT", option_name,
                        url);
    }
    if (url.ends_with('/')) url.pop_back();
  }
  PROOFLEDGER_RETURN_IF_ERROR(load_authorities(options));
  return ProbedUrls{urls, list_certificate_failures(urls)};
}

Result<std::vector<std::string>> prepare_node_urls(const ConnectionOptions& options, std::string_view option_name,
                                                   std::vector<std::string> urls) {
  const auto probed = probe_node_urls(options, option_name, std::move(urls));
  PROOFLEDGER_RETURN_IF_ERROR(probed);
  if (!probed->certificate_failures.empty()) return tl::unexpected(probed->certificate_failures.front().error);
  return probed->urls;
}

}  // namespace proofledger
