#include "consensus/certificate_tracker.hpp"

#include <algorithm>

namespace proofledger {
namespace {

constexpr size_t challenge_certificate_count_max = 8;

}  // namespace

bool CertificateTracker::add_certificate(const QuorumCertificate& certificate) {
  const Vote& vote = certificate.vote;
  if (vote.challenge_root != Hash() && find_challenge_certificate(vote.challenge_root) == nullptr) {
    if (challenge_certificates_.size() == challenge_certificate_count_max) challenge_certificates_.pop_front();
    challenge_certificates_.push_back(certificate);
  }
  if (is_previous_rank(vote.rank)) previous_ = certificate;
  if (!is_new(vote)) return false;
  if (is_new_finality(vote)) {
    finality_ = certificate;
    finality_time_ = context_.get_time();
  }
  if (vote.rank > get_highest_rank()) previous_ = std::exchange(highest_, certificate);
  if (previous_ && !is_previous_rank(previous_->vote.rank)) previous_.reset();
  return true;
}

bool CertificateTracker::is_new_finality(const Vote& vote) const {
  return QuorumCertificate{.vote = vote}.is_finalizing() && vote.rank > get_finality_rank();
}

bool CertificateTracker::is_recent(const Rank& rank) const {
  const Rank& highest_rank = get_highest_rank();
  return rank > highest_rank || (rank.view == highest_rank.view && highest_rank.round - rank.round < pipeline_depth);
}

const QuorumCertificate* CertificateTracker::find_challenge_certificate(const Hash& challenge_root) const {
  const auto found = std::ranges::find(challenge_certificates_, challenge_root,
                                       [](const QuorumCertificate& kept) { return kept.vote.challenge_root; });
  return found == challenge_certificates_.end() ? nullptr : &*found;
}

}  // namespace proofledger
