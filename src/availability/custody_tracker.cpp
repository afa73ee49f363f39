#include "availability/custody_tracker.hpp"

#include <algorithm>

namespace proofledger {
namespace {

constexpr size_t attestation_count_max_per_holder = 4 * tail_block_count_max;

}  // namespace

CustodyTracker::CustodyTracker(const HolderContext& context, const BlockTree& tree)
    : context_(context), tree_(tree), attestation_counts_(producer_count_max) {}

void CustodyTracker::start_epoch() {
  own_signatures_.clear();
  attestations_.clear();
  certificates_.clear();
  std::ranges::fill(attestation_counts_, 0);
}

void CustodyTracker::update() {
  const BlockKey first_kept{.height = tree_.get_final_height() + 1};
  own_signatures_.erase(own_signatures_.begin(), own_signatures_.lower_bound(first_kept));
  certificates_.erase(certificates_.begin(), certificates_.lower_bound(first_kept));
  while (!attestations_.empty() && attestations_.begin()->first < first_kept) {
    release_attestations(attestations_.begin()->first);
  }
  if (is_attesting_) attest_durable_blocks();
}

void CustodyTracker::attest_durable_blocks() {
  // Blocks are attested in ascending order, so all ancestors of an attested block are attested too.
  Height height = tree_.get_durable_height();
  while (height > get_settled_height() && !own_signatures_.contains(tree_.get_key(height))) --height;

  AttestationList list;
  while (++height <= std::min(tree_.get_durable_height(), attested_height_max_)) {
    const BlockKey& key = tree_.get_key(height);
    const Signature signature = context_.key.sign(hash_custody_claim(*context_.chain, key).bytes);
    own_signatures_.emplace(key, signature);
    list.entries.push_back({key, signature});
    if (!certificates_.contains(key)) add_attestation(key, {context_.self_index, signature});
  }
  if (!list.entries.empty())
    context_.peers.broadcast(Channel::ordering, encode_shared<OrderingMessage>(std::move(list)));
}

void CustodyTracker::resend_attestations(uint32_t peer_index) const {
  AttestationList list;
  for (const auto& [key, signature] : own_signatures_) list.entries.push_back({key, signature});
  if (!list.entries.empty())
    context_.peers.send(peer_index, Channel::ordering, encode_shared<OrderingMessage>(std::move(list)));
}

Status CustodyTracker::handle_attestations(uint32_t sender_index, const AttestationList& list) {
  if (!list.entries.empty()) context_.peers.raise_durable_height(sender_index, list.entries.back().block.height);
  for (const auto& [key, signature] : list.entries) {
    if (key.height <= tree_.get_final_height() || certificates_.contains(key) || has_attestation(key, sender_index)) {
      continue;
    }
    if (attestation_counts_[sender_index] >= attestation_count_max_per_holder) break;
    const CustodyAttestation attestation{sender_index, signature};
    PROOFLEDGER_RETURN_IF_ERROR(verify_custody_attestation(*context_.chain, key, attestation));
    add_attestation(key, attestation);
  }
  return {};
}

Status CustodyTracker::handle_certificate(const CustodyCertificate& certificate) {
  const BlockKey& key = certificate.block;
  if (key.height <= tree_.get_final_height() || certificates_.contains(key) ||
      certificates_.size() >= attestation_count_max_per_holder) {
    return {};
  }
  PROOFLEDGER_RETURN_IF_ERROR(verify_custody_certificate(*context_.chain, certificate));
  add_certificate(certificate);
  return {};
}

bool CustodyTracker::has_attestation(const BlockKey& key, uint32_t producer_index) const {
  const auto found = attestations_.find(key);
  return found != attestations_.end() &&
         std::ranges::binary_search(found->second, producer_index, {}, &CustodyAttestation::producer_index);
}

void CustodyTracker::add_attestation(const BlockKey& key, const CustodyAttestation& attestation) {
  auto& attestations = attestations_[key];
  attestations.insert(
      std::ranges::lower_bound(attestations, attestation.producer_index, {}, &CustodyAttestation::producer_index),
      attestation);
  ++attestation_counts_[attestation.producer_index];
  if (check_custody_policy(context_.chain->membership, attestations)) add_certificate({key, attestations});
}

void CustodyTracker::add_certificate(const CustodyCertificate& certificate) {
  certificates_.emplace(certificate.block, certificate);
  release_attestations(certificate.block);
  context_.request_update();
}

void CustodyTracker::release_attestations(BlockKey key) {
  const auto entry = attestations_.extract(key);
  if (entry.empty()) return;
  for (const CustodyAttestation& attestation : entry.mapped()) --attestation_counts_[attestation.producer_index];
}

const CustodyCertificate* CustodyTracker::find_certificate(const BlockKey& key) const {
  const auto found = certificates_.find(key);
  return found == certificates_.end() ? nullptr : &found->second;
}

Height CustodyTracker::get_available_height() const {
  Height height = tree_.get_tip().height;
  while (height > tree_.get_final_height() && !certificates_.contains(tree_.get_key(height))) --height;
  return height;
}

std::vector<BlockKey> CustodyTracker::list_certified_blocks() const {
  std::vector<BlockKey> keys;
  keys.reserve(certificates_.size());
  for (const auto& [key, certificate] : certificates_) keys.push_back(key);
  std::ranges::reverse(keys);
  return keys;
}

bool CustodyTracker::can_live_holders_certify() const {
  std::vector<CustodyAttestation> signers;
  for (uint32_t index = 0; index < context_.peers.get_count(); ++index) {
    if (context_.peers.is_live(index)) signers.push_back({.producer_index = index});
  }
  return check_custody_policy(context_.chain->membership, signers).has_value();
}

}  // namespace proofledger
