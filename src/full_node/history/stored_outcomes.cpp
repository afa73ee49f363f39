#include "history/stored_outcomes.hpp"

#include "ledger/packed_transactions.hpp"

namespace proofledger {
namespace {

std::vector<Hash> list_chunk_roots(const BlockOutline& outline) {
  std::vector<Hash> roots(outline.chunks.size());
  std::ranges::transform(outline.chunks, roots.begin(), &ChunkOutline::root);
  return roots;
}

}  // namespace

StoredOutcomes::StoredOutcomes(const BlockHeader& header, BlockOutline outline)
    : header_(header), outline_(std::move(outline)), upper_tree_(list_chunk_roots(outline_)) {}

Result<StoredOutcomes> StoredOutcomes::open(const BlockHeader& header, BlockOutline outline) {
  StoredOutcomes outcomes(header, std::move(outline));
  if (outcomes.upper_tree_.get_root() != header.outcome_root ||
      outcomes.outline_.results.results.size() != header.transaction_count) {
    return make_error("corrupt", "the index has no outline that matches the header at height {}", header.height);
  }
  return outcomes;
}

tl::unexpected<Error> StoredOutcomes::make_mismatch_error(uint32_t chunk_index) const {
  return make_error("corrupt", "chunk {} does not match the outcome_root at height {}", chunk_index, header_.height);
}

Result<BlockPart> StoredOutcomes::find_part(uint32_t chunk_index) const {
  if (chunk_index >= outline_.chunks.size()) return make_mismatch_error(chunk_index);
  const ChunkOutline& chunk = outline_.chunks[chunk_index];
  if (chunk.begin >= chunk.end || chunk.end > header_.transaction_count) return make_mismatch_error(chunk_index);
  return BlockPart{{header_.height, header_.ordering_id}, chunk.begin, chunk.end};
}

Result<std::span<const OutcomeRecord>> StoredOutcomes::load_chunk(const BlockStore& block_store, uint32_t chunk_index) {
  if (const auto chunk = chunks_.find(chunk_index); chunk != chunks_.end()) return chunk->second.records;
  const auto part = find_part(chunk_index);
  PROOFLEDGER_RETURN_IF_ERROR(part);
  const auto transactions = block_store.read_transactions(part->block, part->begin, part->end);
  PROOFLEDGER_RETURN_IF_ERROR(transactions);
  return add_chunk(chunk_index, *transactions);
}

Result<std::span<const OutcomeRecord>> StoredOutcomes::load_chunk(RemoteReads& remote_reads, uint32_t chunk_index) {
  const auto part = find_part(chunk_index);
  PROOFLEDGER_RETURN_IF_ERROR(part);
  return remote_reads.read_part(*part, [&](ByteSpan data) {
    Reader reader(data);
    std::vector<Transaction> transactions;
    read_packed_transactions(reader, transactions);
    return reader.finish().and_then([&] { return add_chunk(chunk_index, transactions); });
  });
}

Result<std::span<const OutcomeRecord>> StoredOutcomes::add_chunk(uint32_t chunk_index,
                                                                 std::span<const Transaction> transactions) {
  const auto& [root, begin, end, initial_account_count] = outline_.chunks[chunk_index];
  if (transactions.size() != end - begin) return make_mismatch_error(chunk_index);
  Chunk chunk;
  BlockResults results{.initial_account_count = initial_account_count};
  for (uint32_t index = begin; index < end; ++index) {
    if (!std::holds_alternative<Outcome>(outline_.results.results[index])) continue;
    results.results.push_back(outline_.results.results[index]);
    chunk.transactions.push_back(transactions[index - begin]);
  }
  chunk.records = list_outcome_records(chunk.transactions, hash_transactions(chunk.transactions), results);
  chunk.tree = MerkleTree(hash_outcome_records(chunk.records));
  if (chunk.tree.get_root() != root) return make_mismatch_error(chunk_index);
  return chunks_.emplace(chunk_index, std::move(chunk)).first->second.records;
}

const OutcomeRecord& StoredOutcomes::get_record(uint32_t index) const {
  return chunks_.at(index / chunk_record_count).records.at(index % chunk_record_count);
}

const Transaction& StoredOutcomes::get_transaction(uint32_t index) const {
  return chunks_.at(index / chunk_record_count).transactions.at(index % chunk_record_count);
}

std::vector<Hash> StoredOutcomes::create_multiproof(std::span<const uint32_t> indexes) const {
  std::vector<Hash> siblings;
  for (const auto [level, index] : list_sibling_positions(header_.outcome_count, indexes)) {
    if (level >= chunk_level) {
      siblings.push_back(upper_tree_.get_level(level - chunk_level)[index]);
    } else {
      const uint32_t node_count = chunk_record_count >> level;
      siblings.push_back(chunks_.at(index / node_count).tree.get_level(level)[index % node_count]);
    }
  }
  return siblings;
}

}  // namespace proofledger
