#pragma once

// Many Ed25519 operations at once. The results equal those of ed25519.hpp with every instruction set. Lists in which
// one key is frequent take less time.

#include "crypto/ed25519.hpp"
#include "crypto/hash.hpp"
#include "crypto/instruction_set.hpp"
#include "crypto/scalar.hpp"

namespace proofledger {

struct SignedDigest {
  PublicKey public_key;
  Hash digest;
  Signature signature;
};

/// Returns the ascending indexes for which verify_signature() is false.
std::vector<uint32_t> find_invalid_digest_signatures(std::span<const SignedDigest> digests,
                                                     InstructionSet instruction_set = get_instruction_set());

class SigningKeyList {
 public:
  explicit SigningKeyList(std::vector<KeySeed> seeds, InstructionSet instruction_set = get_instruction_set());
  SigningKeyList(const SigningKeyList&) = delete;
  SigningKeyList& operator=(const SigningKeyList&) = delete;
  ~SigningKeyList();

  const std::vector<PublicKey>& get_public_keys() const { return public_keys_; }
  /// Makes the later signatures differ from those of every other list. They stay valid under RFC 8032.
  void randomize_nonces();
  /// Signs each digest with the key of the same index.
  std::vector<Signature> sign_digests(std::span<const Hash> digests) const;

 private:
  InstructionSet instruction_set_;
  /// The SHA-512 of each seed: the clamped secret scalar, and the prefix from which nonces are derived.
  std::vector<WideScalar> expanded_seeds_;
  std::vector<PublicKey> public_keys_;
};

}  // namespace proofledger
