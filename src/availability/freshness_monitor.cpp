#include "availability/freshness_monitor.hpp"

namespace proofledger {
namespace {

/// Bounds the rate of the probes that clients cause. The requests of one interval share a probe.
constexpr Duration probe_interval_min = 2ms;

}  // namespace

FreshnessMonitor::FreshnessMonitor(const HolderContext& context) : context_(context) {
  context.runtime.scheduler.schedule_periodic(holder_status_interval, [this] { send_probe(); });
}

void FreshnessMonitor::request_confirmation(ConfirmationHandler on_done) {
  next_handlers_.push_back(std::move(on_done));
  if (next_handlers_.size() > 1) return;
  const Duration delay = std::max<Duration>(last_send_time_ + probe_interval_min - context_.get_time(), 0s);
  context_.runtime.scheduler.schedule(delay, [this, probe_id = next_probe_id_] {
    if (probe_id == next_probe_id_) send_probe();
  });
}

void FreshnessMonitor::send_probe() {
  last_send_time_ = context_.get_time();
  OpenProbe& probe = probes_.emplace_back(
      OpenProbe{.id = next_probe_id_++, .send_time = last_send_time_, .handlers = std::exchange(next_handlers_, {})});
  probe.final_heights[context_.self_index] = heights_.known_final.value_or(UINT64_MAX);
  context_.peers.broadcast(Channel::ordering, encode_shared<OrderingMessage>(HeightProbe{probe.id}));
  while (probes_.front().send_time + freshness_timeout <= last_send_time_) close_oldest_probe(/*is_confirmed=*/false);
}

void FreshnessMonitor::set_heights(const Heights& heights) {
  if (std::exchange(heights_, heights).finalized == heights.finalized) return;
  for (size_t count = probes_.size(); count > 0; --count) {
    if (is_confirmed(probes_[count - 1])) return confirm_through(count - 1);
  }
}

void FreshnessMonitor::handle_probe(uint32_t sender_index, const HeightProbe& probe) const {
  if (!heights_.known_final) return;
  context_.peers.send(sender_index, Channel::ordering,
                      encode_shared<OrderingMessage>(HeightReport{probe.id, *heights_.known_final}));
}

void FreshnessMonitor::handle_report(uint32_t sender_index, const HeightReport& report) {
  if (probes_.empty() || report.probe_id < probes_.front().id || report.probe_id >= next_probe_id_) return;
  const size_t probe_index = report.probe_id - probes_.front().id;
  OpenProbe& probe = probes_[probe_index];
  if (probe.final_heights.emplace(sender_index, report.final_height).second && is_confirmed(probe)) {
    confirm_through(probe_index);
  }
}

// A holder that reports a higher height counts like a silent one, so a false report cannot block a confirmation.
bool FreshnessMonitor::is_confirmed(const OpenProbe& probe) const {
  if (probe.final_heights.at(context_.self_index) > heights_.finalized) return false;
  const Membership& membership = context_.chain->membership;
  size_t reached_count = 0;
  bool has_later_epoch = false;
  std::vector<CustodyAttestation> passed_holders;
  std::vector<CustodyAttestation> other_holders;
  for (uint32_t index = 0; index < membership.producers.size(); ++index) {
    if (membership.producers[index].is_vacant()) continue;
    has_later_epoch |= context_.peers.get_status(index).epoch > membership.epoch;
    const auto report = probe.final_heights.find(index);
    if (report == probe.final_heights.end() || report->second > heights_.finalized) {
      other_holders.push_back({.producer_index = index});
      continue;
    }
    ++reached_count;
    if (report->second < heights_.finalized) passed_holders.push_back({.producer_index = index});
  }
  // A later epoch may have more holders, so exactly half of this epoch's holders no longer suffice.
  const size_t reached_count_min = other_holders.size() + (has_later_epoch ? 1 : 0);
  // Either the others cannot have custody of a block without these holders, or these still finalize blocks themselves.
  return (reached_count >= reached_count_min && !check_custody_policy(membership, other_holders)) ||
         check_custody_policy(membership, passed_holders);
}

void FreshnessMonitor::confirm_through(size_t probe_index) {
  freshness_end_time_ = probes_[probe_index].send_time + freshness_timeout;
  for (size_t index = 0; index <= probe_index; ++index) close_oldest_probe(/*is_confirmed=*/true);
}

void FreshnessMonitor::close_oldest_probe(bool is_confirmed) {
  // Deferred, because a handler may append to the lane, and the caller may be in the middle of an update.
  if (!probes_.front().handlers.empty()) {
    context_.runtime.scheduler.schedule(0s, [handlers = std::move(probes_.front().handlers), is_confirmed] {
      for (const ConfirmationHandler& handler : handlers) handler(is_confirmed);
    });
  }
  probes_.pop_front();
}

}  // namespace proofledger
