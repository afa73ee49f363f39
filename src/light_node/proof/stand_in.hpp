#pragma once

// The stand-in for a validity proof: a prover that re-executed the range signs the statement with a proving key of the
// membership. Whoever steals a proving key can forge proofs, as could whoever breaks a real proof system.

#include "proof/proof.hpp"

namespace proofledger {

/// Signs `statement` and pads the proof to the profile's size. The caller must have derived the statement itself.
Proof sign_stand_in_proof(const ChainContext& chain, const Statement& statement, uint32_t prover_index,
                          const SigningKey& proving_key);

}  // namespace proofledger
