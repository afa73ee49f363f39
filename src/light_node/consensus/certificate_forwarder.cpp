#include "consensus/certificate_forwarder.hpp"

namespace proofledger {

// A certificate for new blocks obliges the leader to propose again. Receipts come from producers, which get it at once.
void CertificateForwarder::forward_certificate(NodeId source, const QuorumCertificate& certificate,
                                               bool is_view_changing) {
  const Vote& vote = certificate.vote;
  if (context_.self.role != NodeRole::producer || vote.tip == vote.justify_tip || vote.challenge_root != Hash{} ||
      is_view_changing || context_.settings.certificate_hold == Duration::zero()) {
    context_.links.send_to_subscribers(encode_consensus_message(certificate), source);
    return;
  }
  send_held_certificate();
  held_certificate_ = certificate;
  context_.runtime.scheduler.schedule(context_.settings.certificate_hold, [this, rank = vote.rank] {
    if (held_certificate_ && held_certificate_->vote.rank == rank) send_held_certificate();
  });
}

void CertificateForwarder::note_proposal(const Vote& vote) {
  if (held_certificate_ && held_certificate_->vote.rank <= vote.justify_rank &&
      held_certificate_->vote.rank.view == vote.justify_rank.view) {
    held_certificate_.reset();
  }
}

void CertificateForwarder::send_held_certificate() {
  if (!held_certificate_) return;
  context_.links.send_to_subscribers(encode_consensus_message(*std::exchange(held_certificate_, std::nullopt)),
                                     context_.self);
}

}  // namespace proofledger
