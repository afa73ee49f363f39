#include "audit/replay.hpp"

#include <gmock/gmock.h>

#include "audit/validator_reports.hpp"
#include "base/hex.hpp"
#include "history/snapshot.hpp"
#include "net/host.hpp"
#include "support/temporary_directory.hpp"
#include "support/test_ledger.hpp"

namespace proofledger {
namespace {

/// Serves whatever a test has put into it, as a quorum of faulty validators and a faulty holder could.
struct FakeBlockSource final : BlockSource {
  std::vector<uint32_t> list_holders() const override { return {0, 1, 2, 3}; }

  Result<std::vector<BlockHeader>> fetch_final_headers(Height first_height) override {
    if (first_height > headers.size()) return make_error("not_found", "height {} is not final", first_height);
    const auto remaining = std::span(headers).subspan(first_height - 1);
    const auto served = remaining.first(std::min<size_t>(remaining.size(), 7));
    return std::vector(served.begin(), served.end());
  }

  Result<BlockData> fetch_block(Height height, std::optional<uint32_t> producer_index) override {
    BlockData data = blocks.at(height - 1);
    if (producer_index.value_or(0) < corrupt_holder_count) ++data.descriptor.timestamp_ms;
    return data;
  }

  std::vector<BlockHeader> headers;
  std::vector<BlockData> blocks;
  uint32_t corrupt_holder_count = 0;
};

constexpr AccountId keyed_account_id = 4;

std::vector<Account> make_accounts() {
  std::vector<Account> accounts = make_test_accounts(5);
  accounts[keyed_account_id].mode = AccountMode::ids;
  return accounts;
}

class ReplayTest : public testing::Test {
 protected:
  Transaction make_transfer() {
    return make_test_transfer(get_chain().chain_id, {.amount = 3, .nonce = next_nonce_++});
  }

  void append_block(std::vector<Transaction> transactions) {
    const BatchPtr batch = hash_batch({.transactions = std::move(transactions)});
    const BlockPtr block = create_block(ledger_.block_keys.back(), 1, {&batch, 1})->block;
    ledger_.block_keys.push_back(block->get_key());
    ledger_.committer->append_block(ledger_.executor->execute_block(block));
    source_.headers.push_back(ledger_.committer->commit_block(block->descriptor.height)->header);
    source_.blocks.push_back({block->descriptor, {batch->batch}});
  }

  Result<Replay> create_replay(const ChainContext& chain) {
    const auto path = directory_.get_path() / "accounts";
    const auto writer =
        SnapshotWriter::create(get_native_file_system(), path, {0, static_cast<uint32_t>(accounts_.size())});
    writer->append_accounts(accounts_);
    writer->commit();
    return Replay::create(chain, get_native_file_system(), path, get_scratch_directory());
  }

  Result<Replay> resume_replay(Shard shard = {}) {
    create_replay(get_chain()).value();
    FileSystem& file_system = get_native_file_system();
    return AuditState::open(file_system, get_state_directory(), get_chain(), shard).and_then([&](AuditState state) {
      return Replay::resume(get_chain(), file_system, directory_.get_path() / "accounts", std::move(state));
    });
  }

  void save_all_blocks(Shard shard = {}) {
    Replay replay = resume_replay(shard).value();
    ASSERT_EQ(get_error_code(replay.run(source_, {.last_height = source_.headers.size()})), "ok");
    replay.save_state();
  }

  /// Each block repeats the keys of the previous one.
  void append_keyed_block() {
    const Hash& chain_id = get_chain().chain_id;
    std::vector<Transaction> transactions;
    for (size_t index = 0; index < 50 * (source_.headers.size() + 1); ++index) {
      const PaymentAttempt payment = make_test_payment(chain_id, keyed_account_id, fmt::format("{}-key", index));
      transactions.push_back(sign_test_format_2(chain_id, {.sender = keyed_account_id,
                                                           .nonce = no_nonce,
                                                           .expiry_height = UINT64_MAX,
                                                           .operation = Transfer{1, 1},
                                                           .payment = payment}));
    }
    append_block(std::move(transactions));
    ASSERT_EQ(source_.headers.back().outcome_count, 50);
  }

  std::filesystem::path get_state_directory() const { return directory_.get_path() / "state"; }

  std::string run_replay(ReplayOptions options = {}) {
    if (options.last_height == 0) options.last_height = source_.headers.size();
    return get_error_code(create_replay(get_chain()).value().run(source_, options));
  }

  std::filesystem::path get_scratch_directory() const { return directory_.get_path() / "scratch"; }
  const ChainContext& get_chain() const { return chain_.get_context(); }

  std::vector<Account> accounts_ = make_accounts();
  FakeBlockSource source_;

 private:
  TestChain chain_{make_test_chain_options(accounts_)};
  TestLedger ledger_{get_chain(), accounts_};
  TemporaryDirectory directory_;
  Nonce next_nonce_ = 0;
};

TEST_F(ReplayTest, ReproducesTheStateAtTheRequestedHeight) {
  for (int count = 0; count < 100; ++count) append_block({make_transfer(), make_transfer()});
  Replay replay = create_replay(get_chain()).value();
  ASSERT_EQ(get_error_code(replay.run(source_, {.last_height = 90})), "ok");
  EXPECT_EQ(replay.get_header(), source_.headers[89]);
  EXPECT_EQ(replay.get_transaction_count(), 180);
  EXPECT_EQ(get_error_code(replay.verify_supply()), "ok");
  std::vector<Amount> balances;
  replay.scan_accounts([&](AccountId, const Account& account) { balances.push_back(account.balance); });
  constexpr Amount opening = test_wallet_balance;
  EXPECT_THAT(balances, testing::ElementsAre(opening - 540, opening + 540, opening, opening, opening));
}

TEST_F(ReplayTest, ContinuesAfterAStopAndAfterAnErrorOfItsSource) {
  for (int count = 0; count < 8; ++count) append_keyed_block();
  Replay replay = resume_replay().value();
  const auto is_stopping = [&] { return replay.get_header().height >= 3; };
  ASSERT_EQ(get_error_code(replay.run(source_, {.last_height = 8, .is_stopping = is_stopping})), "ok");
  EXPECT_EQ(replay.get_header(), source_.headers[2]);
  replay.save_state();

  ++source_.blocks[5].descriptor.timestamp_ms;
  ASSERT_EQ(get_error_code(replay.run(source_, {.last_height = 8})), "block_data_mismatch");
  EXPECT_EQ(replay.get_header(), source_.headers[4]);
  replay.save_state();

  --source_.blocks[5].descriptor.timestamp_ms;
  ASSERT_EQ(get_error_code(replay.run(source_, {.last_height = 8})), "ok");
  EXPECT_EQ(get_error_code(resume_replay().value().run(source_, {.last_height = 8})), "ok");
}

TEST_F(ReplayTest, OnlyTheShardOfAnInvalidSignatureFails) {
  for (Height height = 1; height <= 20; ++height) {
    std::vector transactions{make_transfer(), make_transfer()};
    if (height == 20) transactions[1].signature.bytes[3] ^= 1;
    append_block(transactions);
  }
  const Hash& chain_id = get_chain().chain_id;
  EXPECT_EQ(verify_shard_signatures(chain_id, source_, 20, {0, 3}).value(), 12);
  EXPECT_EQ(verify_shard_signatures(chain_id, source_, 20, {1, 3}).value(), 14);
  EXPECT_EQ(get_error_code(verify_shard_signatures(chain_id, source_, 20, {2, 3})), "signature_invalid");
}

TEST_F(ReplayTest, FindsUsedIdsInItsScratchFiles) {
  for (int count = 0; count < 4; ++count) append_keyed_block();
  EXPECT_EQ(run_replay({.id_flush_transaction_count = 1}), "ok");
  EXPECT_TRUE(std::filesystem::is_empty(get_scratch_directory()));
}

TEST_F(ReplayTest, ResumesWithoutTheEarlierBlocks) {
  for (int count = 0; count < 3; ++count) {
    append_keyed_block();
    save_all_blocks();
    source_.blocks.back() = {};
  }
  append_keyed_block();
  Replay replay = resume_replay().value();
  EXPECT_EQ(replay.get_header(), source_.headers[2]);
  ASSERT_EQ(get_error_code(replay.run(source_, {.last_height = 4, .id_flush_transaction_count = 1})), "ok");
  EXPECT_EQ(resume_replay().value().get_transaction_count(), 500);
  EXPECT_THAT(list_snapshots(get_native_file_system(), get_state_directory()), testing::ElementsAre(4));
}

TEST_F(ReplayTest, ResumedReplayFailsIfItsBlockIsNoLongerFinal) {
  append_block({make_transfer()});
  save_all_blocks();
  const Replay replay = resume_replay().value();
  EXPECT_EQ(get_error_code(replay.verify_header_is_final(source_, 1)), "ok");
  EXPECT_EQ(get_error_code(replay.verify_header_is_final(source_, 0)), "audited_block_reverted");
  ++source_.headers.back().timestamp_ms;
  EXPECT_EQ(get_error_code(replay.verify_header_is_final(source_, 1)), "audited_block_reverted");
}

TEST_F(ReplayTest, SavedStateCoversOnlyItsSignatureShard) {
  append_block({make_transfer()});
  save_all_blocks({1, 2});
  EXPECT_EQ(get_error_code(resume_replay({3, 4})), "ok");
  for (const Shard shard : {Shard{0, 1}, Shard{0, 2}, Shard{1, 3}}) {
    EXPECT_EQ(get_error_code(resume_replay(shard)), "audit_state_invalid");
  }
}

TEST_F(ReplayTest, StateDirectoryWithForeignSnapshotsIsRefusedAndKept) {
  append_block({make_transfer()});
  save_all_blocks();
  const auto path = get_snapshot_path(get_state_directory(), 1);
  std::filesystem::copy(get_state_directory() / "../accounts", path, std::filesystem::copy_options::overwrite_existing);
  EXPECT_EQ(get_error_code(resume_replay()), "audit_state_invalid");
  std::filesystem::remove(get_state_directory() / "audit-progress");
  EXPECT_EQ(get_error_code(resume_replay()), "audit_state_invalid");
  EXPECT_TRUE(std::filesystem::exists(path));
}

TEST_F(ReplayTest, FailsOnACertifiedHeaderThatExecutionDoesNotYield) {
  append_block({make_transfer()});
  source_.headers.back().state_root = make_test_hash(1);
  EXPECT_EQ(run_replay(), "header_mismatch");
}

// Only a root for every block finds it, because all later headers are right.
TEST_F(ReplayTest, NamesAWrongStateRootBetweenRightOnesAndStaysBelowIt) {
  for (int count = 0; count < 12; ++count) append_keyed_block();
  const std::vector<BlockHeader> right_headers = source_.headers;
  source_.headers[6].state_root = make_test_hash(1);
  for (size_t index = 7; index < 12; ++index)
    source_.headers[index].parent_hash = hash_header(source_.headers[index - 1]);
  Replay replay = create_replay(get_chain()).value();
  const Status status = replay.run(source_, {.last_height = 12});
  ASSERT_EQ(get_error_code(status), "header_mismatch");
  EXPECT_THAT(status.error().message, testing::HasSubstr("block 7 "));
  EXPECT_EQ(replay.get_header(), right_headers[5]);
  source_.headers = right_headers;
  EXPECT_EQ(get_error_code(replay.run(source_, {.last_height = 12})), "ok");
}

TEST_F(ReplayTest, FailsOnAnInvalidSignature) {
  Transaction forged = make_transfer();
  forged.signature.bytes[0] ^= 1;
  append_block({make_transfer(), forged});
  EXPECT_EQ(run_replay(), "signature_invalid");
  EXPECT_EQ(run_replay({.verifies_signatures = false}), "ok");
}

TEST_F(ReplayTest, NeedsOneGoodCopyOfEachBlock) {
  append_block({make_transfer()});
  source_.corrupt_holder_count = 3;
  EXPECT_EQ(run_replay(), "ok");
  source_.corrupt_holder_count = 4;
  EXPECT_EQ(run_replay(), "block_data_mismatch");
}

TEST_F(ReplayTest, FailsIfTheHoldersLackAFinalBlock) {
  append_block({make_transfer()});
  EXPECT_EQ(run_replay({.last_height = 2}), "not_found");
}

TEST_F(ReplayTest, FailsOnOtherGenesisAccounts) {
  ++accounts_[4].balance;
  EXPECT_EQ(get_error_code(create_replay(get_chain())), "genesis_accounts_mismatch");
}

TEST_F(ReplayTest, FailsIfTheBalancesDoNotSumToTheSupply) {
  TestChainOptions options = make_test_chain_options(accounts_);
  ++options.currencies.front().supply;
  const TestChain chain(options);
  EXPECT_EQ(get_error_code(create_replay(chain.get_context()).value().verify_supply()), "supply_mismatch");
}

TEST_F(ReplayTest, FailsIfOneValidatorReportsAnotherHeader) {
  for (int count = 0; count < 3; ++count) append_block({make_transfer()});
  const BlockHeader& header = source_.headers[1];
  const HeaderReport honest_report{"honest", format_hex(hash_header(header)), format_hex(header.state_root)};
  ValidatorReports reports{.headers = {{header.height, honest_report}}};
  const ReplayOptions options{
      .on_header = [&](const BlockHeader& replayed) { return reports.compare_header(replayed); }};
  EXPECT_EQ(run_replay(options), "ok");
  reports.headers.emplace(header.height + 1, honest_report);
  EXPECT_EQ(run_replay(options), "validator_disagrees");
}

}  // namespace
}  // namespace proofledger
