#include "payout/cache_anchor.hpp"

namespace proofledger {

Result<CacheAnchor> AnchorSource::create_anchor() {
  const Height height = wallet_.get_observed_height();
  return fetch_header_hash(height).map([&](const Hash& hash) { return CacheAnchor{height, hash}; });
}

Result<bool> AnchorSource::verify_anchor(const CacheAnchor& anchor) {
  // A concurrent run may have written the anchor.
  if (anchor.height > wallet_.get_observed_height()) PROOFLEDGER_RETURN_IF_ERROR(wallet_.prove_account());
  if (anchor.height > wallet_.get_observed_height()) return false;
  return fetch_header_hash(anchor.height).map([&](const Hash& hash) { return hash == anchor.header_hash; });
}

Result<Hash> AnchorSource::fetch_header_hash(Height height) {
  if (height == 0) return hash_header(client_.get_chain().genesis_header);
  if (const auto known = header_hashes_.find(height); known != header_hashes_.end()) return known->second;
  return client_.fetch_headers(height).map(
      [&](const FinalityProof& proof) { return header_hashes_[height] = hash_header(proof.headers.front()); });
}

}  // namespace proofledger
