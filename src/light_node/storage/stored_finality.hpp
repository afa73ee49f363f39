#pragma once

#include <functional>

#include "storage/finality_copy.hpp"
#include "storage/header_store.hpp"

namespace proofledger {

/// What the intact records of a header store show as final. It exceeds HeaderStore::get_last_header() if the newest
/// segment has a damaged or missing record.
struct StoredFinality {
  Height height = 0;
  Epoch epoch = 0;
  /// Of the highest intact header record.
  Height header_height = 0;
  /// The intact certificate that finalizes the highest height.
  std::optional<QuorumCertificate> certificate;

  /// Raises the fields to what `copy` shows.
  void merge_copy(const FinalityCopy& copy);
};

/// Reads the header store in `directory` without changing it. Blocking.
StoredFinality scan_stored_finality(FileSystem& file_system, const std::filesystem::path& directory);

/// Like scan_stored_finality() for the headers of `data_directory`, but also covers a holder's FinalityCopy, snapshots
/// and pruned height.
StoredFinality scan_node_finality(FileSystem& file_system, const std::filesystem::path& data_directory);

/// Makes `store` write its newest certificate to `file` too, and get_stored_finality() cover `file` and
/// `height_min`. Call it before any other thread uses `store`.
void attach_finality_copy(HeaderStore& store, std::unique_ptr<FinalityCopyFile> file, Height height_min);

/// Returns what HeaderStore::open() found, with the heights and epoch of later appends. Never waits for I/O.
StoredFinality get_stored_finality(const HeaderStore& store);

/// The most operations that list_sync_operations() returns.
inline constexpr size_t sync_operation_count_max = 3;

/// Returns one blocking operation for each file that HeaderStore::sync() syncs. They may run concurrently.
std::vector<std::function<void()>> list_sync_operations(HeaderStore& store);

/// Makes find_damaged_height() report the gaps that an earlier process left, by reading the last header of each
/// segment. Blocking.
void check_segment_ends(const HeaderStore& store);

/// Returns the proof that continues HeaderStore::get_last_header(), if it is among the intact records that
/// HeaderStore::open() found after a damaged one. Blocking, but only while such records remain.
std::optional<FinalityProof> find_retained_proof(const HeaderStore& store);

}  // namespace proofledger
