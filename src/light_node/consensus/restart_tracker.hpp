#pragma once

#include "consensus/certificate_tracker.hpp"
#include "consensus/header_tree.hpp"
#include "overlay/challenge_router.hpp"

namespace proofledger {

/// Reports this process's restart challenge until certificates confirm it, and carries the result into later epochs.
class RestartTracker {
 public:
  RestartTracker(ConsensusContext& context, ChallengeRouter& router);

  /// `previous` is the tracker of an earlier epoch in this process.
  void inherit_state(const RestartTracker& previous);
  bool is_report_due() const { return context_.get_time() >= next_report_time_; }
  void report_challenge(bool is_view_changing);
  /// Sets the recovery height to `final_height` if the highest finality certificate confirms the challenge.
  void update_recovery(const CertificateTracker& certificates, const HeaderTree& headers, Height final_height);

  RestartChallenge& get_challenge() { return challenge_; }
  const RestartChallenge& get_challenge() const { return challenge_; }
  std::optional<Height> get_recovery_height() const { return recovery_height_; }
  bool is_first_process() const { return is_first_process_; }
  /// See ConsensusEngine.
  bool is_first_process_after_epoch(const ChainContext& later_chain) const;

 private:
  ConsensusContext& context_;
  ChallengeRouter& router_;
  RestartChallenge challenge_;
  TimePoint next_report_time_ = TimePoint::min();
  std::optional<Height> recovery_height_;
  bool is_first_process_ = false;
};

}  // namespace proofledger
