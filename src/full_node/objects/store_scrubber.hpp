#pragma once

#include "objects/block_shipper.hpp"

namespace proofledger {

/// Checks that a restore from one store would work, by the reads of `download`: the heads, and the runs and blocks from
/// the own head back to the genesis. It has the shipper repair what it can. Blocking; one call at a time.
class StoreScrubber {
 public:
  struct Report {
    /// The step has found damage, which often continues.
    bool has_repaired = false;
    /// The lowest height with an object that could not be replaced, or 0.
    Height unrepaired_height = 0;
    /// The keys of the heads that make `download` fail: they are unreadable, or conflict with this holder's chain.
    std::vector<std::string> conflicting_head_keys;
    /// Of the completed passes from the head to the genesis.
    uint64_t pass_count = 0;
  };

  /// The first pass starts at the segment that `random_number` selects, so that a holder that restarts often covers
  /// all.
  StoreScrubber(const LocalChain& chain, std::shared_ptr<ObjectStore> store, BlockShipper& shipper,
                uint64_t random_number)
      : chain_(chain), store_(std::move(store)), shipper_(shipper), random_number_(random_number) {}

  /// Checks the next objects, and the blocks of `suspect_heights`. The holder's state has `final_height` and
  /// `generation`. Fails if the store does not deliver an object that it may have; the next step then repeats that.
  Result<Report> run_step(Height final_height, uint64_t generation, const std::set<Height>& suspect_heights);

 private:
  Status check_heads(Height final_height, uint64_t generation);
  /// Returns false if the head at `key` would make `download` fail.
  Result<bool> check_other_head(const std::string& key, const ChainHead& own_head);
  /// Checks each block of the own chain that a shipper has skipped, until it is intact or among the unrepaired ones.
  Status check_gaps();
  Status retry_repairs();
  /// Until their segment ends, runs are short, and `download` needs each. A pass over a long chain would be too late.
  Status check_recent_runs(const HeaderName& head_name);
  Status continue_pass(const HeaderName& head_name);
  /// Returns no entries if the run cannot be repaired.
  Result<HeaderRun> check_run(const HeaderName& name);
  Status check_blocks(std::span<const BlockKey> keys);

  const LocalChain chain_;
  const ObjectKeys& keys_ = chain_.block_store.get_keys();
  const std::shared_ptr<ObjectStore> store_;
  BlockShipper& shipper_;
  /// Empty once the first pass has started.
  std::optional<uint64_t> random_number_;
  WorkerPool pool_{object_request_count_max / 2};
  Report report_;
  uint64_t step_count_ = 0;
  /// The pass continues with the last of `pending_blocks_`, and then with the run `next_run_`.
  std::vector<BlockKey> pending_blocks_;
  HeaderName next_run_;
  bool is_full_pass_ = false;
  HeaderName next_recent_run_;
  std::set<BlockKey> filled_gaps_;
  std::set<BlockKey> unrepaired_blocks_;
  std::set<HeaderName> unrepaired_runs_;
};

}  // namespace proofledger
