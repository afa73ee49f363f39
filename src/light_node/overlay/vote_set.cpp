#include "overlay/vote_set.hpp"

#include <algorithm>
#include <bit>

namespace proofledger {
namespace {

/// Parts with several signers that a group keeps. Single signatures are all kept, because they fill any gap.
constexpr std::ptrdiff_t aggregate_count_max = 4;

/// Returns (256 + weight) * point.
template <typename Sum>
Sum multiply_point(const Sum& point, uint8_t weight) {
  Sum product = point;
  for (int bit = 7; bit >= 0; --bit) {
    product.add(Sum(product));
    if (((weight >> bit) & 1) != 0) product.add(point);
  }
  return product;
}

struct Summand {
  NodeId sender;
  BlsKeySum keys;
  BlsSignatureSum signature;
};

bool verify_sum(std::span<const Summand> parts, const Hash& digest) {
  BlsKeySum keys;
  BlsSignatureSum signature;
  for (const Summand& part : parts) {
    keys.add(part.keys);
    signature.add(part.signature);
  }
  return signature.verify(keys, digest.bytes);
}

/// Bisects `parts`, whose sum is invalid.
NodeId find_invalid_sender(std::span<const Summand> parts, const Hash& digest) {
  while (parts.size() > 1) {
    const auto first_half = parts.first(parts.size() / 2);
    parts = verify_sum(first_half, digest) ? parts.subspan(first_half.size()) : first_half;
  }
  return parts.front().sender;
}

}  // namespace

VoteSet::VoteSet(const ChainContext& chain, const Topology& topology, const Hash& digest, bool is_collector)
    : chain_(chain), topology_(topology), digest_(digest), is_collector_(is_collector) {}

VoteSet::Update VoteSet::add_parts(const std::vector<ReceivedPart>& received_parts) {
  Update update;
  std::vector<DecodedPart> parts;
  for (const ReceivedPart& received : received_parts) {
    if (update.invalid_senders.contains(received.sender)) continue;
    if (is_known(received.part)) {
      if (received.part.is_individual) update.individuals.push_back(received.part);
    } else if (const auto part = decode_part(received)) {
      parts.push_back(*part);
    } else {
      update.invalid_senders.insert(received.sender);
    }
  }
  remove_invalid_parts(parts, update.invalid_senders);

  std::set<uint32_t> changed_groups;
  for (const DecodedPart& part : parts) {
    insert_part(part);
    changed_groups.insert(part.received.part.group);
    if (part.received.part.is_individual) update.individuals.push_back(part.received.part);
  }
  select_aggregates(changed_groups, update);
  while (is_collector_ && !update.quorum && chain_.is_quorum(selected_stake_)) assemble_quorum(update);
  return update;
}

bool VoteSet::is_known(const VotePart& part) const {
  const auto group = groups_.find(part.group);
  return group != groups_.end() && std::ranges::any_of(group->second.parts, [&](const DecodedPart& known) {
           return known.received.part.members == part.members && known.received.part.signature == part.signature;
         });
}

std::optional<VoteSet::DecodedPart> VoteSet::decode_part(const ReceivedPart& received) const {
  const auto signature = BlsSignatureSum::deserialize(received.part.signature);
  if (!signature) return std::nullopt;
  DecodedPart part{.received = received, .signature = *signature};
  for (const uint32_t index : topology_.list_validators(received.part.group, received.part.members)) {
    part.keys.add(chain_.voting_keys[index]);
    part.stake += chain_.membership.validators[index].stake;
  }
  return part;
}

// One pairing check covers all parts. Each lying sender costs one bisection, however many parts it sent.
void VoteSet::remove_invalid_parts(std::vector<DecodedPart>& parts, std::set<NodeId>& invalid_senders) const {
  std::vector<Summand> summands;
  summands.reserve(parts.size());
  for (const DecodedPart& part : parts) {
    // A collector passes nothing on, and assemble_quorum() finds the parts that cancelled, so it needs no weights.
    const ReceivedPart& received = part.received;
    summands.push_back(is_collector_ ? Summand{received.sender, part.keys, part.signature}
                                     : Summand{received.sender, multiply_point(part.keys, received.weight),
                                               multiply_point(part.signature, received.weight)});
  }
  while (!summands.empty() && !verify_sum(summands, digest_)) {
    const NodeId sender = find_invalid_sender(summands, digest_);
    invalid_senders.insert(sender);
    std::erase_if(summands, [&](const Summand& part) { return part.sender == sender; });
  }
  std::erase_if(parts, [&](const DecodedPart& part) { return invalid_senders.contains(part.received.sender); });
}

void VoteSet::insert_part(const DecodedPart& part) {
  const auto is_aggregate = [](const DecodedPart& other) { return !std::has_single_bit(other.received.part.members); };
  const MemberMask members = part.received.part.members;
  std::vector<DecodedPart>& parts = groups_[part.received.part.group].parts;
  std::erase_if(parts, [&](const DecodedPart& other) {
    const MemberMask other_members = other.received.part.members;
    return other_members == members || (is_aggregate(other) && (other_members & ~members) == 0);
  });
  parts.insert(std::ranges::upper_bound(parts, part.stake, std::greater(), &DecodedPart::stake), part);
  if (std::ranges::count_if(parts, is_aggregate) > aggregate_count_max) {
    parts.erase(std::prev(std::find_if(parts.rbegin(), parts.rend(), is_aggregate).base()));
  }
}

// Greedy, largest stake first. A member that this leaves out sees so in a tally and sends its signature individually.
VoteSet::Selection VoteSet::select_parts(const Group& group) {
  Selection selection;
  for (const DecodedPart& part : group.parts) {
    if ((part.received.part.members & selection.members) != 0) continue;
    selection.members |= part.received.part.members;
    selection.parts.push_back(&part);
  }
  return selection;
}

void VoteSet::select_aggregates(const std::set<uint32_t>& groups, Update& update) {
  for (const uint32_t index : groups) {
    Group& group = groups_[index];
    const Selection selection = select_parts(group);
    if (selection.members == group.selected_members) continue;
    selected_stake_ -= topology_.get_stake(index, group.selected_members);
    selected_stake_ += topology_.get_stake(index, selection.members);
    group.selected_members = selection.members;
    VotePart& aggregate = update.aggregates.emplace_back(VotePart{.group = index, .members = selection.members});
    if (is_collector_) continue;
    BlsSignatureSum sum;
    for (const DecodedPart* part : selection.parts) sum.add(part->signature);
    aggregate.signature = sum.serialize();
  }
}

void VoteSet::assemble_quorum(Update& update) {
  AggregateSignature aggregate{.signers = SignerSet::create_empty(chain_.membership.validators.size())};
  BlsSignatureSum sum;
  std::vector<Summand> summands;
  for (const auto& [index, group] : groups_) {
    const Selection selection = select_parts(group);
    for (const uint32_t signer : topology_.list_validators(index, selection.members)) aggregate.signers.insert(signer);
    for (const DecodedPart* part : selection.parts) {
      sum.add(part->signature);
      summands.push_back({part->received.sender, part->keys, part->signature});
    }
  }
  aggregate.signature = sum.compress();
  if (verify_quorum_signature(chain_, digest_, aggregate)) {
    update.quorum = std::move(aggregate);
  } else {
    // Invalid parts cancelled in an earlier sum.
    remove_sender(find_invalid_sender(summands, digest_), update);
  }
}

void VoteSet::remove_sender(NodeId sender, Update& update) {
  update.invalid_senders.insert(sender);
  std::set<uint32_t> changed_groups;
  for (auto& [index, group] : groups_) {
    const auto is_from_sender = [&](const DecodedPart& part) { return part.received.sender == sender; };
    if (std::erase_if(group.parts, is_from_sender) != 0) changed_groups.insert(index);
  }
  select_aggregates(changed_groups, update);
}

}  // namespace proofledger
