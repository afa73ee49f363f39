#include "simulation/shared_hosts.hpp"

#include <cmath>

#include "faults/forwarding_transport.hpp"
#include "prover/messages.hpp"

namespace proofledger {
namespace {

// The costs are those of journal/measurements/four-sites.md, with 40 million wallets.
constexpr double stall_share_exponent = 2.3;
constexpr auto execution_cost = 270ns;
constexpr auto commit_cost = 900ns;
constexpr auto split_cost = 7300ns;
constexpr double bytes_per_second_min = 600e6 / 8;
constexpr double bytes_per_second_max = 1400e6 / 8;
/// For the witnesses on all connections of a producer together.
constexpr double host_bytes_per_second = 1500e6 / 8;
/// Of a thread after lower_thread_priority(), relative to other threads.
constexpr double low_priority_weight = 0.107;

/// A witness of 256 transfers has 850 bytes for each. Twice as many share one more level of the state tree.
double compute_witness_bytes(size_t transfer_count) {
  const auto count = static_cast<double>(std::max<size_t>(transfer_count, 1));
  return count * (850 - (32 * std::log2(count / 256)));
}

Duration compute_transmission_time(double byte_count, double bytes_per_second) {
  return std::chrono::ceil<Duration>(std::chrono::duration<double>(byte_count / bytes_per_second));
}

}  // namespace

SharedHosts::SharedHosts(Simulator& simulator, const SharedHostOptions& options, uint64_t seed, const Sizes& sizes)
    : simulator_(simulator), options_(options), random_(seed), sizes_(sizes) {
  if (options.stall_share_max == 0 && !options.charges_witnesses) return;
  const TimePoint now = simulator.get_time();
  for (SimulatedHost* host : simulator.get_hosts()) {
    const NodeRole role = host->get_id().role;
    if (role != NodeRole::producer && role != NodeRole::prover) continue;
    double stall_share = options.stall_share_max * std::pow(random_.draw_fraction(), stall_share_exponent);
    Host& shared = hosts_
                       .emplace(host->get_index(), Host{SharedCores(simulator, random_, sizes.core_count, stall_share),
                                                        StallTimeline(random_, stall_share, now),
                                                        StallTimeline(random_, stall_share, now)})
                       .first->second;
    host->settings.occupy_core = [this, &shared](std::string_view queue_name, Duration duration, Callback on_elapsed) {
      shared.cores.add_job(duration + compute_job_cost(shared, queue_name, duration),
                           queue_name == "prove-segment" ? low_priority_weight : 1, std::move(on_elapsed));
    };
  }
  for (const auto& [index, host] : hosts_) schedule_stall(*simulator.get_hosts()[index]);
  simulator.get_network().set_delay_rule(std::bind_front(&SharedHosts::compute_send_delay, this));
}

// Stalls the protocol thread, which also delays the start of jobs.
void SharedHosts::schedule_stall(SimulatedHost& host) {
  const auto [begin, end] = hosts_.at(host.get_index()).protocol_stalls.find_stall(simulator_.get_time());
  simulator_.schedule(begin - simulator_.get_time(), [this, &host, duration = end - begin] {
    if (host.is_paused()) return;
    host.pause();
    simulator_.schedule(duration, [this, &host] {
      host.resume();
      schedule_stall(host);
    });
  });
}

Duration SharedHosts::compute_job_cost(Host& host, std::string_view queue_name, Duration duration) const {
  if (!options_.charges_witnesses) return {};
  if (queue_name == "execute") {
    host.commit_jobs_per_block = std::lerp(host.commit_jobs_per_block, std::exchange(host.commit_job_count, 0), 0.25);
    return std::chrono::ceil<Duration>(execution_cost * sizes_.block_size);
  }
  // A block is appended, committed and finalized, and has any number of witnesses.
  if (queue_name == "commit") {
    ++host.commit_job_count;
    return std::chrono::ceil<Duration>(commit_cost * sizes_.block_size / std::max(host.commit_jobs_per_block, 3.0));
  }
  // A split is the only step of a prover without a cost in the proof profile.
  if (queue_name == "prove" && duration == 0s) return std::chrono::ceil<Duration>(split_cost * host.witness_size);
  return {};
}

Duration SharedHosts::compute_send_delay(const SentMessage& message) {
  const auto sender = hosts_.find(message.sender.get_index());
  const auto receiver = hosts_.find(message.receiver.get_index());
  if (sender == hosts_.end() || receiver == hosts_.end()) return {};
  const TimePoint now = simulator_.get_time();
  TimePoint time =
      std::max(sender->second.tunnel_stalls.find_run_time(now), receiver->second.tunnel_stalls.find_run_time(now));
  const bool is_job = message.receiver.get_id().role == NodeRole::prover && message.channel == Channel::proving;
  if (is_job && options_.charges_witnesses) time = send_job(message, time);
  return time - now;
}

TimePoint SharedHosts::send_job(const SentMessage& message, TimePoint start_time) {
  auto byte_count = static_cast<double>(message.bytes->size());
  TimePoint tunnel_time = start_time;
  const auto request = decode_alternative<ProverRequest, JobRequest>(*message.bytes);
  if (const auto* witness = request ? std::get_if<SegmentWitness>(&request->input) : nullptr) {
    const size_t transfer_count = witness->transactions.size() * sizes_.scale;
    hosts_.at(message.receiver.get_index()).witness_size = transfer_count;
    byte_count = compute_witness_bytes(transfer_count);
    TimePoint& busy_until = hosts_.at(message.sender.get_index()).busy_until;
    tunnel_time = busy_until =
        std::max(busy_until, start_time) + compute_transmission_time(byte_count, host_bytes_per_second);
  }
  Connection& connection = connections_[{message.sender.get_index(), message.receiver.get_index()}];
  if (connection.bytes_per_second == 0)
    connection.bytes_per_second = std::lerp(bytes_per_second_min, bytes_per_second_max, random_.draw_fraction());
  connection.busy_until = std::max(tunnel_time, std::max(connection.busy_until, start_time) +
                                                    compute_transmission_time(byte_count, connection.bytes_per_second));
  return connection.busy_until;
}

}  // namespace proofledger
