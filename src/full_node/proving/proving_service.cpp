#include "proving/proving_service.hpp"

#include "runtime/event_trace.hpp"

namespace proofledger {
namespace {

/// After this long without a new proven block, a follower probes the provers.
constexpr Duration stall_timeout_min = 2s;
/// Rounds of repeated leases that a leader needs to reach most producers.
constexpr int stall_lease_round_count = 4;
constexpr size_t early_grant_count_max = 32;
constexpr size_t early_lease_count_max = 256;

}  // namespace

ProvingService::ProvingService(const Dependencies& dependencies)
    : provers_(dependencies.context, dependencies.costs),
      proofs_(dependencies.context, dependencies.verifier),
      context_{dependencies.context, dependencies.costs, dependencies.pipeline, provers_, proofs_},
      table_(context_),
      worker_(context_, dependencies.on_invalid_signature,
              std::bind_front(&LeaseTable::handle_announcement, &table_, dependencies.context.self_index)),
      merger_(context_),
      extensions_(context_, dependencies.custody),
      probe_(context_),
      progress_time_(dependencies.context.get_time()) {}

void ProvingService::start_view(View view, uint32_t leader_index) {
  leader_index_ = leader_index;
  leader_connected_time_ = context_.holder.get_time();
  view_ = view;
  scheduler_.reset();
  table_.start_view();
  worker_.start_view(leader_index);
  for (const LeaseGrant& grant : std::exchange(early_grants_[leader_index], {})) {
    if (grant.view == view) std::ignore = handle_grant(leader_index, grant);
  }
  note_progress();
}

void ProvingService::start_epoch() {
  start_view(0, 0);
  provers_.start_epoch();
  proofs_.start_epoch();
  extensions_.start_epoch();
  proven_height_ = 0;
}

void ProvingService::note_progress() {
  progress_time_ = context_.holder.get_time();
  probe_.reset();
}

bool ProvingService::needs_prover_link(uint32_t producer_index) const {
  const PeerTable& peers = context_.holder.peers;
  const auto offers_provers = [&](uint32_t index) {
    return index != producer_index && peers.is_live(index) && peers.get_status(index).prover_thread_count > 0;
  };
  return peers.is_live(producer_index) && !provers_.has_prover_link(producer_index) &&
         std::ranges::any_of(context_.holder.chain->leader_candidates, offers_provers);
}

void ProvingService::handle_tick() {
  provers_.handle_tick();
  table_.handle_tick();
  const HolderContext& holder = context_.holder;
  if (!needs_prover_link(holder.self_index)) connected_time_ = holder.get_time();
  if (!needs_prover_link(leader_index_)) leader_connected_time_ = holder.get_time();
  proofs_.evict_fork_proofs([this](const BlockKey& key) { return context_.pipeline.find_block(key) != nullptr; });
  const Height oldest_height = get_proven_height() + 1;
  if (!scheduler_ && context_.holder.get_time() - progress_time_ > stall_timeout_min &&
      context_.is_provable(oldest_height)) {
    probe_.start(oldest_height);
  }
}

void ProvingService::start_leading() {
  scheduler_.emplace(context_, table_, merger_, view_, [this](const LeaseGrant& grant) { apply_grant(grant); });
  table_.update();
  scheduler_->renew_leases(get_proven_height());
}

void ProvingService::handle_rollback() {
  proven_height_ = std::min(proven_height_, context_.pipeline.get_executed_height());
  leased_height_ = std::min(leased_height_, context_.pipeline.get_executed_height());
}

void ProvingService::update() {
  proofs_.prune_through(context_.pipeline.get_finalized_height());
  // It publishes the proofs of collections.
  merger_.update(proven_height_);
  update_proven_height();
  // The other ends of a lease can wait for the next tick.
  if (std::exchange(seen_proof_count_, proofs_.get_added_count()) != proofs_.get_added_count()) table_.update();
  if (scheduler_) {
    scheduler_->update(proven_height_);
    extensions_.merge_waiting_proofs(proven_height_);
  }
  worker_.update();
  report_committed_height();
}

void ProvingService::report_committed_height() {
  const HolderContext& holder = context_.holder;
  const Height height = std::min(context_.pipeline.get_committed_height(), leased_height_);
  if (view_ == 0 || std::exchange(reported_height_, height) == height) return;
  if (scheduler_) return scheduler_->handle_commit_report(holder.self_index, height);
  const auto& producers = holder.chain->membership.producers;
  const auto is_neighbor = [&](uint32_t index) {
    return index != holder.self_index && producers[index].failure_domain == producers[holder.self_index].failure_domain;
  };
  if (leader_index_ != holder.self_index && !producers[holder.self_index].is_archive &&
      std::ranges::any_of(holder.chain->leader_candidates, is_neighbor))
    holder.peers.send(leader_index_, Channel::proving, encode_shared<ProvingMessage>(CommitReport{height}));
}

void ProvingService::update_proven_height() {
  const Pipeline& pipeline = context_.pipeline;
  const Height previous_height = std::exchange(proven_height_, get_proven_height());
  for (; context_.is_provable(proven_height_ + 1); ++proven_height_) {
    const BlockHeader* parent = pipeline.find_header(proven_height_);
    if (parent == nullptr || proofs_.confirm_block_proof(context_.get_block(proven_height_ + 1), *parent) == nullptr)
      break;
    record_trace_event("block_proven", proven_height_ + 1);
  }
  if (proven_height_ != previous_height || !context_.is_provable(proven_height_ + 1) ||
      provers_.count_connected_threads() == 0) {
    note_progress();
  }
}

Height ProvingService::get_commit_target() const {
  const Pipeline& pipeline = context_.pipeline;
  const Height last_height =
      std::min(leased_height_, worker_.find_first_waiting_height().value_or(leased_height_ + 1) - 1);
  Height height = std::max(proven_height_, pipeline.get_committed_height());
  while (height < last_height && context_.is_provable(height + 1)) ++height;
  return height;
}

void ProvingService::handle_connect(NodeId peer) {
  if (peer.role == NodeRole::producer && !context_.holder.chain->membership.producers[peer.index].is_archive) {
    proofs_.resend_to(peer.index);
  }
}

void ProvingService::handle_disconnect(NodeId peer) {
  if (peer.role == NodeRole::prover) provers_.handle_disconnect(peer.index);
  // The table must see the producer down even if it reconnects at once, because a restart loses its leases.
  table_.update();
}

Status ProvingService::handle_message(NodeId peer, ByteSpan message) {
  if (peer.role == NodeRole::prover) return provers_.handle_message(peer.index, message);
  auto decoded = decode<ProvingMessage>(message);
  PROOFLEDGER_RETURN_IF_ERROR(decoded);
  if (const auto* grant = std::get_if<LeaseGrant>(&*decoded)) return handle_grant(peer.index, *grant);
  if (const auto* report = std::get_if<CommitReport>(&*decoded)) {
    if (scheduler_) scheduler_->handle_commit_report(peer.index, report->height);
    return {};
  }
  auto& [proof, report] = std::get<ProofAnnouncement>(*decoded);
  if (report.pace_percent != 0)
    table_.handle_announcement(peer.index, proof.statement.begin.sealed_block.height + 1, report.lease_begin, report);
  return proofs_.handle_announcement(peer.index, std::move(proof));
}

Status ProvingService::handle_grant(uint32_t sender_index, const LeaseGrant& grant) {
  if (grant.view > view_ && grant.leases.size() <= early_lease_count_max) {
    // The grant can overtake the view certificate.
    std::deque<LeaseGrant>& grants = early_grants_[sender_index];
    if (grants.size() == early_grant_count_max) grants.pop_front();
    grants.push_back(grant);
  }
  if (view_ == 0 || grant.view != view_ || sender_index != leader_index_ ||
      grant.block.height > context_.pipeline.get_executed_height() + tail_block_count_max) {
    return {};
  }
  for (const Lease& lease : grant.leases) {
    if (std::max(lease.producer_index, lease.get_owner_index()) >= context_.holder.peers.get_count() ||
        lease.range.begin >= lease.range.end || lease.range.end > block_transaction_count_max - lease.extra_weight) {
      return make_error("lease_invalid", "lease of transactions {} to {} to producer {} is out of range",
                        lease.range.begin, lease.range.end, lease.producer_index);
    }
  }
  for (const Lease& lease : grant.leases) {
    if (lease.is_probe || !table_.has_lease(grant.block, lease)) table_.add_lease(grant.block, lease);
  }
  apply_grant(grant);
  context_.holder.request_update();
  return {};
}

void ProvingService::apply_grant(const LeaseGrant& grant) {
  leased_height_ = std::max(leased_height_, std::min(grant.leased_height, grant.block.height));
  if (!grant.leases.empty() && grant.leases.front().collection)
    provers_.set_collector(grant.leases.front().collection->prover_index);
  for (const Lease& lease : grant.leases) {
    if (lease.get_owner_index() == context_.holder.self_index) are_provers_lent_ = lease.lender_index.has_value();
    if (lease.producer_index == context_.holder.self_index) worker_.add_lease(grant.block, lease);
  }
}

std::optional<ChainExtension> ProvingService::find_extension(const BlockReference& parent,
                                                             const std::optional<BlockKey>& order_tip) {
  return extensions_.find_extension(parent, get_proven_height(), order_tip);
}

std::optional<Height> ProvingService::find_unleased_height() const {
  const Height height = std::max(get_proven_height(), leased_height_) + 1;
  // A process that has seen no grant may have started after this block's.
  if (leased_height_ == 0 || !provers_.has_timely_prover() || worker_.has_leases() ||
      (are_provers_lent_ && table_.get_leased_count(context_.holder.self_index) > 0) ||
      table_.get_lessees().is_late(context_.holder.self_index) || !context_.is_provable(height) ||
      !context_.is_within_rewind_limit(height, get_proven_height()) || table_.has_leases_above(height - 1) ||
      proofs_.has_proofs(context_.get_block(height))) {
    return std::nullopt;
  }
  return height;
}

bool ProvingService::is_leader_stalling() const {
  const std::optional<TimePoint> answer_time = probe_.get_answer_time();
  if (!answer_time || !context_.is_provable(get_proven_height() + 1)) return false;
  const uint64_t weight = context_.pipeline.get_block(get_proven_height() + 1).ordered->weight;
  const Duration expected = context_.costs.estimate_range(weight, 0, provers_.count_connected_threads());
  // Only finished leases lower the measured slowdown, so a leader that grants none would keep that of a past overload.
  // The probe is current, and proves at most one transaction.
  const Duration serial_duration = (*answer_time - probe_.get_start_time()) * static_cast<int64_t>(weight + 1);
  const Duration timeout = std::min(table_.get_lessees().get_timeout(expected),
                                    std::max(stall_timeout_min, 2 * (expected + serial_duration)));
  // Each repeated lease may wait behind the queue that the probe found. A prover or a leader can inflate that.
  const Duration queue_time = std::min(provers_.get_latest_queue_time(), stall_timeout_min);
  return context_.holder.get_time() - *answer_time > stall_lease_round_count * (timeout + queue_time) &&
         worker_.get_longest_running_time() < timeout;
}

bool ProvingService::is_cut_off_from_provers() const {
  return context_.holder.get_time() - connected_time_ > stall_timeout_min;
}

bool ProvingService::is_leader_cut_off_from_provers() const {
  return view_ != 0 && context_.holder.get_time() - leader_connected_time_ > 2 * stall_timeout_min;
}

std::vector<uint32_t> ProvingService::list_absent_provers() const {
  const HolderContext& holder = context_.holder;
  const Membership& membership = holder.chain->membership;
  const auto is_absent = [&](uint32_t prover_index) {
    if (!membership.producers[holder.self_index].is_archive) return !provers_.is_connected(prover_index);
    size_t live_count = 0;
    size_t report_count = 0;
    for (const uint32_t index : holder.chain->leader_candidates) {
      if (!holder.peers.is_live(index)) continue;
      const std::vector<uint32_t>& indexes = holder.peers.get_status(index).absent_prover_indexes;
      ++live_count;
      if (std::ranges::binary_search(indexes, prover_index)) ++report_count;
    }
    return report_count > 0 && 2 * report_count >= live_count;
  };
  std::vector<uint32_t> indexes;
  for (uint32_t index = 0; index < membership.provers.size(); ++index) {
    if (!membership.provers[index].is_vacant() && is_absent(index)) indexes.push_back(index);
  }
  return indexes;
}

void ProvingService::add_status(NodeStatus& status, uint64_t wall_time_ms) const {
  provers_.get_timer().add_status(status, "proving");
  status.numbers["proven_height"] = get_proven_height();
  status.numbers["prover_threads"] = provers_.count_owned_threads();
  status.numbers["connected_prover_threads"] = provers_.count_connected_threads();
  uint64_t& unproven_age_ms = status.numbers["unproven_age_ms"];
  if (const Height oldest_height = get_proven_height() + 1; context_.is_provable(oldest_height)) {
    const uint64_t timestamp_ms = context_.get_block(oldest_height).descriptor.timestamp_ms;
    unproven_age_ms = std::max(wall_time_ms, timestamp_ms) - timestamp_ms;
  }
  for (const uint32_t index : list_absent_provers()) status.absent_members.push_back({make_prover_id(index)});
  status.numbers["repeated_prover_jobs_total"] = provers_.get_repeated_job_count();
  status.numbers["repeated_leased_transfers"] = scheduler_ ? scheduler_->get_repeated_transaction_count() : 0;
}

}  // namespace proofledger
