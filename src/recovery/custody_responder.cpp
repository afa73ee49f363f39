#include "recovery/custody_responder.hpp"

#include "recovery/custody_digest.hpp"

namespace proofledger {
namespace {

constexpr uint32_t challenge_count_max_per_holder = 3;

}  // namespace

CustodyResponder::CustodyResponder(const RecoveryContext& context, BlockInventory& inventory)
    : context_(context),
      inventory_(inventory),
      queue_(context.holder.runtime.scheduler.create_job_queue("custody-answer", 2)),
      challenge_counts_(producer_count_max) {}

Status CustodyResponder::handle_challenge(uint32_t sender_index, CustodyChallenge challenge) {
  if (challenge.heights.size() > challenge_height_count_max || std::ranges::count(challenge.heights, 0) != 0) {
    return make_error("challenge_invalid", "custody challenge has {} heights, expected at most {} and none of them 0",
                      challenge.heights.size(), challenge_height_count_max);
  }
  if (challenge_counts_[sender_index] >= challenge_count_max_per_holder) return {};
  ++challenge_counts_[sender_index];
  const Hash nonce = challenge.nonce;
  run_job(
      queue_, [this, challenge = std::move(challenge)] { return compute_custody_digest(context_, challenge); },
      [this, sender_index, nonce](const Result<CustodyDigest>& result) {
        --challenge_counts_[sender_index];
        CustodyAnswer answer{.nonce = nonce};
        if (result && result->damaged_blocks.empty()) {
          answer.digest = bind_custody_digest(result->digest, context_.holder.self_index);
        } else {
          ++unanswerable_count_;
        }
        context_.send(sender_index, answer);
        if (!result) return;
        for (const BlockKey& key : result->damaged_blocks) inventory_.mark_missing(key.height);
      });
  return {};
}

void CustodyResponder::add_status(NodeStatus& status) const {
  status.numbers["unanswerable_custody_challenges_total"] = unanswerable_count_;
}

}  // namespace proofledger
