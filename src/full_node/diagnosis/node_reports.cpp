#include <fmt/format.h>

#include "base/parallel.hpp"
#include "diagnosis/report_fields.hpp"
#include "net/http_json.hpp"

namespace proofledger {
namespace {

constexpr Duration request_timeout = 3s;
constexpr unsigned query_thread_count = 64;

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

void fetch_header_hashes(const std::string& url, std::map<uint64_t, std::string>& header_hashes) {
  for (auto& [height, hash] : header_hashes) {
    const std::string header_url = fmt::format("{}/v1/blocks/{}?allow_stale=true", url, height);
    const auto deadline = std::chrono::steady_clock::now() + request_timeout;
    hash = get_string_member(fetch_json_object(header_url, request_timeout), "header_hash");
    if (std::chrono::steady_clock::now() >= deadline) break;
  }
  std::erase_if(header_hashes, [](const auto& entry) { return entry.second.empty(); });
}

}  // namespace

std::vector<NodeReport> fetch_node_reports(std::span<const std::string> urls) {
  std::vector<NodeReport> reports(urls.size());
  run_in_parallel(urls.size(), query_thread_count, [&](size_t index) {
    NodeReport& report = reports[index];
    report.status = fetch_json_object(urls[index] + "/v1/status", request_timeout);
    if (get_string_member(report.status, "role") != "producer") return;
    report.absent_members = fetch_json_object(urls[index] + "/v1/absent-members", request_timeout);
  });
  select_compared_heights(reports);
  run_in_parallel(urls.size(), query_thread_count,
                  [&](size_t index) { fetch_header_hashes(urls[index], reports[index].header_hashes); });
  return reports;
}

}  // namespace proofledger
