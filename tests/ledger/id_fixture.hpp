#pragma once

#include "ledger/registry_fixture.hpp"

namespace proofledger {

/// In addition to the RegistryFixture, wallets 0 to 2 have enabled ids. Wallet 3 is a legacy wallet.
class IdFixture : public RegistryFixture {
 protected:
  using RegistryFixture::RegistryFixture;

  static constexpr AccountId legacy_wallet = 3;
  static constexpr Transfer payment{.recipient = 2, .amount = 10};
  static constexpr Transfer overdraft{.recipient = 2, .amount = amount_max};

  void SetUp() override {
    RegistryFixture::SetUp();
    for (const AccountId account_id : {0, 1, 2}) {
      ASSERT_EQ(execute(sign_attempt(account_id, {enable_ids_id}, EnableIds())), "applied");
    }
  }

  PaymentAttempt make_attempt(AccountId account_id, std::string_view key, uint16_t attempt = 0) const {
    return make_test_payment(chain.chain_id, account_id, key, attempt);
  }

  Transaction sign_again(const Transaction& transaction) const {
    return sign_test_format_2(chain.chain_id, transaction);
  }

  Transaction sign_attempt(AccountId sender, const PaymentAttempt& attempt, const Operation& operation) const {
    return sign_again({.sender = sender, .expiry_height = 1000, .operation = operation, .payment = attempt});
  }

  /// Executes an attempt of wallet 1.
  std::string execute_key(std::string_view key, uint16_t attempt, const Operation& operation) {
    return execute(sign_attempt(1, make_attempt(1, key, attempt), operation));
  }

  /// Finalizes all blocks, and returns the proven last attempt of the key and its state, as in "0 applied".
  std::string prove_key(AccountId account_id, std::string_view key) {
    const Hash state_root = get_state_root();
    ledger.finalize(ledger.executor->get_executed_height());
    const PaymentId id = make_attempt(account_id, key).id;
    const IdProof proof = ledger.committer->prove_finalized_ids(account_id, {&id, 1});
    EXPECT_EQ(get_error_code(verify_id_proof(proof, state_root)), "ok");
    const IdStatus status = read_id_status(proof, id).value();
    return fmt::format("{} {}", status.attempt, get_attempt_state_name(status.state));
  }

  /// Appends an empty block, because the last one may be finalized.
  Hash get_state_root() {
    ledger.append_block({});
    return get_header().state_root;
  }
};

}  // namespace proofledger
