#include "node/status_format.hpp"

#include <prometheus/text_serializer.h>

#include <boost/json/serialize.hpp>
#include <boost/json/value.hpp>

#include "base/hex.hpp"
#include "node/metric_catalog.hpp"

namespace proofledger {
namespace {

std::map<std::string, std::string> get_all_labels(NodeId self, const Hash& chain_id, const NodeStatus& status) {
  auto labels = status.labels;
  labels["node"] = format_node_id(self);
  labels["role"] = get_role_name(self.role);
  labels["chain_id"] = format_hex(chain_id);
  return labels;
}

using FamiliesByName = std::map<std::string, prometheus::MetricFamily>;

/// Adds a sample for the status field `field_name`, and returns it.
prometheus::ClientMetric& add_sample(FamiliesByName& families, std::string_view field_name, uint64_t value) {
  const MetricDescription description = describe_metric(field_name);
  prometheus::MetricFamily& family = families[description.name];
  family.name = "proofledger_" + description.name;
  family.help = description.help;
  family.type = family.name.ends_with("_total") ? prometheus::MetricType::Counter : prometheus::MetricType::Gauge;
  prometheus::ClientMetric& metric = family.metric.emplace_back();
  metric.counter.value = metric.gauge.value = static_cast<double>(value) / description.divisor;
  if (!description.label_name.empty()) {
    metric.label.push_back({std::string(description.label_name), description.label_value});
  }
  return metric;
}

prometheus::MetricFamily make_histogram_family(const std::string& name, const DurationHistogram& histogram) {
  prometheus::ClientMetric metric;
  metric.histogram.sample_sum = histogram.sum_seconds;
  for (size_t index = 0; index < histogram.bucket_counts.size(); ++index) {
    metric.histogram.sample_count += histogram.bucket_counts[index];
    const double upper_bound = index < DurationHistogram::upper_bounds.size()
                                   ? std::chrono::duration<double>(DurationHistogram::upper_bounds[index]).count()
                                   : std::numeric_limits<double>::infinity();
    metric.histogram.bucket.push_back({metric.histogram.sample_count, upper_bound});
  }
  return {.name = "proofledger_" + name,
          .help = std::string(describe_metric(name).help),
          .type = prometheus::MetricType::Histogram,
          .metric = {metric}};
}

}  // namespace

std::string format_status_json(NodeId self, const Hash& chain_id, const NodeStatus& status) {
  boost::json::object object;
  for (const auto& [name, value] : get_all_labels(self, chain_id, status)) object[name] = value;
  object["ready"] = status.is_ready;
  object["serving"] = status.is_serving();
  for (const auto& [name, ids] : status.node_lists) {
    std::string names;
    for (const NodeId id : ids) names += (names.empty() ? "" : ",") + format_node_id(id);
    object[name] = names;
  }
  for (const auto& [name, value] : status.numbers) object[name] = value;
  return boost::json::serialize(object);
}

std::string format_absent_members(const NodeStatus& status) {
  boost::json::object object;
  for (const AbsentMember& member : status.absent_members) object[format_node_id(member.id)] = member.stake;
  return boost::json::serialize(object);
}

std::string format_status_metrics(NodeId self, const Hash& chain_id, const NodeStatus& status) {
  FamiliesByName families_by_name;
  prometheus::ClientMetric& info = add_sample(families_by_name, "node_info", 1);
  for (const auto& [name, value] : get_all_labels(self, chain_id, status)) info.label.push_back({name, value});
  add_sample(families_by_name, "ready", status.is_ready ? 1 : 0);
  add_sample(families_by_name, "serving", status.is_serving() ? 1 : 0);
  for (const auto& [name, value] : status.numbers) add_sample(families_by_name, name, value);

  std::vector<prometheus::MetricFamily> families;
  for (auto& [name, family] : families_by_name) families.push_back(std::move(family));
  for (const auto& [name, histogram] : status.histograms) families.push_back(make_histogram_family(name, histogram));
  return prometheus::TextSerializer().Serialize(families);
}

}  // namespace proofledger
