#include "availability/custody_tracker.hpp"

#include <algorithm>

namespace proofledger {
namespace {

/// Twice the most unfinalized blocks on the chain of an honest holder.
constexpr size_t block_count_max = 4 * tail_block_count_max;

}  // namespace

CustodyTracker::CustodyTracker(const HolderContext& context, const BlockTree& tree)
    : context_(context), tree_(tree), attested_chains_(producer_count_max), generations_(producer_count_max) {}

void CustodyTracker::set_holder_generation(uint32_t holder_index, uint64_t generation) {
  if (std::exchange(generations_[holder_index], generation) != generation) attested_chains_[holder_index].clear();
}

void CustodyTracker::start_epoch() {
  for (AttestedChain& chain : attested_chains_) chain.clear();
  certificates_.clear();
  // A change above the epoch's last block was on a dropped fork.
  passed_change_height_ = std::min(get_change_height(), context_.chain->base_header.height);
  change_blocks_.clear();
}

Height CustodyTracker::get_change_height() const {
  return std::max(passed_change_height_, change_blocks_.empty() ? 0 : change_blocks_.rbegin()->height);
}

void CustodyTracker::settle_change_blocks() {
  while (!change_blocks_.empty() && change_blocks_.begin()->height <= tree_.get_final_height()) {
    passed_change_height_ =
        std::max(passed_change_height_, change_blocks_.extract(change_blocks_.begin()).value().height);
  }
  while (!change_blocks_.empty() && tree_.find_linkage(*change_blocks_.rbegin()).state == Linkage::State::rejected) {
    change_blocks_.erase(std::prev(change_blocks_.end()));
  }
}

void CustodyTracker::update() {
  const Height final_height = tree_.get_final_height();
  certificates_.erase(certificates_.begin(), certificates_.lower_bound({.height = final_height + 1}));
  for (AttestedChain& chain : std::span(attested_chains_).first(context_.peers.get_count())) {
    chain.erase(chain.begin(), chain.upper_bound(final_height));
  }
  settle_change_blocks();
  if (is_attesting_) attest_durable_blocks();
}

void CustodyTracker::attest_durable_blocks() {
  // Blocks are attested in ascending order, so all ancestors of an attested block are attested too.
  Height height = tree_.get_durable_height();
  while (height > get_settled_height() && find_attestation(context_.self_index, tree_.get_key(height)) == nullptr) {
    --height;
  }
  AttestationList list{.generation = get_generation()};
  while (++height <= std::min(tree_.get_durable_height(), attested_height_max_)) {
    const BlockKey& key = tree_.get_key(height);
    const OrderedBlockPtr& data = tree_.find_entry(key)->data;
    if (!data || (data->governance_change_count != 0 &&
                  std::ranges::any_of(data->block->transactions, find_membership_change))) {
      change_blocks_.insert(key);
    }
    list.entries.push_back({key, context_.key.sign(hash_custody_claim(*context_.chain, key, list.generation).bytes)});
    add_attestation(context_.self_index, list.entries.back());
  }
  if (!list.entries.empty())
    context_.peers.broadcast(Channel::ordering, encode_shared<OrderingMessage>(std::move(list)));
}

void CustodyTracker::resend_attestations(uint32_t peer_index) const {
  AttestationList list{.generation = get_generation()};
  for (const auto& [height, block] : attested_chains_[context_.self_index]) {
    list.entries.push_back({{height, block.ordering_id}, block.signature});
  }
  if (!list.entries.empty())
    context_.peers.send(peer_index, Channel::ordering, encode_shared<OrderingMessage>(std::move(list)));
}

Status CustodyTracker::handle_attestations(uint32_t sender_index, const AttestationList& list) {
  if (list.entries.size() > block_count_max) {
    return make_error("attestation_list_too_long", "list has {} attestations, expected at most {}", list.entries.size(),
                      block_count_max);
  }
  set_holder_generation(sender_index, list.generation);
  if (!list.entries.empty()) context_.peers.raise_durable_height(sender_index, list.entries.back().block.height);
  for (const AttestationList::Entry& entry : list.entries) {
    if (entry.block.height <= tree_.get_final_height()) continue;
    if (!add_attestation(sender_index, entry).is_signature_valid.value_or(true)) {
      return verify_custody_attestation(*context_.chain, entry.block, list.generation, {sender_index, entry.signature});
    }
  }
  return {};
}

Status CustodyTracker::handle_certificate(const CustodyCertificate& certificate) {
  if (certificate.block.height <= tree_.get_final_height() || certificates_.contains(certificate.block)) return {};
  PROOFLEDGER_RETURN_IF_ERROR(verify_custody_certificate(*context_.chain, certificate));
  add_certificate(certificate);
  return {};
}

const CustodyTracker::AttestedBlock* CustodyTracker::find_attestation(uint32_t holder_index,
                                                                      const BlockKey& key) const {
  const AttestedChain& chain = attested_chains_[holder_index];
  const auto found = chain.find(key.height);
  return found != chain.end() && found->second.ordering_id == key.ordering_id ? &found->second : nullptr;
}

const CustodyTracker::AttestedBlock& CustodyTracker::add_attestation(uint32_t holder_index,
                                                                     const AttestationList::Entry& entry) {
  const BlockKey& key = entry.block;
  if (const AttestedBlock* known = find_attestation(holder_index, key)) return *known;
  AttestedChain& chain = attested_chains_[holder_index];
  chain.erase(chain.lower_bound(key.height), chain.end());
  if (chain.size() == block_count_max) chain.erase(chain.begin());
  AttestedBlock& block = chain[key.height] = {key.ordering_id, entry.signature};
  if (holder_index == context_.self_index) block.is_signature_valid = true;
  if (!certificates_.contains(key)) {
    if (const auto certificate = assemble_certificate(key, list_attestations(key))) add_certificate(*certificate);
  }
  return block;
}

bool CustodyTracker::satisfies_policy(std::span<const CustodyAttestation> attestations) const {
  return check_custody_policy(context_.chain->membership, attestations).has_value();
}

std::vector<CustodyAttestation> CustodyTracker::list_attestations(const BlockKey& key) const {
  std::vector<CustodyAttestation> attestations;
  for (uint32_t index = 0; index < context_.peers.get_count(); ++index) {
    if (generations_[index] != get_generation()) continue;
    if (const AttestedBlock* block = find_attestation(index, key)) attestations.push_back({index, block->signature});
  }
  return attestations;
}

std::optional<CustodyCertificate> CustodyTracker::assemble_certificate(const BlockKey& key,
                                                                       std::vector<CustodyAttestation> attestations,
                                                                       size_t signer_count_min) const {
  const auto is_sufficient = [&](std::span<const CustodyAttestation> signers) {
    return signers.size() >= signer_count_min && satisfies_policy(signers);
  };
  while (is_sufficient(attestations)) {
    // Every validator verifies every signature of the certificate.
    CustodyCertificate certificate{key, attestations, get_generation()};
    for (auto offset = std::ssize(attestations); offset-- > 0;) {
      std::vector<CustodyAttestation> others = certificate.attestations;
      others.erase(others.begin() + offset);
      if (is_sufficient(others)) certificate.attestations = std::move(others);
    }
    const auto invalid = std::ranges::find_if(certificate.attestations, [&](const CustodyAttestation& attestation) {
      std::optional<bool>& is_valid = attested_chains_[attestation.producer_index].at(key.height).is_signature_valid;
      if (!is_valid)
        is_valid = verify_custody_attestation(*context_.chain, key, get_generation(), attestation).has_value();
      return !*is_valid;
    });
    if (invalid == certificate.attestations.end()) return certificate;
    attestations.erase(std::ranges::find(attestations, invalid->producer_index, &CustodyAttestation::producer_index));
  }
  return std::nullopt;
}

std::optional<CustodyCertificate> CustodyTracker::assemble_live_certificate(const BlockKey& key,
                                                                            size_t signer_count_min) const {
  std::vector<CustodyAttestation> attestations = list_attestations(key);
  std::erase_if(attestations, [&](const auto& signer) { return !context_.peers.is_live(signer.producer_index); });
  return assemble_certificate(key, std::move(attestations), signer_count_min);
}

void CustodyTracker::add_certificate(const CustodyCertificate& certificate) {
  if (certificates_.size() >= block_count_max) {
    std::erase_if(certificates_, [&](const auto& entry) { return !tree_.is_on_chain(entry.first); });
  }
  certificates_.emplace(certificate.block, certificate);
  context_.request_update();
}

const CustodyCertificate* CustodyTracker::find_certificate(const BlockKey& key) const {
  const auto found = certificates_.find(key);
  return found == certificates_.end() ? nullptr : &found->second;
}

Height CustodyTracker::get_available_height() const {
  // Searching the certificates instead of the chain makes a long tail without custody cost nothing.
  const auto end = certificates_.lower_bound({.height = tree_.get_tip().height + 1});
  for (auto entry = std::make_reverse_iterator(end); entry != certificates_.rend(); ++entry) {
    if (entry->first.height <= tree_.get_final_height()) break;
    if (tree_.is_on_chain(entry->first)) return entry->first.height;
  }
  return tree_.get_final_height();
}

std::vector<BlockKey> CustodyTracker::list_certified_blocks() const {
  std::vector<BlockKey> keys;
  keys.reserve(certificates_.size());
  for (const auto& [key, certificate] : certificates_) keys.push_back(key);
  std::ranges::reverse(keys);
  return keys;
}

std::vector<CustodyAttestation> CustodyTracker::list_live_signers() const {
  std::vector<CustodyAttestation> signers;
  for (uint32_t index = 0; index < context_.peers.get_count(); ++index) {
    if (context_.peers.is_live(index)) signers.push_back({.producer_index = index});
  }
  return signers;
}

bool CustodyTracker::can_live_holders_certify() const {
  return satisfies_policy(list_live_signers());
}

bool CustodyTracker::can_certify_next_block() const {
  const Height available_height = get_available_height();
  std::vector<CustodyAttestation> signers = list_live_signers();
  std::erase_if(signers, [&](const CustodyAttestation& signer) {
    return context_.peers.get_status(signer.producer_index).executed_height + download_window <= available_height;
  });
  return satisfies_policy(signers);
}

}  // namespace proofledger
