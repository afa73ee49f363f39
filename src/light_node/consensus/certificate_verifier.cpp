#include "consensus/certificate_verifier.hpp"

#include <algorithm>

namespace proofledger {
namespace {

constexpr HashDomain verification_domain("proofledger verification");
constexpr size_t verified_count_max = 32;

}  // namespace

CertificateVerifier::CertificateVerifier(ConsensusContext& context) : context_(context) {
  QuorumCertificate genesis = make_genesis_certificate(context.chain);
  genesis_digest_ = hash_vote(context.chain.chain_id, genesis.vote);
  genesis_aggregate_ = std::move(genesis.aggregate);
}

void CertificateVerifier::verify_aggregate(const Hash& digest, const AggregateSignature& aggregate,
                                           OnVerified on_verified) {
  if (const AggregateSignature* verified = find_verified(digest)) {
    on_verified(*verified);
    return;
  }
  const Hash key = hash_values(verification_domain, digest, aggregate);
  std::vector<OnVerified>& callbacks = running_[key];
  callbacks.push_back(std::move(on_verified));
  if (callbacks.size() > 1) return;
  const auto key_sum = std::make_shared<SignerKeySum>(key_sum_);
  run_job(
      context_.crypto_queue,
      [&chain = context_.chain, digest, aggregate, key_sum] {
        return verify_quorum_signature(chain, digest, aggregate, *key_sum) ? std::optional(aggregate) : std::nullopt;
      },
      [this, key, digest, key_sum](const std::optional<AggregateSignature>& verified) {
        if (verified) {
          add_verified(digest, *verified);
          key_sum_ = *key_sum;
        }
        const auto finished = running_.extract(key);
        for (const OnVerified& callback : finished.mapped()) callback(verified);
      });
}

void CertificateVerifier::add_verified(const Hash& digest, const AggregateSignature& aggregate) {
  if (is_verified(digest)) return;
  if (verified_.size() == verified_count_max) verified_.pop_front();
  verified_.emplace_back(digest, aggregate);
}

const AggregateSignature* CertificateVerifier::find_verified(const Hash& digest) const {
  if (digest == genesis_digest_) return &genesis_aggregate_;
  const auto entry = std::ranges::find(verified_, digest, [](const auto& item) { return item.first; });
  return entry == verified_.end() ? nullptr : &entry->second;
}

}  // namespace proofledger
