#include "base/parallel.hpp"
#include "diagnosis/diagnosis.hpp"
#include "net/http_json.hpp"

namespace proofledger {

std::vector<NodeReport> fetch_node_reports(std::span<const std::string> urls) {
  constexpr Duration request_timeout = 3s;
  constexpr unsigned query_thread_count = 64;
  std::vector<NodeReport> reports(urls.size());
  run_in_parallel(urls.size(), query_thread_count, [&](size_t index) {
    NodeReport& report = reports[index];
    report.status = fetch_json_object(urls[index] + "/v1/status", request_timeout);
    if (get_string_member(report.status, "role") != "producer") return;
    report.absent_members = fetch_json_object(urls[index] + "/v1/absent-members", request_timeout);
  });
  return reports;
}

}  // namespace proofledger
