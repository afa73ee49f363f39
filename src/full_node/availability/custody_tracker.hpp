#pragma once

#include <set>

#include <map>

#include "availability/peer_table.hpp"
#include "ordering/block_tree.hpp"

namespace proofledger {

/// Attests the durable blocks of the chain, and collects all holders' attestations into custody certificates.
///
/// It keeps one chain of attestations for each holder, so abandoned forks use up nothing. See
/// journal/decisions/ordering/custody.md.
class CustodyTracker {
 public:
  CustodyTracker(const HolderContext& context, const BlockTree& tree);

  /// Allows attestations. A restarted holder signs none until a certificate covers its challenge.
  void start_attesting() { is_attesting_ = true; }
  /// Limits later attestations to the blocks of the chain up to `height`.
  void set_attested_height_max(Height height) { attested_height_max_ = height; }
  /// Attests the chain again if `generation` has changed. Only attestations that name it count from then on.
  void set_generation(uint64_t generation) { set_holder_generation(context_.self_index, generation); }
  /// Forgets all attestations, because they bind their epoch.
  void start_epoch();
  void update();

  /// Call it for each new link: the holder may have restarted without its data, and resends what it still has.
  void forget_attestations(uint32_t peer_index) { attested_chains_[peer_index].clear(); }
  // The sender of the next two must be in this epoch.
  Status handle_attestations(uint32_t sender_index, const AttestationList& list);
  /// Adopts a certificate that another holder formed.
  Status handle_certificate(const CustodyCertificate& certificate);
  /// Sends this holder's attestations for the unfinalized blocks of its chain again.
  void resend_attestations(uint32_t peer_index) const;

  /// Returns a certificate from the attestations that live holders have sent over their current links. A leader
  /// proposes no other kind. `signer_count_min` applies in addition to the policy.
  std::optional<CustodyCertificate> assemble_live_certificate(const BlockKey& key, size_t signer_count_min = 0) const;
  /// Returns a certificate that the block once had. Its signers may have lost the data since.
  const CustodyCertificate* find_certificate(const BlockKey& key) const;
  /// Returns the height of the highest block of the chain that is certified or final.
  Height get_available_height() const;
  /// Returns the height of the highest block that this process has attested, and that may end an epoch. A block of
  /// any fork counts until a conflicting one is final.
  Height get_change_height() const;
  /// Returns the certified blocks of all forks, by descending height.
  std::vector<BlockKey> list_certified_blocks() const;
  /// Returns true if the live holders are enough to form a certificate.
  bool can_live_holders_certify() const;
  /// Counts only the live holders whose execution lets them store the block after get_available_height().
  bool can_certify_next_block() const;
  /// Returns the attestations of `key` in this holder's generation, verified or not, by ascending producer_index.
  std::vector<CustodyAttestation> list_attestations(const BlockKey& key) const;

 private:
  struct AttestedBlock {
    Hash ordering_id;
    Signature signature;
    /// Empty until a certificate needs the signature, so that attestations of invented blocks cost no verification.
    mutable std::optional<bool> is_signature_valid;
  };
  using AttestedChain = std::map<Height, AttestedBlock>;

  /// Returns the height above which blocks need attestations of this epoch.
  Height get_settled_height() const { return std::max(tree_.get_final_height(), context_.chain->base_header.height); }
  uint64_t get_generation() const { return generations_[context_.self_index]; }
  void set_holder_generation(uint32_t holder_index, uint64_t generation);
  const AttestedBlock* find_attestation(uint32_t holder_index, const BlockKey& key) const;
  /// The attestations have no signatures.
  std::vector<CustodyAttestation> list_live_signers() const;
  bool satisfies_policy(std::span<const CustodyAttestation> attestations) const;
  /// Returns a certificate without a redundant signer, from the valid ones among `attestations`.
  std::optional<CustodyCertificate> assemble_certificate(const BlockKey& key,
                                                         std::vector<CustodyAttestation> attestations,
                                                         size_t signer_count_min = 0) const;
  void add_certificate(const CustodyCertificate& certificate);
  void attest_durable_blocks();
  void settle_change_blocks();
  const AttestedBlock& add_attestation(uint32_t holder_index, const AttestationList::Entry& entry);

  const HolderContext& context_;
  const BlockTree& tree_;
  Height attested_height_max_ = UINT64_MAX;
  /// The attested blocks that may end an epoch: the highest height that finality has passed, and the blocks above it.
  Height passed_change_height_ = 0;
  std::set<BlockKey> change_blocks_;
  bool is_attesting_ = false;
  /// For each holder, this one included, the unfinalized blocks of the chain that it attested last.
  std::vector<AttestedChain> attested_chains_;
  /// For each holder, the generation that those attestations name.
  std::vector<uint64_t> generations_;
  std::map<BlockKey, CustodyCertificate> certificates_;
};

}  // namespace proofledger
