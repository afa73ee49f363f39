#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

namespace proofledger {

/// Returns disjoint `pieces` in order: the fewest adjacent ones that reach farthest, and the same after each gap. The
/// earlier one wins a tie. Each has a non-empty `range` with a `begin` and an `end`.
template <typename Piece>
std::vector<Piece> select_disjoint_pieces(const std::vector<Piece>& pieces) {
  /// The best sequence of adjacent pieces that begins with `first`.
  struct Path {
    const Piece* first = nullptr;
    uint32_t end = 0;
    int64_t piece_count = 1;
  };
  std::vector<Path> paths;
  paths.reserve(pieces.size());
  for (const Piece& piece : pieces) paths.push_back({&piece, piece.range.end});
  const auto get_begin = [](const Path& path) { return path.first->range.begin; };
  const auto get_rank = [](const Path& path) { return std::pair(path.end, -path.piece_count); };
  const auto find_path = [&](uint32_t index) { return std::ranges::lower_bound(paths, index, {}, get_begin); };
  std::ranges::stable_sort(paths, {}, get_begin);
  // Afterwards the first of the paths with one begin is the best of them.
  for (auto path = paths.rbegin(); path != paths.rend(); ++path) {
    if (const auto next = find_path(path->end); next != paths.end() && get_begin(*next) == path->end) {
      path->end = next->end;
      path->piece_count += next->piece_count;
    }
    if (path == paths.rbegin()) continue;
    const Path& rival = *std::prev(path);
    if (get_begin(rival) == get_begin(*path) && get_rank(rival) > get_rank(*path)) *path = rival;
  }
  std::vector<Piece> selected;
  for (auto path = paths.begin(); path != paths.end(); path = find_path(path->first->range.end))
    selected.push_back(*path->first);
  return selected;
}

}  // namespace proofledger
