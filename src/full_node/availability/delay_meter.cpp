#include "availability/delay_meter.hpp"

#include <algorithm>

namespace proofledger {
namespace {

constexpr Duration probe_interval = 100ms;
/// A late response counts for this long, so that a single one is not taken for a lasting delay.
constexpr Duration response_lifetime = 250ms;
/// A latency is in excess by as much as it is above twice the usual one, and above the usual one plus this margin.
constexpr Duration probe_margin = 20ms;
constexpr Duration finalization_margin = holder_status_interval + 50ms;
/// The usual latency falls by at most this fraction with each status, since queues drain one after another.
constexpr int reference_decay_divisor = 20;

}  // namespace

DelayMeter::DelayMeter(const HolderContext& context) : context_(context) {
  context.runtime.scheduler.schedule(probe_interval, [this] { send_probe(); });
}

void DelayMeter::send_probe() {
  probe_timer_.start_number(++probe_id_, context_.get_time());
  probe_times_[probe_id_ % probe_times_.size()] = context_.get_time();
  probe_timer_.record_response(context_.self_index, probe_id_, context_.get_time());
  context_.peers.broadcast(Channel::bulk, encode_shared<BulkMessage>(DelayProbe{.id = probe_id_}));
  // A fixed interval could stay in phase with a periodic pause, such as that of a CPU quota.
  const Duration jitter(context_.runtime.random.draw_uint64() % probe_interval.count());
  context_.runtime.scheduler.schedule(probe_interval / 2 + jitter, [this] { send_probe(); });
}

void DelayMeter::handle_probe(uint32_t sender_index, const DelayProbe& probe) {
  if (probe.is_response) {
    if (probe.id <= probe_id_ && probe_id_ - probe.id < probe_times_.size()) {
      const auto round_trip =
          std::chrono::duration_cast<Duration>(context_.get_time() - probe_times_[probe.id % probe_times_.size()]);
      shortest_round_trips_[sender_index] =
          std::min(round_trip, shortest_round_trips_[sender_index].value_or(round_trip));
    }
    return probe_timer_.record_response(sender_index, probe.id, context_.get_time());
  }
  context_.peers.send(sender_index, Channel::bulk,
                      encode_shared<BulkMessage>(DelayProbe{.id = probe.id, .is_response = true}));
}

void DelayMeter::update(Height final_height) {
  const TimePoint now = context_.get_time();
  finalization_timer_.start_number(final_height, now);
  std::vector<Duration> round_trips;
  for (const uint32_t index : context_.chain->leader_candidates) {
    if (context_.peers.has_current_state(index)) {
      finalization_timer_.record_response(index, context_.peers.get_status(index).history.finalized_height, now);
    } else {
      probe_timer_.reset_producer(index, now);
      finalization_timer_.reset_producer(index, now);
      shortest_round_trips_[index].reset();
    }
    round_trips.push_back(shortest_round_trips_[index].value_or(0s));
  }
  std::ranges::sort(round_trips, std::greater());
  base_round_trip_ = round_trips[(round_trips.size() - 1) / 3];
}

Duration DelayMeter::get_usual_latency(const ResponseTimer& timer) const {
  std::vector<Duration> latencies;
  for (const uint32_t index : context_.chain->leader_candidates) {
    if (context_.peers.is_live(index) && context_.peers.has_current_state(index))
      latencies.push_back(timer.get_latency(index, context_.get_time()));
  }
  std::ranges::sort(latencies, std::greater());
  return latencies.empty() ? 0s : latencies[(latencies.size() - 1) / 3];
}

std::vector<uint16_t> DelayMeter::measure_excess_delays() {
  const TimePoint now = context_.get_time();
  std::vector<uint16_t> delays_ms(context_.peers.get_count());
  for (const auto& [timer, reference, margin] :
       {std::tuple(&probe_timer_, &probe_reference_, probe_margin),
        std::tuple(&finalization_timer_, &finalization_reference_, finalization_margin)}) {
    *reference = std::max(get_usual_latency(*timer), *reference - *reference / reference_decay_divisor);
    const Duration allowed = *reference + std::max(*reference, margin);
    for (const uint32_t index : context_.chain->leader_candidates) {
      const Duration excess = timer->get_latency(index, now, now - response_lifetime) - allowed;
      delays_ms[index] = static_cast<uint16_t>(std::clamp<int64_t>(excess / 1ms, delays_ms[index], UINT16_MAX));
    }
  }
  return delays_ms;
}

}  // namespace proofledger
