#pragma once

#include "consensus/messages.hpp"

namespace proofledger {

/// The latest Acknowledgement of each holder, the own one included.
class AcknowledgementTable {
 public:
  explicit AcknowledgementTable(const Membership& membership)
      : membership_(membership), acknowledgements_(membership.producers.size()) {}

  /// Fails if `acknowledgement` has too many digests.
  Status set_acknowledgement(uint32_t holder_index, Acknowledgement acknowledgement);
  /// Returns true if a release quorum has acknowledged `digest`. With `needs_endorsement_quorum`, those holders must
  /// also include one with an intact disk from every earlier release quorum.
  bool is_acknowledged(const Hash& digest, bool needs_endorsement_quorum) const;

 private:
  const Membership& membership_;
  /// By holder index.
  std::vector<Acknowledgement> acknowledgements_;
};

}  // namespace proofledger
