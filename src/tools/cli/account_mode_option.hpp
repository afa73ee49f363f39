#pragma once

#include "cli/command.hpp"
#include "deployment/genesis_accounts.hpp"

namespace proofledger {

inline void add_account_mode_option(CLI::App& command, std::optional<AccountMode>& mode) {
  command
      .add_option_function<std::string>(
          "--account-mode", [&mode](const std::string& name) { mode = parse_account_mode(name).value(); },
          fmt::format("Whether the genesis wallets accept format 1 (legacy) or idempotency keys (ids) (default: {})",
                      get_account_mode_name(default_account_mode)))
      ->check(CLI::IsMember({"legacy", "ids"}));
}

}  // namespace proofledger
