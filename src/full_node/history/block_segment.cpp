#include "history/block_segment.hpp"

#include "base/hex.hpp"

namespace proofledger {
namespace {

// Bounds the block data that recovery scans after a power loss.
constexpr uint64_t checkpoint_interval_size = uint64_t{64} << 20;

}  // namespace

Result<std::unique_ptr<BlockSegment>> BlockSegment::open(const SegmentDirectory& directory, Height first_height) {
  auto blocks = directory.open_log(first_height, block_file_kind);
  PROOFLEDGER_RETURN_IF_ERROR(blocks);
  auto segment = std::make_unique<BlockSegment>(directory, first_height, std::move(*blocks));
  try {
    PROOFLEDGER_RETURN_IF_ERROR(segment->open_offset_log());
  } catch (const IoError&) {
    if (!directory.is_log_unreadable(first_height, offset_file_kind)) throw;
    segment->scan_offsets();
    return segment;
  }
  if (segment->block_log_.get_end_offset() > segment->committed_size_) segment->recover_unlisted_blocks();
  return segment;
}

BlockSegment::BlockSegment(const SegmentDirectory& directory, Height first_height, RecordLog blocks)
    : directory_(directory), first_height_(first_height), block_log_(std::move(blocks)) {}

Status BlockSegment::open_offset_log() {
  return directory_.open_log(first_height_, offset_file_kind).map([this](RecordLog&& log) {
    offset_log_ = std::make_unique<RecordLog>(std::move(log));
    load_offsets();
  });
}

void BlockSegment::scan_offsets() {
  offset_log_.reset();
  offsets_.clear();
  // With the sync below, this leaves only records that are on the disk.
  block_log_.evict_from_cache(0);
  uint64_t end_offset = RecordLog::first_record_offset;
  while (const auto record = block_log_.find_next_record(end_offset)) {
    offsets_[Reader(record->payload).read<BlockRecordPrefix>().key] = record->offset;
    end_offset = record->end_offset;
  }
  block_log_.sync();
  directory_.sync_names(first_height_);
}

void BlockSegment::replace_offset_log() {
  directory_.remove_log(first_height_, offset_file_kind);
  directory_.sync_names(first_height_);
  committed_size_ = RecordLog::first_record_offset;
  if (const Status status = open_offset_log(); !status) throw IoError(status.error().message);
  recover_unlisted_blocks();
}

void BlockSegment::load_offsets() {
  uint64_t end_offset = RecordLog::first_record_offset;
  while (const auto record = offset_log_->read_record(end_offset)) {
    const auto commit = decode<OffsetRecord>(record->payload);
    if (!commit || commit->committed_size > block_log_.get_end_offset()) break;
    for (const BlockOffset& block : commit->blocks) offsets_[block.key] = block.offset;
    committed_size_ = commit->committed_size;
    end_offset = record->end_offset;
  }
  checkpoint_size_ = committed_size_;
  if (offset_log_->get_end_offset() == end_offset) return;
  // The dropped records must not reappear after a crash, when other blocks may have their offsets.
  offset_log_->truncate(end_offset);
  offset_log_->sync();
}

void BlockSegment::recover_unlisted_blocks() {
  OffsetMap new_offsets;
  uint64_t known_durable_size = committed_size_;
  uint64_t end_offset = committed_size_;
  while (const auto record = block_log_.find_next_record(end_offset)) {
    const auto prefix = Reader(record->payload).read<BlockRecordPrefix>();
    new_offsets[prefix.key] = record->offset;
    known_durable_size = std::max(known_durable_size, prefix.committed_size);
    end_offset = record->end_offset;
  }
  block_log_.truncate(std::min(round_up_to_page(end_offset), block_log_.get_end_offset()));

  // The last commit may be readable without being on disk. If its sync failed, the kernel has marked its pages clean
  // and another sync would skip them, so it is appended again.
  for (auto& [key, offset] : new_offsets) {
    if (offset < known_durable_size) continue;
    const auto record = block_log_.read_record(offset);
    if (!record) throw IoError(record.error().message);
    offset = block_log_.append_record(record->payload);
  }
  commit_blocks(new_offsets);
}

void BlockSegment::append_blocks(std::span<const OrderedBlockPtr> blocks) {
  if (!offset_log_) replace_offset_log();
  last_append_offset_ = committed_size_;
  OffsetMap new_offsets;
  for (const OrderedBlockPtr& ordered : blocks) {
    const BlockKey key = ordered->block->get_key();
    const uint32_t format_version = block_log_.get_format_version();
    new_offsets[key] = block_log_.append_verified_record(
        encode_block_record({key, committed_size_}, *ordered, format_version),
        [&](ByteSpan payload) { return verify_block_record(payload, format_version, key); });
  }
  commit_blocks(new_offsets);
}

void BlockSegment::commit_blocks(const OffsetMap& new_offsets) {
  block_log_.pad_to_page_boundary();
  block_log_.sync();
  if (!are_names_synced_) directory_.sync_names(first_height_);
  are_names_synced_ = true;
  committed_size_ = block_log_.get_end_offset();

  OffsetRecord commit{.committed_size = committed_size_};
  for (const auto& [key, offset] : new_offsets) commit.blocks.push_back({key, offset});
  offset_log_->append_record(encode(commit));
  if (committed_size_ - checkpoint_size_ >= checkpoint_interval_size) {
    offset_log_->sync();
    checkpoint_size_ = committed_size_;
  }

  const std::lock_guard lock(offsets_mutex_);
  for (const auto& [key, offset] : new_offsets) offsets_[key] = offset;
}

Result<uint64_t> BlockSegment::find_offset(const BlockKey& key) const {
  const std::lock_guard lock(offsets_mutex_);
  const auto entry = offsets_.find(key);
  if (entry == offsets_.end()) {
    return make_error("not_found", "block {} at height {} is not stored", format_hex(key.ordering_id), key.height);
  }
  return entry->second;
}

Result<std::vector<Transaction>> BlockSegment::read_transactions(const BlockKey& key, uint32_t begin,
                                                                 uint32_t end) const try {
  return find_offset(key).and_then([&](uint64_t offset) {
    return read_record_transactions(std::bind_front(&RecordLog::read_payload_part, &block_log_, offset),
                                    block_log_.get_format_version(), begin, end);
  });
} catch (const IoError& error) {
  return make_error("corrupt", "{}", error.what());
}

// The repair of an unreadable block appends a copy and changes no stored byte, so a transient error loses nothing.
// Recovery truncates what it cannot read, and so must not catch the error.
Result<OrderedBlockPtr> BlockSegment::read_block(const BlockKey& key) const try {
  const auto offset = find_offset(key);
  PROOFLEDGER_RETURN_IF_ERROR(offset);
  const auto record = block_log_.read_record(*offset);
  PROOFLEDGER_RETURN_IF_ERROR(record);
  auto ordered = decode_block_record(record->payload, block_log_.get_format_version());
  if (!ordered || (*ordered)->block->get_key() != key) {
    return make_error("corrupt", "the record at offset {} of segment {} is not block {} at height {}", *offset,
                      first_height_, format_hex(key.ordering_id), key.height);
  }
  return ordered;
} catch (const IoError& error) {
  return make_error("io_error", "{}", error.what());
}

bool BlockSegment::has_intact_record(const BlockKey& key) const try {
  const auto record = find_offset(key).and_then([&](uint64_t offset) { return block_log_.read_record(offset); });
  return record && Reader(record->payload).read<BlockRecordPrefix>().key == key;
} catch (const IoError&) {
  return false;
}

bool BlockSegment::has_block(const BlockKey& key) const {
  const std::lock_guard lock(offsets_mutex_);
  return offsets_.contains(key);
}

void BlockSegment::collect_keys(Height first_height, std::vector<BlockKey>& keys) const {
  const std::lock_guard lock(offsets_mutex_);
  std::transform(offsets_.lower_bound({.height = first_height}), offsets_.end(), std::back_inserter(keys),
                 [](const auto& entry) { return entry.first; });
}

}  // namespace proofledger
