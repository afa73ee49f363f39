#include "history/account_rows.hpp"

#include "base/assert.hpp"
#include "base/radix_sort.hpp"
#include "ledger/flat_array.hpp"

namespace proofledger {
namespace {

/// Bounds the work of a seek. Only busy accounts have more than one row in a batch.
constexpr size_t row_entry_count_max = 128;
constexpr size_t page_account_count = 65536;
/// In postings.
constexpr size_t prefetch_distance = 16;
constexpr uint32_t chunk_index_bit_count = 10;
static_assert(block_transaction_count_max <= chunk_record_count << chunk_index_bit_count);

/// A posting whose one integer key also orders it among the blocks of a batch.
struct BatchPosting {
  uint64_t key = 0;
  BalanceChange change = 0;

  AccountId get_account_id() const { return static_cast<AccountId>(key >> 32); }
  ChunkLocation get_location(Height first_height) const {
    const auto offset = static_cast<uint32_t>(key);
    return {first_height + (offset >> chunk_index_bit_count), offset % (1U << chunk_index_bit_count)};
  }
};

std::vector<BatchPosting> merge_postings(std::span<const BlockSummaryPtr> blocks) {
  PROOFLEDGER_ASSERT(blocks.size() <= UINT32_MAX >> chunk_index_bit_count, "a batch has {} blocks", blocks.size());
  size_t count = 0;
  for (const BlockSummaryPtr& block : blocks) count += block->postings.size();
  std::vector<BatchPosting> postings;
  postings.reserve(count);
  for (uint64_t offset = 0; offset < blocks.size(); ++offset) {
    for (const ChunkPosting& posting : blocks[offset]->postings) {
      postings.push_back({posting.get_key() | (offset << chunk_index_bit_count), posting.change});
    }
  }
  sort_by_integer_key(std::span(postings), [](const BatchPosting& posting) { return posting.get_account_id(); });
  return postings;
}

/// LEB128.
void append_varint(Bytes& bytes, uint64_t value) {
  for (; value >= 0x80; value >>= 7) bytes.push_back(static_cast<uint8_t>(value | 0x80));
  bytes.push_back(static_cast<uint8_t>(value));
}

/// Moves the sign to the lowest bit, so that small debits are short too.
void append_change(Bytes& bytes, BalanceChange change) {
  append_varint(bytes, (change << 1) ^ (0 - (change >> 63)));
}

struct VarintReader {
  ByteSpan bytes;
  bool has_failed = false;

  uint64_t read_varint() {
    uint64_t value = 0;
    for (unsigned shift = 0; shift < 64 && !bytes.empty(); shift += 7) {
      const uint64_t byte = bytes.front();
      bytes = bytes.subspan(1);
      value |= (byte & 0x7F) << shift;
      if (byte < 0x80) return value;
    }
    has_failed = true;
    return 0;
  }

  BalanceChange read_change() {
    const uint64_t value = read_varint();
    return (value >> 1) ^ (0 - (value & 1));
  }
};

/// The entries are written last to first, each with its distance in height from the one before.
void append_entries(Bytes& value, std::span<const BatchPosting> postings) {
  append_change(value, postings.back().change);
  for (size_t index = postings.size() - 1; index != 0; --index) {
    const ChunkLocation location = postings[index - 1].get_location(0);
    append_varint(value, postings[index].get_location(0).height - location.height);
    append_varint(value, location.chunk_index);
    append_change(value, postings[index - 1].change);
  }
}

}  // namespace

BalanceChange AccountRow::get_total_before(const ChunkLocation& location) const {
  BalanceChange total = initial_total;
  for (const Entry& entry : entries) {
    if (entry.location < location) total += entry.change;
  }
  return total;
}

std::optional<AccountRow> decode_account_row(const ChunkLocation& last_location, ByteSpan value) {
  VarintReader reader{value};
  AccountRow row{.base_height = reader.read_varint(), .initial_total = reader.read_change()};
  row.entries.push_back({last_location, reader.read_change()});
  while (!reader.bytes.empty() && !reader.has_failed) {
    const ChunkLocation next = row.entries.back().location;
    const ChunkLocation location{next.height - reader.read_varint(), static_cast<uint32_t>(reader.read_varint())};
    if (location >= next) return std::nullopt;
    row.entries.push_back({location, reader.read_change()});
  }
  if (reader.has_failed || row.entries.back().location.height <= row.base_height) return std::nullopt;
  std::ranges::reverse(row.entries);
  return row;
}

void AccountRowBuilder::build_rows(std::span<const BlockSummaryPtr> blocks, const RowHandler& on_row) {
  const std::vector<BatchPosting> postings = merge_postings(blocks);
  Bytes value;
  for (std::span<const BatchPosting> remaining = postings; !remaining.empty();) {
    const AccountId account_id = remaining.front().get_account_id();
    if (remaining.size() > prefetch_distance)
      prefetch_address(&get_total(remaining[prefetch_distance].get_account_id()));
    BalanceChange& total = get_total(account_id);
    value.clear();
    append_varint(value, base_height_);
    append_change(value, total);
    const size_t count_max = std::min(remaining.size(), row_entry_count_max);
    size_t count = 0;
    while (count < count_max && remaining[count].get_account_id() == account_id) total += remaining[count++].change;
    append_entries(value, remaining.first(count));
    on_row(account_id, remaining[count - 1].get_location(blocks.front()->height), value);
    remaining = remaining.subspan(count);
  }
}

BalanceChange& AccountRowBuilder::get_total(AccountId account_id) {
  const size_t page_index = account_id / page_account_count;
  if (page_index >= totals_.size()) totals_.resize(page_index + 1);
  totals_[page_index].resize(page_account_count);
  return totals_[page_index][account_id % page_account_count];
}

}  // namespace proofledger
