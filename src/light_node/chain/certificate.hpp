#pragma once

#include "chain/chain_context.hpp"

namespace proofledger {

struct Rank {
  View view = 0;
  uint64_t round = 0;

  auto operator<=>(const Rank&) const = default;
};

/// What a validator signs, together with the chain id, to vote for a proposal.
struct Vote {
  Epoch epoch = 0;
  Rank rank;
  BlockReference tip;
  /// Rank and tip of the quorum certificate that the proposal builds on.
  Rank justify_rank;
  BlockReference justify_tip;
  /// Merkle root of the restart challenges that the proposal covers; zero if there are none.
  Hash challenge_root;

  bool operator==(const Vote&) const = default;
};

/// A set of validator indexes: bit (index % 8) of byte (index / 8).
struct SignerSet {
  Bytes bits;

  static SignerSet create_empty(size_t member_count);
  bool contains(uint32_t index) const;
  void insert(uint32_t index);
  bool operator==(const SignerSet&) const = default;
};

struct AggregateSignature {
  SignerSet signers;
  BlsSignature signature;

  bool operator==(const AggregateSignature&) const = default;
};

/// A vote signed by over two-thirds of the stake.
struct QuorumCertificate {
  Vote vote;
  AggregateSignature aggregate;

  /// Returns true if this is a finality certificate for vote.justify_tip: its justify has the same view.
  bool is_finalizing() const { return vote.rank.view != 0 && vote.justify_rank.view == vote.rank.view; }
  bool operator==(const QuorumCertificate&) const = default;
};

/// Returns the message that validators sign.
Hash hash_vote(const Hash& chain_id, const Vote& vote);

/// Checks the bitmap's exact length and padding, that the signers are a quorum, and the signature over `digest`.
Status verify_quorum_signature(const ChainContext& chain, const Hash& digest, const AggregateSignature& aggregate);

/// Returns the certificate of rank (0, 0) for the epoch's base header. It is the only valid one without signers.
QuorumCertificate make_genesis_certificate(const ChainContext& chain);

Status verify_quorum_certificate(const ChainContext& chain, const QuorumCertificate& certificate);

inline constexpr size_t finality_header_count_max = 16384;

/// Shows that consecutive headers are final: `certificate` finalizes the last one.
struct FinalityProof {
  std::vector<BlockHeader> headers;
  QuorumCertificate certificate;
};

/// Checks the header count and chain, and that the certificate finalizes the last header, but not its signature.
/// For callers that have verified an equal certificate before.
Status verify_finality_linkage(const FinalityProof& proof);
/// verify_finality_linkage() and verify_quorum_certificate().
Status verify_finality_proof(const ChainContext& chain, const FinalityProof& proof);

}  // namespace proofledger
