#pragma once

#include <deque>

#include "chain/genesis.hpp"
#include "payout/payout_profile.hpp"
#include "payout/row_store.hpp"

namespace proofledger {

inline constexpr uint32_t payout_row_count_max = (1U << 24) - 1;

struct PayoutFileOptions {
  PayoutProfile profile;
  // The control values.
  Currency currency;
  uint32_t row_count = 0;
  Amount total_amount = 0;
  /// False ignores row_count and total_amount, for a file that is only compared with payments.
  bool has_control_values = true;
  // The ids depend on both.
  Hash chain_id;
  AccountId sender = 0;
  /// Recipients must have an id below it.
  uint32_t account_count = UINT32_MAX;
  /// A pain.001 has its own control values, which replace those that are not declared. It must match the others too.
  bool is_count_declared = true;
  bool is_total_declared = true;
};

/// Finds the row of an id, with 32 bytes of memory for each row.
class RowIndex {
 public:
  void add_row(const PaymentId& id) { entries_.push_back({id, get_row_count()}); }
  uint32_t get_row_count() const { return static_cast<uint32_t>(entries_.size()); }
  /// Must precede find_row(). Maps the index of each row that repeats an id to that of the first row with the id.
  std::map<uint32_t, uint32_t> sort_entries();
  std::optional<uint32_t> find_row(const PaymentId& id) const;

 private:
  struct Entry {
    PaymentId id;
    uint32_t row_index = 0;

    auto operator<=>(const Entry&) const = default;
  };

  std::deque<Entry> entries_;
};

struct PayoutFile {
  PayoutFileOptions options;
  RowStore rows;
  RowIndex index;
  bool has_non_ascii_reference = false;
  /// Set for a pain.001.
  std::optional<CreditTransferMessage> message;
};

inline bool may_be_wallet(std::string_view field) {
  return field.find_first_of("0123456789") != std::string_view::npos;
}

/// Parses an address or a wallet id as spreadsheets write it. Errors name `column_name`.
Result<AccountId> parse_account_field(std::string_view column_name, std::string_view field);

/// Reads errors.get_path() as CSV, xlsx or pain.001, and adds every invalid row to `errors`. Succeeds only if there is
/// none, and exactly one reading of the file has the declared count and total; otherwise the error is
/// "control_mismatch".
Result<PayoutFile> read_payout_file(const PayoutFileOptions& options, RowErrors& errors);

}  // namespace proofledger
