#include "recovery/id_repair.hpp"

#include "ledger/id_slots.hpp"
#include "recovery/id_range_server.hpp"

namespace proofledger {
namespace {

/// Their entries are in memory: at most 1.25 GiB.
constexpr size_t damaged_bucket_count_max = 262'144;
/// A source scans the bucket lists of its snapshots for each request.
constexpr Duration response_timeout = 30s;

}  // namespace

void IdRepair::start_repair(Height height_min, std::function<void(std::optional<Height>)> on_done) {
  if (queue_ == nullptr) queue_ = &context_.holder.runtime.scheduler.create_job_queue("id-repair", 1);
  on_done_ = std::move(on_done);
  queue_->submit(
      [this, height_min] {
        files_ = list_snapshot_files(context_.holder.runtime.file_system, context_.snapshot_directory);
        std::erase_if(files_, [&](const SnapshotFile& file) { return file.height <= height_min; });
        std::ranges::reverse(files_);
      },
      [this] { start_next_file(); });
}

void IdRepair::start_next_file() {
  attempt_ = {};
  if (files_.empty()) return on_done_(std::nullopt);
  attempt_.file = files_.back();
  files_.pop_back();
  run_job(
      *queue_, [this] { return list_damaged_buckets(); },
      [this](const Status& status) {
        if (!status) {
          context_.holder.runtime.logger.warn("cannot repair {}: {}", attempt_.file.path.string(),
                                              status.error().message);
        }
        if (!status || attempt_.buckets.empty()) return start_next_file();
        const std::set<uint32_t> sources = context_.list_sources();
        std::vector<uint32_t>& indexes = attempt_.source_indexes;
        indexes.assign(sources.begin(), sources.end());
        // A faulty holder can waste time, so it must not always be asked first.
        const uint64_t offset = context_.holder.runtime.random.draw_uint64() % (indexes.size() + 1);
        std::ranges::rotate(indexes, indexes.begin() + static_cast<ptrdiff_t>(offset));
        indexes.push_back(context_.holder.self_index);
        start_next_source();
      });
}

Status IdRepair::list_damaged_buckets() {
  std::vector<DamagedBucket>& buckets = attempt_.buckets;
  PROOFLEDGER_RETURN_IF_ERROR(
      scan_snapshot_buckets(context_.holder.runtime.file_system, attempt_.file.path,
                            [&](AccountId account_id, const IdNode& bucket, const BucketEntryReader& read_entries) {
                              if (!read_entries()) buckets.push_back({account_id, bucket});
                              return buckets.size() <= damaged_bucket_count_max;
                            }));
  if (buckets.size() <= damaged_bucket_count_max) return {};
  return make_error("corrupt", "over {} pages are damaged", damaged_bucket_count_max);
}

void IdRepair::start_next_source() {
  if (!attempt_.buckets.empty()) {
    attempt_.bucket_index = 0;
    if (!attempt_.source_indexes.empty()) return send_request();
    context_.holder.runtime.logger.warn("no holder delivers {} damaged pages of {}", attempt_.buckets.size(),
                                        attempt_.file.path.string());
    return start_next_file();
  }
  run_job(
      *queue_,
      [this] { return rewrite_snapshot(context_.holder.runtime.file_system, attempt_.file, attempt_.replacements); },
      [this](const Status& status) {
        const Attempt attempt = std::exchange(attempt_, {});
        if (!status) {
          context_.holder.runtime.logger.warn("cannot rewrite {}: {}", attempt.file.path.string(),
                                              status.error().message);
          return start_next_file();
        }
        context_.holder.runtime.logger.info("repaired {} pages of the snapshot of height {}",
                                            attempt.replacements.size(), attempt.file.height);
        on_done_(attempt.file.height);
      });
}

void IdRepair::send_request() {
  IdRangesRequest request{++request_id_, attempt_.file.height};
  for (const DamagedBucket& bucket : std::span(attempt_.buckets).subspan(attempt_.bucket_index)) {
    if (request.ranges.size() == id_range_count_max) break;
    request.ranges.push_back({bucket.account_id, bucket.node.prefix});
  }
  if (attempt_.source_indexes.back() != context_.holder.self_index) {
    deadline_ = context_.holder.get_time() + response_timeout;
    context_.send(attempt_.source_indexes.back(), std::move(request));
    return;
  }
  run_job(
      *queue_,
      [this, request] {
        return read_id_ranges(context_.holder.runtime.file_system, context_.snapshot_directory, request);
      },
      std::bind_front(&IdRepair::accept_response, this));
}

void IdRepair::update() {
  if (deadline_ && (context_.holder.get_time() >= *deadline_ || !context_.is_source(attempt_.source_indexes.back()))) {
    deadline_.reset();
    finish_source();
  }
}

void IdRepair::handle_response(uint32_t sender_index, IdRangesResponse response) {
  if (!deadline_ || sender_index != attempt_.source_indexes.back() || response.request_id != request_id_) return;
  deadline_.reset();
  accept_response(std::move(response));
}

void IdRepair::accept_response(IdRangesResponse response) {
  const size_t range_count = std::min(id_range_count_max, attempt_.buckets.size() - attempt_.bucket_index);
  for (IdRangeEntries& copy : response.ranges) {
    if (copy.range_index < range_count && are_valid_entries(copy.entries)) {
      attempt_.buckets[attempt_.bucket_index + copy.range_index].copy = std::move(copy);
    }
  }
  attempt_.bucket_index += range_count;
  attempt_.bucket_index < attempt_.buckets.size() ? send_request() : finish_source();
}

void IdRepair::finish_source() {
  attempt_.source_indexes.pop_back();
  queue_->submit(
      [this] {
        adjust_copies();
        verify_copies();
      },
      [this] { start_next_source(); });
}

std::vector<IdChange> IdRepair::read_id_changes(Height height) const {
  const auto ordered = context_.header_store.read_header(height).and_then(
      [&](const BlockHeader& header) { return context_.block_store.fetch_block({height, header.ordering_id}, 1); });
  const std::optional<BlockResults> results = ordered ? context_.outcome_index.find_results(height) : std::nullopt;
  return results ? list_id_changes(*(*ordered)->block, *results) : std::vector<IdChange>();
}

// A state is set once and for ever, so the order of the blocks does not matter.
void IdRepair::adjust_copies() {
  const Height own_height = attempt_.file.height;
  std::map<AccountSlot, DamagedBucket*, std::greater<>> buckets;
  Height lowest_height = own_height;
  Height highest_height = own_height;
  for (DamagedBucket& bucket : attempt_.buckets) {
    if (!bucket.copy || describe_bucket(bucket.copy->entries).value_or(IdNode()) == bucket.node) continue;
    buckets[{bucket.account_id, bucket.node.prefix.bits}] = &bucket;
    lowest_height = std::min(lowest_height, bucket.copy->height);
    highest_height = std::max(highest_height, bucket.copy->height);
  }
  highest_height = std::min(highest_height, context_.outcome_index.get_indexed_height());
  for (Height height = lowest_height + 1; height <= highest_height; ++height) {
    for (const IdChange& change : read_id_changes(height)) {
      const auto found = buckets.lower_bound(change.key);
      if (found == buckets.end() || found->first.account_id != change.key.account_id ||
          !found->second->node.prefix.matches(change.key.slot)) {
        continue;
      }
      IdEntries& entries = found->second->copy.value().entries;
      auto entry = std::ranges::lower_bound(entries, change.key.slot, {}, &IdEntry::slot);
      if (entry == entries.end() || entry->slot != change.key.slot) entry = entries.insert(entry, {change.key.slot});
      entry->states.set_state(change.index, height <= own_height ? change.state : AttemptState::unused);
      if (entry->states.is_unused()) entries.erase(entry);
    }
  }
}

void IdRepair::verify_copies() {
  std::vector<DamagedBucket> remaining;
  for (DamagedBucket& bucket : attempt_.buckets) {
    if (bucket.copy && describe_bucket(bucket.copy->entries).value_or(IdNode()) == bucket.node) {
      attempt_.replacements[{bucket.account_id, bucket.node.prefix.bits}] = std::move(bucket.copy->entries);
    } else {
      remaining.push_back({bucket.account_id, bucket.node});
    }
  }
  attempt_.buckets = std::move(remaining);
}

}  // namespace proofledger
