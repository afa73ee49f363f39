#pragma once

#include <map>
#include <mutex>

#include "chain/epoch_source.hpp"

namespace proofledger {

/// An epoch that a client has learned from a source that it trusts. It makes the keys of earlier epochs worthless.
struct PinnedCheckpoint {
  Epoch epoch = 0;
  Hash base_header_hash;

  bool operator==(const PinnedCheckpoint&) const = default;
};

PinnedCheckpoint make_pinned_checkpoint(const ChainContext& chain);
/// Returns "EPOCH:HASH".
std::string format_pinned_checkpoint(const PinnedCheckpoint& checkpoint);
Result<PinnedCheckpoint> parse_pinned_checkpoint(std::string_view text);

/// The hand-overs that a client has verified, in memory. It keeps the contexts of only a few epochs. Thread-safe.
class EpochHistory final : public EpochSource {
 public:
  /// `genesis` is the context of epoch 0.
  explicit EpochHistory(std::shared_ptr<const ChainContext> genesis, std::optional<PinnedCheckpoint> checkpoint = {});

  /// Verifies and appends consecutive hand-overs, up to the first invalid one. Those of known epochs are ignored.
  Status add_handovers(std::span<const Handover> handovers);

  /// Verifies a finality certificate under the membership of its own epoch. Fails with "epoch_unknown" if that epoch
  /// is not reached yet, and with "epoch_retired" if the certificate precedes the checkpoint or
  /// finalizes a height after the end of its epoch.
  Status verify_certificate(const QuorumCertificate& certificate) const;

  std::shared_ptr<const ChainContext> get_chain() const override;
  std::shared_ptr<const ChainContext> find_chain(Epoch epoch) const override;
  std::vector<Handover> read_handovers(Epoch first_epoch, size_t size_max) const override;

 private:
  Status check_checkpoint(const ChainContext& chain) const;
  Status check_epoch_range(const Vote& vote) const;
  void cache_context(std::shared_ptr<const ChainContext> chain) const;

  const std::optional<PinnedCheckpoint> checkpoint_;
  mutable std::mutex mutex_;
  /// By epoch.
  std::vector<Handover> handovers_;
  /// Always has the first and the latest epoch.
  mutable std::map<Epoch, std::shared_ptr<const ChainContext>> contexts_;
};

}  // namespace proofledger
