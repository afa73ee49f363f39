#include "payout/cache_anchor.hpp"

namespace proofledger {

void AnchorSource::observe_transaction(Nonce nonce, Height height) {
  if (height <= latest_height_) return;
  latest_height_ = height;
  latest_nonce_ = nonce;
}

Result<CacheAnchor> AnchorSource::create_anchor() {
  return fetch_header_hash(latest_height_, latest_nonce_).map([&](const Hash& hash) {
    return CacheAnchor{latest_height_, hash, latest_nonce_};
  });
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

Result<bool> AnchorSource::reverify_anchors(const AnchorSet& anchors) {
  header_hashes_.clear();
  for (const CacheAnchor& anchor : anchors) {
    if (Result<bool> has_block = verify_anchor(anchor); !has_block.value_or(false)) return has_block;
  }
  return true;
}

Result<Hash> AnchorSource::fetch_header_hash(Height height, Nonce nonce) {
  if (height == 0) return hash_header(client_.get_chain().genesis_header);
  if (const auto known = header_hashes_.find(height); known != header_hashes_.end()) return known->second;
  const Result<LookupAnswer> answer = client_.look_up_transaction({wallet_.get_id(), nonce});
  if (answer && answer->receipt && answer->receipt->proof.finality.headers.front().height == height)
    return header_hashes_[height] = hash_header(answer->receipt->proof.finality.headers.front());
  // The anchor is of another history, the receipt is lost, or the producers lag.
  return client_.fetch_headers(height).map(
      [&](const FinalityProof& proof) { return header_hashes_[height] = hash_header(proof.headers.front()); });
}

}  // namespace proofledger
