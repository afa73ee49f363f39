#include "consensus/consensus_context.hpp"

#include <algorithm>

namespace proofledger {
namespace {

/// At peak each subscriber takes about 0.3 Mbit/s of a relay's uplink, which has 10.
constexpr size_t relay_fallback_count_max = 8;
/// One thread for each ballot in flight, one for provisional quorums, and one for certificates and proofs.
constexpr unsigned server_crypto_thread_count = pipeline_depth + 2;
/// A proposal's justify and its extension are verified in parallel.
constexpr unsigned validator_crypto_thread_count = 2;
constexpr int standby_interval_factor = 4;

}  // namespace

ConsensusContext::ConsensusContext(const Runtime& node_runtime, EpochStart epoch_start,
                                   const ConsensusSettings& consensus_settings, NodeId node)
    : runtime(node_runtime),
      epoch(std::move(epoch_start)),
      chain(*epoch.chain),
      settings(consensus_settings),
      self(node),
      topology(chain, epoch.layout),
      links(runtime, topology, self,
            self.role == NodeRole::producer ? settings.fallback_validator_count_max : relay_fallback_count_max),
      crypto_queue(runtime.scheduler.create_job_queue(
          "consensus", self.role == NodeRole::validator ? validator_crypto_thread_count : server_crypto_thread_count)) {
}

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

// Beside aggregators, the relays' sums complete a quorum only after a fault, and would otherwise just load the leader.
Duration ConsensusContext::select_provisional_interval() const {
  const bool has_aggregators = !std::ranges::all_of(chain.membership.aggregators, &AggregatorMember::is_vacant);
  const Duration interval = settings.provisional_vote_interval * (has_aggregators ? standby_interval_factor : 1);
  return self.role == NodeRole::validator ? interval : std::min(interval / 2, settings.provisional_vote_interval);
}

Hash ConsensusContext::draw_hash() const {
  Hash hash;
  runtime.random.fill_bytes(hash.bytes);
  return hash;
}

}  // namespace proofledger
