#include "simulation/shared_hosts.hpp"

#include <cmath>

#include "faults/forwarding_transport.hpp"
#include "prover/messages.hpp"

namespace proofledger {
namespace {

// The costs are those of journal/measurements/four-sites.md, with 40 million wallets.
constexpr DurationRange stall_duration{5ms, 30ms};
constexpr double stall_share_exponent = 2.3;
constexpr auto execution_cost = 270ns;
constexpr auto commit_cost = 1400ns;
/// A block is appended, committed and finalized, and has two witnesses.
constexpr int commit_jobs_per_block = 5;
constexpr size_t witness_size_per_transfer = 850;
constexpr double bytes_per_second_min = 150e6 / 8;
constexpr double bytes_per_second_max = 400e6 / 8;

}  // namespace

SharedHosts::SharedHosts(Simulator& simulator, const SharedHostOptions& options, uint64_t seed, uint32_t scale,
                         uint32_t block_size)
    : simulator_(simulator), options_(options), random_(seed), scale_(scale), block_size_(block_size) {
  std::vector<std::pair<SimulatedHost*, double>> stall_shares;
  for (SimulatedHost* host : simulator.get_hosts()) {
    const NodeRole role = host->get_id().role;
    if (role != NodeRole::producer && role != NodeRole::prover) continue;
    stall_shares.emplace_back(host, options.stall_share_max * std::pow(draw_fraction(), stall_share_exponent));
  }
  for (const auto& [host, stall_share] : stall_shares) {
    host->settings.adjust_job_duration = [this, stall_share](std::string_view queue_name, Duration duration) {
      return add_stalls(duration + compute_job_cost(queue_name), stall_share);
    };
    if (stall_share > 0) schedule_stall(*host, stall_share);
  }
  if (options.charges_witnesses) {
    simulator.get_network().set_delay_rule(std::bind_front(&SharedHosts::compute_send_delay, this));
  }
}

double SharedHosts::draw_fraction() {
  constexpr uint64_t step_count = 1 << 20;
  return static_cast<double>((random_.draw_uint64() % step_count) + 1) / step_count;
}

Duration SharedHosts::draw_run_time(double stall_share) {
  const std::chrono::duration<double> mean =
      (stall_duration.minimum + stall_duration.maximum) / 2 * (1 / stall_share - 1);
  return std::chrono::ceil<Duration>(std::min<std::chrono::duration<double>>(mean * -std::log(draw_fraction()), 1h));
}

Duration SharedHosts::add_stalls(Duration duration, double stall_share) {
  if (stall_share == 0) return duration;
  Duration total = duration;
  for (Duration run_time = draw_run_time(stall_share); run_time < duration; run_time += draw_run_time(stall_share)) {
    total += random_.draw_duration(stall_duration);
  }
  return total;
}

// Stalls the protocol thread, which also delays the start of jobs.
void SharedHosts::schedule_stall(SimulatedHost& host, double stall_share) {
  simulator_.schedule(draw_run_time(stall_share), [this, &host, stall_share] {
    if (host.is_paused()) return;
    host.pause();
    simulator_.schedule(random_.draw_duration(stall_duration), [this, &host, stall_share] {
      host.resume();
      schedule_stall(host, stall_share);
    });
  });
}

Duration SharedHosts::compute_job_cost(std::string_view queue_name) const {
  if (!options_.charges_witnesses) return {};
  if (queue_name == "execute") return std::chrono::ceil<Duration>(execution_cost * block_size_);
  if (queue_name == "commit") return std::chrono::ceil<Duration>(commit_cost * block_size_ / commit_jobs_per_block);
  return {};
}

Duration SharedHosts::compute_send_delay(const SentMessage& message) {
  if (message.receiver.get_id().role != NodeRole::prover || message.channel != Channel::proving) return {};
  size_t size = message.bytes->size();
  if (const auto request = decode_alternative<ProverRequest, JobRequest>(*message.bytes)) {
    if (const auto* witness = std::get_if<SegmentWitness>(&request->input)) {
      size = witness->transactions.size() * scale_ * witness_size_per_transfer;
    }
  }
  Connection& connection = connections_[{message.sender.get_index(), message.receiver.get_index()}];
  if (connection.bytes_per_second == 0) {
    connection.bytes_per_second = std::lerp(bytes_per_second_min, bytes_per_second_max, draw_fraction());
  }
  const std::chrono::duration<double> send_time(static_cast<double>(size) / connection.bytes_per_second);
  connection.busy_until =
      std::max(connection.busy_until, simulator_.get_time()) + std::chrono::ceil<Duration>(send_time);
  return connection.busy_until - simulator_.get_time();
}

}  // namespace proofledger
