#include "availability/delay_meter.hpp"

#include <algorithm>

namespace proofledger {
namespace {

constexpr Duration probe_interval = 100ms;
/// A late response counts for this long, so that a single one is not taken for a lasting delay.
constexpr Duration response_lifetime = 250ms;
/// A queue delay is in excess by as much as it is above twice the usual one, and above the usual one plus this margin.
constexpr Duration probe_margin = 20ms;
constexpr Duration finalization_margin = holder_status_interval + 50ms;
/// The usual queue delay falls by at most this fraction with each status, since queues drain one after another.
constexpr int reference_decay_divisor = 20;

}  // namespace

DelayMeter::DelayMeter(const HolderContext& context) : context_(context) {
  context.runtime.scheduler.schedule(probe_interval, [this] { send_probe(); });
}

void DelayMeter::send_probe() {
  probe_timer_.start_number(++probe_id_, context_.get_time());
  probe_timer_.record_response(context_.self_index, probe_id_, context_.get_time());
  context_.peers.broadcast(Channel::bulk, encode_shared<BulkMessage>(DelayProbe{.id = probe_id_}));
  // A fixed interval could stay in phase with a periodic pause, such as that of a CPU quota.
  const Duration jitter(context_.runtime.random.draw_uint64() % probe_interval.count());
  context_.runtime.scheduler.schedule(probe_interval / 2 + jitter, [this] { send_probe(); });
}

void DelayMeter::handle_probe(uint32_t sender_index, const DelayProbe& probe) {
  if (probe.is_response) {
    const TimePoint now = context_.get_time();
    if (const auto send_time = probe_timer_.find_start_time(probe.id))
      links_[sender_index].add_sample(now, now - *send_time);
    return probe_timer_.record_response(sender_index, probe.id, now);
  }
  context_.peers.send(sender_index, Channel::bulk,
                      encode_shared<BulkMessage>(DelayProbe{.id = probe.id, .is_response = true}));
}

void DelayMeter::update(Height final_height) {
  const TimePoint now = context_.get_time();
  finalization_timer_.start_number(final_height, now);
  for (const uint32_t index : context_.chain->leader_candidates) {
    if (context_.peers.has_current_state(index)) {
      finalization_timer_.record_response(index, context_.peers.get_status(index).history.finalized_height, now);
    } else {
      probe_timer_.reset_producer(index, now);
      finalization_timer_.reset_producer(index, now);
    }
  }
}

Duration DelayMeter::compute_usual_value(const std::function<Duration(uint32_t index)>& get_value) const {
  std::vector<Duration> values;
  for (const uint32_t index : context_.chain->leader_candidates) {
    if (context_.peers.is_live(index) && context_.peers.has_current_state(index)) values.push_back(get_value(index));
  }
  return std::max<Duration>(select_usual_duration(std::move(values)), 0s);
}

Duration DelayMeter::get_usual_round_trip() const {
  return compute_usual_value([this](uint32_t index) { return probe_timer_.get_latency(index, context_.get_time()); });
}

Duration DelayMeter::get_usual_queue_delay(const ResponseTimer& timer) const {
  return compute_usual_value(
      [&](uint32_t index) { return timer.get_latency(index, context_.get_time()) - links_[index].get_base(); });
}

void DelayMeter::add_measurements(HolderStatus& status) {
  // Distance does not depend on a peer's state, and no peer has the current one before the first view.
  std::vector<Duration> bases;
  for (const uint32_t index : context_.chain->leader_candidates) {
    if (context_.peers.is_live(index)) bases.push_back(links_[index].get_base());
  }
  usual_base_round_trip_ = select_usual_duration(std::move(bases));
  status.excess_delays_ms = measure_excess_delays();
  for (uint32_t index = 0; index < context_.peers.get_count(); ++index)
    status.base_round_trips_ms.push_back(static_cast<uint16_t>(links_[index].get_base() / 1ms));
}

std::vector<uint16_t> DelayMeter::measure_excess_delays() {
  const TimePoint now = context_.get_time();
  std::vector<uint16_t> delays_ms(context_.peers.get_count());
  for (const auto& [timer, reference, margin] :
       {std::tuple(&probe_timer_, &probe_reference_, probe_margin),
        std::tuple(&finalization_timer_, &finalization_reference_, finalization_margin)}) {
    *reference = std::max(get_usual_queue_delay(*timer), *reference - *reference / reference_decay_divisor);
    for (const uint32_t index : context_.chain->leader_candidates) {
      // A nearby producer's state depends on the distant ones, so no link counts as shorter than the usual one.
      const Duration base = std::max(links_[index].get_base(), usual_base_round_trip_);
      // A retransmission takes a round trip, so equal packet loss delays a longer link by more.
      const Duration queue_delay =
          *reference * (base + probe_margin).count() / (usual_base_round_trip_ + probe_margin).count();
      const Duration allowed = base + queue_delay + std::max(queue_delay, margin);
      const Duration excess = timer->get_latency(index, now, now - response_lifetime) - allowed;
      delays_ms[index] = static_cast<uint16_t>(std::clamp<int64_t>(excess / 1ms, delays_ms[index], UINT16_MAX));
    }
  }
  return delays_ms;
}

}  // namespace proofledger
