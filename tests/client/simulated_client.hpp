#pragma once

#include <gmock/gmock.h>

#include "client/client_core.hpp"
#include "client/support/fake_producer.hpp"
#include "simulator/simulator.hpp"
#include "support/test_ledger.hpp"

namespace proofledger {

/// A ClientCore and four fake producers in the simulator.
class SimulatedClient {
 public:
  static constexpr uint32_t producer_count = 4;
  static constexpr uint32_t wallet_count = 64;

  explicit SimulatedClient(ClientSettings settings = {}, uint64_t seed = 1, const TestChainOptions& options = {})
      : chain(make_test_chain_options(make_test_accounts(wallet_count), options)), simulator(seed) {
    for (uint32_t index = 0; index < producer_count; ++index) {
      simulator.add_host(make_producer_id(index)).start([this, index](Runtime& runtime) {
        return std::make_unique<FakeProducer>(runtime, ledger, behaviors.at(index));
      });
    }
    simulator.add_host(client_id).start(
        [&](Runtime& runtime) { return std::make_unique<ClientCore>(runtime, chain.get_context(), settings); });
    schedule_block();
    simulator.run_for(1s);
  }

  ClientCore& get_core() const { return simulator.get_host(client_id).get_node<ClientCore>(); }
  SimulatedHost& get_producer_host(uint32_t index) const { return simulator.get_host(make_producer_id(index)); }

  Transaction make_transfer(const TestTransfer& transfer) const {
    return make_test_transfer(chain.get_context().chain_id, transfer);
  }

  /// The tag is the number of earlier submissions.
  Status submit_transactions(std::span<const Transaction> transactions) {
    std::vector<Submission> submissions;
    for (const Transaction& transaction : transactions)
      submissions.push_back({transaction, submitted_count + submissions.size()});
    PROOFLEDGER_RETURN_IF_ERROR(get_core().submit(submissions, [this](std::span<const SubmissionResult> group) {
      for (const SubmissionResult& result : group) EXPECT_TRUE(results.emplace(result.tag, result).second);
    }));
    submitted_count += submissions.size();
    return {};
  }

  /// Submits the next nonce of every wallet, `round_count` times at intervals of 100 ms.
  void submit_rounds(size_t round_count) {
    for (size_t round = 0; round < round_count; ++round, ++next_nonce_) {
      std::vector<Transaction> transactions(wallet_count);
      for (AccountId id = 0; id < wallet_count; ++id)
        transactions[id] = make_transfer({.sender = id, .nonce = next_nonce_});
      ASSERT_TRUE(submit_transactions(transactions));
      simulator.run_for(100ms);
    }
  }

  [[nodiscard]] bool wait_for_results(Duration timeout) {
    return simulator.run_until([this] { return results.size() == submitted_count; }, timeout);
  }

  SubmissionResult submit_and_wait(const Transaction& transaction) {
    EXPECT_TRUE(submit_transactions({&transaction, 1}));
    EXPECT_TRUE(wait_for_results(100s));
    return results.at(submitted_count - 1);
  }

  /// Expects that every submission has an applied outcome, and that a sample of the receipts verifies offline.
  void expect_all_applied(Duration timeout) {
    ASSERT_TRUE(wait_for_results(timeout)) << results.size() << " of " << submitted_count;
    for (const auto& [tag, result] : results) {
      ASSERT_EQ(result.status, SubmissionStatus::finalized);
      ASSERT_EQ(result.get_record().outcome, Outcome::applied);
      ASSERT_EQ(result.get_record().transaction_hash, hash_transaction(result.transaction));
      if (tag % 97 == 0) {
        ASSERT_EQ(get_error_code(verify_receipt(chain.get_context(), result.extract_receipt())), "ok");
      }
    }
  }

  Result<Answer> run_query(const Query& query, std::optional<uint32_t> producer_index = {}) {
    std::optional<Result<Answer>> answer;
    get_core().start_query(query, producer_index, [&](Result<Answer> result) { answer = std::move(result); });
    EXPECT_TRUE(simulator.run_until([&] { return answer.has_value(); }, 100s));
    return std::move(answer).value();
  }

  const TestChain chain;
  FakeLedger ledger{chain, make_test_accounts(wallet_count)};
  std::array<ProducerBehavior, producer_count> behaviors;
  uint64_t submitted_count = 0;
  std::map<uint64_t, SubmissionResult> results;
  Simulator simulator;

 private:
  static constexpr NodeId client_id{NodeRole::client, 0};

  void schedule_block() {
    simulator.schedule(FakeLedger::block_interval, [this] {
      ledger.produce_block();
      schedule_block();
    });
  }

  Nonce next_nonce_ = 0;
};

/// Returns a ProducerBehavior::modify_response that changes the responses of one type.
template <typename Response>
std::function<void(ClientResponse&)> make_response_modifier(std::function<void(Response&)> modify) {
  return [modify = std::move(modify)](ClientResponse& response) {
    if (auto* matching = std::get_if<Response>(&response)) modify(*matching);
  };
}

inline auto make_constant_refusal(RefusalReason reason) {
  return [reason](const Transaction&) { return std::optional(reason); };
}

}  // namespace proofledger
