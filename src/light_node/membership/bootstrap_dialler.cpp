#include "membership/bootstrap_dialler.hpp"

#include <algorithm>

namespace proofledger {
namespace {

constexpr Duration isolation_timeout = 2s;
/// Several empty blocks of an idle ledger. It also spaces the attempts while the whole chain is stalled.
constexpr Duration stall_timeout = 15s;
// An endpoint may be outdated or lie, so each attempt ends and the next one dials another.
constexpr Duration member_attempt_duration = 3s;
/// It exceeds the transport's timeout for a handshake by a round trip.
constexpr Duration attempt_duration_max = 10s;

constexpr Duration get_response_timeout_min(bool is_member) {
  return is_member ? member_attempt_duration : 1s;
}

}  // namespace

BootstrapDialler::BootstrapDialler(const Runtime& runtime, bool is_member)
    : runtime_(runtime),
      is_member_(is_member),
      link_time_(runtime.scheduler.get_time()),
      response_timeout_(get_response_timeout_min(is_member)) {}

void BootstrapDialler::note_response() {
  if (!dial_time_) return;
  response_timeout_ = std::max(get_response_timeout_min(is_member_), 2 * (runtime_.scheduler.get_time() - *dial_time_));
  if (is_member_) attempt_end_ = *dial_time_ + response_timeout_;
  dial_time_.reset();
}

void BootstrapDialler::update_attempt(bool has_member_link) {
  const TimePoint now = runtime_.scheduler.get_time();
  if (has_member_link) link_time_ = now;
  if (dial_time_ && now >= *dial_time_ + response_timeout_) {
    response_timeout_ = std::min(2 * response_timeout_, attempt_duration_max);
    expire_attempt();
  }
  if (attempt_end_) {
    if (now < *attempt_end_) return;
    attempt_end_.reset();
    dial_time_.reset();
    runtime_.transport.disconnect(bootstrap_peer);
  }
  const bool is_stalled = progress_time_ && now >= *progress_time_ + stall_timeout;
  if (is_member_ && now < link_time_ + isolation_timeout && !is_stalled) return;
  if (is_stalled) progress_time_ = now;
  attempt_end_ = now + attempt_duration_max;
  dial_time_ = now;
  runtime_.transport.connect(bootstrap_peer);
}

}  // namespace proofledger
