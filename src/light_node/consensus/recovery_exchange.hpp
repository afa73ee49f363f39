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
/// and reports return the same way. A signed recovery spreads in all directions. This class stores nothing.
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
  /// Returns true if the draft of `start` has surveyed this process, and so this chain.
  bool is_named(const GenerationStart& start) const;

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

  struct SurveySigner {
    RateLimiter limiter{500ms, 8};
    OpenSurvey latest;
  };

  Status handle_survey(NodeId peer, const SignedSurvey& signed_survey);
  Status handle_report(const SignedReport& signed_report);
  void handle_announcement(NodeId peer, const RecoveryAnnouncement& announcement);
  void handle_generation_request(NodeId peer, const GenerationRequest& request) const;
  Status handle_recovery(NodeId peer, const SignedRecovery& signed_recovery);
  void announce_recovery(NodeId peer) const;
  void send_message(NodeId peer, const SharedBytes& message) const;

  const Dependencies dependencies_;
  const NodeId self_;
  /// Drawn for the first report.
  std::optional<Hash> process_id_;
  /// With the view floor of the last recovery that was sent on the link.
  std::map<NodeId, View> members_;
  /// Each signer displaces only its own surveys.
  std::map<PublicKey, SurveySigner> signers_;
  /// Of the adopted recovery; 0 without one.
  View view_floor_ = 0;
  SharedBytes recovery_message_;
};

}  // namespace proofledger
