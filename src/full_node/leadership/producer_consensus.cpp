#include "leadership/producer_consensus.hpp"

#include "consensus/epoch_switch.hpp"
#include "consensus/recovery_checks.hpp"
#include "leadership/producer_engine.hpp"
#include "storage/stored_finality.hpp"

namespace proofledger {
namespace {

// The record names no key, so that a copy of another holder's directory starts. Such a copy is ignored.
std::unique_ptr<VotingRecordFile> open_record_file(const ProducerConsensus::Dependencies& dependencies) {
  auto file = VotingRecordFile::open(dependencies.runtime.file_system, dependencies.directory,
                                     dependencies.handover_store.get_genesis_chain(), PublicKey());
  if (!file) throw IoError(file.error().message);
  return std::move(*file);
}

/// Runs one ProducerEngine after the other, and assembles the hand-overs between them.
class EngineSequence final : public ProducerConsensus {
 public:
  explicit EngineSequence(Dependencies dependencies)
      : dependencies_(std::move(dependencies)),
        record_file_(open_record_file(dependencies_)),
        epochs_({.runtime = dependencies_.runtime,
                 .store = dependencies_.handover_store,
                 .headers = dependencies_.header_store,
                 .role = NodeRole::producer,
                 .identity_key = dependencies_.identity_key,
                 .create_engine = std::bind_front(&EngineSequence::create_engine, this),
                 .first_process_epoch = dependencies_.first_process_epoch,
                 .is_on_chain = std::bind_front(&ConsensusHost::is_on_chain, &dependencies_.host)}) {
    epochs_.start_engine();
  }

  void on_connected(NodeId peer) override { epochs_.on_connected(peer); }
  void on_disconnected(NodeId peer) override { epochs_.on_disconnected(peer); }
  Status on_message(NodeId peer, Channel channel, ByteSpan message) override {
    return epochs_.on_message(peer, channel, message);
  }

  void notify_extension_available() override { engine_->notify_extension_available(); }
  void add_executed_header(const BlockHeader& header) override { engine_->add_executed_header(header); }
  void add_finality_proof(const FinalityProof& proof) override { engine_->add_finality_proof(proof); }
  Vote get_highest_vote() const override { return engine_->get_highest_vote(); }
  bool does_start_fit(const GenerationStart& start) const override {
    return epochs_.is_named(start) && !is_start_outdated(engine_->get_follower(), start);
  }
  void suspect_leader(std::string_view reason) override { engine_->suspect_leader(reason); }
  void start_draining() override { engine_->start_draining(); }
  void set_leader_preference(LeaderPreference preference) override {
    engine_->set_leader_preference(std::move(preference));
  }
  bool is_slot_outdated() const override { return epochs_.is_slot_outdated(); }
  std::optional<Epoch> find_first_process_epoch() const override { return epochs_.find_first_process_epoch(); }

  void add_membership_delta(const BlockHeader& header, MembershipDelta delta) override {
    unfinalized_handover_ = {.delta = std::move(delta), .finality = {.headers = {header}}};
    submit_handover();
  }

  void notify_finality_synced() override { submit_handover(); }

  void add_status(NodeStatus& status) const override {
    NodeStatus own_status = epochs_.get_status();
    status.numbers.merge(own_status.numbers);
    status.labels.merge(own_status.labels);
    status.node_lists.merge(own_status.node_lists);
    status.absent_members = std::move(own_status.absent_members);
  }

 private:
  ConsensusEngine& create_engine(const Runtime& runtime, const EpochStart& epoch) {
    const auto on_finalized = [this] {
      epochs_.get_tracker().note_progress();
      submit_handover();
    };
    const bool is_first_engine = engine_ == nullptr;
    engine_ = ProducerEngine::create({runtime, epoch, dependencies_, *record_file_, on_finalized}, engine_.get());
    if (!is_first_engine) dependencies_.host.on_epoch_started(epoch.chain);
    return *engine_;
  }

  // The holders of this epoch endorse its Joins, so they must be unable to forget its end before the next one begins.
  // A later final header shows that the hand-over has existed.
  bool is_end_of_epoch_synced(const BlockHeader& last_header) const {
    return dependencies_.host.get_quorum_synced_height() >= last_header.height ||
           get_stored_finality(dependencies_.header_store).epoch > last_header.epoch;
  }

  void submit_handover() {
    if (!unfinalized_handover_) return;
    const BlockHeader& header = unfinalized_handover_->finality.headers.front();
    if (header.epoch != epochs_.get_tracker().get_chain()->membership.epoch ||
        header.height > dependencies_.header_store.get_last_header().height) {
      return;
    }
    if (!is_end_of_epoch_synced(header)) return;
    // A store that has caught up under a later epoch's certificate has none for this header; the peers then have it.
    auto proof = dependencies_.header_store.read_finality_proof(header.height, 1);
    if (!proof || proof->headers != std::vector{header}) return;
    unfinalized_handover_->finality = std::move(*proof);
    epochs_.get_tracker().add_handover(*std::exchange(unfinalized_handover_, std::nullopt));
  }

  const Dependencies dependencies_;
  const std::unique_ptr<VotingRecordFile> record_file_;
  EpochSwitch epochs_;
  std::unique_ptr<ProducerEngine> engine_;
  /// For the last block of an epoch that the host executed most recently. It has no certificate yet.
  std::optional<Handover> unfinalized_handover_;
};

}  // namespace

std::unique_ptr<ProducerConsensus> ProducerConsensus::create(const Dependencies& dependencies) {
  return std::make_unique<EngineSequence>(dependencies);
}

}  // namespace proofledger
