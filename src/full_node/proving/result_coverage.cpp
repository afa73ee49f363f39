#include "proving/result_coverage.hpp"

#include <algorithm>
#include <utility>

namespace proofledger {
namespace {

ProofExtent get_extent(const Checkpoint& begin, const Checkpoint& end) {
  return {{{begin.sealed_block.height, begin.transaction_index}, {end.sealed_block.height, end.transaction_index}}};
}

}  // namespace

ProofExtent get_extent(const JobInput& input) {
  if (const auto* merge = std::get_if<MergeInput>(&input)) {
    return get_extent(merge->children.front().statement.begin, merge->children.back().statement.end);
  }
  const auto& witness = std::get<SegmentWitness>(input);
  const Height parent_height = witness.parent_header.height;
  const uint32_t begin = witness.data_frontier.leaf_count;
  const uint32_t end = begin + static_cast<uint32_t>(witness.transactions.size());
  const bool is_sealing = end == witness.descriptor.transaction_count;
  return {{{parent_height, begin}, {is_sealing ? parent_height + 1 : parent_height, is_sealing ? 0 : end}}};
}

Status ResultCoverage::add_result(const Statement& statement, bool is_partial) {
  const ProofExtent added = get_extent(statement.begin, statement.end);
  extents_.insert(std::ranges::upper_bound(extents_, added), added);
  auto position = job_extent_.front();
  bool has_gap = false;
  for (const auto& [begin, end] : extents_) {
    if (begin < position || end <= begin || end > job_extent_.back())
      return make_error("proof_range_mismatch", "the proof covers another range than its job");
    has_gap |= begin != std::exchange(position, end);
  }
  if (is_partial == (has_gap || position != job_extent_.back())) return {};
  return make_error("proof_range_mismatch", "is_partial is {}, expected {}", is_partial, !is_partial);
}

}  // namespace proofledger
