#pragma once

#include "availability/holder_file.hpp"
#include "replica/chain_directory.hpp"
#include "replication/holder_chains.hpp"

namespace proofledger {

/// Abandons a replica's chain once the holders have replaced one of its final blocks, and reports that block to them.
class ForkGuard {
 public:
  /// Reads the previous directory's marker, with blocking I/O.
  ForkGuard(const HolderContext& context, const HeaderStore& store, const HolderChains& chains,
            const ChainDirectory& directory);

  /// Call it periodically.
  void update();
  /// `proof` is that of a stored hand-over which a later certificate contradicts. The replica may then reach too few
  /// holders for update() to find the conflict.
  void handle_refuted_handover(const FinalityProof& proof);
  /// Abandons a chain that can be neither continued nor compared with the holders'. It reports no conflict.
  void abandon_unlinkable_chain();
  /// Sends the proof of the abandoned chain, which the holder compares with its own.
  void report_to_holder(uint32_t index) const;
  /// Returns the proof of the last abandoned chain, while its directory exists.
  const std::optional<FinalityProof>& get_abandoned_proof() const { return abandoned_proof_; }
  /// Returns true once the current directory is durably marked. The node must then be created again.
  bool needs_restart() const { return needs_restart_; }

 private:
  void abandon_chain(Height height);

  const HolderContext& context_;
  const HeaderStore& store_;
  const HolderChains& chains_;
  const ChainDirectory& directory_;
  JobQueue& queue_;
  HolderFile<FinalityProof> marker_;
  std::optional<FinalityProof> abandoned_proof_;
  bool is_abandoning_ = false;
  bool needs_restart_ = false;
};

}  // namespace proofledger
