#pragma once

// The queries of the binary client protocol that list final outcomes. Their answers are one producer's claim.
//
// The ledger time of a block is its timestamp_ms, corrected so that it never decreases. See history/ledger_times.hpp.

#include <optional>
#include <variant>

#include "base/time_range.hpp"
#include "chain/outcome.hpp"
#include "ledger/transaction.hpp"

namespace proofledger {

inline constexpr uint32_t page_entry_count_max = 10'000;

/// A position in the sequence of all final outcomes, which is the same at every producer.
struct OutcomePosition {
  Height height = 1;
  /// In the block's outcome tree.
  uint32_t index = 0;

  auto operator<=>(const OutcomePosition&) const = default;
};

struct OutcomeEntry {
  OutcomePosition position;
  uint64_t ledger_time_ms = 0;
  OutcomeRecord record;
  Operation operation;
  /// The range of the true time, if ledger_time_ms is only an estimate.
  std::optional<TimeRange> time_range;
  /// Of the transaction.
  TransactionFormat format = TransactionFormat::version_1;
  std::optional<PaymentAttempt> payment;
  /// One for each posting, if the outcome is applied and the query has includes_currencies.
  std::vector<CurrencyCode> currencies;

  /// The operation is preceded by the byte 254 and `currencies` unless they are empty, and then in format 2 by
  /// format_2_marker and `payment`.
  void encode_to(Writer& writer) const;
  void decode_from(Reader& reader);
};

/// Final outcomes of one block, with the transaction of each record.
struct BlockReceipts {
  OutcomeProof proof;
  std::vector<Transaction> transactions;
};

/// Reads the final outcomes from `first_position` on.
struct OutcomesQuery {
  OutcomePosition first_position;
  /// Inclusive. The query fails with "not_found" if this height is not final.
  std::optional<Height> last_height;
  /// Selects the outcomes that are on the statement of this account.
  std::optional<AccountId> account_id;
  uint32_t entry_count_max = 100;
  /// The only way to a receipt for a token that covers the recipient and not the sender.
  bool includes_receipts = false;
  bool includes_currencies = false;
  /// Without `account_id`, selects the outcomes on the statements of all accounts that the client's token covers.
  bool selects_granted_accounts = false;

  /// The three flags are bits 0 to 2 of one byte.
  void encode_to(Writer& writer) const;
  void decode_from(Reader& reader);
};

struct OutcomesAnswer {
  Height finalized_height = 0;
  /// May be fewer than requested, or none, before the end. The end is reached when next_position is above it.
  std::vector<OutcomeEntry> entries;
  /// No selected outcome lies between the last entry and this position.
  OutcomePosition next_position;
  /// Of all entries, if the query includes receipts.
  std::vector<BlockReceipts> receipts;
};

/// One end of a statement's range. Heights are inclusive; a time is inclusive at the start and exclusive at the end.
struct RangeBound {
  enum class Unit : uint8_t { height, time_ms };

  Unit unit = Unit::height;
  uint64_t value = 0;
};
constexpr RangeBound::Unit get_last_enumerator(RangeBound::Unit) {
  return RangeBound::Unit::time_ms;
}

struct StatementCursor {
  OutcomePosition position;
  /// Keeps the end of a range that is not closed the same on all pages.
  Height last_height = 0;
};

/// Reads the outcomes that an account sent, failures included, its credits and its opening.
struct StatementQuery {
  AccountId account_id = 0;
  /// The default is the first block.
  std::optional<RangeBound> from;
  /// The default is the finalized height.
  std::optional<RangeBound> to;
  std::optional<StatementCursor> cursor;
  uint32_t entry_count_max = 100;
  /// Lists the newest entry first.
  bool is_descending = false;
  bool includes_currencies = false;

  /// The two flags are bits 0 and 1 of one byte.
  void encode_to(Writer& writer) const;
  void decode_from(Reader& reader);
};

struct StatementEntry {
  OutcomeEntry entry;
  /// Negative for a debit, and 0 for a failure.
  int64_t change = 0;
  /// After the entry.
  Amount balance = 0;
};

/// Inclusive heights that contain every block whose true time may be in a statement's range.
struct CoveringRange {
  Height first_height = 0;
  Height last_height = 0;

  bool operator==(const CoveringRange&) const = default;
};

struct StatementAnswer {
  CurrencyCode currency{};
  /// A range without blocks has last_height + 1 == first_height.
  Height first_height = 0;
  Height last_height = 0;
  /// False if the query has no end, or if the producer's chain has not reached its end time.
  bool is_closed = false;
  /// Before first_height and after last_height, on every page.
  Amount opening_balance = 0;
  Amount closing_balance = 0;
  std::vector<StatementEntry> entries;
  /// Empty on the last page.
  std::optional<StatementCursor> next_cursor;
  /// Set if an entry of the account has a time_range on both sides of a time bound of the query.
  std::optional<CoveringRange> covering_range;
};

}  // namespace proofledger
