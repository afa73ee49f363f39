#include "consensus/consensus_context.hpp"

namespace proofledger {
namespace {

/// At peak each subscriber takes about 0.3 Mbit/s of a relay's uplink, which has 10.
constexpr size_t relay_fallback_count_max = 8;
/// One thread for each ballot in flight, one for provisional quorums, and one for certificates and proofs.
constexpr unsigned producer_crypto_thread_count = pipeline_depth + 2;
/// A proposal's justify and its extension are verified in parallel.
constexpr unsigned validator_crypto_thread_count = 2;

}  // namespace

ConsensusContext::ConsensusContext(const Runtime& node_runtime, EpochStart epoch_start,
                                   const ConsensusSettings& consensus_settings, NodeId node)
    : runtime(node_runtime),
      epoch(std::move(epoch_start)),
      chain(*epoch.chain),
      settings(consensus_settings),
      self(node),
      topology(chain, epoch.layout, settings.direct_fan_out != 0),
      links(runtime, topology, self,
            self.role == NodeRole::producer
                ? Links::Limits{settings.fallback_validator_count_max, settings.direct_validator_count_max}
                : Links::Limits{.fallback_count_max = relay_fallback_count_max}),
      hub_selector({.runtime = runtime,
                    .topology = topology,
                    .self = self,
                    .send_ping = [this](NodeId relay, Ping ping) { send(relay, ping); },
                    .send_to_producers =
                        [this](RoundTripReport report) {
                          links.send_to_upstreams(encode_consensus_message(std::move(report)));
                        }}),
      crypto_queue(runtime.scheduler.create_job_queue("consensus", self.role == NodeRole::producer
                                                                       ? producer_crypto_thread_count
                                                                       : validator_crypto_thread_count)) {}

Duration ConsensusContext::estimate_push_duration(size_t proof_count) const {
  if (topology.get_relays().empty()) return 0s;
  // No group is much larger than the first.
  const size_t copy_count = (topology.get_members(0).size() - 1) / Topology::relays_per_group;
  const size_t bit_count = 8 * copy_count * proof_count * chain.genesis.proof_profile.proof_size;
  return std::chrono::milliseconds(bit_count / std::max(settings.relay_uplink_kbit_s, 1U));
}

Duration ConsensusContext::estimate_relay_delay() const {
  return std::chrono::floor<std::chrono::seconds>(estimate_push_duration(extension_proof_count_max) / 2);
}

// The sums of hubs complete most quorums, so their path gets most of the 4,000 batches a second that the leader
// receives.
Duration ConsensusContext::select_provisional_interval(const HubList& hubs, View view) const {
  const Duration interval = settings.provisional_vote_interval;
  if (self.role == NodeRole::validator) {
    return topology.find_hub(hubs, self.index).value_or(self) == self ? interval : 2 * interval;
  }
  if (hubs.empty() || settings.direct_validator_count_max == 0) return interval / 2;
  const std::vector<ProducerMember>& producers = chain.membership.producers;
  const bool serves_hubs = producers[self.index].failure_domain == producers[chain.get_leader(view)].failure_domain;
  return serves_hubs ? interval / 8 : interval;
}

Hash ConsensusContext::draw_hash() const {
  Hash hash;
  runtime.random.fill_bytes(hash.bytes);
  return hash;
}

}  // namespace proofledger
