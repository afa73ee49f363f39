#include "runtime/graceful_stop.hpp"

namespace proofledger {
namespace {

constexpr Duration poll_interval = 10ms;
/// Covers work that peers sent before they learned of the stop, and the transmission of the last results.
constexpr Duration quiet_duration = 100ms;

struct Drain {
  Runtime runtime;
  const Node& node;
  Callback on_done;
  TimePoint start_time;
  TimePoint busy_time = start_time;
};

void poll_drain(Drain drain) {
  const TimePoint now = drain.runtime.scheduler.get_time();
  if (!drain.node.is_drained()) drain.busy_time = now;
  const bool is_quiet = now >= drain.busy_time + quiet_duration;
  if (!is_quiet && now < drain.start_time + drain_timeout) {
    return drain.runtime.scheduler.schedule(poll_interval, [drain] { poll_drain(drain); });
  }
  drain.runtime.logger.info("stopping {} after {} ms", is_quiet ? "drained" : "with unfinished work",
                            (now - drain.start_time) / 1ms);
  drain.on_done();
}

}  // namespace

void drain_node(const Runtime& runtime, Node& node, Callback on_done) {
  node.start_draining();
  poll_drain({runtime, node, std::move(on_done), runtime.scheduler.get_time()});
}

}  // namespace proofledger
