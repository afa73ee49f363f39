#pragma once

// Assembles the genesis of a production chain. No input or output is a secret key, but the accounts are confidential.

#include "chain/chain_context.hpp"
#include "csv/row_errors.hpp"
#include "governance/membership_edit.hpp"
#include "ledger/account.hpp"

namespace proofledger {

inline constexpr std::string_view genesis_file_name = "genesis.json";
inline constexpr std::string_view genesis_accounts_file_name = "genesis-accounts.snapshot";

struct GenesisParts {
  /// Applied to an empty membership.
  MembershipEdit membership;
  /// The supplies are computed from the accounts.
  std::vector<Currency> currencies;
  ProofProfile proof_profile;
  /// CSV with the columns wallet, public_key, balance, and optionally currency and registrar.
  std::filesystem::path accounts_file;
  /// If set, it has that path, and receives the invalid rows.
  RowErrors* account_errors = nullptr;
  /// default_account_mode if unset.
  std::optional<AccountMode> account_mode;
};

/// Writes the genesis and its accounts into `output_directory`, and replaces no genesis. The accounts are streamed, so
/// memory use is that of a producer's state tree.
Result<std::shared_ptr<const ChainContext>> assemble_genesis(const GenesisParts& parts,
                                                             const std::filesystem::path& output_directory);

}  // namespace proofledger
