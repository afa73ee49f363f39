#pragma once

#include "chain/certificate.hpp"

namespace proofledger {

/// The sum of the voting keys of some validators of one membership.
struct SignerKeySum {
  /// Nothing stands for all validators, and `keys` is then unused.
  std::optional<SignerSet> signers;
  BlsKeySum keys;
};

/// As the overload without `key_sum`, but adds only the keys in which the signers differ from those of `key_sum`.
/// `key_sum` must be default-constructed or from a call with the same `chain`. A valid signature replaces it.
Status verify_quorum_signature(const ChainContext& chain, const Hash& digest, const AggregateSignature& aggregate,
                               SignerKeySum& key_sum);

}  // namespace proofledger
