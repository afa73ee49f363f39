#pragma once

// The form in which people exchange public keys. Any 32 bytes are a secret key, so bare digits cannot show which of the
// two they are.

#include "base/result.hpp"
#include "crypto/ed25519.hpp"

namespace proofledger {

/// Returns "plpub-", the key's 64 hexadecimal digits, "-" and the 8 of its CRC-32.
std::string format_public_key(const PublicKey& key);

/// Accepts either letter case. Fails with "public_key_invalid", whose message never quotes `text`, which may be a
/// secret. It does not check that the key is a point of the curve.
Result<PublicKey> parse_public_key(std::string_view text);

}  // namespace proofledger
