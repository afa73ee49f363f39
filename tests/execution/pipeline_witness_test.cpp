#include <gtest/gtest.h>

#include <random>

#include "execution/pipeline.hpp"
#include "ids/id_flush.hpp"
#include "net/host.hpp"
#include "simulator/simulator.hpp"
#include "support/test_ledger.hpp"

namespace proofledger {
namespace {

constexpr uint32_t account_count = 5000;
constexpr uint32_t block_size = 2500;

/// A pipeline, and a reference ledger that gets the same blocks and builds its witnesses on the test's thread.
class PipelineWitnessTest : public testing::Test {
 protected:
  static std::vector<Account> make_accounts() {
    const Account account{.balance = test_wallet_balance, .currency = test_currency, .mode = AccountMode::ids};
    return {account_count, account};
  }

  LedgerState create_state(const std::shared_ptr<IdStore>& id_store = std::make_shared<IdStore>()) const {
    LedgerState state{context.genesis_header, Executor::create(context, 0, id_store), Committer::create(id_store),
                      id_store};
    state.executor->append_accounts(accounts);
    state.committer->append_accounts(accounts);
    state.committer->set_registry(make_genesis_registry(context.genesis));
    state.committer->start_at(context.genesis_header);
    return state;
  }

  void start_pipeline(Scheduler& scheduler, LedgerState state) {
    pipeline.emplace(scheduler, std::move(state), [](const BlockHeader&) {});
  }

  /// Half of the unsigned transfers are from account 0, and each has a random id.
  Height append_block() {
    std::vector<Transaction> transactions(block_size);
    for (Transaction& transaction : transactions) {
      const auto recipient = static_cast<AccountId>(random() % account_count);
      transaction = {.sender = static_cast<AccountId>(random() % 2 == 0 ? 0 : random() % account_count),
                     .nonce = no_nonce,
                     .expiry_height = UINT64_MAX,
                     .operation = Transfer{.recipient = recipient, .amount = 1, .currency = test_currency}};
      transaction.format = TransactionFormat::version_2;
      transaction.payment = make_test_payment(context.chain_id, transaction.sender, fmt::format("{:x}z", random()));
    }
    const ExecutedBlockPtr executed = reference->append_block(std::move(transactions));
    EXPECT_GT(std::ranges::count(executed->results.results, ExecutionResult(Outcome::applied)), block_size / 2);
    pipeline->execute_block(std::make_shared<OrderedBlock>(OrderedBlock{.block = executed->block}));
    return pipeline->get_executed_height();
  }

  void request_witness(const SegmentRange& range, std::stop_token stop_token = {}) {
    const auto check_witness =
        [this, expected = encode(reference->committer->build_witness(range))](const SegmentWitness& witness) {
          EXPECT_TRUE(encode(witness) == expected);
          ++witness_count;
        };
    pipeline->build_witness(range, check_witness, std::move(stop_token));
  }

  void finalize_committed_blocks() {
    while (pipeline->get_finalized_height() < pipeline->get_committed_height()) {
      const Height height = pipeline->get_finalized_height() + 1;
      pipeline->finalize_block(reference->committer->commit_block(height)->header);
      reference->finalize(height);
    }
  }

  std::vector<Account> accounts = make_accounts();
  TestChain chain{make_test_chain_options(accounts)};
  const ChainContext& context = chain.get_context();
  std::optional<TestLedger> reference{std::in_place, context, accounts};
  std::mt19937_64 random{1};  // NOLINT(bugprone-random-generator-seed): the test must be repeatable.
  std::optional<Pipeline> pipeline;
  size_t witness_count = 0;
};

TEST_F(PipelineWitnessTest, ThreadsBuildTheSameWitnessesDuringCommitsRollbacksAndFinalization) {
  const std::unique_ptr<Host> host = Host::create(context, {}).value();
  Scheduler& scheduler = host->get_runtime().scheduler;
  start_pipeline(scheduler, create_state());
  size_t request_count = 0;
  size_t step_count = 0;
  scheduler.schedule_periodic(1ms, [&] {
    if (step_count == 12) return witness_count == request_count ? host->stop() : void();
    const Height height = append_block();
    const Height old_height = std::max(pipeline->get_finalized_height() + 1, height - 1);
    pipeline->commit_through(height);
    for (const SegmentRange& range : {SegmentRange{height, 1000, 1300}, {height, 1300, 1305}, {old_height, 0, 200}}) {
      request_witness(range);
      ++request_count;
    }
    if (++step_count % 4 == 0) {
      pipeline->roll_back(height - 1);
      reference->roll_back(height - 1);
    }
    finalize_committed_blocks();
  });
  host->run();
  EXPECT_EQ(witness_count, 36);
}

class SimulatedPipelineWitnessTest : public PipelineWitnessTest {
 protected:
  SimulatedPipelineWitnessTest() {
    host.settings.adjust_job_duration = [this](std::string_view queue_name, Duration) {
      return queue_name == "witness" ? witness_duration : Duration(10ms);
    };
    start_pipeline(runtime.scheduler, create_state(std::make_shared<IdStore>(IdTries(), directory)));
  }
  ~SimulatedPipelineWitnessTest() override { pipeline.reset(); }

  void finalize_blocks() {
    pipeline->commit_through(pipeline->get_executed_height());
    simulator.run_for(1s);
    finalize_committed_blocks();
  }

  void replace_state() {
    pipeline->replace_state(Executor::create(context, 0), [this] { return create_state(); }, [] {});
    reference.emplace(context, accounts);
  }

  Simulator simulator{1};
  SimulatedHost& host = simulator.add_host(make_producer_id(0));
  Runtime& runtime = host.start_runtime();
  std::shared_ptr<IdPageDirectory> directory =
      std::make_shared<IdPageDirectory>(runtime.file_system, "pages", /*cache_size=*/0);
  Duration witness_duration = 1ms;
};

TEST_F(SimulatedPipelineWitnessTest, WitnessDoesNotWaitForFinalizationOrForItsOwnCommit) {
  for (int index = 0; index < 8; ++index) append_block();
  finalize_blocks();
  const Height height = append_block();
  pipeline->commit_through(height);
  request_witness({height, 100, 200});
  // One running finalization, the append, the capture and the completion.
  simulator.run_for(35ms);
  EXPECT_EQ(witness_count, 1);
  EXPECT_LT(pipeline->get_committed_height(), height);
}

TEST_F(SimulatedPipelineWitnessTest, CancelledWitnessIsNotCaptured) {
  const Height height = append_block();
  const std::stop_source stop_source;
  // The committer would abort on this range.
  pipeline->build_witness(
      {height, block_size, 2 * block_size}, [&](const SegmentWitness&) { ++witness_count; }, stop_source.get_token());
  stop_source.request_stop();
  simulator.run_for(1s);
  EXPECT_EQ(witness_count, 0);
}

TEST_F(SimulatedPipelineWitnessTest, WitnessThatIsCancelledAfterItsCaptureReadsNoPage) {
  append_block();
  finalize_blocks();
  simulator.run_for(1s);
  flush_ids_to_scratch_file(pipeline->get_id_store(), 0, 1);
  const Height height = append_block();
  witness_duration = 1s;
  const std::stop_source stop_source;
  request_witness({height, 0, 100});
  request_witness({height, 0, 200}, stop_source.get_token());
  simulator.run_for(500ms);
  const uint64_t read_count = directory->get_read_count();
  stop_source.request_stop();
  simulator.run_for(5s);
  EXPECT_EQ(witness_count, 1);
  EXPECT_EQ(directory->get_read_count(), read_count);
}

TEST_F(SimulatedPipelineWitnessTest, CapturedWitnessOutlivesItsState) {
  witness_duration = 10s;
  const Height height = append_block();
  request_witness({height, 100, 200});
  request_witness({height, 200, 300});
  finalize_blocks();
  replace_state();
  simulator.run_for(1s);
  ASSERT_FALSE(pipeline->is_replacing_state());
  ASSERT_EQ(witness_count, 0);
  simulator.run_for(30s);
  EXPECT_EQ(witness_count, 2);
}

TEST_F(SimulatedPipelineWitnessTest, UnreadablePageSkipsTheWitnessAndFailsTheState) {
  append_block();
  finalize_blocks();
  simulator.run_for(1s);
  IdFlush flush(pipeline->get_id_store(), pipeline->get_id_store()->pin_tries(), {.buffer_size_max = 0}, 1);
  while (!flush.write_buckets(1'000'000).empty()) continue;
  flush.adopt_pages();
  const Height height = append_block();
  const std::unique_ptr<File> file =
      runtime.file_system.open_file(get_id_page_file_path("pages", 1), OpenMode::read_write_create);
  file->write_at(0, Bytes(file->get_size()));
  request_witness({height, 0, 200});
  simulator.run_for(1s);
  EXPECT_EQ(witness_count, 0);
  EXPECT_TRUE(pipeline->get_id_store()->has_failed());
}

}  // namespace
}  // namespace proofledger
