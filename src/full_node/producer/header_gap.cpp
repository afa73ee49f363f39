#include "producer/header_gap.hpp"

namespace proofledger {
namespace {

constexpr Height search_height_count_max = 256;

std::optional<FinalityProof> find_next_proof(const HeaderStore& store, Height damaged_height) {
  for (Height height = damaged_height + 1; height <= damaged_height + search_height_count_max; ++height) {
    if (auto proof = store.read_finality_proof(height, 1)) return std::move(*proof);
  }
  return std::nullopt;
}

}  // namespace

std::optional<HeaderGap> find_header_gap(const HeaderStore& header_store, const BlockStore& block_store,
                                         const BlockKey& parent) {
  auto proof = find_next_proof(header_store, parent.height + 1);
  if (!proof) return std::nullopt;
  BlockKey key{proof->headers.front().height, proof->headers.front().ordering_id};
  HeaderGap gap{.next_proof = std::move(*proof)};
  while (key.height > parent.height) {
    const auto ordered = block_store.read_block(key);
    if (!ordered) return std::nullopt;
    key = {key.height - 1, (*ordered)->block->descriptor.parent_ordering_id};
    if (key.height > parent.height) gap.keys.push_back(key);
  }
  if (key != parent) return std::nullopt;
  std::ranges::reverse(gap.keys);
  return gap;
}

std::optional<FinalityProof> prove_stored_headers(const HeaderStore& store, Height first_height) {
  std::vector<BlockHeader> headers;
  while (headers.size() < finality_header_count_max) {
    const auto header = store.read_header(first_height + headers.size());
    if (!header || (!headers.empty() && header->epoch != headers.front().epoch)) break;
    headers.push_back(*header);
    if (auto proof = store.read_finality_proof(header->height + 1, 1)) {
      return prove_header_gap({.next_proof = std::move(*proof)}, std::move(headers));
    }
  }
  return std::nullopt;
}

std::optional<FinalityProof> prove_header_gap(const HeaderGap& gap, std::vector<BlockHeader> headers) {
  std::ranges::copy(gap.next_proof.headers, std::back_inserter(headers));
  FinalityProof proof{.headers = std::move(headers), .certificate = gap.next_proof.certificate};
  // A certificate proves no header of an earlier epoch.
  if (!verify_finality_linkage(proof) || proof.headers.front().epoch != proof.headers.back().epoch) return std::nullopt;
  return proof;
}

}  // namespace proofledger
