#pragma once

// A process cannot tell an old disk from an intact one, so it draws a challenge and waits for certificates that are
// provably newer than its start.
//
// A quorum certificate at (v, r) whose challenge root depends on the challenge was signed after the start. No
// certificate of a higher rank, and no certificate of a later view, existed before the start: it would share an honest
// signer with this one, and that signer's ranks only rise. So every vote of an earlier process is at most (v, r + K).
//
// A finality certificate above (v, r + K) then outranks all those votes. Its commit tip extends every block that
// one of them can finalize, so it replaces the forgotten lock.
//
// Both steps hold within one epoch. An epoch's validators can go on certifying its last block while others, who have
// the hand-over certificate, already run later epochs. So a certificate for that block proves nothing about the start.
// One for any other block shows that no hand-over certificate existed then, because every later certificate would have
// the last block as its commit tip. No earlier process has then signed in a later epoch.

#include <deque>
#include <map>

#include "consensus/messages.hpp"

namespace proofledger {

class RestartChallenge {
 public:
  /// `value` must be unpredictable, and drawn by this process.
  explicit RestartChallenge(const Hash& value) : value_(value) {}

  const Hash& get_value() const { return value_; }
  /// Returns true if `path` is a well-formed path of this challenge.
  bool add_path(NodeId sender, const ChallengePath& path);
  bool is_covered_by(const Hash& challenge_root) const;

  /// `certificate` must be verified.
  void observe_certificate(const QuorumCertificate& certificate);
  /// Returns the commit tip of the covering certificate, if there is one.
  const std::optional<BlockReference>& get_covering_tip() const { return covering_tip_; }
  /// Notes that the covering tip is not the last block of the epoch.
  void note_ordinary_tip() { is_tip_ordinary_ = true; }
  /// Returns true once a quorum certificate covers the challenge.
  bool is_covered() const { return covering_rank_.has_value(); }
  /// Returns true if the verified `certificate` is a finality certificate more than K rounds above the covering one,
  /// and the covering tip does not end the epoch: `certificate` finalizes another block, or the tip is noted as
  /// ordinary.
  bool is_confirmed_by(const QuorumCertificate& certificate) const;

 private:
  Hash value_;
  /// Anyone can make up a root that depends on the challenge, so each sender displaces only its own.
  std::map<NodeId, std::deque<Hash>> roots_;
  std::optional<Rank> covering_rank_;
  std::optional<BlockReference> covering_tip_;
  bool is_tip_ordinary_ = false;
};

}  // namespace proofledger
