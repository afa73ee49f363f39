#pragma once

// A producer's part in consensus: it forwards proposals and votes between the leader and the validators, tracks
// finality, takes part in view changes and, as leader, proposes. It knows nothing about transactions.

#include <memory>
#include <optional>
#include <string_view>

#include "chain/block_descriptor.hpp"
#include "chain/halt_recovery.hpp"
#include "chain/vote_tips.hpp"
#include "consensus/settings.hpp"
#include "leadership/leader_preference.hpp"
#include "membership/handover_store.hpp"
#include "proof/proof.hpp"
#include "runtime/node.hpp"
#include "storage/header_store.hpp"

namespace proofledger {

/// A view whose view certificate was verified.
struct ActiveView {
  /// Views restart in each epoch, so this is (epoch << 40) + the view within the epoch.
  View view = 0;
  uint32_t leader = 0;
  /// Every proposal of the view extends this block.
  BlockReference base;
  /// How long this producer was in the view before it had that certificate.
  Duration join_duration{};
};

/// The producer's block pipeline, as consensus sees it. Called on the protocol thread; it may call back.
class ConsensusHost {
 public:
  virtual ~ConsensusHost() = default;

  /// Reports the latest epoch, whose hand-over is durable. It can skip epochs, and precede on_finalized() for its base.
  virtual void on_epoch_started(std::shared_ptr<const ChainContext> chain) = 0;
  /// Views are reported in ascending order. A producer is reported as leader only of a view that this process started.
  virtual void on_view_started(const ActiveView& view) = 0;
  /// Reports each verified quorum certificate that is ranked above all earlier ones.
  virtual void on_block_certified(const Vote& vote) = 0;
  /// Reports each verified proposal that is ranked above all earlier ones.
  virtual void on_proposal_verified(const Vote& vote) = 0;
  /// Validators may be locked on any ancestor of `tips`, which descend along one chain, and the view gets no quorum
  /// certificate unless it commits those blocks. A tip may be withheld or unprovable; a locked block is neither. The
  /// list is empty from the view's first certificate on.
  virtual void set_inherited_tips(std::vector<BlockKey> tips) = 0;
  /// Validators may be locked on `blocks`, and a LockProof, LockClaims or a quorum certificate show that each has had
  /// custody. Holds until the next call or epoch.
  virtual void set_locked_blocks(std::vector<BlockKey> blocks) = 0;
  /// Returns true while a new leader is about to know which blocks it can propose. That lasts a bounded time.
  virtual bool is_selecting_tail() const { return false; }
  /// Returns true while proofs are on their way for the inherited blocks on this producer's chain.
  virtual bool is_proving_inherited_blocks() const = 0;
  /// Returns how long blocks wait for this holder's own disk. No other leader would finalize them sooner.
  virtual Duration get_disk_delay() { return {}; }
  /// Called when a view certificate covers this process's restart challenge. The holder must then attest: after a power
  /// loss, no finality certificate forms before the locked blocks have custody again.
  virtual void on_challenge_joined() = 0;
  /// Reports each verified halt recovery before consensus applies it.
  virtual void on_recovery_adopted(const SignedRecovery& /*recovery*/) {}
  /// See ConsensusEngine.
  virtual void adopt_generation_start(const StartGeneration& /*operation*/) {}
  /// Returns the highest generation number that the holder has synced or finalized.
  virtual uint64_t get_generation_number() const { return 0; }
  /// See ConsensusEngine.
  virtual void on_survey_received(const Survey& /*survey*/) {}
  /// Returns all of a report's inventory but its certificate and timestamp.
  virtual HolderInventory collect_inventory(Height /*final_height*/) { return {}; }
  /// `proof` continues the previous one, and is already readable from the HeaderStore.
  virtual void on_finalized(const FinalityProof& proof) = 0;
  /// Called once, when a certificate covers this process's restart challenge. Every block that was final before the
  /// process started is at or below `height`, and consensus will finalize at least that height.
  virtual void on_challenge_covered(Height height) = 0;
  /// Returns proven, custody-certified blocks that follow `parent`, if there are any. The leader must propose them.
  /// With `order_tip`, they do not pass that block, and the custody certificate is for it.
  virtual std::optional<ChainExtension> find_extension(const BlockReference& parent,
                                                       const std::optional<BlockKey>& order_tip) = 0;
  /// Returns the height up to which the leader's blocks are proven, committed and have custody.
  virtual Height get_committable_height() const { return UINT64_MAX; }
  /// Returns the leader's blocks after `parent` whose first vote round is due, and at least those up to `height_min`.
  /// At most extension_header_count_max; none if `parent` is not on its chain.
  virtual std::vector<BlockDescriptor> list_ordered_blocks(const BlockKey& parent, Height height_min) const = 0;
  /// Lets the leader order the waiting transactions, because a proposal is about to leave.
  virtual void cut_block() = 0;
  virtual void on_proposal_sent(const Vote& vote) = 0;
  /// Returns true if there are such blocks. It tells a stalled leader from slow proving.
  virtual bool has_extension(const BlockReference& parent, const std::optional<BlockKey>& order_tip) const = 0;
  /// Returns the height up to which this holder has the data of every block that it needs to continue.
  virtual Height get_durable_height() const = 0;
  /// Returns true if `block` is on the chain that this holder executes.
  virtual bool is_on_chain(const BlockKey& /*block*/) const { return false; }
  /// Returns true if this holder can read `tip` and each of its ancestors above `base_height` from its disk.
  /// Blocking, and called on a job queue.
  virtual bool has_intact_chain(BlockKey tip, Height base_height) const = 0;
  /// Returns the highest height whose finality certificate a release quorum of the current epoch's holders has synced.
  virtual Height get_quorum_synced_height() const = 0;
  /// Returns the highest height whose receipts this holder may give to clients.
  virtual Height get_released_height() const = 0;
};

class ProducerConsensus : public TransportHandler {
 public:
  struct Dependencies {
    Runtime runtime;
    HandoverStore& handover_store;
    ConsensusSettings settings;
    uint32_t producer_index;
    const SigningKey& identity_key;
    HeaderStore& header_store;
    std::filesystem::path directory;
    ConsensusHost& host;
    /// See EpochSwitch.
    std::optional<Epoch> first_process_epoch;
  };

  /// The producer dials the other producers, and passes on Channel::consensus, Channel::membership and all link
  /// events. Consensus calls the host only from later events.
  static std::unique_ptr<ProducerConsensus> create(const Dependencies& dependencies);

  /// Tells a leader that ConsensusHost::find_extension() or list_ordered_blocks() may have more to return.
  virtual void notify_extension_available() = 0;
  /// Supplies a header that this producer computed, so that it can link certificates and serve validators even if every
  /// copy of the proposal was lost.
  virtual void add_executed_header(const BlockHeader& header) = 0;
  /// Supplies a verified proof from outside the membership. It is ignored unless it extends the final header, and may
  /// be while another is being appended.
  virtual void add_finality_proof(const FinalityProof& proof) = 0;
  /// Returns the vote of the highest certificate of the current epoch.
  virtual Vote get_highest_vote() const = 0;
  /// Returns true if `start` names this process, and is_start_outdated() is false.
  virtual bool does_start_fit(const GenerationStart& start) const = 0;
  /// Supplies the delta of an epoch's last block, each time that block is executed. Once `header` is final and a
  /// release quorum has synced its certificate, consensus assembles the hand-over.
  virtual void add_membership_delta(const BlockHeader& header, MembershipDelta delta) = 0;
  /// Tells consensus that ConsensusHost::get_quorum_synced_height() may have risen.
  virtual void notify_finality_synced() = 0;
  /// Requests a view change. The request lapses unless it is repeated at least every 250 ms. Consensus itself detects a
  /// silent or disconnected leader, invalid or conflicting proposals, and finality that stalls despite an extension.
  virtual void suspect_leader(std::string_view reason) = 0;
  virtual void add_status(NodeStatus& status) const = 0;
  /// Asks the other producers to move to a view with another leader, and to skip this one from now on.
  virtual void start_draining() = 0;
  /// Holds until the next call or epoch.
  virtual void set_leader_preference(LeaderPreference preference) = 0;
  /// See Node.
  virtual bool is_slot_outdated() const = 0;
  /// See EpochSwitch.
  virtual std::optional<Epoch> find_first_process_epoch() const = 0;
};

}  // namespace proofledger
