#include "simulation/random_scenario.hpp"
#include "simulation/simulated_replica.hpp"

#include "simulation/answer_checker.hpp"
#include "simulation/copy_checks.hpp"
#include "simulation/disk_loss_phases.hpp"
#include "simulation/fault_injector.hpp"
#include "simulation/reactive_adversary.hpp"

namespace proofledger {
namespace {

/// The share of clusters that are large enough for relays to defer verification. Each costs as much CPU time as several
/// others.
constexpr unsigned large_percent = 4;
constexpr size_t adversary_ballot_count = 100;

uint32_t draw_choice(SeededRandom& random, std::initializer_list<uint32_t> choices) {
  return choices.begin()[random.draw_index(choices.size())];
}

TestChainOptions draw_chain_options(SeededRandom& random) {
  TestChainOptions options{.producer_count = draw_choice(random, {4, 4, 4, 5, 7}),
                           .archive_count = draw_choice(random, {0, 0, 0, 1, 2}),
                           .prover_count = draw_choice(random, {1, 2, 4, 5}),
                           .validator_count = draw_choice(random, {4, 4, 4, 5, 7, 7, 10, 22})};
  const bool has_equal_stakes = random.draw_chance(50);
  unsigned relay_percent = draw_choice(random, {0, 30, 60});
  if (random.draw_chance(large_percent)) {
    // 61 validators form the four groups that a deferral needs, so a removal can end it.
    options.validator_count = draw_choice(random, {61, 61, 64, 81});
    relay_percent = 25;
  }
  for (uint32_t index = 0; index < options.validator_count; ++index) {
    options.stakes.push_back(has_equal_stakes ? 1 : random.draw_between(1, 10));
    if (random.draw_chance(relay_percent)) options.relay_indexes.push_back(index);
  }
  options.governance_key_count = 3;
  options.proof_profile = find_proof_profile(random.draw_chance(70) ? "dev" : "reference").value();
  return options;
}

/// Makes a run of a few seconds prune blocks and headers, and skip headers.
void enable_retention(ClusterOptions& options) {
  options.chain.archive_count = 4;
  ProducerSettings& producer = options.settings.producer;
  producer.snapshot_interval_transactions = producer.snapshot_sync_transactions_min = 200;
  producer.block_segment_height_count = 8;
  producer.retention_block_count = 8;
  producer.custody_check_interval = 500ms;
  ConsensusSettings& consensus = options.settings.consensus;
  consensus.header_segment_height_count = 16;
  consensus.header_retention_count = 32;
  consensus.header_skip_lag_min = 48;
}

/// Makes a run of a few seconds delete the blocks of unassigned shards.
void enable_sharding(ClusterOptions& options, SeededRandom& random) {
  options.chain.producer_count = draw_choice(random, {9, 10, 10, 12, 16});
  ProducerSettings& producer = options.settings.producer;
  producer.snapshot_interval_transactions = producer.snapshot_sync_transactions_min = 100;
  producer.block_segment_height_count = 4;
  producer.unsharded_block_count = draw_choice(random, {1, 8});
  producer.custody_check_interval = 500ms;
}

void enable_keys(ClusterOptions& options, SeededRandom& random) {
  options.keyed_account_count = 4;
  options.has_importer = true;
  ProducerSettings& producer = options.settings.producer;
  producer.id_buffer_mib = draw_choice(random, {0, 0, 1});
  producer.id_cache_mib = draw_choice(random, {0, 1});
  if (producer.snapshot_interval_transactions != 0) return;
  producer.snapshot_interval_transactions = producer.snapshot_sync_transactions_min = 100;
}

void draw_overlay_settings(ConsensusSettings& settings, SeededRandom& random) {
  if (random.draw_chance(30)) settings.provisional_vote_interval = {};
  if (random.draw_chance(30)) settings.open_proposal_count_max = 1;
  if (random.draw_chance(30)) settings.redundant_push = 1;
  if (random.draw_chance(15)) settings.certificate_hold = {};
  if (random.draw_chance(30)) settings.vote_flush_interval = 1ms * draw_choice(random, {5, 100});
}

ClusterOptions draw_cluster_options(SeededRandom& random) {
  ClusterOptions options{.seed = random.draw_uint64(), .chain = draw_chain_options(random)};
  options.account_count = draw_choice(random, {3, 64, 100});
  options.settings.prover.thread_count = draw_choice(random, {1, 4});
  ProducerSettings& producer = options.settings.producer;
  producer.unproven_transfers_max = draw_choice(random, {100, 5'000'000});
  producer.segment_size = draw_choice(random, {0, 0, 1, 4});
  producer.merge_arity = draw_choice(random, {2, 4});
  producer.snapshot_interval_transactions = draw_choice(random, {0, 20, 200});
  // A short run then also downloads snapshots and has old header segments.
  producer.snapshot_sync_transactions_min = producer.snapshot_interval_transactions;
  if (producer.snapshot_interval_transactions != 0) options.settings.consensus.header_segment_height_count = 16;
  const Duration latency = 1us * draw_choice(random, {100, 1000, 10'000, 30'000});
  options.links.latency = {latency, latency * draw_choice(random, {1, 2, 3})};
  options.links.bytes_per_second = draw_choice(random, {0, 1'250'000});
  if (random.draw_chance(20)) draw_overlay_settings(options.settings.consensus, random);
  return options;
}

WideAreaSettings draw_wide_area_settings(SeededRandom& random) {
  return {.site_profile = random.draw_chance(30) ? SiteProfile::regional : SiteProfile::global,
          .site_bits_per_second = draw_choice(random, {0, 20'000'000, 100'000'000}),
          .site_loss_probability = draw_choice(random, {0, 0, 1, 10}) / 1000.0,
          .has_home_links = random.draw_chance(50),
          .home_loss_probability = draw_choice(random, {0, 0, 10}) / 1000.0};
}

/// Gives each validator its own latency, so that quorums differ in their signers.
void draw_validator_latencies(SimulatedCluster& cluster, SeededRandom& random) {
  std::vector<std::pair<const SimulatedHost*, Duration>> latencies;
  for (const ClusterMember& member : cluster.get_members()) {
    const Duration latency = member.get_id().role == NodeRole::validator ? random.draw_duration({0s, 40ms}) : 0s;
    for (const auto& [peer, peer_latency] : latencies) {
      LinkSettings link = cluster.get_network().default_link_settings;
      link.latency.minimum += std::max(latency, peer_latency);
      link.latency.maximum += std::max(latency, peer_latency);
      cluster.get_network().set_link_settings(member.host, *peer, link);
    }
    latencies.emplace_back(&member.host, latency);
  }
}

/// The ClusterChecker accepts a gap of headers in a node that has skipped ahead. No such gap may remain.
void wait_for_complete_headers(SimulatedCluster& cluster) {
  const Height last_height = cluster.get_finalized_height();
  for (const ClusterMember& member : cluster.get_members()) {
    // Only scrubbing finds a flipped bit.
    if (!member.host.is_running() || !member.is_member_of(cluster.get_plan().get_last_chain()) ||
        member.has_flipped_bits())
      continue;
    Height height = 0;
    cluster.wait_until(format_node_id(member.get_id()) + " has every header that it has not pruned", [&] {
      const HeaderStore* store = member.get_header_store();
      if (store == nullptr) return true;
      height = std::max(height, store->get_pruned_height());
      while (height < last_height && store->read_header(height + 1)) ++height;
      return height >= last_height;
    });
  }
}

}  // namespace

ScenarioReport run_random_scenario(uint64_t seed, const ScenarioParts& parts) {
  ReactiveAdversary(seed).run_ballots(adversary_ballot_count);
  SeededRandom random(seed);
  ClusterOptions options = draw_cluster_options(random);
  if (seed % 3 == 0) options.settings.producer.concurrent_block_size_min = 1;
  const bool is_sharded = parts.forces_sharding || seed % 16 == 3;
  if (is_sharded) {
    enable_sharding(options, random);
  } else if (seed % 8 == 7) {
    enable_retention(options);
  }
  if (seed % 11 < 4) options.chain.aggregator_count = 1 + (2 * static_cast<uint32_t>(seed % 11));
  if (parts.has_keys) enable_keys(options, random);
  if (parts.forces_sites || seed % 7 == 2) options.wide_area = draw_wide_area_settings(random);
  SimulatedCluster cluster(options);
  if (random.draw_chance(30)) draw_validator_latencies(cluster, random);
  std::deque<SimulatedReplica> replicas;
  if (parts.has_replicas) {
    for (const uint32_t index : {0, 1}) replicas.emplace_back(cluster, index);
    cluster.get_simulator().find_hosts({NodeRole::client, 1}).front()->settings.dials_replicas = true;
  }
  if (parts.has_answer_checker) AnswerChecker::start(cluster, parts.has_replicas);
  FaultInjector injector(cluster, random.draw_uint64());
  cluster.start_load({.transactions_per_second = draw_choice(random, {2, 20, 50, 150}),
                      .hot_sender_percent = draw_choice(random, {0, 50, 100}),
                      .currency_operation_percent = draw_choice(random, {0, 20, 20, 60})});
  if (random.draw_chance(80)) cluster.wait_until_ready();

  const Duration fault_interval_max = 1ms * draw_choice(random, {300, 1500, 4000});
  const TimePoint end_time = cluster.get_simulator().get_time() + random.draw_duration({3s, 15s});
  const unsigned change_percent = draw_choice(random, {0, 0, 30, 100});
  size_t fault_count = 0;
  for (; cluster.get_simulator().get_time() < end_time; ++fault_count) {
    if (random.draw_chance(change_percent)) injector.change_membership();
    injector.inject_fault();
    if (parts.has_replicas) replicas[random.draw_index(replicas.size())].inject_fault(random);
    cluster.run_for(random.draw_duration({0s, fault_interval_max}));
  }
  injector.stop_faults();
  for (SimulatedReplica& replica : replicas) replica.stop_faults();
  recover_from_unused_records(cluster);
  cancel_refused_removal(cluster);
  const Height final_height = cluster.get_finalized_height();
  cluster.finish();
  check_member_copies(cluster, final_height);
  // One disk does not have a sharded history.
  const std::array phases{replace_disks_in_turn, is_sharded ? replace_disks_in_turn : erase_signers_before_proof,
                          roll_back_majority, lose_voting_records, roll_back_failure_domain};
  if (parts.has_disk_loss_phase) {
    cluster.start_load({.transactions_per_second = 50, .currency_operation_percent = 20});
    phases.at(seed % phases.size())(cluster, random);
    cluster.finish();
  }
  if (parts.has_disk_loss_phase && seed % 4 == 1) {
    cluster.start_load({.transactions_per_second = 50, .currency_operation_percent = 20});
    apply_late_recovery(cluster, random);
  }
  if (parts.has_disk_loss_phase && seed % 4 == 2) {
    cluster.start_load({.transactions_per_second = 50});
    recover_with_suspension(cluster, random);
  }
  wait_for_complete_headers(cluster);
  for (SimulatedReplica& replica : replicas) replica.wait_until_current();
  return {.trace_hash = cluster.get_simulator().get_trace_hash(),
          .event_count = cluster.get_simulator().get_event_count(),
          .fault_count = fault_count,
          .outcome_count = cluster.get_checker().get_ledger().get_outcome_count(),
          .finalized_height = cluster.get_finalized_height(),
          .epoch = cluster.get_final_epoch(),
          .view = cluster.get_view(),
          .aggregator_count = options.chain.aggregator_count,
          .deletion_count = cluster.get_checker().get_shards().get_deletion_count()};
}

}  // namespace proofledger
