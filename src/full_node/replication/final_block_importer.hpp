#pragma once

#include <map>

#include "chain/halt_recovery.hpp"
#include "recovery/recovery_context.hpp"
#include "replication/messages.hpp"

namespace proofledger {

/// Copies the final blocks that only a replica has to a restored holder, so that a recovery cannot overlook them.
///
/// A block is durable before consensus gets its header, so a replica that fails or withholds data leaves no final
/// header without its block. A lost chain has valid certificates too, so the import runs only between a signed survey
/// and the recovery, and only for a chain that no known recovery has replaced. Holders can reach different replicas, so
/// none selects a chain: each reports those that it sees, and imports the one that the latest survey names. That holds
/// for hand-overs too: the chain of a replica in a later epoch counts as ending with this holder's epoch.
class FinalBlockImporter {
 public:
  struct Host {
    /// Returns a height that covers every block which was final before the holder's start, once it knows one.
    std::function<std::optional<Height>()> get_catch_up_height;
    /// Both are of the epoch that consensus runs.
    std::function<const ChainContext&()> get_chain;
    std::function<Vote()> get_highest_vote;
    std::function<RecoveryId()> get_recovery_id;
    /// Gets each block that has become durable.
    std::function<void(const BlockKey&)> on_block_stored;
    /// Gets a verified proof whose blocks are durable, repeatedly until the header store has it.
    std::function<void(const FinalityProof&)> add_finality_proof;
  };

  /// `recovery.holder.peers` are the slots of the replicas.
  FinalBlockImporter(const RecoveryContext& recovery, Host host) : recovery_(recovery), host_(std::move(host)) {}

  void handle_survey(const Survey& survey);
  /// Call it for the start of a generation. It lasts until the next survey.
  void disable() { is_enabled_ = false; }
  void add_replica(uint32_t slot_index) { sources_[slot_index] = {.link_number = ++link_count_}; }
  void remove_replica(uint32_t slot_index) { sources_.erase(slot_index); }
  Status handle_chunk(uint32_t slot_index, const FinalBlocksChunk& chunk);
  /// Call it periodically, and when the header store has grown.
  void update();
  /// Returns false while a connected replica may have a final block that this holder has neither stored nor
  /// reports as conflicting.
  bool is_complete() const;
  ReplicaInventory collect_inventory() const;

 private:
  struct Source {
    /// Tells a job's result from one for an earlier replica in the slot.
    uint64_t link_number = 0;
    /// Of the replica's last certificate up to the end of this holder's epoch, once that is verified.
    std::optional<Vote> tip;
    /// Of its last certificate, if that is of a later epoch. It is not verified.
    std::optional<Vote> later_tip;
    /// Until then, the inventory awaits `tip`. Set by the first request.
    TimePoint tip_deadline = TimePoint::max();
    Height finalized_height = 0;
    /// The last block that it has delivered.
    Height stored_height = 0;
    /// It has no further block that continues `parent`.
    bool is_exhausted = false;
    /// It has sent invalid data, or another chain.
    bool has_failed = false;
    /// It has sent certified headers that do not continue this holder's.
    bool has_diverged = false;
    /// Its id is 0 unless an answer is awaited.
    FinalBlocksRequest request;
    /// The header before `request.first_header_height`.
    BlockHeader parent;
    TimePoint retry_time = TimePoint::min();
    Bytes answer;

    bool needs_tip() const { return !tip && !is_exhausted && !has_failed; }
  };
  /// What a job has verified and stored.
  struct Delivery {
    std::optional<Vote> tip;
    std::optional<Vote> later_tip;
    Height finalized_height = 0;
    /// Empty unless all its blocks are stored.
    FinalityProof proof;
    std::vector<BlockKey> stored_keys;
    bool is_exhausted = false;
    bool has_diverged = false;
    Status status;
  };

  bool is_active() const;
  /// Returns true if `tip` is on the latest chain that this holder knows of. Reads one header.
  bool is_current_chain(const Vote& tip) const;
  bool is_conflicting(const Source& source) const;
  bool has_further_blocks(const Source& source) const;
  void send_request(uint32_t slot_index, Source& source, bool requests_blocks);
  /// These four are blocking.
  Status verify_proof(const FinalityProof& proof) const;
  Status check_own_header(const BlockHeader& header) const;
  Status store_blocks(const FinalBlocks& answer, const FinalBlocksRequest& request, const BlockHeader& parent,
                      Delivery& delivery) const;
  Delivery process_answer(ByteSpan bytes, const FinalBlocksRequest& request, const BlockHeader& parent) const;
  void record_delivery(Source& source, Delivery delivery);

  const RecoveryContext& recovery_;
  const HolderContext& context_ = recovery_.holder;
  const Host host_;
  /// Created for the first answer, because it has a thread.
  JobQueue* queue_ = nullptr;
  /// By slot.
  std::map<uint32_t, Source> sources_;
  /// This holder has the headers and the blocks up to here.
  BlockHeader last_header_;
  /// Continues last_header_, and its blocks are durable. Paired with the tip of its source.
  std::optional<std::pair<FinalityProof, Vote>> stored_proof_;
  /// From the latest survey.
  std::optional<Hash> import_tip_;
  /// That of the requests to `sources_`.
  Epoch epoch_ = 0;
  uint64_t link_count_ = 0;
  uint64_t request_count_ = 0;
  bool is_enabled_ = false;
};

}  // namespace proofledger
