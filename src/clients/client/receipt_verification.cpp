#include "client/receipt_verification.hpp"

#include "base/hex.hpp"

namespace proofledger {
namespace {

constexpr size_t cached_certificate_count_max = 4096;
constexpr size_t confirmed_header_count_max = size_t{1} << 18;
constexpr HashDomain certificate_cache_domain("proofledger certificate cache");

}  // namespace

FinalityVerifier::FinalityVerifier(const ChainContext& chain)
    : verify_certificate_(std::bind_front(verify_quorum_certificate, std::cref(chain))),
      genesis_currencies_(chain.genesis.currencies) {}

FinalityVerifier::FinalityVerifier(const EpochHistory& epochs, std::function<void(const FinalityProof&)> on_verified)
    : epochs_(&epochs),
      verify_certificate_(std::bind_front(&EpochHistory::verify_certificate, &epochs)),
      on_verified_(std::move(on_verified)),
      genesis_currencies_(epochs.get_chain()->genesis.currencies) {}

Status FinalityVerifier::verify_registry(const RegistryAnswer& answer) {
  PROOFLEDGER_RETURN_IF_ERROR(verify_finality(answer.finality));
  return verify_registry_proof(answer.proof, {.currencies = genesis_currencies_},
                               answer.finality.headers.front().state_root);
}

Status FinalityVerifier::verify_head(const Hash& challenge, const HeadAnswer& answer) {
  const FinalityProof& finality = answer.registry.finality;
  PROOFLEDGER_RETURN_IF_ERROR(verify_finality_linkage(finality));
  const BlockHeader& header = finality.headers.front();
  const auto chain = find_chain_after(*epochs_, header);
  PROOFLEDGER_RETURN_IF_ERROR(chain);
  // This comes first, so that a replayed block does not count as one that the client has seen.
  PROOFLEDGER_RETURN_IF_ERROR(
      verify_read_certificate(**chain, challenge, answer.certificate, answer.ancestors, header));
  PROOFLEDGER_RETURN_IF_ERROR(verify_cached_certificate(finality.certificate));
  PROOFLEDGER_RETURN_IF_ERROR(
      verify_registry_proof(answer.registry.proof, {.currencies = genesis_currencies_}, header.state_root));
  head_height_ = header.height;
  if (generations_ != answer.registry.proof.registry.generations) confirmed_hashes_.clear();
  generations_ = answer.registry.proof.registry.generations;
  if (!generations_.empty()) {
    confirm_headers(header.height, std::array{hash_header(header)});
    const BlockReference& tip = finality.certificate.vote.justify_tip;
    confirm_headers(tip.height, {&tip.header_hash, 1});
  }
  if (on_verified_) on_verified_(finality);
  return {};
}

// Each epoch has its own views, so those that ended the earlier epochs count too.
bool FinalityVerifier::precedes_generation(const FinalityProof& proof, const Generation& generation) const {
  const Vote& vote = proof.certificate.vote;
  if (vote.rank.view >= generation.number) return false;
  return std::ranges::none_of(epochs_->read_handovers(0, SIZE_MAX), [&](const Handover& handover) {
    return handover.delta.epoch < vote.epoch && handover.finality.certificate.vote.rank.view >= generation.number;
  });
}

Survival FinalityVerifier::get_survival(const FinalityProof& proof) const {
  if (generations_.empty() || !precedes_generation(proof, generations_.back())) return Survival::confirmed;
  const BlockReference& tip = proof.certificate.vote.justify_tip;
  const std::optional<Hash> hash = find_confirmed_hash(tip.height);
  if (!hash) return Survival::unconfirmed;
  return *hash == tip.header_hash ? Survival::confirmed : Survival::lost;
}

bool FinalityVerifier::is_far_below_locks(const FinalityProof& proof) const {
  return std::ranges::all_of(generations_, [&](const Generation& generation) {
    return proof.headers.back().height + header_range_size_max < generation.lock_height ||
           !precedes_generation(proof, generation);
  });
}

void FinalityVerifier::confirm_headers(Height first_height, std::span<const Hash> header_hashes) {
  if (confirmed_hashes_.size() > confirmed_header_count_max) confirmed_hashes_.clear();
  for (const Hash& hash : header_hashes) confirmed_hashes_[first_height++] = hash;
}

std::optional<Hash> FinalityVerifier::find_confirmed_hash(Height height) const {
  const auto entry = confirmed_hashes_.find(height);
  return entry == confirmed_hashes_.end() ? std::nullopt : std::optional(entry->second);
}

Status FinalityVerifier::verify_finality(const FinalityProof& proof) {
  PROOFLEDGER_RETURN_IF_ERROR(verify_finality_linkage(proof));
  PROOFLEDGER_RETURN_IF_ERROR(verify_cached_certificate(proof.certificate));
  const Height height = proof.headers.back().height;
  const Survival survival = get_survival(proof);
  if (survival == Survival::lost) return make_error("block_lost", "the chain has another header at height {}", height);
  if (survival == Survival::unconfirmed) {
    return make_error("answer_unconfirmed",
                      "block {} precedes a generation, and neither a second producer nor the "
                      "later headers show that it has survived",
                      height);
  }
  if (on_verified_) on_verified_(proof);
  return {};
}

Status FinalityVerifier::verify_cached_certificate(const QuorumCertificate& certificate) {
  // The key covers the signature too, so that every accepted proof also verifies without this cache.
  const Hash key = hash_values(certificate_cache_domain, certificate);
  if (verified_certificates_.contains(key)) return {};

  ++signature_check_count_;
  PROOFLEDGER_RETURN_IF_ERROR(verify_certificate_(certificate));
  verified_certificates_.insert(key);
  eviction_order_.push_back(key);
  if (eviction_order_.size() > cached_certificate_count_max) {
    verified_certificates_.erase(eviction_order_.front());
    eviction_order_.pop_front();
  }
  return {};
}

Status FinalityVerifier::verify_outcomes(const OutcomeProof& proof) {
  PROOFLEDGER_RETURN_IF_ERROR(verify_finality(proof.finality));
  return verify_outcome_inclusion(proof);
}

Status FinalityVerifier::verify_receipt(const Receipt& receipt) {
  if (receipt.proof.records.size() != 1) {
    return make_error("receipt_record_count", "receipt has {} outcome records, expected 1",
                      receipt.proof.records.size());
  }
  const OutcomeRecord& record = receipt.proof.records.front();
  const Hash transaction_hash = hash_transaction(receipt.transaction);
  if (transaction_hash != record.transaction_hash) {
    return make_error("receipt_transaction_mismatch", "transaction has the hash {}, but the outcome record names {}",
                      format_hex(transaction_hash), format_hex(record.transaction_hash));
  }
  PROOFLEDGER_RETURN_IF_ERROR(verify_record_fields(record, receipt.transaction));
  return verify_outcomes(receipt.proof);
}

Status verify_record_fields(const OutcomeRecord& record, const Transaction& transaction) {
  const Nonce last_nonce = get_last_nonce(transaction);
  if (record.sender == transaction.sender && record.first_nonce == transaction.nonce &&
      record.last_nonce == last_nonce) {
    return {};
  }
  return make_error("receipt_nonce_mismatch",
                    "transaction has sender {} and nonces {} to {}, but the outcome record has sender {} and nonces {} "
                    "to {}",
                    transaction.sender, transaction.nonce, last_nonce, record.sender, record.first_nonce,
                    record.last_nonce);
}

Status verify_receipt(const ChainContext& chain, const Receipt& receipt) {
  return FinalityVerifier(chain).verify_receipt(receipt);
}

std::vector<Handover> list_receipt_handovers(const EpochSource& epochs, const Receipt& receipt) {
  std::vector<Handover> handovers = epochs.read_handovers(0, SIZE_MAX);
  handovers.resize(std::min<size_t>(handovers.size(), receipt.proof.finality.certificate.vote.epoch));
  return handovers;
}

}  // namespace proofledger
