#pragma once

#include "cli/connection_options.hpp"

namespace proofledger {

struct CertificateFailure {
  std::string url;
  Error error;
  bool is_expired = false;
};

struct ProbedUrls {
  std::vector<std::string> urls;
  std::vector<CertificateFailure> certificate_failures;
};

/// Adds --ca-file, for commands that take URLs of nodes.
void add_ca_file_option(CLI::App& command, ConnectionOptions& options);

/// Checks the value of `option_name`, and returns it without trailing slashes. Makes fetch_json_object() trust
/// --ca-file or the cluster's ca.pem. Fails with "certificate_untrusted" if a node answers with another certificate,
/// because it would otherwise be reported as down.
Result<std::vector<std::string>> prepare_node_urls(const ConnectionOptions& options, std::string_view option_name,
                                                   std::vector<std::string> urls);

/// Like prepare_node_urls(), but returns the failed verifications instead of failing.
Result<ProbedUrls> probe_node_urls(const ConnectionOptions& options, std::string_view option_name,
                                   std::vector<std::string> urls);

}  // namespace proofledger
