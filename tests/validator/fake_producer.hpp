#pragma once

#include <deque>

#include "leadership/producer_consensus.hpp"
#include "support/test_chain.hpp"

namespace proofledger {

/// One chain of blocks that every producer has executed, proven and stored.
class FakeLedger {
 public:
  explicit FakeLedger(const TestChain& chain) : chains_{chain}, headers_{chain.get_context().genesis_header} {}

  void add_blocks(size_t count);
  /// Adds the last block of the latest epoch, and sets delta.epoch. Later blocks belong to the next epoch.
  void add_last_block(MembershipDelta delta);
  /// Returns the chain of the latest epoch.
  const TestChain& get_chain() const { return chains_.back(); }
  /// Returns null unless `epoch` has its last block.
  const Handover* find_handover(Epoch epoch) const { return epoch < handovers_.size() ? &handovers_[epoch] : nullptr; }
  /// By height.
  const std::vector<BlockHeader>& get_headers() const { return headers_; }
  Height get_height() const { return headers_.size() - 1; }
  std::optional<ChainExtension> find_extension(const BlockReference& parent, Epoch epoch,
                                               const std::optional<BlockKey>& order_tip);
  std::vector<BlockDescriptor> list_descriptors(Height parent_height, Epoch epoch) const;

 private:
  /// Returns the last height of the longest extension of `parent_height`.
  Height find_last_height(Height parent_height, Epoch epoch) const;

  /// By epoch.
  std::deque<TestChain> chains_;
  std::deque<Handover> handovers_;
  std::vector<BlockHeader> headers_;
  std::map<std::pair<Height, Height>, ChainExtension> extensions_;
};

/// A ProducerConsensus whose host is a FakeLedger, and which asserts the host's contract.
class FakeProducer final : public Node, private ConsensusHost {
 public:
  FakeProducer(const Runtime& runtime, const TestChain& chain, const ConsensusSettings& settings, uint32_t index,
               FakeLedger& ledger);

  void on_connected(NodeId peer) override { consensus_->on_connected(peer); }
  void on_disconnected(NodeId peer) override { consensus_->on_disconnected(peer); }
  Status on_message(NodeId peer, Channel channel, ByteSpan message) override {
    return consensus_->on_message(peer, channel, message);
  }

  ProducerConsensus& get_consensus() { return *consensus_; }
  NodeStatus get_status() const override;
  bool is_slot_outdated() const override { return consensus_->is_slot_outdated(); }
  /// Tells consensus of the blocks that the ledger has added.
  void execute_blocks();

  /// Changes or removes each extension that this producer finds.
  std::function<void(std::optional<ChainExtension>&)> alter_extension;
  std::vector<ActiveView> started_views;
  std::optional<Height> covered_height;
  std::vector<BlockKey> locked_blocks;

 private:
  void on_epoch_started(std::shared_ptr<const ChainContext> chain) override;
  void on_view_started(const ActiveView& view) override;
  void on_block_certified(const Vote& vote) override;
  void set_inherited_tips(std::vector<BlockKey>) override {}
  void set_locked_blocks(std::vector<BlockKey> blocks) override { locked_blocks = std::move(blocks); }
  bool is_proving_inherited_blocks() const override { return false; }
  void on_challenge_joined() override {}
  std::vector<BlockDescriptor> list_ordered_blocks(const BlockKey& parent, Height) const override {
    return ledger_.list_descriptors(parent.height, epoch_);
  }
  void cut_block() override {}
  void on_proposal_verified(const Vote&) override {}
  void on_proposal_sent(const Vote&) override {}
  void on_finalized(const FinalityProof& proof) override;
  void on_challenge_covered(Height height) override;
  std::optional<ChainExtension> find_extension(const BlockReference& parent,
                                               const std::optional<BlockKey>& order_tip) override;
  Height get_durable_height() const override { return final_height_; }
  bool has_intact_chain(BlockKey /*tip*/, Height /*base_height*/) const override { return true; }
  Height get_quorum_synced_height() const override { return final_height_; }
  Height get_released_height() const override { return final_height_; }
  bool has_extension(const BlockReference& parent, const std::optional<BlockKey>& /*order_tip*/) const override {
    return build_extension(parent).has_value();
  }
  std::optional<ChainExtension> build_extension(const BlockReference& parent,
                                                const std::optional<BlockKey>& order_tip = {}) const;

  Transport& transport_;
  uint32_t index_;
  FakeLedger& ledger_;
  Epoch epoch_ = 0;
  SigningKey identity_key_;
  std::unique_ptr<HandoverStore> handover_store_;
  std::unique_ptr<HeaderStore> header_store_;
  Height final_height_;
  std::unique_ptr<ProducerConsensus> consensus_;
};

}  // namespace proofledger
