#pragma once

#include "ledger/generation_rules.hpp"
#include "ledger/id_fixture.hpp"

namespace proofledger {

/// Signs with keys that the test names by their index in make_test_wallet_key(). A block's timestamp is its height.
class ControlFixture : public IdFixture {
 protected:
  using IdFixture::IdFixture;

  static constexpr AccountId compliance_authority = 3;

  static PublicKey get_key(uint32_t key_index) { return make_test_wallet_key(key_index).get_public_key(); }

  /// Returns an unsigned transaction of format 2 with a new nonce or, for a Reserve, a new id.
  Transaction make_transaction(AccountId sender, const Operation& operation) {
    Transaction transaction{sender, next_nonces[sender]++, 100'000, operation};
    if (find_kind<Reserve>(operation) != nullptr)
      transaction.payment = make_attempt(sender, std::to_string(transaction.nonce));
    transaction.generation = ledger.executor->get_executed_registry().get_generation();
    return sign_again(transaction);
  }

  void add_approvals(Transaction& transaction, AccountId account_id, const std::vector<uint32_t>& key_indexes) const {
    for (const uint32_t index : key_indexes)
      add_approval(transaction, make_approval(transaction, chain.chain_id, account_id, make_test_wallet_key(index)));
  }

  /// `key_indexes` has the keys of the parties that do not sign with their wallet's initial one.
  Transaction sign_with(Transaction transaction, const std::map<AccountId, uint32_t>& key_indexes) const {
    const auto select_key = [&](AccountId account_id) {
      return make_test_wallet_key(key_indexes.contains(account_id) ? key_indexes.at(account_id) : account_id);
    };
    const std::vector cosignatures(get_cosignatures(transaction.operation).begin(),
                                   get_cosignatures(transaction.operation).end());
    transaction.public_key = select_key(transaction.sender).get_public_key();
    for (const Cosignature& entry : cosignatures)
      set_cosignature(transaction,
                      {entry.account_id, select_key(entry.account_id).get_public_key(), {}, entry.payment});
    for (const Cosignature& entry : cosignatures)
      cosign_transaction(transaction, chain.chain_id, entry.account_id, select_key(entry.account_id));
    sign_transaction(transaction, chain.chain_id, select_key(transaction.sender));
    return transaction;
  }

  std::string send(AccountId sender, const Operation& operation) {
    return execute(make_transaction(sender, operation));
  }
  std::string send_with(AccountId sender, const Operation& operation, uint32_t key_index,
                        const std::vector<uint32_t>& approver_indexes = {}) {
    Transaction transaction = make_transaction(sender, operation);
    add_approvals(transaction, sender, approver_indexes);
    return execute(sign_with(transaction, {{sender, key_index}}));
  }
  void set_frozen(AccountId account_id, bool is_frozen) {
    ASSERT_EQ(execute(compliance_authority, SetFrozen{account_id, is_frozen}), "applied");
  }

  /// Makes `timestamp_ms` the timestamp of the next block.
  void advance_time(uint64_t timestamp_ms) {
    ASSERT_LT(ledger.executor->get_executed_height(), timestamp_ms);
    while (ledger.executor->get_executed_height() + 1 < timestamp_ms) ledger.append_block({});
  }

  /// Executes `transaction` in a block with any timestamp. No later block can use execute().
  Outcome execute_at(const Transaction& transaction, uint64_t timestamp_ms) {
    Block block = *make_test_block(ledger.block_keys.back(), {transaction});
    block.descriptor.timestamp_ms = timestamp_ms;
    ledger.block_keys.push_back({block.descriptor.height, block.ordering_id});
    return std::get<Outcome>(ledger.executor->execute_block(std::make_shared<Block>(block))->results.results.front());
  }

  void start_generation(uint64_t number, bool suspends_payments = false) {
    StartGeneration operation{
        .start = {.generation = {number, 1, make_test_hash(1)}, .suspends_payments = suspends_payments}};
    const Hash claim = hash_governance_claim(chain.chain_id, operation.start);
    for (const uint32_t index : {0U, 1U})
      operation.signatures.push_back({index, make_test_governance_key(index).sign(claim.bytes)});
    execute(make_generation_transaction(operation, chain.chain_id, make_test_wallet_key(99)));
    ASSERT_EQ(ledger.executor->get_executed_registry().get_generation(), number);
  }

  Account get_account(AccountId account_id) const { return ledger.executor->find_executed_account(account_id).value(); }

  /// Returns the error code of a prover for a block of `transaction`, after `modify` has changed its witness.
  std::string replay_transaction(const Transaction& transaction,
                                 const std::function<void(SegmentWitness&)>& modify = {}) {
    const Height height = ledger.append_block({transaction})->block->descriptor.height;
    SegmentWitness witness = ledger.committer->build_witness({height, 0, 1});
    ledger.roll_back(height - 1);
    if (modify) modify(witness);
    return get_error_code(replay_segment(chain, witness));
  }
};

}  // namespace proofledger
