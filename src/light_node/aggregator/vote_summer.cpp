#include "aggregator/vote_summer.hpp"

#include <algorithm>

#include "overlay/vote_sum.hpp"
#include "runtime/event_trace.hpp"

namespace proofledger {
namespace {

/// The ballots of about one second, for which the leader samples the votes of each.
constexpr size_t ballot_count_max = 16 * pipeline_depth;
/// A collector receives at most one sum in this time for each open ballot, from all aggregators together.
constexpr Duration leader_sum_interval = 500us;
/// The votes for a closed ballot go only to the leader, and show it that their validators are online.
constexpr Duration closed_send_interval = 100ms;
constexpr Duration penalty_duration = 1h;

struct VerifiedVotes {
  std::vector<VoteSum> sums;
  std::vector<uint16_t> invalid_signers;
};

std::optional<VoteSum> add_signatures(std::span<const VoteSum> votes) {
  VoteSum sum{.digest = votes.front().digest};
  BlsSignatureSum signature;
  for (const VoteSum& vote : votes) {
    const auto summand = BlsSignatureSum::deserialize(vote.signature);
    if (!summand) return std::nullopt;
    signature.add(*summand);
    sum.signers.push_back(vote.signers.front());
  }
  sum.signature = signature.serialize();
  return sum;
}

/// Takes one pairing check if all `votes` are valid, and otherwise bisects them.
VerifiedVotes verify_votes(const ChainContext& chain, std::span<const VoteSum> votes) {
  VerifiedVotes result;
  for (std::vector ranges{votes}; !ranges.empty();) {
    const std::span<const VoteSum> range = ranges.back();
    ranges.pop_back();
    if (auto sum = add_signatures(range); sum && verify_vote_sum(chain, *sum)) {
      sum->is_verified = true;
      result.sums.push_back(std::move(*sum));
    } else if (range.size() == 1) {
      result.invalid_signers.push_back(range.front().signers.front());
    } else {
      ranges.insert(ranges.end(), {range.first(range.size() / 2), range.subspan(range.size() / 2)});
    }
  }
  return result;
}

}  // namespace

VoteSummer::VoteSummer(ConsensusContext& context)
    : context_(context),
      send_interval_(leader_sum_interval *
                     std::ranges::count(context.chain.membership.aggregators, false, &AggregatorMember::is_vacant)) {}

void VoteSummer::update_ballots(const SyncState& state) {
  for (const auto& ballot : ballots_) ballot->is_open = false;
  for (const auto& [rank, digest] : state.ballots) {
    if (rank <= state.highest_rank) continue;
    if (const auto known = std::ranges::find(ballots_, digest, &Ballot::digest); known != ballots_.end()) {
      (*known)->is_open = true;
      continue;
    }
    if (ballots_.size() == ballot_count_max) ballots_.pop_front();
    const NodeId leader = make_producer_id(context_.chain.get_leader(rank.view));
    const bool is_join = rank.round == 0;
    ballots_.push_back(std::make_shared<Ballot>(
        Ballot{.digest = digest,
               .collectors = is_join ? std::vector{leader} : context_.topology.list_collectors(leader),
               .received_voters = SignerSet::create_empty(context_.chain.membership.validators.size())}));
  }
}

void VoteSummer::set_faults(AggregationFaults faults) {
  faults_ = std::move(faults);
  if (!faults_.requires_verification) return;
  for (const auto& ballot : ballots_) {
    if (!ballot->is_open) continue;
    std::ranges::move(std::exchange(ballot->unverified_votes, {}), std::back_inserter(ballot->queued_votes));
    flush_when_due(ballot);
  }
}

Status VoteSummer::add_vote(uint32_t validator_index, const VoteBatch& batch) {
  if (batch.parts.size() != 1) {
    return make_error("vote_part_not_allowed", "{} sent {} vote parts to an aggregator, expected 1",
                      format_node_id(make_validator_id(validator_index)), batch.parts.size());
  }
  const auto ballot = std::ranges::find(ballots_, batch.digest, &Ballot::digest);
  const auto penalty = penalty_ends_.find(validator_index);
  if (ballot == ballots_.end() || (*ballot)->received_voters.contains(validator_index) ||
      faults_.excluded_voters.contains(validator_index) ||
      (penalty != penalty_ends_.end() && context_.get_time() < penalty->second)) {
    return {};
  }
  (*ballot)->received_voters.insert(validator_index);
  (*ballot)->queued_votes.push_back({batch.digest, {static_cast<uint16_t>(validator_index)}, batch.parts[0].signature});
  flush_when_due(*ballot);
  return {};
}

void VoteSummer::flush_when_due(const std::shared_ptr<Ballot>& ballot) {
  if (ballot->queued_votes.empty() || ballot->is_verifying || ballot->is_timer_running) return;
  ballot->is_timer_running = true;
  context_.runtime.scheduler.schedule(ballot->is_open ? send_interval_ : closed_send_interval, [this, ballot] {
    ballot->is_timer_running = false;
    flush_when_due(ballot);
  });
  // A malformed signature makes the addition fail, and the verification then finds its signer.
  if (auto sum = faults_.requires_verification ? std::nullopt : add_signatures(ballot->queued_votes)) {
    std::ranges::move(std::exchange(ballot->queued_votes, {}), std::back_inserter(ballot->unverified_votes));
    return send_sum(*ballot, std::move(*sum));
  }
  ballot->is_verifying = true;
  run_job(
      context_.crypto_queue,
      [&chain = context_.chain, votes = std::exchange(ballot->queued_votes, {})] { return verify_votes(chain, votes); },
      [this, ballot](VerifiedVotes result) {
        for (VoteSum& sum : result.sums) send_sum(*ballot, std::move(sum));
        for (const uint16_t signer : result.invalid_signers) {
          context_.runtime.logger.warn("ignoring the votes of {}: invalid signature",
                                       format_node_id(make_validator_id(signer)));
          penalty_ends_[signer] = context_.get_time() + penalty_duration;
          ++penalty_count_;
        }
        ballot->is_verifying = false;
        flush_when_due(ballot);
      });
}

void VoteSummer::send_sum(const Ballot& ballot, VoteSum sum) {
  record_trace_event("votes_aggregated", get_trace_key(sum.digest.bytes), sum.signers.size());
  vote_count_ += sum.signers.size();
  const SharedBytes message = encode_consensus_message(std::move(sum));
  for (const NodeId collector : std::span(ballot.collectors).first(ballot.is_open ? ballot.collectors.size() : 1))
    context_.links.send(collector, message);
}

void VoteSummer::add_status(NodeStatus& status) const {
  status.numbers["summed_votes_total"] = vote_count_;
  status.numbers["vote_penalties_total"] = penalty_count_;
}

}  // namespace proofledger
