#pragma once

#include <map>

#include "chain/certificate.hpp"

namespace proofledger {

/// The final headers that a client has verified: the newest, and a sample of older ones that thins with their age.
class SeenChain {
 public:
  /// Returns false if the verified `proof` has another header at a height that was seen.
  bool is_consistent(const FinalityProof& proof) const;
  /// `proof` must be consistent.
  void add_proof(const FinalityProof& proof);

  /// By height.
  const std::map<Height, Hash>& get_header_hashes() const { return header_hashes_; }
  /// Returns the proof of the highest header. It has no header before the first call of add_proof().
  const FinalityProof& get_newest_proof() const { return newest_proof_; }

 private:
  std::map<Height, Hash> header_hashes_;
  FinalityProof newest_proof_;
};

}  // namespace proofledger
