#pragma once

// The messages that travel up the overlay and their replies. They are alternatives of ConsensusMessage.

#include <vector>

#include "crypto/bls.hpp"
#include "crypto/hash.hpp"

namespace proofledger {

/// How an upstream delivers proposals to a subscriber. It pushes all other messages in every mode.
enum class SubscriptionMode : uint8_t {
  push,
  /// Announces them only.
  standby,
  /// Pushes them over one of a producer's spare connections; see DirectLink and HubLink.
  direct,
};

constexpr SubscriptionMode get_last_enumerator(SubscriptionMode) {
  return SubscriptionMode::direct;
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

/// From a producer to a relay, which returns the random nonce in a Pong.
struct Ping {
  uint64_t nonce = 0;
};

struct Pong {
  uint64_t nonce = 0;
};

struct RelayRoundTrip {
  uint32_t validator_index = 0;
  /// UINT16_MAX if the relay does not answer.
  uint16_t milliseconds = 0;
};

/// From a producer to the others, about its own relays.
struct RoundTripReport {
  std::vector<RelayRoundTrip> relays;
};

/// For each supergroup, an index into Topology::list_hub_candidates(). See HubSelector.
using HubList = std::vector<uint8_t>;
inline constexpr uint8_t no_hub = UINT8_MAX;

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
