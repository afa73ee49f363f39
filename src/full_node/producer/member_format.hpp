#pragma once

#include "producer/member_table.hpp"

namespace proofledger {

/// Returns the body of /v1/members.
std::string format_members_json(const ChainContext& chain, const MemberTable& table, uint64_t wall_time_ms);
/// Returns the body of /metrics/validators.
std::string format_validator_metrics(const ChainContext& chain, const MemberTable& table);
/// Returns the status numbers stake_absent_for_a_day and stake_ready_for_RELEASE. The latter exists for the earliest
/// few releases, so that no member can add metrics without bound.
std::map<std::string, uint64_t> sum_member_stakes(const ChainContext& chain, const MemberTable& table);

}  // namespace proofledger
