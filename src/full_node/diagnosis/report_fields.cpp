#include "diagnosis/report_fields.hpp"

#include <fmt/format.h>

#include <sstream>

#include "net/http_json.hpp"
#include "net/printable.hpp"

namespace proofledger {

uint64_t get_number(const NodeReport& report, std::string_view name) {
  return find_number_member(report.status, name).value_or(0);
}

std::string get_node_name(const NodeReport& report) {
  return make_printable(get_string_member(report.status, "node"));
}

std::vector<std::string> get_node_list(const NodeReport& report, std::string_view field_name) {
  std::istringstream text(get_string_member(report.status, field_name));
  std::vector<std::string> names;
  for (std::string name; std::getline(text, name, ',');) names.push_back(make_printable(name));
  return names;
}

uint64_t get_stored_epoch(const NodeReport& report) {
  return std::max(get_number(report, "epoch"), get_number(report, "last_header_epoch"));
}

std::string format_names(std::span<const std::string> names) {
  constexpr size_t listed_name_count_max = 10;
  const size_t listed_count = std::min(names.size(), listed_name_count_max);
  const std::string text = fmt::format("{}", fmt::join(names.first(listed_count), ", "));
  return listed_count == names.size() ? text : fmt::format("{} and {} more", text, names.size() - listed_count);
}

std::vector<std::string> list_nodes_with(std::span<const NodeReport> reports, std::string_view name, uint64_t value) {
  std::vector<std::string> names;
  for (const NodeReport& report : reports) {
    if (find_number_member(report.status, name) != value) continue;
    names.push_back(get_node_name(report));
  }
  return names;
}

}  // namespace proofledger
