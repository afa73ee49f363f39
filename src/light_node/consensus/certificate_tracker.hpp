#pragma once

#include <deque>

#include "consensus/consensus_context.hpp"

namespace proofledger {

/// The verified quorum certificates that a node still needs.
class CertificateTracker {
 public:
  explicit CertificateTracker(const ConsensusContext& context)
      : context_(context), highest_(make_genesis_certificate(context.chain)), finality_time_(context.get_time()) {}

  /// Returns true if `certificate` is the highest certificate or finality certificate so far.
  bool add_certificate(const QuorumCertificate& certificate);
  /// Returns true if add_certificate() would return true for a certificate of `vote`.
  bool is_new(const Vote& vote) const { return vote.rank > get_highest_rank() || is_new_finality(vote); }
  /// Returns true if a proposal of `rank` can still be voted for, or supply blocks to one that can.
  bool is_recent(const Rank& rank) const;

  const QuorumCertificate& get_highest() const { return highest_; }
  /// Returns the certificate of the round before the highest, if it is known. It may have justified an open ballot.
  const std::optional<QuorumCertificate>& get_previous() const { return previous_; }
  bool is_previous_rank(const Rank& rank) const { return Rank{rank.view, rank.round + 1} == get_highest_rank(); }
  const Rank& get_highest_rank() const { return highest_.vote.rank; }
  const std::optional<QuorumCertificate>& get_finality() const { return finality_; }
  Rank get_finality_rank() const { return finality_ ? finality_->vote.rank : Rank{}; }
  /// Returns when the highest finality certificate was added, or when the tracker was created.
  TimePoint get_finality_time() const { return finality_time_; }
  /// Returns the latest certificates with a challenge root. A path may arrive after its certificate.
  const std::deque<QuorumCertificate>& get_challenge_certificates() const { return challenge_certificates_; }
  /// Returns one of get_challenge_certificates(), or null.
  const QuorumCertificate* find_challenge_certificate(const Hash& challenge_root) const;

 private:
  bool is_new_finality(const Vote& vote) const;

  const ConsensusContext& context_;
  QuorumCertificate highest_;
  std::optional<QuorumCertificate> previous_;
  std::optional<QuorumCertificate> finality_;
  TimePoint finality_time_;
  std::deque<QuorumCertificate> challenge_certificates_;
};

}  // namespace proofledger
