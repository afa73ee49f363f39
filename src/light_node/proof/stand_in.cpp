#include "proof/stand_in.hpp"

#include <algorithm>

#include "base/hex.hpp"

namespace proofledger {
namespace {

/// The start of Proof::argument. The rest is zeros.
struct Attestation {
  uint32_t prover_index = 0;
  Signature signature;
};

Hash hash_statement(const Statement& statement) {
  return hash_values(HashDomain("proofledger statement"), statement);
}

size_t get_argument_size(const ChainContext& chain) {
  static const size_t empty_proof_size = encode(Proof{}).size();
  return chain.genesis.proof_profile.proof_size - empty_proof_size;
}

class StandInVerifier final : public ProofVerifier {
 public:
  StandInVerifier(const ChainContext& chain, CpuBurner& cpu_burner)
      : chain_(chain), cpu_burner_(cpu_burner), context_(make_proof_context(chain)) {}

  Status verify(const Proof& proof) const override {
    if (proof.statement.context != context_) {
      return make_error("proof_context_mismatch", "statement has context {}, expected {}",
                        format_hex(encode(proof.statement.context)), format_hex(encode(context_)));
    }
    const auto attestation = read_attestation(proof.argument);
    PROOFLEDGER_RETURN_IF_ERROR(attestation);
    // A real verifier does this work before it knows the result, so a forged proof costs the same.
    if (const Duration cpu_time(chain_.genesis.proof_profile.verify_cpu_us); cpu_time != Duration::zero()) {
      cpu_burner_.burn_until(cpu_burner_.get_thread_cpu_time() + cpu_time);
    }
    const PublicKey& key = chain_.membership.provers[attestation->prover_index].proving_key;
    if (!verify_signature(key, hash_statement(proof.statement).bytes, attestation->signature)) {
      return make_error("proof_signature_invalid", "proof of prover {} from height {} to {} does not verify",
                        attestation->prover_index, proof.statement.begin.sealed_block.height,
                        proof.statement.end.sealed_block.height);
    }
    return {};
  }

 private:
  Result<Attestation> read_attestation(ByteSpan argument) const {
    if (argument.size() != get_argument_size(chain_)) {
      return make_error("proof_size_invalid", "argument has {} bytes, expected {}", argument.size(),
                        get_argument_size(chain_));
    }
    Reader reader(argument);
    const auto attestation = reader.read<Attestation>();
    if (std::ranges::any_of(argument.last(reader.get_remaining_size()), [](uint8_t byte) { return byte != 0; })) {
      return make_error("proof_padding_invalid", "argument has nonzero padding");
    }
    if (attestation.prover_index >= chain_.membership.provers.size()) {
      return make_error("proof_prover_unknown", "prover_index is {}, expected less than {}", attestation.prover_index,
                        chain_.membership.provers.size());
    }
    if (chain_.membership.provers[attestation.prover_index].is_vacant()) {
      return make_error("proof_prover_unknown", "prover_index {} is a vacant slot", attestation.prover_index);
    }
    return attestation;
  }

  const ChainContext& chain_;
  CpuBurner& cpu_burner_;
  ProofContext context_;
};

}  // namespace

Proof sign_stand_in_proof(const ChainContext& chain, const Statement& statement, uint32_t prover_index,
                          const SigningKey& proving_key) {
  Bytes argument = encode(Attestation{prover_index, proving_key.sign(hash_statement(statement).bytes)});
  argument.resize(get_argument_size(chain));
  return {statement, std::move(argument)};
}

std::unique_ptr<ProofVerifier> create_proof_verifier(const ChainContext& chain, CpuBurner& cpu_burner) {
  return std::make_unique<StandInVerifier>(chain, cpu_burner);
}

}  // namespace proofledger
