#include "payout/cache_anchor.hpp"

namespace proofledger {

void AnchorSource::observe_transaction(Nonce nonce, Height height) {
  if (height <= latest_height_) return;
  latest_height_ = height;
  latest_nonce_ = nonce;
}

Result<CacheAnchor> AnchorSource::create_anchor() {
  const Result<Hash> hash = fetch_header_hash(latest_height_, latest_nonce_);
  PROOFLEDGER_RETURN_IF_ERROR(hash);
  PROOFLEDGER_RETURN_IF_ERROR(monitor_.confirm_chain());
  return CacheAnchor{latest_height_, *hash, latest_nonce_};
}

Result<bool> AnchorSource::verify_anchor(const CacheAnchor& anchor) {
  // A concurrent run may have written the anchor.
  if (anchor.height > wallet_.get_observed_height()) PROOFLEDGER_RETURN_IF_ERROR(wallet_.prove_account());
  if (anchor.height > wallet_.get_observed_height()) return false;
  return fetch_header_hash(anchor.height, anchor.nonce).map([&](const Hash& hash) {
    if (hash == anchor.header_hash) observe_transaction(anchor.nonce, anchor.height);
    return hash == anchor.header_hash;
  });
}

Result<Hash> AnchorSource::fetch_header_hash(Height height, Nonce nonce) {
  if (height == 0) return hash_header(client_.get_chain().genesis_header);
  if (const auto known = header_hashes_.find(height); known != header_hashes_.end()) return known->second;
  return fetch_block_hash(client_, height, TransactionKey{wallet_.get_id(), nonce}).map([&](const Hash& hash) {
    return header_hashes_[height] = hash;
  });
}

}  // namespace proofledger
