#pragma once

#include <gtest/gtest.h>

#include "ledger/effects.hpp"
#include "support/test_ledger.hpp"

namespace proofledger {

/// Four USD wallets, and a registry change that adds PHP and makes wallet 0 the issuer of both currencies and wallet 3
/// the compliance authority. Wallets 4 and 5 are empty and in PHP.
class RegistryFixture : public testing::Test {
 protected:
  static constexpr CurrencyCode peso{'P', 'H', 'P'};

  explicit RegistryFixture(ReleaseNumber release = initial_release)
      : test_chain(make_test_chain_options(accounts, {.governance_key_count = 3, .release = release})) {}

  void SetUp() override {
    ASSERT_EQ(execute(1, sign_delta({.currencies = {{peso, 2}},
                                     .grants = {{Role::issuer, 0, peso},
                                                {Role::issuer, 0, test_currency},
                                                {Role::compliance_authority, 3}}})),
              "applied");
    for (const AccountId account_id : {4, 5}) {
      ASSERT_EQ(execute(0, OpenAccount{make_test_wallet_key(account_id).get_public_key(), peso}), "applied");
    }
  }

  ChangeRegistry sign_delta(const RegistryDelta& delta, uint32_t signer_count = 2) const {
    return make_test_registry_change(chain.chain_id, delta, signer_count);
  }

  Transaction sign_operation(AccountId sender, const Operation& operation) {
    return cosign_test_transaction(
        chain.chain_id,
        {.sender = sender, .nonce = next_nonces[sender]++, .expiry_height = 1000, .operation = operation});
  }

  /// Executes a block of `transaction`, checks that a prover derives the same header, and returns the result's name.
  std::string execute(const Transaction& transaction) {
    const ExecutedBlockPtr executed = ledger.append_block({transaction});
    const Height height = executed->block->descriptor.height;
    const auto witness = decode<SegmentWitness>(encode(ledger.committer->build_witness({height, 0, 1})));
    EXPECT_EQ(replay_segment(chain, witness.value()).value().end, make_boundary_checkpoint(get_header()));
    return std::visit(Overloaded{[](Outcome outcome) { return get_outcome_name(outcome); },
                                 [](SkipReason reason) { return get_skip_reason_name(reason); }},
                      executed->results.results.front());
  }
  std::string execute(AccountId sender, const Operation& operation) {
    return execute(sign_operation(sender, operation));
  }

  BlockHeader get_header() const {
    return ledger.committer->commit_block(ledger.executor->get_executed_height())->header;
  }
  Amount get_balance(AccountId account_id) const { return ledger.executor->get_executed_balance(account_id); }
  Amount get_supply(const CurrencyCode& code) const {
    return ledger.executor->get_executed_registry().find_currency(code)->supply;
  }

  const std::vector<Account> accounts = make_test_accounts(4);
  const TestChain test_chain;
  const ChainContext& chain = test_chain.get_context();
  TestLedger ledger{chain, accounts};
  std::map<AccountId, Nonce> next_nonces;
};

}  // namespace proofledger
