#pragma once

// The JSON file that lists the issued tokens. It holds their digests only, and every producer has a copy.

#include <boost/json/object.hpp>

#include "access/policy.hpp"
#include "crypto/ed25519.hpp"

namespace proofledger {

/// Lets nodes take a registry from each other. A node trusts only the authority of its own file.
struct RegistrySeal {
  PublicKey authority_key;
  uint64_t sequence = 0;
  /// Ascending, and of all earlier versions too. Each `token seal` adds a random id, which only its descendants have.
  std::vector<TokenId> revoked_ids;
  Signature signature;
};

struct TokenRegistry {
  std::vector<TokenRecord> tokens;
  std::optional<RegistrySeal> seal;
};

/// A sealed registry in the form that its authority signs.
struct SignedRegistry {
  std::string text;
  Signature signature;
};

/// It fits a client's message.
inline constexpr size_t signed_registry_size_max = (size_t{1} << 20) - 1024;

/// Sorts the ranges, and merges those that overlap or are adjacent. Fails if a range ends before it starts.
Result<std::vector<AccountRange>> normalize_ranges(std::vector<AccountRange> ranges);

/// Verifies a seal with its own authority_key.
Result<TokenRegistry> parse_registry_document(std::string_view text);
std::string format_registry_document(const TokenRegistry& registry);
/// A missing file has no tokens.
Result<TokenRegistry> load_registry_document(const std::filesystem::path& path);
/// Returns the record without its digest.
boost::json::object describe_token(const TokenRecord& record);

// The same for the tokens alone.
Result<std::vector<TokenRecord>> parse_token_registry(std::string_view text);
std::string format_token_registry(const std::vector<TokenRecord>& records);
Result<std::vector<TokenRecord>> load_token_registry(const std::filesystem::path& path);

/// Signs the next version. Fails with "registry_too_large".
Status seal_registry(TokenRegistry& registry, const SigningKey& authority);
/// `registry` has a seal.
SignedRegistry make_signed_registry(const TokenRegistry& registry);
/// Parses nothing that `authority_key` has not signed.
Result<TokenRegistry> open_signed_registry(const SignedRegistry& signed_registry, const PublicKey& authority_key);
/// Returns true if `next` descends from `current`, whichever key has sealed it: it has a higher sequence and all of
/// its revoked_ids, and keeps or revokes each of its tokens. Both have a seal.
bool is_later_version(const TokenRegistry& next, const TokenRegistry& current);
/// Returns true if `next` is a later version of `current`, and has its authority.
bool supersedes(const TokenRegistry& next, const TokenRegistry& current);

}  // namespace proofledger
