#include "recovery/id_range_server.hpp"

#include "history/damaged_snapshot.hpp"

namespace proofledger {
namespace {

constexpr size_t response_entry_count_max = transfer_chunk_size / sizeof(IdEntry);
static_assert(response_entry_count_max >= id_range_count_max * id_bucket_entry_count_max);

/// For each range of a request, its entries in one snapshot. Nothing if they are not needed or not available.
using RangeEntries = std::vector<std::optional<IdEntries>>;

/// Fills the present elements of `found` with at most `entry_count_max` entries in total, and resets the others.
Status scan_ranges(FileSystem& file_system, const std::filesystem::path& path, std::span<const IdRange> ranges,
                   size_t entry_count_max, RangeEntries& found) {
  return scan_snapshot_buckets(
      file_system, path, [&](AccountId account_id, const IdNode& bucket, const BucketEntryReader& read_entries) {
        for (size_t index = 0; index < ranges.size(); ++index) {
          const IdPrefix& prefix = ranges[index].prefix;
          if (ranges[index].account_id != account_id || !found[index] ||
              (!prefix.starts_with(bucket.prefix) && !bucket.prefix.starts_with(prefix))) {
            continue;
          }
          const std::optional<IdEntries> entries = read_entries();
          const IdEntrySpan selected = entries ? select_by_prefix<IdEntry>(*entries, prefix) : IdEntrySpan();
          if (entries && selected.size() <= entry_count_max) {
            entry_count_max -= selected.size();
            found[index]->insert(found[index]->end(), selected.begin(), selected.end());
          } else {
            entry_count_max += std::exchange(found[index], std::nullopt)->size();
          }
        }
        return account_id <= ranges.back().account_id;
      });
}

}  // namespace

IdRangesResponse read_id_ranges(FileSystem& file_system, const std::filesystem::path& directory,
                                const IdRangesRequest& request) {
  std::vector<SnapshotFile> files = list_snapshot_files(file_system, directory);
  std::ranges::stable_sort(files, {}, [&](const SnapshotFile& file) {
    return std::max(file.height, request.height) - std::min(file.height, request.height);
  });
  IdRangesResponse response{request.request_id};
  RangeEntries missing(request.ranges.size(), IdEntries());
  size_t entry_count_max = response_entry_count_max;
  for (const SnapshotFile& file : files) {
    RangeEntries found = missing;
    if (response.ranges.size() == request.ranges.size()) break;
    if (!scan_ranges(file_system, file.path, request.ranges, entry_count_max, found)) continue;
    for (uint32_t index = 0; index < found.size(); ++index) {
      if (std::optional<IdEntries>& entries = found[index]) {
        missing[index].reset();
        entry_count_max -= entries->size();
        response.ranges.push_back({index, file.height, std::move(*entries)});
      }
    }
  }
  return response;
}

Status IdRangeServer::handle_request(uint32_t sender_index, IdRangesRequest request) {
  if (request.ranges.size() > id_range_count_max ||
      !std::ranges::all_of(request.ranges, &IdPrefix::is_valid, &IdRange::prefix)) {
    return make_error("id_ranges_invalid", "a request has {} id ranges, expected at most {} with valid prefixes",
                      request.ranges.size(), id_range_count_max);
  }
  if (context_.get_queued_size(sender_index) > transfer_chunk_size || !served_indexes_.insert(sender_index).second)
    return {};
  if (queue_ == nullptr) queue_ = &context_.holder.runtime.scheduler.create_job_queue("id-range-serve", 1);
  run_job(
      *queue_,
      [this, request = std::move(request)] {
        try {
          return read_id_ranges(context_.holder.runtime.file_system, context_.snapshot_directory, request);
        } catch (const IoError&) {
          return IdRangesResponse{request.request_id};
        }
      },
      [this, sender_index](IdRangesResponse response) {
        served_indexes_.erase(sender_index);
        context_.send(sender_index, std::move(response));
      });
  return {};
}

}  // namespace proofledger
