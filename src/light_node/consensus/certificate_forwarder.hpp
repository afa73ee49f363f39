#pragma once

#include "consensus/consensus_context.hpp"

namespace proofledger {

/// Sends quorum certificates to the subscribers. A producer delays one that the next proposal will probably carry.
class CertificateForwarder {
 public:
  explicit CertificateForwarder(ConsensusContext& context) : context_(context) {}

  void forward_certificate(NodeId source, const QuorumCertificate& certificate, bool is_view_changing);
  /// Drops the held certificate if the forwarded proposal of `vote` makes it redundant.
  void note_proposal(const Vote& vote);
  void send_held_certificate();

 private:
  ConsensusContext& context_;
  std::optional<QuorumCertificate> held_certificate_;
};

}  // namespace proofledger
