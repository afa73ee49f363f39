#include "history/block_summary.hpp"

#include "base/radix_sort.hpp"

namespace proofledger {
namespace {

/// Appends `run` to `runs`, or extends their last run if `run` continues it.
void append_run(std::vector<NonceRun>& runs, const NonceRun& run) {
  if (!runs.empty() && runs.back().sender == run.sender && runs.back().chunk_index == run.chunk_index &&
      runs.back().last_nonce + 1 == run.first_nonce) {
    runs.back().last_nonce = run.last_nonce;
  } else {
    runs.push_back(run);
  }
}

std::vector<NonceRun> list_runs(const CommittedBlock& block) {
  const std::vector<OutcomeRecord>& records = block.outcomes.records;
  std::vector<NonceRun> partial_runs;
  partial_runs.reserve(records.size());
  for (uint32_t index = 0; index < records.size(); ++index) {
    const OutcomeRecord& record = records[index];
    if (record.first_nonce == no_nonce) continue;
    append_run(partial_runs,
               {record.sender, index / chunk_record_count, record.first_nonce, record.last_nonce, block.header.height});
  }
  sort_runs(partial_runs);

  std::vector<NonceRun> runs;
  runs.reserve(partial_runs.size());
  for (const NonceRun& run : partial_runs) append_run(runs, run);
  runs.shrink_to_fit();
  return runs;
}

std::vector<ChunkPosting> list_postings(const CommittedBlock& block) {
  const BlockOutcomes& outcomes = block.outcomes;
  std::vector<ChunkPosting> partial_postings;
  partial_postings.reserve(2 * outcomes.records.size());
  visit_block_statements(block, [&](uint32_t index, AccountId account_id, BalanceChange change) {
    partial_postings.push_back({account_id, index / chunk_record_count, change});
  });
  sort_by_integer_key(std::span(partial_postings), [](const ChunkPosting& posting) { return posting.account_id; });

  std::vector<ChunkPosting> postings;
  postings.reserve(partial_postings.size());
  for (const ChunkPosting& posting : partial_postings) {
    if (!postings.empty() && postings.back().get_key() == posting.get_key()) {
      postings.back().change += posting.change;
    } else {
      postings.push_back(posting);
    }
  }
  postings.shrink_to_fit();
  return postings;
}

struct FilterKey {
  size_t word_index = 0;
  uint64_t mask = 0;
};

/// Selects three bits of one word. With 16 bits for each posting, about 1% of the absent accounts pass.
FilterKey make_filter_key(AccountId account_id, size_t word_count) {
  const uint64_t hash = account_id * uint64_t{0x9e3779b97f4a7c15};
  const auto get_bit = [hash](unsigned shift) { return uint64_t{1} << ((hash >> shift) % 64); };
  return {((hash >> 32) * word_count) >> 32, get_bit(14) | get_bit(20) | get_bit(26)};
}

std::vector<uint64_t> make_account_filter(std::span<const ChunkPosting> postings) {
  std::vector<uint64_t> words((postings.size() + 3) / 4);
  for (const ChunkPosting& posting : postings) {
    const FilterKey key = make_filter_key(posting.account_id, words.size());
    words[key.word_index] |= key.mask;
  }
  return words;
}

std::vector<ChunkOutline> list_chunk_outlines(const BlockOutcomes& outcomes) {
  std::vector<ChunkOutline> chunks;
  for (uint32_t index = 0; index < outcomes.records.size(); ++index) {
    const uint32_t transaction_index = outcomes.transaction_indexes[index];
    if (index % chunk_record_count == 0) {
      chunks.push_back({.root = outcomes.tree.get_level(chunk_level)[chunks.size()], .begin = transaction_index});
    }
    ChunkOutline& chunk = chunks.back();
    chunk.end = transaction_index + 1;
    if (chunk.initial_account_count == 0) chunk.initial_account_count = outcomes.records[index].opened_account;
  }
  return chunks;
}

}  // namespace

void sort_runs(std::span<NonceRun> runs) {
  sort_by_integer_key(runs, [](const NonceRun& run) { return run.sender; });
  for (auto begin = runs.begin(); begin != runs.end();) {
    const auto end = std::find_if(begin, runs.end(), [&](const NonceRun& run) { return run.sender != begin->sender; });
    if (end - begin > 1) sort_by_integer_key(std::span(begin, end), [](const NonceRun& run) { return run.last_nonce; });
    begin = end;
  }
}

std::optional<ChunkLocation> BlockSummary::find_chunk(AccountId sender, Nonce nonce) const {
  const auto run = std::ranges::lower_bound(runs, std::pair(sender, nonce), {}, &NonceRun::get_key);
  if (run == runs.end() || !run->contains(sender, nonce)) return std::nullopt;
  return ChunkLocation{height, run->chunk_index};
}

std::span<const ChunkPosting> BlockSummary::find_postings(AccountId account_id, const ChunkLocation& first,
                                                          Height last_height) const {
  if (height < first.height || height > last_height) return {};
  const FilterKey key = make_filter_key(account_id, account_filter.size());
  if (!account_filter.empty() && (account_filter[key.word_index] & key.mask) != key.mask) return {};
  const ChunkPosting first_posting{.account_id = account_id,
                                   .chunk_index = height == first.height ? first.chunk_index : 0};
  const auto begin = std::ranges::lower_bound(postings, first_posting.get_key(), {}, &ChunkPosting::get_key);
  return {begin, std::find_if(begin, postings.end(),
                              [account_id](const ChunkPosting& posting) { return posting.account_id != account_id; })};
}

size_t BlockSummary::get_memory_size() const {
  return std::span(runs).size_bytes() + std::span(attempt_runs).size_bytes() + std::span(postings).size_bytes() +
         std::span(outline.results.results).size_bytes() + std::span(outline.chunks).size_bytes() +
         std::span(account_filter).size_bytes();
}

void IndexGap::add_block(const BlockSummary& block) {
  if (!block.is_skipped) return;
  if (first_height == 0) {
    first_height = block.height;
  } else if (block.height > last_height + 1) {
    intact_ranges.push_back({last_height + 1, block.height - 1});
  }
  last_height = block.height;
}

std::array<Height, 2> IndexGap::find_skipped_range(Height height) const {
  const auto next = std::ranges::upper_bound(intact_ranges, height, {}, [](const auto& range) { return range[0]; });
  return {next == intact_ranges.begin() ? first_height : std::prev(next)->back() + 1,
          next == intact_ranges.end() ? last_height : next->front() - 1};
}

BlockSummaryPtr summarize_block(const CommittedBlock& block) {
  if (!block.executed) {
    return std::make_shared<const BlockSummary>(BlockSummary{.height = block.header.height, .is_skipped = true});
  }
  BlockSummary summary{.height = block.header.height,
                       .runs = list_runs(block),
                       .postings = list_postings(block),
                       .outline = {.results = block.executed->results, .chunks = list_chunk_outlines(block.outcomes)},
                       .attempt_runs = list_attempt_runs(block)};
  summary.account_filter = make_account_filter(summary.postings);
  return std::make_shared<const BlockSummary>(std::move(summary));
}

std::optional<ChunkLocation> find_chunk(std::span<const BlockSummaryPtr> blocks, AccountId sender, Nonce nonce) {
  for (size_t count = blocks.size(); count != 0; --count) {
    if (const auto location = blocks[count - 1]->find_chunk(sender, nonce)) return location;
  }
  return std::nullopt;
}

std::vector<ChunkLocation> find_attempt_chunks(std::span<const BlockSummaryPtr> blocks,
                                               const AttemptPosition& position) {
  std::vector<ChunkLocation> chunks;
  for (const BlockSummaryPtr& block : blocks) {
    for (const AttemptRun& run : std::ranges::equal_range(block->attempt_runs, position.slot, {}, &AttemptRun::slot)) {
      if (run.first_index <= position.state_index && position.state_index <= run.last_index) {
        chunks.push_back({block->height, run.chunk_index});
      }
    }
  }
  return chunks;
}

void collect_chunks(std::span<const BlockSummaryPtr> blocks, const PostingRange& range, size_t count_max,
                    std::vector<ChunkLocation>& chunks) {
  for (const BlockSummaryPtr& block : blocks) {
    for (const ChunkPosting& posting : block->find_postings(range.account_id, range.first, range.last_height)) {
      if (chunks.size() >= count_max) return;
      chunks.push_back({block->height, posting.chunk_index});
    }
  }
}

BalanceChange sum_changes(std::span<const BlockSummaryPtr> blocks, const PostingRange& range) {
  BalanceChange sum = 0;
  for (const BlockSummaryPtr& block : blocks) {
    for (const ChunkPosting& posting : block->find_postings(range.account_id, range.first, range.last_height)) {
      sum += posting.change;
    }
  }
  return sum;
}

}  // namespace proofledger
