#include "access/token.hpp"

#include <sodium/utils.h>

#include "base/hex.hpp"
#include "files/key_file.hpp"

namespace proofledger {
namespace {

using TokenSecret = FixedBytes<32, struct TokenSecretTag>;

constexpr HashDomain token_domain("proofledger api token");
constexpr std::string_view token_prefix = "plt_";
constexpr size_t separator_offset = token_prefix.size() + 2 * sizeof(TokenId);
constexpr size_t token_size = separator_offset + 1 + 2 * sizeof(TokenSecret);

/// Takes the same time for all valid digits.
bool decode_hex(std::string_view text, std::span<uint8_t> output) {
  return sodium_hex2bin(output.data(), output.size(), text.data(), text.size(), nullptr, nullptr, nullptr) == 0;
}

}  // namespace

std::string generate_token(RandomSource& random) {
  TokenId id;
  TokenSecret secret;
  random.fill_bytes(id.bytes);
  random.fill_bytes(secret.bytes);
  return fmt::format("{}{}_{}", token_prefix, format_hex(id), format_hex(secret));
}

Result<TokenDigest> digest_token(std::string_view token) {
  TokenId id;
  TokenSecret secret;
  if (token.size() != token_size || !token.starts_with(token_prefix) || token[separator_offset] != '_' ||
      !decode_hex(token.substr(token_prefix.size(), 2 * sizeof(TokenId)), id.bytes) ||
      !decode_hex(token.substr(separator_offset + 1), secret.bytes)) {
    return make_error("unauthenticated", "the token is malformed, expected {} characters that start with {}",
                      token_size, token_prefix);
  }
  return TokenDigest{id, hash_bytes(token_domain, secret.bytes)};
}

Result<std::string> read_token_file(const std::filesystem::path& path) {
  auto token = read_secret_file(path, "token");
  PROOFLEDGER_RETURN_IF_ERROR(token);
  if (const auto digest = digest_token(*token); !digest) {
    return make_error("token_file_invalid", "token file {}: {}", path.string(), digest.error().message);
  }
  return token;
}

}  // namespace proofledger
