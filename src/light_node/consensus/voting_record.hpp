#pragma once

#include <memory>
#include <optional>

#include "consensus/messages.hpp"
#include "consensus/sequence_marker.hpp"
#include "consensus/start_id.hpp"

namespace proofledger {

/// All that a validator must remember of what it signed.
struct VotingRecord {
  View view = 0;
  /// Set if the validator entered `view` by signing a Join.
  std::optional<Hash> leader_incarnation;
  /// The highest justify.
  QuorumCertificate lock;
  Rank last_vote_rank;
  BlockReference last_vote_tip;
  /// The commit tip and the rank of the last vote that can finalize. After a halt recovery, the block may lack its
  /// header hash.
  BlockReference locked_block = lock.vote.tip;
  Rank locked_rank = lock.vote.rank;
  /// From `locked_block` to the order tip of that vote. Only a halt recovery reads them, and it is safe without them,
  /// so the file omits them if they do not fit.
  std::vector<BlockLink> locked_links;
  /// Of the last vote that locked a block above the commit tip of its justify. Records of version 0.2.0 have none.
  std::optional<LockProof> lock_proof;
  /// The number of the last generation whose recovery has replaced voting records. It outlives the epoch.
  uint64_t custody_generation_min = 0;

  /// The other fields describe this epoch.
  Epoch get_epoch() const { return lock.vote.epoch; }
  bool operator==(const VotingRecord&) const = default;
};

/// The file that holds a validator's VotingRecord; docs/internals/consensus.md has its format. Blocking; one call at a
/// time.
class VotingRecordFile {
 public:
  /// Fails if the file belongs to another chain or validator, or has an unknown format version. Without
  /// `start_id`, a superseded directory is not detected.
  static Result<std::unique_ptr<VotingRecordFile>> open(FileSystem& file_system, const std::filesystem::path& directory,
                                                        const ChainContext& chain, const PublicKey& identity_key,
                                                        std::optional<StartId> start_id = {});

  /// Returns true if a write_record() was ever completed in the directory, whether or not its record is still usable.
  bool exists() const { return loaded_record_ || restored_record_ || marker_.get_sequence() != 0; }
  /// Returns an intact record that open() ignored because it is a copy or superseded, and so may lack later signatures.
  const std::optional<VotingRecord>& get_restored_record() const { return restored_record_; }
  /// Returns the record found by open(); nothing if the file is missing or restored, or its newest record may be lost.
  /// It may come from a torn write, so call write_record() before the first signature even if the record is unchanged.
  const std::optional<VotingRecord>& get_loaded_record() const { return loaded_record_; }
  /// Returns the loaded or the restored record.
  const std::optional<VotingRecord>& get_initial_record() const {
    return loaded_record_ ? loaded_record_ : restored_record_;
  }
  /// Returns the record of the last write_record(), or the loaded one.
  const std::optional<VotingRecord>& get_newest_record() const {
    return written_record_ ? written_record_ : loaded_record_;
  }
  /// Returns those that were stored with get_newest_record().
  const std::vector<ViewRequest>& get_view_requests() const { return view_requests_; }
  /// Returns once `record` is durable. `view_requests` are those of the Join of record.view. Safety does not depend on
  /// them, so the file omits them if they do not fit.
  void write_record(const VotingRecord& record, const std::vector<ViewRequest>& view_requests = {});

 private:
  VotingRecordFile(FileSystem& file_system, std::filesystem::path directory, const ChainContext& chain,
                   const PublicKey& identity_key, std::optional<StartId> start_id);

  Status load_record();
  void discard_file();
  void write_slot(size_t index, ByteSpan bytes);
  void write_overflow(size_t slot_index, ByteSpan bytes);

  FileSystem& file_system_;
  std::filesystem::path directory_;
  Hash chain_id_;
  PublicKey identity_key_;
  std::unique_ptr<File> file_;
  SequenceMarker marker_;
  /// Nothing after the first write_record().
  std::optional<StartId> start_id_;
  std::optional<VotingRecord> restored_record_;
  std::optional<VotingRecord> loaded_record_;
  std::optional<VotingRecord> written_record_;
  std::vector<ViewRequest> view_requests_;
  /// The slot of `loaded_record_`, until write_record() has written it again.
  Bytes loaded_slot_bytes_;
  /// The highest sequence number on disk, including those of torn writes.
  uint64_t sequence_ = 0;
  /// Nothing if the file has no usable record.
  std::optional<size_t> newest_slot_index_;
};

}  // namespace proofledger
