#include "deployment/token_administration.hpp"

#include "base/hex.hpp"
#include "files/key_file.hpp"
#include "files/text_file.hpp"
#include "net/host.hpp"

namespace proofledger {

Result<TokenRecord> issue_token(const std::filesystem::path& registry_file, const std::filesystem::path& token_file,
                                std::string name, AccessGrant grant) {
  auto records = load_token_registry(registry_file);
  PROOFLEDGER_RETURN_IF_ERROR(records);
  const std::string token = generate_token(get_native_random_source());
  const TokenDigest digest = digest_token(token).value();
  grant.token_id = digest.id;
  records->push_back({std::move(name), digest.secret_hash, std::move(grant)});
  PROOFLEDGER_RETURN_IF_ERROR(write_secret_file(token_file, "token", token + '\n'));
  publish_text_file(registry_file, format_token_registry(*records));
  return records->back();
}

Result<TokenRecord> revoke_token(const std::filesystem::path& registry_file, const TokenId& token_id) {
  auto records = load_token_registry(registry_file);
  PROOFLEDGER_RETURN_IF_ERROR(records);
  const auto position =
      std::ranges::find_if(*records, [&](const TokenRecord& record) { return record.grant.token_id == token_id; });
  if (position == records->end()) {
    return make_error("token_unknown", "{} has no token with id {}", registry_file.string(), format_hex(token_id));
  }
  TokenRecord record = std::move(*position);
  records->erase(position);
  publish_text_file(registry_file, format_token_registry(*records));
  return record;
}

}  // namespace proofledger
