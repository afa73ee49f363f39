#include "objects/object_service.hpp"

#include "availability/peer_table.hpp"
#include "base/hex.hpp"
#include "net/printable.hpp"
#include "objects/object_reads.hpp"

namespace proofledger {
namespace {

/// Also the delay after a failure. Each step that ships blocks writes two more objects.
constexpr Duration step_interval = 1s;
constexpr Duration warning_interval = 10s;
/// Offloading reads blocks back too, and scrubbing at its usual rate would take most of a slow store's capacity.
constexpr Duration offloading_scrub_interval = 8s;
/// A shorter outage of a store makes no holder fetch its offloaded blocks back.
constexpr Duration store_loss_timeout = 30min;
/// After more, a store is not current until an upload ends, which can take minutes.
constexpr uint64_t snapshot_failure_count_max = 2;

std::string draw_object_name(RandomSource& random) {
  std::array<uint8_t, 16> bytes{};
  random.fill_bytes(bytes);
  return format_hex(bytes);
}

/// Returns `read` with the data of the first store that delivers `part`, or exhausted. Blocking.
RemoteReads::Read read_next_copy(const OffloadingBlockStore& block_store, const BlockPart& part,
                                 RemoteReads::Read read) {
  const ObjectStores& stores = block_store.get_stores();
  for (uint32_t index = 0; index < stores.size(); ++index) {
    if (read.failed_holders.contains(index) || !stores[index]->is_reachable()) continue;
    auto data = read_block_object_part(*stores[index], block_store.get_keys(), part);
    if (data) return {std::move(*data), index, std::move(read.failed_holders)};
    if (is_object_damage(data.error())) block_store.report_damage(part.block.height);
    read.failed_holders.insert(index);
  }
  read.is_exhausted = true;
  return read;
}

}  // namespace

ObjectService::Destination::Destination(const Dependencies& dependencies, std::shared_ptr<ObjectStore> object_store)
    : store(std::move(object_store)),
      block_shipper(dependencies.chain, *store, draw_object_name(dependencies.runtime.random)),
      snapshot_shipper(dependencies.chain, *store, dependencies.runtime.file_system, dependencies.snapshot_directory),
      token_shipper(
          *store,
          dependencies.chain.block_store.get_keys().get_token_prefix() + draw_object_name(dependencies.runtime.random),
          dependencies.data_directory),
      scrubber(dependencies.chain, store, block_shipper, dependencies.runtime.random.draw_uint64()),
      queue(dependencies.runtime.scheduler.create_job_queue("object-ship", 3)),
      current_time(dependencies.runtime.scheduler.get_time()),
      copy_time(current_time) {}

ObjectService::ObjectService(Dependencies dependencies) : dependencies_(std::move(dependencies)) {
  for (const auto& store : block_store_.get_stores()) destinations_.emplace_back(dependencies_, store);
  scheduler_.schedule(0s, [this] {
    for (Destination& destination : destinations_) {
      ship_blocks(destination);
      ship_snapshot(destination);
      scrub_objects(destination);
    }
    update_offloaded_blocks();
  });
}

void ObjectService::record_failure(std::string_view activity, const Error& error) {
  ++failure_count_;
  if (scheduler_.get_time() < next_warning_time_) return;
  next_warning_time_ = scheduler_.get_time() + warning_interval;
  dependencies_.runtime.logger.warn("{} failed: {}", activity, error.message);
}

void ObjectService::ship_blocks(Destination& destination) {
  const FinalState state = dependencies_.get_final_state();
  run_job(
      destination.queue,
      [&destination, state] {
        const Status token_status = destination.token_shipper.ship_registry();
        Result<Height> height =
            destination.block_shipper.ship_next_blocks(state.height, state.generations, state.lost_ranges);
        if (height && !token_status) height = tl::unexpected(token_status.error());
        return height;
      },
      [this, &destination, state, start_time = scheduler_.get_time()](const Result<Height>& height) {
        const std::string& name = destination.store->get_name();
        if (!height) record_failure("shipping to object store " + name, height.error());
        if (std::exchange(destination.is_failing, !height) && height)
          dependencies_.runtime.logger.info("shipping to object store {} has resumed", name);
        Duration delay = step_interval;
        if (height) {
          destination.shipped_height = *height;
          const bool is_current = *height >= state.height;
          if (is_current && !destination.is_damaged && !destination.is_snapshot_unreadable &&
              destination.snapshot_failure_count <= snapshot_failure_count_max)
            destination.current_time = start_time;
          delay = is_current ? std::max<Duration>(0s, start_time + step_interval - scheduler_.get_time()) : 0s;
        }
        scheduler_.schedule(delay, [this, &destination] { ship_blocks(destination); });
      });
}

void ObjectService::ship_snapshot(Destination& destination) {
  const auto continue_after = [this, &destination](Duration delay) {
    scheduler_.schedule(delay, [this, &destination] { ship_snapshot(destination); });
  };
  const Height height = dependencies_.get_final_state().snapshot_height;
  if (destination.is_failing) return continue_after(step_interval);
  if (destination.snapshot_height != 0 && scheduler_.get_time() >= destination.next_snapshot_check_time)
    return verify_snapshot(destination);
  if (height <= destination.snapshot_height || scheduler_.get_time() < destination.next_snapshot_time)
    return continue_after(step_interval);
  run_job(
      destination.queue, [&destination, height] { return destination.snapshot_shipper.ship_next_parts(height); },
      [this, &destination, continue_after](const Result<std::optional<Height>>& shipped_height) {
        if (!shipped_height) {
          record_failure("shipping a snapshot", shipped_height.error());
          ++destination.snapshot_failure_count;
          return continue_after(step_interval);
        }
        destination.snapshot_height = shipped_height->value_or(destination.snapshot_height);
        if (*shipped_height) {
          destination.next_snapshot_time = scheduler_.get_time() + dependencies_.settings.snapshot_interval;
          destination.snapshot_failure_count = 0;
        }
        continue_after(0s);
      });
}

void ObjectService::verify_snapshot(Destination& destination) {
  run_job(
      destination.queue, [&destination] { return destination.snapshot_shipper.verify_next_parts(); },
      [this, &destination](const Status& status) {
        if (!status) record_failure("scrubbing a snapshot", status.error());
        if (!status && is_object_damage(status.error())) {
          destination.snapshot_height = 0;
          destination.next_snapshot_time = TimePoint::min();
        }
        destination.is_snapshot_unreadable = !status && !is_object_damage(status.error());
        destination.next_snapshot_check_time = scheduler_.get_time() + step_interval;
        ship_snapshot(destination);
      });
}

std::vector<ShippedStore> ObjectService::list_working_stores() {
  std::vector<ShippedStore> stores;
  for (Destination& destination : destinations_) {
    if (destination.is_working())
      stores.push_back({destination.store, &destination.block_shipper, destination.shipped_height});
  }
  return stores;
}

size_t ObjectService::count_offloaded_copies() {
  return count_shipped_copies(list_working_stores(), block_store_.get_offloaded_height());
}

bool ObjectService::has_lost_stores() {
  const TimePoint now = scheduler_.get_time();
  ObjectStores stores;
  for (Destination& destination : destinations_) {
    if (destination.is_working() && destination.shipped_height >= block_store_.get_offloaded_height())
      destination.copy_time = now;
    if (now - destination.copy_time < store_loss_timeout) stores.push_back(destination.store);
  }
  return count_failure_domains(stores) < block_copy_count_min;
}

void ObjectService::update_offloaded_blocks() {
  const bool are_stores_lost = has_lost_stores();
  if (are_stores_lost) is_offloading_ = false;
  if (!are_stores_lost && dependencies_.settings.local_block_count != 0) return offload_blocks();
  const Height first_height = dependencies_.chain.header_store.get_pruned_height() + 1;
  const Height last_height = block_store_.get_offloaded_height();
  if (are_stores_lost && first_height <= last_height && dependencies_.lacks_copies(first_height, last_height))
    return fetch_back_blocks();
  scheduler_.schedule(step_interval, [this] { update_offloaded_blocks(); });
}

void ObjectService::fetch_back_blocks() {
  const Height last_height = block_store_.get_offloaded_height();
  const Height lower_height = round_down_to_object_segment(last_height - 1);
  // The value is true if the other holders must deliver the segment.
  const auto fetch_blocks = [this, lower_height,
                             has_sources =
                                 dependencies_.has_local_copies(lower_height + 1, last_height)]() -> Result<bool> {
    if (!block_store_.has_free_space()) return make_error("shipping_blocked", "under a tenth of the disk is free");
    const Status status = offloader_.fetch_back_next_blocks(dependencies_.chain.header_store);
    if (status || !has_sources) return status.map([] { return false; });
    block_store_.lower_offloaded_height(lower_height);
    return true;
  };
  run_job(maintenance_queue_, fetch_blocks, [this, lower_height, last_height](const Result<bool>& needs_holders) {
    if (!needs_holders) record_failure("fetching offloaded blocks back", needs_holders.error());
    if (needs_holders.value_or(false)) dependencies_.mark_missing(lower_height + 1, last_height);
    // The pause lets the holders deliver a segment before the next check of the free space.
    scheduler_.schedule(needs_holders.value_or(true) ? step_interval : 0s, [this] { update_offloaded_blocks(); });
  });
}

void ObjectService::offload_blocks() {
  const FinalState state = dependencies_.get_final_state();
  // A start replays the blocks above the snapshot, and must not depend on a store.
  const Height height_max =
      std::min(state.snapshot_height, state.height - std::min(state.height, dependencies_.settings.local_block_count));
  run_job(
      maintenance_queue_,
      [this, stores = list_working_stores(), height_max] { return offloader_.offload_next_blocks(stores, height_max); },
      [this](const Result<bool>& has_progressed) {
        is_offloading_ = has_progressed.value_or(false);
        if (!has_progressed) record_failure("offloading", has_progressed.error());
        scheduler_.schedule(has_progressed.value_or(false) ? 0s : step_interval, [this] { update_offloaded_blocks(); });
      });
}

void ObjectService::scrub_objects(Destination& destination) {
  while (const std::optional<Height> height = block_store_.take_damaged_height()) {
    for (Destination& other : destinations_) other.suspect_heights.insert(*height);
  }
  const FinalState state = dependencies_.get_final_state();
  const uint64_t generation = state.generations.empty() ? 0 : state.generations.back().number;
  run_job(
      destination.queue,
      [&destination, height = state.height, generation, heights = std::exchange(destination.suspect_heights, {})] {
        return destination.scrubber.run_step(height, generation, heights);
      },
      [this, &destination, start_time = scheduler_.get_time()](const Result<StoreScrubber::Report>& report) {
        const std::string& name = destination.store->get_name();
        spdlog::logger& logger = dependencies_.runtime.logger;
        destination.is_damaged = !report || report->has_repaired || report->unrepaired_height != 0;
        Duration delay = step_interval;
        if (report) {
          if (report->has_repaired && !destination.scrub_report.has_repaired)
            logger.warn("repairing objects in store {}", name);
          for (const std::string& key : report->conflicting_head_keys) {
            if (std::ranges::count(destination.scrub_report.conflicting_head_keys, key) == 0)
              logger.error("{} in store {} is unreadable, or conflicts with this holder's chain", make_printable(key),
                           name);
          }
          destination.scrub_report = *report;
          // Damage often continues, and is then repaired at full speed.
          const Duration interval = report->has_repaired ? 0s
                                                         : std::max(dependencies_.settings.scrub_interval,
                                                                    is_offloading_ ? offloading_scrub_interval : 0s);
          delay = std::max<Duration>(0s, start_time + interval - scheduler_.get_time());
        } else {
          record_failure("scrubbing object store " + name, report.error());
        }
        scheduler_.schedule(delay, [this, &destination] { scrub_objects(destination); });
      });
}

void ObjectService::fetch_reads(const RemoteReadsPtr& reads, Callback on_done) {
  struct Fetch {
    RemoteReadsPtr reads;
    Callback on_done;
    size_t pending_count = 0;
  };
  const auto fetch = std::make_shared<Fetch>(Fetch{reads, std::move(on_done)});
  for (auto& [part, read] : reads->get_reads()) {
    if (!read.is_pending()) continue;
    // The query has found that store's data invalid.
    if (const std::optional<uint32_t> index = std::exchange(read.source_index, std::nullopt)) {
      read.failed_holders.insert(*index);
      block_store_.report_damage(part.block.height);
    }
    ++read_count_;
    ++fetch->pending_count;
    run_job(read_queue_, std::bind_front(read_next_copy, std::cref(block_store_), part, read),
            [this, fetch, destination = &read](RemoteReads::Read result) {
              failed_read_count_ += result.is_exhausted ? 1 : 0;
              *destination = std::move(result);
              if (--fetch->pending_count == 0) fetch->on_done();
            });
  }
}

void ObjectService::add_status(NodeStatus& status) const {
  auto& numbers = status.numbers;
  for (const Destination& destination : destinations_) {
    const std::string prefix = "object_store_" + destination.store->get_name();
    const uint64_t lag_ms = (scheduler_.get_time() - destination.current_time) / 1ms;
    numbers[prefix + "_lag_ms"] = lag_ms;
    numbers[prefix + "_shipped_height"] = destination.shipped_height;
    numbers[prefix + "_snapshot_height"] = destination.snapshot_height;
    numbers[prefix + "_repairs_total"] = destination.block_shipper.get_repair_count();
    numbers[prefix + "_uploaded_bytes_total"] =
        destination.block_shipper.get_uploaded_size() + destination.snapshot_shipper.get_uploaded_size();
    numbers["shipping_lag_ms"] = std::max(numbers["shipping_lag_ms"], lag_ms);
    const StoreScrubber::Report& report = destination.scrub_report;
    numbers[prefix + "_scrub_passes_total"] = report.pass_count;
    numbers[prefix + "_unrepaired_height"] = report.unrepaired_height;
    numbers[prefix + "_conflicting_heads"] = report.conflicting_head_keys.size();
    numbers["unrepaired_object_height"] = std::max(numbers["unrepaired_object_height"], report.unrepaired_height);
    numbers["conflicting_object_heads"] += report.conflicting_head_keys.size();
  }
  numbers["offloaded_height"] = block_store_.get_offloaded_height();
  numbers["offloadable_blocks"] = offloader_.get_overdue_count();
  numbers["object_failures_total"] = failure_count_;
  numbers["object_reads_total"] = read_count_;
  numbers["failed_object_reads_total"] = failed_read_count_;
}

}  // namespace proofledger
