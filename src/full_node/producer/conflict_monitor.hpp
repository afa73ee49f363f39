#pragma once

#include <map>

#include "availability/holder_file.hpp"
#include "chain/epoch_source.hpp"
#include "execution/pipeline.hpp"
#include "runtime/node.hpp"
#include "storage/header_store.hpp"

namespace proofledger {

/// A final header of another chain with this chain's id.
struct FinalityConflict {
  /// Verified. Its first header is the conflicting one.
  FinalityProof proof;
  /// Of this holder's final header at that height.
  Hash own_header_hash;
};

/// Compares the finality proofs that clients report with this holder's headers, which is how an operator learns of a
/// rollback of every disk. It only reads the chain, so no client can halt a holder.
class ConflictMonitor {
 public:
  struct Dependencies {
    const HolderContext& context;
    const EpochSource& epochs;
    const HeaderStore& header_store;
    const Pipeline& pipeline;
    std::filesystem::path path;
  };

  /// Reads `path`, with blocking I/O.
  explicit ConflictMonitor(Dependencies dependencies);

  /// Ignores an invalid `proof`, and any while too many are being checked.
  void handle_report(FinalityProof proof);
  /// Checks the reported proofs that the finalized height has reached since. Call it periodically.
  void check_deferred_proofs();
  void add_status(NodeStatus& status) const;

 private:
  void check_proof(FinalityProof proof);
  void record_conflict(FinalityConflict conflict);
  /// Returns true if a generation has declared that the block of `header` may be lost.
  bool is_loss_declared(const BlockHeader& header) const;

  const Dependencies dependencies_;
  JobQueue& queue_;
  HolderFile<FinalityConflict> file_;
  size_t job_count_ = 0;
  /// Verified, by the height of their first header, which is above the finalized height.
  std::map<Height, FinalityProof> deferred_proofs_;
  /// The lowest that no generation has declared.
  std::optional<FinalityConflict> conflict_;
  uint64_t declared_count_ = 0;
};

}  // namespace proofledger
