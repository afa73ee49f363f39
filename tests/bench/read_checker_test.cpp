#include "bench/read_checker.hpp"

#include <gtest/gtest.h>

#include <boost/json/serialize.hpp>

#include "api/json.hpp"
#include "client/support/fake_ledger.hpp"

namespace proofledger {
namespace {

std::string format_response(const AccountProofAnswer& answer) {
  const boost::json::object final_state{{"height", answer.finality.headers.front().height},
                                        {"balance", std::to_string(answer.proof.account.balance)}};
  return boost::json::serialize(boost::json::object{{"final", final_state}, {"account_proof", to_json(answer)}});
}

TEST(ReadCheckerTest, RejectsAForgedAStaleAndAForeignBalance) {
  const std::vector<Account> accounts = make_test_accounts(4);
  const TestChain chain(make_test_chain_options(accounts));
  FakeLedger ledger(chain, accounts);
  ledger.finality_lag = 0;
  ledger.produce_block();
  const AccountProofAnswer stale = ledger.prove_account(1);
  ledger.produce_block();
  AccountProofAnswer answer = ledger.prove_account(1);

  ReadChecker checker(chain.get_context(), ReadKind::balance, /*omits_known_finality=*/false);
  EXPECT_TRUE(checker.verify_response(checker.plan_read(1), format_response(answer)));
  EXPECT_FALSE(checker.verify_response(checker.plan_read(1), format_response(stale)));
  EXPECT_FALSE(checker.verify_response(checker.plan_read(2), format_response(answer)));
  ++answer.proof.account.balance;
  EXPECT_FALSE(checker.verify_response(checker.plan_read(1), format_response(answer)));
}

}  // namespace
}  // namespace proofledger
