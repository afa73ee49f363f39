#pragma once

#include <map>

#include "availability/custody_tracker.hpp"
#include "availability/holder_file.hpp"
#include "execution/pipeline.hpp"

namespace proofledger {

/// Keeps new transactions out of the chain between a recovery that may have lost blocks and the start of its
/// generation.
///
/// A holder stores the highest start that governance has signed, and sends it to the others. It is *pending* until the
/// finalized state has that generation. Meanwhile the holder attests only the start's kept blocks, their descendants
/// that have had custody, and a chain on which the start directly follows those. spec/generation.pml models these
/// rules. Above the start's trusted_height, it also attests no such block that affects a retired account
/// or, from rules version 4 on, certifies one. Nor does it attest a kept start whose number is at least the pending
/// one, which could then never execute.
class GenerationGuard {
 public:
  struct Dependencies {
    const HolderContext& context;
    BlockTree& tree;
    const Pipeline& pipeline;
    const CustodyTracker& custody;
    std::filesystem::path path;
    /// Returns the height up to which a quorum certificate has committed the chain.
    std::function<Height()> find_committed_height;
    /// Returns that height, or the higher one of a block on which validators may be locked.
    std::function<Height()> find_locked_height;
    /// See FinalityGuard.
    std::function<const BlockDescriptor*(Height)> find_descriptor;
  };

  /// Reads `path`, with blocking I/O.
  explicit GenerationGuard(Dependencies dependencies);

  /// Returns true if the number of `operation` is the highest so far, and the current governance keys have signed it.
  bool is_new_start(const StartGeneration& operation) const;
  /// Ignores `operation` unless is_new_start().
  void adopt_start(const StartGeneration& operation);
  /// Like adopt_start(), but it needs f + 1 senders unless it `fits` here. Validators get a recovery only once a
  /// release quorum has its start, so every start that they require has that many.
  void add_peer_start(uint32_t peer_index, const StartGeneration& operation, bool fits);
  void send_pending_start(uint32_t peer_index) const;
  /// Returns the highest generation number that is synced to `path` or finalized.
  uint64_t get_durable_number() const;
  bool is_pending() const;
  std::optional<StartGeneration> find_pending_start() const { return is_pending() ? operation_ : std::nullopt; }

  /// Returns true unless the pending start's kept tip is known to extend the final blocks, or to conflict with them.
  bool is_kept_tip_unlinked() const { return get_kept_state() == KeptState::unlinked; }
  /// Returns the highest kept block whose manifest is unknown.
  std::optional<BlockKey> find_missing_manifest() const;
  /// Returns the height of the pending start's kept tip if that is on the chain, and otherwise 0.
  Height get_kept_height() const;
  /// Returns the height up to which this holder may attest the chain.
  Height find_accepted_height() const;

  /// As leader, puts the kept blocks on the chain, and drops what other holders would not attest.
  void select_tip();
  /// Returns true if a leader may append transactions to the executed tip.
  bool allows_transactions() const { return !is_pending() || find_start_height().has_value(); }
  /// Returns the only batch of the tip's child if that must start the generation, and otherwise null.
  BatchPtr seal_start_batch() const;

 private:
  enum class KeptState : uint8_t {
    /// No start is pending, or its kept tip is final, on the chain, or in conflict with a committed block.
    settled,
    /// The chain could have the kept tip, and does not.
    omitted,
    unlinked,
  };

  const BlockKey& get_kept_tip() const { return operation_->start.kept_tip; }
  KeptState get_kept_state() const;
  /// Returns the height up to which the chain is trusted or committed, or has executed without an effect on a retired
  /// account. The second value is true if the next block has such an effect.
  std::pair<Height, bool> check_retired_accounts() const;
  /// Like find_accepted_height(), but includes the blocks that check_retired_accounts() cannot check yet.
  Height find_candidate_height() const;
  /// Returns the height of the last block that may precede the start.
  Height find_parent_height_max() const;
  /// Returns the height of the chain's first executed block that starts the pending generation or a later one.
  std::optional<Height> find_start_height() const;
  /// Logs, once for each pending start, that the kept start at `height` has the same or a higher number.
  void report_kept_start(Height height) const;
  uint64_t get_finalized_number() const;

  const Dependencies dependencies_;
  const HolderContext& context_;
  BlockTree& tree_;
  HolderFile<StartGeneration> file_;
  std::optional<StartGeneration> operation_;
  uint64_t synced_number_ = 0;
  /// By holder index, the number of the last valid start that it has sent.
  std::map<uint32_t, uint64_t> peer_numbers_;
  /// Caches the last block that passed check_retired_accounts() for `operation_`.
  mutable std::optional<BlockKey> checked_key_;
  /// The number of the pending start at the last report_kept_start().
  mutable uint64_t reported_number_ = 0;
};

}  // namespace proofledger
