#pragma once

#include <list>

#include "history/remote_reads.hpp"
#include "objects/block_offloader.hpp"
#include "objects/settings.hpp"
#include "objects/snapshot_shipper.hpp"
#include "objects/store_scrubber.hpp"
#include "objects/token_shipper.hpp"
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
    /// The blocks that every holder has reported to lack.
    std::vector<HeightRange> lost_ranges;
  };

  struct Dependencies {
    const Runtime& runtime;
    ObjectSettings settings;
    LocalChain chain;
    std::filesystem::path data_directory;
    std::filesystem::path snapshot_directory;
    /// The constructor does not call it.
    std::function<FinalState()> get_final_state;
    /// Returns true if a block from `first_height` to `last_height` has too few copies, on holders and in stores.
    std::function<bool(Height first_height, Height last_height)> lacks_copies;
    /// Returns true if each of those blocks is on the disk of a live holder.
    std::function<bool(Height first_height, Height last_height)> has_local_copies;
    /// Gets heights that are no longer offloaded, and whose blocks this holder may lack.
    std::function<void(Height first_height, Height last_height)> mark_missing;
  };

  explicit ObjectService(Dependencies dependencies);

  /// Like RemoteReadClient::fetch_reads(), with the indexes of stores instead of holders.
  void fetch_reads(const RemoteReadsPtr& reads, Callback on_done);
  /// Returns the number of failure domains in which a store has the offloaded blocks, and has passed its last check.
  size_t count_offloaded_copies();
  void add_status(NodeStatus& status) const;

 private:
  struct Destination {
    Destination(const Dependencies& dependencies, std::shared_ptr<ObjectStore> object_store);

    std::shared_ptr<ObjectStore> store;
    BlockShipper block_shipper;
    SnapshotShipper snapshot_shipper;
    TokenShipper token_shipper;
    StoreScrubber scrubber;
    /// One thread for blocks and tokens, one for snapshots, and one for the scrubber.
    JobQueue& queue;
    Height shipped_height = 0;
    Height snapshot_height = 0;
    TimePoint next_snapshot_time = TimePoint::min();
    TimePoint next_snapshot_check_time = TimePoint::min();
    /// The store has every block that was final here at this time, and no damage was known.
    TimePoint current_time;
    /// The last time at which it counted as a copy of the offloaded blocks.
    TimePoint copy_time;
    bool is_failing = false;
    /// The last step of the scrubber has failed, or found damage.
    bool is_damaged = false;
    /// The store has not delivered the last checked objects of the shipped snapshot. It still counts for blocks.
    bool is_snapshot_unreadable = false;
    /// Of the uploads since the store last had the newest snapshot.
    uint64_t snapshot_failure_count = 0;
    StoreScrubber::Report scrub_report;
    /// Those in which a reader has found damage, in some store.
    std::set<Height> suspect_heights;

    bool is_working() const { return !is_failing && !is_damaged; }
  };

  void ship_blocks(Destination& destination);
  void ship_snapshot(Destination& destination);
  void verify_snapshot(Destination& destination);
  void scrub_objects(Destination& destination);
  /// Offloads blocks or, after a loss of stores, fetches them back.
  void update_offloaded_blocks();
  void offload_blocks();
  void fetch_back_blocks();
  /// Returns true if too few stores are configured, or have been copies of the offloaded blocks recently.
  bool has_lost_stores();
  /// Returns the stores whose last steps of shipping and scrubbing have succeeded.
  std::vector<ShippedStore> list_working_stores();
  void record_failure(std::string_view activity, const Error& error);

  const Dependencies dependencies_;
  Scheduler& scheduler_ = dependencies_.runtime.scheduler;
  OffloadingBlockStore& block_store_ = dependencies_.chain.block_store;
  std::list<Destination> destinations_;
  BlockOffloader offloader_{block_store_};
  JobQueue& maintenance_queue_ = scheduler_.create_job_queue("object-verify", 1);
  JobQueue& read_queue_ = scheduler_.create_job_queue("object-read", object_request_count_max);
  /// The last step of the offloader has made progress.
  bool is_offloading_ = false;
  TimePoint next_warning_time_ = TimePoint::min();
  uint64_t failure_count_ = 0;
  uint64_t read_count_ = 0;
  uint64_t failed_read_count_ = 0;
};

}  // namespace proofledger
