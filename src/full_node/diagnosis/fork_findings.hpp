#pragma once

#include "diagnosis/diagnosis.hpp"

namespace proofledger {

/// Compares the final headers and the epochs of all nodes that answered.
std::vector<Finding> list_fork_findings(std::span<const NodeReport> reports);

}  // namespace proofledger
