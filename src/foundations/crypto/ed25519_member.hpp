#pragma once

#include "crypto/ed25519.hpp"

namespace proofledger {

/// The same result as verify_signature(), in a third of the time. The first call for a key builds a table of 111 KiB,
/// of which 256 are kept, so `public_key` must come from the membership and not from a message.
bool verify_member_signature(const PublicKey& public_key, ByteSpan message, const Signature& signature);

}  // namespace proofledger
