#include <fmt/format.h>

#include <boost/json/parse.hpp>
#include <thread>

#include "base/parallel.hpp"
#include "diagnosis/report_fields.hpp"
#include "net/http_json.hpp"

namespace proofledger {
namespace {

constexpr Duration request_timeout = 3s;
constexpr unsigned query_thread_count = 64;
constexpr unsigned report_attempt_count_max = 3;
constexpr unsigned request_attempt_count_max = 4;
constexpr Duration retry_interval = 250ms;

/// Returns the body of the node's answer, which is empty if the node reports a problem and `allows_problem`. Without an
/// answer, such as behind a proxy's rate limit, it sets report.failed_path.
boost::json::object fetch_report_part(const std::string& url, const std::string& path, bool allows_problem,
                                      NodeReport& report) {
  const auto deadline = std::chrono::steady_clock::now() + request_timeout;
  for (unsigned attempt = 1;; ++attempt) {
    const HttpResponse response = fetch_url(url + path, request_timeout).value_or(HttpResponse{});
    std::error_code error;
    if (boost::json::value body = boost::json::parse(response.body, error); body.is_object()) {
      if (response.status == 200) return std::move(body.get_object());
      if (allows_problem && response.status != 429 && body.get_object().contains("code")) return {};
    }
    if (attempt == request_attempt_count_max || std::chrono::steady_clock::now() >= deadline) break;
    std::this_thread::sleep_for(retry_interval);
  }
  report.failed_path = path;
  return {};
}

/// Returns true if stake_online and the stake of the absent members add up to stake_total.
bool has_consistent_stake(const NodeReport& report) {
  uint64_t stake = get_number(report, "stake_online");
  for (const auto& member : report.absent_members)
    stake += find_number_member(report.absent_members, member.key()).value_or(0);
  return stake == get_number(report, "stake_total");
}

/// A producer's report takes two requests, which are repeated if its voters changed between them.
NodeReport fetch_node_report(const std::string& url) {
  NodeReport report;
  for (unsigned attempt = 0; attempt < report_attempt_count_max; ++attempt) {
    report = {.status = fetch_json_object(url + "/v1/status", request_timeout)};
    if (get_string_member(report.status, "role") != "producer") break;
    report.absent_members = fetch_report_part(url, "/v1/absent-members", /*allows_problem=*/false, report);
    if (!report.failed_path.empty() || has_consistent_stake(report)) break;
  }
  return report;
}

/// Adds empty entries to header_hashes: for each node's last height, at that node and at one that is to be compared.
void select_compared_heights(std::span<NodeReport> reports) {
  std::map<uint64_t, NodeReport*> references;
  for (NodeReport& report : reports) {
    const uint64_t height = get_number(report, "last_header_height");
    if (height == 0) continue;
    report.header_hashes.try_emplace(height);
    references.try_emplace(height, &report);
  }
  const auto get_priority = [](const NodeReport& report) {
    return std::pair(report.status.contains("holder_count"), get_number(report, "last_header_height"));
  };
  for (auto& [height, reference] : references) {
    for (NodeReport& report : reports) {
      const bool has_header = get_number(report, "is_member") != 0 && get_number(report, "pruned_height") < height &&
                              get_number(report, "last_header_height") > height;
      const bool is_reference_ahead = get_number(*reference, "last_header_height") > height;
      if (has_header && (!is_reference_ahead || get_priority(report) > get_priority(*reference))) reference = &report;
    }
    reference->header_hashes.try_emplace(height);
  }
}

void fetch_header_hashes(const std::string& url, NodeReport& report) {
  for (auto& [height, hash] : report.header_hashes) {
    if (!report.failed_path.empty()) break;
    const std::string path = fmt::format("/v1/blocks/{}?allow_stale=true", height);
    hash = get_string_member(fetch_report_part(url, path, /*allows_problem=*/true, report), "header_hash");
  }
  std::erase_if(report.header_hashes, [](const auto& entry) { return entry.second.empty(); });
}

}  // namespace

std::vector<NodeReport> fetch_node_reports(std::span<const std::string> urls) {
  std::vector<NodeReport> reports(urls.size());
  run_in_parallel(urls.size(), query_thread_count,
                  [&](size_t index) { reports[index] = fetch_node_report(urls[index]); });
  select_compared_heights(reports);
  run_in_parallel(urls.size(), query_thread_count,
                  [&](size_t index) { fetch_header_hashes(urls[index], reports[index]); });
  return reports;
}

}  // namespace proofledger
