#include <gmock/gmock.h>

#include "availability/messages.hpp"
#include "simulation/degradation/reference_cluster.hpp"

namespace proofledger {
namespace {

TEST(CongestionTest, BacklogOnAllLinksDrainsWithoutFetchingBatchesTwice) {
  ReferenceCluster cluster;
  size_t batch_byte_count = 0;
  size_t response_byte_count = 0;
  const auto congest_links = [&] {
    for (uint32_t index = 0; index < cluster.get_chain().membership.producers.size(); ++index) {
      const SimulatedHost& host = cluster.get_member(make_producer_id(index)).host;
      cluster.get_bottleneck().limit_downlink(host, 125);
      cluster.get_bottleneck().add_downlink_backlog(host, index * 25ms);
    }
    cluster.get_network().add_observer([&](const SentMessage& message) {
      if (message.channel != Channel::bulk) return;
      if (has_alternative_tag<BulkMessage, LaneBatch>(*message.bytes)) batch_byte_count += message.bytes->size();
      if (has_alternative_tag<BulkMessage, BlockResponse>(*message.bytes)) response_byte_count += message.bytes->size();
    });
  };
  cluster.run_load(congest_links, 7s);
  const int64_t slowest_ms = cluster.get_load().get_latency(100) / 1ms;
  fmt::print("{} bytes of batches, {} of responses, slowest {} ms, view {}\n", batch_byte_count, response_byte_count,
             slowest_ms, cluster.get_view());
  EXPECT_LE(response_byte_count, batch_byte_count / 10);
  EXPECT_LE(slowest_ms, 2000);
}

}  // namespace
}  // namespace proofledger
