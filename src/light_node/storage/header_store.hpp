#pragma once

#include <memory>
#include <optional>

#include "chain/certificate.hpp"
#include "runtime/file_system.hpp"

namespace proofledger {

/// The finalized headers and finality certificates of a node. Blocking and thread-safe.
///
/// Everything here can be fetched again from peers, so appends are not synced one by one, and open() drops a torn or
/// corrupt suffix. Memory use does not grow with the height, and recent heights are read without I/O.
class HeaderStore {
 public:
  /// About 7 minutes and 7 MiB at peak load.
  static constexpr uint64_t default_segment_height_count = 8192;
  /// Number of newest headers that are kept in memory with their certificates.
  static constexpr size_t recent_header_count = 1024;

  /// Opens or creates the store, and makes what it finds durable. Fails if the store belongs to another chain, has an
  /// unknown format version or was created with another `segment_height_count`.
  static Result<std::unique_ptr<HeaderStore>> open(FileSystem& file_system, const std::filesystem::path& directory,
                                                   const ChainContext& chain,
                                                   uint64_t segment_height_count = default_segment_height_count);
  virtual ~HeaderStore() = default;

  /// Appends a verified proof whose first header is the child of get_last_header(), or begins a later segment. The
  /// heights that it skips are damaged until they are repaired or pruned.
  virtual void append(const FinalityProof& proof) = 0;
  /// Makes earlier appends durable.
  virtual void sync() = 0;

  /// Durably drops the headers from 1 to `height`, which is below the last header.
  virtual void prune_through(Height height) = 0;

  /// Makes get_pruned_hint() name the archives of `membership`.
  virtual void set_membership(const Membership& membership) = 0;
  /// Returns the text that tells where to ask for pruned data.
  virtual std::string get_pruned_hint() const = 0;

  /// Returns the highest pruned height, or 0. Never waits for I/O.
  virtual Height get_pruned_height() const = 0;
  /// Returns the first height of the segment that covers `height` >= 1.
  virtual Height get_segment_start(Height height) const = 0;
  virtual uint64_t get_segment_height_count() const = 0;
  /// Returns the genesis header if nothing was appended. Never waits for I/O.
  virtual BlockHeader get_last_header() const = 0;
  /// Returns the header at `height`; fails with "not_found" above the last header, "pruned", and "corrupt" on a bad
  /// record.
  virtual Result<BlockHeader> read_header(Height height) const = 0;
  /// Returns the headers from `first_height` >= 1 to the first certificate at or above it, and continues to later
  /// certificates while the total stays within `header_count_target`. Fails like read_header().
  virtual Result<FinalityProof> read_finality_proof(Height first_height, size_t header_count_target) const = 0;
  /// Like read_finality_proof(), but for a pruned `first_height` returns the lowest proof that append() accepts after
  /// the height before it. That may have pruned headers, whose segment stays until all of it is pruned.
  virtual Result<FinalityProof> read_catch_up_proof(Height first_height, size_t header_count_target) const = 0;

  /// Reads the headers and certificates of stored `heights` from the disk, even recent ones, to find damage.
  virtual void check_heights(std::span<const Height> heights) const = 0;
  /// Returns the first height after `previous_height`, in cyclic order, that a read found damaged and that was not
  /// repaired since. Never waits for I/O.
  virtual std::optional<Height> find_damaged_height(Height previous_height) const = 0;
  /// Rewrites, in place and durably, the damaged records among the heights of a verified proof. Returns their number.
  virtual size_t repair_headers(const FinalityProof& proof) = 0;
};

}  // namespace proofledger
