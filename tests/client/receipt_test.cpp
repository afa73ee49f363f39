#include "client/simulated_client.hpp"

namespace proofledger {
namespace {

struct Forgery {
  const char* name;
  std::function<void(const TestChain&, OutcomeProof&)> modify_proof;
};

void PrintTo(const Forgery& forgery, std::ostream* stream) {
  *stream << forgery.name;
}

/// Makes the records and the header agree on a failure, without a certificate for that header.
void forge_failure(OutcomeProof& proof) {
  for (OutcomeRecord& record : proof.records) record.outcome = Outcome::insufficient_funds;
  BlockHeader& header = proof.finality.headers.front();
  header.outcome_root = compute_multiproof_root(
                            {header.outcome_count, proof.indexes, hash_outcome_records(proof.records), proof.siblings})
                            .value();
}

const std::array forgeries{
    Forgery{"changed_outcome", [](auto&, auto& proof) { proof.records.front().outcome = Outcome::insufficient_funds; }},
    Forgery{"extra_sibling", [](auto&, auto& proof) { proof.siblings.emplace_back(); }},
    Forgery{"missing_index", [](auto&, auto& proof) { proof.indexes.pop_back(); }},
    Forgery{"no_headers", [](auto&, auto& proof) { proof.finality.headers.clear(); }},
    Forgery{"uncertified_header", [](auto&, auto& proof) { forge_failure(proof); }},
    Forgery{"vote_without_signature",
            [](auto&, auto& proof) {
              forge_failure(proof);
              proof.finality.certificate.vote.justify_tip = make_reference(proof.finality.headers.back());
            }},
    Forgery{"minority_certificate",
            [](auto& chain, auto& proof) {
              forge_failure(proof);
              const Vote vote = chain.make_finality_proof(proof.finality.headers).certificate.vote;
              proof.finality.certificate = chain.make_quorum_certificate(vote, std::vector<uint32_t>{0, 1});
            }},
    Forgery{"certificate_of_another_chain",
            [](auto&, auto& proof) {
              forge_failure(proof);
              proof.finality = TestChain(TestChainOptions{.salt = 1}).make_finality_proof(proof.finality.headers);
            }},
};

class ForgedReceipt : public testing::TestWithParam<Forgery> {};

TEST_P(ForgedReceipt, IsDiscardedAndTheTrueOneIsFetchedElsewhere) {
  SimulatedClient client;
  client.behaviors[1].modify_response = make_response_modifier<ReceiptNotice>(
      [&](ReceiptNotice& notice) { GetParam().modify_proof(client.chain, notice.proof); });
  client.submit_rounds(3);
  client.expect_all_applied(1s);
  EXPECT_GE(client.get_core().get_statistics().invalid_response_count, 1);
}

TEST_P(ForgedReceipt, FailsOfflineVerification) {
  SimulatedClient client;
  Receipt receipt = client.submit_and_wait(client.make_transfer({})).extract_receipt();
  ASSERT_TRUE(verify_receipt(client.chain.get_context(), receipt));
  GetParam().modify_proof(client.chain, receipt.proof);
  EXPECT_FALSE(verify_receipt(client.chain.get_context(), receipt));
}

INSTANTIATE_TEST_SUITE_P(Forgeries, ForgedReceipt, testing::ValuesIn(forgeries), testing::PrintToStringParamName());

TEST(ClientReceipts, DiscardsATruncatedNotice) {
  SimulatedClient client;
  client.behaviors[1].truncates_receipts = true;
  client.submit_rounds(3);
  client.expect_all_applied(1s);
  EXPECT_EQ(client.simulator.get_network().get_rejected_messages().at(0).error.code, ErrorCode("malformed"));
}

TEST(ClientReceipts, DoesNotTakeAValidReceiptOfAnotherNonceForItsOwn) {
  SimulatedClient client({.submission_timeout = 3s});
  const Receipt earlier = client.submit_and_wait(client.make_transfer({})).extract_receipt();
  for (ProducerBehavior& behavior : client.behaviors) {
    behavior.modify_response = make_response_modifier<ReceiptNotice>(
        [&](ReceiptNotice& notice) { notice = {earlier.proof, {earlier.transaction}}; });
  }
  EXPECT_EQ(client.submit_and_wait(client.make_transfer({.nonce = 1})).status, SubmissionStatus::timed_out);
}

TEST(ClientReceipts, VerifiesTheTransactionOfAnOfflineReceipt) {
  SimulatedClient client;
  const ChainContext& chain = client.chain.get_context();
  const Receipt receipt = client.submit_and_wait(client.make_transfer({})).extract_receipt();
  EXPECT_EQ(get_error_code(verify_receipt(chain, {client.make_transfer({.amount = 2}), receipt.proof})),
            "receipt_transaction_mismatch");
  Receipt widened = receipt;
  widened.proof.records.front().last_nonce = 5;
  EXPECT_EQ(get_error_code(verify_receipt(chain, widened)), "receipt_nonce_mismatch");
  EXPECT_EQ(get_error_code(verify_receipt(chain, {receipt.transaction, {}})), "receipt_record_count");
}

TEST(ClientReceipts, DoesNotAcceptABadSignatureForACachedVote) {
  SimulatedClient client;
  FinalityVerifier verifier(client.chain.get_context());
  FinalityProof proof = client.ledger.prove_finality(1);
  ASSERT_TRUE(verifier.verify_finality(proof));
  proof.certificate.aggregate.signature = client.ledger.prove_finality(2).certificate.aggregate.signature;
  EXPECT_FALSE(verifier.verify_finality(proof));
}

TEST(ClientConflicts, ReturnsTheOriginalOutcomeOfTheSamePayment) {
  SimulatedClient client;
  const Transaction original = client.make_transfer({.amount = test_wallet_balance + 1});
  const Height height = client.submit_and_wait(original).get_height();
  const SubmissionResult result =
      client.submit_and_wait(client.make_transfer({.amount = test_wallet_balance + 1, .expiry_height = 900}));
  ASSERT_EQ(result.status, SubmissionStatus::finalized);
  EXPECT_EQ(result.transaction, original);
  EXPECT_EQ(result.get_height(), height);
  EXPECT_EQ(result.get_record().outcome, Outcome::insufficient_funds);
}

TEST(ClientConflicts, GivesBothRivalsTheReceiptOfTheWinner) {
  SimulatedClient client;
  const std::array rivals{client.make_transfer({.amount = 1}), client.make_transfer({.amount = 2})};
  ASSERT_TRUE(client.submit_transactions(rivals));
  ASSERT_TRUE(client.wait_for_results(1s));
  EXPECT_EQ(client.results[0].status, SubmissionStatus::finalized);
  EXPECT_EQ(client.results[1].status, SubmissionStatus::conflict);
  EXPECT_EQ(client.results[1].transaction, rivals[0]);
  EXPECT_TRUE(verify_receipt(client.chain.get_context(), client.results[1].extract_receipt()));
}

TEST(ClientConflicts, ReportsACancellationThatCoversTheNonce) {
  SimulatedClient client;
  const Transaction cancellation = sign_test_transaction(
      client.chain.get_context().chain_id, {.expiry_height = UINT64_MAX, .operation = CancelNonces{nonce_max}});
  EXPECT_EQ(client.submit_and_wait(cancellation).status, SubmissionStatus::finalized);
  const SubmissionResult result = client.submit_and_wait(client.make_transfer({.nonce = 77}));
  EXPECT_EQ(result.status, SubmissionStatus::conflict);
  EXPECT_EQ(result.transaction, cancellation);
}

TEST(ClientConflicts, IgnoresASubstitutedTransaction) {
  for (const Amount claimed_amount : {1, 2}) {
    SimulatedClient client({.submission_timeout = 3s});
    client.submit_and_wait(client.make_transfer({.amount = 3}));
    for (ProducerBehavior& behavior : client.behaviors) {
      behavior.modify_response = make_response_modifier<ReceiptNotice>([&](ReceiptNotice& notice) {
        notice.other_transactions = {client.make_transfer({.amount = claimed_amount})};
      });
    }
    EXPECT_EQ(client.submit_and_wait(client.make_transfer({.amount = 1})).status, SubmissionStatus::timed_out);
  }
}

}  // namespace
}  // namespace proofledger
