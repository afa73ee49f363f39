#pragma once

#include "chain/handover.hpp"

namespace proofledger {

/// The verified hand-overs from the genesis on, and the contexts that they lead to. Thread-safe.
class EpochSource {
 public:
  virtual ~EpochSource() = default;

  /// Returns the context of the latest known epoch.
  virtual std::shared_ptr<const ChainContext> get_chain() const = 0;
  /// Returns null if `epoch` is not known yet. For an old epoch it may replay all earlier deltas.
  virtual std::shared_ptr<const ChainContext> find_chain(Epoch epoch) const = 0;
  /// Returns consecutive hand-overs from `first_epoch` on: as many as fit in `size_max` bytes, but at least one if any.
  virtual std::vector<Handover> read_handovers(Epoch first_epoch, size_t size_max) const = 0;
};

/// Returns the context of the block after the final `header`.
Result<std::shared_ptr<const ChainContext>> find_chain_after(const EpochSource& epochs, const BlockHeader& header);

}  // namespace proofledger
