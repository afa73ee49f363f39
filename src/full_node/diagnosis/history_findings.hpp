#pragma once

#include "diagnosis/diagnosis.hpp"

namespace proofledger {

/// Returns every reason, known to `producer`, why stopping or erasing another holder could lose final blocks.
std::vector<Finding> list_history_findings(const NodeReport& producer);

}  // namespace proofledger
