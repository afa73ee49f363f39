#pragma once

#include <deque>
#include <functional>
#include <map>

#include "chain/signer_key_sum.hpp"
#include "consensus/consensus_context.hpp"

namespace proofledger {

/// Verifies quorum signatures on the crypto queue, once for each digest.
class CertificateVerifier {
 public:
  /// Receives a valid aggregate for the digest, which need not be the submitted one, or nothing.
  using OnVerified = std::function<void(const std::optional<AggregateSignature>&)>;

  explicit CertificateVerifier(ConsensusContext& context);

  /// Calls `on_verified` at once if `digest` was verified recently. The caller bounds the number of calls.
  void verify_aggregate(const Hash& digest, const AggregateSignature& aggregate, OnVerified on_verified);
  /// Remembers an aggregate that this node has verified otherwise.
  void add_verified(const Hash& digest, const AggregateSignature& aggregate);
  bool is_verified(const Hash& digest) const { return find_verified(digest) != nullptr; }

 private:
  const AggregateSignature* find_verified(const Hash& digest) const;

  ConsensusContext& context_;
  /// Of the latest valid aggregate. Consecutive quorums mostly consist of the same validators.
  SignerKeySum key_sum_;
  Hash genesis_digest_;
  AggregateSignature genesis_aggregate_;
  std::deque<std::pair<Hash, AggregateSignature>> verified_;
  /// Keyed by digest and aggregate, so that a forged copy cannot fail a valid one.
  std::map<Hash, std::vector<OnVerified>> running_;
};

}  // namespace proofledger
