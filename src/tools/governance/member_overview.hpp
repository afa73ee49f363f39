#pragma once

// What the holders' /v1/members say of each member. It informs governance, and proves nothing.

#include <optional>

#include "base/time.hpp"
#include "chain/chain_context.hpp"

namespace proofledger {

struct MemberStatus {
  std::string name;
  /// Nothing until a holder has the member's report.
  std::optional<std::string> version;
  /// Those that all holders with a report list.
  std::vector<std::string> ready_releases;
  // Only for validators.
  uint64_t stake = 0;
  /// Whether any holder has its votes on the latest ballots; nothing if none can tell yet.
  std::optional<bool> is_online;
  std::optional<uint64_t> last_vote_time_ms;
  /// The longest absence that a holder has observed, but no more than the time since any holder saw a vote.
  uint64_t absent_ms = 0;
  std::optional<double> participation;
};

struct MemberOverview {
  std::string chain_id;
  Epoch epoch = 0;
  std::string release;
  std::vector<MemberStatus> validators;
  std::vector<MemberStatus> servers;
};

/// Merges the answers of the holders at `urls` that are in the highest epoch. With `chain_id`, other chains do not
/// count. Fails with "cluster_unreachable" or "chain_mismatch".
Result<MemberOverview> fetch_member_overview(const std::vector<std::string>& urls, const std::string& chain_id);
/// Also fails, with "epoch_mismatch", unless the overview is of the epoch of `chain`.
Result<MemberOverview> fetch_member_overview(const std::vector<std::string>& urls, const ChainContext& chain);

/// Returns the names of the validators that have been absent for at least `duration`.
std::vector<std::string> list_absent_validators(const MemberOverview& overview, Duration duration);
/// Returns the names of the members that do not report `release` as ready.
std::vector<std::string> list_unready_members(const MemberOverview& overview, ReleaseNumber release);

}  // namespace proofledger
