#pragma once

// Evidence that a final block was current after a client chose a random challenge. See
// journal/decisions/clients/read-challenges.md.

#include <functional>

#include "chain/chain_context.hpp"

namespace proofledger {

/// A holder's signature of its last final header and of the Merkle root of some challenges. The header's hash is signed
/// but not sent: a verifier takes it from its own chain.
struct SignedHead {
  uint32_t holder_index = 0;
  Height height = 0;
  /// The highest block that the holder has attested and that may end an epoch.
  Height change_height = 0;
  Signature signature;
};

/// The signed heads of a read quorum, and the Merkle path from one challenge to the root that they have signed.
struct ReadCertificate {
  uint32_t challenge_count = 0;
  uint32_t challenge_index = 0;
  std::vector<Hash> siblings;
  /// By ascending holder_index.
  std::vector<SignedHead> heads;
};

/// Gets nothing after a timeout.
using CertificateHandler = std::function<void(std::optional<ReadCertificate>)>;

/// Returns the leaf of `challenge` in the Merkle tree of a round.
Hash hash_challenge(const Hash& challenge);
/// Returns the message of head.signature.
Hash hash_head_claim(const Hash& chain_id, const Hash& challenge_root, const SignedHead& head, const Hash& header_hash);
/// Returns true if `head` is signed by its holder in `chain`, for the header with `header_hash`.
bool verify_signed_head(const ChainContext& chain, const Hash& challenge_root, const SignedHead& head,
                        const Hash& header_hash);

/// Fails with "read_certificate_invalid" unless a read quorum of `chain` has signed `challenge`, each holder with
/// `header` or one of its `ancestors` as its head. `chain` is that of the blocks after `header`.
Status verify_read_certificate(const ChainContext& chain, const Hash& challenge, const ReadCertificate& certificate,
                               std::span<const BlockHeader> ancestors, const BlockHeader& header);

}  // namespace proofledger
