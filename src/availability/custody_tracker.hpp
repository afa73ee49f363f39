#pragma once

#include <map>

#include "availability/peer_table.hpp"
#include "ordering/block_tree.hpp"

namespace proofledger {

/// Attests the durable blocks of the chain, and collects all holders' attestations into custody certificates.
class CustodyTracker {
 public:
  CustodyTracker(const HolderContext& context, const BlockTree& tree);

  /// Allows attestations. A restarted holder signs none until a certificate covers its challenge.
  void start_attesting() { is_attesting_ = true; }
  /// Limits later attestations to the blocks of the chain up to `height`.
  void set_attested_height_max(Height height) { attested_height_max_ = height; }
  /// Forgets all attestations, because they bind their epoch.
  void start_epoch();
  void update();

  // The sender of the next two must be in this epoch.
  Status handle_attestations(uint32_t sender_index, const AttestationList& list);
  /// Adopts a certificate that another holder formed.
  Status handle_certificate(const CustodyCertificate& certificate);
  /// Sends all of this holder's attestations for unfinalized blocks again.
  void resend_attestations(uint32_t peer_index) const;

  const CustodyCertificate* find_certificate(const BlockKey& key) const;
  /// Returns the height of the highest block of the chain that is certified or final.
  Height get_available_height() const;
  /// Returns the certified blocks of all forks, by descending height.
  std::vector<BlockKey> list_certified_blocks() const;
  /// Returns true if the live holders are enough to form a certificate.
  bool can_live_holders_certify() const;

 private:
  /// Returns the height above which blocks need attestations of this epoch.
  Height get_settled_height() const { return std::max(tree_.get_final_height(), context_.chain->base_header.height); }
  bool has_attestation(const BlockKey& key, uint32_t producer_index) const;
  void add_certificate(const CustodyCertificate& certificate);
  void release_attestations(BlockKey key);
  void attest_durable_blocks();
  void add_attestation(const BlockKey& key, const CustodyAttestation& attestation);

  const HolderContext& context_;
  const BlockTree& tree_;
  Height attested_height_max_ = UINT64_MAX;
  bool is_attesting_ = false;
  std::map<BlockKey, Signature> own_signatures_;
  /// Verified attestations of the blocks that have no certificate yet, sorted by producer index.
  std::map<BlockKey, std::vector<CustodyAttestation>> attestations_;
  /// For each holder, the number of its entries in attestations_.
  std::vector<size_t> attestation_counts_;
  std::map<BlockKey, CustodyCertificate> certificates_;
};

}  // namespace proofledger
