#pragma once

#include "diagnosis/diagnosis.hpp"

namespace proofledger {

/// Returns 0 if the status has no number `name`.
uint64_t get_number(const NodeReport& report, std::string_view name);

/// Returns the nodes whose status has `value` in the field `name`.
std::vector<std::string> list_nodes_with(std::span<const NodeReport> reports, std::string_view name, uint64_t value);

/// Joins the first few of `names`, and counts the others.
std::string format_names(std::span<const std::string> names);

}  // namespace proofledger
