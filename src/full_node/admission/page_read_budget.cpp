#include "admission/page_read_budget.hpp"

#include <utility>

#include "sessions/fair_quota.hpp"

namespace proofledger {
namespace {

/// The backlog from which the heaviest clients are refused. It covers the reads of one block, which arrive at once.
constexpr Duration backlog_min = 100ms;
/// Each halving of a client's or a sender's recent reads adds this much.
constexpr Duration backlog_per_rank = 5ms;
constexpr Duration backlog_max = backlog_min + (2 * sender_rank_count * backlog_per_rank);

}  // namespace

bool PageReadBudget::try_reserve_read(uint64_t client_key, uint64_t sender_key, uint64_t read_count, TimePoint now) {
  // The count restarts when the state is replaced.
  const uint64_t new_count = subtract_saturating(read_count, std::exchange(read_count_, read_count));
  const uint64_t unreserved_count = subtract_saturating(new_count, reserved_count_);
  reserved_count_ = subtract_saturating(reserved_count_, new_count);
  // The unreserved reads have been served since the last call.
  idle_time_ =
      std::max(idle_time_, std::exchange(call_time_, now)) + static_cast<int64_t>(unreserved_count) * read_duration_;
  idle_time_ = std::clamp<PreciseTime>(idle_time_, now, now + backlog_max);
  // A reserved read does not happen if its signature is invalid, or its page has been cached meanwhile.
  if (idle_time_ == now) reserved_count_ = 0;
  const uint32_t rank = client_usage_.get_rank(client_key, now) + sender_usage_.get_rank(sender_key, now);
  if (idle_time_ >= now + backlog_max - rank * backlog_per_rank) return false;
  client_usage_.count_transaction(client_key, now);
  sender_usage_.count_transaction(sender_key, now);
  idle_time_ += read_duration_;
  ++reserved_count_;
  return true;
}

}  // namespace proofledger
