#include <ranges>
#include <set>
#include <thread>

#include "cli/commands.hpp"
#include "cli/integer_option.hpp"
#include "cli/url_options.hpp"
#include "deployment/cluster.hpp"
#include "diagnosis/diagnosis_json.hpp"
#include "net/http_json.hpp"

namespace proofledger {
namespace {

constexpr Duration poll_interval_min = 100ms;
constexpr Duration poll_interval_max = 500ms;

struct DiagnoseOptions {
  ConnectionOptions connection;
  std::vector<std::string> urls;
  uint32_t stall_seconds = default_stall_duration / 1s;
};

Result<std::vector<NodeReport>> fetch_cluster_reports(const Cluster& cluster) {
  std::vector<std::string> urls;
  for (const NodePlan& node : cluster.nodes) {
    const bool is_public_producer = node.host.has_public_http && node.id.role == NodeRole::producer;
    if (is_public_producer || cluster.is_local(node.host)) urls.push_back(node.get_url());
  }
  std::vector<NodeReport> reports = fetch_node_reports(urls);
  // Another cluster may have taken the ports of a stopped one.
  std::erase_if(reports, [&](const NodeReport& report) {
    return get_string_member(report.status, "chain_id") != cluster.chain_id;
  });
  return reports;
}

Finding make_certificate_finding(const CertificateFailure& failure) {
  if (!failure.is_expired) {
    return {"certificate_untrusted", fmt::format("A node was not examined: {}.", failure.error.message)};
  }
  return {"certificate_expiring",
          fmt::format(
              "The HTTPS certificate of {} has expired, so that node was not examined. Renew it, and restart the node.",
              failure.url)};
}

Result<Diagnosis> diagnose_urls(const DiagnoseOptions& options) {
  const auto probed = probe_node_urls(options.connection, "--urls", options.urls);
  PROOFLEDGER_RETURN_IF_ERROR(probed);
  const std::vector<NodeReport> reports = fetch_node_reports(probed->urls);
  std::set<std::string> chain_ids;
  for (const NodeReport& report : reports) {
    if (!report.status.empty()) chain_ids.insert(get_string_member(report.status, "chain_id"));
  }
  if (chain_ids.size() > 1) return make_error("chain_mismatch", "--urls names nodes of {} chains", chain_ids.size());
  Diagnosis diagnosis = diagnose_ledger(reports, options.stall_seconds * 1s);
  for (const CertificateFailure& failure : std::views::reverse(probed->certificate_failures)) {
    // If no node answers, the likely cause is a wrong --ca-file.
    if (chain_ids.empty() && !failure.is_expired) return tl::unexpected(failure.error);
    diagnosis.findings.insert(diagnosis.findings.begin(), make_certificate_finding(failure));
    if (diagnosis.state == "healthy") diagnosis.state = "degraded";
  }
  return diagnosis;
}

CommandOutput format_diagnosis(const Diagnosis& diagnosis) {
  std::string text = fmt::format("{}: {}\n", diagnosis.state, diagnosis.summary);
  for (const Finding& finding : diagnosis.findings) text += fmt::format("- {}\n", finding.message);
  return {.json = write_diagnosis_json(diagnosis), .text = text, .is_success = diagnosis.findings.empty()};
}

Result<Diagnosis> fetch_diagnosis(const DiagnoseOptions& options) {
  if (!options.urls.empty()) return diagnose_urls(options);
  const auto reports = load_cluster(options.connection.cluster_directory).and_then(fetch_cluster_reports);
  PROOFLEDGER_RETURN_IF_ERROR(reports);
  return diagnose_ledger(*reports, options.stall_seconds * 1s);
}

// A status describes the past, so "healthy" also needs the finality of a block that is ordered during this call.
Result<CommandOutput> run_diagnose(const DiagnoseOptions& options) {
  if (options.urls.empty() && options.connection.cluster_directory.empty()) {
    return make_error(usage_error_code, "either --cluster or --urls is required");
  }
  Result<Diagnosis> diagnosis = fetch_diagnosis(options);
  PROOFLEDGER_RETURN_IF_ERROR(diagnosis);
  const uint64_t new_height = diagnosis->executed_height + 1;
  // The next block may take one stall duration to be ordered, and one to be proven.
  const auto timeout = 2 * (options.stall_seconds * 1s);
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  for (Duration interval = poll_interval_min; diagnosis->findings.empty() && diagnosis->finalized_height < new_height;
       interval = std::min(2 * interval, poll_interval_max)) {
    if (std::chrono::steady_clock::now() >= deadline) {
      diagnosis->state = "degraded";
      diagnosis->findings.push_back(
          {"cause_unknown", fmt::format("Older blocks become final, but block {} has not within {} s. Check the load.",
                                        new_height, timeout / 1s)});
      break;
    }
    std::this_thread::sleep_for(interval);
    diagnosis = fetch_diagnosis(options);
    PROOFLEDGER_RETURN_IF_ERROR(diagnosis);
  }
  return format_diagnosis(*diagnosis);
}

}  // namespace

void add_diagnose_command(CommandLine& command_line) {
  const auto options = std::make_shared<DiagnoseOptions>();
  CLI::App& command = command_line.add_command(command_line.get_root(), "diagnose",
                                               "Explain why the ledger is stalled, or report that it is healthy",
                                               [options] { return run_diagnose(*options); });
  command.add_option("--cluster", options->connection.cluster_directory, "Cluster directory")->type_name("DIR");
  command.add_option("--urls", options->urls, "Comma-separated URLs of nodes, at least one a producer")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->type_name("URL");
  add_ca_file_option(command, options->connection);
  command.add_option("--stall-seconds", options->stall_seconds, "Time without a final block that counts as a stall")
      ->transform(make_decimal_range(1, 86400))
      ->capture_default_str();
}

}  // namespace proofledger
