#pragma once

// The accounts of a development cluster at height 0. They depend only on the wallet seed and the opening balances, so
// every host can generate the same file.

#include <filesystem>
#include <functional>
#include <optional>
#include <vector>

#include "csv/row_errors.hpp"
#include "ledger/account.hpp"

namespace proofledger {

inline constexpr CurrencyCode development_currency{'U', 'S', 'D'};
inline constexpr uint8_t development_decimal_count = 2;
inline constexpr Amount default_opening_balance = 1'000'000'00;
inline constexpr uint32_t default_wallet_count = 10'000;
inline constexpr AccountMode default_account_mode = AccountMode::ids;

/// Receives one line of progress, for standard error.
using ProgressReporter = std::function<void(std::string_view)>;

struct OpeningBalances {
  uint32_t wallet_count = default_wallet_count;
  /// By wallet id, without trailing zeros. If it is absent, every wallet has the default balance.
  std::optional<std::vector<Amount>> listed_balances;
  /// Of every wallet.
  CurrencyCode currency = development_currency;
  bool has_salts = true;
  AccountMode account_mode = default_account_mode;

  Amount get_balance(AccountId wallet) const;
  Amount compute_supply() const;
  /// Returns the listed balances in the format of read_opening_balances().
  std::string format_csv() const;
};

/// Reads a CSV file with the header "wallet,balance". Without `wallet_count`, the count is the default or as many as
/// the file needs. A repeated or unknown wallet, a malformed number and a supply above amount_max are errors that name
/// the line. So is another currency than `currency_code`, if that is set.
Result<OpeningBalances> read_opening_balances(const std::filesystem::path& path, std::optional<uint32_t> wallet_count,
                                              const std::string& currency_code = {}, RowErrors* errors = nullptr);

/// Accepts "legacy" and "ids", the modes of a genesis.
Result<AccountMode> parse_account_mode(std::string_view name);

uint64_t derive_genesis_salt(const KeySeed& secret, AccountId account_id);

using AccountConsumer = std::function<void(std::span<const Account>)>;

/// Derives the wallets' keys on all cores, and passes the accounts to `consume` in chunks, in bounded memory. Wallet 0
/// is a registrar.
void derive_genesis_accounts(const KeySeed& wallet_seed, const OpeningBalances& balances,
                             const ProgressReporter& report_progress, const AccountConsumer& consume);

/// Writes the snapshot of height 0. Each chunk of accounts is also passed to `consume`, if that is set.
void write_genesis_accounts(const std::filesystem::path& path, const KeySeed& wallet_seed,
                            const OpeningBalances& balances, const ProgressReporter& report_progress,
                            const AccountConsumer& consume = {});

}  // namespace proofledger
