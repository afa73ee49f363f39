#include "proving/lease_worker.hpp"
#include "proving/proving_fixture.hpp"

namespace proofledger {
namespace {

constexpr uint32_t salting_count = 1024;
constexpr uint32_t account_count = 1 + (salting_count * salted_account_count_max);

/// Returns wallet 0, and accounts with the most signers.
std::vector<Account> make_accounts_with_signers() {
  SignerPolicy policy{.threshold = 2};
  for (AccountId index = 0; index < signer_count_max; ++index)
    policy.keys.push_back(make_test_wallet_key(index).get_public_key());
  std::ranges::sort(policy.keys);
  std::vector<Account> accounts = make_test_accounts(2);
  accounts.back().controls = OptionalControls({.signers = SignerState{.policy = policy}});
  accounts.resize(account_count, accounts.back());
  return accounts;
}

class JobSizeTest : public ProvingFixture {
 protected:
  JobSizeTest() : ProvingFixture(4, make_accounts_with_signers()) {}
  void SetUp() override { ASSERT_TRUE(provers.handle_message(0, encode(ProverResponse(ProverCapacity{64})))); }
};

TEST_F(JobSizeTest, JobsFitAMessageAndCoverTheLeaseHoweverLargeTheAccountsAre) {
  std::vector<Transaction> saltings;
  for (AccountId first_account = 1; first_account < account_count; first_account += salted_account_count_max) {
    saltings.push_back({.nonce = saltings.size(),
                        .operation = SaltAccounts{first_account, first_account + salted_account_count_max - 1}});
  }
  const OrderedBlockPtr block = append_batches(
      {seal_batch(chain.get_context().chain_id, key, {.producer_index = 0, .sequence = 0}, std::move(saltings))});
  LeaseWorker worker{proving, [](const OrderedBlockPtr&, const ProofRange&) {},
                     [](Height, uint32_t, const ProverReport&) {}};
  worker.add_lease(block->block->get_key(), {.range = {0, salting_count}, .segment_size = 64});
  worker.update();
  simulator.run_for(10ms);

  size_t transaction_count = 0;
  for (const auto& [peer, message] : transport.messages) {
    EXPECT_LE(message->size(), job_input_size_max);
    const auto job = std::get<JobRequest>(decode<ProverRequest>(*message).value());
    transaction_count += std::get<SegmentWitness>(job.input).transactions.size();
  }
  EXPECT_EQ(transaction_count, salting_count);
}

TEST_F(JobSizeTest, JobThatCannotBeSplitOrSentFailsInsteadOfBeingRetried) {
  SegmentWitness witness{.transactions = {Transaction()}, .id_tries = {Bytes(message_size_max)}};
  std::optional<Error> error;
  provers.submit_job(provers.create_task(), std::move(witness), 1,
                     [&](const Result<Proof>& proof) { error = proof.error(); });
  provers.handle_tick();
  EXPECT_TRUE(error && error->code == "job_too_large");
  EXPECT_TRUE(transport.messages.empty());
}

}  // namespace
}  // namespace proofledger
