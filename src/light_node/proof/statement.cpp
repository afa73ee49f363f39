#include "proof/statement.hpp"

namespace proofledger {

ProofContext make_proof_context(const ChainContext& chain) {
  return {.chain_id = chain.chain_id,
          .program_version = program_version,
          .proof_profile_hash = chain.proof_profile_hash,
          .epoch = chain.membership.epoch,
          .membership_hash = chain.membership_hash,
          .supply_hash = chain.supply_hash};
}

Checkpoint make_boundary_checkpoint(const BlockHeader& header) {
  return {.sealed_block = make_reference(header),
          .state_root = header.state_root,
          .next_membership_hash = header.next_membership_hash};
}

}  // namespace proofledger
