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

}  // namespace proofledger
