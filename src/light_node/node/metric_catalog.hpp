#pragma once

#include <string>
#include <string_view>

namespace proofledger {

/// How a field of NodeStatus appears at /metrics.
struct MetricDescription {
  /// Without the prefix proofledger_. It follows the Prometheus conventions, such as base units.
  std::string name;
  std::string_view help;
  /// The field's value is divided by it.
  double divisor = 1;
  /// Empty unless several fields share the metric.
  std::string_view label_name;
  std::string label_value;
};

MetricDescription describe_metric(std::string_view field_name);

}  // namespace proofledger
