#include "simulation/vote_checker.hpp"

#include "faults/forwarding_transport.hpp"
#include "membership/messages.hpp"
#include "simulation/check.hpp"

namespace proofledger {
namespace {

std::string format_rank(const Rank& rank) {
  return fmt::format("({}, {})", rank.view, rank.round);
}

}  // namespace

void VoteChecker::observe_message(const SentMessage& message, const ClusterMember* honest_sender) {
  const NodeId sender = message.sender.get_id();
  const Epoch epoch = chain_.membership.epoch;
  if (auto signed_proposal = decode_alternative<ConsensusMessage, SignedProposal>(*message.bytes)) {
    if (signed_proposal->proposal.justify.vote.epoch != epoch) return;
    observe_certificate(signed_proposal->proposal.justify);
    observe_proposal(message, std::move(signed_proposal->proposal));
  } else if (const auto certificate = decode_alternative<ConsensusMessage, QuorumCertificate>(*message.bytes)) {
    if (certificate->vote.epoch == epoch) observe_certificate(*certificate);
  } else if (const auto request = decode_alternative<ConsensusMessage, JoinRequest>(*message.bytes)) {
    if (request->join.epoch == epoch) observe_join(*request);
  } else if (honest_sender != nullptr && sender.role == NodeRole::validator && chain_.is_member(sender) &&
             chain_.get_identity_key(sender) == honest_sender->get_identity_key()) {
    const auto batch = decode_alternative<ConsensusMessage, VoteBatch>(*message.bytes);
    const auto includes_sender = [&](const VotePart& part) {
      return part.group == topology_.get_group(sender.index) &&
             (part.members & topology_.get_member_bit(sender.index)) != 0;
    };
    if (batch && std::ranges::any_of(batch->parts, includes_sender)) observe_signature(*honest_sender, batch->digest);
  }
}

void VoteChecker::observe_membership_message(const SentMessage& message) {
  const auto halt_message = decode_alternative<MembershipMessage, HaltMessage>(*message.bytes);
  if (!halt_message) return;
  if (const auto* sent = std::get_if<SignedReport>(&*halt_message);
      sent && sent->report.node == message.sender.get_id()) {
    SurveyedProcess& process = surveyed_processes_[sent->report.node];
    if (process.id != sent->report.process_id) process = {sent->report.process_id, message.sender.get_start_time()};
  }
  const auto* sent = std::get_if<SignedRecovery>(&*halt_message);
  const auto process = surveyed_processes_.find(message.receiver.get_id());
  if (sent != nullptr && process != surveyed_processes_.end() &&
      sent->recovery.view_floor < process->second.view_floor &&
      sent->recovery.lock.vote.epoch == chain_.membership.epoch &&
      std::ranges::count(sent->recovery.process_ids, process->second.id) != 0 &&
      verify_governance_claim(chain_.membership, hash_halt_recovery(chain_.chain_id, sent->recovery),
                              sent->signatures)) {
    process->second.view_floor = sent->recovery.view_floor;
  }
}

bool VoteChecker::is_named_by_recovery(const ClusterMember& validator, View view) const {
  const auto process = surveyed_processes_.find(validator.get_id());
  return process != surveyed_processes_.end() && process->second.start_time == validator.host.get_start_time() &&
         view > process->second.view_floor;
}

std::optional<Rank> VoteChecker::find_challenge_rank(TimePoint time) const {
  std::optional<Rank> lowest;
  for (auto entry = challenge_ranks_.lower_bound(time); entry != challenge_ranks_.end(); ++entry) {
    lowest = std::min(lowest.value_or(entry->second), entry->second);
  }
  return lowest;
}

bool VoteChecker::may_be_covered_earlier(TimePoint time) const {
  return previous_ != nullptr &&
         (previous_->ordinary_challenge_time_ >= time || previous_->may_be_covered_earlier(time));
}

void VoteChecker::observe_proposal(const SentMessage& message, Proposal proposal) {
  const auto [entry, is_new] = proposals_.try_emplace(hash_vote(chain_.chain_id, make_vote(chain_, proposal)));
  if (is_new && proposal.challenge_root != Hash()) challenge_ranks_.emplace(clock_.get_time(), proposal.rank);
  if (is_new) {
    const std::vector<BlockKey> keys = list_ordered_keys(proposal);
    for (size_t index = 1; index < keys.size(); ++index) {
      parent_hashes_[keys[index].ordering_id] = keys[index - 1].ordering_id;
    }
  }
  if (is_new && proposal.extension) {
    for (const BlockHeader& header : proposal.extension->headers) {
      parent_hashes_[hash_header(header)] = header.parent_hash;
      if (header.next_membership_hash != chain_.membership_hash) last_header_hashes_.insert(hash_header(header));
    }
  }
  if (is_new && proposal.challenge_root != Hash() && !last_header_hashes_.contains(proposal.commit_tip.header_hash)) {
    ordinary_challenge_time_ = clock_.get_time();
  }
  // The digest does not cover the justify's tips, so a variant with a forged justify must not replace the true one.
  if (is_new || proposal.justify.vote == entry->second.proposal.justify.vote ||
      verify_quorum_certificate(chain_, proposal.justify)) {
    entry->second.proposal = std::move(proposal);
  }
  const NodeId receiver = message.receiver.get_id();
  if (receiver.role != NodeRole::validator) return;
  entry->second.receivers.insert(receiver.index);
  variants_by_receiver_[{receiver, entry->first}].push_back(message.bytes);
}

void VoteChecker::observe_join(const JoinRequest& request) {
  const Join& join = request.join;
  const auto [entry, is_new] = joins_.try_emplace(hash_join(chain_.chain_id, join), join, clock_.get_time());
  if (is_new && join.challenge_root != Hash()) challenge_ranks_.emplace(clock_.get_time(), Rank{join.view, 0});
  TimePoint& endorsement_time = entry->second.endorsement_time;
  const bool is_view_certified = certified_votes_.upper_bound({join.view, 0}) != certified_votes_.end();
  if (endorsement_time == TimePoint::min() && !is_view_certified &&
      verify_endorsement_quorum(chain_, entry->first, request.endorsements)) {
    endorsement_time = clock_.get_time();
  }
}

void VoteChecker::observe_certificate(const QuorumCertificate& certificate) {
  const Rank& rank = certificate.vote.rank;
  const auto known = certified_votes_.find(rank);
  if ((known != certified_votes_.end() && known->second == certificate.vote) ||
      !verify_quorum_certificate(chain_, certificate)) {
    return;
  }
  PROOFLEDGER_CHECK(known == certified_votes_.end(), "two different proposals of epoch {} have a certificate at {}",
                    chain_.membership.epoch, format_rank(rank));
  certified_votes_.emplace(rank, certificate.vote);
}

void VoteChecker::observe_signature(const ClusterMember& validator, const Hash& digest) {
  const NodeId id = validator.get_id();
  if (const auto proposal = proposals_.find(digest); proposal != proposals_.end()) {
    if (!proposal->second.voters.insert(id.index).second) return;
    check_vote(validator, proposal->second.proposal);
    std::vector<Proposal> variants;
    for (const SharedBytes& bytes : variants_by_receiver_[{id, digest}]) {
      variants.push_back(decode_alternative<ConsensusMessage, SignedProposal>(*bytes).value().proposal);
    }
    PROOFLEDGER_CHECK(!variants.empty(), "{} voted for a proposal that was not sent to it", format_node_id(id));
    on_vote_(id, variants);
  } else if (const auto join = joins_.find(digest); join != joins_.end()) {
    if (join->second.signers.insert(id.index).second) check_join(validator, join->second);
  }
}

VoteChecker::History& VoteChecker::get_history(const ClusterMember& validator) {
  History& history = histories_[validator.get_id()];
  if (std::exchange(history.data_loss_count, validator.data_loss_count) != validator.data_loss_count) {
    history.bases.clear();
    history.adopted_join = {};
    if (!history.votes.empty()) history.lost_rank = history.votes.rbegin()->first;
    history.data_loss_time = validator.data_loss_time;
  }
  return history;
}

// If no remaining disk has a vote, a rollback looks like a power loss before that vote, and its view starts again.
// Holders acknowledge a proposal before its certificate, so they endorse no Join that forgets a certified vote.
void VoteChecker::erase_forgotten_votes(History& history, View view) const {
  for (const auto& [digest, observed] : joins_) {
    if (observed.endorsement_time <= history.data_loss_time || observed.join.view > view) continue;
    const Rank first_rank{observed.join.view, 0};
    std::erase_if(history.votes, [&](const auto& entry) {
      return entry.first > first_rank && entry.first <= history.lost_rank && !certified_votes_.contains(entry.first);
    });
    history.lost_rank = std::min(history.lost_rank, first_rank);
  }
}

void VoteChecker::check_vote(const ClusterMember& validator, const Proposal& proposal) {
  const Rank rank = proposal.rank;
  const Rank justify_rank = proposal.justify.vote.rank;
  const auto format_vote = [&] {
    return format_node_id(validator.get_id()) + fmt::format(" voted in epoch {} at ", chain_.membership.epoch) +
           format_rank(rank);
  };

  const std::optional<VotingRecord> record = validator.read_durable_voting_record();
  PROOFLEDGER_CHECK(record && record->get_epoch() == chain_.membership.epoch && record->last_vote_rank >= rank &&
                        record->lock.vote.rank >= justify_rank,
                    "{} before its durable record had that vote and its lock", format_vote());
  PROOFLEDGER_CHECK(justify_rank.view != rank.view || record->locked_rank > rank ||
                        (record->locked_rank == rank && record->locked_block == proposal.commit_tip),
                    "{} before its durable record had locked the commit tip", format_vote());
  const std::optional<Rank> challenge_rank = find_challenge_rank(validator.host.get_start_time());
  const bool may_have_joined = std::ranges::any_of(joins_, [&](const auto& entry) {
    return entry.second.send_time >= validator.host.get_start_time() && entry.second.join.view <= rank.view;
  });
  PROOFLEDGER_CHECK((challenge_rank && (may_have_joined || may_have_recovered(validator, rank))) ||
                        is_named_by_recovery(validator, rank.view) ||
                        may_be_covered_earlier(validator.host.get_start_time()),
                    "{} before its restart challenge was confirmed", format_vote());

  History& history = get_history(validator);
  if (rank.view <= history.lost_rank.view) erase_forgotten_votes(history, rank.view);
  const auto [entry, is_new] = history.votes.emplace(rank, make_vote(chain_, proposal));
  PROOFLEDGER_CHECK(is_new, "{} for two different proposals", format_vote());
  // The justify stands for the votes up to its rank, which the loop below omits.
  const Vote& justify = proposal.justify.vote;
  PROOFLEDGER_CHECK(!are_conflicting(get_commit_tip(justify), proposal.commit_tip, &BlockReference::header_hash),
                    "{} for a commit tip that does not extend its justify's", format_vote());
  const bool may_drop_blocks = justify_rank.view != rank.view ||
                               (rank.round > justify_rank.round + 1 && proposal.commit_tip == get_commit_tip(justify));
  PROOFLEDGER_CHECK(may_drop_blocks || (proposal.commit_tip.height <= justify.tip.height &&
                                        !are_conflicting(justify.tip, entry->second.tip, &BlockReference::ordering_id)),
                    "{} although its justify's order tip is not between its two tips", format_vote());
  // A vote that locks a block has released the locks up to its own justify, even if a later view has a lower base.
  Rank released_rank = justify_rank;
  for (auto earlier = std::make_reverse_iterator(entry);
       earlier != history.votes.rend() && earlier->first > released_rank; ++earlier) {
    const Vote& vote = earlier->second;
    PROOFLEDGER_CHECK(
        vote.rank.view != rank.view || !are_conflicting(vote.tip, entry->second.tip, &BlockReference::ordering_id),
        "{} for an order tip that does not extend its previous vote", format_vote());
    // A record that was lost in an earlier view is replaced by a halt recovery, or counts as faulty.
    if (vote.justify_rank.view != vote.rank.view || (vote.rank.view != rank.view && vote.rank <= history.lost_rank))
      continue;
    if (const Join& join = history.adopted_join; vote.rank < join.base_rank && vote.rank.view != rank.view) {
      PROOFLEDGER_CHECK(!are_conflicting(join.base_tip, proposal.commit_tip, &BlockReference::header_hash),
                        "{} for a commit tip that does not extend the base {} that it adopted", format_vote(),
                        format_rank(join.base_rank));
      break;
    }
    PROOFLEDGER_CHECK(!are_conflicting(vote.justify_tip, proposal.commit_tip, &BlockReference::header_hash),
                      "{} for a commit tip that does not extend the block that it locked at {}", format_vote(),
                      format_rank(vote.rank));
    released_rank = std::max(released_rank, vote.justify_rank);
  }
  for (auto base = history.bases.upper_bound(rank.view); base != history.bases.end(); ++base) {
    PROOFLEDGER_CHECK(base->second >= justify_rank, "{} with the justify {}, but joined view {} on the base {}",
                      format_vote(), format_rank(justify_rank), base->first, format_rank(base->second));
  }
  history.locks[rank.view] = std::max(history.locks[rank.view], justify_rank);
}

void VoteChecker::check_join(const ClusterMember& validator, const ObservedJoin& observed) {
  const Join& join = observed.join;
  const auto format_join = [&] {
    return fmt::format("{} joined view {}", format_node_id(validator.get_id()), join.view);
  };
  const std::optional<VotingRecord> record = validator.read_durable_voting_record();
  PROOFLEDGER_CHECK(record && record->get_epoch() == join.epoch && record->view >= join.view,
                    "{} before its durable record had that view", format_join());
  const bool may_cover = observed.send_time >= validator.host.get_start_time() && join.challenge_root != Hash();
  // An earlier attempt of the same leader may have had the same root.
  PROOFLEDGER_CHECK(may_cover || is_named_by_recovery(validator, join.view) ||
                        find_challenge_rank(validator.host.get_start_time()) ||
                        may_be_covered_earlier(validator.host.get_start_time()),
                    "{} before any ballot covered its restart challenge", format_join());

  History& history = get_history(validator);
  // Under the mass-restart rule, a validator with an old disk counts as faulty.
  if (validator.has_lost_data() && !validator.get_status().is_ready) history.locks.clear();
  for (const auto& [view, lock] : history.locks) {
    PROOFLEDGER_CHECK(view >= join.view || join.base_rank >= lock, "{} on the base {}, below its lock {}",
                      format_join(), format_rank(join.base_rank), format_rank(lock));
  }
  if (!validator.get_status().is_ready && certified_votes_.contains(join.base_rank) &&
      join.base_rank > history.adopted_join.base_rank) {
    history.adopted_join = join;
  }
  Rank& base = history.bases.try_emplace(join.view, join.base_rank).first->second;
  base = std::min(base, join.base_rank);
}

bool VoteChecker::may_have_recovered(const ClusterMember& validator, const Rank& rank) const {
  const std::optional<Rank> covering = find_challenge_rank(validator.host.get_start_time());
  return covering && rank > Rank{covering->view, covering->round + pipeline_depth + 1};
}

bool VoteChecker::are_conflicting(const BlockReference& ancestor, BlockReference descendant,
                                  Hash BlockReference::* id) const {
  for (; descendant.height > ancestor.height; --descendant.height) {
    const auto parent = parent_hashes_.find(descendant.*id);
    if (parent == parent_hashes_.end()) return false;
    descendant.*id = parent->second;
  }
  return descendant.*id != ancestor.*id;
}

}  // namespace proofledger
