#pragma once

#include "ledger/segment.hpp"
#include "proof/proof.hpp"
#include "prover/messages.hpp"

namespace proofledger {

/// A complete proof system. It takes nothing on the caller's word: it derives every statement itself. Thread-safe.
class ProofSystem : public ProofVerifier {
 public:
  virtual Result<Proof> prove_segment(const SegmentWitness& witness) const = 0;
  /// Proves the range from the beginning of the first child to the end of the last.
  virtual Result<Proof> merge_proofs(std::span<const Proof> children) const = 0;
  /// Does the share of one further thread in the proof of `input`, which is complete when all its threads have
  /// returned.
  virtual void assist_proof(const JobInput& input) const = 0;
};

/// Returns the stand-in described in proof/stand_in.hpp. `chain` and `cpu_burner` must outlive it. `slot_width` threads
/// share each proof.
std::unique_ptr<ProofSystem> create_stand_in_proof_system(const ChainContext& chain, uint32_t prover_index,
                                                          const SigningKey& proving_key, CpuBurner& cpu_burner,
                                                          uint32_t slot_width = 1);

}  // namespace proofledger
