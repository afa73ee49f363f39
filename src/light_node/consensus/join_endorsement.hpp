#pragma once

// A restarted validator cannot tell its voting record from a rolled-back one, so it signs a Join only if holders
// confirm that the base is at or above every block that has a receipt. A release quorum has synced the finality
// certificate of each such block. Enough holders must endorse the Join that one of that quorum is among them with an
// intact disk.

#include "chain/chain_context.hpp"

namespace proofledger {

/// A holder's statement that it has no certificate and no final header above the base of a Join. It is newer than the
/// restart challenges that the Join covers.
struct JoinEndorsement {
  uint32_t holder_index = 0;
  /// The holder's process has caught up since its start, so the age of its disk does not matter.
  bool is_recovered = false;
  Signature signature;

  bool operator==(const JoinEndorsement&) const = default;
};

JoinEndorsement sign_join_endorsement(const Hash& join_digest, uint32_t holder_index, const SigningKey& key,
                                      bool is_recovered);
Status verify_join_endorsement(const ChainContext& chain, const Hash& join_digest, const JoinEndorsement& endorsement);

/// Returns true if no holder is absent from `endorsements`, or the absent ones and those that may have been rolled back
/// are fewer than a release quorum. Those are the unrecovered holders of any one failure domain, or any unrecovered
/// minority of the holders. `endorsements` must be of distinct members.
bool has_endorsement_quorum(const Membership& membership, std::span<const JoinEndorsement> endorsements);

/// Checks the ascending order of holder_index, the signatures, and has_endorsement_quorum().
Status verify_endorsement_quorum(const ChainContext& chain, const Hash& join_digest,
                                 std::span<const JoinEndorsement> endorsements);

}  // namespace proofledger
