#include "deployment/token_administration.hpp"

#include "base/hex.hpp"
#include "files/key_file.hpp"
#include "files/text_file.hpp"
#include "net/host.hpp"

namespace proofledger {
namespace {

/// Signs the next version of a sealed registry.
Status renew_seal(const std::filesystem::path& registry_file, TokenRegistry& registry) {
  if (!registry.seal) return {};
  const std::filesystem::path key_file = get_authority_key_file(registry_file);
  const Result<KeySeed> seed = read_key_file(key_file);
  PROOFLEDGER_RETURN_IF_ERROR(seed);
  const SigningKey authority(*seed);
  if (authority.get_public_key() == registry.seal->authority_key) return seal_registry(registry, authority);
  return make_error("key_mismatch", "{} is not the key that sealed {}", key_file.string(), registry_file.string());
}

}  // namespace

std::filesystem::path get_authority_key_file(std::filesystem::path registry_file) {
  return registry_file.concat(".key");
}

Result<TokenRecord> issue_token(const std::filesystem::path& registry_file, const std::filesystem::path& token_file,
                                std::string name, AccessGrant grant) {
  auto registry = load_registry_document(registry_file);
  PROOFLEDGER_RETURN_IF_ERROR(registry);
  const std::string token = generate_token(get_native_random_source());
  const TokenDigest digest = digest_token(token).value();
  grant.token_id = digest.id;
  registry->tokens.push_back({std::move(name), digest.secret_hash, std::move(grant)});
  PROOFLEDGER_RETURN_IF_ERROR(renew_seal(registry_file, *registry));
  PROOFLEDGER_RETURN_IF_ERROR(write_secret_file(token_file, "token", token + '\n'));
  publish_text_file(registry_file, format_registry_document(*registry));
  return registry->tokens.back();
}

Result<TokenRecord> revoke_token(const std::filesystem::path& registry_file, const TokenId& token_id) {
  auto registry = load_registry_document(registry_file);
  PROOFLEDGER_RETURN_IF_ERROR(registry);
  const auto position = std::ranges::find_if(
      registry->tokens, [&](const TokenRecord& record) { return record.grant.token_id == token_id; });
  if (position == registry->tokens.end()) {
    return make_error("token_unknown", "{} has no token with id {}", registry_file.string(), format_hex(token_id));
  }
  TokenRecord record = std::move(*position);
  registry->tokens.erase(position);
  if (registry->seal) registry->seal->revoked_ids.push_back(token_id);
  PROOFLEDGER_RETURN_IF_ERROR(renew_seal(registry_file, *registry));
  publish_text_file(registry_file, format_registry_document(*registry));
  return record;
}

Result<RegistrySeal> seal_registry_file(const std::filesystem::path& registry_file) {
  auto registry = load_registry_document(registry_file);
  PROOFLEDGER_RETURN_IF_ERROR(registry);
  const std::filesystem::path key_file = get_authority_key_file(registry_file);
  if (!std::filesystem::exists(key_file)) {
    KeySeed new_seed;
    get_native_random_source().fill_bytes(new_seed.bytes);
    PROOFLEDGER_RETURN_IF_ERROR(write_key_file(key_file, new_seed));
  }
  const Result<KeySeed> seed = read_key_file(key_file);
  PROOFLEDGER_RETURN_IF_ERROR(seed);
  // No seal lists the revocations before it, so nodes must refuse a registry that is restored and sealed again.
  RegistrySeal& seal = registry->seal ? *registry->seal : registry->seal.emplace();
  get_native_random_source().fill_bytes(seal.revoked_ids.emplace_back().bytes);
  PROOFLEDGER_RETURN_IF_ERROR(seal_registry(*registry, SigningKey(*seed)));
  publish_text_file(registry_file, format_registry_document(*registry));
  return registry->seal.value();
}

}  // namespace proofledger
