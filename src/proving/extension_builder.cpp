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

std::optional<ChainExtension> ExtensionBuilder::find_extension(const BlockReference& parent, Height proven_height) {
  std::optional<ChainExtension> extension = build_extension(parent, proven_height);
  proposed_height_ = extension ? extension->headers.back().height : parent.height;
  if (extension) merged_proofs_.clear();
  return extension;
}

std::optional<ChainExtension> ExtensionBuilder::build_extension(const BlockReference& parent,
                                                                Height proven_height) const {
  const Pipeline& pipeline = context_.pipeline;
  const BlockHeader* parent_header = pipeline.find_header(parent.height);
  if (parent_header == nullptr || make_reference(*parent_header) != parent) return std::nullopt;

  const Height last_height = std::min({proven_height, pipeline.get_committed_height(), custody_.get_available_height(),
                                       parent.height + extension_header_count_max});
  std::vector<const Proof*> proofs;
  for (Height height = parent.height; height < last_height && proofs.size() < extension_proof_count_max;) {
    proofs.push_back(&find_longest_proof(height, last_height));
    height = proofs.back()->statement.end.sealed_block.height;
  }
  std::optional<CustodyCertificate> certificate;
  for (; !proofs.empty(); proofs.pop_back()) {
    certificate =
        custody_.assemble_live_certificate(pipeline.get_key(proofs.back()->statement.end.sealed_block.height));
    if (certificate) break;
  }
  if (!certificate) return std::nullopt;

  ChainExtension extension{.custody = *certificate};
  for (const Proof* proof : proofs) extension.proofs.push_back(*proof);
  for (Height height = parent.height + 1; height <= certificate->block.height; ++height) {
    extension.headers.push_back(*pipeline.find_header(height));
  }
  return extension;
}

void ExtensionBuilder::merge_waiting_proofs(Height proven_height) {
  if (is_merging_ || context_.costs.get_merged_child_cost() > merged_child_cost_max) return;
  const Height first_height = std::max(proposed_height_, context_.pipeline.get_finalized_height());
  const Height last_height =
      std::min({proven_height, context_.pipeline.get_committed_height(), first_height + extension_header_count_max});
  if (first_height >= last_height ||
      find_longest_proof(first_height, last_height).statement.end.sealed_block.height == last_height) {
    return;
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
}

}  // namespace proofledger
