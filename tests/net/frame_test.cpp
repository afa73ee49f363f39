#include "net/frame.hpp"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "net/connection_quota.hpp"
#include "net/delay_queue.hpp"
#include "net/home_round_trip.hpp"
#include "net/send_queue.hpp"
#include "net/test_host.hpp"
#include "net/tls.hpp"

namespace proofledger {
namespace {

constexpr FrameType message_type = get_frame_type(Channel::consensus);

/// Takes all bytes from `queue` in parts of `part_size`, and decodes them.
std::vector<Frame> transfer_frames(SendQueue& queue, FrameDecoder& decoder, size_t part_size) {
  std::vector<Frame> frames;
  Bytes part(part_size);
  while (const size_t size = queue.take_bytes(part)) EXPECT_TRUE(decoder.decode_frames({part.data(), size}, frames));
  return frames;
}

RC_GTEST_PROP(FrameTest, AnySplitOfTheStreamDecodesToTheQueuedFrames, (const std::vector<Bytes>& payloads)) {
  SendQueue queue;
  queue.push_control_frame(FrameType::hello, {});
  for (const Bytes& payload : payloads)
    RC_ASSERT(queue.try_push_frame(message_type, std::make_shared<Bytes>(payload), SIZE_MAX));
  FrameDecoder decoder({.channel_mask = 1, .size_max = message_size_max});
  const std::vector<Frame> frames = transfer_frames(queue, decoder, *rc::gen::inRange<size_t>(1, 40));
  RC_ASSERT(frames.size() == payloads.size() + 1);
  for (size_t index = 0; index < payloads.size(); ++index) RC_ASSERT(frames[index + 1].payload == payloads[index]);
  RC_ASSERT(queue.get_size() == 0U);
}

TEST(FrameTest, DiscardKeepsThePartlySentFrameAndRefusesLaterMessages) {
  SendQueue queue;
  queue.push_control_frame(FrameType::hello, Bytes(100));
  ASSERT_TRUE(queue.try_push_frame(message_type, make_test_message(10), 110));
  EXPECT_FALSE(queue.try_push_frame(message_type, make_test_message(1), 110));
  FrameDecoder decoder({.channel_mask = 1, .size_max = 100});
  std::vector<Frame> frames;
  Bytes part(20);
  queue.take_bytes(part);
  ASSERT_TRUE(decoder.decode_frames(part, frames));

  queue.discard_frames();
  EXPECT_FALSE(queue.try_push_frame(message_type, make_test_message(1), SIZE_MAX));
  queue.push_control_frame(FrameType::error, encode_error({ErrorCode::from_name("code"), std::string(5000, '\n')}));
  frames = transfer_frames(queue, decoder, 64);
  ASSERT_EQ(frames.size(), 2);
  EXPECT_EQ(decode_error(frames[1].payload).message, std::string(896, '?'));
}

TEST(FrameTest, ValidatorMaySendTheLargestProposalAndFinalityProof) {
  for (const uint32_t proof_size : {1U << 10, 1U << 20}) {
    const TestChain chain(TestChainOptions{.proof_profile = {.name = "test", .proof_size = proof_size}});
    const auto headers = make_test_headers(chain.get_context().genesis_header, finality_header_count_max);
    ChainExtension extension = chain.make_extension(chain.get_context().genesis_header,
                                                    {headers.begin(), headers.begin() + extension_header_count_max});
    extension.proofs.resize(extension_proof_count_max, extension.proofs.front());
    const MessagePolicy policy = get_message_policy(chain.get_context(), NodeRole::validator, NodeRole::validator);
    EXPECT_TRUE(policy.check_message(Channel::consensus, encode(extension).size()));
    EXPECT_TRUE(policy.check_message(Channel::consensus, encode(chain.make_finality_proof(headers)).size()));
    EXPECT_LT(policy.size_max, message_size_max / 2);
  }
}

TEST(TlsTest, ExchangesKeysSurvivesKeyUpdateAndDetectsTampering) {
  const KeySeed seed = make_test_key_seed(make_producer_id(0));
  TlsSession dialler(TlsContext(std::nullopt), true);
  TlsSession acceptor(TlsContext(seed), false);
  size_t received_size = 0;
  const auto deliver_output = [&](TlsSession& sender, TlsSession& receiver) {
    const auto count_bytes = [&](ByteSpan plaintext) {
      received_size += plaintext.size();
      return Status();
    };
    return receiver.decrypt(std::exchange(sender.get_output(), {}), [] { return Status(); }, count_bytes);
  };
  for (int flight = 0; flight < 2; ++flight)
    ASSERT_TRUE(deliver_output(acceptor, dialler) && deliver_output(dialler, acceptor));
  EXPECT_EQ(dialler.get_peer_key().value(), SigningKey(seed).get_public_key());
  EXPECT_EQ(acceptor.get_peer_key().value(), std::nullopt);

  // A record of one byte has 23 bytes; a larger output includes the KeyUpdate message.
  size_t record_count = 0;
  for (bool has_updated_key = false; !has_updated_key; ++record_count) {
    ASSERT_LT(record_count, 1 << 24);
    ASSERT_TRUE(dialler.encrypt(as_byte_span("x")));
    has_updated_key = dialler.get_output().size() > 23;
    ASSERT_TRUE(deliver_output(dialler, acceptor));
  }
  EXPECT_EQ(received_size, record_count);

  ASSERT_TRUE(dialler.encrypt(as_byte_span("x")));
  dialler.get_output().back() ^= 1;
  EXPECT_EQ(get_error_code(deliver_output(dialler, acceptor)), "tls_failed");
}

TEST(ConnectionQuotaTest, EvictsTheOldestConnectionOfTheBusiestSource) {
  ConnectionQuota quota(3);
  EXPECT_EQ(quota.add_connection(1, "c"), std::nullopt);
  EXPECT_EQ(quota.add_connection(2, "b"), std::nullopt);
  EXPECT_EQ(quota.add_connection(3, "b"), std::nullopt);
  EXPECT_EQ(quota.add_connection(4, "a"), 2);
  EXPECT_EQ(quota.add_connection(5, "d"), 1);
  quota.remove_connection(3);
  EXPECT_EQ(quota.add_connection(6, "d"), std::nullopt);
}

TEST(HomeLinkTest, CapacityQueuesTransmissionsAndSavesNoCredit) {
  LinkCapacity capacity(10'000'000);
  const LinkCapacity::Clock::time_point start_time(1s);
  EXPECT_EQ(capacity.reserve_transmission(1448, start_time), start_time + 1200us);
  EXPECT_EQ(capacity.reserve_transmission(1448, start_time), start_time + 2400us);
  EXPECT_EQ(capacity.reserve_transmission(1448, start_time + 1s), start_time + 1s + 1200us);
}

TEST(HomeLinkTest, RoundTripsCoverTheirRangeAndDependOnTheChain) {
  std::set<Duration> round_trips;
  for (uint32_t index = 0; index < 4000; ++index) round_trips.insert(get_home_round_trip(make_test_hash(1), index));
  EXPECT_EQ(*round_trips.begin() / 1ms, 40);
  EXPECT_EQ(*round_trips.rbegin() / 1ms, 119);
  EXPECT_NE(get_home_round_trip(make_test_hash(1), 0), get_home_round_trip(make_test_hash(2), 0));
}

}  // namespace
}  // namespace proofledger
