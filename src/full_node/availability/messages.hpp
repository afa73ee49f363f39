#pragma once

// Messages between holders on Channel::ordering and Channel::bulk.

#include <optional>
#include <variant>

#include "chain/certificate.hpp"
#include "chain/custody.hpp"
#include "chain/halt_recovery.hpp"
#include "chain/read_certificate.hpp"
#include "ordering/manifest.hpp"

namespace proofledger {

/// A holder fetches and stores this many blocks ahead of its execution.
inline constexpr Height download_window = 32;

/// The heights [begin, end).
struct HeightRange {
  Height begin = 0;
  Height end = 0;
};

enum class HistoryState : uint8_t {
  /// The holder has not reached the current ledger state since its start.
  catching_up,
  /// It does not know yet which final blocks it lacks.
  checking,
  restoring,
  /// Restoration makes no progress.
  stalled,
  /// It has stored and indexed all that it must keep and that any holder has.
  complete,
};
constexpr HistoryState get_last_enumerator(HistoryState) {
  return HistoryState::complete;
}

inline constexpr size_t stored_range_count_max = 1024;

/// The claimed blocks that a holder serves from object stores, and that are no copies of its own.
struct OffloadClaim {
  Height height = 0;
  /// Of the failure domains whose stores deliver them.
  uint64_t copy_count = 0;
};

struct HistoryClaim {
  HistoryState state = HistoryState::catching_up;
  Height finalized_height = 0;
  /// The final blocks on the sender's disk. If there are stored_range_count_max ranges, it may have more.
  std::vector<HeightRange> stored_ranges;
  /// The sender deletes the old blocks that are assigned to other holders.
  bool is_sharding = false;
  /// Encloses the blocks on the sender's disk that `stored_ranges` omits because of a damaged header. They count as no
  /// copy, but a removal of the sender could lose them.
  HeightRange unprovable_range;
  /// The sender has a retention limit, and the membership has enough archives for it.
  bool can_prune = false;
  OffloadClaim offload;
};

/// The heartbeat that every holder sends to every other.
struct HolderStatus {
  View view = 0;
  /// The sender has the blocks of its chain up to this height on disk, except for final ones that it is restoring.
  Height durable_height = 0;
  /// Threads of the provers that the sender uses.
  uint32_t prover_thread_count = 0;
  /// The last block that the sender ordered, if it leads `view` and has selected its tail.
  std::optional<BlockKey> head;
  /// The highest custody certificate on the sender's chain.
  std::optional<CustodyCertificate> custody;
  /// The height of the snapshot that the sender serves, or 0.
  Height snapshot_height = 0;
  /// The sender serves the results of the blocks up to this height.
  Height indexed_height = 0;
  /// The sender's index has skipped some of these heights.
  HeightRange index_gap;
  /// The sender has neither blocks nor results up to this height.
  Height pruned_height = 0;
  HistoryClaim history;
  /// The epoch of `custody`, and of the attestations and certificates that follow this message.
  Epoch epoch = 0;
  /// The sender is about to stop, degraded or far behind. Another producer takes its provers, and it gets no leases.
  bool is_draining = false;
  uint64_t wall_time_ms = 0;
  /// By producer index: how much slower than its peers the sender finds it. See DelayMeter.
  std::vector<uint16_t> excess_delays_ms;
  /// The sender answers clients. Only the status reports this.
  bool is_ready = false;
  /// The provers to which a producer has no link, ascending.
  std::vector<uint32_t> absent_prover_indexes;
  /// The sender's monotonic clock, which only the sender interprets.
  uint64_t monotonic_time_ms = 0;
  /// By producer index: monotonic_time_ms of the last status from it, or 0. The sender read wall_time_ms after that.
  std::vector<uint64_t> echoed_times_ms;
  /// By producer index: the sender's base round trip to it, or 0 if unknown. See RoundTripEstimator.
  std::vector<uint16_t> base_round_trips_ms;
  /// The weight of the transactions of all lanes that wait only for the sender's own threads and disk.
  uint64_t local_backlog = 0;
  /// The sender stores no block that is over download_window above this height.
  Height executed_height = 0;
  /// The recent utilization of the sender's commit thread.
  uint8_t commit_busy_percent = 0;
};

Status validate_holder_status(const HolderStatus& status);

/// The leader of `view` makes this block its head.
struct BlockOrder {
  View view = 0;
  Manifest manifest;
};

inline constexpr uint32_t manifest_response_count_max = 256;

/// Asks for the manifests of an unfinalized block and of its ancestors, `count` in all.
struct ManifestRequest {
  BlockKey block;
  uint32_t count = 0;
};

/// By descending height.
struct ManifestResponse {
  std::vector<Manifest> manifests;
};

/// Answered by a BlockResponse or by BlockMissing.
struct BlockRequest {
  BlockKey block;
  /// Indexes in the manifest of the batches to send; empty for all.
  std::vector<uint32_t> batch_indexes;
};

struct BlockMissing {
  BlockKey block;
};

/// The sender's own custody attestations.
struct AttestationList {
  struct Entry {
    BlockKey block;
    Signature signature;
  };
  std::vector<Entry> entries;
  /// That all entries name. Another value than before revokes the sender's earlier attestations.
  uint64_t generation = 0;
};

/// Answered by a HeightReport, unless the holder does not know the final height since its start.
struct HeightProbe {
  uint64_t id = 0;
  /// Of the challenges of clients, if any waits.
  std::optional<Hash> challenge_root;
};

struct HeightReport {
  uint64_t probe_id = 0;
  Height final_height = 0;
  /// The highest block that the sender has attested and that may end an epoch.
  Height change_height = 0;
  /// By holder index: the highest proposed height in the sender's ReleaseGrants.
  std::vector<Height> granted_heights;
  /// For the probe's challenge_root.
  std::optional<SignedHead> signed_head;
};

/// The height of a vote's commit tip.
struct RankedHeight {
  Epoch epoch = 0;
  Rank rank;
  Height height = 0;
};

/// A promise that the sender's later HeightReports include these heights.
struct ReleaseGrant {
  Height final_height = 0;
  RankedHeight proposal;
  /// The sender knows that the block at this height is final, and has it on disk.
  Height stored_height = 0;
  /// The sender has synced a finality certificate for this height.
  Height synced_height = 0;
};

/// Identifies a halt recovery. Both fields are 0 before the first.
struct RecoveryId {
  Epoch epoch = 0;
  View view_floor = 0;

  auto operator<=>(const RecoveryId&) const = default;
};

/// Sent when it differs from the previous one on the link, or at first from the default. See RecoveryFence.
struct RecoveryStatus {
  /// The sender's latest_id when the link opened.
  RecoveryId initial_id;
  RecoveryId latest_id;
  /// The last latest_id that the sender has received on the link.
  RecoveryId acknowledged_id;

  bool operator==(const RecoveryStatus&) const = default;
};

/// A CustodyCertificate is sent on connect, for each certified fork. So are the latest SignedRecovery and
/// a pending StartGeneration.
using OrderingMessage = std::variant<HolderStatus, BlockOrder, ManifestRequest, ManifestResponse, BlockRequest,
                                     BlockMissing, AttestationList, CustodyCertificate, HeightProbe, HeightReport,
                                     ReleaseGrant, RecoveryStatus, SignedRecovery, StartGeneration>;

/// An unordered batch.
struct LaneBatch {
  Batch batch;
  /// True if the sender relays the batch to a leader that has not ordered it.
  bool is_forwarded = false;
  /// The last recovery that the sender has confirmed. A relay keeps that of the batch's producer.
  RecoveryId recovery_id;
  /// From the batch's producer: the holders to which the receiver relays the batch. Empty in the relay's copies. Absent
  /// if `is_forwarded`.
  std::optional<std::vector<uint8_t>> relay_recipients;

  /// Transactions have the packed encoding. A default recovery_id is omitted, so this must end its message.
  void encode_to(Writer& writer) const;
  void decode_from(Reader& reader);
};

struct BlockResponse {
  Manifest manifest;
  std::vector<Batch> batches;

  /// Transactions have the packed encoding.
  void encode_to(Writer& writer) const;
  void decode_from(Reader& reader);
};

/// A batch that contains a transaction with an invalid signature.
struct InvalidBatchEvidence {
  /// Of any size, and possibly unsigned, as a faulty leader may have ordered it.
  Batch batch;
  /// The only transaction that the receiver verifies.
  uint32_t transaction_index = 0;
};

/// The receiver returns it with `is_response` set.
struct DelayProbe {
  uint64_t id = 0;
  bool is_response = false;
};

/// The sender had to fetch a batch of the receiver's lane, and asks for the next ones without a relay.
struct DirectBatchRequest {};

using BulkMessage = std::variant<LaneBatch, BlockResponse, InvalidBatchEvidence, DelayProbe, DirectBatchRequest>;

}  // namespace proofledger
