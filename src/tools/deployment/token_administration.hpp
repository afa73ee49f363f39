#pragma once

// Changes to a token registry. The caller holds the DirectoryLock of the registry's directory. Changing a sealed
// registry needs its key in get_authority_key_file().

#include "access/token_registry.hpp"

namespace proofledger {

std::filesystem::path get_authority_key_file(std::filesystem::path registry_file);

/// Writes a new token to `token_file`, which must not exist, and adds it to the registry. Sets grant.token_id.
Result<TokenRecord> issue_token(const std::filesystem::path& registry_file, const std::filesystem::path& token_file,
                                std::string name, AccessGrant grant);

/// Removes the token from the registry and returns its record, or fails with "token_unknown".
Result<TokenRecord> revoke_token(const std::filesystem::path& registry_file, const TokenId& token_id);

/// Seals the registry, with a new key if there is no key file.
Result<RegistrySeal> seal_registry_file(const std::filesystem::path& registry_file);

}  // namespace proofledger
