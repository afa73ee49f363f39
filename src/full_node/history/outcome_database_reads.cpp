// The look-ups of OutcomeDatabase.

#include <rocksdb/db.h>

#include "history/nonce_rows.hpp"
#include "history/outcome_database.hpp"
#include "history/outcome_keys.hpp"

namespace proofledger {
namespace {

template <typename Value>
rocksdb::Status decode_value(const rocksdb::Slice& bytes, Value& value) {
  Reader reader(as_byte_span(bytes.ToStringView()));
  reader.read(value);
  const Status status = reader.finish();
  return status ? rocksdb::Status::OK() : rocksdb::Status::Corruption(status.error().message);
}

bool continues_total(const AccountRow& row, const AccountRow& next) {
  if (next.base_height == row.base_height)
    return next.initial_total == row.get_total_before(next.entries.front().location);
  return next.base_height >= row.entries.back().location.height && next.initial_total == 0;
}

}  // namespace

/// Moves through the rows of one account. Each move returns nothing if it leaves them.
class OutcomeDatabase::AccountCursor {
 public:
  AccountCursor(const OutcomeDatabase& owner, AccountId account_id)
      : owner_(owner), account_id_(account_id), iterator_(create_iterator(*owner.database_)) {}

  /// Moves to the first row that has an entry at or after `location`.
  std::optional<AccountRow> seek_forward(const ChunkLocation& location) {
    iterator_->Seek(as_slice(make_account_key(account_id_, location)));
    return read_row();
  }

  /// Moves to the last row that has no entry above `height`.
  std::optional<AccountRow> seek_backward(Height height) {
    iterator_->SeekForPrev(as_slice(make_account_key(account_id_, {height, UINT32_MAX})));
    return read_row();
  }

  /// `current` is the result of the previous move.
  std::optional<AccountRow> read_next_row(const AccountRow& current) {
    iterator_->Next();
    auto next = read_row();
    const ChunkLocation& last_location = current.entries.back().location;
    // Compactions drop pruned rows in any order.
    if (next && (next->entries.front().location <= last_location ||
                 (last_location.height > owner_.get_pruned_height() && !continues_total(current, *next)))) {
      throw_discontinuity(last_location.height);
    }
    return next;
  }

  void throw_discontinuity(Height height) const {
    owner_.throw_if_failed(rocksdb::Status::Corruption(
        fmt::format("the rows of account {} are not consecutive after height {}", account_id_, height)));
  }

 private:
  std::optional<AccountRow> read_row() const {
    owner_.throw_if_failed(iterator_->status());
    const auto key = iterator_->Valid() ? parse_key<AccountKey>(iterator_->key()) : std::nullopt;
    if (!key || key->account_id != account_id_) return std::nullopt;
    auto row = decode_account_row({key->height, key->chunk_index}, as_byte_span(iterator_->value().ToStringView()));
    if (!row) owner_.throw_if_failed(rocksdb::Status::Corruption("an account row is malformed"));
    return row;
  }

  const OutcomeDatabase& owner_;
  AccountId account_id_;
  std::unique_ptr<rocksdb::Iterator> iterator_;
};

std::optional<ChunkLocation> OutcomeDatabase::find_chunk(AccountId sender, Nonce nonce) const {
  const std::optional<ChunkLocation> location = find_chunk_in_runs(sender, nonce);
  return location ? location : find_chunk_in_pages(sender, nonce);
}

std::optional<ChunkLocation> OutcomeDatabase::find_chunk_in_pages(AccountId sender, Nonce nonce) const {
  const uint64_t page_index = nonce / index_page_nonce_count;
  const auto row = create_iterator(*database_);
  for (row->Seek(as_slice(PageKey{.sender = sender, .page_index = page_index})); row->Valid(); row->Next()) {
    const auto key = parse_key<PageKey>(row->key());
    if (!key || key->sender != sender || key->page_index != page_index) break;
    PageRow page{.last_height = key->last_height};
    throw_if_failed(decode_value(row->value(), page.entries));
    if (const auto location = page.find_chunk(nonce)) return location;
  }
  throw_if_failed(row->status());
  return std::nullopt;
}

std::optional<ChunkLocation> OutcomeDatabase::find_chunk_in_runs(AccountId sender, Nonce nonce) const {
  const RunKey limit_key{.sender = sender, .last_nonce = nonce_max + 1};
  const rocksdb::Slice limit = as_slice(limit_key);
  rocksdb::ReadOptions options;
  options.iterate_upper_bound = &limit;
  const auto row = create_iterator(*database_, options);
  row->Seek(as_slice(RunKey{.sender = sender, .last_nonce = nonce}));
  throw_if_failed(row->status());
  const auto key = row->Valid() ? parse_key<RunKey>(row->key()) : std::nullopt;
  if (!key) return std::nullopt;

  RunValue value;
  throw_if_failed(decode_value(row->value(), value));
  if (key->last_nonce - nonce > value.nonce_distance) return std::nullopt;
  return ChunkLocation{value.height, value.chunk_index};
}

std::vector<ChunkLocation> OutcomeDatabase::find_attempt_chunks(const AttemptPosition& position) const {
  std::vector<ChunkLocation> chunks;
  const SlotKey limit_key = make_slot_key(position.slot, UINT64_MAX);
  const rocksdb::Slice limit = as_slice(limit_key);
  rocksdb::ReadOptions options;
  options.iterate_upper_bound = &limit;
  const auto row = create_iterator(*database_, options);
  for (row->Seek(as_slice(make_slot_key(position.slot, 0))); row->Valid(); row->Next()) {
    const auto key = parse_key<SlotKey>(row->key());
    if (!key) break;
    std::vector<PageEntry> entries;
    throw_if_failed(decode_value(row->value(), entries));
    for (const PageEntry& entry : entries) {
      if (!entry.contains_offset(position.state_index)) continue;
      chunks.push_back({key->last_height - entry.height_distance, entry.chunk_index});
    }
  }
  throw_if_failed(row->status());
  return chunks;
}

std::optional<BlockOutline> OutcomeDatabase::read_outline(Height height) const {
  std::string value;
  const rocksdb::Status status = database_->Get({}, as_slice(OutlineKey{.height = height}), &value);
  if (status.IsNotFound() && height <= get_pruned_height()) return std::nullopt;
  throw_if_failed(status.IsNotFound() ? rocksdb::Status::Corruption(fmt::format("height {} has no outline", height))
                                      : status);
  BlockOutline outline;
  throw_if_failed(decode_value(value, outline));
  return outline;
}

std::vector<ChunkLocation> OutcomeDatabase::list_chunks(const PostingRange& range, size_t count_max) const {
  std::vector<ChunkLocation> chunks;
  if (range.first.height > range.last_height) return chunks;
  AccountCursor cursor(*this, range.account_id);
  for (auto row = cursor.seek_forward(range.first); row; row = cursor.read_next_row(*row)) {
    for (const AccountRow::Entry& entry : row->entries) {
      if (entry.location.height > range.last_height || chunks.size() == count_max) return chunks;
      if (entry.location >= range.first) chunks.push_back(entry.location);
    }
  }
  return chunks;
}

// Only rows with an entry in the range contribute, so pruning below it does not change the sum.
BalanceChange OutcomeDatabase::sum_changes(const PostingRange& range) const {
  if (range.first.height > range.last_height) return 0;
  const ChunkLocation end{range.last_height + 1, 0};
  AccountCursor cursor(*this, range.account_id);
  const auto first_row = cursor.seek_forward(range.first);
  if (!first_row || first_row->entries.front().location >= end) return 0;

  auto row = cursor.seek_forward(end);
  if (!row || row->entries.front().location >= end) row = cursor.seek_backward(range.last_height);
  BalanceChange sum = 0;
  // The last row of each generation, back to that of the first row.
  for (; row; row = cursor.seek_backward(row->base_height)) {
    sum += row->get_total_before(end);
    if (row->base_height <= first_row->base_height) break;
  }
  const ChunkLocation& first_row_end = first_row->entries.back().location;
  if (!row || row->base_height != first_row->base_height || row->entries.back().location < first_row_end) {
    cursor.throw_discontinuity(first_row_end.height);
  }
  return sum - first_row->get_total_before(range.first);
}

}  // namespace proofledger
