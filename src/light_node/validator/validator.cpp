#include "validator/validator.hpp"

#include "consensus/epoch_switch.hpp"
#include "overlay/probe_scheduler.hpp"
#include "overlay/standby_selector.hpp"
#include "storage/stored_finality.hpp"
#include "validator/confirmed_height.hpp"
#include "validator/voter.hpp"

namespace proofledger {
namespace {

constexpr Duration tick_interval = 100ms;
constexpr Duration resubscription_interval = 3s;
/// Covers the difference between the paths through two relays, and the verification of a certificate.
constexpr Duration sync_delay_min = 70ms;
/// What a relay needs on a 10 Mbit/s uplink to push one byte to half of its group.
constexpr Duration push_duration_per_byte = 8us;
constexpr Duration announcement_timeout = 700ms;
/// While the leader is heard, a challenge gets a path well within this time unless the upstreams drop it.
constexpr Duration challenge_timeout = 2500ms;

Status check_options(const ChainContext& chain, const ValidatorOptions& options) {
  const std::vector<ValidatorMember>& validators = chain.membership.validators;
  if (options.validator_index >= validators.size()) {
    return make_error("validator_index_invalid", "validator index {} is not below the validator count {}",
                      options.validator_index, validators.size());
  }
  if (BlsSigningKey(options.key_seed).get_public_key() != validators[options.validator_index].voting_key) {
    return make_error("validator_key_mismatch", "the key does not match the voting key of validator {}",
                      options.validator_index);
  }
  return {};
}

Result<std::unique_ptr<VotingRecordFile>> open_record_file(FileSystem& file_system, const ChainContext& chain,
                                                           const ValidatorOptions& options,
                                                           std::optional<StartId> start_id) {
  return VotingRecordFile::open(file_system, options.data_directory, chain,
                                SigningKey(options.key_seed).get_public_key(), std::move(start_id));
}

Result<StartId> load_start_id(FileSystem& file_system, const ChainContext& chain, const ValidatorOptions& options,
                              const Hash& next_id, uint64_t wall_time_ms) {
  return StartId::load(file_system, {options.data_directory, options.start_id_file, chain.chain_id,
                                     SigningKey(options.key_seed).get_public_key(), next_id, wall_time_ms,
                                     options.fallback_start_id_file});
}

/// The files of a validator, which outlive its epochs.
struct ValidatorStores {
  std::unique_ptr<HandoverStore> handovers;
  std::unique_ptr<HeaderStore> headers;
  std::unique_ptr<VotingRecordFile> record_file;
  std::unique_ptr<ConfirmedHeight> confirmed_height;
  std::unique_ptr<ChainDiscarder> discarder;
};

/// A validator during one epoch.
class ValidatorEngine final : public ConsensusEngine, private FollowerListener {
 public:
  ValidatorEngine(const Runtime& runtime, const EpochStart& epoch, const ValidatorOptions& options,
                  const ValidatorStores& stores, Callback on_finalized)
      : context_(runtime, epoch, options.consensus, make_validator_id(options.validator_index)),
        on_finalized_(std::move(on_finalized)),
        confirmed_height_(*stores.confirmed_height),
        discarder_(*stores.discarder),
        verifier_(create_proof_verifier(context_.chain, runtime.cpu_burner)),
        follower_(context_, *verifier_, *stores.headers, *this),
        upstreams_(runtime, context_.chain, context_.topology, context_.links, options.validator_index,
                   context_.estimate_relay_delay()),
        probes_(runtime, context_.topology, context_.links, upstreams_, context_.self, context_.estimate_relay_delay()),
        standby_(runtime.scheduler, context_.topology, context_.links, options.validator_index),
        aggregators_(runtime, context_.chain, options.validator_index,
                     [this](NodeId aggregator, Ping ping) { context_.send(aggregator, ping); }),
        voter_({context_, follower_, upstreams_, aggregators_, discarder_,
                [this](const Error& error) { count_rejection(error); }},
               options.key_seed, *stores.record_file),
        challenge_path_time_(context_.get_time()) {
    runtime.scheduler.schedule_periodic(tick_interval, [this] { run_tick(); });
    runtime.scheduler.schedule_periodic(resubscription_interval, [this] { renew_silent_subscriptions(); });
  }

  void inherit_state(const ValidatorEngine& previous) {
    follower_.inherit_state(previous.follower_);
    upstreams_.inherit_state(previous.upstreams_);
    voter_.advance();
  }

  NodeStatus get_status() const override {
    const std::optional<Height> recovery_height = follower_.get_recovery_height();
    // The confirmed height is at most the final one. An earlier process may have shown any height up to
    // recovery_height.
    NodeStatus status{.is_ready = recovery_height && confirmed_height_.get_height() >= *recovery_height};
    if (context_.settings.header_retention_count == 0 && follower_.get_header_repairer().has_damage()) {
      status.is_restoring_history = std::exchange(status.is_ready, false);
    }
    follower_.add_status(status);
    status.numbers["finalized_height"] = confirmed_height_.get_height();
    voter_.add_status(status);
    status.numbers["upstream_count"] = context_.links.get_upstreams().size();
    status.numbers["fallbacks_total"] = upstreams_.get_fallback_count();
    status.numbers["uses_aggregator"] = aggregators_.is_reliable() ? 1 : 0;
    status.numbers["fetches_total"] = fetch_count_;
    uint64_t& rejection_total = status.numbers["proposals_rejected_total"];
    for (const auto& [code, count] : rejection_counts_) {
      status.numbers[fmt::format("proposals_rejected_{}_total", code)] = count;
      rejection_total += count;
    }
    return status;
  }

  const Follower& get_follower() const override { return follower_; }
  ConsensusState get_consensus_state() const override { return voter_.get_consensus_state(); }

  bool is_first_process_after_epoch(const ChainContext& later_chain) const override {
    return follower_.get_restart_tracker().is_first_process_after_epoch(later_chain);
  }

  void apply_recovery(const HaltRecovery& recovery, bool is_named) override {
    follower_.restore_state(recovery.view_floor, recovery.lock);
    if (is_named) voter_.apply_recovery(recovery);
  }

  void on_connected(NodeId peer) override {
    if (upstreams_.is_selected(peer)) subscribe(peer);
    aggregators_.set_connected(peer, true);
    update_aggregator();
  }

  void on_disconnected(NodeId peer) override {
    follower_.remove_peer(peer);
    aggregators_.set_connected(peer, false);
    update_aggregator();
  }

  Status on_message(NodeId peer, Channel channel, ByteSpan message) override {
    return follower_.handle_message(peer, channel, message);
  }

 private:
  void on_state_changed() override { voter_.advance(); }

  void on_finalized(const FinalityProof&) override { on_finalized_(); }

  bool try_discard_chain() override { return discarder_.try_start_discard(); }

  void on_proposal_rejected(View view, const Error& error, RejectionBasis) override {
    context_.runtime.logger.warn("rejected a proposal of view {}: {}: {}", view, error.code, error.message);
    count_rejection(error);
  }

  void on_equivocation(const SignedProposal&, const SignedProposal&) override { ++rejection_counts_["equivocation"]; }

  void on_heartbeat(const Heartbeat& heartbeat) override {
    aggregators_.set_faulty_aggregators(heartbeat.aggregation_faults.faulty_aggregators);
    if (heartbeat.sum_sample) {
      const ProducerMember& leader = context_.chain.membership.producers[context_.chain.get_leader(heartbeat.view)];
      aggregators_.handle_sample(*heartbeat.sum_sample, leader.failure_domain, context_.estimate_relay_delay());
    }
    update_aggregator();
    const Height final_height = follower_.get_headers().get_final_header().height;
    if (confirmed_height_.get_height() < final_height && !discarder_.has_started()) {
      const Height height = find_confirmed_height(context_.chain, heartbeat.view, heartbeat.confirmations);
      if (height != 0) discarder_.forbid_discard();
      confirmed_height_.raise_height(std::min(final_height, height));
    }
    voter_.handle_tallies(heartbeat.tallies);
    if (!follower_.is_first_process() && !follower_.get_challenge().is_covered() && heartbeat.tallies.empty() &&
        context_.get_time() >= challenge_path_time_ + challenge_timeout + context_.estimate_relay_delay()) {
      upstreams_.note_omission();
    }
    check_announced_state(heartbeat.state);
    sync_if_still_behind(heartbeat.state, context_.links.get_upstreams());
  }

  void on_pong(NodeId peer, const Pong& pong) override {
    aggregators_.handle_pong(peer, pong);
    update_aggregator();
  }

  void on_slow_notice(NodeId peer, const SlowNotice& notice) override {
    upstreams_.note_slow_upstream(peer, notice.duration_ms * 1ms);
  }

  /// Moves the subscription to the selected aggregator, and updates the modes of the other upstreams.
  void update_aggregator() {
    const std::optional<NodeId> previous = aggregators_.get_aggregator();
    aggregators_.update_selection();
    const std::optional<NodeId> current = aggregators_.get_aggregator();
    if (previous && previous != current) {
      context_.links.remove_peer(*previous);
      context_.send(*previous, SyncRequest{.mode = SubscriptionMode::none});
    }
    if (current && current != previous) subscribe(*current);
    update_upstream_modes();
    voter_.end_relay_bypass();
  }

  void on_proposal_announced(NodeId peer, const BallotId& ballot) override {
    sync_if_still_behind({.certified_view = ballot.rank.view, .ballots = {ballot}}, {peer});
  }

  void on_proposal_delivered(NodeId peer, bool is_first_copy) override {
    if (!is_first_copy) return aggregators_.note_later_copy(peer);
    const bool is_standby = context_.links.get_upstream_mode(peer) == SubscriptionMode::standby;
    if (is_standby && !aggregators_.is_reliable()) standby_.note_first_delivery(peer);
    // Without a request, the copy was pushed before the upstream learned of its mode.
    const bool is_fetched = std::exchange(has_requested_sync_, false) && is_standby;
    // During the bypass no ballot has waited for the fetch, so it does not justify a second push of each proposal.
    aggregators_.note_delivery(peer, is_fetched && !follower_.are_relays_bypassed());
    update_aggregator();
  }

  /// Gives the primary upstream time to deliver what `state` names, and then asks `peers` for it.
  void sync_if_still_behind(const SyncState& state, const std::set<NodeId>& peers) {
    if (!follower_.is_behind(state)) return;
    const Duration delay =
        sync_delay_min + std::max<Duration>(context_.estimate_relay_delay(),
                                            push_duration_per_byte * context_.chain.genesis.proof_profile.proof_size);
    context_.runtime.scheduler.schedule(delay, [this, state, peers] {
      if (!follower_.is_behind(state)) return;
      ++fetch_count_;
      has_requested_sync_ = true;
      for (const NodeId peer : peers) {
        if (context_.links.is_upstream(peer)) follower_.request_sync(peer);
      }
    });
  }

  Links::UpstreamModes select_upstream_modes() const {
    Links::UpstreamModes modes;
    if (context_.settings.redundant_push != 0) return modes;
    if (aggregators_.is_reliable()) {
      for (const NodeId peer : context_.topology.get_home_upstreams(context_.self.index))
        modes[peer] = SubscriptionMode::standby;
    } else if (const std::optional<NodeId> standby = standby_.select_standby()) {
      modes[*standby] = SubscriptionMode::standby;
    }
    return modes;
  }

  void update_upstream_modes() {
    for (const NodeId peer : context_.links.set_upstream_modes(select_upstream_modes())) follower_.request_sync(peer);
  }

  void on_heartbeat_delivered(NodeId peer, TimePoint time) override {
    upstreams_.note_heartbeat(peer, time);
    heard_upstreams_.insert(peer);
  }

  void on_challenge_path() override { challenge_path_time_ = context_.get_time(); }

  void subscribe(NodeId peer) {
    // A producer needs most of challenge_timeout to make the leader cover the challenge, or to have it replaced.
    if (peer.role == NodeRole::producer) challenge_path_time_ = context_.get_time();
    update_upstream_modes();
    context_.links.add_upstream(peer);
    follower_.request_sync(peer);
    follower_.restart_challenge_routing();
    voter_.resend_signatures(peer);
  }

  /// A lost subscription would otherwise go unnoticed for as long as the other upstream delivers.
  void renew_silent_subscriptions() {
    for (const NodeId peer : context_.links.get_upstreams()) {
      if (!heard_upstreams_.contains(peer)) follower_.request_sync(peer);
    }
    heard_upstreams_.clear();
  }

  /// Detects upstreams that pass heartbeats on, but not what the heartbeats announce.
  void check_announced_state(const SyncState& leader_state) {
    if (const auto& pending = follower_.get_pending_join()) {
      // A later attempt, or the Join of a later view, has replaced the announced one.
      std::erase_if(announced_state_.ballots,
                    [&](const BallotId& ballot) { return ballot.rank <= Rank{pending->request.join.view, 0}; });
    }
    if (follower_.is_behind(announced_state_)) {
      if (context_.get_time() < announcement_time_ + announcement_timeout + context_.estimate_relay_delay()) return;
      upstreams_.note_omission();
    }
    announced_state_ = leader_state;
    announcement_time_ = context_.get_time();
  }

  void run_tick() {
    const auto& pending_join = follower_.get_pending_join();
    const HeaderRepairer& repairer = follower_.get_header_repairer();
    upstreams_.update_fallback(pending_join.has_value());
    probes_.update_probe({.finality_time = follower_.get_finality_time(),
                          .pending_view = pending_join ? pending_join->request.join.view : 0,
                          .is_repair_stalled = repairer.is_stalled(),
                          .repaired_count = repairer.get_repaired_count()});
    update_aggregator();
    follower_.run_maintenance();
  }

  void count_rejection(const Error& error) { ++rejection_counts_[error.code.get_name()]; }

  ConsensusContext context_;
  Callback on_finalized_;
  ConfirmedHeight& confirmed_height_;
  ChainDiscarder& discarder_;
  std::unique_ptr<ProofVerifier> verifier_;
  Follower follower_;
  UpstreamSelector upstreams_;
  ProbeScheduler probes_;
  StandbySelector standby_;
  AggregatorSelector aggregators_;
  Voter voter_;
  uint64_t fetch_count_ = 0;
  /// Since the last new proposal.
  bool has_requested_sync_ = false;
  std::map<std::string, uint64_t> rejection_counts_;
  TimePoint challenge_path_time_;
  /// Upstreams that delivered a heartbeat in the current resubscription interval.
  std::set<NodeId> heard_upstreams_;
  SyncState announced_state_;
  TimePoint announcement_time_;
};

class ValidatorNode final : public Validator {
 public:
  ValidatorNode(const Runtime& runtime, ValidatorOptions options, ValidatorStores stores)
      : options_(std::move(options)),
        stores_(std::move(stores)),
        epochs_({.runtime = runtime,
                 .store = *stores_.handovers,
                 .headers = *stores_.headers,
                 .role = NodeRole::validator,
                 .identity_key = identity_key_,
                 .create_engine = std::bind_front(&ValidatorNode::create_engine, this),
                 .first_process_epoch = options_.first_process_epoch,
                 .on_handover_refuted = [this](const FinalityProof&) { stores_.discarder->try_start_discard(); }}) {
    epochs_.start_engine();
  }

  void on_connected(NodeId peer) override { epochs_.on_connected(peer); }
  void on_disconnected(NodeId peer) override { epochs_.on_disconnected(peer); }
  Status on_message(NodeId peer, Channel channel, ByteSpan message) override {
    return epochs_.on_message(peer, channel, message);
  }
  NodeStatus get_status() const override { return epochs_.get_status(); }
  bool is_slot_outdated() const override { return epochs_.is_slot_outdated() || stores_.discarder->needs_restart(); }
  const HeaderStore& get_header_store() const override { return *stores_.headers; }
  const EpochSource& get_epochs() const override { return *stores_.handovers; }
  std::optional<Epoch> find_first_process_epoch() const override { return epochs_.find_first_process_epoch(); }

 private:
  ConsensusEngine& create_engine(const Runtime& runtime, const EpochStart& epoch) {
    auto engine = std::make_unique<ValidatorEngine>(runtime, epoch, options_, stores_,
                                                    [this] { epochs_.get_tracker().note_progress(); });
    if (engine_) engine->inherit_state(*engine_);
    engine_ = std::move(engine);
    return *engine_;
  }

  const ValidatorOptions options_;
  const SigningKey identity_key_{options_.key_seed};
  const ValidatorStores stores_;
  EpochSwitch epochs_;
  std::unique_ptr<ValidatorEngine> engine_;
};

}  // namespace

Status Validator::initialize(FileSystem& file_system, const ChainContext& chain, const ValidatorOptions& options) {
  if (!options.start_id_file.empty()) {
    const auto start_id = load_start_id(file_system, chain, options, {}, 0);
    PROOFLEDGER_RETURN_IF_ERROR(start_id);
    if (start_id->has_key_signed()) {
      return make_error("voting_record_exists", "{} shows that the key has signed; start without --initialize",
                        options.start_id_file.string());
    }
  }
  const auto record_file = open_record_file(file_system, chain, options, std::nullopt);
  PROOFLEDGER_RETURN_IF_ERROR(record_file);
  if ((*record_file)->exists()) {
    return make_error("voting_record_exists", "{} already has a voting record", options.data_directory.string());
  }
  (*record_file)->write_record({.lock = make_genesis_certificate(chain)});
  return {};
}

Result<std::unique_ptr<Validator>> Validator::create(const Runtime& runtime, const ChainContext& chain,
                                                     const ValidatorOptions& options) {
  ChainDiscarder::complete_pending_discard(runtime.file_system, options.data_directory);
  auto handover_store = HandoverStore::open(runtime.file_system, options.data_directory, chain);
  PROOFLEDGER_RETURN_IF_ERROR(handover_store);
  PROOFLEDGER_RETURN_IF_ERROR(check_options(*(*handover_store)->get_chain(), options));
  std::optional<StartId> start_id;
  if (!options.start_id_file.empty()) {
    Hash next_id;
    runtime.random.fill_bytes(next_id.bytes);
    auto loaded_id = load_start_id(runtime.file_system, chain, options, next_id, runtime.scheduler.get_wall_time_ms());
    PROOFLEDGER_RETURN_IF_ERROR(loaded_id);
    start_id = std::move(*loaded_id);
  }
  auto record_file = open_record_file(runtime.file_system, chain, options, start_id);
  PROOFLEDGER_RETURN_IF_ERROR(record_file);
  if ((*record_file)->get_restored_record()) {
    runtime.logger.warn(
        "ignoring the voting record in {}: {}, and may lack later signatures", options.data_directory.string(),
        !start_id || start_id->is_directory_current() ? "it is a copy"
                                                      : "it does not match " + options.start_id_file.string());
  }
  if (!(*record_file)->get_loaded_record()) {
    runtime.logger.warn("{} has no intact voting record: abstaining until the other validators finalize a new round",
                        options.data_directory.string());
  }
  auto header_store = HeaderStore::open(runtime.file_system, options.data_directory / "headers", chain,
                                        options.consensus.header_segment_height_count);
  PROOFLEDGER_RETURN_IF_ERROR(header_store);
  if (options.consensus.header_retention_count == 0) check_segment_ends(**header_store);
  auto confirmed_height = std::make_unique<ConfirmedHeight>(runtime, options.data_directory / "confirmed-height",
                                                            chain.chain_id, (*header_store)->get_last_header().height);
  const std::optional<VotingRecord>& record = (*record_file)->get_initial_record();
  const bool has_signed = record ? !is_record_unused(*record) : (*record_file)->exists();
  auto discarder = std::make_unique<ChainDiscarder>(runtime, options.data_directory,
                                                    !has_signed && confirmed_height->get_height() == 0);
  return std::make_unique<ValidatorNode>(
      runtime, options,
      ValidatorStores{std::move(*handover_store), std::move(*header_store), std::move(*record_file),
                      std::move(confirmed_height), std::move(discarder)});
}

}  // namespace proofledger
