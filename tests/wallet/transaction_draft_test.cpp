#include "wallet/transaction_draft.hpp"

#include <gmock/gmock.h>

#include "support/test_ledger.hpp"

namespace proofledger {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

const Hash chain_id = make_test_hash(1);

TransactionDraft reload_draft(const TransactionDraft& draft) {
  return parse_draft_file(format_draft_file(draft), chain_id).value();
}

/// Wallet 0 sends it, and wallets 1 and 2 cosign.
TransactionDraft make_draft(TransactionFormat format) {
  const bool has_key = format == TransactionFormat::version_2;
  const CurrencyCode currency = has_key ? test_currency : CurrencyCode();
  TransactionDraft draft{chain_id,
                         {.operation = AtomicTransfer{{{1, 3, 5, currency}, {2, 3, 6, currency}}}, .format = format}};
  if (has_key) {
    draft.idempotency_key = "deal";
    draft.transaction.nonce = no_nonce;
    draft.transaction.payment = make_test_payment(chain_id, 0, "deal");
  }
  return reload_draft(draft);
}

void sign_draft(TransactionDraft& draft, std::initializer_list<AccountId> account_ids) {
  for (const AccountId account_id : account_ids) {
    ASSERT_TRUE(draft.add_signature(account_id, make_test_wallet_key(account_id)));
    draft = reload_draft(draft);
  }
}

void expect_complete(const TransactionDraft& draft) {
  EXPECT_THAT(draft.list_missing_signers(), IsEmpty());
  EXPECT_THAT(find_invalid_signatures({&draft.transaction, 1}, chain_id), IsEmpty());
}

TEST(TransactionDraft, ApprovalsOfCopiesMergeAndPrecedeTheSignatures) {
  TransactionDraft draft = make_draft(TransactionFormat::version_2);
  const Hash digest = draft.compute_digest();
  sign_draft(draft, {0, 1, 2, 0, 1});
  TransactionDraft copy = draft;
  ASSERT_TRUE(draft.add_approval(1, make_test_wallet_key(8)));
  ASSERT_TRUE(copy.add_approval(1, make_test_wallet_key(9)));
  sign_draft(copy, {0});
  ASSERT_TRUE(draft.merge_signatures(copy));
  EXPECT_THAT(draft.list_missing_signers(), ElementsAre(1, 2, 0));
  sign_draft(draft, {0, 1, 2});
  ASSERT_TRUE(draft.add_approval(1, make_test_wallet_key(9)));
  expect_complete(draft);
  EXPECT_EQ(get_approvals(draft.transaction).size(), 2);
  EXPECT_EQ(draft.compute_digest(), digest);
}

TEST(TransactionDraft, ApprovalSurvivesAnotherKeyButNoOtherTerms) {
  TransactionDraft draft = make_draft(TransactionFormat::version_2);
  EXPECT_EQ(get_error_code(draft.add_approval(3, make_test_wallet_key(8))), "not_a_signer");
  ASSERT_TRUE(draft.add_approval(1, make_test_wallet_key(8)));
  draft.set_public_key(1, make_test_wallet_key(9).get_public_key());
  EXPECT_EQ(get_approvals(reload_draft(draft).transaction).size(), 1);
  TransactionDraft changed = draft;
  ++changed.transaction.generation;
  EXPECT_EQ(get_error_code(parse_draft_file(format_draft_file(changed), chain_id)), "signature_invalid");
  draft.set_cosigner_payment(1, make_test_payment(chain_id, 1, "purchase"));
  EXPECT_THAT(get_approvals(draft.transaction), IsEmpty());
}

TEST(TransactionDraft, NobodySignsBeforeAllPublicKeysAreKnown) {
  TransactionDraft draft = make_draft(TransactionFormat::version_2);
  const Hash digest = draft.compute_digest();
  sign_draft(draft, {0, 2});
  EXPECT_THAT(draft.list_missing_signers(), ElementsAre(1, 2, 0));
  sign_draft(draft, {1, 0, 2});
  expect_complete(draft);
  EXPECT_EQ(draft.compute_digest(), digest);
}

TEST(TransactionDraft, AnotherKeyOfACosignerRemovesTheSignatures) {
  TransactionDraft draft = make_draft(TransactionFormat::version_2);
  sign_draft(draft, {0, 1, 2, 0});
  TransactionDraft copy = draft;
  draft.set_cosigner_payment(1, make_test_payment(chain_id, 1, "own"));
  EXPECT_THAT(draft.list_missing_signers(), ElementsAre(1, 2, 0));
  EXPECT_EQ(get_error_code(copy.merge_signatures(draft)), "draft_mismatch");
  copy = draft;
  sign_draft(draft, {1});
  sign_draft(copy, {0, 2});
  ASSERT_TRUE(draft.merge_signatures(copy));
  expect_complete(draft);
}

TEST(TransactionDraft, KeyMustBeThatOfThePayment) {
  TransactionDraft draft = make_draft(TransactionFormat::version_2);
  for (const auto& key : {std::optional<std::string>("other"), std::optional<std::string>()}) {
    draft.idempotency_key = key;
    EXPECT_EQ(get_error_code(parse_draft_file(format_draft_file(draft), chain_id)), "draft_mismatch");
  }
}

TEST(TransactionDraft, DraftOfFormat1IsSignedWithItsSenderLast) {
  TransactionDraft draft = make_draft(TransactionFormat::version_1);
  TransactionDraft copy = draft;
  EXPECT_EQ(get_error_code(draft.add_signature(0, make_test_wallet_key(0))), "cosignature_missing");
  sign_draft(draft, {1});
  sign_draft(copy, {2});
  ASSERT_TRUE(draft.merge_signatures(copy));
  sign_draft(draft, {0});
  ASSERT_TRUE(copy.merge_signatures(draft));
  expect_complete(copy);
}

}  // namespace
}  // namespace proofledger
