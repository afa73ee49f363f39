#include "proving/extension_builder.hpp"

#include "chain/release_quorum.hpp"

namespace proofledger {
namespace {

/// A slower merge would not finish between two proposals.
constexpr Duration merged_child_cost_max = 20ms;
/// The shortest merges leave the fewest proven blocks out of the next extension.
constexpr size_t slow_merge_arity = 2;

}  // namespace

const Proof& ExtensionBuilder::find_longest_proof(Height height, Height last_height) const {
  const Pipeline& pipeline = context_.pipeline;
  const Proof* longest =
      context_.proofs.confirm_block_proof(context_.get_block(height + 1), *pipeline.find_header(height));
  for (const Proof& merged : merged_proofs_) {
    const BlockReference& end = merged.statement.end.sealed_block;
    if (merged.statement.begin == longest->statement.begin && end.height <= last_height &&
        end.height > longest->statement.end.sealed_block.height &&
        end.ordering_id == pipeline.get_key(end.height).ordering_id) {
      longest = &merged;
    }
  }
  return *longest;
}

std::optional<ChainExtension> ExtensionBuilder::find_extension(const BlockReference& parent, Height proven_height,
                                                               const std::optional<BlockKey>& order_tip) {
  std::optional<ChainExtension> extension = build_extension(parent, proven_height, order_tip);
  proposed_height_ = extension ? extension->headers.back().height : parent.height;
  std::erase_if(merged_proofs_, [&](const Proof& proof) {
    return proof.statement.begin.sealed_block.height < context_.pipeline.get_finalized_height();
  });
  return extension;
}

std::optional<ChainExtension> ExtensionBuilder::build_extension(const BlockReference& parent, Height proven_height,
                                                                const std::optional<BlockKey>& order_tip) const {
  const Pipeline& pipeline = context_.pipeline;
  // A final block counts as proven without a proof.
  if (parent.height < context_.get_settled_height()) return std::nullopt;
  const BlockHeader* parent_header = pipeline.find_header(parent.height);
  if (parent_header == nullptr || make_reference(*parent_header) != parent) return std::nullopt;
  if (order_tip && pipeline.find_block(*order_tip) == nullptr) return std::nullopt;

  const Height last_height =
      std::min({proven_height, pipeline.get_committed_height(), custody_.get_available_height(),
                parent.height + extension_header_count_max, order_tip ? order_tip->height : UINT64_MAX});
  // The leader pauses after each large proof that it proposes, and the merges of that time give the next single one.
  // The first rounds of a view may need several, to reach the locked blocks.
  const size_t proof_count_max = has_slow_merges() && order_tip ? 1 : extension_proof_count_max;
  std::vector<const Proof*> proofs;
  for (Height height = parent.height; height < last_height && proofs.size() < proof_count_max;) {
    const Proof& proof = find_longest_proof(height, last_height);
    const Height end_height = proof.statement.end.sealed_block.height;
    // A slow merge is lost once a part of it is proposed.
    if (!proofs.empty() && has_slow_merges() && end_height < find_merge_end(height)) break;
    proofs.push_back(&proof);
    height = end_height;
  }
  std::optional<CustodyCertificate> certificate;
  for (; !proofs.empty(); proofs.pop_back()) {
    const BlockKey last_block = pipeline.get_key(proofs.back()->statement.end.sealed_block.height);
    certificate = custody_.assemble_live_certificate(
        order_tip.value_or(last_block),
        count_handover_signers_min(*context_.holder.chain, *pipeline.find_header(last_block.height)));
    if (certificate) break;
  }
  if (!certificate) return std::nullopt;

  ChainExtension extension{.custody = *certificate};
  for (const Proof* proof : proofs) extension.proofs.push_back(*proof);
  for (Height height = parent.height + 1; height <= proofs.back()->statement.end.sealed_block.height; ++height) {
    extension.headers.push_back(*pipeline.find_header(height));
  }
  return extension;
}

void ExtensionBuilder::merge_waiting_proofs(Height proven_height) {
  if (is_merging_) return;
  const Height last_height = std::min(proven_height, context_.pipeline.get_committed_height());
  if (const auto [base_height, inherited_height] = inherited_range_;
      std::min(last_height, inherited_height) > base_height + extension_proof_count_max &&
      merge_range(base_height, std::min(last_height, inherited_height))) {
    return;
  }
  if (has_slow_merges()) return start_slow_merges(last_height);
  Height first_height = proposed_height_;
  for (const Height order_height : order_heights_) {
    if (merge_range(first_height, std::min(order_height, last_height))) return;
    first_height = std::max(first_height, order_height);
  }
  merge_range(first_height, last_height);
}

bool ExtensionBuilder::has_slow_merges() const {
  return context_.costs.get_merged_child_cost() > merged_child_cost_max;
}

Height ExtensionBuilder::find_merge_end(Height height) const {
  const auto running = slow_merges_.find(height);
  if (running != slow_merges_.end()) return running->second;
  return find_longest_proof(height, context_.pipeline.get_committed_height()).statement.end.sealed_block.height;
}

void ExtensionBuilder::start_slow_merges(Height last_height) {
  // The boundaries of a run of finished proofs.
  std::vector<Height> heights{std::max(proposed_height_, context_.get_settled_height())};
  while (heights.back() < last_height) {
    const Height end_height = find_merge_end(heights.back());
    if (end_height > last_height) return;
    if (slow_merges_.contains(heights.back())) heights.clear();
    heights.push_back(end_height);
    std::erase_if(heights, [&](Height height) { return end_height - height > extension_header_count_max; });
    if (heights.size() <= slow_merge_arity) continue;
    slow_merges_[heights.front()] = end_height;
    start_merge(heights.front(), end_height, [this, height = heights.front()] { slow_merges_.erase(height); });
    heights = {end_height};
  }
}

bool ExtensionBuilder::merge_range(Height first_height, Height last_height) {
  first_height = std::max(first_height, context_.get_settled_height());
  last_height = std::min(last_height, first_height + extension_header_count_max);
  if (first_height >= last_height ||
      find_longest_proof(first_height, last_height).statement.end.sealed_block.height == last_height) {
    return false;
  }
  is_merging_ = true;
  start_merge(first_height, last_height, [this] { is_merging_ = false; });
  return true;
}

void ExtensionBuilder::start_merge(Height first_height, Height last_height, Callback on_done) {
  std::vector<Proof> children;
  for (Height height = first_height; height < last_height; height = children.back().statement.end.sealed_block.height) {
    children.push_back(find_longest_proof(height, last_height));
  }
  context_.provers.merge_proofs(
      context_.provers.create_task(), std::move(children), [this, on_done = std::move(on_done)](Result<Proof> proof) {
        on_done();
        if (!proof) return;
        // A tree of merges has fewer proofs than blocks.
        const Height block_count = context_.pipeline.get_executed_height() - context_.pipeline.get_finalized_height();
        if (merged_proofs_.size() >= extension_header_count_max + block_count)
          merged_proofs_.erase(merged_proofs_.begin());
        merged_proofs_.push_back(std::move(*proof));
        context_.holder.request_update();
      });
}

}  // namespace proofledger
