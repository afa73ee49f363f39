#pragma once

#include "simulation/simulated_cluster.hpp"

namespace proofledger {

/// A client whose requests depend on the latest state. It opens an account, and then rotates its key without end, with
/// short expiries and sometimes one rotation too early. It compares each answer with the replayed ledger, and with the
/// heights that were final when it sent the request.
class AnswerChecker final : public TransportHandler {
 public:
  /// Adds a host that runs the checker for the life of `cluster`.
  static void start(SimulatedCluster& cluster);

  AnswerChecker(const Runtime& runtime, SimulatedCluster& cluster);

  void on_connected(NodeId peer) override { producers_.push_back(peer); }
  void on_disconnected(NodeId peer) override { std::erase(producers_, peer); }
  Status on_message(NodeId peer, Channel channel, ByteSpan message) override;

 private:
  struct SignedRequest {
    Transaction transaction;
    /// The value of majority_height_ when it was signed.
    Height floor = 0;
  };

  const LedgerChecker& get_ledger() const { return cluster_.get_checker().get_ledger(); }
  void observe_holders();
  /// Checks the outcomes that the ledger has added against the permanent refusals.
  void observe_outcomes();
  void send_requests();
  Transaction draw_transaction();
  Query draw_query();
  void check_refusal(NodeId peer, const Refusal& refusal);
  void check_answer(NodeId peer, const QueryResponse& response);
  void check_dates(NodeId peer, const OutcomesAnswer& answer);

  Runtime runtime_;
  SimulatedCluster& cluster_;
  SeededRandom random_;
  const uint64_t start_wall_time_ms_;
  std::vector<NodeId> producers_;
  /// The highest height that honest holders in over half of the slots have finalized.
  Height majority_height_ = 0;
  /// Its value at each request interval. A query's id is an index.
  std::vector<Height> majority_heights_;
  std::set<NodeId> wrong_clock_holders_;
  std::optional<AccountId> account_id_;
  /// By nonce: the height at which the key that signs it became the account's key.
  std::vector<Height> key_heights_;
  std::vector<Hash> transaction_hashes_;
  std::map<Hash, SignedRequest> requests_;
  std::map<Hash, RefusalReason> permanent_refusals_;
  std::set<Hash> executed_hashes_;
  std::map<Height, uint64_t> ledger_times_ms_;
};

}  // namespace proofledger
