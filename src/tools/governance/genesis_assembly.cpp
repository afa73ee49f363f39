#include "governance/genesis_assembly.hpp"

#include "base/parallel.hpp"
#include "chain/copy_guarantee.hpp"
#include "chain/public_key_text.hpp"
#include "csv/csv_reader.hpp"
#include "deployment/genesis_accounts.hpp"
#include "files/directory_lock.hpp"
#include "files/text_file.hpp"
#include "history/snapshot.hpp"
#include "ledger/committer.hpp"
#include "net/host.hpp"

namespace proofledger {
namespace {

namespace fs = std::filesystem;

constexpr ErrorCode error_code = "accounts_invalid";
constexpr size_t chunk_account_count = 1 << 16;
constexpr size_t task_account_count = 1024;

Result<CurrencyCode> parse_currency(std::string_view field, const std::vector<Currency>& currencies) {
  for (const Currency& currency : currencies) {
    const bool is_implied = field.empty() && currencies.size() == 1;
    if (is_implied || std::ranges::equal(field, currency.code)) return currency.code;
  }
  return make_error(error_code, "currency is {}, expected one of --currencies", quote_field(field));
}

Result<Account> parse_account(const CsvRow& row, uint64_t expected_wallet, const std::vector<Currency>& currencies) {
  const auto wallet = parse_csv_integer("wallet", row.fields[0], UINT32_MAX - 1);
  PROOFLEDGER_RETURN_IF_ERROR(wallet);
  if (*wallet != expected_wallet) {
    return make_error(error_code, "wallet is {}, expected {}: ids are consecutive from 0", *wallet, expected_wallet);
  }
  const auto key = parse_public_key(row.fields[1]);
  if (!key) return make_error(error_code, "public_key of wallet {}: {}", *wallet, key.error().message);
  const auto balance = parse_csv_integer("balance", row.fields[2], amount_max);
  PROOFLEDGER_RETURN_IF_ERROR(balance);
  const auto currency = parse_currency(row.fields[3], currencies);
  PROOFLEDGER_RETURN_IF_ERROR(currency);
  // A lenient parser would take the balance 1,000 for the balance 1 and the flag 000.
  const std::string_view registrar = row.fields[4];
  if (!registrar.empty() && registrar != "0" && registrar != "1") {
    return make_error("csv_invalid", "registrar must be 0 or 1, got {}", quote_field(registrar));
  }
  return Account{.key = *key, .balance = *balance, .currency = *currency, .is_registrar = registrar == "1"};
}

/// Passes the accounts to `consume` in chunks, each with the id of its first account.
Status read_accounts(const GenesisParts& parts,
                     const std::function<Status(uint64_t, std::span<const Account>)>& consume) {
  uint64_t first_wallet = 0;
  std::vector<Account> chunk;
  Status chunk_status;
  const auto flush_chunk = [&] {
    chunk_status = consume(first_wallet, chunk);
    first_wallet += chunk.size();
    chunk.clear();
    return chunk_status;
  };
  uint64_t row_count = 0;
  const auto add_row = [&](const CsvRow& row) -> Status {
    auto account = parse_account(row, row_count++, parts.currencies);
    PROOFLEDGER_RETURN_IF_ERROR(account);
    // After an error, the rows are only validated.
    if (!chunk_status || row_count != first_wallet + chunk.size() + 1) return {};
    chunk.push_back(std::move(*account));
    if (chunk.size() == chunk_account_count) std::ignore = flush_chunk();
    return {};
  };
  const CsvFormat format{.required = {"wallet", "public_key", "balance"}, .optional = {"currency", "registrar"}};
  const Status summary = read_csv_file(parts.accounts_file, format, add_row, parts.account_errors);
  PROOFLEDGER_RETURN_IF_ERROR(chunk_status);
  PROOFLEDGER_RETURN_IF_ERROR(summary);
  return chunk.empty() ? Status() : flush_chunk();
}

/// The balance of an account whose key is not a valid point could never be spent, or be spent by anyone.
Status check_keys(uint64_t first_wallet, std::span<const Account> accounts) {
  std::vector<uint8_t> is_valid(accounts.size());
  run_in_parallel((accounts.size() + task_account_count - 1) / task_account_count, get_core_count(), [&](size_t task) {
    for (size_t index = task * task_account_count; index < std::min(accounts.size(), (task + 1) * task_account_count);
         ++index) {
      is_valid[index] = is_valid_public_key(accounts[index].key) ? 1 : 0;
    }
  });
  const auto invalid = std::ranges::find(is_valid, 0);
  if (invalid == is_valid.end()) return {};
  return make_error(error_code, "public_key of wallet {} is not a valid Ed25519 public key",
                    first_wallet + (invalid - is_valid.begin()));
}

Hash extend_digest(const Hash& digest, std::span<const Account> accounts) {
  return hash_values(HashDomain("proofledger opening accounts"), digest, std::vector(accounts.begin(), accounts.end()));
}

/// Checks the accounts, and sets account_count and the supplies. Returns a digest of the accounts.
Result<Hash> summarize_accounts(const GenesisParts& parts, Genesis& genesis) {
  bool has_registrar = false;
  Hash digest;
  const auto add_chunk = [&](uint64_t first_wallet, std::span<const Account> accounts) -> Status {
    for (const Account& account : accounts) {
      Amount& supply = std::ranges::find(genesis.currencies, account.currency, &Currency::code)->supply;
      if (account.balance > amount_max - supply) {
        return make_error("supply_overflow", "the balances up to wallet {} sum to more than the supply limit {}",
                          genesis.account_count, amount_max);
      }
      supply += account.balance;
      has_registrar |= account.is_registrar;
      ++genesis.account_count;
    }
    digest = extend_digest(digest, accounts);
    return check_keys(first_wallet, accounts);
  };
  PROOFLEDGER_RETURN_IF_ERROR(read_accounts(parts, add_chunk));
  if (has_registrar) return digest;
  return make_error(error_code, "no row of {} has registrar 1, so no further wallet could ever be opened",
                    parts.accounts_file.string());
}

/// Reads the file a second time, because the snapshot and the state root need the results of the first pass.
Result<Hash> write_accounts(const GenesisParts& parts, const ChainContext& provisional_chain,
                            const Hash& expected_digest, const fs::path& path) {
  const uint32_t account_count = provisional_chain.genesis.account_count;
  const auto committer = Committer::create();
  const auto writer = SnapshotWriter::create(get_native_file_system(), path, {.account_count = account_count});
  KeySeed salt_secret;
  get_native_random_source().fill_bytes(salt_secret.bytes);
  Hash digest;
  PROOFLEDGER_RETURN_IF_ERROR(read_accounts(parts, [&](uint64_t first_wallet, std::span<const Account> accounts) {
    digest = extend_digest(digest, accounts);
    if (first_wallet + accounts.size() <= account_count) {
      std::vector salted(accounts.begin(), accounts.end());
      auto account_id = static_cast<AccountId>(first_wallet);
      for (Account& account : salted) {
        account.salt = derive_genesis_salt(salt_secret, account_id++);
        account.mode = parts.account_mode.value_or(default_account_mode);
      }
      writer->append_accounts(salted);
      committer->append_accounts(salted);
    }
    return Status();
  }));
  if (digest != expected_digest)
    return make_error(error_code, "{} changed while it was read", parts.accounts_file.string());
  writer->commit();
  return committer->compute_initial_root();
}

}  // namespace

Result<std::shared_ptr<const ChainContext>> assemble_genesis(const GenesisParts& parts,
                                                             const fs::path& output_directory) {
  auto membership = edit_membership({.release = get_own_release()}, parts.membership);
  PROOFLEDGER_RETURN_IF_ERROR(membership);
  Genesis genesis{.timestamp_ms = static_cast<uint64_t>(std::chrono::system_clock::now().time_since_epoch() / 1ms),
                  .proof_profile = parts.proof_profile,
                  .membership = std::move(*membership),
                  .currencies = parts.currencies};
  get_native_random_source().fill_bytes(genesis.salt.bytes);
  PROOFLEDGER_RETURN_IF_ERROR(validate_genesis(genesis));
  PROOFLEDGER_RETURN_IF_ERROR(check_copy_guarantee(genesis.membership));
  const auto digest = summarize_accounts(parts, genesis);
  PROOFLEDGER_RETURN_IF_ERROR(digest);
  // The state root does not depend on the chain id, so a context without that root can compute it.
  const auto provisional_chain = create_chain_context(genesis);
  PROOFLEDGER_RETURN_IF_ERROR(provisional_chain);

  get_native_file_system().create_directories(output_directory);
  const DirectoryLock lock(output_directory);
  const fs::path genesis_file = output_directory / genesis_file_name;
  if (fs::exists(genesis_file))
    return make_error("file_exists", "{} exists, and is never replaced", genesis_file.string());
  const auto state_root =
      write_accounts(parts, **provisional_chain, *digest, output_directory / genesis_accounts_file_name);
  PROOFLEDGER_RETURN_IF_ERROR(state_root);
  genesis.state_root = *state_root;
  replace_text_file(genesis_file, format_genesis_json(genesis), Durability::synced);
  return create_chain_context(std::move(genesis));
}

}  // namespace proofledger
