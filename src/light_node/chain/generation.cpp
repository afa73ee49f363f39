#include "chain/generation.hpp"

namespace proofledger {

Hash hash_governance_claim(const Hash& chain_id, const GenerationStart& start) {
  return hash_values(HashDomain("proofledger generation start"), chain_id, start);
}

Status verify_generation_start(const Hash& chain_id, const Membership& membership, const StartGeneration& operation) {
  const auto& [start, signatures] = operation;
  if (start.placeholder_count > placeholder_count_max) {
    return make_error("recovery_invalid", "placeholder_count is {}, expected at most {}", start.placeholder_count,
                      placeholder_count_max);
  }
  return verify_governance_claim(membership, hash_governance_claim(chain_id, start), signatures);
}

}  // namespace proofledger
