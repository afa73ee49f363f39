#include "webhook/webhook_secret.hpp"

#include <fmt/format.h>
#include <openssl/hmac.h>
#include <sodium.h>

#include "base/assert.hpp"
#include "files/key_file.hpp"

namespace proofledger {
namespace {

constexpr std::string_view secret_prefix = "whsec_";
constexpr size_t secret_size_min = 24;
constexpr size_t secret_size_max = 64;

std::string encode_base64(ByteSpan bytes) {
  std::string text(sodium_base64_encoded_len(bytes.size(), sodium_base64_VARIANT_ORIGINAL), '\0');
  sodium_bin2base64(text.data(), text.size(), bytes.data(), bytes.size(), sodium_base64_VARIANT_ORIGINAL);
  text.pop_back();
  return text;
}

}  // namespace

Status create_webhook_secret(const std::filesystem::path& path) {
  std::array<uint8_t, 32> secret{};
  randombytes_buf(secret.data(), secret.size());
  return write_secret_file(path, "secret", fmt::format("{}{}\n", secret_prefix, encode_base64(secret)));
}

Result<Bytes> parse_webhook_secret(std::string_view text) {
  Bytes secret(secret_size_max);
  size_t size = 0;
  if (!text.starts_with(secret_prefix) ||
      sodium_base642bin(secret.data(), secret.size(), text.data() + secret_prefix.size(),
                        text.size() - secret_prefix.size(), nullptr, &size, nullptr,
                        sodium_base64_VARIANT_ORIGINAL) != 0 ||
      size < secret_size_min) {
    return make_error("secret_file_invalid",
                      "expected {} and {} to {} bytes in Base64, as `webhook create-secret` writes", secret_prefix,
                      secret_size_min, secret_size_max);
  }
  secret.resize(size);
  return secret;
}

Result<Bytes> read_webhook_secret(const std::filesystem::path& path) {
  return read_secret_file(path, "secret").and_then([&](const std::string& text) {
    return parse_webhook_secret(text).map_error(
        [&](const Error& error) { return Error{error.code, fmt::format("{}: {}", path.string(), error.message)}; });
  });
}

std::string sign_webhook(std::span<const Bytes> secrets, std::string_view message_id, uint64_t time_seconds,
                         std::string_view body) {
  const std::string content = fmt::format("{}.{}.{}", message_id, time_seconds, body);
  std::vector<std::string> signatures;
  for (const Bytes& secret : secrets) {
    std::array<uint8_t, 32> digest{};
    const uint8_t* result = HMAC(EVP_sha256(), secret.data(), static_cast<int>(secret.size()),
                                 as_byte_span(content).data(), content.size(), digest.data(), nullptr);
    PROOFLEDGER_ASSERT(result != nullptr, "HMAC-SHA256 failed for {} bytes", content.size());
    signatures.push_back("v1," + encode_base64(digest));
  }
  return fmt::to_string(fmt::join(signatures, " "));
}

}  // namespace proofledger
