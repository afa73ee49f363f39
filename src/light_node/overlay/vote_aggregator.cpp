#include "overlay/vote_aggregator.hpp"

#include <algorithm>
#include <bit>

namespace proofledger {
namespace {

constexpr size_t early_batch_count_max = 4;
constexpr Duration penalty_duration = 10s;
/// One invalid signature makes a whole ballot wait for the verified path.
constexpr Duration provisional_exclusion_duration = 1h;
/// Bounds how long a false claim can hide a missing vote from the tallies.
constexpr Duration claim_interval = 400ms;
/// From the end of a deferral at the collector until verified votes reach it.
constexpr Duration verification_start_delay = 250ms;

// Parts that one sender may have verified for one ballot in each quota period.
constexpr Duration quota_period = 1s;
constexpr size_t member_part_quota = 8;
constexpr size_t relay_part_quota = 512;
constexpr size_t producer_part_quota_per_validator = 4;

}  // namespace

void VoteAggregator::open_ballot(const Hash& digest, bool is_collector) {
  if (ballots_.contains(digest)) return;
  participation_.note_ballot(dependencies_.runtime.scheduler.get_time());
  const auto ballot = std::make_shared<Ballot>(
      Ballot{.digest = digest,
             .votes = std::make_shared<VoteSet>(dependencies_.chain, dependencies_.topology, digest, is_collector)});
  if (is_collector) ballot->claims.emplace(dependencies_.topology);
  if (dependencies_.is_producer) sums_.open_ballot(digest, is_collector);
  ballot->provisional_votes = create_provisional_votes(digest, is_collector);
  ballot->claim_deadline = dependencies_.runtime.scheduler.get_time() + claim_interval;
  ballots_.emplace(digest, ballot);
  for (auto& [sender, batches] : early_batches_) {
    for (const VoteBatch& batch : batches) {
      if (batch.digest != digest) continue;
      for (const VotePart& part : batch.parts) participation_.note_part(sender, part);
      queue_batch(ballot, sender, batch);
    }
    std::erase_if(batches, [&](const VoteBatch& batch) { return batch.digest == digest; });
  }
}

void VoteAggregator::change_collector(bool is_collector) {
  for (const auto& [digest, ballot] : ballots_) {
    if (ballot->provisional_votes) ballot->provisional_votes->change_collector(is_collector);
  }
}

std::shared_ptr<ProvisionalVotes> VoteAggregator::create_provisional_votes(const Hash& digest, bool is_collector) {
  if (dependencies_.provisional_interval == Duration::zero()) return nullptr;
  const auto on_checked = [this, digest](const std::optional<AggregateSignature>& quorum) {
    if (!quorum) {
      ++invalid_sum_count_;
      invalid_sum_time_ = dependencies_.runtime.scheduler.get_time();
    } else if (const auto ballot = ballots_.find(digest); ballot != ballots_.end()) {
      complete_ballot(*std::shared_ptr(ballot->second), *quorum);
    }
  };
  return std::make_shared<ProvisionalVotes>(
      ProvisionalVotes::Dependencies{.scheduler = dependencies_.runtime.scheduler,
                                     .chain = dependencies_.chain,
                                     .topology = dependencies_.topology,
                                     .crypto_queue = dependencies_.crypto_queue,
                                     .send_interval = dependencies_.provisional_interval,
                                     .is_relay = dependencies_.is_relay,
                                     .send_up = dependencies_.send_up,
                                     .on_checked = on_checked},
      digest, is_collector);
}

bool VoteAggregator::may_defer_verification() const {
  return dependencies_.provisional_interval != Duration::zero() &&
         dependencies_.runtime.scheduler.get_time() >= invalid_sum_time_ + provisional_exclusion_duration;
}

void VoteAggregator::set_verification_deferred(bool is_deferred) {
  if (!std::exchange(is_deferred_, is_deferred && may_defer_verification()) || is_deferred_) return;
  deferral_end_time_ = dependencies_.runtime.scheduler.get_time();
  for (const auto& [digest, ballot] : ballots_) {
    ballot->is_flush_due = true;
    flush_when_due(ballot);
  }
}

void VoteAggregator::complete_ballot(Ballot& ballot, const AggregateSignature& quorum) {
  sums_.note_late_ballot(ballot.digest);
  if (!std::exchange(ballot.has_quorum, true)) dependencies_.on_quorum(ballot.digest, quorum);
}

// A forwarder goes on passing votes to the leader, because it may never get the acknowledgements for its quorum.
void VoteAggregator::handle_summed_quorum(const Hash& digest, const AggregateSignature& quorum) {
  const auto ballot = ballots_.find(digest);
  if (ballot == ballots_.end()) return;
  if (!ballot->second->claims) return dependencies_.on_quorum(digest, quorum);
  complete_ballot(*std::shared_ptr(ballot->second), quorum);
}

Status VoteAggregator::add_sum(uint32_t aggregator_index, const VoteSum& sum) {
  PROOFLEDGER_RETURN_IF_ERROR(sums_.add_sum(aggregator_index, sum));
  const Topology& topology = dependencies_.topology;
  for (const uint16_t signer : sum.signers) {
    participation_.note_part(make_aggregator_id(aggregator_index),
                             {.group = topology.get_group(signer), .members = topology.get_member_bit(signer)});
  }
  return {};
}

Status VoteAggregator::add_votes(NodeId sender, VoteBatch batch) {
  PROOFLEDGER_RETURN_IF_ERROR(check_batch(sender, batch));
  if (is_penalized(sender, 0s)) return {};
  if (batch.parts.size() > get_part_quota(sender)) batch.parts.resize(get_part_quota(sender));
  for (const VotePart& part : batch.parts) participation_.note_part(sender, part);
  if (const auto ballot = ballots_.find(batch.digest); ballot != ballots_.end()) {
    queue_batch(ballot->second, sender, batch);
    return {};
  }
  if (batch.is_provisional) return {};
  std::deque<VoteBatch>& batches = early_batches_[sender];
  if (batches.size() == early_batch_count_max) batches.pop_front();
  batch.parts.shrink_to_fit();
  batches.push_back(std::move(batch));
  return {};
}

bool VoteAggregator::is_penalized(NodeId sender, Duration extension) const {
  const auto penalty = penalty_ends_.find(sender);
  return penalty != penalty_ends_.end() && dependencies_.runtime.scheduler.get_time() < penalty->second + extension;
}

size_t VoteAggregator::get_part_quota(NodeId sender) const {
  if (sender.role == NodeRole::producer) {
    return relay_part_quota + producer_part_quota_per_validator * dependencies_.chain.membership.validators.size();
  }
  return dependencies_.topology.is_relay(sender) ? relay_part_quota : member_part_quota;
}

Status VoteAggregator::check_batch(NodeId sender, const VoteBatch& batch) const {
  const Topology& topology = dependencies_.topology;
  const bool is_forwarder = sender.role == NodeRole::producer || topology.is_relay(sender);
  if (batch.is_provisional && !is_forwarder) {
    return make_error("vote_part_not_allowed", "{} may not send provisional votes", format_node_id(sender));
  }
  for (const VotePart& part : batch.parts) {
    if (part.group >= topology.get_group_count() || part.members == 0 ||
        (part.members & ~topology.get_full_mask(part.group)) != 0 ||
        (part.is_individual && !std::has_single_bit(part.members))) {
      return make_error("vote_part_invalid", "members {:#x} are invalid for group {}", part.members, part.group);
    }
    if (!is_forwarder &&
        (part.group != topology.get_group(sender.index) || part.members != topology.get_member_bit(sender.index))) {
      return make_error("vote_part_not_allowed", "{} may send only its own vote", format_node_id(sender));
    }
  }
  return {};
}

void VoteAggregator::queue_batch(const std::shared_ptr<Ballot>& ballot, NodeId sender, const VoteBatch& batch) {
  if (ballot->has_quorum) return;
  if (ballot->provisional_votes && !is_penalized(sender, provisional_exclusion_duration)) {
    ballot->provisional_votes->add_parts(sender, batch.parts);
  }
  if (batch.is_provisional) return;
  Scheduler& scheduler = dependencies_.runtime.scheduler;
  if (!ballot->is_verifying && scheduler.get_time() >= ballot->quota_start + quota_period) {
    ballot->quota_start = scheduler.get_time();
    ballot->part_counts.clear();
  }
  for (const VotePart& part : batch.parts) queue_part(*ballot, sender, part);
  flush_when_due(ballot);
}

void VoteAggregator::queue_part(Ballot& ballot, NodeId sender, const VotePart& part) {
  GroupState& group = ballot.groups[part.group];
  // A forwarder passes an individual vote on even if its own aggregate has it: the leader may use another aggregate.
  const bool must_forward = part.is_individual && !ballot.claims;
  if (!must_forward && (part.members & ~group.aggregate.members) == 0) return;
  if (++ballot.part_counts[sender] > get_part_quota(sender)) return;
  if (ballot.claims) return ballot.claims->add_part({sender, part});

  // A producer gets several growing aggregates from a relay within one flush, and only the last matters.
  std::erase_if(ballot.queued_parts, [&](const ReceivedPart& queued) {
    return queued.sender == sender && queued.part.group == part.group && !queued.part.is_individual &&
           (queued.part.members & ~part.members) == 0;
  });
  ballot.queued_parts.push_back({sender, part, static_cast<uint8_t>(dependencies_.runtime.random.draw_uint64())});
  group.claimed_members |= part.members;
  if (group.claimed_members == dependencies_.topology.get_full_mask(part.group)) ballot.is_flush_due = true;
}

std::vector<ReceivedPart> VoteAggregator::take_due_parts(Ballot& ballot) const {
  const bool is_flush_due = std::exchange(ballot.is_flush_due, false);
  const TimePoint now = dependencies_.runtime.scheduler.get_time();
  if (!ballot.claims) {
    if (!is_flush_due || (is_deferred_ && now < ballot.claim_deadline)) return {};
    return std::exchange(ballot.queued_parts, {});
  }
  if (now >= ballot.claim_deadline || dependencies_.chain.is_quorum(ballot.claims->get_selected_stake())) {
    ballot.claim_deadline = now + claim_interval;
    return ballot.claims->take_selected_parts(true);
  }
  // Nothing supersedes a complete group, so verifying it early shortens the last step.
  return is_flush_due ? ballot.claims->take_selected_parts(false) : std::vector<ReceivedPart>();
}

void VoteAggregator::start_flush_timer(const std::shared_ptr<Ballot>& ballot) {
  if (ballot->is_timer_running) return;
  if (ballot->claims ? !ballot->claims->has_selected_parts() : ballot->queued_parts.empty()) return;
  ballot->is_timer_running = true;
  dependencies_.runtime.scheduler.schedule(dependencies_.flush_interval, [this, weak_ballot = std::weak_ptr(ballot)] {
    if (const auto open_ballot = weak_ballot.lock()) {
      open_ballot->is_timer_running = false;
      open_ballot->is_flush_due = open_ballot->claims || !open_ballot->queued_parts.empty();
      flush_when_due(open_ballot);
    }
  });
}

void VoteAggregator::flush_when_due(const std::shared_ptr<Ballot>& ballot) {
  if (ballot->has_quorum) return;
  const auto parts = std::make_shared<const std::vector<ReceivedPart>>(
      ballot->is_verifying ? std::vector<ReceivedPart>() : take_due_parts(*ballot));
  start_flush_timer(ballot);
  if (parts->empty()) return;
  ballot->is_verifying = true;
  run_job(
      dependencies_.crypto_queue, [votes = ballot->votes, parts] { return votes->add_parts(*parts); },
      [this, weak_ballot = std::weak_ptr(ballot), parts](VoteSet::Update update) {
        for (const NodeId sender : update.invalid_senders) {
          dependencies_.runtime.logger.warn("ignoring the votes of {}: invalid signature", format_node_id(sender));
          penalty_ends_[sender] = dependencies_.runtime.scheduler.get_time() + penalty_duration;
          ++penalty_count_;
        }
        if (const auto open_ballot = weak_ballot.lock()) {
          open_ballot->is_verifying = false;
          apply_update(*open_ballot, *parts, std::move(update));
          flush_when_due(open_ballot);
        }
      });
}

void VoteAggregator::apply_update(Ballot& ballot, const std::vector<ReceivedPart>& parts, VoteSet::Update update) {
  for (const VotePart& aggregate : update.aggregates) ballot.groups[aggregate.group].aggregate = aggregate;
  if (update.quorum) {
    complete_ballot(ballot, *update.quorum);
  } else if (ballot.claims) {
    for (const NodeId sender : update.invalid_senders) ballot.claims->remove_sender(sender);
    for (const VotePart& aggregate : update.aggregates)
      ballot.claims->set_verified_members(aggregate.group, aggregate.members);
    for (const ReceivedPart& received : parts) {
      ballot.claims->set_verified_members(received.part.group, ballot.groups[received.part.group].aggregate.members);
    }
  } else {
    VoteBatch batch{ballot.digest, std::move(update.aggregates)};
    batch.parts.insert(batch.parts.end(), update.individuals.begin(), update.individuals.end());
    if (!batch.parts.empty()) dependencies_.send_up(std::move(batch));
  }
}

SignerSet VoteAggregator::get_counted_signers(const Hash& digest) const {
  SignerSet signers = SignerSet::create_empty(dependencies_.chain.membership.validators.size());
  const auto ballot = ballots_.find(digest);
  if (ballot == ballots_.end() || !ballot->second->claims) return signers;
  // Without the provisional claims, the first tally after a deferral would make every validator send its vote again.
  const bool counts_provisional_claims =
      is_deferred_ || dependencies_.runtime.scheduler.get_time() < deferral_end_time_ + verification_start_delay;
  for (uint32_t group = 0; group < dependencies_.topology.get_group_count(); ++group) {
    MemberMask members = ballot->second->claims->get_selected_members(group);
    if (counts_provisional_claims) members |= ballot->second->provisional_votes->get_claimed_members(group);
    for (const uint32_t signer : dependencies_.topology.list_validators(group, members)) signers.insert(signer);
  }
  return signers;
}

void VoteAggregator::resend_uncounted(const Hash& digest, const SignerSet& counted) const {
  const auto ballot = ballots_.find(digest);
  if (ballot == ballots_.end() || ballot->second->claims) return;
  VoteBatch batch{.digest = digest};
  for (const auto& [index, group] : ballot->second->groups) {
    if (!std::ranges::all_of(dependencies_.topology.list_validators(index, group.aggregate.members),
                             [&](uint32_t signer) { return counted.contains(signer); })) {
      batch.parts.push_back(group.aggregate);
    }
  }
  if (!batch.parts.empty()) dependencies_.send_up(std::move(batch));
}

}  // namespace proofledger
