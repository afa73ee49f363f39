#pragma once

#include "chain/halt_recovery.hpp"
#include "runtime/node.hpp"

namespace proofledger {

class Follower;

/// A producer's, validator's or aggregator's part in the consensus of one epoch.
class ConsensusEngine : public Node {
 public:
  virtual const Follower& get_follower() const = 0;
  virtual ConsensusState get_consensus_state() const = 0;
  /// `recovery` is verified, and for this epoch. `is_named` says that its process_ids has this process.
  virtual void apply_recovery(const HaltRecovery& recovery, bool is_named) = 0;
  /// Precedes the get_consensus_state() that answers a verified survey.
  virtual void on_survey_received(const Survey& /*survey*/) {}
  /// Returns true if no earlier process of this node has signed in an epoch after this engine's. `later_chain` is the
  /// context of one of those.
  virtual bool is_first_process_after_epoch(const ChainContext& /*later_chain*/) const { return false; }
  /// Returns this holder and the connected ones that have no certificate of the epoch, or none if this one has any.
  virtual std::vector<uint32_t> list_empty_holders() const { return {}; }
  /// Precedes apply_recovery().
  virtual void on_recovery_adopted(const SignedRecovery& /*recovery*/) {}
  /// Passes a client's unverified `operation` to a holder.
  virtual void adopt_generation_start(const StartGeneration& /*operation*/) {}
  /// Returns the highest generation number that a holder has synced or finalized.
  virtual uint64_t get_generation_number() const { return 0; }
};

}  // namespace proofledger
