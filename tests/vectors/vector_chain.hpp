#pragma once

#include <boost/json/array.hpp>
#include <map>

#include "api/json.hpp"
#include "support/test_ledger.hpp"

namespace proofledger {

/// The chain of the published test vectors: ten validators with unequal stake, and one block with every operation.
struct VectorChain {
  VectorChain();

  /// Returns the receipt of transactions[index] in a copy of the block that `epoch_chain` finalizes after its base.
  Receipt make_receipt(const TestChain& epoch_chain, uint32_t index) const;
  BlockHeader make_header(const TestChain& epoch_chain) const;

  std::vector<Account> accounts;
  TestChain chain;
  TestLedger ledger;
  std::vector<Transaction> transactions;
  CommittedBlockPtr block;
  /// They vacate, change and append slots, and replace the custody policy and the governance keys.
  std::vector<Handover> handovers;
  /// By epoch.
  std::vector<TestChain> epoch_chains;
};

KeySeed make_vector_wallet_seed(AccountId account_id);

boost::json::array make_key_vectors(const Hash& chain_id);
boost::json::array make_format_2_vectors(const Hash& chain_id);
/// Returns the receipts, account proofs and id proofs of a second block, by the names of their sections.
std::map<std::string, boost::json::array> make_id_vector_sections();
boost::json::array make_receipt_vectors(const VectorChain& source);
boost::json::array make_account_proof_vectors(const VectorChain& source);
boost::json::array make_registry_proof_vectors(const VectorChain& source);
void append_frozen_account_vectors(const VectorChain& source, boost::json::array& vectors);
std::vector<Operation> make_registry_operations(const Hash& chain_id);

}  // namespace proofledger
