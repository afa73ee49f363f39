#include "history/nonce_rows.hpp"

#include "base/assert.hpp"

namespace proofledger {
namespace {

/// A look-up reads all rows of its page, so this limits them to 64.
constexpr size_t page_entry_count_min = 4;

/// Returns the longest prefix of `runs` that has one sender and lies inside one page.
std::span<const NonceRun> get_first_page(std::span<const NonceRun> runs) {
  const AccountId sender = runs.front().sender;
  const uint64_t page_index = runs.front().first_nonce / index_page_nonce_count;
  return {runs.begin(), std::ranges::find_if(runs, [&](const NonceRun& run) {
            return run.sender != sender || run.last_nonce / index_page_nonce_count != page_index;
          })};
}

PageRow make_page_row(std::span<const NonceRun> runs) {
  PageRow row{.sender = runs.front().sender,
              .page_index = runs.front().first_nonce / index_page_nonce_count,
              .last_height = std::ranges::max(runs, {}, &NonceRun::height).height};
  row.entries.reserve(runs.size());
  for (const NonceRun& run : runs) {
    row.entries.push_back({static_cast<uint8_t>(run.first_nonce % index_page_nonce_count),
                           static_cast<uint8_t>(run.last_nonce - run.first_nonce),
                           static_cast<uint16_t>(run.chunk_index),
                           static_cast<uint16_t>(row.last_height - run.height)});
  }
  return row;
}

}  // namespace

std::optional<ChunkLocation> PageRow::find_chunk(Nonce nonce) const {
  const Nonce offset = nonce % index_page_nonce_count;
  for (const PageEntry& entry : entries) {
    if (entry.contains_offset(offset)) {
      return ChunkLocation{last_height - entry.height_distance, entry.chunk_index};
    }
  }
  return std::nullopt;
}

NonceRows build_nonce_rows(std::span<const BlockSummaryPtr> blocks) {
  PROOFLEDGER_ASSERT(blocks.size() <= UINT16_MAX + 1, "a batch has {} blocks", blocks.size());
  size_t run_count = 0;
  for (const BlockSummaryPtr& block : blocks) run_count += block->runs.size();
  NonceRows rows;
  rows.runs.reserve(run_count);
  for (const BlockSummaryPtr& block : blocks) rows.runs.insert(rows.runs.end(), block->runs.begin(), block->runs.end());
  sort_runs(rows.runs);

  size_t kept_count = 0;
  for (std::span<const NonceRun> remaining = rows.runs; !remaining.empty();) {
    const std::span<const NonceRun> page = get_first_page(remaining);
    if (page.size() >= page_entry_count_min) {
      rows.pages.push_back(make_page_row(page));
      remaining = remaining.subspan(page.size());
    } else {
      rows.runs[kept_count++] = remaining.front();
      remaining = remaining.subspan(1);
    }
  }
  rows.runs.resize(kept_count);
  return rows;
}

}  // namespace proofledger
