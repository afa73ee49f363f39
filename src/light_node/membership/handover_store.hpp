#pragma once

#include <map>
#include <mutex>
#include <set>

#include "chain/epoch_source.hpp"
#include "storage/record_log.hpp"

namespace proofledger {

/// The file `handovers` of a node: every hand-over from the genesis on, one record each. Blocking and thread-safe.
///
/// open() stops at the epoch of the first damaged record, and retains the intact ones after it. Once that hand-over is
/// appended again, they are appended again too, so the file always has the chain as a subsequence.
class HandoverStore final : public EpochSource {
 public:
  /// Makes what it finds durable. `genesis_chain` is the context of epoch 0, and must outlive the store.
  static Result<std::unique_ptr<HandoverStore>> open(FileSystem& file_system, std::filesystem::path data_directory,
                                                     const ChainContext& genesis_chain);

  /// Verifies `handovers`, of which the first must end the latest epoch, and stores them durably. Stores none if one is
  /// invalid. One call at a time.
  Status append(std::span<const Handover> handovers);
  /// Returns the valid retained hand-overs that continue the chain, for append(). Not concurrent with append().
  std::vector<Handover> take_retained_handovers();
  /// Returns true if a damaged record hides intact ones of later epochs. Not concurrent with append().
  bool has_retained_handovers() const;
  /// Verifies `handover`, whose epoch has ended, and durably rewrites its record. Not concurrent with append().
  Status repair_record(const Handover& handover);
  /// Restores a deleted file, updates its spare copy, and reads the next record in cyclic order to find damage. Not
  /// concurrent with append().
  Status scrub_next_record();
  /// Returns the lowest epoch whose record a read has found corrupt since its last repair. Never waits for I/O.
  std::optional<Epoch> find_damaged_epoch() const;

  /// Never waits for I/O.
  std::shared_ptr<const ChainContext> get_chain() const override;
  std::shared_ptr<const ChainContext> find_chain(Epoch epoch) const override;
  std::vector<Handover> read_handovers(Epoch first_epoch, size_t size_max) const override;
  const ChainContext& get_genesis_chain() const { return *genesis_chain_; }
  const std::filesystem::path& get_data_directory() const { return directory_; }

 private:
  struct StoredRecord {
    uint64_t offset = 0;
    Hash content_hash;
  };

  HandoverStore(FileSystem& file_system, std::filesystem::path data_directory, const ChainContext& genesis_chain);

  Status open_log();
  Status load_records();
  /// Writes the file back if another process has deleted or replaced it.
  Status restore_file();
  void update_spare();
  std::optional<Handover> read_handover(Epoch epoch) const;

  FileSystem& file_system_;
  const std::filesystem::path directory_;
  const std::shared_ptr<const ChainContext> genesis_chain_;
  /// The file is created with its first record. Readers copy the pointer under `mutex_`.
  std::shared_ptr<RecordLog> log_;
  uint64_t scrubbed_record_count_ = 0;
  bool is_spare_outdated_ = true;
  /// The intact records that open() found after a damaged one, by the epoch that they end.
  std::map<Epoch, uint64_t> retained_offsets_;

  /// Never held during I/O.
  mutable std::mutex mutex_;
  std::shared_ptr<const ChainContext> chain_;
  /// By the epoch that the record ends.
  std::vector<StoredRecord> records_;
  mutable std::set<Epoch> damaged_epochs_;

  mutable std::mutex replay_mutex_;
  /// The earlier epoch that find_chain() returned or append() ended last.
  mutable std::shared_ptr<const ChainContext> earlier_chain_;
};

}  // namespace proofledger
