#pragma once

#include "diagnosis/diagnosis.hpp"

namespace proofledger {

/// Returns every reason, known to `producer`, why stopping or erasing another holder could lose final blocks.
std::vector<Finding> list_history_findings(const NodeReport& producer);

/// Returns the problems of the object stores of any holder in `reports`.
std::vector<Finding> list_object_store_findings(std::span<const NodeReport> reports);

}  // namespace proofledger
