#pragma once

#include <optional>

#include "diagnosis/diagnosis.hpp"

namespace proofledger {

/// For a chain without a quorum. Returns a finding if validators that run without a voting record hold so much of
/// `total_stake` that the others cannot finalize.
std::optional<Finding> check_voting_records(std::span<const NodeReport> reports, uint64_t total_stake);

/// For a chain without a quorum. Returns what to do about the missing validators, some of which may be running.
std::string format_quorum_advice(std::span<const NodeReport> reports);

}  // namespace proofledger
