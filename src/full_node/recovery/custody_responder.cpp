#include "recovery/custody_responder.hpp"

#include "recovery/custody_digest.hpp"

namespace proofledger {
namespace {

constexpr uint32_t check_count_max_per_holder = 3;

}  // namespace

CustodyResponder::CustodyResponder(const RecoveryContext& context, BlockInventory& inventory)
    : context_(context),
      inventory_(inventory),
      queue_(context.holder.runtime.scheduler.create_job_queue("custody-answer", 2)),
      check_counts_(producer_count_max) {}

Status CustodyResponder::handle_check(uint32_t sender_index, CustodyCheck check) {
  if (check.heights.size() > check_height_count_max || std::ranges::count(check.heights, 0) != 0) {
    return make_error("challenge_invalid", "custody challenge has {} heights, expected at most {} and none of them 0",
                      check.heights.size(), check_height_count_max);
  }
  if (check_counts_[sender_index] >= check_count_max_per_holder) return {};
  ++check_counts_[sender_index];
  const Hash nonce = check.nonce;
  run_job(
      queue_, [this, check = std::move(check)] { return compute_custody_digest(context_, check); },
      [this, sender_index, nonce](const Result<CustodyDigest>& result) {
        --check_counts_[sender_index];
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
