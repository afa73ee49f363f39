#include "queries/history_queries.hpp"

#include <ranges>
#include <set>

#include "history/last_chunks.hpp"
#include "queries/lookup_job.hpp"

namespace proofledger {
namespace {

/// With the next limit, bounds the reads for one page.
constexpr size_t page_chunk_count_max = 512;
constexpr Height page_block_count_max = 4096;
/// For more accounts, scanning the blocks replaces one search of the index for each.
constexpr uint64_t searched_account_count_max = 256;
constexpr size_t prefetch_chunk_count_min = 8;
/// Membership changes are the only large operations.
constexpr size_t page_change_size_max = size_t{1} << 20;

/// The outcomes from `first` to the end of the block at `last_height`.
struct PageRange {
  OutcomePosition first;
  Height last_height = 0;
  uint32_t entry_count_max = 0;
  std::shared_ptr<const LedgerTimes> times;
  /// Selects the outcomes of a page that is not of one account. Null for all outcomes.
  GrantPtr accounts;

  ChunkLocation get_first_chunk() const { return {first.height, first.index / chunk_record_count}; }
  /// The first chunk may have only skipped entries, and the last one only shows where the next page begins.
  size_t get_chunk_count_max() const { return std::min<size_t>(entry_count_max, page_chunk_count_max) + 2; }
};

struct Page {
  /// Without balances.
  std::vector<StatementEntry> entries;
  /// Empty if the range has no more entries.
  std::optional<OutcomePosition> next_position;
  /// The account's changes in the first chunk before the first position.
  BalanceChange skipped_change = 0;
  size_t large_transaction_size = 0;

  bool is_full(const PageRange& range) const {
    return entries.size() == range.entry_count_max || large_transaction_size >= page_change_size_max;
  }
};

Status check_page_request(const OutcomePosition& position, uint32_t entry_count_max) {
  if (position.height == 0) return make_error("invalid_query", "the position has height 0, expected at least 1");
  if (entry_count_max == 0 || entry_count_max > page_entry_count_max) {
    return make_error("invalid_query", "entry_count_max is {}, expected 1 to {}", entry_count_max,
                      page_entry_count_max);
  }
  return {};
}

Status check_final(Height height, Height finalized_height) {
  if (height <= finalized_height) return {};
  return make_error("not_found", "height {} is above the finalized height {}", height, finalized_height);
}

/// Returns nothing if the outcome is not on the account's statement.
std::optional<BalanceChange> find_change(AccountId account_id, const OutcomeRecord& record,
                                         const Transaction& transaction) {
  std::optional<BalanceChange> found;
  visit_statement_accounts(record, transaction, [&](AccountId visited_id, BalanceChange change) {
    if (visited_id == account_id) found = change;
  });
  return found;
}

/// Returns true if the outcome at `index` is on the statement of one of `accounts`.
bool concerns_accounts(const HistoryReader& reader, const ChunkLocation& location, const OutcomeSource& block,
                       uint32_t index, uint32_t end, const AccessGrant& accounts) {
  const OutcomeRecord& record = block.get_record(index);
  // A failed outcome may name a cosigner that does not exist yet, and is then not on its statement.
  const auto exists = [&](AccountId account_id) {
    for (uint32_t later_index = index + 1; later_index < end && account_id != 0; ++later_index) {
      if (block.get_record(later_index).opened_account == account_id) return false;
    }
    const auto chunks = reader.get_index().list_chunks({account_id, location, location.height}, 1);
    return !chunks.empty() && chunks.front() == location;
  };
  bool is_found = false;
  visit_statement_accounts(record, block.get_transaction(index), [&](AccountId account_id, BalanceChange) {
    is_found = is_found || (accounts.can_read_account(account_id) &&
                            (record.outcome == Outcome::applied || account_id == record.sender || exists(account_id)));
  });
  return is_found;
}

/// Adds the chunk's selected entries, and sets next_position at the first one that does not fit.
Status add_chunk(HistoryReader& reader, const ChunkLocation& location, const PageRange& range,
                 std::optional<AccountId> account_id, Page& page) {
  const auto block = reader.load_chunk(location);
  PROOFLEDGER_RETURN_IF_ERROR(block);
  uint32_t begin = location.chunk_index * chunk_record_count;
  const uint32_t end = std::min(begin + chunk_record_count, (*block)->get_header().outcome_count);
  // An outcome before the account's opening may name it as a cosigner. The opened_account 0 means none.
  for (uint32_t index = begin; account_id.value_or(0) != 0 && index < end; ++index) {
    if ((*block)->get_record(index).opened_account == account_id) begin = index;
  }
  for (uint32_t index = begin; index < end && !page.next_position; ++index) {
    const OutcomePosition position{location.height, index};
    const OutcomeRecord& record = (*block)->get_record(index);
    const Transaction& transaction = (*block)->get_transaction(index);
    const auto change = account_id ? find_change(*account_id, record, transaction) : BalanceChange{0};
    if (!change || (range.accounts && !concerns_accounts(reader, location, **block, index, end, *range.accounts)))
      continue;
    if (position < range.first) {
      page.skipped_change += *change;
    } else if (page.is_full(range)) {
      page.next_position = position;
    } else {
      if (is_governance_change(transaction.operation) || get_weight(transaction) > 1) {
        page.large_transaction_size += encode(transaction).size();
      }
      page.entries.push_back({.entry = make_outcome_entry((*block)->get_header(), *range.times, **block, index),
                              .change = static_cast<int64_t>(*change)});
    }
  }
  return {};
}

/// Has a pending fetch include the chunks after `index` that the rest of the page is expected to need.
void prefetch_chunks(HistoryReader& reader, std::span<const ChunkLocation> chunks, size_t index, const PageRange& range,
                     const Page& page) {
  if (!reader.has_pending_reads()) return;
  const size_t missing_count = range.entry_count_max - page.entries.size();
  const size_t expected_count =
      prefetch_chunk_count_min + (missing_count * index / std::max<size_t>(page.entries.size(), 1));
  for (const ChunkLocation& location : chunks.subspan(index) | std::views::take(expected_count)) {
    std::ignore = reader.load_chunk(location);
  }
}

/// Returns the first chunks of the page that have outcomes of `accounts`.
std::vector<ChunkLocation> list_page_chunks(const HistoryReader& reader, const PageRange& range,
                                            std::span<const AccountRange> accounts) {
  std::set<ChunkLocation> chunks;
  for (const auto& [first, last] : accounts) {
    for (uint64_t account_id = first; account_id <= last; ++account_id) {
      const auto found = reader.get_index().list_chunks(
          {static_cast<AccountId>(account_id), range.get_first_chunk(), range.last_height},
          range.get_chunk_count_max());
      chunks.insert(found.begin(), found.end());
    }
  }
  return {chunks.begin(), chunks.end()};
}

/// Without `account_id`, it selects the outcomes of `range.accounts`.
Result<Page> read_account_page(HistoryReader& reader, const PageRange& range, std::optional<AccountId> account_id,
                               std::span<const AccountRange> searched_accounts) {
  const size_t count_max = range.get_chunk_count_max();
  const auto chunks = list_page_chunks(reader, range, searched_accounts);
  Page page;
  for (size_t index = 0; index < chunks.size() && !page.next_position; ++index) {
    if (index + 1 == count_max) {
      page.next_position = {chunks[index].height, chunks[index].chunk_index * chunk_record_count};
    } else if (const Status status = add_chunk(reader, chunks[index], range, account_id, page); !status) {
      prefetch_chunks(reader, chunks, index, range, page);
      return tl::unexpected(status.error());
    }
  }
  return page;
}

/// Reads from `range.first` back to the block at `first_height`. `skipped_change` is that after the first position.
Result<Page> read_descending_page(HistoryReader& reader, const PageRange& range, Height first_height,
                                  AccountId account_id) {
  const size_t count_max = range.get_chunk_count_max();
  const auto chunks = list_last_chunks(reader.get_index(), {account_id, {first_height, 0}, range.first.height},
                                       range.get_first_chunk().chunk_index, count_max);
  const PageRange chunk_range{.entry_count_max = chunk_record_count, .times = range.times};
  Page page;
  for (size_t index = 0; index < chunks.size(); ++index) {
    Page chunk_page;
    if (const Status status = add_chunk(reader, chunks[index], chunk_range, account_id, chunk_page); !status) {
      prefetch_chunks(reader, chunks, index, range, page);
      return tl::unexpected(status.error());
    }
    for (StatementEntry& entry : std::views::reverse(chunk_page.entries)) {
      if (entry.entry.position > range.first) {
        page.skipped_change += static_cast<BalanceChange>(entry.change);
      } else if (page.is_full(range) || index + 1 == count_max) {
        page.next_position = entry.entry.position;
        return page;
      } else {
        page.entries.push_back(std::move(entry));
      }
    }
    page.large_transaction_size += chunk_page.large_transaction_size;
  }
  return page;
}

Result<Page> read_unfiltered_page(HistoryReader& reader, const PageRange& range) {
  Page page;
  size_t chunk_count = 0;
  // The outcomes of the chunks that are being fetched. The page is discarded if there are any.
  size_t pending_count = 0;
  for (ChunkLocation location = range.get_first_chunk(); location.height <= range.last_height;
       location = {location.height + 1, 0}) {
    if (location.height - range.first.height == page_block_count_max || chunk_count >= page_chunk_count_max) {
      page.next_position = {location.height, 0};
      return page;
    }
    const auto header = reader.read_header(location.height);
    PROOFLEDGER_RETURN_IF_ERROR(header);
    for (; location.chunk_index * chunk_record_count < header->outcome_count; ++location.chunk_index, ++chunk_count) {
      if (const Status status = add_chunk(reader, location, range, std::nullopt, page); !status) {
        // The first chunk may have no entry of the page.
        const bool is_covered = page.entries.size() + pending_count > range.entry_count_max + chunk_record_count;
        if (is_covered || !reader.has_pending_reads()) return tl::unexpected(status.error());
        pending_count +=
            std::min(chunk_record_count, header->outcome_count - (location.chunk_index * chunk_record_count));
      }
      if (page.next_position) return page;
    }
  }
  return page;
}

/// Returns the first unpruned height for whose header `is_before` is false, or finalized_height + 1.
Result<Height> find_partition_height(const HistoryReader& reader, Height finalized_height,
                                     const std::function<bool(const BlockHeader&)>& is_before) {
  Height low = reader.get_pruned_height() + 1;
  Height high = finalized_height + 1;
  const IndexGap gap = reader.get_index().get_gap();
  while (low < high) {
    Height middle = low + ((high - low) / 2);
    // Headers in the gap may be lost, and are needed only if the result is between its neighbors.
    if (gap.first_height <= middle && middle <= gap.last_height) {
      if (gap.last_height + 1 < high) {
        middle = gap.last_height + 1;
      } else if (low < gap.first_height) {
        middle = gap.first_height - 1;
      }
    }
    const auto header = reader.read_header(middle);
    PROOFLEDGER_RETURN_IF_ERROR(header);
    if (is_before(*header)) {
      low = middle + 1;
    } else {
      high = middle;
    }
  }
  return low;
}

/// Returns the first height whose ledger time is at least `time_ms`, or finalized_height + 1.
Result<Height> find_height_at_time(const HistoryReader& reader, const LedgerTimes& times, uint64_t time_ms,
                                   Height finalized_height) {
  auto height = find_partition_height(reader, finalized_height,
                                      [&](const BlockHeader& header) { return times.get_time_ms(header) < time_ms; });
  // A pruned block may have reached the time already.
  if (height && *height == reader.get_pruned_height() + 1)
    PROOFLEDGER_RETURN_IF_ERROR(reader.check_heights(1, finalized_height));
  return height;
}

/// Sets the covering_range of `answer`, which has its heights.
Status add_covering_range(const HistoryReader& reader, const LedgerTimes& times, const StatementQuery& query,
                          Height finalized_height, StatementAnswer& answer) {
  if (!times.has_uncertain_times()) return {};
  CoveringRange covering{answer.first_height, answer.last_height};
  for (const auto* bound : {&query.from, &query.to}) {
    if (!*bound || (*bound)->unit != RangeBound::Unit::time_ms) continue;
    const auto find_height = [&, time_ms = (*bound)->value](uint64_t TimeRange::* end) {
      return find_partition_height(reader, finalized_height, [&](const BlockHeader& header) {
        return times.get_time_range(header).*end < time_ms;
      });
    };
    // The blocks in [begin_height, end_height) may be on either side of the bound.
    const auto begin_height = find_height(&TimeRange::latest_ms);
    PROOFLEDGER_RETURN_IF_ERROR(begin_height);
    const auto end_height = find_height(&TimeRange::earliest_ms);
    PROOFLEDGER_RETURN_IF_ERROR(end_height);
    if (*begin_height >= *end_height) continue;
    const bool may_include_pruned = *begin_height > 1 && *begin_height == reader.get_pruned_height() + 1;
    if (!may_include_pruned &&
        reader.get_index().list_chunks({query.account_id, {*begin_height, 0}, *end_height - 1}, 1).empty())
      continue;
    if (bound == &query.from) {
      covering.first_height = may_include_pruned ? 1 : std::min(covering.first_height, *begin_height);
    } else {
      covering.last_height = std::max(covering.last_height, *end_height - 1);
    }
    answer.covering_range = covering;
  }
  return {};
}

/// Returns an answer that has only its heights and is_closed.
Result<StatementAnswer> resolve_range(const HistoryReader& reader, const LedgerTimes& times,
                                      const StatementQuery& query, Height finalized_height) {
  using enum RangeBound::Unit;
  if (query.from && query.to && query.from->unit == query.to->unit && query.from->value > query.to->value) {
    return make_error("invalid_query", "the range begins at {}, after its end {}", query.from->value, query.to->value);
  }
  StatementAnswer answer{.first_height = 1, .last_height = finalized_height};
  if (query.to && query.to->unit == height) {
    answer.last_height = query.to->value;
    answer.is_closed = true;
  } else if (query.to) {
    const auto end_height = find_height_at_time(reader, times, query.to->value, finalized_height);
    PROOFLEDGER_RETURN_IF_ERROR(end_height);
    answer.last_height = *end_height - 1;
    answer.is_closed = *end_height <= finalized_height && !times.is_provisional(query.to->value);
  }
  if (query.cursor) PROOFLEDGER_RETURN_IF_ERROR(check_final(query.cursor->last_height, finalized_height));
  if (query.cursor && query.cursor->last_height < answer.last_height) {
    answer.last_height = query.cursor->last_height;
    answer.is_closed = false;
  }
  PROOFLEDGER_RETURN_IF_ERROR(check_final(answer.last_height, finalized_height));

  if (query.from && query.from->unit == height) {
    answer.first_height = std::max<Height>(query.from->value, 1);
    PROOFLEDGER_RETURN_IF_ERROR(check_final(answer.first_height - 1, finalized_height));
  } else if (query.from) {
    const auto first_height = find_height_at_time(reader, times, query.from->value, finalized_height);
    PROOFLEDGER_RETURN_IF_ERROR(first_height);
    answer.first_height = *first_height;
    if (times.is_provisional(query.from->value) && *first_height <= answer.last_height) answer.is_closed = false;
  }
  answer.first_height = std::min(answer.first_height, answer.last_height + 1);
  return answer;
}

/// Shortens the page until its receipts fit in one message.
Status add_receipts(HistoryReader& reader, OutcomesAnswer& answer) {
  while (true) {
    BulkLookupInput input{.finalized_height = answer.finalized_height};
    for (const OutcomeEntry& entry : answer.entries)
      input.final_keys.push_back({entry.record.sender, entry.record.first_nonce, entry.payment});
    Result<BulkLookupAnswer> lookup = answer_bulk_lookup(reader, std::move(input));
    if (lookup || lookup.error().code != "answer_too_large" || answer.entries.size() == 1) {
      return lookup.map([&](BulkLookupAnswer& found) { answer.receipts = std::move(found.receipts); });
    }
    const size_t entry_count = answer.entries.size() / 2;
    answer.next_position = answer.entries[entry_count].position;
    answer.entries.resize(entry_count);
  }
}

}  // namespace

OutcomeEntry make_outcome_entry(const BlockHeader& header, const LedgerTimes& times, const OutcomeSource& block,
                                uint32_t index) {
  std::optional<TimeRange> time_range = times.get_time_range(header);
  if (time_range->earliest_ms == time_range->latest_ms) time_range.reset();
  const Transaction& transaction = block.get_transaction(index);
  return {{header.height, index}, times.get_time_ms(header), block.get_record(index), transaction.operation, time_range,
          transaction.format,     transaction.payment};
}

Result<OutcomesAnswer> read_outcomes(HistoryReader& reader, const TimeSource& time_source, const OutcomesQuery& query,
                                     const GrantPtr& granted_accounts, Height finalized_height) {
  PROOFLEDGER_RETURN_IF_ERROR(check_page_request(query.first_position, query.entry_count_max));
  const uint32_t entry_count_max = query.includes_receipts ? lookup_key_count_max : page_entry_count_max;
  PageRange range{query.first_position, query.last_height.value_or(finalized_height),
                  std::min(query.entry_count_max, entry_count_max)};
  PROOFLEDGER_RETURN_IF_ERROR(check_final(range.last_height, finalized_height));
  PROOFLEDGER_RETURN_IF_ERROR(reader.check_heights(range.first.height, range.last_height));
  const auto times = time_source.timestamps.read_times(finalized_height, time_source.clocks, reader.get_remote_reads());
  PROOFLEDGER_RETURN_IF_ERROR(times);
  range.times = *times;
  range.accounts = granted_accounts;
  const GrantPtr selection = query.account_id ? make_account_grant(*query.account_id) : granted_accounts;
  const auto searched_accounts = selection ? selection->list_accounts(searched_account_count_max) : std::nullopt;
  auto page = searched_accounts ? read_account_page(reader, range, query.account_id, *searched_accounts)
                                : read_unfiltered_page(reader, range);
  PROOFLEDGER_RETURN_IF_ERROR(page);
  PROOFLEDGER_RETURN_IF_ERROR(reader.check_heights(range.first.height, range.last_height));

  const OutcomePosition end = std::max(range.first, OutcomePosition{range.last_height + 1, 0});
  OutcomesAnswer answer{.finalized_height = finalized_height, .next_position = page->next_position.value_or(end)};
  answer.entries.reserve(page->entries.size());
  for (StatementEntry& entry : page->entries) answer.entries.push_back(std::move(entry.entry));
  if (query.includes_receipts) PROOFLEDGER_RETURN_IF_ERROR(add_receipts(reader, answer));
  return answer;
}

Result<StatementAnswer> read_statement(HistoryReader& reader, const TimeSource& time_source,
                                       const StatementQuery& query, Height finalized_height, const Account& account) {
  PROOFLEDGER_RETURN_IF_ERROR(reader.check_heights(UINT64_MAX, finalized_height));
  const auto times = time_source.timestamps.read_times(finalized_height, time_source.clocks, reader.get_remote_reads());
  PROOFLEDGER_RETURN_IF_ERROR(times);
  auto answer = resolve_range(reader, **times, query, finalized_height);
  PROOFLEDGER_RETURN_IF_ERROR(answer);
  const OutcomePosition start{answer->first_height, 0};
  const OutcomePosition origin = query.is_descending ? OutcomePosition{answer->last_height, UINT32_MAX} : start;
  const PageRange range{query.cursor ? query.cursor->position : origin, answer->last_height, query.entry_count_max,
                        *times};
  PROOFLEDGER_RETURN_IF_ERROR(check_page_request(query.cursor ? range.first : start, range.entry_count_max));
  if (query.cursor && (range.first < start || range.first.height > range.last_height)) {
    return make_error("invalid_query", "the cursor has height {}, outside the range of heights {} to {}",
                      range.first.height, start.height, range.last_height);
  }
  PROOFLEDGER_RETURN_IF_ERROR(reader.check_heights(start.height, finalized_height));
  PROOFLEDGER_RETURN_IF_ERROR(add_covering_range(reader, **times, query, finalized_height, *answer));
  auto page = query.is_descending
                  ? read_descending_page(reader, range, start.height, query.account_id)
                  : read_account_page(reader, range, query.account_id, {{{query.account_id, query.account_id}}});
  PROOFLEDGER_RETURN_IF_ERROR(page);

  const auto get_balance_before = [&](const ChunkLocation& location) {
    return account.balance - reader.get_index().sum_changes({query.account_id, location, finalized_height});
  };
  answer->currency = account.currency;
  answer->opening_balance = get_balance_before({start.height, 0});
  answer->closing_balance = get_balance_before({range.last_height + 1, 0});
  if (query.is_descending) {
    const ChunkLocation next_chunk{range.first.height, range.get_first_chunk().chunk_index + 1};
    Amount balance = (query.cursor ? get_balance_before(next_chunk) : answer->closing_balance) - page->skipped_change;
    for (StatementEntry& entry : page->entries) {
      entry.balance = std::exchange(balance, balance - static_cast<BalanceChange>(entry.change));
    }
  } else {
    Amount balance = query.cursor ? get_balance_before(range.get_first_chunk()) : answer->opening_balance;
    balance += page->skipped_change;
    for (StatementEntry& entry : page->entries) entry.balance = balance += static_cast<BalanceChange>(entry.change);
  }
  answer->entries = std::move(page->entries);
  if (page->next_position) answer->next_cursor = {*page->next_position, range.last_height};
  PROOFLEDGER_RETURN_IF_ERROR(reader.check_heights(start.height, finalized_height));
  return answer;
}

}  // namespace proofledger
