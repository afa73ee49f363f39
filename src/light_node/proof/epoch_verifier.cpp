#include "proof/epoch_verifier.hpp"

namespace proofledger {

EpochVerifier::EpochVerifier(std::shared_ptr<const ChainContext> chain, CpuBurner& cpu_burner)
    : cpu_burner_(cpu_burner) {
  start_epoch(std::move(chain));
}

void EpochVerifier::start_epoch(std::shared_ptr<const ChainContext> chain) {
  auto verifier = create_proof_verifier(*chain, cpu_burner_);
  const std::scoped_lock lock(mutex_);
  state_ = std::make_shared<const State>(State{std::move(chain), std::move(verifier)});
}

Status EpochVerifier::verify(const Proof& proof) const {
  std::unique_lock lock(mutex_);
  const std::shared_ptr<const State> state = state_;
  lock.unlock();
  return state->verifier->verify(proof);
}

}  // namespace proofledger
