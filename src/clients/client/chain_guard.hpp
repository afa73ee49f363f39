#pragma once

#include "client/producer_pool.hpp"
#include "client/receipt_verification.hpp"
#include "client/seen_chain.hpp"

namespace proofledger {

/// Detects that the chain no longer has a header which the client has verified. A restore of the cluster closes every
/// connection, so the pool uses a new connection only once its producer has shown the client's highest header.
class ChainGuard {
 public:
  ChainGuard(Runtime runtime, const ClientSettings& settings, const EpochHistory& epochs, ProducerPool& pool);

  /// Takes a verified proof from a confirmed connection.
  void record_finality(const FinalityProof& proof);
  void handle_connection(uint32_t producer_index);
  void handle_disconnection(uint32_t producer_index) { checks_.erase(producer_index); }
  /// Takes the answer to chain_check_request_id. Fails if it is invalid.
  Status handle_answer(uint32_t producer_index, const Answer& answer);
  void handle_tick();

  /// Once true, it stays so. The pool then uses every connection, and get_seen_chain() no longer changes.
  bool has_mismatch() const { return has_mismatch_; }
  const SeenChain& get_seen_chain() const { return seen_chain_; }

 private:
  struct Check {
    Height height = 0;
    TimePoint next_request_time;
    /// The producer's current state is below `height`, has another header there, or has a certificate of other epochs
    /// than the client's.
    bool lacks_header = false;
    /// Its last answer had another header. That counts if the next one is a current state.
    bool has_other_header = false;
    /// Since then, it has reported the header as pruned or lost.
    std::optional<TimePoint> unavailable_time;
    /// The last request is a RegistryQuery.
    bool awaits_registry = false;
  };

  void send_request(uint32_t producer_index, const Query& query);
  /// Decides about a producer that cannot show the header, and whose verified state above it has `registry`.
  void check_generations(uint32_t producer_index, const Registry& registry);
  void confirm_connection(uint32_t producer_index);
  void record_missing_header(Check& check);
  void declare_mismatch();

  Scheduler& scheduler_;
  const ClientSettings& settings_;
  ProducerPool& pool_;
  /// Not the client's, which would record the headers of an unconfirmed connection.
  FinalityVerifier verifier_;
  SeenChain seen_chain_;
  /// By producer index.
  std::map<uint32_t, Check> checks_;
  bool has_mismatch_ = false;
};

}  // namespace proofledger
