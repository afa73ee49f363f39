#pragma once

#include <deque>
#include <functional>
#include <map>
#include <set>

#include "api/messages.hpp"
#include "chain/epoch_history.hpp"

namespace proofledger {

/// Whether the blocks of a finality proof are on the chain of the last head.
enum class Survival : uint8_t {
  confirmed,
  /// The certificate precedes a generation, and no header hash has decided yet.
  unconfirmed,
  /// That chain has another header hash at the height of the proof's last header.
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
  /// Also verifies that the block is current. From then on, a proof fails with "block_lost" for Survival::lost, and
  /// with "answer_unconfirmed" for Survival::unconfirmed. The verifier must have an EpochHistory.
  Status verify_head(const Hash& challenge, const HeadAnswer& answer);

  /// Verifies nothing. `proof` must have a header.
  Survival get_survival(const FinalityProof& proof) const;
  /// Returns true if the proof ends over header_range_size_max blocks below the lock of each generation that its
  /// certificate precedes. Only a restore that loses an earlier generation can lose such a block.
  bool is_far_below_locks(const FinalityProof& proof) const;
  /// Returns true if the certificate is from before the view floor of `generation`.
  bool precedes_generation(const FinalityProof& proof, const Generation& generation) const;
  /// Records that the chain of the last head has these consecutive headers.
  void confirm_headers(Height first_height, std::span<const Hash> header_hashes);
  /// Returns the hash that the chain of the last head is known to have at `height`.
  std::optional<Hash> find_confirmed_hash(Height height) const;
  Height get_head_height() const { return head_height_; }
  uint64_t get_signature_check_count() const { return signature_check_count_; }

 private:
  Status verify_cached_certificate(const QuorumCertificate& certificate);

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
  std::map<Height, Hash> confirmed_hashes_;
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
