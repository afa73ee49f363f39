#pragma once

// Messages between holders on Channel::snapshot.

#include <optional>
#include <variant>

#include "chain/certificate.hpp"
#include "history/pruned_timestamps.hpp"
#include "history/remote_reads.hpp"
#include "history/snapshot.hpp"
#include "ids/id_entry.hpp"
#include "ledger/block.hpp"

namespace proofledger {

/// A chunk is at least this large, unless it is the last one. See message_limits.hpp.
inline constexpr size_t transfer_chunk_size = size_t{1} << 20;

/// The most chunks that are in flight or wait for the receiver's disk: 1.6 GB/s at a round trip of 20 ms.
inline constexpr uint64_t transfer_window_chunk_count = 32;

/// Starts a transfer, which replaces the sender's previous one, or updates the running one.
struct SnapshotRequest {
  uint64_t transfer_id = 0;
  /// 0 for the genesis accounts.
  Height height = 0;
  /// The server may send the chunks with an index below this. 0 ends the transfer.
  uint64_t chunk_index_limit = 0;
  /// The server keeps the chunks from this index on.
  uint64_t received_chunk_count = 0;
  /// A new value makes the server send the kept chunks again.
  uint32_t resend_count = 0;

  bool operator==(const SnapshotRequest&) const = default;
};

/// Answers a request that changes nothing. It follows the sent chunks, so those that the receiver lacks are lost.
struct SnapshotProgress {
  uint64_t transfer_id = 0;
  uint64_t sent_chunk_count = 0;
  uint32_t resend_count = 0;
};

struct SnapshotChunk {
  uint64_t transfer_id = 0;
  uint64_t chunk_index = 0;
  SnapshotInfo info;
  /// The encodings of the next accounts. The first one follows the last id bucket.
  Bytes accounts;
  /// The encodings of the next BucketEntries.
  Bytes id_buckets;

  size_t get_size() const { return accounts.size() + id_buckets.size(); }
};

/// Ends a transfer.
struct SnapshotUnavailable {
  uint64_t transfer_id = 0;
};

struct ResultsRequest {
  Height height = 0;
};

struct ResultsResponse {
  Height height = 0;
  /// Nothing if the sender has not indexed the block.
  std::optional<BlockResults> results;
};

inline constexpr size_t check_height_count_max = 16;

/// Asks for a digest, keyed by `nonce`, of the final headers and blocks at `heights`.
struct CustodyCheck {
  Hash nonce;
  std::vector<Height> heights;
};

struct CustodyAnswer {
  Hash nonce;
  /// Nothing if the sender lacks a header or block.
  std::optional<Hash> digest;
};

/// The most BlockPartRequests for which one holder awaits a response.
inline constexpr uint32_t block_part_window_size = 128;

struct BlockPartRequest {
  uint64_t request_id = 0;
  BlockPart part;
};

struct BlockPartResponse {
  uint64_t request_id = 0;
  /// From encode_block_part(). Nothing if the sender lacks the block, or is congested.
  std::optional<Bytes> data;
};

/// Asks for finality certificates of the heights in a range of at most certificate_range_size, both ends included.
struct CertificateRequest {
  Height first_height = 0;
  Height last_height = 0;
};

struct CertificateResponse {
  Height first_height = 0;
  std::vector<QuorumCertificate> certificates;
};

/// Asks an archive for the timestamps of the heights from 1 to `last_height`.
struct TimestampsRequest {
  Height last_height = 0;
};

struct TimestampsResponse {
  PrunedTimestamps pruned;
};

/// The slots of one account that match a prefix.
struct IdRange {
  AccountId account_id = 0;
  IdPrefix prefix;
};

inline constexpr size_t id_range_count_max = 128;

/// Asks for the entries of at most id_range_count_max ascending ranges, from the snapshots that are nearest to
/// `height`.
struct IdRangesRequest {
  uint64_t request_id = 0;
  Height height = 0;
  std::vector<IdRange> ranges;
};

/// All entries of a range in the state of `height`.
struct IdRangeEntries {
  /// Into the ranges of the request.
  uint32_t range_index = 0;
  Height height = 0;
  IdEntries entries;
};

struct IdRangesResponse {
  uint64_t request_id = 0;
  /// Omits the ranges that the sender cannot read, or that do not fit in the message.
  std::vector<IdRangeEntries> ranges;
};

using RecoveryMessage =
    std::variant<SnapshotRequest, SnapshotChunk, SnapshotUnavailable, ResultsRequest, ResultsResponse, CustodyCheck,
                 CustodyAnswer, BlockPartRequest, BlockPartResponse, CertificateRequest, CertificateResponse,
                 TimestampsRequest, TimestampsResponse, IdRangesRequest, IdRangesResponse, SnapshotProgress>;

}  // namespace proofledger
