#include "cli/commands.hpp"
#include "cli/wallet_session.hpp"
#include "wallet/account_salting.hpp"

namespace proofledger {
namespace {

Result<CommandOutput> run_salting(const WalletOptions& options) {
  Result<WalletSession> session = open_signing_wallet(options);
  PROOFLEDGER_RETURN_IF_ERROR(session);
  return salt_all_accounts(session->wallet).map([](uint32_t account_count) {
    return CommandOutput{.json = {{"salted_account_count", account_count}}};
  });
}

}  // namespace

void add_salt_command(CommandLine& command_line) {
  const auto options = std::make_shared<WalletOptions>();
  CLI::App& command = command_line.add_command(
      command_line.get_root(), "salt-accounts",
      "Salt the accounts of a chain from version 0.1, so that scoped tokens get balance proofs",
      [options] { return run_salting(*options); });
  add_wallet_options(command, *options, "--from", "Any wallet; it supplies only nonces");
  add_signing_options(command, *options);
}

}  // namespace proofledger
