#include "availability/recovery_fence.hpp"

#include <gtest/gtest.h>

#include "availability/batch_exchange.hpp"
#include "chain/epoch_history.hpp"
#include "simulator/simulator.hpp"
#include "storage/record_log.hpp"
#include "support/known_failure.hpp"
#include "support/test_batches.hpp"

namespace proofledger {
namespace {

constexpr RecoveryId recovery_id{0, 1000};
constexpr RecoveryStatus confirming_status{.latest_id = recovery_id, .acknowledged_id = recovery_id};

SignedRecovery make_recovery(const TestChain& chain, View view_floor = recovery_id.view_floor) {
  const HaltRecovery recovery{.view_floor = view_floor,
                              .lock = make_genesis_certificate(chain.get_context()),
                              .locked_block = {.key = {chain.get_context().base_header.height}}};
  const Hash digest = hash_halt_recovery(chain.get_context().chain_id, recovery);
  return {recovery, {{0, make_test_governance_key(0).sign(digest.bytes)}}};
}

/// Holder 0 of 4.
class RecoveryFenceTest : public testing::Test {
 protected:
  RecoveryFenceTest() { restart_fence(); }

  void restart_fence() {
    fence = std::make_unique<RecoveryFence>(
        RecoveryFence::Dependencies{.context = context,
                                    .epochs = epochs,
                                    .path = "/recovery",
                                    .may_hold_submissions = [this] { return may_hold_submissions; },
                                    .on_adopted = [] {},
                                    .on_confirmed = [this](bool is_missed) { missed_flags.push_back(is_missed); }});
    for (uint32_t index = 1; index < 4; ++index) {
      peers.set_connected(index, true);
      fence->handle_connect(index);
    }
  }

  void receive_recovery(uint32_t peer_index, const SignedRecovery& recovery) {
    fence->handle_recovery(peer_index, recovery);
    simulator.run_for(1s);
  }

  void start_next_epoch() {
    ASSERT_TRUE(epochs.add_handovers(std::span(&handover, 1)));
    context.chain = epochs.get_chain();
  }

  const TestChain chain{{.governance_key_count = 1}};
  const Handover handover =
      chain.make_handover(chain.get_context().base_header, {.validators = {{4, make_test_validator(4)}}});
  Simulator simulator{1};
  SimulatedHost& host = simulator.add_host(make_producer_id(0));
  const Runtime& runtime = host.start_runtime();
  const SigningKey key = chain.get_signing_key(make_producer_id(0));
  PeerTable peers{runtime, 4, 0};
  HolderContext context{runtime, chain.get_shared_context(), 0, key, peers, [] {}};
  EpochHistory epochs{chain.get_shared_context()};
  bool may_hold_submissions = true;
  std::vector<bool> missed_flags;
  std::unique_ptr<RecoveryFence> fence;
};

TEST_F(RecoveryFenceTest, ReleaseQuorumConfirmsARecovery) {
  fence->adopt_recovery(make_recovery(chain));
  fence->handle_status(1, {.initial_id = {9, 9}});
  fence->handle_status(2, confirming_status);
  EXPECT_FALSE(fence->is_confirmed());
  fence->handle_status(3, confirming_status);
  EXPECT_EQ(fence->get_confirmed_id(), recovery_id);
  EXPECT_EQ(missed_flags, std::vector{false});
  EXPECT_FALSE(fence->needs_restart());
}

TEST_F(RecoveryFenceTest, RecoveryThatPrecedesTheLinksIsMissed) {
  fence->adopt_recovery(make_recovery(chain));
  for (const uint32_t index : {1U, 2U}) fence->handle_status(index, {recovery_id, recovery_id, recovery_id});
  EXPECT_TRUE(fence->needs_restart());
  EXPECT_FALSE(fence->is_confirmed());
}

TEST_F(RecoveryFenceTest, StatusWithoutAcknowledgementConfirmsNothing) {
  may_hold_submissions = false;
  fence->adopt_recovery(make_recovery(chain));
  for (const uint32_t index : {1U, 2U, 3U}) fence->handle_status(index, {.latest_id = recovery_id});
  EXPECT_FALSE(fence->is_confirmed());
  simulator.run_for(4s);
  fence->update_links();
  EXPECT_EQ(missed_flags, std::vector{true});
  EXPECT_FALSE(fence->needs_restart());
}

TEST_F(RecoveryFenceTest, UnsignedRecoveryHasNoEffect) {
  SignedRecovery forgery = make_recovery(chain);
  ++forgery.recovery.view_floor;
  for (const uint32_t index : {1U, 2U}) {
    fence->handle_status(index, {recovery_id, recovery_id, recovery_id});
    receive_recovery(index, forgery);
  }
  EXPECT_EQ(fence->get_latest_id(), RecoveryId{});
  EXPECT_FALSE(fence->needs_restart());
}

TEST_F(RecoveryFenceTest, AdoptsRecoveriesOfEarlierAndLaterEpochs) {
  receive_recovery(1, make_recovery(chain.make_next_chain(handover)));
  EXPECT_EQ(fence->get_latest_id(), RecoveryId{});
  peers.set_connected(1, false);
  start_next_epoch();
  receive_recovery(2, make_recovery(chain));
  EXPECT_EQ(fence->get_latest_id(), recovery_id);
  peers.set_connected(1, true);
  fence->update_links();
  simulator.run_for(1s);
  EXPECT_EQ(fence->get_latest_id().epoch, 1);
}

TEST_F(RecoveryFenceTest, RetiredGovernanceKeysCauseAtMostOneRestart) {
  const Handover rotation =
      chain.make_handover(chain.get_context().base_header,
                          {.governance = GovernanceUpdate{{make_test_governance_key(1).get_public_key()}, 1}});
  ASSERT_TRUE(epochs.add_handovers(std::span(&rotation, 1)));
  context.chain = epochs.get_chain();
  int restart_count = 0;
  for (View view_floor = 1000; view_floor < 1005; ++view_floor) {
    const SignedRecovery forgery = make_recovery(chain, view_floor);
    ASSERT_TRUE(verify_signed_recovery(chain.get_context(), forgery));
    receive_recovery(1, forgery);
    simulator.run_for(4s);
    fence->update_links();
    if (!fence->needs_restart()) continue;
    ++restart_count;
    restart_fence();
  }
  expect_known_failure("a holder with retired governance keys can forge any number of recoveries",
                       [&] { EXPECT_LE(restart_count, 1); });
}

TEST_F(RecoveryFenceTest, RestartKeepsTheRecoveryUnlessItsFileIsCorrupt) {
  receive_recovery(1, make_recovery(chain));
  restart_fence();
  EXPECT_EQ(fence->get_confirmed_id(), recovery_id);
  host.get_file_system().flip_bit("/recovery", 8 * RecordLog::first_record_offset);
  restart_fence();
  EXPECT_EQ(fence->get_latest_id(), RecoveryId{});
}

TEST_F(RecoveryFenceTest, OnlyBatchesOfTheLatestRecoveryEnterThePool) {
  BatchPool pool(4);
  EvidenceStore evidence_store(runtime, chain.get_context(), "/evidence");
  BatchExchange exchange({.context = context,
                          .pool = pool,
                          .evidence_store = evidence_store,
                          .fence = *fence,
                          .pooled_transaction_count_max = 10'000});
  const Batch batch = make_test_batch(chain, 1, 0, 1)->batch;
  // The recovery arrives while the signature of the batch is checked.
  exchange.handle_message(1, encode<BulkMessage>(LaneBatch{.batch = batch}));
  fence->adopt_recovery(make_recovery(chain));
  simulator.run_for(1s);
  EXPECT_EQ(pool.get_transaction_count(), 0);
  exchange.handle_message(1, encode<BulkMessage>(LaneBatch{.batch = batch, .recovery_id = recovery_id}));
  simulator.run_for(1s);
  EXPECT_EQ(pool.get_transaction_count(), 1);
}

}  // namespace
}  // namespace proofledger
