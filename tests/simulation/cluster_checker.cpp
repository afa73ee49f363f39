#include "simulation/cluster_checker.hpp"

#include "api/messages.hpp"
#include "availability/messages.hpp"
#include "base/hex.hpp"
#include "faults/forwarding_transport.hpp"
#include "membership/messages.hpp"
#include "simulation/check.hpp"

namespace proofledger {
namespace {

/// Far above any workload here, so that only a message loop reaches it.
constexpr uint64_t interval_message_count_max = 20'000;
/// A status is costly, and an accusation lasts until its producer restarts or the epoch ends.
constexpr uint64_t checks_per_accusation_check = 20;

/// Returns true if the producer slot `index` holds an archive in `first_epoch` or a later one.
bool is_archive_since(const EpochPlan& plan, uint32_t index, Epoch first_epoch) {
  for (Epoch epoch = first_epoch; epoch <= plan.get_last_epoch(); ++epoch) {
    const std::vector<ProducerMember>& producers = plan.get_chain(epoch).membership.producers;
    if (index < producers.size() && producers[index].is_archive) return true;
  }
  return false;
}

}  // namespace

ClusterChecker::ClusterChecker(Simulator& simulator, const Deployment& deployment, std::deque<ClusterMember>& members)
    : simulator_(simulator),
      members_(members),
      deployment_(deployment),
      ledger_(deployment.chain, deployment.genesis_accounts) {
  add_planned_epochs();
  simulator.get_network().add_observer([this](const SentMessage& message) { check_message(message); });
  schedule_check();
}

void ClusterChecker::add_planned_epochs() {
  for (Epoch epoch = votes_.size(); epoch <= deployment_.plan.get_last_epoch(); ++epoch) {
    const EpochPlan::PlannedEpoch& planned = deployment_.plan.get_epoch(epoch);
    topologies_.emplace_back(*planned.chain, planned.layout);
    votes_.emplace_back(simulator_, planned, epoch == 0 ? nullptr : &votes_.back(),
                        std::bind_front(&ClusterChecker::check_vote, this, epoch));
  }
}

void ClusterChecker::check_members() {
  check_rejected_messages();
  for (const ClusterMember& member : members_) {
    if (!member.host.is_running()) {
      PROOFLEDGER_CHECK(!member.host.get_io_error() || member.host.get_file_system().has_injected_error(),
                        "{} stopped although its disk had no fault: {}", format_node_id(member.get_id()),
                        *member.host.get_io_error());
    } else if (const HeaderStore* store = member.get_header_store()) {
      try {
        check_headers(member, *store);
      } catch (const IoError&) {
        member.host.crash();  // The store opened a file, and so triggered an armed fault.
      }
    }
  }
}

void ClusterChecker::schedule_check() {
  simulator_.schedule(check_interval, [this] {
    interval_message_count_ = 0;
    check_members();
    if (++check_count_ % checks_per_accusation_check == 0) check_accusations();
    shards_.check_deletions(simulator_.get_time());
    schedule_check();
  });
}

const ClusterMember* ClusterChecker::find_member(const SimulatedHost& host) const {
  const auto member = std::ranges::find(members_, &host, [](const ClusterMember& other) { return &other.host; });
  return member == members_.end() ? nullptr : &*member;
}

bool ClusterChecker::is_honest(const SimulatedHost& host) const {
  const ClusterMember* member = find_member(host);
  return member == nullptr || !member->is_byzantine;
}

void ClusterChecker::check_message(const SentMessage& message) {
  const NodeId sender = message.sender.get_id();
  const NodeId receiver = message.receiver.get_id();
  const auto format_message = [&] {
    return fmt::format("from {} to {} on channel {} with tag {}", format_node_id(sender), format_node_id(receiver),
                       static_cast<int>(message.channel), message.bytes->at(0));
  };
  ++interval_message_count_;
  PROOFLEDGER_CHECK(interval_message_count_ <= interval_message_count_max, "over {} messages in {} ms; the last is {}",
                    interval_message_count_max, check_interval / 1ms, format_message());
  if (message.channel == Channel::membership) {
    for (VoteChecker& votes : votes_) votes.observe_membership_message(message);
    return check_membership_message(message);
  }
  observe_finality_request(message);
  observe_finality_proof(message);
  if (sender.role == NodeRole::producer) check_producer_has_caught_up(message);
  if (message.channel == Channel::ordering) finality_.observe_order(message);
  if (message.channel == Channel::ordering && finality_.has_unjustified_blocks() && is_honest(message.sender) &&
      has_alternative_tag<OrderingMessage, AttestationList>(*message.bytes)) {
    check_new_headers(message.sender);
    finality_.check_attestations(message);
  }
  if (sender.role == NodeRole::producer && message.channel == Channel::client) {
    check_new_headers(message.sender);
    check_receipt_copies(message);
  }
  // A replica can answer from a holder's header before the next periodic check.
  if (sender.role == NodeRole::producer && message.channel == Channel::replication) check_new_headers(message.sender);
  if (sender.role != NodeRole::validator && receiver.role != NodeRole::validator) return;
  PROOFLEDGER_CHECK(message.channel == Channel::consensus, "a validator's link carries a message {}", format_message());
  const ClusterMember* honest_sender = is_honest(message.sender) ? find_member(message.sender) : nullptr;
  for (VoteChecker& votes : votes_) votes.observe_message(message, honest_sender);
}

// A node that lags by header_skip_lag_min may skip the heights below the one that it requests.
void ClusterChecker::observe_finality_request(const SentMessage& message) {
  if (message.channel != Channel::consensus || durable_blocks_.empty()) return;
  const auto request = decode_alternative<ConsensusMessage, FinalityRequest>(*message.bytes);
  const ClusterMember* sender = request ? find_member(message.sender) : nullptr;
  const HeaderStore* store = sender == nullptr ? nullptr : sender->get_header_store();
  if (store == nullptr) return;
  const Height next_height = store->get_last_header().height + 1;
  // Its target is a certificate, which can precede every stored header, but not the first vote.
  const Height target_height_max = durable_blocks_.rbegin()->height;
  if (request->first_height > next_height &&
      target_height_max >= next_height + deployment_.settings.consensus.header_skip_lag_min) {
    Height& height = skippable_heights_[message.sender.get_index()];
    height = std::max(height, request->first_height - 1);
  }
}

void ClusterChecker::observe_finality_proof(const SentMessage& message) {
  if (message.channel != Channel::consensus) return;
  const auto proof = decode_alternative<ConsensusMessage, FinalityProof>(*message.bytes);
  if (!proof || proof->headers.empty()) return;
  const ClusterMember* sender = find_member(message.sender);
  const HeaderStore* store = sender == nullptr ? nullptr : sender->get_header_store();
  if (store == nullptr) return;
  const Height unavailable_height =
      std::max(store->get_pruned_height(), skippable_heights_[message.sender.get_index()]);
  Height& height = skippable_heights_[message.receiver.get_index()];
  height = std::max(height, std::min(unavailable_height, proof->headers.front().height - 1));
}

void ClusterChecker::check_new_headers(const SimulatedHost& host) {
  const ClusterMember* member = find_member(host);
  const HeaderStore* store = member == nullptr ? nullptr : member->get_header_store();
  if (store != nullptr && store->get_last_header().height > ledger_.get_height()) check_headers(*member, *store);
}

void ClusterChecker::check_receipt_copies(const SentMessage& message) {
  const auto notice = decode_alternative<ClientResponse, ReceiptNotice>(*message.bytes);
  if (!notice || !is_honest(message.sender)) return;
  const Height height = notice->proof.finality.headers.front().height;
  if (!receipt_heights_.insert(height).second) return;
  const BlockKey key{height, ledger_.get_header(height).ordering_id};
  std::set<PublicKey> holders;
  for (ClusterMember& member : members_) {
    if (member.get_id().role != NodeRole::producer) continue;
    // A holder confirms its copy once the block is final. The sender cannot know of a loss after that.
    if (member.has_durable_block(key) || member.forges_attestations ||
        member.find_loss_time(key) >= finality_times_.at(height - 1) - check_interval) {
      holders.insert(member.get_identity_key());
    }
    if (holders.size() == copy_count_min) return;
  }
  throw CheckFailure(fmt::format("{} gave the first receipt for height {}, which is on {} disks, expected {}",
                                 format_node_id(message.sender.get_id()), height, holders.size(), copy_count_min));
}

void ClusterChecker::check_membership_message(const SentMessage& message) const {
  if (!is_honest(message.sender)) return;
  const auto decoded = decode<MembershipMessage>(*message.bytes).value();
  if (std::holds_alternative<HaltMessage>(decoded) || std::holds_alternative<HandoverRefutation>(decoded)) return;
  if (const auto* status = std::get_if<EpochStatus>(&decoded)) {
    PROOFLEDGER_CHECK(status->epoch <= deployment_.plan.get_last_epoch(), "{} runs epoch {}, to which no change leads",
                      format_node_id(message.sender.get_id()), status->epoch);
    return;
  }
  for (const Handover& handover : std::get<HandoverBatch>(decoded).handovers) {
    PROOFLEDGER_CHECK(handover.delta == deployment_.plan.get_epoch(handover.delta.epoch + 1).delta,
                      "{} has adopted a delta of epoch {} that governance has not signed",
                      format_node_id(message.sender.get_id()), handover.delta.epoch);
  }
}

void ClusterChecker::check_producer_has_caught_up(const SentMessage& message) const {
  const bool is_attestation =
      message.channel == Channel::ordering && has_alternative_tag<OrderingMessage, AttestationList>(*message.bytes);
  const bool is_answer =
      message.channel == Channel::client && (has_alternative_tag<ClientResponse, ReceiptNotice>(*message.bytes) ||
                                             has_alternative_tag<ClientResponse, PendingNotice>(*message.bytes));
  if ((!is_attestation && !is_answer) || !is_honest(message.sender)) return;
  const std::string name = format_node_id(message.sender.get_id());
  const TimePoint start_time = message.sender.get_start_time();
  const auto has_challenge = [&](const VoteChecker& votes) {
    return votes.find_challenge_rank(start_time).has_value();
  };
  PROOFLEDGER_CHECK(std::ranges::any_of(votes_, has_challenge), "{} {} before any ballot covered its restart challenge",
                    name, is_answer ? "answered a client" : "attested a block");
  if (!is_answer) return;
  const auto start_height =
      static_cast<Height>(std::ranges::lower_bound(finality_times_, start_time) - finality_times_.begin());
  const Height height = find_member(message.sender)->get_header_store()->get_last_header().height;
  PROOFLEDGER_CHECK(height >= start_height, "{} answered a client at height {}, but height {} was final at its start",
                    name, height, start_height);
}

void ClusterChecker::check_vote(Epoch epoch, NodeId validator, std::span<const Proposal> variants) {
  const auto verifier = create_proof_verifier(deployment_.plan.get_chain(epoch), cpu_burner_);
  const BlockReference& tip = variants.front().commit_tip;
  check_copy_count({tip.height, tip.ordering_id}, "a vote of " + format_node_id(validator));
  Status status;
  for (const Proposal& proposal : variants) {
    if (!proposal.extension) return;
    status = {};
    for (const Proof& proof : proposal.extension->proofs) {
      if (status) status = verifier->verify(proof);
    }
    if (status) return;
  }
  throw CheckFailure(
      fmt::format("{} voted for an invalid proof: {}", format_node_id(validator), status.error().message));
}

bool ClusterChecker::is_fallback_link(NodeId subscriber, NodeId upstream) const {
  if (subscriber.role != NodeRole::validator) return false;
  for (Epoch epoch = 0; epoch < topologies_.size(); ++epoch) {
    if (deployment_.plan.get_chain(epoch).is_member(subscriber) &&
        std::ranges::count(topologies_[epoch].get_home_upstreams(subscriber.index), upstream) == 0) {
      return true;
    }
  }
  return false;
}

void ClusterChecker::check_rejected_messages() {
  const auto& rejections = simulator_.get_network().get_rejected_messages();
  for (; checked_rejection_count_ < rejections.size(); ++checked_rejection_count_) {
    const auto& [sender, receiver, channel, error] = rejections[checked_rejection_count_];
    if (error.code == "overlay_full" && is_fallback_link(sender->get_id(), receiver->get_id())) continue;
    PROOFLEDGER_CHECK(!is_honest(*sender) || !is_honest(*receiver), "{} rejected a message of the honest {}: {} ({})",
                      format_node_id(receiver->get_id()), format_node_id(sender->get_id()), error.message, error.code);
  }
}

void ClusterChecker::check_accusations() const {
  for (const ClusterMember& reporter : members_) {
    if (reporter.get_id().role != NodeRole::producer || reporter.is_byzantine || !reporter.host.is_running()) continue;
    NodeStatus status = reporter.get_status();
    for (const NodeId accused : status.node_lists["faulty_producers"]) {
      const auto has_lied = [&](const ClusterMember& member) {
        return member.get_id() == accused && member.is_byzantine;
      };
      PROOFLEDGER_CHECK(std::ranges::any_of(members_, has_lied), "{} reports the honest {} as faulty",
                        format_node_id(reporter.get_id()), format_node_id(accused));
    }
  }
}

void ClusterChecker::check_headers(const ClusterMember& member, const HeaderStore& store) {
  Progress& progress = progress_[member.host.get_index()];
  // A new process may have lost unsynced headers, but those that it has must be the same.
  if (progress.start_count != member.host.get_start_count()) progress = {member.host.get_start_count(), 0};
  const Height last_height = store.get_last_header().height;
  PROOFLEDGER_CHECK(last_height >= progress.height, "the finalized height of {} fell from {} to {}",
                    format_node_id(member.get_id()), progress.height, last_height);
  check_pruned_blocks(member, store.get_pruned_height());
  progress.height = std::max(progress.height, store.get_pruned_height());
  // A pruned producer that becomes an archive restores the headers that it has pruned.
  Height& skippable_height = skippable_heights_[member.host.get_index()];
  if (member.get_id().role == NodeRole::producer)
    skippable_height = std::max(skippable_height, store.get_pruned_height());
  for (; progress.height < last_height; ++progress.height) {
    const auto header = store.read_header(progress.height + 1);
    PROOFLEDGER_CHECK(header || member.has_lost_data() || progress.height < skippable_height,
                      "{} cannot read a final header: {}", format_node_id(member.get_id()), header.error().message);
    if (header) check_final_header(member.get_id(), *header);
  }
}

void ClusterChecker::check_pruned_blocks(const ClusterMember& member, Height pruned_height) {
  if (member.get_id().role != NodeRole::producer) return;
  while (checked_pruned_height_ < pruned_height) {
    const BlockHeader& header = ledger_.get_header(++checked_pruned_height_);
    const BlockKey key{header.height, header.ordering_id};
    std::set<NodeId> archives;
    for (ClusterMember& holder : members_) {
      const auto [role, index] = holder.get_id();
      if (role == NodeRole::producer && is_archive_since(deployment_.plan, index, header.epoch) &&
          (holder.find_loss_time(key) || holder.has_durable_block(key))) {
        archives.insert(holder.get_id());
      }
    }
    PROOFLEDGER_CHECK(archives.size() >= deployment_.settings.producer.retention_archive_count,
                      "{} pruned height {}, which only {} archives have", format_node_id(member.get_id()),
                      header.height, archives.size());
  }
}

void ClusterChecker::check_final_header(NodeId reporter, const BlockHeader& header) {
  if (header.height <= ledger_.get_height()) {
    const BlockHeader& expected = ledger_.get_header(header.height);
    PROOFLEDGER_CHECK(header == expected, "{} has the final header {} at height {}, but another node had {}",
                      format_node_id(reporter), format_hex(hash_header(header)), header.height,
                      format_hex(hash_header(expected)));
    return;
  }
  const Hash& membership_hash = header.next_membership_hash;
  PROOFLEDGER_CHECK(membership_hash == deployment_.plan.get_chain(header.epoch).membership_hash ||
                        membership_hash == deployment_.plan.get_chain(header.epoch + 1).membership_hash,
                    "the final header at height {} names a membership that governance has not signed", header.height);
  const BlockKey key{header.height, header.ordering_id};
  check_copy_count(key, "finality");
  const OrderedBlockPtr ordered = find_stored_block(key);
  PROOFLEDGER_CHECK(ordered != nullptr, "no disk has the final block at height {}", header.height);
  ledger_.replay_block(header, ordered->block);
  finality_.add_final_block(ordered->block->descriptor, ledger_.get_model().get_account_count());
  finality_times_.push_back(simulator_.get_time());
}

OrderedBlockPtr ClusterChecker::find_stored_block(const BlockKey& key) {
  for (ClusterMember& member : members_) {
    if (member.get_id().role != NodeRole::producer) continue;
    if (OrderedBlockPtr ordered = member.read_durable_block(key)) return ordered;
  }
  const auto found = std::ranges::find(detached_blocks_, key,
                                       [](const OrderedBlockPtr& ordered) { return ordered->block->get_key(); });
  return found == detached_blocks_.end() ? nullptr : *found;
}

void ClusterChecker::check_copy_count(const BlockKey& key, std::string_view event) {
  if (key.height == 0 || !durable_blocks_.insert(key).second) return;
  const bool has_lying_holder = std::ranges::any_of(members_, [](const ClusterMember& member) {
    return member.get_id().role == NodeRole::producer && member.is_byzantine;
  });
  std::set<PublicKey> holders;
  for (ClusterMember& member : members_) {
    if (member.get_id().role != NodeRole::producer) continue;
    // A holder may have attested the block before it lost it. A lying leader can use that attestation at any time.
    const std::optional<TimePoint> loss_time = member.find_loss_time(key);
    if ((loss_time && (has_lying_holder || simulator_.get_time() < *loss_time + loss_detection_time)) ||
        member.has_durable_block(key)) {
      holders.insert(member.get_identity_key());
    }
    if (holders.size() == copy_count_min) return;
  }
  throw CheckFailure(fmt::format("the block at height {} is durable on {} disks at the time of {}, expected {}",
                                 key.height, holders.size(), event, copy_count_min));
}

}  // namespace proofledger
