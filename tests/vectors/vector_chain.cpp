#include "vectors/vector_chain.hpp"

#include "ledger/effects.hpp"
#include "ledger/nonce_tree.hpp"

namespace proofledger {
namespace {

constexpr AccountId yen_account = 4;

SigningKey make_wallet_key(AccountId account_id) {
  return SigningKey(make_vector_wallet_seed(account_id));
}

std::vector<Account> make_accounts() {
  std::vector<Account> accounts = make_test_accounts(5, Amount{1} << 60);
  for (AccountId id = 0; id < accounts.size(); ++id) accounts[id].key = make_wallet_key(id).get_public_key();
  accounts[yen_account].currency = {'J', 'P', 'Y'};
  NonceTree tree;
  for (const NonceRange range : {NonceRange{1, 1500}, {70'000, 70'002}, {Nonce{1} << 63, (Nonce{1} << 63) + 600}}) {
    tree.insert_nonces(range);
  }
  accounts[3].salt = UINT64_MAX - 5;
  accounts[3].omitted_nonces = {all_nonces};
  accounts[3].nonce_tree = tree.encode_nodes({all_nonces});
  return accounts;
}

TestChainOptions make_options(std::span<const Account> accounts) {
  // The total is 30, and the first five validators have exactly two-thirds of it.
  return make_test_chain_options(accounts, {.validator_count = 10,
                                            .stakes = {4, 4, 4, 4, 4, 1, 2, 2, 2, 3},
                                            .relay_indexes = {1},
                                            .currencies = {{.code = test_currency, .decimal_count = 2},
                                                           {.code = accounts[yen_account].currency}}});
}

std::vector<Transaction> make_transactions(const Hash& chain_id) {
  const PublicKey new_key = make_wallet_key(9).get_public_key();
  std::vector<Transaction> transactions{
      {.sender = 1, .nonce = 0, .operation = Transfer{.recipient = 2, .amount = 1250, .reference = {{'I', 'N', 'V'}}}},
      {.sender = 1, .nonce = nonce_max, .operation = Transfer{.recipient = 2, .amount = amount_max}},
      {.sender = 1, .nonce = 5, .operation = Transfer{.recipient = UINT32_MAX, .amount = 1}},
      {.sender = 2, .nonce = 0, .operation = Transfer{.recipient = yen_account, .amount = 1}},
      {.sender = 0, .nonce = 0, .operation = OpenAccount{.owner_key = new_key, .currency = test_currency}},
      {.sender = 0, .nonce = 1, .operation = OpenAccount{.owner_key = new_key, .currency = {'E', 'U', 'R'}}},
      {.sender = 2, .nonce = 1, .operation = OpenAccount{.owner_key = new_key, .currency = test_currency}},
      {.sender = 3, .nonce = 0, .operation = RotateKey{new_key}},
      {.sender = 1, .nonce = 10, .operation = CancelNonces{20}},
      {.sender = 0, .nonce = 7, .operation = SaltAccounts{1, 2}},
  };
  for (Transaction& transaction : transactions) {
    transaction.expiry_height = UINT64_MAX - transaction.sender;
    sign_transaction(transaction, chain_id, make_wallet_key(transaction.sender));
  }
  return transactions;
}

std::vector<MembershipDelta> make_deltas() {
  return {{.epoch = 0,
           .validators = {{.index = 5}, {6, make_test_validator(6, 3)}},
           .producers = {{4, make_test_producer(4, true)}},
           .provers = {{.index = 3}}},
          {.epoch = 1,
           .validators = {{5, make_test_validator(5)}, {10, make_test_validator(10, 2, true)}},
           .producers = {{.index = 4}},
           .custody_policy = CustodyPolicy{.signer_count_min = 4, .failure_domain_count_min = 3},
           .governance = GovernanceUpdate{{make_test_governance_key(7).get_public_key()}, 1}}};
}

}  // namespace

KeySeed make_vector_wallet_seed(AccountId account_id) {
  return {make_test_hash(account_id).bytes};
}

VectorChain::VectorChain()
    : accounts(make_accounts()),
      chain(make_options(accounts)),
      ledger(chain.get_context(), accounts),
      transactions(make_transactions(chain.get_context().chain_id)),
      epoch_chains{chain} {
  ledger.append_block(transactions, RulesVersion::version_2);
  block = ledger.committer->commit_block(1);
  ledger.finalize(1);
  for (const MembershipDelta& delta : make_deltas()) {
    const TestChain current = epoch_chains.back();
    handovers.push_back(current.make_handover(make_header(current), delta));
    epoch_chains.push_back(current.make_next_chain(handovers.back()));
  }
  // These are not in the block, and have no receipt.
  transactions.push_back({.sender = 1,
                          .nonce = 1,
                          .operation = ChangeMembership{std::make_shared<const MembershipChange>(
                              chain.make_membership_change(handovers.front().delta))}});
  sign_transaction(transactions.back(), chain.get_context().chain_id, make_wallet_key(1));
  const Hash& chain_id = chain.get_context().chain_id;
  for (const Operation& operation : make_registry_operations(chain_id)) {
    Transaction& transaction = transactions.emplace_back(Transaction{1, 2, 30, operation});
    for (const AccountId id : list_cosigners(1, operation))
      cosign_transaction(transaction, chain_id, id, make_wallet_key(id));
    sign_transaction(transaction, chain_id, make_wallet_key(1));
  }
}

BlockHeader VectorChain::make_header(const TestChain& epoch_chain) const {
  const ChainContext& context = epoch_chain.get_context();
  BlockHeader header = block->header;
  header.epoch = context.membership.epoch;
  header.height = context.base_header.height + 1;
  header.parent_hash = hash_header(context.base_header);
  header.next_membership_hash = context.membership_hash;
  return header;
}

Receipt VectorChain::make_receipt(const TestChain& epoch_chain, uint32_t index) const {
  const std::vector<OutcomeRecord>& records = block->outcomes.records;
  return {transactions.at(index),
          {.indexes = {index},
           .records = {records.at(index)},
           .siblings = MerkleTree(hash_outcome_records(records)).create_multiproof({&index, 1}),
           .finality = epoch_chain.make_finality_proof({make_header(epoch_chain)})}};
}

}  // namespace proofledger
