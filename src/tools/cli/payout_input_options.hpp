#pragma once

// The options that describe payout files.

#include "cli/command.hpp"
#include "cli/wallet_session.hpp"
#include "payout/payout_profile.hpp"

namespace proofledger {

struct ProfileOptions {
  std::filesystem::path profile_file;
  PayoutProfile profile;

  /// Refuses an option of the command line that applies to the format of none of `input_files`. Those of
  /// `profile_file` are exempt, since one profile serves several formats.
  Result<PayoutProfile> load_profile(const std::vector<std::filesystem::path>& input_files) const;
};

/// Adds --column, --encoding, --sheet and --profile.
void add_column_options(CLI::App& command, ProfileOptions& options,
                        const std::string& roles = "id, recipient, amount, reference or currency");
/// Adds --ignore-column and --id.
void add_row_id_options(CLI::App& command, PayoutProfile& profile);
/// Adds those two, --plain-ids and --decimal-separator.
void add_format_options(CLI::App& command, PayoutProfile& profile);

/// A dry run needs no key, and checks one that is given.
inline bool has_key_option(const WalletOptions& options) {
  return !options.key_file.empty() || !options.connection.wallet_seed_file.empty();
}

}  // namespace proofledger
