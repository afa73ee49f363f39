#pragma once

#include "admission/list_pacer.hpp"
#include "admission/nonce_budget.hpp"
#include "admission/page_read_budget.hpp"
#include "admission/partner_queue.hpp"
#include "admission/receipt_delivery.hpp"
#include "admission/verified_hash_cache.hpp"
#include "sessions/confirmation_queue.hpp"

namespace proofledger {

/// Takes submitted transactions through the capacity checks, the signature check and the state check into the lane.
class Admission {
 public:
  Admission(const ClientService::Dependencies& dependencies, ClientSessions& sessions, ReceiptDelivery& delivery);

  void admit_transactions(NodeId client, const SubmitRequest& request);
  /// Returns how many more new transactions of `client` may enter verification.
  size_t get_available_count(NodeId client) const;
  bool has_waiting_transactions() const { return waiting_.get_size() > 0; }
  void handle_final_block(const CommittedBlock& committed);
  void refuse_skipped_submissions(std::span<const SkippedSubmission> submissions);
  void add_status(NodeStatus& status) const;

 private:
  struct Candidate {
    Transaction transaction;
    Hash hash;
    bool reports_pending = false;
    /// The host has confirmed its state since the transaction arrived.
    bool is_state_confirmed = false;
    TimePoint arrival_time;

    SubmittedTransaction get_submitted() const { return {get_transaction_key(transaction), hash}; }
    size_t get_weight() const { return proofledger::get_weight(transaction); }
  };
  struct AcceptedBatch {
    TimePoint time;
    std::vector<Transaction> transactions;
    size_t weight = 0;
  };
  struct VerifiedBatch {
    std::vector<Candidate> candidates;
    /// For each candidate, the result of the checks that need no state.
    std::vector<std::optional<RefusalReason>> refusal_reasons;
  };
  struct WaitingCandidate {
    NodeId client;
    Candidate candidate;

    size_t get_weight() const { return candidate.get_weight(); }
  };

  std::optional<SkipReason> find_skip_reason(const Transaction& transaction) const {
    return dependencies_.host.get_executor().find_skip_reason(transaction, final_timestamp_ms_);
  }
  /// Returns true if checking the transaction's state would wait for the disk.
  bool needs_id_pages(const Transaction& transaction) const;
  bool try_reserve_page_read(NodeId client, uint64_t usage_key, TimePoint now);
  /// The same as get_available_count(), apart from the limit of the verification queue.
  size_t get_lane_share(NodeId client, bool is_sender_light = false) const;
  /// Returns the key under which the transaction counts in sender_usage_. All that would fail share one.
  uint64_t get_usage_key(const Transaction& transaction) const;
  /// Returns the key under which the client counts in client_usage_. The sessions of a token share one.
  uint64_t get_client_key(NodeId client) const;
  /// Returns the key under which the client waits. Anyone can open more sessions without a token, so those share
  /// one, unless both the session and the sender are light.
  uint64_t get_partner_key(NodeId client, uint32_t sender_rank, TimePoint now);
  bool can_wait(NodeId client, uint64_t usage_key, TimePoint now);
  /// Returns true if the candidate may exceed the limits of the lane and the window, provided that it would execute.
  bool has_priority(const Candidate& candidate, TimePoint now) const;
  void record_change(const Transaction& change);
  /// Without `has_lane_share`, only a light sender's candidate may start.
  bool try_start_verification(NodeId client, const Candidate& candidate, uint64_t usage_key, bool has_lane_share);
  void enqueue_transactions(NodeId client, const SubmitRequest& request, bool is_state_confirmed);
  /// Returns false if the queues have no capacity for the candidate.
  bool enqueue_candidate(NodeId client, const Candidate& candidate, uint64_t usage_key, size_t& available_count,
                         VerifiedBatch& verified);
  /// If the refusal depends on a current state, confirms the state first and checks the candidate again.
  void refuse_skipped_candidate(NodeId client, const Candidate& candidate, SkipReason skip_reason);
  struct ClientBatch {
    FairQueue<Candidate>* queue = nullptr;
    NodeId client;
    VerifiedBatch batch;
  };
  void verify_batch(FairQueue<Candidate>& queue, NodeId client, std::vector<Candidate> candidates);
  static size_t sum_candidate_weights(std::span<const Candidate> candidates);
  void submit_group();
  /// Verifies all in one job, and then orders each.
  void submit_verification(std::vector<ClientBatch> batches);
  /// Appends at most `lane_capacity` transactions.
  void order_batch(NodeId client, const VerifiedBatch& batch, size_t lane_capacity);
  /// Returns true if the next block would execute the candidate. Otherwise it answers the client.
  bool check_state(NodeId client, const Candidate& candidate, std::optional<RefusalReason> stateless_reason,
                   bool is_ready);
  /// Subscribes the client, and adds the transaction to `accepted` unless it is refused or already in the lane.
  void accept_candidate(NodeId client, const Candidate& candidate, size_t lane_capacity, AcceptedBatch& accepted);
  void append_to_lane(std::vector<Transaction> transactions);
  void schedule_release();
  void release_waiting_candidates();

  ClientService::Dependencies dependencies_;
  ClientSessions& sessions_;
  ReceiptDelivery& delivery_;
  JobQueue& job_queue_;
  /// Batches that the current event has started, and that will share a job.
  std::vector<ClientBatch> group_;
  size_t group_weight_ = 0;
  /// Of all groups of the current event.
  size_t started_weight_ = 0;
  FairQueue<Candidate> queue_;
  ListPacer<FairQueue<Candidate>> pacer_{dependencies_.runtime.scheduler, queue_};
  /// Transactions with a used key that are not in verified_hashes_. They take no capacity from new ones.
  FairQueue<Candidate> duplicate_queue_;
  ConfirmationQueue confirmations_;
  VerifiedHashCache verified_hashes_;
  uint64_t usage_seed_ = dependencies_.runtime.random.draw_uint64();
  /// Of verified transactions, so that nobody can raise another sender's rank.
  SenderUsage sender_usage_{usage_seed_};
  /// Clients do not choose these keys, so the seed need not be secret.
  SenderUsage client_usage_{0};
  TimePoint next_priority_time_ = TimePoint::min();
  /// Of the last governance changes that passed the state check. A cancellation of one has the priority of a change.
  std::deque<TransactionKey> change_keys_;
  /// Of transactions that entered verification, by session and sender.
  SenderUsage unverified_usage_{dependencies_.runtime.random.draw_uint64()};
  PartnerQueue<WaitingCandidate> waiting_;
  NonceBudget nonce_budget_{dependencies_.settings.nonce_leaf_budget};
  PageReadBudget page_read_budget_{dependencies_.settings.id_page_reads_per_second, usage_seed_};
  /// Of the last final block. A later time could refuse a transaction that an unfinalized block has executed.
  uint64_t final_timestamp_ms_ = 0;
  uint64_t signature_check_count_ = 0;
  uint64_t submitted_count_ = 0;
  uint64_t ordered_count_ = 0;
  DurationHistogram verification_times_;
};

}  // namespace proofledger
