#include "client/seen_chain.hpp"

namespace proofledger {
namespace {

constexpr size_t header_count_max = 4096;

}  // namespace

bool SeenChain::is_consistent(const FinalityProof& proof) const {
  const Height first_height = proof.headers.front().height;
  const BlockReference& tip = proof.certificate.vote.justify_tip;
  for (auto seen = header_hashes_.lower_bound(std::max<Height>(first_height, 1) - 1);
       seen != header_hashes_.end() && seen->first <= tip.height; ++seen) {
    const auto& [height, hash] = *seen;
    if (hash != (height == tip.height ? tip.header_hash : proof.headers[height + 1 - first_height].parent_hash))
      return false;
  }
  return true;
}

void SeenChain::add_proof(const FinalityProof& proof) {
  const BlockHeader& first = proof.headers.front();
  const BlockReference& tip = proof.certificate.vote.justify_tip;
  if (tip.height == 0) return;
  if (first.height > 1) header_hashes_.emplace(first.height - 1, first.parent_hash);
  if (proof.headers.size() > 1) header_hashes_.emplace(first.height, proof.headers[1].parent_hash);
  header_hashes_.emplace(tip.height, tip.header_hash);
  if (newest_proof_.headers.empty() || tip.height > newest_proof_.headers.back().height)
    newest_proof_ = {{proof.headers.back()}, proof.certificate};
  if (header_hashes_.size() <= header_count_max) return;
  // Every second header of the older half goes.
  auto entry = header_hashes_.begin();
  for (size_t index = 0; index < header_count_max / 4; ++index) entry = header_hashes_.erase(std::next(entry));
}

}  // namespace proofledger
