#pragma once

#include "simulation/simulated_cluster.hpp"

namespace proofledger {

/// A client whose requests depend on the latest state. It opens an account, and then rotates its key without end, with
/// short expiries and sometimes one rotation too early. It also changes the registry. It compares each answer with the
/// replayed ledger, and with the highest height whose receipts an honest holder could have given when the request was
/// sent.
class AnswerChecker final : public TransportHandler {
 public:
  /// Adds a host that runs the checker for the life of `cluster`.
  static void start(SimulatedCluster& cluster, bool dials_replicas = false);

  AnswerChecker(const Runtime& runtime, SimulatedCluster& cluster);

  void on_connected(NodeId peer) override { producers_.push_back(peer); }
  void on_disconnected(NodeId peer) override { std::erase(producers_, peer); }
  Status on_message(NodeId peer, Channel channel, ByteSpan message) override;

 private:
  struct SignedRequest {
    Transaction transaction;
    /// The value of floors_.back().released_height when it was signed.
    Height floor = 0;
  };

  struct Floors {
    /// The highest height at which any honest holder has served clients. It bounds reads.
    Height released_height = 0;
    /// The highest height that honest holders in over half of the slots have finalized. It bounds a ready status.
    Height majority_height = 0;
  };

  const LedgerChecker& get_ledger() const { return cluster_.get_checker().get_ledger(); }
  void observe_holders();
  /// Checks the outcomes that the ledger has added against the permanent refusals.
  void observe_outcomes();
  void send_requests();
  Transaction draw_transaction();
  Query draw_query();
  /// Returns nothing unless a random one of the workload's submissions has an id.
  std::optional<PaymentsQuery> draw_payments_query();
  /// Returns the final outcome of `key`, if any, after checking it against the permanent refusals.
  const LedgerChecker::FinalOutcome* observe_outcome(const TransactionKey& key);
  void check_refusal(NodeId peer, const Refusal& refusal);
  void check_answer(NodeId peer, const QueryResponse& response);
  void check_payments(NodeId peer, const PaymentsAnswer& answer, const PaymentsQuery& query) const;
  void check_dates(NodeId peer, const OutcomesAnswer& answer);

  Runtime runtime_;
  SimulatedCluster& cluster_;
  SeededRandom random_;
  const uint64_t start_wall_time_ms_;
  std::vector<NodeId> producers_;
  /// One for each request interval. A query's id is an index.
  std::vector<Floors> floors_;
  /// The last process of each holder that was seen to serve clients.
  std::map<const ClusterMember*, uint64_t> serving_start_counts_;
  std::set<NodeId> wrong_clock_holders_;
  std::optional<AccountId> account_id_;
  /// By nonce: the height at which the key that signs it became the account's key.
  std::vector<Height> key_heights_;
  /// Of the next registry change. The workload never reaches this nonce.
  TransactionKey change_key_{1, Nonce{1} << 20};
  std::vector<Hash> transaction_hashes_;
  std::map<Hash, SignedRequest> requests_;
  std::map<Hash, RefusalReason> permanent_refusals_;
  std::set<Hash> executed_hashes_;
  std::map<Height, uint64_t> ledger_times_ms_;
  /// By request id.
  std::map<uint64_t, PaymentsQuery> payments_queries_;
};

}  // namespace proofledger
