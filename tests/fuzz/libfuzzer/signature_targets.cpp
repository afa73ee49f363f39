// The Ed25519 operations must agree with libsodium on every input. The other targets use a test double of the
// signatures, so this one has a program of its own.

#include <sodium.h>

#include "crypto/ed25519_bulk.hpp"
#include "fuzz/targets.hpp"

namespace proofledger {
namespace {

/// A fuzzer cannot forge signatures, so the target signs, and the input damages the result.
struct SignatureCase {
  KeySeed seed;
  Hash digest;
  std::optional<PublicKey> replaced_key;
  std::optional<Signature> signature_mask;
  /// Repeats the signature often enough that the verifier builds a table of its key.
  bool is_repeated = false;
};

bool compare_with_libsodium(const std::vector<SignatureCase>& cases, InstructionSet instruction_set) {
  std::vector<KeySeed> seeds;
  std::vector<Hash> digests;
  for (const SignatureCase& entry : cases) {
    seeds.push_back(entry.seed);
    digests.push_back(entry.digest);
  }
  const SigningKeyList keys(seeds, instruction_set);
  const std::vector<Signature> signatures = keys.sign_digests(digests);
  std::vector<SignedDigest> signed_digests;
  std::vector<uint32_t> expected_indexes;
  for (uint32_t index = 0; index < cases.size(); ++index) {
    const auto& [seed, digest, replaced_key, signature_mask, is_repeated] = cases[index];
    Signature signature = signatures[index];
    PROOFLEDGER_ASSERT(signature == SigningKey(seed).sign(digest.bytes), "signature {} differs from libsodium's",
                       index);
    std::ranges::transform(signature.bytes, signature_mask.value_or(Signature()).bytes, signature.bytes.begin(),
                           std::bit_xor<uint8_t>());
    const PublicKey public_key = replaced_key.value_or(keys.get_public_keys()[index]);
    const bool is_valid = crypto_sign_ed25519_verify_detached(signature.bytes.data(), digest.bytes.data(),
                                                              sizeof(digest), public_key.bytes.data()) == 0;
    PROOFLEDGER_ASSERT(verify_signature(public_key, digest.bytes, signature) == is_valid,
                       "verdict {} differs from libsodium's", index);
    for (int copy = 0; copy < (is_repeated ? 16 : 1); ++copy) {
      if (!is_valid) expected_indexes.push_back(static_cast<uint32_t>(signed_digests.size()));
      signed_digests.push_back({public_key, digest, signature});
    }
  }
  PROOFLEDGER_ASSERT(find_invalid_digest_signatures(signed_digests, instruction_set) == expected_indexes,
                     "the verdicts differ from libsodium's");
  return expected_indexes.size() < signed_digests.size();
}

bool compare_implementations(const std::vector<SignatureCase>& cases) {
  bool has_valid_signature = false;
  for (const InstructionSet instruction_set : list_supported_instruction_sets())
    has_valid_signature = compare_with_libsodium(cases, instruction_set);
  return has_valid_signature;
}

}  // namespace

const std::vector<FuzzTarget>& get_fuzz_targets() {
  const auto make_cases = [] {
    std::vector<SignatureCase> cases(10);
    cases[1].replaced_key = PublicKey{{1}};
    cases[2].is_repeated = true;
    cases[9].signature_mask = Signature{{1}};
    return std::vector<std::vector<SignatureCase>>{cases};
  };
  static const std::vector<FuzzTarget> targets{
      make_value_target<std::vector<SignatureCase>>("ed25519_bulk", make_cases, compare_implementations)};
  return targets;
}

}  // namespace proofledger
