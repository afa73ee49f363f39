#include "consensus/earlier_epoch_verifier.hpp"

namespace proofledger {

void EarlierEpochVerifier::verify_certificate(const QuorumCertificate& certificate,
                                              std::function<void(const QuorumCertificate*)> on_verified) {
  if (std::exchange(is_verifying_, true)) return;
  run_job(
      queue_,
      [&epochs = *context_.epoch.epochs, certificate]() -> std::optional<bool> {
        const std::shared_ptr<const ChainContext> chain = epochs.find_chain(certificate.vote.epoch);
        const std::vector<Handover> ending = epochs.read_handovers(certificate.vote.epoch, 0);
        // The failed read has scheduled the repair of the hand-over.
        if (!chain || ending.empty()) return std::nullopt;
        // Retired keys finalize nothing after their epoch.
        return certificate.vote.justify_tip.height <= ending.front().finality.headers.front().height &&
               verify_quorum_certificate(*chain, certificate).has_value();
      },
      [this, certificate, on_verified = std::move(on_verified)](std::optional<bool> is_valid) {
        is_verifying_ = false;
        if (is_valid) on_verified(*is_valid ? &certificate : nullptr);
      });
}

}  // namespace proofledger
