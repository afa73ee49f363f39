#include "proving/extension_builder.hpp"

namespace proofledger {
namespace {

/// A slower merge would finish only after its children were proposed.
constexpr Duration merged_child_cost_max = 20ms;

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
  const BlockHeader* parent_header = pipeline.find_header(parent.height);
  if (parent_header == nullptr || make_reference(*parent_header) != parent) return std::nullopt;
  if (order_tip && pipeline.find_block(*order_tip) == nullptr) return std::nullopt;

  const Height last_height =
      std::min({proven_height, pipeline.get_committed_height(), custody_.get_available_height(),
                parent.height + extension_header_count_max, order_tip ? order_tip->height : UINT64_MAX});
  std::vector<const Proof*> proofs;
  for (Height height = parent.height; height < last_height && proofs.size() < extension_proof_count_max;) {
    proofs.push_back(&find_longest_proof(height, last_height));
    height = proofs.back()->statement.end.sealed_block.height;
  }
  std::optional<CustodyCertificate> certificate;
  for (; !proofs.empty(); proofs.pop_back()) {
    const BlockKey last_block = pipeline.get_key(proofs.back()->statement.end.sealed_block.height);
    certificate = custody_.assemble_live_certificate(order_tip.value_or(last_block));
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
      std::min(last_height, inherited_height) > base_height + 2 * extension_proof_count_max &&
      merge_range(base_height, std::min(last_height, inherited_height))) {
    return;
  }
  if (context_.costs.get_merged_child_cost() > merged_child_cost_max) return;
  Height first_height = proposed_height_;
  for (const Height order_height : order_heights_) {
    if (merge_range(first_height, std::min(order_height, last_height))) return;
    first_height = std::max(first_height, order_height);
  }
  merge_range(first_height, last_height);
}

bool ExtensionBuilder::merge_range(Height first_height, Height last_height) {
  first_height = std::max(first_height, context_.pipeline.get_finalized_height());
  last_height = std::min(last_height, first_height + extension_header_count_max);
  if (first_height >= last_height ||
      find_longest_proof(first_height, last_height).statement.end.sealed_block.height == last_height) {
    return false;
  }
  std::vector<Proof> children;
  for (Height height = first_height; height < last_height; height = children.back().statement.end.sealed_block.height) {
    children.push_back(find_longest_proof(height, last_height));
  }
  is_merging_ = true;
  context_.provers.merge_proofs(context_.provers.create_task(), std::move(children), [this](Result<Proof> proof) {
    is_merging_ = false;
    if (!proof) return;
    if (merged_proofs_.size() == extension_header_count_max) merged_proofs_.erase(merged_proofs_.begin());
    merged_proofs_.push_back(std::move(*proof));
    context_.holder.request_update();
  });
  return true;
}

}  // namespace proofledger
