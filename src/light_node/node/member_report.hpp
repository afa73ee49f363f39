#pragma once

#include "chain/chain_context.hpp"
#include "runtime/transport.hpp"

namespace proofledger {

/// What a member says of its programs. It informs governance, and takes part in no rule.
struct MemberReport {
  NodeId node;
  /// Only orders the reports of one member: its clock, or 1 more than that of an earlier report if that is higher.
  uint64_t time_ms = 0;
  /// Of the running program.
  std::string version;
  /// The later releases that it can switch to, strictly ascending.
  std::vector<ReleaseNumber> ready_releases;
  /// By the identity key, so that no relay can make its group look ready.
  Signature signature;

  bool operator==(const MemberReport&) const = default;
};

inline constexpr size_t ready_release_count_max = 8;
/// Of one message from a validator. A relay has far fewer subscribers.
inline constexpr size_t relayed_report_count_max = 256;

/// Checks the sizes and the characters.
bool is_well_formed(const MemberReport& report);
void sign_member_report(const Hash& chain_id, const SigningKey& key, MemberReport& report);
/// Returns true if report.node is a member of `chain` and has signed `report`.
bool is_member_report_authentic(const ChainContext& chain, const MemberReport& report);

/// The messages share Channel::membership, and begin with a byte that none of its other messages has.
bool is_report_message(Channel channel, ByteSpan message);
SharedBytes encode_report_message(const std::vector<MemberReport>& reports);
/// Checks is_well_formed(), but no signature.
Result<std::vector<MemberReport>> decode_report_message(NodeId sender, ByteSpan message);

}  // namespace proofledger
