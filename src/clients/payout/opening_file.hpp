#pragma once

// A file of wallets to open. Each row's id is an idempotency key of the registrar, so it opens at most one wallet.

#include "client/payer.hpp"
#include "payout/payout_profile.hpp"

namespace proofledger {

struct OpeningFileOptions {
  /// Its roles are id, public_key and currency.
  PayoutProfile profile;
  Hash chain_id;
  AccountId registrar = 0;
  std::vector<Currency> currencies;
  /// For a row without one.
  CurrencyCode default_currency{};
};

struct OpeningRow {
  uint64_t line_number = 0;
  std::string key;
  PaymentId id;
  PublicKey owner_key;
  CurrencyCode currency{};
  /// The name of the outcome, or "conflict" or "unknown".
  std::string_view result_name = "unknown";
  Height height = 0;
  std::optional<AccountId> opened_wallet;
};

/// Reads errors.get_path(), and succeeds only if no row is invalid.
Result<std::vector<OpeningRow>> read_opening_file(const OpeningFileOptions& options, RowErrors& errors);

/// Sets each row's result. Every wallet gets `recovery`, if it is set. A row that an earlier run has opened gets that
/// wallet. Fails if a row is left unknown.
Status open_wallets(const Payer& registrar, std::span<OpeningRow> rows, const std::optional<RecoveryPolicy>& recovery,
                    bool retries_failed_rows, const std::function<void(uint32_t)>& on_progress);

Status write_opening_results(const std::filesystem::path& path, std::span<const OpeningRow> rows);

}  // namespace proofledger
