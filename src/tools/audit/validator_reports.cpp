#include "audit/validator_reports.hpp"

#include <mutex>
#include <set>

#include "base/hex.hpp"
#include "base/parallel.hpp"
#include "net/http_json.hpp"

namespace proofledger {
namespace {

constexpr Duration request_timeout = 3s;
constexpr unsigned query_thread_count = 64;
constexpr Height sample_count = 8;

std::optional<HeaderReport> fetch_header_report(const std::string& url, Height height) {
  const boost::json::object header =
      fetch_json_object(fmt::format("{}/v1/blocks/{}?allow_stale=true", url, height), request_timeout);
  if (header.empty()) return std::nullopt;
  return HeaderReport{url, get_string_member(header, "header_hash"), get_string_member(header, "state_root")};
}

std::multimap<Height, HeaderReport> fetch_header_reports(const std::string& url, const boost::json::object& status) {
  std::optional<Height> finalized_height = find_number_member(status, "last_header_height");
  // The status of versions up to 0.2.0 has no last_header_height.
  if (!finalized_height) finalized_height = find_number_member(status, "finalized_height");
  if (!finalized_height) return {};
  std::multimap<Height, HeaderReport> reports;
  const Height pruned_height = find_number_member(status, "pruned_height").value_or(0);
  const Height distance_max = *finalized_height - std::min(pruned_height, *finalized_height);
  const Height stride = distance_max / sample_count + 1;
  for (Height distance = 0; distance <= distance_max && reports.size() < sample_count; distance += stride) {
    const auto report = fetch_header_report(url, *finalized_height - distance);
    if (!report) break;
    reports.emplace(*finalized_height - distance, *report);
  }
  return reports;
}

}  // namespace

Status ValidatorReports::compare_header(const BlockHeader& header) const {
  const auto [first, last] = headers.equal_range(header.height);
  if (first == last) return {};
  const std::string header_hash = format_hex(hash_header(header));
  const std::string state_root = format_hex(header.state_root);
  for (auto entry = first; entry != last; ++entry) {
    const HeaderReport& report = entry->second;
    if (report.header_hash != header_hash || report.state_root != state_root) {
      return make_error("validator_disagrees",
                        "the node at {} reports header {} with state root {} at height {}, but header {} with "
                        "state root {} is final",
                        report.url, report.header_hash, report.state_root, header.height, header_hash, state_root);
    }
  }
  return {};
}

ValidatorReports fetch_validator_reports(const Hash& chain_id, std::span<const std::string> urls) {
  ValidatorReports reports;
  std::set<std::string> checked_names;
  std::mutex mutex;
  run_in_parallel(urls.size(), query_thread_count, [&](size_t index) {
    const boost::json::object status = fetch_json_object(urls[index] + "/v1/status", request_timeout);
    if (get_string_member(status, "chain_id") != format_hex(chain_id)) return;
    auto headers = fetch_header_reports(urls[index], status);
    const boost::json::value* is_serving = status.if_contains("serving");
    const Epoch epoch =
        std::max(find_number_member(status, "epoch"), find_number_member(status, "last_header_epoch")).value_or(0);
    const std::scoped_lock lock(mutex);
    if (!headers.empty() && get_string_member(status, "role") == "validator" && is_serving != nullptr &&
        *is_serving == true) {
      checked_names.insert(get_string_member(status, "node"));
    }
    if (epoch > reports.highest_epoch) {
      reports.highest_epoch = epoch;
      reports.highest_epoch_url = urls[index];
    }
    reports.headers.merge(headers);
  });
  reports.checked_count = checked_names.size();
  return reports;
}

}  // namespace proofledger
