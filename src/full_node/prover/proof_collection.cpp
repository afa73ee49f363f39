#include "prover/proof_collection.hpp"

#include "proof/piece_selection.hpp"

namespace proofledger {
namespace {

constexpr size_t part_count_max = 512;
/// While a block has more gaps, only merges of the full arity start, which take less CPU time.
constexpr size_t last_gap_count = 8;

}  // namespace

bool ProofCollection::add_part(Proof proof) {
  const Checkpoint& begin = proof.statement.begin;
  const Checkpoint& end = proof.statement.end;
  const Piece piece{{begin.transaction_index, end.is_block_boundary() ? UINT32_MAX : end.transaction_index},
                    proofs_.size()};
  if (part_count_ == part_count_max || begin.sealed_block.height + 1 != height_ ||
      end.sealed_block.height + !end.is_block_boundary() != height_ || piece.range.begin >= piece.range.end)
    return false;
  ++part_count_;
  pieces_.push_back(piece);
  proofs_.emplace_back(std::move(proof));
  return true;
}

std::vector<ProofCollection::Merge> ProofCollection::take_merges() {
  // Each run has finished proofs that meet.
  std::vector<std::vector<Piece>> runs(1);
  size_t gap_count = 0;
  uint32_t position = 0;
  for (const Piece& piece : select_disjoint_pieces(pieces_)) {
    gap_count += std::exchange(position, piece.range.end) != piece.range.begin;
    const std::optional<Proof>& proof = proofs_[piece.index];
    if (!runs.back().empty() && (!proof || proofs_[runs.back().back().index]->statement.end != proof->statement.begin))
      runs.emplace_back();
    if (proof) runs.back().push_back(piece);
  }
  gap_count += position != UINT32_MAX;
  const size_t child_count_min = gap_count <= last_gap_count ? 2 : merge_arity_;
  std::vector<Merge> merges;
  for (std::span<const Piece> run : runs) {
    // Overlapping parts could otherwise cause a number of merges that is quadratic in theirs.
    while (run.size() >= child_count_min && proofs_.size() < 3 * part_count_) {
      const size_t merge_count = (run.size() + merge_arity_ - 1) / merge_arity_;
      const auto children = run.first(std::max(child_count_min, (run.size() + merge_count - 1) / merge_count));
      run = run.subspan(children.size());
      Merge& merge = merges.emplace_back(Merge{.index = proofs_.size()});
      for (const Piece& child : children) merge.input.children.push_back(*proofs_[child.index]);
      pieces_.push_back({{children.front().range.begin, children.back().range.end}, merge.index});
      proofs_.emplace_back();
    }
  }
  return merges;
}

const Proof* ProofCollection::find_block_proof() const {
  const auto found = std::ranges::find_if(pieces_, [&](const Piece& piece) {
    return piece.range.begin == 0 && piece.range.end == UINT32_MAX && proofs_[piece.index];
  });
  return found == pieces_.end() ? nullptr : &*proofs_[found->index];
}

}  // namespace proofledger
