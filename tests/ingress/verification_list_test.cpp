#include "admission/list_pacer.hpp"
#include "ingress/ingress_fixture.hpp"

namespace proofledger {
namespace {

class VerificationListTest : public IngressTest {
 protected:
  VerificationListTest() {
    settings.verifier_batch_size = 512;
    restart_service();
  }
};

TEST_F(VerificationListTest, ForgedSignatureInASharedListRefusesOnlyItsTransaction) {
  std::vector<Transaction> forged = make_transfers(1, 30);
  forged[7].signature.bytes[0] ^= 1;
  send_request(first_client, SubmitRequest{make_transfers(0, 30)});
  send_request(second_client, SubmitRequest{forged});
  run_for();

  EXPECT_EQ(lane.size(), 59);
  EXPECT_TRUE(take_refusals(first_client).empty());
  const std::vector<Refusal> refusals = take_refusals(second_client);
  ASSERT_EQ(refusals.size(), 1);
  EXPECT_EQ(refusals.front().key, get_transaction_key(forged[7]));
  EXPECT_EQ(refusals.front().reason, RefusalReason::signature_invalid);
}

TEST_F(VerificationListTest, EveryTransactionOfABusyProducerReachesTheLaneOnce) {
  const std::vector<Transaction> transfers = make_transfers(0, 2000);
  for (size_t offset = 0; offset < transfers.size(); offset += 10) {
    const auto part = std::span(transfers).subspan(offset, 10);
    send_request(offset % 20 == 0 ? first_client : second_client, SubmitRequest{{part.begin(), part.end()}});
    run_for(200us);
  }
  run_for(1s);

  std::ranges::sort(lane, {}, &Transaction::nonce);
  EXPECT_EQ(lane, transfers);
}

TEST(ListPacerTest, PausesOnlyABusyQueueAndOnlyForOneInterval) {
  struct RecordingQueue {
    bool is_paused = false;

    void pause_batches() { is_paused = true; }
    void resume_batches() { is_paused = false; }
  };
  Simulator simulator(1);
  RecordingQueue queue;
  ListPacer pacer(simulator.add_host(make_producer_id(0)).start_runtime().scheduler, queue);
  for (int count = 0; count < 20; ++count, simulator.run_for(1ms)) {
    pacer.record_signatures(10);
    ASSERT_FALSE(queue.is_paused);
  }
  pacer.record_signatures(48);
  simulator.run_for(2ms);
  EXPECT_TRUE(queue.is_paused);
  simulator.run_for(2ms);
  EXPECT_FALSE(queue.is_paused);
}

}  // namespace
}  // namespace proofledger
