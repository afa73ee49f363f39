#include "prover/proof_system.hpp"

#include <gtest/gtest.h>

#include "ledger/segment_split.hpp"
#include "prover/step_queue.hpp"
#include "support/test_ledger.hpp"

namespace proofledger {
namespace {

class ProofSystemTest : public testing::Test {
 protected:
  ProofSystemTest() {
    std::vector<Transaction> transactions;
    transactions.reserve(6);
    for (Nonce nonce = 0; nonce < 6; ++nonce)
      transactions.push_back(make_test_transfer(context.chain_id, {.nonce = nonce}));
    ledger.append_block(std::move(transactions));
    for (uint32_t begin = 0; begin < 6; begin += 2) {
      witnesses.push_back(ledger.committer->build_witness({1, begin, begin + 2}));
      segments.push_back(system->prove_segment(witnesses.back()).value());
    }
    header = ledger.committer->commit_block(1)->header;
  }

  Result<Proof> merge(const std::vector<Proof>& children) const { return system->merge_proofs(children); }

  Status verify_as_block_proof(const Proof& proof) const {
    ChainExtension extension = chain.make_extension(context.genesis_header, {header});
    extension.proofs = {proof};
    return verify_extension(context, *system, context.genesis_header, extension);
  }

  std::vector<Account> accounts = make_test_accounts(4);
  TestChain chain{make_test_chain_options(accounts, {.proof_profile = find_proof_profile("reference").value()})};
  const ChainContext& context = chain.get_context();
  TestLedger ledger{context, accounts};
  FakeCpuBurner burner;
  std::unique_ptr<ProofSystem> system =
      create_stand_in_proof_system(context, 0, chain.get_signing_key(make_prover_id(0)), burner);
  std::vector<SegmentWitness> witnesses;
  std::vector<Proof> segments;
  BlockHeader header;
};

TEST_F(ProofSystemTest, MergedSegmentsProveTheBlockAtTheProfileCostAndSize) {
  EXPECT_EQ(burner.get_thread_cpu_time(), 6 * 1ms);
  const Proof proof = merge(segments).value();
  EXPECT_EQ(burner.get_thread_cpu_time(), 6 * 1ms + 3 * 2ms);
  EXPECT_EQ(encode(proof).size(), 1024U);
  EXPECT_TRUE(verify_as_block_proof(proof));
  EXPECT_EQ(merge({merge({segments[0], segments[1]}).value(), segments[2]})->statement, proof.statement);
}

TEST_F(ProofSystemTest, ThreadsOfASlotTogetherSpendTheProfileCost) {
  const auto shared = create_stand_in_proof_system(context, 0, chain.get_signing_key(make_prover_id(0)), burner, 2);
  const Duration start = burner.get_thread_cpu_time();
  EXPECT_EQ(shared->prove_segment(witnesses[0])->statement, segments[0].statement);
  EXPECT_EQ(burner.get_thread_cpu_time() - start, 1ms);
  shared->assist_proof(witnesses[0]);
  EXPECT_EQ(burner.get_thread_cpu_time() - start, 2ms);
  EXPECT_TRUE(verify_as_block_proof(shared->merge_proofs(segments).value()));
  EXPECT_EQ(burner.get_thread_cpu_time() - start, 2ms + 3ms);
  shared->assist_proof(MergeInput{segments});
  EXPECT_EQ(burner.get_thread_cpu_time() - start, 2ms + 6ms);
}

TEST_F(ProofSystemTest, PrefixOrSuffixDoesNotProveTheBlock) {
  EXPECT_FALSE(verify_as_block_proof(merge({segments[0], segments[1]}).value()));
  EXPECT_FALSE(verify_as_block_proof(merge({segments[1], segments[2]}).value()));
}

TEST_F(ProofSystemTest, MergeRejectsSkippedRepeatedAndReorderedSegments) {
  EXPECT_EQ(get_error_code(merge({segments[0], segments[2]})), "merge_children_not_adjacent");
  EXPECT_EQ(get_error_code(merge({segments[0], segments[1], segments[1], segments[2]})), "merge_children_not_adjacent");
  EXPECT_EQ(get_error_code(merge({segments[1], segments[0], segments[2]})), "merge_children_not_adjacent");
  EXPECT_EQ(get_error_code(merge({segments[0]})), "merge_child_count_invalid");
}

TEST_F(ProofSystemTest, MergeRejectsForgedChildAtEveryPosition) {
  for (size_t index = 0; index < segments.size(); ++index) {
    std::vector<Proof> children = segments;
    children[index] =
        sign_stand_in_proof(context, segments[index].statement, 0, chain.get_signing_key(make_producer_id(0)));
    EXPECT_EQ(get_error_code(merge(children)), "proof_signature_invalid") << index;
  }
}

TEST_F(ProofSystemTest, SegmentFromInventedStateDoesNotJoinTheChain) {
  SegmentWitness witness = witnesses[1];
  witness.accounts[0].balance += 1000;
  const Proof invented = system->prove_segment(witness).value();
  EXPECT_EQ(get_error_code(merge({segments[0], invented, segments[2]})), "merge_children_not_adjacent");
}

TEST_F(ProofSystemTest, RefusesSegmentWithInvalidSignature) {
  witnesses[0].transactions[1].signature.bytes[3] ^= 1;
  EXPECT_EQ(get_error_code(system->prove_segment(witnesses[0])), "signature_invalid");
}

class StepQueueTest : public ProofSystemTest {
 protected:
  std::optional<JobResult> run_step(const Step& step) {
    if (step.kind == StepKind::merge) return queue.finish_step(step, merge(std::get<MergeInput>(step.input).children));
    const auto& witness = std::get<SegmentWitness>(step.input);
    if (step.kind == StepKind::segment) return queue.finish_step(step, system->prove_segment(witness));
    return queue.finish_step(step, split_witness_by_sizes(context, witness, step.segment_sizes));
  }

  JobRequest request{.job_id = 1, .input = ledger.committer->build_witness({1, 0, 6}), .segment_count = 6};
  StepQueue queue;
};

TEST_F(StepQueueTest, EveryTreeShapeProvesTheBlock) {
  for (request.segment_count = 1; request.segment_count <= 6; ++request.segment_count) {
    for (request.merge_arity = 2; request.merge_arity <= 6; ++request.merge_arity) {
      queue.add_job(request, 1000, TimePoint());
      std::optional<JobResult> result;
      while (queue.find_next_step() != nullptr) result = run_step(queue.take_next_step());
      EXPECT_TRUE(result && verify_as_block_proof(std::get<Proof>(result->result)));
      EXPECT_EQ(queue.get_size(), 0U);
    }
  }
}

TEST_F(StepQueueTest, CollectionMergesPartialResultsThatStartAfterAnyStep) {
  request.merge_arity = 4;
  for (int step_count = 0; step_count < 9; ++step_count) {
    queue.add_job(request, 1000, TimePoint());
    for (int index = 0; index < step_count; ++index) ASSERT_FALSE(run_step(queue.take_next_step()));
    std::vector<JobResult> results = queue.start_partial_results(1);
    while (queue.find_next_step() != nullptr) {
      if (auto result = run_step(queue.take_next_step())) results.push_back(*result);
    }
    EXPECT_EQ(std::ranges::count(results, false, &JobResult::is_partial), 1);
    EXPECT_FALSE(results.back().is_partial);

    queue.add_collection({.job_id = 2, .height = 1, .merge_arity = 4}, TimePoint());
    std::optional<JobResult> collected;
    // The last part first, and each twice.
    for (size_t index = 2 * results.size(); index-- > 0 && !collected;) {
      collected = queue.add_part(2, std::get<Proof>(results[index / 2].result));
      while (queue.find_next_step() != nullptr) collected = run_step(queue.take_next_step());
    }
    EXPECT_TRUE(collected && verify_as_block_proof(std::get<Proof>(collected->result))) << step_count;
    EXPECT_EQ(queue.get_size(), 0U);
  }
}

TEST_F(StepQueueTest, UnequalSegmentsProveTheBlock) {
  queue.add_job(request, 1000, TimePoint(), {3, 2, 1});
  run_step(queue.take_next_step());
  for (const size_t size : {3, 2, 1}) {
    const Step step = queue.take_next_step();
    EXPECT_EQ(std::get<SegmentWitness>(step.input).transactions.size(), size);
    run_step(step);
  }
  EXPECT_TRUE(verify_as_block_proof(std::get<Proof>(run_step(queue.take_next_step()).value().result)));
}

TEST_F(StepQueueTest, StepOfACancelledJobDoesNotAffectANewJobWithItsId) {
  queue.add_job(request, 1000, TimePoint());
  const Step stale_step = queue.take_next_step();
  queue.cancel_all_jobs();
  queue.add_job(request, 1000, TimePoint());
  EXPECT_FALSE(run_step(stale_step));
  EXPECT_EQ(queue.count_waiting_steps(), 1U);

  const size_t unsplit_size = queue.get_size();
  run_step(queue.take_next_step());
  EXPECT_GT(queue.get_size(), unsplit_size);
  queue.cancel_job(1);
  EXPECT_EQ(queue.count_waiting_steps(), 0U);
  EXPECT_EQ(queue.get_size(), 0U);
}

TEST_F(StepQueueTest, RefusesJobsBeyondTheLimits) {
  const auto validate = [&](JobInput input, uint32_t segment_count, uint32_t merge_arity = 4) {
    return get_error_code(
        validate_job_size({1, std::move(input), segment_count, merge_arity}, context.genesis.proof_profile));
  };
  const auto make_witness = [](size_t size) { return SegmentWitness{.transactions = std::vector<Transaction>(size)}; };
  EXPECT_EQ(validate(make_witness(1024), 16), "ok");
  EXPECT_EQ(validate(make_witness(1025), 16), "segment_too_large");
  for (const uint32_t count : {0, 17}) EXPECT_EQ(validate(make_witness(64), count), "job_invalid");
  for (const uint32_t arity : {1, 17}) EXPECT_EQ(validate(make_witness(64), 2, arity), "job_invalid");
  EXPECT_EQ(validate(make_witness(2), 3), "job_invalid");
  for (const size_t count : {0, 1, 65}) EXPECT_EQ(validate(MergeInput{std::vector<Proof>(count)}, 1), "job_invalid");
}

}  // namespace
}  // namespace proofledger
