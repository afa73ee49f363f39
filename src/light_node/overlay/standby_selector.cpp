#include "overlay/standby_selector.hpp"

namespace proofledger {
namespace {

/// Two late proposals within this time swap the roles.
constexpr Duration lateness_window = 1s;
/// A swap ends, because only the default roles spread a group evenly over its relays.
constexpr Duration swap_duration = 30s;

}  // namespace

StandbySelector::StandbySelector(Scheduler& scheduler, const Topology& topology, const Links& links,
                                 uint32_t validator_index)
    : scheduler_(scheduler), links_(links) {
  const std::vector<NodeId> upstreams = topology.get_home_upstreams(validator_index);
  const size_t primary_index = topology.get_primary_upstream_index(validator_index);
  default_primary_ = upstreams[primary_index];
  default_standby_ = upstreams[1 - primary_index];
  // Producers have the bandwidth to push everything twice to a few groups.
  constexpr uint32_t redundant_group_count_max = 4;
  is_enabled_ = default_primary_ != default_standby_ &&
                (!topology.get_relays().empty() || topology.get_group_count() > redundant_group_count_max);
}

void StandbySelector::note_first_delivery(NodeId peer) {
  if (peer != select_standby()) return;
  const TimePoint now = scheduler_.get_time();
  if (now >= std::exchange(late_time_, now) + lateness_window) return;
  late_time_ = TimePoint::min();
  swap_end_ = peer == default_standby_ ? now + swap_duration : now;
}

std::optional<NodeId> StandbySelector::select_standby() const {
  if (!is_enabled_ || !links_.is_upstream(default_primary_) || !links_.is_upstream(default_standby_)) {
    return std::nullopt;
  }
  return scheduler_.get_time() < swap_end_ ? default_primary_ : default_standby_;
}

}  // namespace proofledger
