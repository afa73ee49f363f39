#include "objects/object_service.hpp"

#include "base/hex.hpp"
#include "objects/object_reads.hpp"

namespace proofledger {
namespace {

/// Also the delay after a failure. Each step that ships blocks writes two more objects.
constexpr Duration step_interval = 1s;
constexpr Duration warning_interval = 10s;

std::string draw_head_name(RandomSource& random) {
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
      block_shipper(dependencies.chain, *store, draw_head_name(dependencies.runtime.random)),
      snapshot_shipper(dependencies.chain, *store, dependencies.runtime.file_system, dependencies.snapshot_directory),
      queue(dependencies.runtime.scheduler.create_job_queue("object-ship", 2)),
      current_time(dependencies.runtime.scheduler.get_time()) {}

ObjectService::ObjectService(Dependencies dependencies) : dependencies_(std::move(dependencies)) {
  for (const auto& store : block_store_.get_stores()) destinations_.emplace_back(dependencies_, store);
  scheduler_.schedule(0s, [this] {
    for (Destination& destination : destinations_) {
      ship_blocks(destination);
      ship_snapshot(destination);
    }
    scrub_objects();
    if (dependencies_.settings.local_block_count != 0) offload_blocks();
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
      [&destination, state] { return destination.block_shipper.ship_next_blocks(state.height, state.generations); },
      [this, &destination, state, start_time = scheduler_.get_time()](const Result<Height>& height) {
        const std::string& name = destination.store->get_name();
        if (!height) record_failure("shipping to object store " + name, height.error());
        if (std::exchange(destination.is_failing, !height) && height)
          dependencies_.runtime.logger.info("shipping to object store {} has resumed", name);
        Duration delay = step_interval;
        if (height) {
          destination.shipped_height = *height;
          const bool is_current = *height >= state.height;
          if (is_current) destination.current_time = start_time;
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
  if (height <= destination.snapshot_height || destination.is_failing) return continue_after(step_interval);
  run_job(
      destination.queue, [&destination, height] { return destination.snapshot_shipper.ship_next_parts(height); },
      [this, &destination, continue_after](const Result<std::optional<Height>>& shipped_height) {
        if (!shipped_height) {
          record_failure("shipping a snapshot", shipped_height.error());
          return continue_after(step_interval);
        }
        destination.snapshot_height = shipped_height->value_or(destination.snapshot_height);
        continue_after(*shipped_height ? dependencies_.settings.snapshot_interval : 0s);
      });
}

std::vector<ShippedStore> ObjectService::list_working_stores() {
  std::vector<ShippedStore> stores;
  for (Destination& destination : destinations_) {
    if (!destination.is_failing)
      stores.push_back({destination.store, &destination.block_shipper, destination.shipped_height});
  }
  return stores;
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
        if (!has_progressed) record_failure("offloading", has_progressed.error());
        scheduler_.schedule(has_progressed.value_or(false) ? 0s : step_interval, [this] { offload_blocks(); });
      });
}

void ObjectService::scrub_objects() {
  const Height pruned_height = dependencies_.chain.header_store.get_pruned_height();
  const std::vector<ShippedStore> stores = list_working_stores();
  Height last_height = pruned_height;
  for (const ShippedStore& entry : stores) last_height = std::max(last_height, entry.shipped_height);
  if (last_height == pruned_height) return scheduler_.schedule(step_interval, [this] { scrub_objects(); });
  std::optional<Height> height = block_store_.take_damaged_height();
  if (unrepaired_height_ <= pruned_height) unrepaired_height_ = 0;
  retries_repair_ = !height && !retries_repair_ && unrepaired_height_ != 0;
  if (retries_repair_) height = unrepaired_height_;
  if (!height) {
    scrub_position_ = scrub_position_ % (last_height - pruned_height) + 1;
    height = pruned_height + scrub_position_;
  }
  // The value is true if an object was repaired.
  const auto verify_copies = [stores, height = *height]() -> Result<bool> {
    Result<bool> result = false;
    for (const auto& [store, shipper, shipped_height] : stores) {
      if (shipped_height < height) continue;
      const uint64_t repair_count = shipper->get_repair_count();
      if (const Status status = shipper->verify_height(height); !status) result = tl::unexpected(status.error());
      if (result && shipper->get_repair_count() != repair_count) result = true;
    }
    return result;
  };
  const bool covers_all_stores = stores.size() == destinations_.size();
  run_job(maintenance_queue_, verify_copies,
          [this, height = *height, covers_all_stores](const Result<bool>& has_repaired) {
            if (has_repaired) {
              if (height == unrepaired_height_ && covers_all_stores) unrepaired_height_ = 0;
            } else {
              const Error& error = has_repaired.error();
              record_failure("scrubbing", error);
              if (error.code == "shipping_blocked" || is_object_damage(error)) unrepaired_height_ = height;
            }
            if (has_repaired.value_or(false))
              dependencies_.runtime.logger.warn("repaired an object of height {}", height);
            // Damage often continues, and is then repaired at full speed.
            scheduler_.schedule(has_repaired.value_or(false) ? 0s : dependencies_.settings.scrub_interval,
                                [this] { scrub_objects(); });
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
  }
  numbers["unrepaired_object_height"] = unrepaired_height_;
  numbers["offloaded_height"] = block_store_.get_offloaded_height();
  numbers["offloadable_blocks"] = offloader_.get_overdue_count();
  numbers["object_failures_total"] = failure_count_;
  numbers["object_reads_total"] = read_count_;
  numbers["failed_object_reads_total"] = failed_read_count_;
}

}  // namespace proofledger
