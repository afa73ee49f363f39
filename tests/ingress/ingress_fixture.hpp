#pragma once

// A ClientService on the seeded runtime, with real stores, executor and committer. The test plays the rest of the
// producer, and the clients.

#include <gmock/gmock.h>

#include <set>

#include "sessions/client_service.hpp"
#include "simulator/simulator.hpp"
#include "support/memory_outcome_index.hpp"
#include "support/test_ledger.hpp"

namespace proofledger {

inline constexpr NodeId first_client{NodeRole::client, 0};
inline constexpr NodeId second_client{NodeRole::client, 1};

/// Decodes and keeps what the service sends.
class RecordingTransport final : public Transport {
 public:
  void start(TransportHandler&) override {}
  void connect(NodeId) override {}
  void disconnect(NodeId peer) override { disconnected_peers.insert(peer); }
  bool send(NodeId peer, Channel channel, SharedBytes message) override;
  size_t get_queued_size(NodeId, Channel) const override { return 0; }

  std::map<NodeId, std::vector<ClientResponse>> responses;
  /// send() fails for these peers.
  std::set<NodeId> full_peers;
  std::set<NodeId> disconnected_peers;
};

/// Can hold back the jobs of a queue, as a stalled disk does.
class PausableScheduler final : public Scheduler {
 public:
  explicit PausableScheduler(Scheduler& inner) : inner_(inner) {}

  TimePoint get_time() const override { return inner_.get_time() + (clock_offset_ += clock_step); }
  uint64_t get_wall_time_ms() const override { return inner_.get_wall_time_ms(); }
  void schedule(Duration delay, Callback callback) override { inner_.schedule(delay, std::move(callback)); }
  JobQueue& create_job_queue(std::string_view name, unsigned thread_count) override;

  void pause_queue(const std::string& name) { queues_.at(name).is_paused = true; }
  void resume_queue(const std::string& name);
  size_t get_held_job_count(const std::string& name) const { return queues_.at(name).held_jobs.size(); }

  /// Each call of get_time() advances the clock by this much, as slow work on the protocol thread does.
  Duration clock_step{};

 private:
  struct Queue final : JobQueue {
    void submit(Callback work, Callback on_done) override;

    JobQueue* inner = nullptr;
    bool is_paused = false;
    std::vector<std::pair<Callback, Callback>> held_jobs;
  };

  Scheduler& inner_;
  mutable Duration clock_offset_{};
  std::map<std::string, Queue> queues_;
};

/// Counts the transactions that are read, and can corrupt reads.
class ObservedBlockStore final : public BlockStore {
 public:
  explicit ObservedBlockStore(std::unique_ptr<BlockStore> inner) : inner_(std::move(inner)) {}

  void append_blocks(std::span<const OrderedBlockPtr> blocks) override { inner_->append_blocks(blocks); }
  Result<OrderedBlockPtr> read_block(const BlockKey& key) const override;
  Result<std::vector<Transaction>> read_transactions(const BlockKey& key, uint32_t begin, uint32_t end) const override;
  bool has_block(const BlockKey& key) const override { return inner_->has_block(key); }
  std::vector<BlockKey> list_blocks(Height first_height) const override { return inner_->list_blocks(first_height); }
  std::vector<BlockKey> list_next_blocks(Height first_height) const override {
    return inner_->list_next_blocks(first_height);
  }
  void set_finalized_height(Height height) override { inner_->set_finalized_height(height); }
  void prune_through(Height height) override { inner_->prune_through(height); }
  void remove_segment(Height height) override { inner_->remove_segment(height); }

  mutable size_t read_transaction_count = 0;
  bool is_corrupt = false;

 private:
  std::unique_ptr<BlockStore> inner_;
};

class IngressTest : public testing::Test, private IngressHost {
 protected:
  explicit IngressTest(uint64_t seed = 1, AccountMode mode = AccountMode::legacy);

  /// Replaces the service, as a restart from a snapshot of the current state does, and connects both clients.
  void restart_service();
  void run_for(Duration duration = 100ms) { simulator.run_for(duration); }

  Transaction make_transfer(const TestTransfer& transfer = {}) const;
  /// Returns transfers of `sender` with the nonces from 0.
  std::vector<Transaction> make_transfers(AccountId sender, size_t count) const;
  Transaction make_cancellation(Nonce first, Nonce last) const;
  PaymentAttempt make_attempt(std::string_view key, uint16_t attempt = 0, AccountId account_id = 0) const;
  /// Signs `transaction` in format 2. An expiry_height of 0 stands for none.
  Transaction sign_format_2(Transaction transaction) const;
  /// Returns a transfer from wallet 0 to wallet 1.
  Transaction make_payment(std::string_view key, uint16_t attempt = 0, Amount amount = 1) const;
  /// Returns a transaction of wallet 2, with a nonce, that debits wallet 0 and uses its `key`.
  Transaction make_cosigned_payment(std::string_view key, Nonce nonce = 0) const;
  /// Returns the transactions with which the legacy wallet 0 imports `ids` and enables ids, in order.
  std::vector<Transaction> make_import(std::vector<ImportedId> ids) const;

  void send_request(NodeId client, const ClientRequest& request);
  /// Sends the request and lets the service process it.
  void submit(NodeId client, std::vector<Transaction> transactions, bool reports_pending = false);
  Answer query(const Query& query_body, NodeId client = first_client);

  /// Executes and stores a block, and reports it as pending.
  void execute_block(std::vector<Transaction> transactions);
  void execute_lane() { execute_block(std::exchange(lane, {})); }
  void roll_back(Height height);
  /// Finalizes all executed blocks with one certificate. The service does not run meanwhile.
  void finalize_blocks();
  /// Executes and finalizes a block, and lets the service process it.
  void commit_block(std::vector<Transaction> transactions);

  /// Removes and returns the responses of one type.
  template <typename Response>
  std::vector<Response> take_responses(NodeId client) {
    std::vector<Response> taken;
    std::erase_if(transport.responses[client], [&](const ClientResponse& response) {
      if (const auto* match = std::get_if<Response>(&response)) taken.push_back(*match);
      return std::holds_alternative<Response>(response);
    });
    return taken;
  }
  std::vector<Refusal> take_refusals(NodeId client);
  std::vector<RefusalReason> take_refusal_reasons(NodeId client);
  /// Also verifies the notices.
  std::vector<ReceiptNotice> take_receipt_notices(NodeId client);
  /// Returns the transaction hashes of all records in the receipt notices.
  std::vector<Hash> take_receipt_hashes(NodeId client);
  uint64_t get_status_number(const std::string& name) const;

  const std::vector<Account> accounts;
  const TestChain chain{make_test_chain_options(accounts)};
  TestLedger ledger{chain.get_context(), accounts};
  IngressSettings settings;
  Simulator simulator;
  SimulatedHost& host = simulator.add_host(make_producer_id(0));
  RecordingTransport transport;
  SimulatedFileSystem file_system;
  std::unique_ptr<HeaderStore> header_store = HeaderStore::open(file_system, "headers", chain.get_context()).value();
  ObservedBlockStore block_store{BlockStore::open(file_system, "blocks", chain.get_context().chain_id).value()};
  MemoryOutcomeIndex outcome_index;
  std::unique_ptr<PausableScheduler> scheduler;
  std::unique_ptr<ClientService> service;

  /// For the next blocks.
  uint64_t block_timestamp_ms = 0;
  RulesVersion block_rules_version = current_rules_version;
  std::optional<TimeRange> clock_range;
  bool is_host_ready = true;
  bool is_host_fresh = true;
  bool holds_confirmations = false;
  std::vector<std::function<void(bool)>> held_confirmations;
  size_t lane_capacity = 1'000'000;
  size_t window_size = SIZE_MAX;
  std::vector<Transaction> lane;
  std::vector<BlockKey> repair_requests;
  std::vector<FinalityProof> conflict_reports;
  std::optional<ReadCertificate> read_certificate;

 private:
  bool has_caught_up() const override { return is_host_ready; }
  uint64_t get_median_time_ms() const override { return clock_range ? clock_range->earliest_ms : 0; }
  std::optional<TimeRange> find_clock_range() const override { return clock_range; }
  bool is_ready() const override { return is_host_ready && is_host_fresh; }
  void confirm_state(std::function<void(bool)> on_done) override {
    holds_confirmations ? held_confirmations.push_back(std::move(on_done)) : on_done(true);
  }
  void certify_state(const Hash&, CertificateHandler on_done) override { on_done(read_certificate); }
  size_t get_lane_capacity() const override { return lane_capacity - std::min(lane_capacity, lane.size()); }
  size_t get_admission_credits() const override { return window_size - std::min(window_size, lane.size()); }
  bool removes_needed_copies(const MembershipDelta&) const override { return false; }
  void append_to_lane(std::vector<Transaction> transactions) override;
  const Executor& get_executor() const override { return *ledger.executor; }
  std::shared_ptr<const IdStore> get_id_store() const override { return ledger.id_store; }
  void prove_account(AccountId account_id, Nonce first_nonce,
                     std::function<void(std::optional<AccountProof>)> on_done) override;
  void share_prover(std::function<void(AccountProverPtr)> on_done) override {
    on_done({AccountProverPtr(), ledger.committer.get()});
  }
  void prove_ids(AccountId account_id, std::vector<PaymentId> ids,
                 std::function<void(std::optional<IdProof>)> on_done) override;
  void report_conflict(const FinalityProof& finality) override { conflict_reports.push_back(finality); }
  void request_repair(const BlockKey& key) override { repair_requests.push_back(key); }
};

}  // namespace proofledger
