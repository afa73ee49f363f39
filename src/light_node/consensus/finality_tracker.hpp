#pragma once

#include <functional>

#include "consensus/consensus_context.hpp"
#include "consensus/header_tree.hpp"

namespace proofledger {

/// Appends what finality certificates finalize to the HeaderStore, fetches missing headers from the upstreams with
/// failover, and serves headers to others. It appends nothing that conflicts with a final header.
class FinalityTracker {
 public:
  /// `on_finalized` receives each proof after the store has it. `try_discard_chain` is called at a conflict. If it
  /// returns true, the tracker appends nothing further.
  FinalityTracker(ConsensusContext& context, HeaderStore& store, HeaderTree& headers,
                  std::function<void(const FinalityProof&)> on_finalized, std::function<bool()> try_discard_chain);

  /// Returns false if `final_block`, which a verified certificate commits, conflicts with a final header. The
  /// certificate is then of a lost chain or a copy of the cluster, unless this node's chain is; it discards that if it
  /// may.
  bool check_no_conflict(const HeaderTree::Key& final_block);
  /// `certificate` must be verified and finalizing.
  void add_certificate(const QuorumCertificate& certificate);
  /// `proof` must be verified.
  void add_proof(const FinalityProof& proof);
  /// Returns true if `proof` is from the peer that was asked, and continues the final header or skips to a later
  /// segment.
  bool is_expected(NodeId sender, const FinalityProof& proof) const;
  /// Fetches the header of `key`, unless a fetch is running. The caller repeats the call until it has the header.
  void fetch_header(const HeaderTree::Key& key);
  /// Finalizes or fetches, if either is possible now. Call it periodically and when headers were added.
  void advance();

  Status handle_response(NodeId sender, const HeaderResponse& response);
  void serve_headers(NodeId peer, const HeaderRequest& request);
  /// If `skips_damage` is true, a request that needs a damaged record gets a proof that begins a later segment.
  void serve_finality(NodeId peer, const FinalityRequest& request, bool skips_damage);

  /// Returns the highest height that is known to be final, whether or not its header is here yet.
  Height get_target_height() const;
  HeaderTree::Key get_target_key() const;

 private:
  struct Fetch {
    NodeId peer;
    TimePoint deadline;
    /// Nothing for a FinalityRequest.
    std::optional<HeaderTree::Key> key;
  };

  bool can_append(const FinalityProof& proof) const;
  /// Returns the first height to fetch: the next one, or the start of a recent segment if the node is far behind.
  Height find_fetch_height() const;
  /// Returns true for a validator that prunes its old headers, and those before a skip.
  bool has_header_retention() const;
  void prune_old_headers(Height last_height);
  void append_proof(FinalityProof proof);
  void start_fetch(const HeaderTree::Key& key, bool prefers_proof);
  void serve_from_store(NodeId peer, std::function<ConsensusMessage()> read_response);

  ConsensusContext& context_;
  HeaderStore& store_;
  HeaderTree& headers_;
  std::function<void(const FinalityProof&)> on_finalized_;
  std::function<bool()> try_discard_chain_;
  JobQueue& append_queue_;
  JobQueue& read_queue_;
  /// The finality certificate of the highest height.
  std::optional<QuorumCertificate> target_;
  bool is_appending_ = false;
  bool is_chain_discarded_ = false;
  TimePoint next_conflict_log_time_ = TimePoint::min();
  Height synced_height_;
  /// The height of the last prune_through() that was queued.
  Height pruned_height_ = 0;
  uint64_t unsynced_transaction_count_ = 0;
  std::optional<Fetch> fetch_;
  /// Consecutive fetches without a useful reply.
  uint64_t failure_count_ = 0;
  uint64_t peer_offset_;
  /// Peers whose request is being read; one each.
  std::set<NodeId> served_peers_;
};

}  // namespace proofledger
