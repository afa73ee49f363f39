#pragma once

#include "history/damaged_snapshot.hpp"
#include "recovery/recovery_context.hpp"

namespace proofledger {

/// Repairs a local snapshot whose pages of ids are damaged. It takes each such bucket from any snapshot of any holder,
/// moves it to the own snapshot's height with the blocks in between, and accepts it only if it has the stored hash.
class IdRepair {
 public:
  explicit IdRepair(const RecoveryContext& context) : context_(context) {}

  /// Tries the snapshots above `height_min`, newest first, and passes the height of a repaired one to `on_done`. No
  /// other snapshot writer may be open until then.
  void start_repair(Height height_min, std::function<void(std::optional<Height>)> on_done);
  /// Skips a holder that does not respond.
  void update();
  void handle_response(uint32_t sender_index, IdRangesResponse response);

 private:
  struct DamagedBucket {
    AccountId account_id = 0;
    IdNode node;
    /// What the current source has sent. It is untrusted.
    std::optional<IdRangeEntries> copy;
  };
  /// The repair of one file. Used by either the protocol thread or the running job.
  struct Attempt {
    SnapshotFile file;
    /// Ascending.
    std::vector<DamagedBucket> buckets;
    BucketReplacements replacements;
    /// The holders that are left to ask. The last one is the current source.
    std::vector<uint32_t> source_indexes;
    /// The first bucket of the current request.
    size_t bucket_index = 0;
  };

  void start_next_file();
  void start_next_source();
  void send_request();
  void accept_response(IdRangesResponse response);
  void finish_source();
  /// Blocking.
  Status list_damaged_buckets();
  /// Moves each copy to the height of the file, as far as blocks and results are available. Blocking.
  void adjust_copies();
  /// Blocking.
  std::vector<IdChange> read_id_changes(Height height) const;
  /// Moves the copies that match their hash to the replacements, and drops the others.
  void verify_copies();

  const RecoveryContext& context_;
  /// Null until the first repair.
  JobQueue* queue_ = nullptr;
  std::function<void(std::optional<Height>)> on_done_;
  /// The files that are left to try, oldest first.
  std::vector<SnapshotFile> files_;
  Attempt attempt_;
  uint64_t request_id_ = 0;
  /// Present while a response is awaited.
  std::optional<TimePoint> deadline_;
};

}  // namespace proofledger
