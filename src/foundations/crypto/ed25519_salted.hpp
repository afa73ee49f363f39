#pragma once

#include "crypto/ed25519.hpp"

namespace proofledger {

using SignatureSalt = FixedBytes<32, struct SignatureSaltTag>;

/// SigningKey::sign_randomized() with `salt` as its random bytes. `salt` may be public, reused or untrusted.
Signature sign_with_salt(const SigningKey& key, ByteSpan message, const SignatureSalt& salt);

}  // namespace proofledger
