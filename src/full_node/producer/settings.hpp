#pragma once

#include <cstdint>

#include "base/time.hpp"
#include "history/block_store.hpp"
#include "objects/settings.hpp"

namespace proofledger {

/// The table [producer] of a producer's configuration.
struct ProducerSettings {
  /// Ingress refuses transactions as overloaded while this many are accepted but not final; 0 derives the number from
  /// the provers' rate and the proof profile.
  uint64_t unproven_transfers_max = 0;
  /// The memory budget that caps the derived number.
  uint32_t tail_memory_max_mib = 16'384;
  /// The lowest derived number: about 30 s of peak load. Not a configuration key; simulations lower it.
  uint64_t derived_tail_size_min = 5'000'000;
  /// The delay that a backlog may add between admission and proof. Beyond it, the heaviest senders are refused. Minutes
  /// let a deep tail build up instead, behind which every sender waits. See
  /// journal/decisions/ordering/admission-credits.md.
  Duration queue_delay_max = 400ms;
  /// Longest time that a transaction waits for its batch to be sealed. A busy lane doubles it.
  Duration batch_interval = 5ms;
  /// A batch of at least this many transactions crosses to each other failure domain once, and is relayed there. 1
  /// saves the most traffic between sites, but at low rates a failed relay would cost fetches for little gain. See
  /// journal/decisions/ordering/batch-relays.md.
  uint32_t relayed_batch_size_min = 128;
  /// Shortest interval between two blocks that are not full.
  Duration block_interval = 50ms;
  /// Interval between the empty blocks of an idle ledger, which let transactions expire.
  Duration idle_block_interval = 2000ms;
  /// Most transactions in a segment proof; 0, or a larger value, selects the limit of the proof profile.
  uint32_t segment_size = 0;
  /// Most children of a merged proof; 0 derives the number from the proof profile.
  uint32_t merge_arity = 0;
  /// Finalized transactions between two snapshots; 0 derives the interval from the account count.
  uint64_t snapshot_interval_transactions = 0;
  /// The memory for finalized ids that are not in a page yet, as each snapshot leaves it. More of it saves page writes,
  /// and makes snapshots larger. See journal/decisions/storage/id-store.md.
  uint32_t id_buffer_mib = 256;
  /// The memory for pages of ids, apart from the operating system's cache.
  uint32_t id_cache_mib = 256;
  /// A lagging producer downloads a snapshot if that saves it from fetching and replaying this many transactions; 0
  /// derives the number from the account count.
  uint64_t snapshot_sync_transactions_min = 0;
  /// Shortest interval between the starts of two passes that check all stored blocks, or all pages of ids.
  Duration scrub_interval = 10s;
  /// Interval between the checks that count the copies of a random block; 0 sends none.
  Duration custody_check_interval = 10s;
  /// A producer prunes the final blocks before the newest this many, once archives hold them; an archive ignores it. It
  /// bounds the disk, and is off (0) because it needs archives and deletes data. See
  /// journal/decisions/storage/retention.md.
  uint64_t retention_block_count = 0;
  /// Archives, each in another failure domain, that must pass a check for a block before it is pruned. 4 leaves
  /// three copies if one of them lies.
  uint32_t retention_archive_count = 4;
  /// Of the final blocks before the newest this many, a producer keeps only its assigned shards: 9 of 16 holders then
  /// store each. It is off (0) because the producer's disk or backup alone no longer restores the chain. Turn it on
  /// with over 8 holders, once backups come from an archive or a producer that leaves it off. See
  /// journal/decisions/storage/sharding.md.
  uint64_t unsharded_block_count = 0;
  ObjectSettings objects;
  /// Accepts the removal of holders however few copies of old blocks remain. It is off because that can lose history.
  /// Turn it on only to remove a holder whose copies cannot be restored. See journal/decisions/ordering/custody.md.
  bool allows_copy_loss = false;
  /// It is part of the storage format, and so not a configuration key. Tests lower it to get old segments.
  uint64_t block_segment_height_count = BlockStore::default_segment_height_count;
  /// Not a configuration key. A simulation in which one transaction stands for many lowers it.
  uint64_t block_size_max = block_transaction_count_max;
  /// A block of this weight executes off the protocol thread, which it would hold for over 3 ms. Not a configuration
  /// key; tests lower it.
  uint64_t concurrent_block_size_min = 16384;
  /// A holder follows no leader whose abandoned blocks exceed its finalized ones by more bytes. Not a configuration
  /// key; tests lower it.
  uint64_t abandoned_size_max = uint64_t{64} << 20;

  /// Visits the settings that a replica has too.
  template <typename Visitor>
  void visit_state_settings(Visitor&& visit) {
    visit("snapshot_interval_transactions", snapshot_interval_transactions);
    visit("id_buffer_mib", id_buffer_mib);
    visit("id_cache_mib", id_cache_mib);
    visit("snapshot_sync_transactions_min", snapshot_sync_transactions_min);
    visit("scrub_interval_ms", scrub_interval);
  }

  template <typename Visitor>
  void visit_settings(Visitor&& visit) {
    visit("unproven_transfers_max", unproven_transfers_max);
    visit("tail_memory_max_mib", tail_memory_max_mib, 1, UINT32_MAX);
    visit("queue_delay_max_ms", queue_delay_max);
    visit("batch_interval_ms", batch_interval);
    visit("relayed_batch_size_min", relayed_batch_size_min, 1, UINT32_MAX);
    visit("block_interval_ms", block_interval, 0ms, 5000ms);
    visit("idle_block_interval_ms", idle_block_interval);
    visit("segment_size", segment_size);
    visit("merge_arity", merge_arity);
    visit_state_settings(visit);
    visit("custody_challenge_interval_ms", custody_check_interval);
    visit("retention_block_count", retention_block_count);
    visit("retention_archive_count", retention_archive_count);
    visit("unsharded_block_count", unsharded_block_count);
    objects.visit_settings(visit);
    visit("allows_copy_loss", allows_copy_loss);
  }
};

/// The table [replica] of a replica's configuration.
struct ReplicaSettings {
  ProducerSettings state;

  template <typename Visitor>
  void visit_settings(Visitor&& visit) {
    state.visit_state_settings(visit);
  }
};

}  // namespace proofledger
