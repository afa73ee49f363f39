#pragma once

#include "consensus/consensus_context.hpp"
#include "consensus/consensus_engine.hpp"
#include "consensus/voting_record.hpp"
#include "leadership/producer_consensus.hpp"

namespace proofledger {

/// A producer's part in the consensus of one epoch. ProducerConsensus describes the methods.
class ProducerEngine : public ConsensusEngine {
 public:
  struct Dependencies {
    /// That of an EpochSwitch. It replaces `producer.runtime`.
    Runtime runtime;
    const EpochStart& epoch;
    const ProducerConsensus::Dependencies& producer;
    VotingRecordFile& record_file;
    /// Called after each ConsensusHost::on_finalized().
    Callback on_finalized;
  };

  /// `previous` is the engine of an earlier epoch in this process, or null.
  static std::unique_ptr<ProducerEngine> create(const Dependencies& dependencies, const ProducerEngine* previous);

  virtual void notify_extension_available() = 0;
  virtual void add_executed_header(const BlockHeader& header) = 0;
  virtual void add_finality_proof(const FinalityProof& proof) = 0;
  virtual Vote get_highest_vote() const = 0;
  virtual void suspect_leader(std::string_view reason) = 0;
  virtual void set_leader_preference(LeaderPreference preference) = 0;
};

}  // namespace proofledger
