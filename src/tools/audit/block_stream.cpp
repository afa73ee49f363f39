#include "audit/block_stream.hpp"

#include "base/parallel.hpp"
#include "execution/id_prefetcher.hpp"

namespace proofledger {
namespace {

/// Blocks in flight beyond one per core, which hide the time that a task waits for its data.
constexpr unsigned extra_block_count = 8;

Result<BlockPtr> fetch_matching_block(BlockSource& source, const BlockHeader& header,
                                      std::optional<uint32_t> producer_index) {
  auto data = source.fetch_block(header.height, producer_index);
  PROOFLEDGER_RETURN_IF_ERROR(data);
  const auto ordered = assemble_block(std::move(*data));
  PROOFLEDGER_RETURN_IF_ERROR(ordered);
  if ((*ordered)->block->ordering_id != header.ordering_id) {
    return make_error("block_data_mismatch", "data of block {} does not match its final header", header.height);
  }
  return (*ordered)->block;
}

Result<BlockPtr> prepare_block(const Hash& chain_id, BlockSource& source, const BlockHeader& header,
                               bool verifies_signatures) {
  Result<BlockPtr> block = fetch_matching_block(source, header, std::nullopt);
  // One holder's bad copy does not make the block bad.
  for (const uint32_t index : source.list_holders()) {
    if (block || block.error().code == "cluster_unreachable") break;
    if (auto copy = fetch_matching_block(source, header, index)) block = std::move(copy);
  }
  if (!block || !verifies_signatures) return block;
  const std::vector<uint32_t> invalid_indexes = find_invalid_signatures((*block)->transactions, chain_id);
  if (invalid_indexes.empty()) return block;
  return make_error("signature_invalid", "transaction {} of final block {} has an invalid signature",
                    invalid_indexes.front(), header.height);
}

}  // namespace

Status BlockStream::start_blocks() {
  const size_t window_size = get_core_count() + extra_block_count;
  for (; blocks_.size() < window_size && next_height_ <= options_.last_height; ++next_height_, headers_.pop_front()) {
    if (headers_.empty()) {
      const auto fetched = source_.fetch_final_headers(next_height_);
      PROOFLEDGER_RETURN_IF_ERROR(fetched);
      headers_.assign(fetched->begin(), fetched->end());
    }
    if (!options_.block_shard.contains(next_height_)) continue;
    const bool verifies_signatures = options_.signature_shard && options_.signature_shard->contains(next_height_);
    blocks_.push_back(std::async(std::launch::async, [this, header = headers_.front(), verifies_signatures] {
      return prepare_block(chain_id_, source_, header, verifies_signatures).map([&](BlockPtr block) {
        IdReadSetPtr read_set = options_.id_store ? read_block_ids(options_.id_store, *block) : nullptr;
        return CertifiedBlock{header, std::move(block), std::move(read_set)};
      });
    }));
  }
  return {};
}

Result<std::optional<CertifiedBlock>> BlockStream::take_block() {
  PROOFLEDGER_RETURN_IF_ERROR(start_blocks());
  if (blocks_.empty()) return std::nullopt;
  Result<CertifiedBlock> block = blocks_.front().get();
  blocks_.pop_front();
  PROOFLEDGER_RETURN_IF_ERROR(block);
  return std::move(*block);
}

Result<uint64_t> verify_shard_signatures(const Hash& chain_id, BlockSource& source, Height last_height, Shard shard) {
  BlockStream stream(chain_id, source, {.last_height = last_height, .block_shard = shard, .signature_shard = shard});
  for (uint64_t transaction_count = 0;;) {
    const auto next = stream.take_block();
    PROOFLEDGER_RETURN_IF_ERROR(next);
    if (!*next) return transaction_count;
    transaction_count += (*next)->block->transactions.size();
  }
}

}  // namespace proofledger
