#include "proof/stand_in.hpp"
#include "prover/messages.hpp"
#include "prover/proof_system.hpp"

namespace proofledger {
namespace {

class StandInProofSystem final : public ProofSystem {
 public:
  StandInProofSystem(const ChainContext& chain, uint32_t prover_index, const SigningKey& proving_key,
                     CpuBurner& cpu_burner, uint32_t slot_width)
      : chain_(chain),
        prover_index_(prover_index),
        proving_key_(proving_key),
        cpu_burner_(cpu_burner),
        slot_width_(slot_width),
        verifier_(create_proof_verifier(chain, cpu_burner)) {}

  Status verify(const Proof& proof) const override { return verifier_->verify(proof); }

  Result<Proof> prove_segment(const SegmentWitness& witness) const override {
    const Duration start = cpu_burner_.get_thread_cpu_time();
    const Duration cost = compute_thread_cost(witness);
    return replay_segment(chain_, witness).map([&](const Statement& statement) {
      return finish_proof(statement, start + cost);
    });
  }

  Result<Proof> merge_proofs(std::span<const Proof> children) const override {
    const Duration start = cpu_burner_.get_thread_cpu_time();
    if (children.size() < 2 || children.size() > merge_child_count_max) {
      return make_error("merge_child_count_invalid", "merge has {} children, expected 2 to {}", children.size(),
                        merge_child_count_max);
    }
    for (size_t index = 0; index < children.size(); ++index) {
      // The verifier accepts one context only, so verified children have equal contexts.
      PROOFLEDGER_RETURN_IF_ERROR(verify(children[index]));
      if (index > 0 && children[index].statement.begin != children[index - 1].statement.end) {
        return make_error("merge_children_not_adjacent", "child {} does not begin where child {} ends", index,
                          index - 1);
      }
    }
    Statement statement = children.front().statement;
    statement.end = children.back().statement.end;
    return finish_proof(statement, start + compute_thread_cost(children));
  }

  void assist_proof(const JobInput& input) const override {
    const auto* merge = std::get_if<MergeInput>(&input);
    const Duration cost =
        merge != nullptr ? compute_thread_cost(merge->children) : compute_thread_cost(std::get<SegmentWitness>(input));
    cpu_burner_.burn_until(cpu_burner_.get_thread_cpu_time() + cost);
  }

 private:
  Duration compute_thread_cost(const SegmentWitness& witness) const {
    return Duration(chain_.genesis.proof_profile.transfer_cpu_us * sum_weights(witness.transactions) / slot_width_);
  }

  Duration compute_thread_cost(std::span<const Proof> children) const {
    return Duration(chain_.genesis.proof_profile.merged_child_cpu_us * children.size() / slot_width_);
  }

  /// The profile's cost includes the real checks, so the thread computes only for the remainder.
  Proof finish_proof(const Statement& statement, Duration end_cpu_time) const {
    Proof proof = sign_stand_in_proof(chain_, statement, prover_index_, proving_key_);
    cpu_burner_.burn_until(end_cpu_time);
    return proof;
  }

  const ChainContext& chain_;
  uint32_t prover_index_;
  SigningKey proving_key_;
  CpuBurner& cpu_burner_;
  uint32_t slot_width_;
  std::unique_ptr<ProofVerifier> verifier_;
};

}  // namespace

std::unique_ptr<ProofSystem> create_stand_in_proof_system(const ChainContext& chain, uint32_t prover_index,
                                                          const SigningKey& proving_key, CpuBurner& cpu_burner,
                                                          uint32_t slot_width) {
  return std::make_unique<StandInProofSystem>(chain, prover_index, proving_key, cpu_burner, slot_width);
}

}  // namespace proofledger
