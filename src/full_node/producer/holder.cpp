#include "producer/holder.hpp"

#include "availability/answer_quorums.hpp"
#include "availability/certified_forks.hpp"

namespace proofledger {

Holder::Holder(const HolderContext& context, Replica& replica) : context_(context), replica_(replica) {}

void Holder::start_epoch(const ChainContext& previous) {
  custody_.start_epoch();
  const std::vector<uint32_t> replaced_indexes = list_replaced_holders(previous.membership, context_.chain->membership);
  releases_.start_epoch(replaced_indexes);
  freshness_.start_epoch(replaced_indexes);
}

void Holder::attest_blocks(Height height_max, uint64_t generation) {
  custody_.set_generation(generation);
  custody_.set_attested_height_max(height_max);
  custody_.update();
  releases_.update_stored_height();
}

void Holder::update_freshness(bool is_generation_pending) {
  const std::optional<Height>& catch_up_height = replica_.get_catch_up_height();
  if (!catch_up_height) return;
  // Until the generation starts, the head is also an ancestor of the blocks that its recovery has lost.
  freshness_.set_heights({.finalized = replica_.get_pipeline().get_finalized_height(),
                          .known_final = std::max(*catch_up_height, replica_.get_final_height()),
                          .finalizable = replica_.get_finalizable_height(),
                          .signed_min = is_generation_pending ? std::nullopt : catch_up_height});
}

void Holder::restore_forks() {
  replica_.get_fetcher().set_fork_blocks(find_certified_forks(tree_, custody_).missing_blocks);
}

bool Holder::has_intact_chain(BlockKey tip, Height base_height) const {
  while (tip.height > base_height) {
    const Result<OrderedBlockPtr> block = replica_.get_stores().block_store->read_block(tip);
    if (!block) return false;
    tip = (*block)->get_manifest().get_parent_key();
  }
  return true;
}

void Holder::handle_connect(uint32_t peer_index) {
  custody_.forget_attestations(peer_index);
  releases_.forget_stored_height(peer_index);
}

void Holder::resend_custody(uint32_t peer_index) {
  custody_.resend_attestations(peer_index);
  for (const BlockKey& tip : find_certified_forks(tree_, custody_).tips) {
    context_.peers.send(peer_index, Channel::ordering, encode_shared<OrderingMessage>(*custody_.find_certificate(tip)));
  }
}

void Holder::add_status(NodeStatus& status) const {
  const Membership& membership = context_.chain->membership;
  uint64_t& holder_count = status.numbers["holder_count"];
  uint64_t& live_count = status.numbers["live_holder_count"];
  for (uint32_t index = 0; index < membership.producers.size(); ++index) {
    if (membership.producers[index].is_vacant()) continue;
    ++holder_count;
    if (membership.producers[index].is_archive) status.node_lists["archives"].push_back(make_producer_id(index));
    if (context_.peers.is_live(index)) {
      ++live_count;
    } else {
      status.absent_members.push_back({make_producer_id(index)});
    }
  }
  const AnswerQuorums quorums = compute_answer_quorums(membership);
  status.numbers["answer_holder_count_min"] = std::max(quorums.release_count, quorums.read_count);
  status.numbers["custody_signer_count_min"] = membership.custody_policy.signer_count_min;
  status.numbers["custody_satisfiable"] = custody_.can_live_holders_certify();
}

}  // namespace proofledger
