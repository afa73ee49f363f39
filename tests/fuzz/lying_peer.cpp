#include "fuzz/lying_peer.hpp"

#include "fuzz/mutating_transport.hpp"
#include "support/test_ledger.hpp"

namespace proofledger {
namespace {

class IgnoringHandler final : public TransportHandler {
 public:
  void on_connected(NodeId) override {}
  void on_disconnected(NodeId) override {}
  Status on_message(NodeId, Channel, ByteSpan) override { return {}; }
};

void wait_for_transfer(SimulatedCluster& cluster, std::string_view description) {
  const Submission& submission = cluster.get_workload().submit_transfer(1, 2, 1);
  cluster.wait_until(description, [&] { return submission.record.has_value(); });
}

// There is no other load, because the client's valid transactions rotate keys and cancel nonces.
void send_client_mutants(SimulatedCluster& cluster, uint64_t& mutant_count) {
  Runtime& runtime = start_lying_client(cluster).get_runtime();
  ValueMutator mutator(runtime.random);
  for (Nonce nonce = 0; nonce < 200; ++nonce) {
    if (nonce == 100) cluster.get_leader().restart();
    for (AnyMessage& request : make_client_requests(cluster.get_chain(), nonce)) {
      collect_samples(mutator, request);
      mutate_message(mutator, request);
      sign_message(cluster.get_chain(), lying_peers.back(), request);
      send_message(runtime.transport, make_producer_id(static_cast<uint32_t>(mutator.draw_index(4))), request);
      ++mutant_count;
    }
    cluster.run_for(20ms);
  }
  wait_for_transfer(cluster, "a transfer is final after the client's mutants");
}

void send_member_mutants(SimulatedCluster& cluster, ClusterMember& faulty_peer, uint64_t& mutant_count) {
  SeededRandom& random = cluster.get_simulator().get_random();
  constexpr std::array percentages{1U, 5U, 20U, 80U};
  const MutationOptions options{.mutation_percent = random.draw_element(percentages),
                                .replacement_percent = random.draw_chance(50) ? 0U : 50U,
                                .reflection_percent = random.draw_element(percentages) / 4};
  mark_as_faulty(faulty_peer);
  faulty_peer.host.settings.decorate_transport = [&, options](Runtime& runtime) {
    return std::make_unique<MutatingTransport>(runtime, cluster.get_chain(), faulty_peer.get_id(), options,
                                               mutant_count);
  };
  faulty_peer.host.restart();
  cluster.start_load();
  // Each restart causes a view change or a catch-up, whose messages are otherwise rare.
  cluster.run_for(2s);
  cluster.get_leader().host.restart();
  cluster.run_for(2s);
  cluster.get_member(make_validator_id(2)).restart();
  ClusterMember& erased_producer = cluster.get_member(make_producer_id(3));
  if (random.draw_chance(50)) {
    erased_producer.restore_disk({});
    erased_producer.restart();
  }
  cluster.run_for(3s);
  wait_for_transfer(cluster, "a transfer is final while the member lies");
  faulty_peer.restart();
}

}  // namespace

ClusterOptions make_fuzz_cluster_options(uint64_t seed) {
  return {.seed = seed,
          .chain = {.prover_count = 2, .relay_indexes = {0}},
          .settings = {.producer = {.snapshot_interval_transactions = 20, .snapshot_sync_transactions_min = 1}},
          .client_count = 1};
}

void mark_as_faulty(ClusterMember& member) {
  member.is_byzantine = true;
  // Like a holder that lost its disk, a faulty peer can have attested a block that it does not store.
  member.forges_attestations = true;
  ++member.data_loss_count;
}

SimulatedHost& start_lying_client(SimulatedCluster& cluster) {
  SimulatedHost& host = cluster.get_simulator().add_host(lying_peers.back());
  host.start([](Runtime&) { return std::make_unique<IgnoringHandler>(); });
  for (const uint32_t index : cluster.get_chain().leader_candidates) {
    host.get_runtime().transport.connect(make_producer_id(index));
  }
  return host;
}

SimulatedHost& run_common_prefix(SimulatedCluster& cluster) {
  SimulatedHost& client = start_lying_client(cluster);
  cluster.wait_until_ready();
  for (Nonce nonce = 0; nonce < 3; ++nonce) {
    for (const AnyMessage& request : make_client_requests(cluster.get_chain(), nonce)) {
      send_message(client.get_runtime().transport, make_producer_id(2), request);
    }
    cluster.run_for(100ms);
  }
  return client;
}

std::vector<AnyMessage> make_client_requests(const ChainContext& chain, Nonce nonce) {
  std::vector<AnyMessage> requests;
  AccountId sender = first_client_wallet;
  const PublicKey key = make_test_wallet_key(sender).get_public_key();
  for (const Operation& operation : std::vector<Operation>{RotateKey{key}, Transfer{.recipient = 3, .amount = 1},
                                                           OpenAccount{key, test_currency}, CancelNonces{nonce}}) {
    const Transaction transaction{.sender = sender++, .nonce = nonce, .expiry_height = 10'000, .operation = operation};
    requests.emplace_back(ClientRequest(SubmitRequest{{sign_test_transaction(chain.chain_id, transaction)}, true}));
  }
  const Height height = 1 + nonce / 8;
  for (const Query& query :
       std::vector<Query>{StatusQuery{}, LookupQuery{{first_client_wallet + 1, nonce / 2}}, AccountsQuery{{1, sender}},
                          AccountProofQuery{sender}, HeadersQuery{height}, BlockQuery{height}}) {
    requests.emplace_back(ClientRequest(QueryRequest{nonce, query}));
  }
  return requests;
}

uint64_t run_mutated_traffic(uint64_t seed) {
  uint64_t mutant_count = 0;
  SimulatedCluster cluster(make_fuzz_cluster_options(seed));
  const NodeId faulty_peer = lying_peers.at(seed % lying_peers.size());
  if (faulty_peer.role == NodeRole::client) {
    send_client_mutants(cluster, mutant_count);
  } else {
    send_member_mutants(cluster, cluster.get_member(faulty_peer), mutant_count);
  }
  cluster.finish();
  return mutant_count;
}

}  // namespace proofledger
