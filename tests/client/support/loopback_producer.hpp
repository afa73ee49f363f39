#pragma once

#include <thread>

#include "client/client.hpp"
#include "client/support/fake_producer.hpp"
#include "net/host.hpp"

namespace proofledger {

/// One fake producer on a loopback TLS port with a thread of its own, for tests of the blocking API. It refuses invalid
/// signatures. Its wallets have development keys and test_wallet_balance.
class LoopbackProducer {
 public:
  explicit LoopbackProducer(uint32_t wallet_count, uint32_t producer_index = 0, AccountMode mode = AccountMode::legacy);
  LoopbackProducer(const LoopbackProducer&) = delete;
  LoopbackProducer& operator=(const LoopbackProducer&) = delete;
  ~LoopbackProducer();

  std::unique_ptr<Client> create_client(ClientSettings settings = {}) const;
  const std::string& get_address() const { return address_; }
  std::shared_ptr<const ChainContext> get_chain() const { return chain_.get_shared_context(); }
  /// Runs `action` on the producer's thread, and waits for it.
  void run_on_producer(const std::function<void(FakeLedger&, ProducerBehavior&)>& action);
  Account get_account(AccountId account_id);
  /// Closes every connection. The clients may dial again.
  void disconnect_clients();

  const KeySeed wallet_seed{{7}};

 private:
  const TestChain chain_;
  FakeLedger ledger_;
  ProducerBehavior behavior_;
  std::string address_;
  std::unique_ptr<Host> host_;
  std::unique_ptr<FakeProducer> producer_;
  std::thread thread_;
};

}  // namespace proofledger
