#include "validator/fake_producer.hpp"

#include <gtest/gtest.h>

namespace proofledger {
namespace {

BlockDescriptor make_child_descriptor(const BlockHeader& parent) {
  return {.parent_ordering_id = parent.ordering_id, .height = parent.height + 1};
}

}  // namespace

void FakeLedger::add_blocks(size_t count) {
  for (size_t index = 0; index < count; ++index) {
    const Hash ordering_id = compute_ordering_id(make_child_descriptor(headers_.back()));
    headers_.push_back(make_test_headers(headers_.back(), 1).front());
    headers_.back().ordering_id = ordering_id;
    headers_.back().epoch = handovers_.size();
  }
}

void FakeLedger::add_last_block(MembershipDelta delta) {
  delta.epoch = handovers_.size();
  handovers_.push_back(get_chain().make_handover(headers_.back(), std::move(delta)));
  BlockHeader header = handovers_.back().finality.headers.front();
  header.ordering_id = compute_ordering_id(make_child_descriptor(headers_.back()));
  handovers_.back().finality = get_chain().make_finality_proof({header});
  headers_.push_back(header);
  chains_.push_back(get_chain().make_next_chain(handovers_.back()));
}

Height FakeLedger::find_last_height(Height parent_height, Epoch epoch) const {
  const Height end_height =
      find_handover(epoch) != nullptr ? chains_[epoch + 1].get_context().base_header.height : get_height();
  return std::min<Height>(end_height, parent_height + extension_header_count_max);
}

std::vector<BlockDescriptor> FakeLedger::list_descriptors(Height parent_height, Epoch epoch) const {
  std::vector<BlockDescriptor> descriptors;
  for (Height height = parent_height; height < find_last_height(parent_height, epoch); ++height) {
    descriptors.push_back(make_child_descriptor(headers_[height]));
  }
  return descriptors;
}

std::optional<ChainExtension> FakeLedger::find_extension(const BlockReference& parent, Epoch epoch,
                                                         const std::optional<BlockKey>& order_tip) {
  const Height last_height = order_tip ? order_tip->height : find_last_height(parent.height, epoch);
  if (parent.height >= last_height) return std::nullopt;
  const auto [entry, is_new] = extensions_.try_emplace({parent.height, last_height});
  if (is_new) {
    const auto headers = std::span(headers_).subspan(parent.height + 1, last_height - parent.height);
    entry->second = chains_[epoch].make_extension(headers_[parent.height], {headers.begin(), headers.end()});
  }
  return entry->second;
}

FakeProducer::FakeProducer(const Runtime& runtime, const TestChain& chain, const ConsensusSettings& settings,
                           uint32_t index, FakeLedger& ledger)
    : transport_(runtime.transport),
      index_(index),
      ledger_(ledger),
      identity_key_(chain.get_signing_key(make_producer_id(index))),
      handover_store_(HandoverStore::open(runtime.file_system, "/data", chain.get_context()).value()),
      header_store_(HeaderStore::open(runtime.file_system, "/data/headers", chain.get_context()).value()),
      final_height_(header_store_->get_last_header().height),
      consensus_(ProducerConsensus::create({.runtime = runtime,
                                            .handover_store = *handover_store_,
                                            .settings = settings,
                                            .producer_index = index,
                                            .identity_key = identity_key_,
                                            .header_store = *header_store_,
                                            .directory = "/data/consensus",
                                            .host = *this})) {
  on_epoch_started(handover_store_->get_chain());
}

void FakeProducer::on_epoch_started(std::shared_ptr<const ChainContext> chain) {
  epoch_ = chain->membership.epoch;
  for (uint32_t peer = 0; peer < chain->membership.producers.size(); ++peer) {
    if (peer != index_) transport_.connect(make_producer_id(peer));
  }
  execute_blocks();
}

void FakeProducer::execute_blocks() {
  if (const Handover* handover = ledger_.find_handover(epoch_)) {
    consensus_->add_membership_delta(handover->finality.headers.front(), handover->delta);
  }
  consensus_->notify_extension_available();
}

NodeStatus FakeProducer::get_status() const {
  NodeStatus status{.is_ready = covered_height && final_height_ >= *covered_height};
  consensus_->add_status(status);
  return status;
}

void FakeProducer::on_view_started(const ActiveView& view) {
  if (!started_views.empty()) {
    EXPECT_GT(view.view, started_views.back().view);
  }
  started_views.push_back(view);
  for (Height height = final_height_ + 1; height <= view.base.height; ++height) {
    consensus_->add_executed_header(ledger_.get_headers().at(height));
  }
}

void FakeProducer::on_block_certified(const Vote& vote) {
  EXPECT_EQ(vote.tip.ordering_id, ledger_.get_headers().at(vote.tip.height).ordering_id);
  const BlockReference& tip = get_commit_tip(vote);
  EXPECT_EQ(tip, make_reference(ledger_.get_headers().at(tip.height)));
}

void FakeProducer::on_finalized(const FinalityProof& proof) {
  for (const BlockHeader& header : proof.headers) EXPECT_EQ(header, ledger_.get_headers().at(++final_height_));
  EXPECT_GE(header_store_->get_last_header().height, final_height_);
}

void FakeProducer::on_challenge_covered(Height height) {
  EXPECT_FALSE(covered_height);
  covered_height = height;
}

std::optional<ChainExtension> FakeProducer::find_extension(const BlockReference& parent,
                                                           const std::optional<BlockKey>& order_tip) {
  return build_extension(parent, order_tip);
}

std::optional<ChainExtension> FakeProducer::build_extension(const BlockReference& parent,
                                                            const std::optional<BlockKey>& order_tip) const {
  std::optional<ChainExtension> extension = ledger_.find_extension(parent, epoch_, order_tip);
  if (extension && alter_extension) alter_extension(extension);
  return extension;
}

}  // namespace proofledger
