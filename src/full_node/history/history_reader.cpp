#include "history/history_reader.hpp"

#include "api/consumed_keys.hpp"

namespace proofledger {
namespace {

tl::unexpected<Error> make_pruned_error(Height pruned_height) {
  return make_error("pruned", "this producer has pruned the heights up to {}", pruned_height);
}

}  // namespace

Status HistoryReader::check_heights(Height first_height, Height last_height) const {
  if (const Height height = get_pruned_height(); height != 0 && first_height <= height)
    return make_pruned_error(height);
  const Height indexed_height = get_index().get_indexed_height();
  const IndexGap gap = get_index().get_gap();
  if (indexed_height < last_height || get_index().get_discard_count() != discard_count_) {
    return make_error("index_lagging", "the index is at height {}, but the query needs height {}", indexed_height,
                      last_height);
  }
  if (gap.last_height == 0 || first_height > gap.last_height) return {};
  const auto [first_skipped, last_skipped] = gap.find_skipped_range(first_height);
  if (first_skipped > last_height) return {};
  // Clients parse both ranges.
  return make_error(
      "unavailable", "the query needs blocks from height {} to {}, of which some are lost{}", gap.first_height,
      gap.last_height,
      gap.intact_ranges.empty() ? "" : fmt::format(" (its first lost range is {} to {})", first_skipped, last_skipped));
}

Error HistoryReader::explain_failure(Height height, const Error& cause) const {
  if (const Status status = check_heights(height, height); !status) return status.error();
  return {"unavailable", fmt::format("data at height {} is unavailable here: {}", height, cause.message)};
}

Result<BlockHeader> HistoryReader::read_header(Height height) const {
  return stores_.header_store.read_header(height).map_error(
      std::bind_front(&HistoryReader::explain_failure, this, height));
}

Result<BlockOutline> HistoryReader::read_outline(Height height) const {
  auto outline = get_index().find_outline(height);
  if (!outline) return tl::unexpected(explain_failure(height, {"not_found", "the index has no outline"}));
  return std::move(*outline);
}

Result<FinalityProof> HistoryReader::read_finality_proof(Height height) const {
  return stores_.header_store.read_finality_proof(height, 1).map_error(
      std::bind_front(&HistoryReader::explain_failure, this, height));
}

Result<OrderedBlockPtr> HistoryReader::read_block(const BlockHeader& header) const {
  const BlockKey key{header.height, header.ordering_id};
  auto block = stores_.block_store.read_block(key);
  if (!block && block.error().code == "io_error") block = make_error("corrupt", "{}", block.error().message);
  if (block || header.height <= get_pruned_height()) return block;
  stores_.on_unreadable_block(key);
  return remote_reads_ != nullptr ? remote_reads_->read_block(key) : block;
}

Result<const StoredOutcomes*> HistoryReader::load_chunk(const ChunkLocation& location) {
  const auto [height, chunk_index] = location;
  if (!blocks_.contains(height)) {
    const auto header = read_header(height);
    PROOFLEDGER_RETURN_IF_ERROR(header);
    auto outline = read_outline(height);
    PROOFLEDGER_RETURN_IF_ERROR(outline);
    auto block = StoredOutcomes::open(*header, std::move(*outline));
    if (!block) return tl::unexpected(explain_failure(height, block.error()));
    blocks_.emplace(height, std::move(*block));
  }
  StoredOutcomes& block = blocks_.at(height);
  auto records = block.load_chunk(stores_.block_store, chunk_index);
  if (!records) {
    const Error error = explain_failure(height, records.error());
    if (error.code != "pruned") stores_.on_unreadable_block({height, block.get_header().ordering_id});
    if (remote_reads_ != nullptr && error.code == "unavailable")
      records = block.load_chunk(*remote_reads_, chunk_index);
    if (!records) return tl::unexpected(error);
  }
  last_chunk_start_ = {&block, chunk_index * chunk_record_count};
  last_chunk_records_ = *records;
  return &block;
}

std::optional<LoadedOutcome> HistoryReader::search_last_chunk(const TransactionKey& key) {
  for (size_t step = 0; step < last_chunk_records_.size(); ++step) {
    const auto offset = static_cast<uint32_t>((last_match_offset_ + step) % last_chunk_records_.size());
    const OutcomeRecord& record = last_chunk_records_[offset];
    if (!key.payment && record.sender != key.sender) continue;
    const LoadedOutcome outcome{last_chunk_start_.block, last_chunk_start_.index + offset};
    if (!consumes_key(outcome.get_transaction(), record.outcome, key)) continue;
    last_match_offset_ = offset;
    return outcome;
  }
  return std::nullopt;
}

std::vector<ChunkLocation> HistoryReader::list_candidate_chunks(const TransactionKey& key) const {
  if (key.payment) return get_index().find_attempt_chunks(locate_attempt(key.sender, *key.payment));
  const auto location = get_index().find_chunk(key.sender, key.nonce);
  return location ? std::vector{*location} : std::vector<ChunkLocation>();
}

Result<std::optional<LoadedOutcome>> HistoryReader::search_outcome(const TransactionKey& key, Height finalized_height) {
  if (const auto outcome = search_last_chunk(key)) return outcome;
  // Checked before the look-up, since the index may catch up right after it.
  const Status was_complete = check_heights(UINT64_MAX, finalized_height);
  Status load_status;
  for (const ChunkLocation& location : list_candidate_chunks(key)) {
    if (const auto block = load_chunk(location); !block) {
      load_status = tl::unexpected(block.error());
    } else if (const auto outcome = search_last_chunk(key)) {
      return outcome;
    }
  }
  PROOFLEDGER_RETURN_IF_ERROR(load_status);
  PROOFLEDGER_RETURN_IF_ERROR(was_complete);
  PROOFLEDGER_RETURN_IF_ERROR(check_heights(UINT64_MAX, finalized_height));
  PROOFLEDGER_RETURN_IF_ERROR(check_heights(1, finalized_height));
  return std::nullopt;
}

Result<LoadedOutcome> HistoryReader::find_outcome(const TransactionKey& key, Height finalized_height) {
  auto outcome = search_outcome(key, finalized_height);
  if (!outcome && key.payment) {
    outcome.error().message = fmt::format("{} is used, but {}", format_transaction_key(key), outcome.error().message);
  }
  PROOFLEDGER_RETURN_IF_ERROR(outcome);
  if (const std::optional<LoadedOutcome>& found = *outcome) return *found;
  return make_error("unavailable", "the index has no valid entry for {}, which is used", format_transaction_key(key));
}

}  // namespace proofledger
