#pragma once

#include "deployment/cluster.hpp"
#include "governance/change_review.hpp"

namespace proofledger {

/// Makes the holders and replicas at `urls` start a standby for the signed activation `draft`, and waits until each
/// standby has the current state or has failed. Returns the warning standby_unready if the chain would have to wait for
/// a holder without one.
std::vector<ReviewWarning> prepare_standbys(const ChangeDraft& draft, const std::vector<std::string>& urls,
                                            const ProgressReporter& report_progress);

}  // namespace proofledger
