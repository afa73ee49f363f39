#include "membership/handover_conflict.hpp"

#include "chain/vote_tips.hpp"

namespace proofledger {

Status check_handover_conflict(const Vote& highest_vote, const Handover& handover) {
  const Vote& vote = handover.finality.certificate.vote;
  if (highest_vote.epoch != vote.epoch || highest_vote.rank <= vote.rank ||
      get_block_key(get_commit_tip(highest_vote)) == get_block_key(vote.justify_tip)) {
    return {};
  }
  return make_error("handover_invalid",
                    "the hand-over at height {} conflicts with the certificate of the later view {}",
                    vote.justify_tip.height, highest_vote.rank.view);
}

Result<size_t> count_final_handovers(const HeaderStore& store, std::span<const Handover> handovers) {
  const BlockHeader last_header = store.get_last_header();
  size_t final_count = 0;
  for (size_t index = 0; index < handovers.size(); ++index) {
    const BlockHeader& header = handovers[index].finality.headers.front();
    bool is_conflicting = false;
    if (header.height > last_header.height) {
      is_conflicting = header.height == last_header.height + 1 && header.parent_hash != hash_header(last_header);
    } else if (const auto stored_header = store.read_header(header.height)) {
      is_conflicting = *stored_header != header;
      final_count = index + 1;
    } else {
      // The header at that height is pruned or corrupt, but it cannot have ended an epoch that a later one continues.
      is_conflicting = last_header.epoch <= header.epoch;
    }
    if (is_conflicting) {
      return make_error("handover_invalid",
                        "the hand-over at height {} conflicts with the final headers up to height {}", header.height,
                        last_header.height);
    }
  }
  return final_count;
}

}  // namespace proofledger
