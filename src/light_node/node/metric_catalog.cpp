#include "node/metric_catalog.hpp"

#include <optional>
#include <vector>

namespace proofledger {
namespace {

struct CatalogEntry {
  /// An asterisk stands for the value of the label.
  std::string_view field_pattern;
  std::string_view help;
  /// Empty if it equals the field's name.
  std::string_view metric_name;
  std::string_view label_name;
  double divisor = 1;
};

const std::vector<CatalogEntry> catalog{
    {"node_info", "Always 1; the labels identify the node"},
    {"serving", "1 if the node has caught up and is not stopping"},
    {"ready", "1 if the node is serving and, if it is a holder, has its history"},
    {"epoch", "The membership epoch that the node runs"},
    {"stored_final_height", "Highest height that any file on the node's disk shows as final"},
    {"last_header_height", "Height of the last final header on the node's disk"},
    {"last_header_epoch", "Epoch of the last final header on the node's disk"},
    {"is_member", "1 if the node's key is in the membership"},
    {"generation", "The number of the final state's generation; 0 until a recovery declares a possible loss"},
    {"generation_pending", "1 from a recovery that may have lost blocks until its generation is final"},
    {"conflict_height", "Lowest height at which a client has proven another final header; 0 without one"},
    {"declared_conflicts_total", "Reports of final headers whose loss a generation has declared"},
    {"handovers_rejected_total", "Invalid epoch hand-overs received"},
    {"bootstrap_link_count", "Links of a node that awaits admission", "bootstrap_links"},
    {"view", "The highest view that the node has entered"},
    {"views_started_total", "Views that obtained a certificate"},
    {"ballots_total", "Proposals and view changes that the node collected votes for"},
    {"faulty_producer_count", "Producers that have signed an invalid proposal or batch, or conflicting proposals",
     "faulty_producers"},
    {"unreachable_relay_count", "Relays that send this producer their own votes, but none of their group",
     "unreachable_relays"},
    {"key_in_use_twice", "1 while another process with this node's key keeps replacing its links"},
    {"equivocations_total", "Views whose leader signed conflicting proposals"},
    {"proposals_rejected_total", "Invalid proposals received"},
    {"proposals_rejected_*_total", "Invalid proposals received, by cause", "proposal_rejections_total", "cause"},
    {"stake_online", "Stake whose votes for recent ballots reached a producer", "online_stake"},
    {"stake_total", "Stake of all validators", "membership_stake"},
    {"finality_age_ms", "Time since the last finality certificate", "finality_certificate_age_seconds", "", 1e3},
    {"finalized_height_age_ms", "Time since the last block became final", "finality_age_seconds", "", 1e3},
    {"finality_latency_p50_ms", "Median from ordering to finality, over 10 s", "finality_latency_p50_seconds", "", 1e3},
    {"finality_latency_p99_ms", "99th percentile from ordering to finality, over 10 s", "finality_latency_p99_seconds",
     "", 1e3},
    {"finalized_per_second", "Outcomes finalized each second, over 10 s"},
    {"finalized_transfers_total", "Transactions in the blocks that this process finalized"},
    {"executed_height", "Highest executed block"},
    {"available_height", "Highest executed block with a custody certificate"},
    {"committed_height", "Highest block with a computed state root"},
    {"proven_height", "Highest proven block"},
    {"certified_height", "Highest block with a quorum certificate"},
    {"certified_round", "Round of the highest quorum certificate"},
    {"finalized_height", "Highest final block; at a validator, the highest that the holders have confirmed"},
    {"indexed_height", "Highest block in the outcome index"},
    {"snapshot_height", "Height of the newest snapshot"},
    {"history_height", "Height up to which the stored history is complete"},
    {"pruned_height", "Highest pruned block"},
    {"last_vote_height", "Highest block of the validator's last vote to finalize"},
    {"unordered_transfers", "Accepted transactions that are in no block"},
    {"unproven_transfers", "Executed transactions without a proof"},
    {"unproven_age_ms", "Age of the oldest executed block without a proof", "unproven_age_seconds", "", 1e3},
    {"unfinalized_transfers", "Executed transactions that are not final"},
    {"unproven_transfers_max", "The backlog at which ingress refuses transactions"},
    {"admission_window_transfers", "The unproven backlog at which the heaviest senders wait"},
    {"dropped_blocks_total", "Unfinalized blocks that were rolled back"},
    {"index_backlog_transactions", "Final transactions that await indexing"},
    {"index_discards_total", "Corrupt outcome indexes that were discarded"},
    {"degraded", "1 while the producer is much slower than its peers, and sends its clients elsewhere"},
    {"excess_delay_ms", "Average time by which this producer is slower than its peers", "excess_delay_seconds", "",
     1e3},
    {"attesting_new_blocks", "1 if the holder signs custody attestations"},
    {"attesting", "1 if the holder signs custody attestations and has its history"},
    {"missing_blocks", "Final blocks that this holder must keep and lacks"},
    {"lost_blocks", "Missing blocks that every holder has reported to lack"},
    {"under_replicated_blocks", "Final blocks that fewer than three live holders claim"},
    {"unavailable_blocks", "Final blocks that no live holder claims"},
    {"first_unavailable_height", "Lowest final block that no live holder claims"},
    {"last_unavailable_height", "Highest final block that no live holder claims"},
    {"data_deleted", "1 if the node has halted because its data directory was deleted or replaced"},
    {"replica_count", "Replicas that follow this holder", "replicas"},
    {"replica_refusing", "1 while the replica cannot confirm that its state is current, or is stopping"},
    {"source_count", "Holders in the membership that the replica knows", "sources"},
    {"live_source_count", "Holders whose heartbeats reach the replica", "live_sources"},
    {"agreeing_source_count", "Live holders that have released the replica's chain", "agreeing_sources"},
    {"answer_source_count_min", "Agreeing holders that the replica's reads need", "answer_sources_min"},
    {"released_height", "Highest block that the replica knows to be released"},
    {"lag_blocks", "Released blocks that the replica has not finalized"},
    {"rejected_proofs_total", "Finality proofs from holders that the replica found invalid"},
    {"abandoned_chains_total", "Copies of the chain that the replica has set aside, because the holders lost blocks"},
    {"forwarded_batches_total", "Requests in which the replica has sent transactions to holders"},
    {"forwarded_transactions_total", "Transactions that the replica has admitted"},
    {"forwarding_retries_total", "Transactions that the replica has sent again, after a holder failed or lost them"},
    {"forwarding_refusals_total", "Forwarded transactions that holders have refused"},
    {"holder_count", "Producers and archives in the membership", "holders"},
    {"live_holder_count", "Holders with a recent heartbeat, this one included", "live_holders"},
    {"custody_signer_count_min", "Signers that a custody certificate needs", "custody_signers_min"},
    {"answer_holder_count_min", "Live holders that receipts and reads need", "answer_holders_min"},
    {"starting", "1 until the holder is ready and has all its links, for at most 10 s after its start"},
    {"idle_block_interval_ms", "Interval between the blocks of an idle ledger", "idle_block_interval_seconds", "", 1e3},
    {"custody_satisfiable", "1 if the live holders satisfy the custody policy"},
    {"block_copy_count", "Proven copies of the last sampled block", "block_copies"},
    {"block_copy_count_min", "Fewest proven copies among the last 16 sampled blocks", "block_copies_min"},
    {"block_copy_shortfall", "Copies of the last sampled block, out of three, that were claimed but not proven"},
    {"custody_samples_total", "Blocks whose copies were counted"},
    {"failed_custody_challenges_total", "Custody challenges that other holders failed"},
    {"unanswerable_custody_challenges_total", "Custody challenges that this holder could not answer"},
    {"unscrubbed_blocks", "Blocks that the first scrub has yet to check"},
    {"prunable_blocks", "Blocks that are past retention but not pruned"},
    {"omitted_blocks", "Old blocks that are assigned to other holders and not stored here"},
    {"surplus_blocks", "Old blocks that are assigned to other holders but not deleted yet"},
    {"remote_reads_total", "Parts of blocks that queries needed from other holders"},
    {"failed_remote_reads_total", "Parts of blocks that no other holder delivered"},
    {"backfilled_blocks_total", "Old blocks fetched from other holders"},
    {"recomputed_blocks_total", "Old blocks executed again for the index"},
    {"repaired_blocks_total", "Corrupt blocks replaced from other holders"},
    {"repaired_headers_total", "Corrupt headers replaced from peers"},
    {"banned_recovery_sources", "Holders that served invalid recovery data"},
    {"skipped_snapshots_total", "Snapshots that were due but not written"},
    {"id_page_bytes", "Size of the files of payment ids that the ledger state uses"},
    {"id_page_reads_total", "Pages of payment ids read from their files since the state was loaded"},
    {"id_scrub_passes_total", "Completed checks of all pages of payment ids"},
    {"id_store_failures_total", "Ledger states replaced because a page of payment ids was unreadable or corrupt"},
    {"snapshot_syncs_total", "Snapshots loaded from other holders"},
    {"snapshot_sync_failures_total", "Snapshot downloads that failed"},
    {"snapshot_downloaded_bytes_total", "Snapshot data received"},
    {"certificate_remaining_seconds", "Time until the HTTPS certificate chain expires"},
    {"disk_available_bytes", "Least free space among the file systems that the node needs"},
    {"disk_size_bytes", "Size of the file system of disk_available_bytes"},
    {"volume_*_available_bytes", "Free space on this directory's file system", "volume_available_bytes", "directory"},
    {"volume_*_size_bytes", "Size of this directory's file system", "volume_size_bytes", "directory"},
    {"disk_full", "1 while the node waits for free disk space"},
    {"prover_threads", "Threads of the provers that this producer uses"},
    {"connected_prover_threads", "Threads of all provers that this producer reaches"},
    {"repeated_prover_jobs_total", "Late jobs that were sent to another prover"},
    {"repeated_leased_transfers", "Transactions that this leader leased again in its view"},
    {"thread_count", "Proving threads", "proving_threads"},
    {"running_jobs", "Steps of proving jobs that are running"},
    {"queued_jobs", "Steps of proving jobs that wait for a thread"},
    {"rejected_jobs_total", "Invalid proving jobs"},
    {"proven_segments_total", "Segments proven"},
    {"proven_transfers_total", "Transactions proven"},
    {"merged_children_total", "Proofs merged into others"},
    {"token_registry_outdated", "1 while the changed token registry cannot be loaded"},
    {"ingress_outcome_watchers", "Subscriptions and long polls that await outcomes"},
    {"ingress_sessions", "Open client sessions"},
    {"ingress_subscriptions", "Submissions that await a receipt"},
    {"ingress_submitted_total", "Transactions received from clients"},
    {"ingress_ordered_total", "Transactions appended to this producer's lane"},
    {"ingress_receipts_total", "Receipts sent"},
    {"ingress_refused_*_total", "Transactions refused, by reason", "ingress_refusals_total", "reason"},
    {"ingress_verifying_transactions", "Transactions that await a signature check"},
    {"ingress_nonce_leaves", "Leaves of all nonce trees, which count against nonce_leaf_budget"},
    {"ingress_open_reservations", "Open reservations of all accounts, which count against reservation_budget"},
    {"ingress_waiting_transactions", "Verified transactions that await admission credits"},
    {"ingress_signature_checks_total", "Transaction signatures checked"},
    {"ingress_queries_total", "Queries received"},
    {"ingress_queued_queries", "Queries that wait"},
    {"ingress_queued_lookups", "Receipt look-ups that wait"},
    {"ingress_send_backlog_bytes", "Responses that clients have not read"},
    {"ingress_slow_clients_disconnected_total", "Clients disconnected for not reading"},
    {"abstaining", "1 while the validator may not vote after its start"},
    {"has_voting_record", "0 while the validator has no voting record that it may rely on"},
    {"awaits_holders", "1 while the restarted validator cannot vote because too few holders endorse the next view"},
    {"awaits_locked_block", "1 while the validator refuses proposals because they omit the block that it has locked"},
    {"validator_stake", "Stake of this validator"},
    {"votes_total", "Votes signed"},
    {"joins_total", "View changes signed"},
    {"upstream_count", "Relays, aggregators and producers that this node follows", "upstreams"},
    {"subscriber_count", "Validators and aggregators that follow this node", "subscribers"},
    {"uses_aggregator", "1 while the validator gets its proposals from an aggregator alone"},
    {"hears_leader", "1 if the aggregator has had a heartbeat of the leader in the last 2 s"},
    {"summed_votes_total", "Valid votes that the aggregator has sent to leaders"},
    {"aggregated_quorums_total", "Quorums that this producer has assembled from the sums of aggregators"},
    {"aggregator_count", "Aggregators in the membership", "aggregators"},
    {"live_aggregator_count", "Aggregators that follow this producer", "live_aggregators"},
    {"faulty_aggregator_count", "Aggregators that this producer ignores, because they sent an invalid sum",
     "faulty_aggregators"},
    {"fallbacks_total", "Upstreams dialled because the assigned ones failed"},
    {"fetches_total", "Proposals and certificates that had to be requested"},
    {"vote_penalties_total", "Senders penalized for invalid votes"},
    {"invalid_provisional_quorums_total", "Unverified quorums whose signature was invalid"},
    {"network_*_connections", "Open connections", "network_connections", "peer_role"},
    {"network_*_sent_bytes_total", "TLS records sent", "network_sent_bytes_total", "peer_role"},
    {"network_*_received_bytes_total", "TLS records received", "network_received_bytes_total", "peer_role"},
    {"protocol_thread_cpu_microseconds_total", "CPU time of the protocol thread", "protocol_thread_cpu_seconds_total",
     "", 1e6},
    {"stage_*_seconds", "Time that a transaction spends in this stage at a producer"},
};

/// Returns the text that the asterisk stands for, or nothing if `name` does not match.
std::optional<std::string_view> match_pattern(std::string_view pattern, std::string_view name) {
  const size_t prefix_size = pattern.find('*');
  if (prefix_size == std::string_view::npos) return pattern == name ? std::optional(std::string_view()) : std::nullopt;
  if (name.size() < pattern.size() || !name.starts_with(pattern.substr(0, prefix_size)) ||
      !name.ends_with(pattern.substr(prefix_size + 1))) {
    return std::nullopt;
  }
  return name.substr(prefix_size, name.size() - pattern.size() + 1);
}

}  // namespace

MetricDescription describe_metric(std::string_view field_name) {
  for (const CatalogEntry& entry : catalog) {
    if (const auto label_value = match_pattern(entry.field_pattern, field_name)) {
      return {std::string(entry.metric_name.empty() ? field_name : entry.metric_name), entry.help, entry.divisor,
              entry.label_name, std::string(*label_value)};
    }
  }
  return {std::string(field_name), "The field of /v1/status with this name"};
}

}  // namespace proofledger
