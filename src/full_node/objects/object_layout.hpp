#pragma once

// The keys and the content of a chain's objects. Every key except that of a head or token registry contains a hash that
// identifies the content's place in the chain, so the branches before and after a lossy recovery share only their
// common prefix. See docs/internals/storage.md.

#include "chain/handover.hpp"
#include "objects/object_store.hpp"
#include "ordering/manifest.hpp"

namespace proofledger {

/// The heights of a HeaderRun are within one aligned range of this many.
inline constexpr uint64_t object_segment_height_count = 1024;
inline constexpr size_t snapshot_part_size = size_t{8} << 20;

/// Returns the end of the last object segment that has no height above `height`, or 0.
constexpr Height round_down_to_object_segment(Height height) {
  return height - (height % object_segment_height_count);
}

/// Identifies a header, and so its branch of the chain.
struct HeaderName {
  Height height = 0;
  Hash header_hash;

  auto operator<=>(const HeaderName&) const = default;
};

HeaderName make_header_name(const BlockHeader& header);
/// Returns "HEIGHT-HASH", with 20 digits of the height.
std::string format_header_name(const HeaderName& name);
std::optional<HeaderName> parse_header_name(std::string_view text);

struct CertifiedHeader {
  BlockHeader header;
  std::optional<QuorumCertificate> certificate;
};

/// Consecutive final headers, under the name of the last. It is written after their blocks or gaps, and after the run
/// that ends with the parent of the first. A run that ends a segment has the whole segment.
struct HeaderRun {
  std::vector<CertifiedHeader> entries;
  /// Those that end an epoch at one of these headers, in order.
  std::vector<Handover> handovers;

  HeaderName get_parent_name() const { return {entries.front().header.height - 1, entries.front().header.parent_hash}; }
};

/// The newest run of one holder process, which is the only writer of that object.
struct ChainHead {
  /// That of the holder's final state.
  uint64_t generation = 0;
  HeaderName name;

  auto operator<=>(const ChainHead&) const = default;
};

struct PageFileParts {
  uint64_t file_number = 0;
  std::vector<Hash> part_hashes;
};

/// The files of a snapshot, under the name of its header. It is written after their parts.
struct SnapshotParts {
  std::vector<Hash> part_hashes;
  std::vector<PageFileParts> page_files;
};

class ObjectKeys {
 public:
  explicit ObjectKeys(const Hash& chain_id);

  std::string get_block_key(const BlockKey& key) const;
  /// Covers the blocks in the segment of `height`.
  std::string get_block_prefix(Height height) const;
  std::string get_run_key(const HeaderName& name) const;
  /// Covers the runs that end in the segment of `height`.
  std::string get_run_prefix(Height height) const;
  /// This object marks a run at which no download may end until a head has named it: one between a recovery's lock and
  /// its start, which gets no head, or one that may be the first of a generation.
  std::string get_split_key(const HeaderName& name) const { return root_ + "splits/" + format_header_name(name); }
  /// This object shows that a head has named a run with a split marker.
  std::string get_published_key(const HeaderName& name) const {
    return root_ + "published/" + format_header_name(name);
  }
  std::string get_gap_prefix() const { return root_ + "gaps/"; }
  /// This object marks a block that every holder had lost when its run was written.
  std::string get_gap_key(const BlockKey& key) const {
    return get_gap_prefix() + format_header_name({key.height, key.ordering_id});
  }
  std::string get_head_prefix() const { return root_ + "heads/"; }
  std::string get_token_prefix() const { return root_ + "tokens/"; }
  std::string get_snapshot_prefix() const { return root_ + "snapshots/lists/"; }
  std::string get_snapshot_key(const HeaderName& name) const {
    return get_snapshot_prefix() + format_header_name(name);
  }
  std::string get_part_key(const Hash& part_hash) const;

 private:
  std::string root_;
};

Hash hash_object_payload(ByteSpan payload);
/// Returns `payload` followed by its hash. Every object except a snapshot part has this form.
Bytes seal_object(Bytes payload);
Bytes encode_block_object(const OrderedBlock& ordered);

// The rest fail with "object_damaged".

/// Returns the payload.
Result<ByteSpan> unseal_object(ByteSpan content);

template <typename Value>
Result<Value> decode_object(ByteSpan content) {
  return unseal_object(content).and_then(decode<Value>).map_error([](const Error& error) {
    return Error{"object_damaged", error.message};
  });
}

Status check_snapshot_part(ByteSpan content, const Hash& part_hash);
/// Checks the data against `key`.
Result<OrderedBlockPtr> decode_block_object(ByteSpan content, const BlockKey& key);
/// Checks the hash chain against `name`, and that each hand-over has one of the headers. Verifies no signature.
Result<HeaderRun> decode_header_run(ByteSpan content, const HeaderName& name);

}  // namespace proofledger
