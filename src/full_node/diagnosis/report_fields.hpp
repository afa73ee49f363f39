#pragma once

#include "diagnosis/diagnosis.hpp"

namespace proofledger {

/// Returns 0 if the status has no number `name`.
uint64_t get_number(const NodeReport& report, std::string_view name);

/// Returns the node's name in printable ASCII.
std::string get_node_name(const NodeReport& report);

/// Returns the comma-separated names in the status field `field_name`.
std::vector<std::string> get_node_list(const NodeReport& report, std::string_view field_name);

/// Returns the highest epoch of the node's hand-overs and headers.
uint64_t get_stored_epoch(const NodeReport& report);

/// Returns the nodes whose status has `value` in the field `name`.
std::vector<std::string> list_nodes_with(std::span<const NodeReport> reports, std::string_view name, uint64_t value);

/// Joins the first few of `names`, and counts the others.
std::string format_names(std::span<const std::string> names);

}  // namespace proofledger
