#pragma once

// The symmetric signatures of the Standard Webhooks specification.

#include <filesystem>
#include <span>

#include "base/bytes.hpp"
#include "base/result.hpp"

namespace proofledger {

/// Writes "whsec_" and 32 random bytes in Base64 to a new file with mode 0600.
Status create_webhook_secret(const std::filesystem::path& path);
/// Takes 24 to 64 bytes in that form. Fails with "secret_file_invalid", and quotes nothing.
Result<Bytes> parse_webhook_secret(std::string_view text);
Result<Bytes> read_webhook_secret(const std::filesystem::path& path);

/// Returns the header webhook-signature, with one signature for each secret.
std::string sign_webhook(std::span<const Bytes> secrets, std::string_view message_id, uint64_t time_seconds,
                         std::string_view body);

}  // namespace proofledger
