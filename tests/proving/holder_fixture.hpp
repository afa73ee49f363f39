#pragma once

#include <gtest/gtest.h>

#include "availability/peer_table.hpp"
#include "faults/forwarding_transport.hpp"
#include "simulator/simulator.hpp"
#include "support/test_ledger.hpp"

namespace proofledger {

/// Accepts every message, and records it instead of sending it.
class RecordingTransport final : public ForwardingTransport {
 public:
  using ForwardingTransport::ForwardingTransport;

  bool send(NodeId peer, Channel, SharedBytes message) override {
    messages.emplace_back(peer, std::move(message));
    return true;
  }

  std::vector<std::pair<NodeId, SharedBytes>> messages;
};

/// Producer 0 of a chain with eight provers. With four producers, its own provers are 0 and 4.
class HolderFixture : public testing::Test {
 protected:
  explicit HolderFixture(uint32_t count = 4, std::vector<Account> genesis_accounts = make_test_accounts(4),
                         ProofProfile profile = find_proof_profile("reference").value())
      : producer_count(count), accounts(std::move(genesis_accounts)), proof_profile(std::move(profile)) {}

  /// Returns a valid proof of any two checkpoints.
  Proof make_proof(const Checkpoint& begin, const Checkpoint& end) const {
    Statement statement = chain.make_proof(genesis_header, make_test_headers(genesis_header, 1).front()).statement;
    statement.begin = begin;
    statement.end = end;
    return sign_stand_in_proof(chain.get_context(), statement, 0, chain.get_signing_key(make_prover_id(0)));
  }

  uint32_t producer_count;
  std::vector<Account> accounts;
  ProofProfile proof_profile;
  TestChain chain{make_test_chain_options(
      accounts, {.producer_count = producer_count, .prover_count = 8, .proof_profile = proof_profile})};
  BlockHeader genesis_header = chain.get_context().genesis_header;
  Simulator simulator{1};
  Runtime& host_runtime = simulator.add_host(make_producer_id(0)).start_runtime();
  RecordingTransport transport{host_runtime.transport};
  Runtime runtime{host_runtime.scheduler,  transport,          host_runtime.file_system, host_runtime.random,
                  host_runtime.cpu_burner, host_runtime.logger};
  SigningKey key = chain.get_signing_key(make_producer_id(0));
  PeerTable peers{runtime, producer_count, 0};
  HolderContext context{runtime, chain.get_shared_context(), 0, key, peers, [] {}};
};

}  // namespace proofledger
