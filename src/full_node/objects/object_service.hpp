#pragma once

#include <list>

#include "history/remote_reads.hpp"
#include "objects/block_offloader.hpp"
#include "objects/settings.hpp"
#include "objects/snapshot_shipper.hpp"
#include "runtime/node.hpp"
#include "runtime/runtime.hpp"

namespace proofledger {

/// Ships a holder's history to its object stores, scrubs and offloads it, and reads it back for queries. Each store
/// has its own threads, so a slow one delays neither the others nor the protocol thread.
class ObjectService {
 public:
  struct FinalState {
    /// While the start of a generation is pending, it does not exceed that generation's lock.
    Height height = 0;
    std::vector<Generation> generations;
    /// Of the newest own final snapshot, or 0.
    Height snapshot_height = 0;
  };

  struct Dependencies {
    const Runtime& runtime;
    ObjectSettings settings;
    LocalChain chain;
    std::filesystem::path snapshot_directory;
    /// The constructor does not call it.
    std::function<FinalState()> get_final_state;
  };

  explicit ObjectService(Dependencies dependencies);

  /// Like RemoteReadClient::fetch_reads(), with the indexes of stores instead of holders.
  void fetch_reads(const RemoteReadsPtr& reads, Callback on_done);
  void add_status(NodeStatus& status) const;

 private:
  struct Destination {
    Destination(const Dependencies& dependencies, std::shared_ptr<ObjectStore> object_store);

    std::shared_ptr<ObjectStore> store;
    BlockShipper block_shipper;
    SnapshotShipper snapshot_shipper;
    /// One thread for each shipper.
    JobQueue& queue;
    Height shipped_height = 0;
    Height snapshot_height = 0;
    /// The store has every block that was final here at this time.
    TimePoint current_time;
    bool is_failing = false;
  };

  void ship_blocks(Destination& destination);
  void ship_snapshot(Destination& destination);
  void offload_blocks();
  void scrub_objects();
  /// Returns the stores whose last shipping step has succeeded.
  std::vector<ShippedStore> list_working_stores();
  void record_failure(std::string_view activity, const Error& error);

  const Dependencies dependencies_;
  Scheduler& scheduler_ = dependencies_.runtime.scheduler;
  OffloadingBlockStore& block_store_ = dependencies_.chain.block_store;
  std::list<Destination> destinations_;
  BlockOffloader offloader_{block_store_};
  /// One thread offloads, and one scrubs.
  JobQueue& maintenance_queue_ = scheduler_.create_job_queue("object-verify", 2);
  JobQueue& read_queue_ = scheduler_.create_job_queue("object-read", object_request_count_max);
  /// Scrubbing continues after it. It starts anywhere, so that a holder that restarts often covers all heights.
  uint64_t scrub_position_ = dependencies_.runtime.random.draw_uint64() / 2;
  /// The last height with a damaged object that could not be replaced, or 0. Every second scrubbing step retries it.
  Height unrepaired_height_ = 0;
  bool retries_repair_ = false;
  TimePoint next_warning_time_ = TimePoint::min();
  uint64_t failure_count_ = 0;
  uint64_t read_count_ = 0;
  uint64_t failed_read_count_ = 0;
};

}  // namespace proofledger
