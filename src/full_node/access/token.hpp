#pragma once

// An API token is "plt_", its id in 16 hexadecimal digits, "_" and its secret in 64. Errors never quote a token.

#include <filesystem>
#include <string>

#include "access/grant.hpp"
#include "crypto/hash.hpp"
#include "runtime/runtime.hpp"

namespace proofledger {

/// What a producer keeps of a token. The token cannot be computed from it.
struct TokenDigest {
  TokenId id;
  Hash secret_hash;
};

std::string generate_token(RandomSource& random);
/// Fails with "unauthenticated" if `token` does not have the format above.
Result<TokenDigest> digest_token(std::string_view token);

/// Reads a token, optionally followed by white space. Refuses a file that its group or others can access.
Result<std::string> read_token_file(const std::filesystem::path& path);

}  // namespace proofledger
