// The vectors of a state whose registry has changed, and of the transactions that need one.

#include "ledger/state_hash.hpp"
#include "vectors/vector_chain.hpp"

namespace proofledger {
namespace {

constexpr CurrencyCode dinar{'K', 'W', 'D'};

RegistryDelta make_delta() {
  return {.currencies = {{dinar, 3}},
          .grants = {{Role::issuer, 0, dinar}, {Role::compliance_authority, 2}},
          .revocations = {{Role::registrar, 0}}};
}

/// Has two accounts, of which the second is frozen.
struct ChangedState {
  explicit ChangedState(const VectorChain& source, const std::vector<Generation>& generations = {})
      : accounts(source.accounts.begin(), source.accounts.begin() + 2),
        registry(source.ledger.executor->get_finalized_registry()) {
    accounts[1].is_frozen = true;
    apply_registry_delta(registry, make_delta());
    registry.generations = generations;
    registry.sequence += generations.size();
    tree_root = MerkleTree(hash_accounts(accounts)).get_root();
    BlockHeader header = source.block->header;
    header.state_root = hash_state_root(2, tree_root, hash_registry(registry));
    finality = source.chain.make_finality_proof({header});
  }

  std::vector<Account> accounts;
  Registry registry;
  Hash tree_root;
  FinalityProof finality;
};

}  // namespace

std::vector<Operation> make_registry_operations(const Hash& chain_id) {
  return {AtomicTransfer{.legs = {{1, 2, 100}, {4, 3, 15'000}, {2, 0, 1}}, .reference = {{'F', 'X'}}}, Issue{2, 500},
          Redeem{2, 7}, SetFrozen{3, true}, make_test_registry_change(chain_id, make_delta(), 2)};
}

boost::json::array make_registry_proof_vectors(const VectorChain& source) {
  boost::json::array vectors;
  const auto add_pair = [&](const std::string& name, RegistryAnswer answer) {
    vectors.push_back({{"name", name}, {"valid", true}, {"registry_proof", to_json(answer)}});
    ++answer.proof.registry.currencies.back().supply;
    vectors.push_back(
        {{"name", name + " with an altered supply"}, {"valid", false}, {"registry_proof", to_json(answer)}});
  };
  const AccountProof proof = source.ledger.committer->prove_finalized_account(0, 0);
  add_pair("genesis registry",
           {{source.ledger.executor->get_finalized_registry(), proof.account_count, compute_tree_root(proof).value()},
            source.chain.make_finality_proof({source.block->header})});
  const ChangedState state(source);
  add_pair("changed registry", {{state.registry, 2, state.tree_root}, state.finality});
  const ChangedState restored(source, {{449'000'000'000, 1, make_test_hash(1), 1, 1, true}});
  add_pair("restored registry", {{restored.registry, 2, restored.tree_root}, restored.finality});
  return vectors;
}

void append_frozen_account_vectors(const VectorChain& source, boost::json::array& vectors) {
  const ChangedState state(source);
  AccountProofAnswer answer{
      {1, state.accounts[1], 2, {hash_accounts(state.accounts).front()}, hash_registry(state.registry)},
      state.finality};
  vectors.push_back({{"name", "frozen, after a registry change"}, {"valid", true}, {"account_proof", to_json(answer)}});
  answer.proof.account.is_frozen = false;
  vectors.push_back({{"name", "omitted frozen flag"}, {"valid", false}, {"account_proof", to_json(answer)}});
}

}  // namespace proofledger
