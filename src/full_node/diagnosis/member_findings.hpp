#pragma once

#include "diagnosis/diagnosis.hpp"

namespace proofledger {

/// Returns the faults of running members that need not affect finality: forgeries, keys in use twice, and relays that
/// accept no connection.
std::vector<Finding> list_member_findings(std::span<const NodeReport> reports);

}  // namespace proofledger
