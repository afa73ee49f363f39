#pragma once

#include "ingress/confirmation_queue.hpp"
#include "ingress/receipt_delivery.hpp"
#include "ingress/verified_hash_cache.hpp"

namespace proofledger {

/// Takes submitted transactions through the capacity checks, the signature check and the state check into the lane.
class Admission {
 public:
  Admission(const ClientService::Dependencies& dependencies, ClientSessions& sessions, ReceiptDelivery& delivery);

  void admit_transactions(NodeId client, const SubmitRequest& request);
  /// Returns how many more new transactions of `client` may enter verification.
  size_t get_available_count(NodeId client) const;
  void handle_final_block(const CommittedBlock& committed);
  void add_status(NodeStatus& status) const;

 private:
  struct Candidate {
    Transaction transaction;
    Hash hash;
    bool reports_pending = false;
    /// The host has confirmed its state since the transaction arrived.
    bool is_state_confirmed = false;
    TimePoint arrival_time;
  };
  struct VerifiedBatch {
    std::vector<Candidate> candidates;
    /// For each candidate, the result of the checks that need no state.
    std::vector<std::optional<RefusalReason>> refusal_reasons;
  };

  void enqueue_transactions(NodeId client, const SubmitRequest& request, bool is_state_confirmed);
  /// If the refusal depends on a current state, confirms the state first and checks the candidate again.
  void refuse_skipped_candidate(NodeId client, const Candidate& candidate, SkipReason skip_reason);
  void verify_batch(FairQueue<Candidate>& queue, NodeId client, std::vector<Candidate> candidates);
  /// Appends at most `lane_capacity` transactions.
  void order_batch(NodeId client, const VerifiedBatch& batch, size_t lane_capacity);

  ClientService::Dependencies dependencies_;
  ClientSessions& sessions_;
  ReceiptDelivery& delivery_;
  JobQueue& job_queue_;
  FairQueue<Candidate> queue_;
  /// Transactions with a used nonce that are not in verified_hashes_. They take no capacity from new ones.
  FairQueue<Candidate> duplicate_queue_;
  ConfirmationQueue confirmations_;
  VerifiedHashCache verified_hashes_;
  uint64_t signature_check_count_ = 0;
  uint64_t submitted_count_ = 0;
  uint64_t ordered_count_ = 0;
  DurationHistogram verification_times_;
};

}  // namespace proofledger
