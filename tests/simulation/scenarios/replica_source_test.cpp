// Replicas beside lying and restored holders.

#include "recovery/messages.hpp"
#include "simulation/recovery_operator.hpp"
#include "simulation/scenarios/replica_fixture.hpp"

namespace proofledger {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr uint32_t liar_index = 1;

/// A chain with the genesis of ReplicaTest and other blocks, as holders leave behind when they are restored.
struct LostChain {
  explicit LostChain(Duration duration) {
    SimulatedCluster cluster({.seed = 77, .chain = {.governance_key_count = 1}});
    SimulatedReplica replica(cluster, 0);
    cluster.start_load({.transactions_per_second = 100});
    cluster.run_for(duration);
    replica.wait_until_current();
    replica_disk = replica.back_up_disk();
    const HeaderStore& store = replica.get_header_store();
    height = store.get_last_header().height;
    proof = store.read_finality_proof(1, height).value();
  }

  DiskBackup replica_disk;
  Height height = 0;
  /// From height 1.
  FinalityProof proof;
};

class ReplicaSourceTest : public ReplicaTest {
 protected:
  /// Makes the liar the nearest holder, so that the replica prefers it.
  ReplicaSourceTest() {
    for (const uint32_t index : {0, 2, 3}) {
      cluster.get_network().set_link_settings(replica.host, get_holder(index).host, {.latency = {30ms, 30ms}});
    }
    cluster.run_for(3s);
  }

  template <typename Message>
  void edit_liars_messages(const std::function<void(Message&)>& edit) {
    faults.edit_response = [edit](uint32_t holder_index, Channel channel, Bytes& bytes) {
      if (holder_index != liar_index || channel != Channel::replication) return true;
      if (auto message = decode_alternative<ReplicationMessage, Message>(bytes)) {
        edit(*message);
        bytes = encode(ReplicationMessage(*message));
      }
      return true;
    };
  }

  void inject_message(const ReplicationMessage& message) {
    faults.inject_response(liar_index, Channel::replication, encode(message));
  }

  void expect_service() {
    cluster.run_for(3s);
    replica.wait_until_current();
    expect_current_read();
  }
};

TEST_F(ReplicaSourceTest, ForgedCertificateIsNotStored) {
  edit_liars_messages<ProofResponse>([](ProofResponse& response) { ++response.proof.certificate.vote.rank.round; });
  const Height first_height = replica.get_header_store().get_last_header().height + 1;
  expect_service();
  EXPECT_GT(replica.get_number("rejected_proofs_total"), 0);
  const HeaderStore& store = replica.get_header_store();
  for (Height height = first_height; height <= store.get_last_header().height; ++height) {
    EXPECT_TRUE(verify_finality_proof(cluster.get_chain(), store.read_finality_proof(height, 1).value()));
  }
}

TEST_F(ReplicaSourceTest, FloodOfForgedCertificatesDelaysNoRead) {
  const HeaderStore& store = *get_holder(liar_index).get_header_store();
  replica.host.settings.job_duration = {3ms, 3ms};
  for (size_t count = 0; count < 3000; ++count) {
    if (auto proof = store.read_finality_proof(replica.get_header_store().get_last_header().height + 1, 1)) {
      ++proof->certificate.vote.rank.round;
      faults.inject_response(0, Channel::replication, encode(ReplicationMessage(ProofResponse{*proof})));
    }
    cluster.run_for(1ms);
  }
  EXPECT_LT(replica.get_number("lag_blocks"), 10);
}

TEST_F(ReplicaSourceTest, AlteredBlocksAreNotExecuted) {
  size_t altered_count = 0;
  faults.edit_response = [&](uint32_t holder_index, Channel channel, Bytes& bytes) {
    if (holder_index != liar_index || channel != Channel::bulk) return true;
    BlockResponse response = std::get<BlockResponse>(decode<BulkMessage>(bytes).value());
    for (Batch& batch : response.batches) altered_count += ++batch.transactions.front().nonce != 0 ? 1 : 0;
    bytes = encode(BulkMessage(std::move(response)));
    return true;
  };
  expect_service();
  EXPECT_GT(altered_count, 0);
}

TEST_F(ReplicaSourceTest, InflatedHeightsDelayNoRead) {
  edit_liars_messages<ReleasedHeader>([](ReleasedHeader& claim) { claim.height += 1'000'000; });
  expect_service();
  EXPECT_LT(replica.get_number("lag_blocks"), 10);
}

TEST_F(ReplicaSourceTest, OneHoldersOtherHashesAbandonNoChain) {
  edit_liars_messages<ReleasedHeader>([](ReleasedHeader& claim) { claim.header_hash = {}; });
  expect_service();
  EXPECT_EQ(replica.get_number("agreeing_source_count"), 3);
  EXPECT_EQ(replica.get_number("abandoned_chains_total"), 0);
}

TEST_F(ReplicaSourceTest, FinalBlockThatOnlyOneHolderClaimsToHaveReleasedIsNotServed) {
  faults.edit_response = [](uint32_t holder_index, Channel channel, Bytes&) {
    return holder_index == liar_index || channel != Channel::replication;
  };
  cluster.run_for(500ms);
  const Height height = replica.get_header_store().get_last_header().height;
  cluster.run_for(1s);
  inject_message(ProofResponse{get_holder(0).get_header_store()->read_finality_proof(height + 1, 1).value()});
  cluster.run_for(1s);
  EXPECT_EQ(replica.get_header_store().get_last_header().height, height);
  EXPECT_EQ(replica.get_number("finalized_height"), height);
}

TEST_F(ReplicaSourceTest, LostChainWithValidCertificatesIsNotFollowed) {
  FinalityProof lost_proof = LostChain(2s).proof;
  ASSERT_NE(lost_proof.headers.back(), replica.get_header_store().read_header(lost_proof.headers.size()).value());
  const ReleasedHeader lost_claim{lost_proof.headers.size(), hash_header(lost_proof.headers.back())};
  edit_liars_messages<ProofResponse>([&](ProofResponse& response) { response.proof = lost_proof; });
  replica.restore_disk({});
  for (size_t count = 0; count < 100; ++count) {
    cluster.run_for(5ms);
    inject_message(lost_claim);
    inject_message(ProofResponse{lost_proof});
  }
  expect_service();
  EXPECT_EQ(replica.get_number("abandoned_chains_total"), 0);
}

TEST_F(ReplicaSourceTest, SubmissionThatAHolderDropsGoesToAnother) {
  faults.accept_request = [](uint32_t holder_index, Channel channel, ByteSpan) {
    return holder_index != liar_index || channel != Channel::client;
  };
  client.submit_transfer();
  wait_for_receipts(1, 3s);
  EXPECT_EQ(replica.get_number("forwarding_retries_total"), 1);
  client.submit_transfer();
  wait_for_receipts(2, 1s);
  EXPECT_THAT(client.refusal_reasons, IsEmpty());
}

TEST_F(ReplicaSourceTest, RetryCounterCountsAnAtomicTransferOnce) {
  faults.accept_request = [](uint32_t holder_index, Channel channel, ByteSpan) {
    return holder_index != liar_index || channel != Channel::client;
  };
  const AtomicTransfer operation{std::vector(16, Leg{5, 6, 1})};
  client.send_request(
      SubmitRequest{{sign_test_transaction(cluster.get_chain().chain_id, {5, Nonce{1} << 21, UINT64_MAX, operation})}});
  wait_for_receipts(1, 3s);
  EXPECT_EQ(replica.get_number("forwarding_retries_total"), 1);
}

TEST_F(ReplicaSourceTest, PermanentRefusalOfAHolderReachesTheClientAsRetryable) {
  std::vector<Transaction> transactions;
  faults.accept_request = [&](uint32_t, Channel channel, ByteSpan message) {
    if (channel == Channel::client)
      transactions = decode_alternative<ClientRequest, SubmitRequest>(message)->transactions;
    return channel != Channel::client;
  };
  const TransactionKey key = client.submit_transfer();
  cluster.run_for(50ms);
  const Refusal refusal{key, hash_transaction(transactions.at(0)), RefusalReason::signature_invalid};
  faults.inject_response(liar_index, Channel::client, encode(ClientResponse(RefusalNotice{{refusal}})));
  cluster.run_for(50ms);
  EXPECT_THAT(client.refusal_reasons, ElementsAre(RefusalReason::awaiting_finality));
}

TEST_F(ReplicaTest, ReplicaAheadOfRestoredHoldersRefuses) {
  cluster.stop_load();
  cluster.finish();
  replica.wait_until_current();
  // The holders answer as they would after a restore to this height, which is on the replica's chain.
  const ReleasedHeader restored{10, hash_header(replica.get_header_store().read_header(10).value())};
  faults.edit_response = [&](uint32_t, Channel channel, Bytes& bytes) {
    if (channel == Channel::replication && has_alternative_tag<ReplicationMessage, ReleasedHeader>(bytes)) {
      bytes = encode(ReplicationMessage(restored));
    } else if (auto report = decode_alternative<OrderingMessage, HeightReport>(bytes);
               report && channel == Channel::ordering) {
      bytes = encode(OrderingMessage(HeightReport{report->probe_id, restored.height}));
    }
    return true;
  };
  for (SimulatedHost* host : list_holder_hosts()) cluster.get_network().break_link(replica.host, *host);
  cluster.run_for(500ms);
  ASSERT_EQ(replica.get_number("live_source_count"), 4);
  EXPECT_EQ(client.look_up_key(), std::nullopt);
}

TEST_F(ReplicaTest, ReplicaWithALostChainReportsTheConflictAndSyncsAgain) {
  const LostChain lost(30s);
  ASSERT_GT(lost.height, cluster.get_finalized_height());
  Height conflict_height = 1;
  while (lost.proof.headers[conflict_height - 1] == cluster.get_checker().get_ledger().get_header(conflict_height))
    ++conflict_height;
  replica.has_foreign_disk = true;
  replica.restore_disk(lost.replica_disk);
  cluster.wait_until("the replica has abandoned its chain", [&] {
    const bool has_abandoned = replica.get_number("abandoned_chains_total") == 1;
    EXPECT_TRUE(has_abandoned || !replica.get_status().is_serving());
    return has_abandoned;
  });
  replica.has_foreign_disk = false;
  replica.wait_until_current();
  cluster.run_for(1s);
  expect_current_read();
  EXPECT_EQ(replica.get_number("conflict_height"), conflict_height);
  for (uint32_t index = 0; index < 4; ++index)
    EXPECT_EQ(get_holder(index).get_number("conflict_height"), conflict_height);
  const auto files = replica.back_up_disk().image.files;
  for (const auto& [path, content] : lost.replica_disk.image.files) {
    if (path.extension() == ".blocks") {
      EXPECT_EQ(files.at(path), content) << path;
    }
  }
}

TEST_F(ReplicaTest, HolderServesTheRepairOfIdPages) {
  bool has_response = false;
  Transport& transport = replica.host.get_runtime().transport;
  faults.edit_response = [&](uint32_t, Channel channel, Bytes& bytes) {
    has_response |= channel == Channel::snapshot && has_alternative_tag<RecoveryMessage, IdRangesResponse>(bytes);
    return true;
  };
  Bytes frame = encode(RecoveryMessage(IdRangesRequest{1, 1, {{}}}));
  frame.push_back(static_cast<uint8_t>(Channel::snapshot));
  ASSERT_TRUE(transport.send(make_producer_id(0), Channel::replication, std::make_shared<const Bytes>(frame)));
  cluster.wait_until("the holder responds", [&] { return has_response; }, 5s);
}

/// Replaces all holders, in one epoch each.
void replace_holders(SimulatedCluster& cluster) {
  for (uint32_t index = 0; index < 4; ++index) {
    const Submission& change =
        cluster.change_membership({.producers = {{index, cluster.get_plan().create_producer(index)}}});
    cluster.wait_until("the change has a receipt", [&] { return change.record.has_value(); });
    cluster.wait_for_last_epoch();
  }
}

TEST_F(ReplicaTest, ReplicaLeavesALostHandoverOfAnEpochThatBothChainsHaveEnded) {
  cluster.stop_load();
  SimulatedCluster lost_cluster({.seed = 77, .chain = {.governance_key_count = 1}});
  SimulatedReplica lost_replica(lost_cluster, 0);
  lost_cluster.wait_until_ready();
  replace_holders(lost_cluster);
  lost_replica.wait_until_current();
  lost_cluster.run_for(2s);
  for (uint32_t index = 0; index < 4; ++index)
    apply_change({.validators = {{index, cluster.get_plan().create_validator()}}});

  replica.has_foreign_disk = true;
  replica.restore_disk(lost_replica.back_up_disk());
  cluster.run_for(60s);
  EXPECT_TRUE(replica.get_status().is_serving());
  EXPECT_EQ(replica.get_number("abandoned_chains_total"), 1);
}

TEST_F(ReplicaTest, RefusesUntilAPendingGenerationIsFinal) {
  RecoveryOperator governance(cluster);
  cluster.stop_load();
  cluster.finish();
  for (ClusterMember& member : cluster.get_members()) {
    if (member.get_id().role == NodeRole::prover) member.host.crash();
  }
  cluster.run_for(1s);
  const RecoveryDraft draft = governance.create_draft({.generation_choices = {.declares_loss = true}});
  expect_current_read();
  ASSERT_TRUE(governance.apply_draft(draft));
  ASSERT_EQ(get_holder(0).get_number("generation_pending"), 1);
  EXPECT_EQ(client.look_up_key(), std::nullopt);
  for (ClusterMember& member : cluster.get_members()) member.start_if_stopped();
  cluster.finish();
  replica.wait_until_current();
  EXPECT_EQ(replica.get_number("generation"), draft.get_recovery().view_floor);
}

}  // namespace
}  // namespace proofledger
