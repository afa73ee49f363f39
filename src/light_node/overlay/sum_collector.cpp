#include "overlay/sum_collector.hpp"

#include <algorithm>

#include "overlay/vote_sum.hpp"

namespace proofledger {
namespace {

/// Each fault costs a few rounds on the relays' path when it is found.
constexpr Duration fault_duration = 1h;
/// Sums are sufficient after this many consecutive quorums within this time. Less frequent ballots cost the relays
/// little, and VoteParticipation needs their votes in each of its periods.
constexpr size_t sufficient_quorum_count = 16;
constexpr Duration sufficient_quorum_window = 3s;

bool contains_any(const SignerSet& set, const VoteSum& sum) {
  return std::ranges::any_of(sum.signers, [&](uint16_t signer) { return set.contains(signer); });
}

}  // namespace

void SumCollector::open_ballot(const Hash& digest, bool is_own) {
  if (dependencies_.chain.membership.aggregators.empty()) return;
  if (is_own) sampler_.note_ballot(digest);
  ballots_.emplace(
      digest, Ballot{.signers = SignerSet::create_empty(dependencies_.chain.voting_keys.size()), .is_own = is_own});
}

void SumCollector::note_late_ballot(const Hash& digest) {
  const auto entry = ballots_.find(digest);
  if (entry != ballots_.end() && !entry->second.has_quorum) quorum_times_.clear();
}

bool SumCollector::are_sums_sufficient() const {
  return quorum_times_.size() == sufficient_quorum_count &&
         dependencies_.runtime.scheduler.get_time() < quorum_times_.front() + sufficient_quorum_window;
}

Status SumCollector::add_sum(uint32_t aggregator_index, VoteSum sum) {
  const ChainContext& chain = dependencies_.chain;
  std::ranges::sort(sum.signers);
  if (sum.signers.empty() || std::ranges::adjacent_find(sum.signers) != sum.signers.end() ||
      !std::ranges::all_of(sum.signers, [&](uint16_t signer) { return chain.is_member(make_validator_id(signer)); })) {
    return make_error("vote_sum_invalid", "sum has {} signers, expected one or more distinct validators",
                      sum.signers.size());
  }
  // Must precede is_refused(): it clears the expired faults, and a follower has no other call of it.
  const AggregationFaults& faults = get_faults();
  if (is_refused(aggregator_index, sum)) return {};
  sampler_.add_sum(aggregator_index, sum);
  const auto entry = ballots_.find(sum.digest);
  if (entry == ballots_.end() || entry->second.has_quorum || contains_any(faults.excluded_voters, sum)) {
    return {};
  }
  Ballot& ballot = entry->second;
  const auto received = std::make_shared<const ReceivedSum>(ReceivedSum{aggregator_index, std::move(sum)});
  if (!contains_any(ballot.signers, received->sum)) {
    accept_sum(ballot, received);
    check_quorum(entry->first, ballot);
  } else if (audit_count_ == 0) {
    SignerSet signers = SignerSet::create_empty(chain.voting_keys.size());
    for (const uint16_t signer : received->sum.signers) signers.insert(signer);
    SumList overlapping{received};
    // An aggregator that has restarted repeats the votes that validators send again.
    std::ranges::copy_if(ballot.sums, std::back_inserter(overlapping), [&](const auto& other) {
      return other->aggregator_index != aggregator_index && contains_any(signers, other->sum);
    });
    if (overlapping.size() > 1) audit_sums(std::move(overlapping));
  }
  return {};
}

bool SumCollector::is_faulty(uint32_t aggregator_index) const {
  return std::ranges::count(faults_.faulty_aggregators, aggregator_index) != 0;
}

bool SumCollector::is_refused(uint32_t aggregator_index, const VoteSum& sum) const {
  return is_faulty(aggregator_index) || (faults_.requires_verification && !sum.is_verified);
}

void SumCollector::accept_sum(Ballot& ballot, std::shared_ptr<const ReceivedSum> received) const {
  for (const uint16_t signer : received->sum.signers) {
    ballot.signers.insert(signer);
    ballot.stake += dependencies_.chain.membership.validators[signer].stake;
  }
  ballot.sums.push_back(std::move(received));
}

void SumCollector::check_quorum(const Hash& digest, Ballot& ballot) {
  if (!dependencies_.chain.is_quorum(ballot.stake) || std::exchange(ballot.is_checked, true)) return;
  run_job(
      dependencies_.crypto_queue,
      [&chain = dependencies_.chain, digest, sums = ballot.sums,
       signers = ballot.signers]() -> std::optional<AggregateSignature> {
        BlsSignatureSum total;
        for (const auto& received : sums) {
          const auto signature = BlsSignatureSum::deserialize(received->sum.signature);
          if (!signature) return std::nullopt;
          total.add(*signature);
        }
        const AggregateSignature aggregate{signers, total.compress()};
        return verify_quorum_signature(chain, digest, aggregate) ? std::optional(aggregate) : std::nullopt;
      },
      [this, digest, sums = ballot.sums](const std::optional<AggregateSignature>& quorum) {
        // An audit of unverified sums would take a pairing check for each, and blame nobody.
        if (!quorum && std::ranges::any_of(sums, [](const auto& received) { return !received->sum.is_verified; }))
          return require_verification();
        if (!quorum) return audit_sums(sums);
        const auto entry = ballots_.find(digest);
        if (entry == ballots_.end() || std::exchange(entry->second.has_quorum, true)) return;
        ++quorum_count_;
        if (entry->second.is_own) quorum_times_.push_back(dependencies_.runtime.scheduler.get_time());
        if (quorum_times_.size() > sufficient_quorum_count) quorum_times_.pop_front();
        dependencies_.on_quorum(digest, *quorum);
      });
}

// Sums are verified one by one, because that is how honest aggregators have verified them.
void SumCollector::audit_sums(SumList sums) {
  std::erase_if(sums, [this](const auto& received) { return is_faulty(received->aggregator_index); });
  ++audit_count_;
  run_job(
      dependencies_.crypto_queue,
      [&chain = dependencies_.chain, sums] {
        // The first of each aggregator.
        std::map<uint32_t, SumList::value_type> invalid_sums;
        for (const auto& received : sums) {
          if (!invalid_sums.contains(received->aggregator_index) && !verify_vote_sum(chain, received->sum))
            invalid_sums.emplace(received->aggregator_index, received);
        }
        return invalid_sums;
      },
      [this, sums](const std::map<uint32_t, SumList::value_type>& invalid_sums) {
        --audit_count_;
        if (invalid_sums.empty()) exclude_common_signers(sums);
        for (const auto& [index, received] : invalid_sums) {
          if (received->sum.is_verified) {
            ignore_aggregator(index);
          } else {
            require_verification();
          }
        }
      });
}

void SumCollector::exclude_common_signers(const SumList& sums) {
  const size_t validator_count = dependencies_.chain.voting_keys.size();
  SignerSet signers = SignerSet::create_empty(validator_count);
  for (const auto& received : sums) {
    for (const uint16_t signer : received->sum.signers) {
      if (signers.contains(signer)) {
        dependencies_.runtime.logger.warn("the vote of {} came through two aggregators, which will now omit it",
                                          format_node_id(make_validator_id(signer)));
        if (faults_.excluded_voters.bits.empty()) faults_.excluded_voters = SignerSet::create_empty(validator_count);
        faults_.excluded_voters.insert(signer);
        note_fault();
      }
      signers.insert(signer);
    }
  }
}

void SumCollector::ignore_aggregator(uint32_t aggregator_index) {
  if (is_faulty(aggregator_index)) return;
  dependencies_.runtime.logger.warn("ignoring the sums of {}: invalid signature",
                                    format_node_id(make_aggregator_id(aggregator_index)));
  faults_.faulty_aggregators.push_back(aggregator_index);
  note_fault();
  remove_refused_sums();
}

void SumCollector::remove_refused_sums() {
  for (auto& [digest, ballot] : ballots_) {
    if (ballot.has_quorum) continue;
    const Ballot previous = std::exchange(
        ballot, {.signers = SignerSet::create_empty(dependencies_.chain.voting_keys.size()), .is_own = ballot.is_own});
    for (const auto& received : previous.sums) {
      if (!is_refused(received->aggregator_index, received->sum)) accept_sum(ballot, received);
    }
    check_quorum(digest, ballot);
  }
}

void SumCollector::require_verification() {
  if (std::exchange(faults_.requires_verification, true)) return;
  dependencies_.runtime.logger.warn("an unverified sum of votes is invalid: requiring verified sums");
  note_fault();
  remove_refused_sums();
}

void SumCollector::note_fault() {
  if (!fault_expiry_time_) fault_expiry_time_ = dependencies_.runtime.scheduler.get_time() + fault_duration;
}

const AggregationFaults& SumCollector::get_faults() {
  if (fault_expiry_time_ && dependencies_.runtime.scheduler.get_time() >= *fault_expiry_time_) {
    faults_ = {};
    fault_expiry_time_.reset();
  }
  return faults_;
}

std::vector<NodeId> SumCollector::list_faulty_aggregators() const {
  std::vector<NodeId> aggregators;
  std::ranges::transform(faults_.faulty_aggregators, std::back_inserter(aggregators), make_aggregator_id);
  return aggregators;
}

}  // namespace proofledger
