#include "overlay/provisional_votes.hpp"

namespace proofledger {
namespace {

/// Returns the sum of the disjoint `parts` if it is a valid quorum signature.
std::optional<AggregateSignature> sum_quorum(const ChainContext& chain, const Topology& topology, const Hash& digest,
                                             const std::vector<ReceivedPart>& parts) {
  AggregateSignature aggregate{.signers = SignerSet::create_empty(chain.membership.validators.size())};
  BlsSignatureSum sum;
  for (const ReceivedPart& received : parts) {
    const auto signature = BlsSignatureSum::deserialize(received.part.signature);
    if (!signature) return std::nullopt;
    sum.add(*signature);
    for (const uint32_t signer : topology.list_validators(received.part.group, received.part.members)) {
      aggregate.signers.insert(signer);
    }
  }
  aggregate.signature = sum.compress();
  return verify_quorum_signature(chain, digest, aggregate) ? std::optional(std::move(aggregate)) : std::nullopt;
}

}  // namespace

ProvisionalVotes::ProvisionalVotes(Dependencies dependencies, const Hash& digest, bool is_collector)
    : dependencies_(std::move(dependencies)), digest_(digest) {
  if (is_collector) claims_.emplace(dependencies_.topology);
}

void ProvisionalVotes::add_parts(NodeId sender, const std::vector<VotePart>& parts) {
  if (is_checked_) return;
  for (const VotePart& part : parts) {
    MemberMask& named_members = named_members_[{sender, part.group}];
    if ((part.members & ~named_members) == 0) continue;
    named_members |= part.members;
    if (claims_) {
      claims_->add_part({sender, part});
    } else {
      queue_part(sender, part);
    }
  }
  if (!claims_) return send_when_due();
  if (dependencies_.chain.is_quorum(claims_->get_selected_stake())) check_quorum(*claims_);
}

void ProvisionalVotes::change_collector(bool is_collector) {
  if (claims_) return;
  if (is_collector) {
    claims_.emplace(dependencies_.topology);
    named_members_.clear();
    for (const auto& [key, parts] : std::exchange(forwarded_parts_, {})) add_parts(key.first, parts);
    return;
  }
  VoteBatch batch{.digest = digest_, .is_provisional = true};
  for (const auto& [key, parts] : forwarded_parts_) batch.parts.insert(batch.parts.end(), parts.begin(), parts.end());
  if (!batch.parts.empty()) dependencies_.send_up(std::move(batch));
}

void ProvisionalVotes::queue_part(NodeId sender, const VotePart& part) {
  const Topology& topology = dependencies_.topology;
  const bool is_own_vote = sender.role == NodeRole::validator && part.group == topology.get_group(sender.index) &&
                           part.members == topology.get_member_bit(sender.index);
  if (dependencies_.is_relay && !is_own_vote) return;
  if (!dependencies_.is_relay) {
    std::vector<VotePart>& forwarded = forwarded_parts_[{sender, part.group}];
    std::erase_if(forwarded, [&](const VotePart& earlier) { return (earlier.members & ~part.members) == 0; });
    forwarded.push_back(part);
  }
  // An individual vote comes from outside the usual path, so its sum with others would overlap a relay's aggregate.
  if (part.is_individual || !dependencies_.is_relay) {
    queued_parts_[{sender, part.group}] = part;
  } else if (const auto signature = BlsSignatureSum::deserialize(part.signature)) {
    GroupSum& sum = sums_[part.group];
    sum.members |= part.members;
    sum.signature.add(*signature);
    sum.is_sent = false;
  }
}

// The first part after a pause leaves at once; the timer only limits the rate.
void ProvisionalVotes::send_when_due() {
  if (is_timer_running_) return;
  VoteBatch batch{.digest = digest_, .is_provisional = true};
  for (auto& [group, sum] : sums_) {
    if (std::exchange(sum.is_sent, true)) continue;
    batch.parts.push_back({.group = group, .members = sum.members, .signature = sum.signature.serialize()});
  }
  for (const auto& [key, part] : std::exchange(queued_parts_, {})) batch.parts.push_back(part);
  if (batch.parts.empty()) return;
  dependencies_.send_up(std::move(batch));
  is_timer_running_ = true;
  dependencies_.scheduler.schedule(dependencies_.send_interval, [weak_self = weak_from_this()] {
    if (const auto self = weak_self.lock()) {
      self->is_timer_running_ = false;
      self->send_when_due();
    }
  });
}

void ProvisionalVotes::check_quorum(ClaimSet& claims) {
  is_checked_ = true;
  run_job(
      dependencies_.crypto_queue,
      [&chain = dependencies_.chain, &topology = dependencies_.topology, digest = digest_,
       parts = claims.take_selected_parts(true)] { return sum_quorum(chain, topology, digest, parts); },
      [on_checked = dependencies_.on_checked](const std::optional<AggregateSignature>& quorum) { on_checked(quorum); });
}

}  // namespace proofledger
