#include "deployment/genesis_accounts.hpp"

#include <boost/algorithm/string/predicate.hpp>
#include <future>
#include <numeric>

#include "base/parallel.hpp"
#include "client/development_keys.hpp"
#include "crypto/ed25519_bulk.hpp"
#include "csv/csv_reader.hpp"
#include "history/snapshot.hpp"
#include "net/host.hpp"

namespace proofledger {
namespace {

/// Keeps one mistyped id from silently creating billions of wallets.
constexpr uint32_t implied_wallet_count_max = 100'000'000;
constexpr uint32_t chunk_account_count = 1 << 18;
constexpr uint32_t task_account_count = 2048;
constexpr auto progress_interval = 2s;

std::vector<Account> derive_chunk(const KeySeed& wallet_seed, const OpeningBalances& balances, uint64_t first_wallet) {
  std::vector<Account> accounts(std::min<uint64_t>(chunk_account_count, balances.wallet_count - first_wallet));
  run_in_parallel((accounts.size() + task_account_count - 1) / task_account_count, get_core_count(), [&](size_t task) {
    const size_t first_index = task * task_account_count;
    std::vector<KeySeed> seeds(std::min<size_t>(task_account_count, accounts.size() - first_index));
    for (size_t offset = 0; offset < seeds.size(); ++offset) {
      seeds[offset] = derive_development_key(wallet_seed, static_cast<AccountId>(first_wallet + first_index + offset));
    }
    const std::vector<PublicKey> keys = SigningKeyList(seeds).get_public_keys();
    for (size_t offset = 0; offset < seeds.size(); ++offset) {
      const auto wallet = static_cast<AccountId>(first_wallet + first_index + offset);
      accounts[first_index + offset] = {.key = keys[offset],
                                        .balance = balances.get_balance(wallet),
                                        .currency = balances.currency,
                                        .is_registrar = wallet == 0,
                                        .salt = balances.has_salts ? derive_genesis_salt(wallet_seed, wallet) : 0,
                                        .mode = balances.account_mode};
    }
  });
  return accounts;
}

}  // namespace

Result<AccountMode> parse_account_mode(std::string_view name) {
  for (const AccountMode mode : {AccountMode::legacy, AccountMode::ids}) {
    if (name == get_account_mode_name(mode)) return mode;
  }
  return make_error("account_mode_invalid", R"(the account mode is "{}", expected "legacy" or "ids")", name);
}

uint64_t derive_genesis_salt(const KeySeed& secret, AccountId account_id) {
  const Hash hash = hash_values(HashDomain("proofledger genesis salt"), secret, account_id);
  return Reader(hash.bytes).read<uint64_t>();
}

Amount OpeningBalances::get_balance(AccountId wallet) const {
  if (!listed_balances) return default_opening_balance;
  return wallet < listed_balances->size() ? (*listed_balances)[wallet] : 0;
}

Amount OpeningBalances::compute_supply() const {
  static_assert(default_opening_balance <= amount_max / UINT32_MAX);
  if (!listed_balances) return default_opening_balance * wallet_count;
  return std::accumulate(listed_balances->begin(), listed_balances->end(), Amount{0});
}

std::string OpeningBalances::format_csv() const {
  std::string text = "wallet,balance\n";
  for (size_t wallet = 0; wallet < listed_balances->size(); ++wallet) {
    const Amount balance = (*listed_balances)[wallet];
    if (balance != 0) fmt::format_to(std::back_inserter(text), "{},{}\n", wallet, balance);
  }
  return text;
}

Result<OpeningBalances> read_opening_balances(const std::filesystem::path& path, std::optional<uint32_t> wallet_count,
                                              const std::string& currency_code, RowErrors* errors) {
  const uint32_t wallet_count_max = wallet_count.value_or(implied_wallet_count_max);
  std::vector<Amount> balances;
  std::vector<bool> is_listed;
  Amount supply = 0;
  const auto add_row = [&](const CsvRow& row) -> Status {
    const auto wallet = parse_csv_integer("wallet", row.fields[0], UINT32_MAX);
    PROOFLEDGER_RETURN_IF_ERROR(wallet);
    const auto balance = parse_csv_integer("balance", row.fields[1], amount_max);
    PROOFLEDGER_RETURN_IF_ERROR(balance);
    if (const std::string_view currency = row.fields[2];
        !currency.empty() && !currency_code.empty() && !boost::iequals(currency, currency_code)) {
      return make_error("currency_mismatch", "currency is {}, expected {}", quote_field(currency), currency_code);
    }
    if (*wallet >= wallet_count_max) {
      return make_error("balances_invalid", "wallet {} is not below the wallet count {}; raise --wallets", *wallet,
                        wallet_count_max);
    }
    if (*wallet >= balances.size()) {
      balances.resize(*wallet + 1);
      is_listed.resize(*wallet + 1);
    }
    if (is_listed[*wallet]) return make_error("balances_invalid", "wallet {} is listed twice", *wallet);
    if (*balance > amount_max - supply) {
      return make_error("supply_overflow", "the balances sum to more than the supply limit {}", amount_max);
    }
    is_listed[*wallet] = true;
    balances[*wallet] = *balance;
    supply += *balance;
    return {};
  };
  const CsvFormat format{.required = {"wallet", "balance"}, .optional = {"currency"}};
  PROOFLEDGER_RETURN_IF_ERROR(read_csv_file(path, format, add_row, errors));

  const uint32_t implied_count = std::max(default_wallet_count, static_cast<uint32_t>(balances.size()));
  while (!balances.empty() && balances.back() == 0) balances.pop_back();
  return OpeningBalances{wallet_count.value_or(implied_count), std::move(balances)};
}

void derive_genesis_accounts(const KeySeed& wallet_seed, const OpeningBalances& balances,
                             const ProgressReporter& report_progress, const AccountConsumer& consume) {
  const uint64_t wallet_count = balances.wallet_count;
  const auto start_chunk = [&](uint64_t first_wallet) {
    return std::async(std::launch::async, derive_chunk, std::cref(wallet_seed), std::cref(balances), first_wallet);
  };
  auto next_chunk = start_chunk(0);
  auto report_time = std::chrono::steady_clock::now();
  for (uint64_t derived_count = 0; derived_count < wallet_count;) {
    const std::vector<Account> accounts = next_chunk.get();
    derived_count += accounts.size();
    if (derived_count < wallet_count) next_chunk = start_chunk(derived_count);
    consume(accounts);
    if (const auto time = std::chrono::steady_clock::now(); time >= report_time || derived_count == wallet_count) {
      report_progress(fmt::format("genesis: {} of {} wallets ({}%)", derived_count, wallet_count,
                                  100 * derived_count / wallet_count));
      report_time = time + progress_interval;
    }
  }
}

void write_genesis_accounts(const std::filesystem::path& path, const KeySeed& wallet_seed,
                            const OpeningBalances& balances, const ProgressReporter& report_progress,
                            const AccountConsumer& consume) {
  const auto writer = SnapshotWriter::create(get_native_file_system(), path, {.account_count = balances.wallet_count});
  derive_genesis_accounts(wallet_seed, balances, report_progress, [&](std::span<const Account> accounts) {
    writer->append_accounts(accounts);
    if (consume) consume(accounts);
  });
  writer->commit();
}

}  // namespace proofledger
