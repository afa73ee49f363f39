#pragma once

#include <map>

#include "availability/fair_job_queue.hpp"
#include "availability/peer_table.hpp"
#include "ledger/block.hpp"
#include "proving/messages.hpp"

namespace proofledger {

/// Returns the range that a proof of all of `block` covers.
inline ProofRange get_full_range(const Block& block) {
  return {0, std::max(block.descriptor.transaction_count, 1U)};
}

/// The finished proofs within single unfinalized blocks, replicated among all producers.
///
/// A prover proves any range from any state, so a verified proof from another producer may still not fit this chain.
/// Such a proof is found by comparing its checkpoints with true ones; it is then dropped and its sender is banned.
class ProofPool {
 public:
  ProofPool(const HolderContext& context, const ProofVerifier& verifier);

  /// Drops all proofs. Only those of the current epoch are accepted.
  void start_epoch();
  /// Adds a proof that this producer made from true checkpoints, and sends it to all producers.
  void publish_proof(Proof proof, const ProverReport& report = {});
  /// Verifies in the background, then adds the proof.
  Status handle_announcement(uint32_t sender_index, Proof proof);
  /// Sends every proof that is known to fit this producer's chain.
  void resend_to(uint32_t peer_index) const;
  /// Sends proofs that cover `range`, apart from those that came from that peer. Returns false if there are none.
  bool resend_range(uint32_t peer_index, const Block& block, const ProofRange& range) const;
  /// Drops the proofs of the blocks up to `height`, and accepts no more of them.
  void prune_through(Height height);
  /// Drops the proofs of unexecuted blocks from each source whose quota is full. A faulty leader can have an honest
  /// producer prove forks that finality does not reach.
  void evict_fork_proofs(const std::function<bool(const BlockKey&)>& is_executed);

  struct Piece {
    ProofRange range;
    const Proof* proof = nullptr;
    uint32_t source_index = 0;
  };
  /// Returns select_disjoint_pieces() of the proofs of `block`. They are valid until the pool changes.
  std::vector<Piece> select_pieces(const Block& block) const { return select_pieces(block, get_full_range(block)); }
  bool has_proofs(const Block& block) const { return !get_entries(block).empty(); }
  /// Returns true if the block's proof is confirmed, or if adjacent proofs cover exactly `range`.
  bool is_range_proven(const Block& block, const ProofRange& range) const;
  /// Returns true if the producer `source_index` was the first to deliver all proofs that cover exactly `range`.
  bool has_proof_from(uint32_t source_index, const Block& block, const ProofRange& range) const;

  /// Drops the proofs of `block` that begin or end at the position of the true `checkpoint` but disagree with it.
  void remove_contradicting_proofs(const BlockKey& block, const Checkpoint& checkpoint);
  /// Returns the proof of all of `block` from the true `parent`, if any, and drops the block's other proofs.
  const Proof* confirm_block_proof(const Block& block, const BlockHeader& parent);

  /// Returns the number of proofs that were ever added.
  uint64_t get_added_count() const { return added_count_; }
  bool is_banned(uint32_t producer_index) const { return sources_[producer_index].is_banned; }

 private:
  struct Entry {
    Proof proof;
    uint32_t source_index = 0;
    bool is_confirmed = false;
  };
  struct Source {
    /// Proofs that are being verified or stored, apart from confirmed ones, which the length of the tail bounds.
    size_t proof_count = 0;
    bool is_banned = false;
  };

  bool is_needed(const Statement& statement) const;
  /// A receiver bans the sender of a proof that does not fit the chain.
  bool fits_chain(const Entry& entry) const { return entry.is_confirmed || entry.source_index == context_.self_index; }
  /// Considers only the proofs within `range`, and only those of `source_indexes` unless that is empty.
  std::vector<Piece> select_pieces(const Block& block, const ProofRange& range,
                                   std::initializer_list<uint32_t> source_indexes = {}) const;
  void send_proof(uint32_t peer_index, const Proof& proof) const;
  void add_proof(uint32_t source_index, Proof proof);
  std::span<const Entry> get_entries(const Block& block) const;
  void ban_source(uint32_t producer_index, std::string_view reason);
  void remove_entries(std::vector<Entry>& entries, const std::function<bool(const Entry&)>& is_removed);

  const HolderContext& context_;
  const ProofVerifier& verifier_;
  FairJobQueue verify_queue_;
  size_t proof_count_max_per_source_;
  std::map<BlockKey, std::vector<Entry>> entries_;
  std::vector<Source> sources_;
  Height pruned_height_ = 0;
  uint64_t added_count_ = 0;
};

}  // namespace proofledger
