#pragma once

#include "chain/custody.hpp"
#include "proof/statement.hpp"
#include "runtime/runtime.hpp"

namespace proofledger {

struct Proof {
  Statement statement;
  /// Opaque outside the proof system. The whole encoded Proof has the profile's proof_size.
  Bytes argument;
};

/// The verifying half of a proof system; prover/proof_system.hpp has the proving half. Thread-safe.
class ProofVerifier {
 public:
  virtual ~ProofVerifier() = default;

  /// Checks the argument, and that the statement's context is that of the verifier's chain and epoch.
  virtual Status verify(const Proof& proof) const = 0;
};

/// Returns the verifier of the proof system in use. Both arguments must outlive it.
std::unique_ptr<ProofVerifier> create_proof_verifier(const ChainContext& chain, CpuBurner& cpu_burner);

inline constexpr size_t extension_header_count_max = 64;
inline constexpr size_t extension_proof_count_max = 4;

/// One or more consecutive blocks with the evidence that a validator needs before it votes for them.
struct ChainExtension {
  std::vector<BlockHeader> headers;
  /// Adjacent proofs that begin and end on block boundaries and together cover exactly `headers`.
  std::vector<Proof> proofs;
  /// Certifies the last header's ordering id, or that of a descendant.
  CustodyCertificate custody;
};

/// Checks that `extension` continues `parent`, and verifies its proofs and its custody certificate. That must be
/// for `custody_block`, which the caller knows to extend the last header, or else for the last header.
Status verify_extension(const ChainContext& chain, const ProofVerifier& verifier, const BlockHeader& parent,
                        const ChainExtension& extension, const std::optional<BlockKey>& custody_block = {});

}  // namespace proofledger
