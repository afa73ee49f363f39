#include "membership/bootstrap_dialler.hpp"

namespace proofledger {
namespace {

constexpr Duration isolation_timeout = 2s;
/// Several empty blocks of an idle ledger. It also spaces the attempts while the whole chain is stalled.
constexpr Duration stall_timeout = 15s;
// An endpoint may be outdated or lie, so each attempt ends and the next one dials another.
constexpr Duration member_attempt_duration = 3s;
constexpr Duration admission_attempt_duration = 10s;

}  // namespace

BootstrapDialler::BootstrapDialler(const Runtime& runtime, bool is_member)
    : runtime_(runtime), is_member_(is_member), link_time_(runtime.scheduler.get_time()) {}

void BootstrapDialler::update_attempt(bool has_member_link) {
  const TimePoint now = runtime_.scheduler.get_time();
  if (has_member_link) link_time_ = now;
  if (attempt_end_) {
    if (now < *attempt_end_) return;
    attempt_end_.reset();
    runtime_.transport.disconnect(bootstrap_peer);
  }
  const bool is_stalled = progress_time_ && now >= *progress_time_ + stall_timeout;
  if (is_member_ && now < link_time_ + isolation_timeout && !is_stalled) return;
  if (is_stalled) progress_time_ = now;
  attempt_end_ = now + (is_member_ ? member_attempt_duration : admission_attempt_duration);
  runtime_.transport.connect(bootstrap_peer);
}

}  // namespace proofledger
