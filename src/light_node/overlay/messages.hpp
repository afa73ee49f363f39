#pragma once

// The messages that travel up the overlay and their replies. They are alternatives of ConsensusMessage.

#include <vector>

#include "chain/certificate.hpp"

namespace proofledger {

/// How an upstream delivers proposals to a subscriber. It pushes all other messages.
enum class SubscriptionMode : uint8_t {
  push,
  /// Announces them only.
  standby,
  /// Ends the subscription, and keeps the link.
  none,
};

constexpr SubscriptionMode get_last_enumerator(SubscriptionMode) {
  return SubscriptionMode::none;
}

/// Bit i stands for the i-th member of a group; see Topology.
using MemberMask = uint64_t;

/// The sum of the signatures of some members of one group.
struct VotePart {
  uint32_t group = 0;
  MemberMask members = 0;
  BlsUncompressedSignature signature;
  /// Asks forwarders to pass this single signature on unmerged, so that it cannot be lost in overlapping aggregates.
  bool is_individual = false;
};

/// Signatures for one ballot. A ballot is a Vote or a Join, named by the digest that validators sign.
struct VoteBatch {
  Hash digest;
  std::vector<VotePart> parts;
  /// The sender has not verified the parts, and is not penalized for them. See ProvisionalVotes.
  bool is_provisional = false;
};

/// From an aggregator to the collectors: signatures of validators that are in none of its earlier sums.
struct VoteSum {
  Hash digest;
  /// Validator indexes.
  std::vector<uint16_t> signers;
  BlsUncompressedSignature signature;
  /// Only a verified sum that is invalid makes its aggregator faulty.
  bool is_verified = false;
};
static_assert(member_count_max <= UINT16_MAX);

/// What the leader has found in the sums; see SumCollector.
struct AggregationFaults {
  /// The validators whose votes the aggregators must omit. It has no bytes if there are none.
  SignerSet excluded_voters;
  /// Indexes of the aggregators that validators should leave.
  std::vector<uint32_t> faulty_aggregators;
  /// An unverified sum was invalid, so the aggregators must verify the votes.
  bool requires_verification = false;

  bool operator==(const AggregationFaults&) const = default;
};

/// When the votes for one ballot reached the leader through aggregators. See sum_sampler.hpp for the accessors.
struct SumSample {
  Hash digest;
  /// Four bits for each validator, the low ones first: 0 without a vote, or else 1 + its delay in sample_delay_unit.
  Bytes delays;
};

/// From a validator to an aggregator, which returns the random nonce in a Pong.
struct Ping {
  uint64_t nonce = 0;
};

struct Pong {
  uint64_t nonce = 0;
};

/// From a producer to its subscribers, repeated for as long as the other producers find it slow.
struct SlowNotice {
  /// For how long it holds.
  uint16_t duration_ms = 0;
};

/// Restart challenges that wait for a certificate. A node repeats its challenge until it is covered, and
/// during a view change until it has recovered.
struct ChallengeReport {
  std::vector<Hash> challenges;
};

/// Shows that a challenge root depends on `challenge`.
struct ChallengePath {
  Hash challenge;
  uint32_t leaf_index = 0;
  uint32_t leaf_count = 0;
  std::vector<Hash> siblings;
};

struct ChallengePaths {
  std::vector<ChallengePath> paths;
};

}  // namespace proofledger
