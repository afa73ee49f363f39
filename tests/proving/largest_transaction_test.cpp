// Every transaction that admission can accept fits the messages that order and prove it.

#include "availability/messages.hpp"
#include "ledger/generation_rules.hpp"
#include "ledger/id_slots.hpp"
#include "ledger/unprovable_transactions.hpp"
#include "prover/step_queue.hpp"
#include "proving/lease_worker.hpp"
#include "proving/proving_fixture.hpp"
#include "support/largest_transactions.hpp"

namespace proofledger {
namespace {

/// Returns the encoded size of the path to a slot that has a sibling at each of its bits.
size_t measure_longest_id_path() {
  IdEntries entries(slot_bit_count + 1, {.states = {{1, 0}}});
  for (uint32_t bit_index = 0; bit_index < slot_bit_count; ++bit_index)
    entries[slot_bit_count - bit_index].slot.bytes[bit_index / 8] = 0x80 >> (bit_index % 8);
  return encode(PartialIdTrie(PartialIdTrie::Node::from_entries(entries, {&entries.front().slot, 1}))).size();
}

/// Returns what `witness` can gain in the states that no test can build: with 2^32 accounts, a full registry, and keys
/// that share the longest prefixes.
size_t compute_growth_max(const SegmentWitness& witness) {
  static const size_t id_path_size = measure_longest_id_path();
  static const size_t registry_size =
      encode(Registry{.currencies = std::vector<Currency>(registry_currency_count_max),
                      .roles = std::vector(registry_role_count_max + 1, RoleAssignment{.currency = test_currency}),
                      .generations = std::vector<Generation>(generation_count_max)})
          .size();
  // Two hashes for each level exceed a sibling with its count and tags.
  constexpr size_t level_size = 2 * sizeof(Hash);
  constexpr size_t reservation_path_size = 8 * sizeof(Hash) * level_size;
  constexpr size_t account_path_size = 8 * sizeof(AccountId) * level_size;
  return (list_id_slots(witness.transactions).size() * id_path_size) + registry_size + reservation_path_size +
         (witness.accounts.size() * account_path_size);
}

std::vector<ProofProfile> list_profiles() {
  std::vector<ProofProfile> profiles;
  for (const char* name : {"dev", "reference", "stark", "whir"}) profiles.push_back(find_proof_profile(name).value());
  // Its segments have one transaction, and its proofs are the largest.
  profiles.push_back({.name = "extreme", .transfer_cpu_us = 1'000'000, .proof_size = proof_size_max});
  return profiles;
}

class LargestTransactionTest : public ProvingFixture, public testing::WithParamInterface<ProofProfile> {
 protected:
  LargestTransactionTest() : ProvingFixture(4, get_largest_accounts(), GetParam()) {}
  void SetUp() override { ASSERT_TRUE(provers.handle_message(0, encode(ProverResponse(ProverCapacity{1024})))); }

  /// Returns the jobs that were sent since the last call, with their sizes, after checking them as a prover does.
  std::vector<std::pair<JobRequest, size_t>> take_jobs() {
    std::vector<std::pair<JobRequest, size_t>> jobs;
    for (const auto& [peer, message] : std::exchange(transport.messages, {})) {
      EXPECT_LE(message->size(), message_size_max);
      const ProverRequest request = decode<ProverRequest>(*message).value();
      const auto* job = std::get_if<JobRequest>(&request);
      if (job == nullptr) continue;
      EXPECT_EQ(get_error_code(validate_job_size(*job, proof_profile)), "ok");
      jobs.emplace_back(*job, message->size());
    }
    return jobs;
  }

  /// Returns those that pass the decoder and admission's checks without a state.
  std::vector<Transaction> list_admissible_transactions() const {
    const Hash& chain_id = chain.get_context().chain_id;
    std::vector<Transaction> transactions = make_extreme_transactions(chain_id);
    std::erase_if(transactions, [&](const Transaction& transaction) {
      return !decode<Transaction>(encode(transaction)) ||
             !find_unprovable_transactions({&transaction, 1}, chain_id).empty();
    });
    return transactions;
  }
};

TEST_P(LargestTransactionTest, EveryKindIsProvenWithinTheLimitOfAMessage) {
  std::set<size_t> kind_indexes;
  size_t size_max = 0;
  for (const Transaction& transaction : list_admissible_transactions()) {
    SCOPED_TRACE(operation_kind_names.at(transaction.operation.index()));
    const BatchPtr batch = seal_batch(chain.get_context().chain_id, key, {}, {transaction});
    ASSERT_EQ(get_error_code(verify_batch(chain.get_context(), *batch)), "ok");
    const OrderedBlockPtr block = append_batches({batch});
    LeaseWorker worker{proving, [](const OrderedBlockPtr&, const ProofRange&) {},
                       [](Height, uint32_t, const ProverReport&) {}};
    worker.add_lease(block->block->get_key(), {.range = {0, 1}, .segment_size = 1});
    worker.update();
    simulator.run_for(1ms);

    const auto jobs = take_jobs();
    ASSERT_EQ(jobs.size(), 1);
    const auto& witness = std::get<SegmentWitness>(jobs.front().first.input);
    const Result<Statement> statement = replay_segment(chain.get_context(), witness);
    ASSERT_EQ(get_error_code(statement), "ok");
    EXPECT_EQ(statement->end, get_boundary(1));
    size_max = std::max(size_max, jobs.front().second + compute_growth_max(witness));
    kind_indexes.insert(transaction.operation.index());
    pipeline.roll_back(0);
    worker.update();
  }
  fmt::print("the largest job has at most {} bytes\n", size_max);
  EXPECT_LE(size_max, message_size_max);
  EXPECT_EQ(kind_indexes.size(), operation_kind_names.size());
}

TEST_P(LargestTransactionTest, MergeOfTheMostProofsIsSplitIntoMessages) {
  const Proof proof = make_proof(get_boundary(0), get_boundary(0));
  provers.merge_proofs(provers.create_task(), std::vector(job_proof_count_max, proof),
                       [](const Result<Proof>& result) { ADD_FAILURE() << get_error_code(result); });
  size_t proof_count = 0;
  for (const auto& [job, size] : take_jobs()) proof_count += std::get<MergeInput>(job.input).children.size();
  EXPECT_EQ(proof_count, job_proof_count_max);
}

INSTANTIATE_TEST_SUITE_P(Profiles, LargestTransactionTest, testing::ValuesIn(list_profiles()),
                         [](const auto& test) { return test.param.name; });

/// Returns the mean size of copies of `transaction` in a response, if they share no field that it could omit or
/// shorten.
double measure_packed_size(const Transaction& transaction) {
  constexpr uint32_t copy_count = 16;
  BlockResponse response{.batches = {Batch()}};
  const size_t empty_size = encode(response).size();
  for (uint32_t index = 1; index <= copy_count; ++index) {
    Transaction& copy = response.batches.front().transactions.emplace_back(transaction);
    copy.sender = UINT32_MAX - index;
    copy.generation = copy.expiry_height = copy.expiry_time_ms = (uint64_t{index} << 63) + (uint64_t{1} << 62);
    if (copy.payment) {
      copy.payment->id.bytes.fill(static_cast<uint8_t>(127 + index));
    } else {
      copy.nonce = uint64_t{1} << 63;
    }
  }
  return static_cast<double>(encode(response).size() - empty_size) / copy_count;
}

TEST(LargestBlockTest, FullBlockOfAnyKindFitsAMessage) {
  double change_size = 0;
  double unit_size = 0;
  for (const Transaction& transaction : make_extreme_transactions({})) {
    const double size = std::max(static_cast<double>(encode(transaction).size()), measure_packed_size(transaction));
    if (is_governance_change(transaction.operation)) {
      change_size = std::max(change_size, size);
    } else {
      unit_size = std::max(unit_size, size / get_weight(transaction));
    }
  }
  fmt::print("a unit of weight has at most {} bytes\n", unit_size);
  const BlockResponse empty_batches{{.batch_hashes = std::vector<Hash>(block_batch_count_max)},
                                    std::vector<Batch>(block_batch_count_max)};
  EXPECT_LE(encode(empty_batches).size() + static_cast<size_t>(change_size + (unit_size * block_transaction_count_max)),
            message_size_max);
}

}  // namespace
}  // namespace proofledger
