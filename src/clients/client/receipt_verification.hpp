#pragma once

#include <deque>
#include <functional>
#include <set>

#include "api/messages.hpp"
#include "chain/epoch_history.hpp"

namespace proofledger {

/// What the generations of the last head say about the blocks of a finality proof.
enum class Survival : uint8_t {
  confirmed,
  /// A generation has voided the certificate, and gave the surviving blocks no new ones.
  unconfirmed,
  lost,
};

/// Verifies finality proofs, and the signature of each distinct certificate only once. Not thread-safe.
class FinalityVerifier {
 public:
  // The argument must outlive the verifier.
  /// Accepts the certificates of one epoch.
  explicit FinalityVerifier(const ChainContext& chain);
  /// Passes each verified proof to `on_verified`.
  explicit FinalityVerifier(const EpochHistory& epochs, std::function<void(const FinalityProof&)> on_verified = {});

  Status verify_finality(const FinalityProof& proof);
  /// Verifies inclusion and finality.
  Status verify_outcomes(const OutcomeProof& proof);
  /// See the free function verify_receipt().
  Status verify_receipt(const Receipt& receipt);
  Status verify_registry(const RegistryAnswer& answer);
  /// Also verifies that the block is current. From then on, a proof fails with "block_lost" if that block's generations
  /// show it to be lost, and with "answer_unconfirmed" if they leave that open. The verifier must have an EpochHistory.
  Status verify_head(const Hash& challenge, const HeadAnswer& answer);

  /// Verifies nothing. `proof` must have a header.
  Survival get_survival(const FinalityProof& proof) const;
  /// Records that the chain of the last head has these headers.
  void confirm_headers(std::span<const Hash> header_hashes);
  bool is_header_confirmed(const Hash& header_hash) const { return confirmed_hashes_.contains(header_hash); }
  Height get_head_height() const { return head_height_; }
  uint64_t get_signature_check_count() const { return signature_check_count_; }

 private:
  Status verify_cached_certificate(const QuorumCertificate& certificate);
  /// Returns true if the certificate precedes `generation`, and finalizes a block above its lock.
  bool is_certificate_void(const FinalityProof& proof, const Generation& generation) const;

  const EpochSource* epochs_ = nullptr;
  std::function<Status(const QuorumCertificate&)> verify_certificate_;
  std::function<void(const FinalityProof&)> on_verified_;
  std::vector<Currency> genesis_currencies_;
  std::set<Hash> verified_certificates_;
  std::deque<Hash> eviction_order_;
  uint64_t signature_check_count_ = 0;
  // Of the last verify_head().
  Height head_height_ = 0;
  std::vector<Generation> generations_;
  std::set<Hash> confirmed_hashes_;
};

/// Checks that `record` names the sender and exactly the nonces of `transaction`. It does not compare the hash.
Status verify_record_fields(const OutcomeRecord& record, const Transaction& transaction);

/// Checks, without any network access, that the receipt has one record, that this record belongs to its transaction
/// and is in the outcome tree of a block, and that validators with over two-thirds of the stake finalized that block.
/// The certificate must be of the epoch of `chain`.
Status verify_receipt(const ChainContext& chain, const Receipt& receipt);

/// Returns the hand-overs that lead from the genesis to the epoch of the verified `receipt`.
std::vector<Handover> list_receipt_handovers(const EpochSource& epochs, const Receipt& receipt);

}  // namespace proofledger
