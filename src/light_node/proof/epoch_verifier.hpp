#pragma once

#include <mutex>

#include "proof/proof.hpp"

namespace proofledger {

/// Verifies proofs under the membership of the current epoch, so a revoked proving key proves nothing.
class EpochVerifier final : public ProofVerifier {
 public:
  EpochVerifier(std::shared_ptr<const ChainContext> chain, CpuBurner& cpu_burner);

  /// A verification that is running finishes under the previous epoch.
  void start_epoch(std::shared_ptr<const ChainContext> chain);
  Status verify(const Proof& proof) const override;

 private:
  struct State {
    std::shared_ptr<const ChainContext> chain;
    std::unique_ptr<ProofVerifier> verifier;
  };

  CpuBurner& cpu_burner_;
  mutable std::mutex mutex_;
  std::shared_ptr<const State> state_;
};

}  // namespace proofledger
