#include "proving/prover_pool.hpp"

#include <gmock/gmock.h>

#include "proving/holder_fixture.hpp"

namespace proofledger {
namespace {

using testing::ElementsAre;

constexpr uint32_t thread_count = 4;
constexpr Duration job_cost = 32ms;

template <typename Field>
std::vector<Field> list_fields(const std::vector<JobPlan>& jobs, Field JobPlan::* field) {
  std::vector<Field> values;
  std::ranges::transform(jobs, std::back_inserter(values), field);
  return values;
}

class ProverPoolTest : public HolderFixture {
 protected:
  explicit ProverPoolTest(uint32_t count = 4) : HolderFixture(count) {
    // Prover 1 belongs to producer 1.
    for (const uint32_t index : {0, 1, 4}) receive(index, ProverCapacity{thread_count});
  }

  void receive(uint32_t prover_index, const ProverResponse& response) {
    ASSERT_TRUE(pool.handle_message(prover_index, *encode_shared(response)));
  }

  void run_for(Duration duration) {
    for (; duration > 0s; duration -= 2ms) {
      simulator.run_for(2ms);
      if (is_peer_up) peers.set_status(1, {});
      pool.handle_tick();
    }
  }

  /// Submits segments that each cover transactions 0 to 31 of block 1.
  void submit_jobs(size_t count) {
    SegmentWitness witness{.parent_header = genesis_header, .transactions = std::vector<Transaction>(job_cost / 1ms)};
    witness.descriptor.transaction_count = 100;
    run_for(2ms);
    for (size_t index = 0; index < count; ++index) {
      pool.submit_job(1, witness, 1, [this](const Result<Proof>& proof) { ++(proof ? proof_count : error_count); });
    }
  }

  /// Returns the ids of the jobs that were sent to a prover since the last call.
  std::vector<uint64_t> take_job_ids(uint32_t prover_index) {
    std::vector<uint64_t> job_ids;
    std::erase_if(transport.messages, [&](const auto& message) {
      const auto request = decode_alternative<ProverRequest, JobRequest>(*message.second);
      if (message.first != make_prover_id(prover_index) || !request) return false;
      job_ids.push_back(request->job_id);
      return true;
    });
    return job_ids;
  }

  /// Returns the number of jobs that the prover answered.
  size_t answer_jobs(uint32_t prover_index, uint16_t pace_percent = 100, uint32_t duration_ms = UINT32_MAX) {
    Checkpoint end = make_boundary_checkpoint(genesis_header);
    end.transaction_index = job_cost / 1ms;
    const Proof proof = make_proof(make_boundary_checkpoint(genesis_header), end);
    const std::vector<uint64_t> job_ids = take_job_ids(prover_index);
    for (const uint64_t job_id : job_ids) receive(prover_index, JobResult{job_id, proof, pace_percent, duration_ms});
    run_for(4ms);
    return job_ids.size();
  }

  CostModel costs{chain.get_context().genesis.proof_profile, 0, 4};
  ProverPool pool{context, costs};
  bool is_peer_up = true;
  size_t proof_count = 0;
  size_t error_count = 0;
};

class PartialResultTest : public ProverPoolTest {
 protected:
  /// Submits a job of transactions 0 to 31, and answers it with the `ranges`. The last of them ends the answer.
  void answer_with_ranges(const std::vector<ProofRange>& ranges) {
    SegmentWitness witness{.parent_header = genesis_header, .transactions = std::vector<Transaction>(32)};
    witness.descriptor.transaction_count = 100;
    pool.submit_job(
        1, witness, 4, [this](const Result<Proof>&) { ++proof_count; }, 0, [this](const Proof&) { ++partial_count; });
    const uint64_t job_id = take_job_ids(0).at(0);
    for (const ProofRange& range : ranges) {
      Checkpoint begin = make_boundary_checkpoint(genesis_header);
      Checkpoint end = begin;
      begin.transaction_index = range.begin;
      end.transaction_index = range.end;
      receive(0, JobResult{.job_id = job_id, .result = make_proof(begin, end), .is_partial = &range != &ranges.back()});
    }
    run_for(10ms);
  }

  size_t partial_count = 0;
};

TEST_F(PartialResultTest, ResultsThatCoverTheJobEndIt) {
  answer_with_ranges({{8, 16}, {16, 32}, {0, 8}});
  EXPECT_EQ(partial_count, 2);
  EXPECT_EQ(proof_count, 1);
}

TEST_F(PartialResultTest, GapMakesAnotherProverRepeatTheJob) {
  answer_with_ranges({{16, 32}, {0, 8}});
  EXPECT_EQ(proof_count, 0);
  EXPECT_EQ(answer_jobs(4), 1);
  EXPECT_EQ(proof_count, 1);
}

TEST_F(PartialResultTest, ResultBeyondTheJobIsNotPassedOn) {
  answer_with_ranges({{16, 40}, {0, 16}});
  EXPECT_EQ(partial_count + proof_count, 0);
}

TEST_F(ProverPoolTest, GivesEachOwnedThreadOneJobOfAWave) {
  submit_jobs(8);
  EXPECT_EQ(answer_jobs(0), 4U);
  EXPECT_EQ(answer_jobs(4), 4U);
  EXPECT_EQ(proof_count, 8U);
}

TEST_F(ProverPoolTest, TakesOverTheProversOfAProducerThatIsDownOnceTheyAnswerAProbe) {
  run_for(2ms);
  EXPECT_EQ(pool.count_preferred_threads(), 8U);
  peers.set_connected(1, is_peer_up = false);
  submit_jobs(1);
  EXPECT_EQ(pool.count_preferred_threads(), 8U);
  EXPECT_EQ(answer_jobs(1), 1U);
  EXPECT_EQ(pool.count_preferred_threads(), 12U);
}

class ProverPoolOfEightProducersTest : public ProverPoolTest {
 protected:
  ProverPoolOfEightProducersTest() : ProverPoolTest(8) {}
};

TEST_F(ProverPoolOfEightProducersTest, SendsAMergeToAnotherProverOfItsDomainIfWitnessesFillItsOwnLink) {
  for (const uint32_t index : {1, 4}) peers.set_status(index, {});
  pool.handle_tick();
  const Proof proof = make_proof(make_boundary_checkpoint(genesis_header), make_boundary_checkpoint(genesis_header));
  pool.merge_proofs(1, {proof, proof}, [](const Result<Proof>&) {});
  EXPECT_EQ(take_job_ids(0).size(), 1);

  const SegmentWitness witness{.parent_header = genesis_header,
                               .transactions = std::vector<Transaction>(1),
                               .state_siblings = std::vector<Hash>(40'000)};
  pool.submit_job(2, witness, 1, [](const Result<Proof>&) {});
  pool.merge_proofs(3, {proof, proof}, [](const Result<Proof>&) {});
  EXPECT_EQ(take_job_ids(0).size(), 1);
  EXPECT_EQ(take_job_ids(4).size(), 1);
}

TEST_F(ProverPoolOfEightProducersTest, SendsAMergeToTheFastestProverOfItsDomain) {
  for (const uint32_t index : {1, 4}) peers.set_status(index, {});
  submit_jobs(1);
  ASSERT_EQ(answer_jobs(0, /*pace_percent=*/130), 1);
  const Proof proof = make_proof(make_boundary_checkpoint(genesis_header), make_boundary_checkpoint(genesis_header));
  pool.merge_proofs(2, {proof, proof}, [](const Result<Proof>&) {});
  EXPECT_EQ(take_job_ids(4).size(), 1);
}

TEST_F(ProverPoolOfEightProducersTest, PlansALeaseOfOneJobForTheProverOfItsLender) {
  peers.set_status(1, {});
  peers.set_status(4, {.prover_thread_count = 2 * thread_count});
  pool.handle_tick();
  EXPECT_THAT(list_fields(pool.plan_jobs(2, 30, 4), &JobPlan::prover_index), ElementsAre(4));
  // Half of the threads that the lender offers are not connected here.
  EXPECT_EQ(pool.compute_report(4).pace_percent, 200);

  pool.handle_disconnect(4);
  EXPECT_THAT(list_fields(pool.plan_jobs(2, 30, 4), &JobPlan::prover_index), ElementsAre(0));
}

TEST_F(ProverPoolTest, MakesEachSegmentAJobIfASplitWouldTakeAsLongAsTheProof) {
  costs = CostModel({.transfer_cpu_us = 20, .merged_child_cpu_us = 2000}, 0, 4);
  run_for(2ms);
  EXPECT_THAT(list_fields(pool.plan_jobs(3, 640, 0), &JobPlan::segment_count), ElementsAre(1, 1, 1));
}

TEST_F(ProverPoolOfEightProducersTest, TakesOverAProverOfItsFailureDomainBeforeTheHomesSuccessorDoes) {
  for (const uint32_t index : {1, 4, 5}) peers.set_status(index, {});
  pool.handle_tick();
  EXPECT_EQ(pool.count_owned_threads(), 4U);
  peers.set_connected(4, false);
  pool.handle_tick();
  EXPECT_EQ(pool.count_owned_threads(), 8U);
}

TEST_F(ProverPoolTest, MovesTheJobsOfADisconnectedProverAtOnce) {
  submit_jobs(8);
  pool.handle_disconnect(0);
  EXPECT_EQ(answer_jobs(4), 8U);
  EXPECT_EQ(proof_count, 8U);
}

TEST_F(ProverPoolTest, RepeatsTheJobsOfASilentProverAndReportsEachProofOnce) {
  submit_jobs(8);
  run_for(60ms);
  EXPECT_EQ(answer_jobs(4), 4U);
  run_for(50ms);
  EXPECT_EQ(pool.get_repeated_job_count(), 4U);
  run_for(22ms);
  EXPECT_EQ(pool.get_repeated_job_count(), 4U);
  EXPECT_EQ(pool.count_preferred_threads(), 4U);
  EXPECT_EQ(answer_jobs(4), 4U);
  EXPECT_EQ(answer_jobs(0), 4U);
  EXPECT_EQ(proof_count, 8U);

  submit_jobs(1);
  EXPECT_EQ(answer_jobs(4), 1U);
  EXPECT_EQ(answer_jobs(0), 1U);
  EXPECT_EQ(proof_count, 9U);
  EXPECT_EQ(pool.count_preferred_threads(), 8U);
}

TEST_F(ProverPoolTest, RepeatsNothingWhileAllProversAreEquallySlow) {
  for (int wave = 1; wave <= 5; ++wave) {
    submit_jobs(8);
    run_for(job_cost * (wave + 2));
    for (const uint32_t index : {0, 4}) answer_jobs(index);
  }
  EXPECT_EQ(proof_count, 40U);
  EXPECT_EQ(pool.get_repeated_job_count(), 0U);
  EXPECT_EQ(pool.count_preferred_threads(), 8U);
}

TEST_F(ProverPoolTest, AvoidsASlowProverUntilProbesShowItsRecovery) {
  for (int wave = 0; wave < 2; ++wave) {
    submit_jobs(8);
    answer_jobs(4);
    run_for(4 * job_cost);
    answer_jobs(0);
  }
  ASSERT_EQ(pool.count_preferred_threads(), 4U);
  for (int wave = 0; wave < 10 && pool.count_preferred_threads() == 4; ++wave) {
    run_for(1s);
    submit_jobs(4);
    EXPECT_EQ(answer_jobs(4), 4U);
    EXPECT_EQ(answer_jobs(0), 1U);
  }
  EXPECT_EQ(pool.count_preferred_threads(), 8U);
}

TEST_F(ProverPoolTest, BelievesOnlyARejectionThatASecondProverConfirms) {
  const auto reject_jobs = [&](uint32_t index) {
    for (const uint64_t job_id : take_job_ids(index)) receive(index, JobResult{job_id, Error{"witness_invalid", ""}});
  };
  submit_jobs(2);
  for (const uint32_t index : {0, 4, 0}) reject_jobs(index);
  EXPECT_EQ(error_count, 2U);
  EXPECT_EQ(pool.count_preferred_threads(), 8U);

  submit_jobs(2);
  reject_jobs(0);
  answer_jobs(4);
  EXPECT_EQ(proof_count, 2U);
  EXPECT_EQ(pool.count_preferred_threads(), 4U);
}

TEST_F(ProverPoolTest, PlansJobsThatFitOneProverAndOneMessage) {
  receive(4, ProverCapacity{20});
  run_for(2ms);
  EXPECT_THAT(list_fields(pool.plan_jobs(24, 64, 0), &JobPlan::segment_count), ElementsAre(16, 4, 4));
  EXPECT_THAT(list_fields(pool.plan_jobs(5, 4096, 0), &JobPlan::segment_count), ElementsAre(2, 2, 1));
}

TEST_F(ProverPoolTest, SizesJobsByThePaceOfTheirProvers) {
  submit_jobs(8);
  answer_jobs(0, /*pace_percent=*/200);
  answer_jobs(4);
  run_for(100ms);
  EXPECT_EQ(pool.compute_report(0).pace_percent, 133);
  const std::vector<JobPlan> jobs = pool.plan_jobs(8, 30, 0);
  EXPECT_THAT(list_fields(jobs, &JobPlan::prover_index), ElementsAre(4, 0));
  EXPECT_EQ(jobs.at(0).share, 2 * jobs.at(1).share);
}

TEST_F(ProverPoolTest, SlowLinkSetsThePaceButASingleStallDoesNot) {
  pool.handle_disconnect(4);
  // The job occupies the four threads of prover 0 for 8 ms.
  const auto run_job = [&](Duration link_time) {
    submit_jobs(1);
    run_for(link_time + job_cost);
    ASSERT_EQ(answer_jobs(0, 100, job_cost / 1ms), 1);
  };
  for (const Duration link_time : {2ms, 2ms, 60ms, 2ms, 2ms}) run_job(link_time);
  EXPECT_EQ(pool.compute_report(0).pace_percent, 100);
  for (int count = 0; count < 100; ++count) run_job(16ms);
  EXPECT_NEAR(pool.compute_report(0).pace_percent, 200, 10);
}

TEST_F(ProverPoolTest, BoundsAReportedPaceByTheMedian) {
  submit_jobs(8);
  answer_jobs(0, /*pace_percent=*/UINT16_MAX);
  answer_jobs(4, /*pace_percent=*/0);
  EXPECT_EQ(pool.compute_report(0).pace_percent, 160);
}

TEST_F(ProverPoolTest, IgnoresTheResultsOfACancelledTask) {
  submit_jobs(8);
  pool.cancel_task(1);
  EXPECT_EQ(answer_jobs(0), 4U);
  EXPECT_EQ(proof_count, 0U);
}

}  // namespace
}  // namespace proofledger
