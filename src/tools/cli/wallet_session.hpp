#pragma once

// What the commands that act on one wallet share.

#include "cli/connection_options.hpp"
#include "wallet/wallet.hpp"

namespace proofledger {

struct WalletOptions {
  ConnectionOptions connection;
  AccountId account_id = 0;
  std::filesystem::path key_file;
  std::optional<uint32_t> timeout_seconds;
};

/// For CLI::Option::transform(). Converts an address or a wallet id to the id.
CLI::Validator make_address_parser();

/// Adds the connection options, --timeout, and the required `option_name`, which names the wallet.
void add_wallet_options(CLI::App& command, WalletOptions& options, const std::string& option_name = "--wallet",
                        const std::string& description = "The wallet's id or address");
void add_timeout_option(CLI::App& command, WalletOptions& options);
/// Adds --key-file and --wallet-seed-file.
void add_signing_options(CLI::App& command, WalletOptions& options);

/// Reads --key-file, or else derives the wallet's development key.
Result<KeySeed> load_wallet_key(const WalletOptions& options);

/// A client with the timeout of a command.
struct WalletConnection {
  std::unique_ptr<Client> client;
  Duration timeout{};

  Wallet make_wallet(AccountId account_id, const std::optional<KeySeed>& key_seed = {}) const {
    return {*client, account_id, key_seed, timeout};
  }
  Result<FinalAccount> prove_account(AccountId account_id) const;
  /// Returns nothing if the token may not read the account.
  Result<std::optional<FinalAccount>> find_readable_account(AccountId account_id) const;
};

Result<WalletConnection> connect_wallets(const WalletOptions& options, unsigned network_thread_count = 0);

struct WalletSession {
  std::unique_ptr<Client> client;
  Wallet wallet;
  /// When the session began.
  FinalAccount state;

  std::string format_amount(Amount amount) const;
};

/// Connects and proves the account. Without `key_seed`, the wallet only reads.
Result<WalletSession> open_wallet(const WalletOptions& options, const std::optional<KeySeed>& key_seed = {},
                                  unsigned network_thread_count = 0);
/// Also loads the key, and checks that it is the account's.
Result<WalletSession> open_signing_wallet(const WalletOptions& options, unsigned network_thread_count = 0);

/// Fails with "payments_suspended" and `instructions` while the command's operation needs the approval of governance.
Status check_payments_resumed(Client& client, std::string_view instructions);

/// Fails with the outcome that an opening by this wallet would have.
Status check_opening_role(AccountId account_id, const Account& account, const Registry& registry);

/// Like check_result_file(), and refuses to overwrite one of `input_files` or a key file.
Status check_output_file(const std::filesystem::path& path, const std::vector<std::filesystem::path>& input_files = {});

/// Fails with "file_exists", because the file may hold signatures or a key.
Status check_new_draft_file(const std::filesystem::path& path);

/// Prints `error` on standard error, and returns a failed output that has it and `summary`.
CommandOutput make_failure(boost::json::object summary, const Error& error);

}  // namespace proofledger
