#pragma once

#include "simulation/scenarios/loaded_cluster_test.hpp"

namespace proofledger {

/// Sends a query to one running producer, and returns its answer.
inline Answer send_query(SimulatedCluster& cluster, ClusterMember& producer, const Query& query) {
  ClientService& service = producer.host.get_node<Producer>().get_client_service();
  std::optional<Answer> answer;
  const NodeId session =
      service.open_local_session(get_anonymous_grant(), {.on_response = [&](const ClientResponse& response, size_t) {
                                   answer = std::get<QueryResponse>(response).answer;
                                 }});
  EXPECT_TRUE(service.handle_request(session, QueryRequest{.query = query}));
  cluster.wait_until("the look-up has an answer", [&] { return answer.has_value(); });
  service.on_disconnected(session);
  return *answer;
}

inline Answer look_up(SimulatedCluster& cluster, ClusterMember& producer, const TransactionKey& key) {
  return send_query(cluster, producer, LookupQuery{key});
}

/// Returns how many final blocks up to `last_height` would be readable on the disk of `holder` after a power loss now.
inline Height count_stored_blocks(const SimulatedCluster& cluster, ClusterMember& holder, Height last_height) {
  const auto& ledger = cluster.get_checker().get_ledger();
  Height block_count = 0;
  for (Height height = 1; height <= last_height; ++height) {
    block_count += holder.read_durable_block({height, ledger.get_header(height).ordering_id}) != nullptr;
  }
  return block_count;
}

/// Waits until `producer` has checked its disk, and has stored and indexed all blocks that are final now. Then checks
/// its blocks, and its receipts for a sample of the submissions that were final.
inline void expect_complete_history(SimulatedCluster& cluster, ClusterMember& producer) {
  constexpr size_t sample_interval = 50;
  const Height height = cluster.get_finalized_height();
  cluster.wait_until("the history is complete", [&] {
    return producer.get_status().is_ready && producer.get_number("history_height") >= height &&
           producer.get_number("unscrubbed_blocks") == 0;
  });
  ASSERT_EQ(count_stored_blocks(cluster, producer, height), height);
  const std::vector<const Submission*> submissions = cluster.get_workload().get_submissions();
  for (size_t index = 0; index < submissions.size(); index += sample_interval) {
    const Submission& submission = *submissions[index];
    if (!submission.record || submission.height > height) continue;
    const Answer answer = look_up(cluster, producer, submission.get_key());
    const auto* lookup = std::get_if<LookupAnswer>(&answer);
    ASSERT_TRUE(lookup != nullptr && lookup->receipt) << "submission " << index;
    EXPECT_EQ(lookup->receipt->proof.records.at(0), *submission.record);
    EXPECT_TRUE(verify_outcome_inclusion(lookup->receipt->proof));
  }
}

/// Returns the producer that is `offset` indexes after the leader.
inline ClusterMember& get_follower(SimulatedCluster& cluster, uint32_t offset) {
  const auto producer_count = cluster.get_chain().get_member_count(NodeRole::producer);
  return cluster.get_member(make_producer_id((cluster.get_leader().get_id().index + offset) % producer_count));
}

}  // namespace proofledger
