#include "simulation/shared_cores.hpp"

#include <cmath>

namespace proofledger {
namespace {

constexpr DurationRange stall_duration{5ms, 30ms};
constexpr Duration time_slice = 250us;

}  // namespace

StallTimeline::StallTimeline(SeededRandom& random, double stall_share, TimePoint start_time)
    : random_(&random), stall_share_(std::max(stall_share, 1e-9)), stall_end_(start_time) {}

std::pair<TimePoint, TimePoint> StallTimeline::find_stall(TimePoint time) {
  const std::chrono::duration<double> mean_run_time =
      (stall_duration.minimum + stall_duration.maximum) / 2 * (1 / stall_share_ - 1);
  while (stall_end_ <= time) {
    stall_begin_ = stall_end_ + std::chrono::ceil<Duration>(mean_run_time * -std::log(1 - random_->draw_fraction()));
    stall_end_ = stall_begin_ + random_->draw_duration(stall_duration);
  }
  return {stall_begin_, stall_end_};
}

TimePoint StallTimeline::find_run_time(TimePoint time) {
  const auto [begin, end] = find_stall(time);
  return time < begin ? time : end;
}

SharedCores::SharedCores(Simulator& simulator, SeededRandom& random, uint32_t core_count, double stall_share)
    : simulator_(simulator), random_(random) {
  while (cores_.size() < core_count) cores_.push_back({StallTimeline(random, stall_share, simulator.get_time()), {}});
}

double SharedCores::Core::sum_weights() const {
  double sum = 0;
  for (const Job& job : jobs) sum += job.weight;
  return sum;
}

void SharedCores::add_job(Duration cpu_time, double weight, Callback on_done) {
  // The first core wins ties. A job that directly follows another continues on its core, which is not stalled.
  if (simulator_.get_time() > finish_time_ + 2 * time_slice) std::swap(cores_.front(), random_.draw_element(cores_));
  std::ranges::min_element(cores_, {}, &Core::sum_weights)->jobs.push_back({cpu_time, weight, std::move(on_done)});
  schedule_time_slice();
}

void SharedCores::schedule_time_slice() {
  if (!std::exchange(is_scheduled_, true)) simulator_.schedule(time_slice, [this] { run_time_slice(); });
}

void SharedCores::run_time_slice() {
  is_scheduled_ = false;
  const TimePoint now = simulator_.get_time();
  std::vector<Callback> callbacks;
  Core* freed_core = &cores_.front();
  for (Core& core : cores_) {
    if (core.stalls.find_run_time(now) > now) continue;
    if (core.jobs.empty()) {
      Core& busiest = *std::ranges::max_element(cores_, {}, [](const Core& other) { return other.jobs.size(); });
      if (busiest.jobs.size() < 2) continue;
      core.jobs.push_back(std::move(busiest.jobs.back()));
      busiest.jobs.pop_back();
    }
    const double weight_sum = core.sum_weights();
    for (Job& job : core.jobs) {
      job.remaining_time -= time_slice * (job.weight / weight_sum);
      if (job.remaining_time < time_slice / 2) callbacks.push_back(std::exchange(job.on_done, nullptr));
    }
    if (std::erase_if(core.jobs, [](const Job& job) { return !job.on_done; }) > 0) freed_core = &core;
  }
  std::swap(cores_.front(), *freed_core);
  if (!callbacks.empty()) finish_time_ = now;
  if (std::ranges::any_of(cores_, [](const Core& core) { return !core.jobs.empty(); })) schedule_time_slice();
  for (const Callback& callback : callbacks) callback();
}

}  // namespace proofledger
