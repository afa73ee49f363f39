#pragma once

#include "producer/conflict_monitor.hpp"
#include "producer/replica.hpp"

namespace proofledger {

/// What a node's role knows about the currency of its Replica. See IngressHost.
class ReadGuard {
 public:
  virtual ~ReadGuard() = default;

  /// Returns false if the node must refuse clients even though its Replica has caught up.
  virtual bool allows_answers() const = 0;
  /// Returns true if the node has recently kept up with the holders.
  virtual bool is_keeping_up() const = 0;
  /// Also holds for a short time afterwards, while the clients move to other nodes.
  virtual bool accepts_submissions() const { return is_keeping_up(); }
  virtual void confirm_state(std::function<void(bool is_confirmed)> on_done) = 0;
  virtual void certify_state(const Hash& challenge, CertificateHandler on_done) = 0;
  virtual std::optional<TimeRange> find_clock_range() const = 0;
  virtual uint64_t get_median_time_ms() const = 0;
};

/// Where admitted transactions go. See IngressHost.
class SubmissionSink {
 public:
  virtual ~SubmissionSink() = default;

  virtual size_t get_lane_capacity() const = 0;
  virtual size_t get_admission_credits() const = 0;
  virtual bool removes_needed_copies(const MembershipDelta& delta) const = 0;
  virtual void append_to_lane(std::vector<Transaction> transactions) = 0;
};

/// Serves clients from a Replica: their reads, the admission of their transactions, and their reports of conflicts.
class QueryService final : private IngressHost {
 public:
  /// The constructor calls none of `guard`, `sink` and the functions.
  struct Dependencies {
    const HolderContext& context;
    /// Of epoch 0.
    const ChainContext& genesis_chain;
    const ProducerOptions& options;
    Replica& replica;
    ReadGuard& guard;
    SubmissionSink& sink;
    /// Gets the height of a final block whose stored copy is missing or corrupt.
    std::function<void(Height)> repair_block;
    /// See ClientService.
    FetchRemoteReads fetch_remote_reads;
  };

  explicit QueryService(const Dependencies& dependencies);

  /// Reports the executed blocks up to `custody_height` to clients.
  void report_pending_blocks(Height custody_height);
  // These follow the events of ReplicaHost.
  void handle_finalized(const CommittedBlockPtr& block);
  void handle_rollback();
  void handle_replaced_state();
  void report_conflict(const FinalityProof& proof) override { conflicts_.handle_report(proof); }
  /// Call it periodically.
  void check_reported_conflicts() { conflicts_.check_deferred_proofs(); }

  bool is_ready() const override { return has_caught_up() && guard_.is_keeping_up(); }
  /// Returns the highest height that clients see as pending or final.
  Height get_pending_height() const { return pending_height_; }
  ClientService& get_clients() const { return *clients_; }
  void add_status(NodeStatus& status) const;

 private:
  bool has_caught_up() const override { return guard_.allows_answers() && replica_.has_caught_up(); }
  bool accepts_submissions() const override { return has_caught_up() && guard_.accepts_submissions(); }
  bool has_final_state() const override { return pipeline_.has_state() && !pipeline_.get_id_store()->has_failed(); }
  void confirm_state(std::function<void(bool)> on_done) override { guard_.confirm_state(std::move(on_done)); }
  void certify_state(const Hash& challenge, CertificateHandler on_done) override {
    guard_.certify_state(challenge, std::move(on_done));
  }
  uint64_t get_median_time_ms() const override { return guard_.get_median_time_ms(); }
  std::optional<TimeRange> find_clock_range() const override { return guard_.find_clock_range(); }
  size_t get_lane_capacity() const override { return sink_.get_lane_capacity(); }
  size_t get_admission_credits() const override { return sink_.get_admission_credits(); }
  bool removes_needed_copies(const MembershipDelta& delta) const override { return sink_.removes_needed_copies(delta); }
  void append_to_lane(std::vector<Transaction> transactions) override { sink_.append_to_lane(std::move(transactions)); }
  const Executor& get_executor() const override { return pipeline_.get_executor(); }
  std::shared_ptr<const IdStore> get_id_store() const override { return pipeline_.get_id_store(); }
  void finish_running_block() override { replica_.finish_running_block(); }
  void prove_account(AccountId account_id, Nonce first_nonce,
                     std::function<void(std::optional<AccountProof>)> on_done) override {
    pipeline_.prove_finalized_account(account_id, first_nonce, std::move(on_done));
  }
  void share_prover(std::function<void(AccountProverPtr)> on_done) override {
    pipeline_.share_prover(std::move(on_done));
  }
  void prove_ids(AccountId account_id, std::vector<PaymentId> ids,
                 std::function<void(std::optional<IdProof>)> on_done) override {
    pipeline_.prove_finalized_ids(account_id, std::move(ids), std::move(on_done));
  }
  void request_repair(const BlockKey& key) override { repair_block_(key.height); }

  Replica& replica_;
  Pipeline& pipeline_ = replica_.get_pipeline();
  ReadGuard& guard_;
  SubmissionSink& sink_;
  std::function<void(Height)> repair_block_;
  ConflictMonitor conflicts_;
  std::unique_ptr<ClientService> clients_;
  Height pending_height_ = pipeline_.get_finalized_height();
};

}  // namespace proofledger
