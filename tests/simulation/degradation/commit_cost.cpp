#include "simulation/degradation/commit_cost.hpp"

#include "availability/messages.hpp"

namespace proofledger {

CommitCost::CommitCost(SimulatedCluster& cluster) : cluster_(cluster) {
  cluster.get_network().add_observer([this](const SentMessage& message) {
    if (message.channel != Channel::ordering) return;
    if (const auto order = decode_alternative<OrderingMessage, BlockOrder>(*message.bytes))
      transaction_counts_[order->manifest.descriptor.height] = order->manifest.descriptor.transaction_count;
  });
}

void CommitCost::limit_rate(ClusterMember& producer, uint32_t transactions_per_second) {
  producer.host.settings.adjust_job_duration = [=, this, &producer,
                                                charged_height = producer.get_number("committed_height")](
                                                   std::string_view queue_name, Duration duration) mutable {
    if (queue_name != "commit" || !producer.host.is_running()) return duration;
    NodeStatus status = producer.get_status();
    // The first job after a commit pays for the next one, which cannot complete earlier.
    const Height height = std::min(status.numbers["executed_height"], status.numbers["committed_height"] + 1);
    while (charged_height < height) {
      const Duration cost = Duration(1s) * transaction_counts_[++charged_height] / transactions_per_second;
      duration += cluster_.get_simulator().get_random().draw_duration({cost * 3 / 4, cost * 5 / 4});
    }
    return duration;
  };
}

}  // namespace proofledger
