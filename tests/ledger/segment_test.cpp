#include <functional>

#include "ledger/ledger_fixture.hpp"

namespace proofledger {
namespace {

constexpr uint32_t transaction_count = 9;

/// Block 2 opens an account in the middle, which then receives and sends. Wallet 1 has open nonce ranges.
class SegmentTest : public LedgerFixture {
 protected:
  SegmentTest() {
    const Transfer payment{.recipient = 7, .amount = 10};
    const Transfer funding{.recipient = wallet_count, .amount = 50};
    ledger.append_block({sign_operation(1, 4, payment), sign_operation(1, 8, payment)});
    ledger.append_block(
        {sign_operation(1, 2, payment), sign_operation(1, 4, payment), sign_operation(2, 0, funding),
         sign_operation(1, 6, payment),
         sign_operation(0, 0, OpenAccount{make_test_wallet_key(wallet_count).get_public_key(), test_currency}),
         sign_operation(2, 1, funding), sign_operation(wallet_count, 0, payment), sign_operation(1, 0, CancelNonces{1}),
         sign_operation(3, 0, payment)});
  }

  SegmentWitness build_witness(uint32_t begin, uint32_t end) {
    return ledger.committer->build_witness({2, begin, end});
  }
  std::string replay_witness(const SegmentWitness& witness) const {
    return get_error_code(replay_segment(chain, witness));
  }
  std::string replay_split_witness(const SegmentWitness& witness) const {
    const auto segments = split_witness(chain, witness, 2);
    if (!segments) return get_error_code(segments);
    const std::string code = replay_witness(segments->front());
    return code != "ok" ? code : replay_witness(segments->back());
  }
};

TEST_F(SegmentTest, EveryRangeLeadsFromCheckpointToCheckpoint) {
  std::vector<Checkpoint> checkpoints;
  checkpoints.reserve(transaction_count + 1);
  for (uint32_t index = 0; index < transaction_count; ++index)
    checkpoints.push_back(ledger.committer->compute_checkpoint(2, index));
  checkpoints.push_back(make_boundary_checkpoint(ledger.committer->commit_block(2)->header));
  for (uint32_t begin = 0; begin < transaction_count; ++begin) {
    for (uint32_t end = begin + 1; end <= transaction_count; ++end) {
      EXPECT_EQ(replay_segment(chain, build_witness(begin, end)).value(),
                (Statement{make_proof_context(chain), checkpoints[begin], checkpoints[end]}));
    }
  }
}

TEST_F(SegmentTest, RejectsABadSignatureAtEveryPosition) {
  for (uint32_t index = 0; index < transaction_count; ++index) {
    SegmentWitness witness = build_witness(0, transaction_count);
    witness.transactions[index].signature.bytes[5] ^= 1;
    EXPECT_EQ(replay_witness(witness), "signature_invalid") << index;
    EXPECT_EQ(find_invalid_signatures(witness.transactions, chain.chain_id), std::vector{index});
  }
}

TEST_F(SegmentTest, RejectsAnUnusableAccountKey) {
  // The all-zero key is a point of order 4.
  ledger.append_block(
      {sign_operation(0, 1, OpenAccount{PublicKey{}, test_currency}), sign_operation(4, 0, RotateKey{PublicKey{}})});
  for (const uint32_t index : {0U, 1U}) {
    EXPECT_EQ(replay_witness(ledger.committer->build_witness({3, index, index + 1})), "signature_invalid") << index;
  }
}

TEST_F(SegmentTest, RejectsMalformedWitnesses) {
  using Witness = SegmentWitness;
  const std::vector<std::pair<const char*, std::function<void(Witness&)>>> mutations{
      {"parent of another epoch", [](Witness& witness) { ++witness.parent_header.epoch; }},
      {"parent of another membership", [](Witness& witness) { witness.parent_header.next_membership_hash = {}; }},
      {"skipped height", [](Witness& witness) { ++witness.descriptor.height; }},
      {"wrapped height",
       [](Witness& witness) {
         witness.parent_header.height = UINT64_MAX;
         witness.descriptor.height = 0;
       }},
      {"other parent ordering id", [](Witness& witness) { witness.descriptor.parent_ordering_id = {}; }},
      {"oversized block",
       [](Witness& witness) { witness.descriptor.transaction_count = block_transaction_count_max + 1; }},
      {"segment past the block", [](Witness& witness) { --witness.descriptor.transaction_count; }},
      {"prefix declared complete",
       [](Witness& witness) {
         --witness.descriptor.transaction_count;
         witness.transactions.pop_back();
       }},
      {"other data root", [](Witness& witness) { witness.descriptor.data_root = {}; }},
      {"reordered transactions", [](Witness& witness) { std::swap(witness.transactions[0], witness.transactions[1]); }},
      {"extra data subtree", [](Witness& witness) { witness.data_frontier.subtree_roots.emplace_back(); }},
      {"extra outcome subtree", [](Witness& witness) { witness.outcome_frontier.subtree_roots.emplace_back(); }},
      {"wrapping data count", [](Witness& witness) { witness.data_frontier = {UINT32_MAX, std::vector<Hash>(32)}; }},
      {"more outcomes than transactions", [](Witness& witness) { witness.outcome_frontier = {4, {Hash()}}; }},
      {"no accounts", [](Witness& witness) { witness.account_count = 0; }},
      {"missing account", [](Witness& witness) { witness.accounts.pop_back(); }},
      {"missing id and account",
       [](Witness& witness) {
         witness.account_ids.pop_back();
         witness.accounts.pop_back();
       }},
      {"duplicate id", [](Witness& witness) { witness.account_ids[1] = witness.account_ids[0]; }},
      {"unsorted ids", [](Witness& witness) { std::swap(witness.account_ids[0], witness.account_ids[1]); }},
      {"extra sibling", [](Witness& witness) { witness.state_siblings.emplace_back(); }},
      {"missing sibling", [](Witness& witness) { witness.state_siblings.pop_back(); }},
      {"oversized balance", [](Witness& witness) { witness.accounts[0].balance = amount_max + 1; }},
      {"oversized supply", [](Witness& witness) { witness.accounts[0].balance = amount_max; }},
      {"range at next_nonce", [](Witness& witness) { witness.accounts[1].used_nonces = {{0, 1}}; }},
      {"adjacent ranges", [](Witness& witness) { witness.accounts[1].used_nonces = {{2, 3}, {4, 5}}; }},
      {"descending ranges", [](Witness& witness) { witness.accounts[1].used_nonces = {{7, 8}, {2, 3}}; }},
      {"inverted range", [](Witness& witness) { witness.accounts[1].used_nonces = {{5, 3}}; }},
      {"range past nonce_max", [](Witness& witness) { witness.accounts[1].used_nonces = {{5, UINT64_MAX}}; }},
      {"too many ranges",
       [](Witness& witness) {
         for (Nonce index = 0; index < nonce_range_count_max; ++index)
           witness.accounts[1].used_nonces.push_back({100 + 2 * index, 100 + 2 * index});
       }},
  };
  for (const uint32_t begin : {0, 3}) {
    for (const auto& [name, mutate_witness] : mutations) {
      SegmentWitness witness = build_witness(begin, transaction_count);
      mutate_witness(witness);
      EXPECT_EQ(replay_witness(witness), "witness_invalid") << name << " at transaction " << begin;
      EXPECT_EQ(replay_split_witness(witness), "witness_invalid") << name << " at transaction " << begin;
    }
  }
}

TEST_F(SegmentTest, OnlyAnEmptyBlockHasAnEmptySegment) {
  ledger.append_block({});
  SegmentWitness witness = ledger.committer->build_witness({3, 0, 0});
  EXPECT_EQ(replay_segment(chain, witness).value().end,
            make_boundary_checkpoint(ledger.committer->commit_block(3)->header));
  witness.descriptor.transaction_count = 1;
  EXPECT_EQ(replay_witness(witness), "witness_invalid");
}

TEST_F(SegmentTest, CannotClaimThatARecipientDoesNotExist) {
  ledger.append_block({sign_operation(4, 0, CancelNonces{0})});
  // The multiproof of the sender alone has the same shape for both account counts.
  SegmentWitness witness = ledger.committer->build_witness({3, 0, 1});
  witness.transactions = {sign_operation(4, 0, Transfer{.recipient = wallet_count, .amount = 1})};
  witness.descriptor.data_root = hash_transaction(witness.transactions.front());
  EXPECT_EQ(replay_witness(witness), "witness_invalid");
  witness.account_count = wallet_count;
  ASSERT_EQ(replay_witness(witness), "witness_invalid");
  EXPECT_EQ(replay_segment(chain, witness).error().message, "the accounts do not lead to the state root of height 2");
}

// A witness may describe another valid history. It must then begin at another checkpoint or execute another block, so
// that its proof never merges with those of the real history.
TEST_F(SegmentTest, NoMutatedByteContinuesTheSameBlockFromTheSameCheckpoint) {
  const auto get_ordering_id = [](const Checkpoint& end) {
    return end.is_block_boundary() ? end.sealed_block.ordering_id : end.open_ordering_id;
  };
  for (const auto& [begin, end] : {std::pair{0U, 2U}, {3U, 6U}, {7U, transaction_count}}) {
    const SegmentWitness witness = build_witness(begin, end);
    const Statement original = replay_segment(chain, witness).value();
    Bytes bytes = encode(witness);
    for (size_t offset = 0; offset < bytes.size(); ++offset) {
      bytes[offset] ^= 1;
      const Result<Statement> statement = decode<SegmentWitness>(bytes).and_then(
          [&](const SegmentWitness& mutated) { return replay_segment(chain, mutated); });
      bytes[offset] ^= 1;
      if (!statement || statement->begin != original.begin) continue;
      EXPECT_TRUE(begin == 0 && get_ordering_id(statement->end) != get_ordering_id(original.end)) << "byte " << offset;
    }
  }
}

TEST_F(SegmentTest, SubstitutedTransactionsCannotBeSealed) {
  SegmentWitness first = build_witness(0, 1);
  first.transactions = {sign_operation(1, 2, Transfer{.recipient = 7, .amount = 10, .reference = {{1}}})};
  const Checkpoint forged = replay_segment(chain, first).value().end;
  SegmentWitness rest = build_witness(1, transaction_count);
  const Checkpoint expected = replay_segment(chain, rest).value().begin;
  EXPECT_EQ(forged.state_root, expected.state_root);
  EXPECT_NE(forged.progress_hash, expected.progress_hash);
  rest.data_frontier.subtree_roots = hash_transactions(first.transactions);
  EXPECT_EQ(replay_witness(rest), "witness_invalid");
}

}  // namespace
}  // namespace proofledger
