#pragma once

#include <map>
#include <set>

#include "consensus/consensus_engine.hpp"
#include "membership/messages.hpp"
#include "overlay/rate_limiter.hpp"
#include "runtime/runtime.hpp"

namespace proofledger {

/// Carries the messages of a halt recovery during one epoch, on whatever links the node has: validators at home have no
/// address, and a halted chain has no leader. Surveys go from a client through holders and relays to all validators,
/// and reports return the same way. A signed recovery spreads in all directions. Nothing is stored on disk.
class RecoveryExchange {
 public:
  struct Dependencies {
    Runtime runtime;
    std::shared_ptr<const ChainContext> chain;
    const SigningKey& identity_key;
    ConsensusEngine& engine;
  };

  explicit RecoveryExchange(Dependencies dependencies);

  /// `peer` is a connected holder or validator that runs the same epoch.
  void add_member(NodeId peer);
  void remove_peer(NodeId peer);
  /// `peer` is a client or an added member.
  Status handle_message(NodeId peer, const HaltMessage& message);

  /// Returns true if this process may hold submissions and was not surveyed for a recovery that it has received. Their
  /// senders may have relied on blocks that the recovery replaced, so it adopts no recovery, and must restart.
  bool has_missed_recovery() const { return has_missed_recovery_; }
  /// Returns true unless this node has a recovery that `peer` has not announced on the current link.
  bool has_adopted_recovery(NodeId peer) const;

 private:
  struct OpenSurvey {
    Survey survey;
    Signature signature;
    /// The peers that the reports go to.
    std::set<NodeId> requesters;
    /// Encoded, by their author.
    std::map<NodeId, SharedBytes> reports;
    bool is_forwarded = false;
  };

  struct MemberLink {
    /// The view floor of the last recovery that was sent on the link.
    View sent_floor = 0;
    View announced_floor = 0;
  };

  struct SurveySigner {
    RateLimiter limiter{500ms, 8};
    OpenSurvey latest;
  };

  Status handle_survey(NodeId peer, const SignedSurvey& signed_survey);
  Status handle_report(const SignedReport& signed_report);
  void handle_announcement(NodeId peer, const RecoveryAnnouncement& announcement);
  Status handle_recovery(NodeId peer, const SignedRecovery& signed_recovery);
  void announce_recovery(NodeId peer) const;
  void send_message(NodeId peer, const SharedBytes& message) const;

  const Dependencies dependencies_;
  const NodeId self_;
  /// Drawn for the first report.
  std::optional<Hash> process_id_;
  /// This process has reported to a survey since it last adopted a recovery.
  bool is_surveyed_ = false;
  /// The final height of its last report.
  std::optional<Height> reported_height_;
  bool has_missed_recovery_ = false;
  std::map<NodeId, MemberLink> members_;
  /// Each signer displaces only its own surveys.
  std::map<PublicKey, SurveySigner> signers_;
  /// Of the adopted recovery; 0 without one.
  View view_floor_ = 0;
  SharedBytes recovery_message_;
};

}  // namespace proofledger
