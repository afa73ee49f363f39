#pragma once

#include "availability/source_selector.hpp"
#include "chain/epoch_source.hpp"
#include "replication/holder_chains.hpp"

namespace proofledger {

/// Extends and repairs a replica's header store. It stores a header only with a valid finality certificate, and after
/// HolderChains has confirmed its release.
class HeaderFollower {
 public:
  struct Dependencies {
    const HolderContext& context;
    const EpochSource& epochs;
    HeaderStore& store;
    HolderChains& chains;
    /// Gets each appended proof, once it is readable from the store.
    std::function<void(const FinalityProof&)> on_appended;
  };

  explicit HeaderFollower(Dependencies dependencies);

  void update();
  void handle_response(uint32_t sender_index, ProofResponse response);
  /// Returns the last durable height. The other files of the replica must not get ahead of it, or a power loss would
  /// leave it with blocks that it cannot compare with the holders' chain.
  Height get_synced_height() const { return synced_height_; }
  /// Returns true if the holders have lost the last stored header and the next, so no hash can link the two chains.
  bool is_chain_unlinkable() const;
  uint64_t get_rejected_count() const { return rejected_count_; }

 private:
  struct Fetch {
    /// 0 if nothing is fetched.
    Height first_height = 0;
    SourceSelector::Attempts attempts;
    TimePoint retry_time = TimePoint::min();
    /// By sender. They are not verified yet.
    std::map<uint32_t, FinalityProof> proofs;
    /// The senders of invalid proofs since the last request. Their further ones would keep the others unverified.
    std::set<uint32_t> rejected_senders;
    bool is_storing = false;
  };

  /// Returns the start of the newest segment, if no holder delivers the next header.
  std::optional<Height> find_skip_height();
  /// Restarts `fetch` unless it is for `first_height`.
  void update_fetch(Fetch& fetch, Height first_height);
  void request_proof(Fetch& fetch);
  void store_proof(Fetch& fetch, uint32_t sender_index);
  /// Blocking.
  Status verify_and_store(const FinalityProof& proof, bool is_repair, bool is_skip);
  void start_sync();

  const Dependencies dependencies_;
  const HolderContext& context_ = dependencies_.context;
  HeaderStore& store_ = dependencies_.store;
  JobQueue& store_queue_;
  JobQueue& sync_queue_;
  SourceSelector sources_{context_};
  Fetch extension_;
  /// Extends the store past a header that no holder has. The repair then fetches the others that it has skipped.
  Fetch skip_;
  Fetch repair_;
  /// Of the last certificate. Used only by jobs of store_queue_.
  std::shared_ptr<const ChainContext> verifying_chain_;
  Height appended_height_ = store_.get_last_header().height;
  Height synced_height_ = appended_height_;
  /// Since when the next header has been overdue, and the holders have named no hash for the last header.
  std::optional<TimePoint> unnamed_time_;
  bool is_syncing_ = false;
  uint64_t rejected_count_ = 0;
};

}  // namespace proofledger
