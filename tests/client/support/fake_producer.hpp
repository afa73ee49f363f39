#pragma once

#include <set>

#include "client/support/fake_ledger.hpp"
#include "runtime/runtime.hpp"

namespace proofledger {

/// How a fake producer deviates from an honest one. Tests may change it at any time.
struct ProducerBehavior {
  /// Returns the reason to refuse a transaction, if any.
  std::function<std::optional<RefusalReason>(const Transaction&)> find_refusal;
  uint32_t retry_after_ms = 100;
  /// Accepts transactions, and then neither orders nor answers them.
  bool drops_transactions = false;
  /// Orders nothing, but sends the receipts of transactions that other producers order.
  bool withholds_transactions = false;
  /// Returns the answer that replaces the ledger's, if any.
  std::function<std::optional<Answer>(const Query&)> find_answer;
  std::function<void(ClientResponse&)> modify_response;
  bool truncates_receipts = false;
  /// Every transaction that arrived, for the test to inspect.
  std::vector<Transaction> received;
};

/// Serves the client protocol from a FakeLedger.
class FakeProducer final : public TransportHandler {
 public:
  FakeProducer(Runtime runtime, FakeLedger& ledger, ProducerBehavior& behavior);

  void on_connected(NodeId peer) override { subscriptions_.try_emplace(peer); }
  void on_disconnected(NodeId peer) override { subscriptions_.erase(peer); }
  Status on_message(NodeId peer, Channel channel, ByteSpan message) override;
  void disconnect_clients();

 private:
  void handle_submission(NodeId client, const SubmitRequest& request);
  Answer answer_query(const Query& query);
  void send_receipts(NodeId client, std::vector<Transaction>& subscribed);
  void send_response(NodeId client, ClientResponse response);

  Runtime runtime_;
  FakeLedger& ledger_;
  ProducerBehavior& behavior_;
  std::map<NodeId, std::vector<Transaction>> subscriptions_;
};

}  // namespace proofledger
