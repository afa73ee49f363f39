#include "access/token_registry.hpp"

#include <boost/json/serialize.hpp>
#include <set>

#include "chain/json_codec.hpp"
#include "files/text_file.hpp"

namespace proofledger {

/// The stored fields of an AccessGrant.
struct GrantJson {
  std::optional<TokenId> token_id;
  std::vector<AccountRange> accounts;
  bool is_read_only = false;
  std::optional<uint32_t> submissions_per_second;
  std::optional<uint32_t> queries_per_second;
  std::optional<uint64_t> expiry_time_ms;
  std::optional<RegistrarScope> registrar;
};

BOOST_DESCRIBE_STRUCT(AccountRange, (), (first, last))
BOOST_DESCRIBE_STRUCT(RegistrarScope, (), (account_id, first_height))
BOOST_DESCRIBE_STRUCT(GrantJson, (),
                      (token_id, accounts, is_read_only, submissions_per_second, queries_per_second, expiry_time_ms,
                       registrar))
BOOST_DESCRIBE_STRUCT(TokenRecord, (), (name, secret_hash, grant))
BOOST_DESCRIBE_STRUCT(RegistrySeal, (), (authority_key, sequence, revoked_ids, signature))
BOOST_DESCRIBE_STRUCT(TokenRegistry, (), (tokens, seal))

template <>
struct JsonCodec<AccessGrant> {
  static boost::json::value write(const AccessGrant& grant) {
    return write_json(GrantJson{grant.token_id, grant.accounts, grant.is_read_only, grant.submissions_per_second,
                                grant.queries_per_second, grant.expiry_time_ms, grant.registrar});
  }

  static Status read(const boost::json::value& json, const std::string& path, AccessGrant& grant) {
    return read_json<GrantJson>(json, path).map([&](GrantJson fields) {
      grant = {
          fields.token_id,           std::move(fields.accounts), fields.is_read_only, fields.submissions_per_second,
          fields.queries_per_second, fields.expiry_time_ms,      fields.registrar};
    });
  }
};

namespace {

constexpr uint32_t registry_format_version = 1;
constexpr ErrorCode error_code = "token_registry_invalid";
constexpr HashDomain registry_domain("proofledger token registry");

Hash hash_registry(const SignedRegistry& registry) {
  return hash_bytes(registry_domain, as_byte_span(registry.text));
}

Status verify_registry(const SignedRegistry& registry, const PublicKey& authority_key) {
  if (verify_signature(authority_key, hash_registry(registry).bytes, registry.signature)) return {};
  return make_error(error_code,
                    "registry.seal.signature is not valid; only `proofledger token` can change a sealed registry");
}

std::vector<TokenRecord> take_tokens(TokenRegistry registry) {
  return std::move(registry.tokens);
}

}  // namespace

Result<std::vector<AccountRange>> normalize_ranges(std::vector<AccountRange> ranges) {
  std::ranges::sort(ranges);
  std::vector<AccountRange> merged;
  for (const AccountRange& range : ranges) {
    if (range.first > range.last) {
      return make_error("range_invalid", "account range {}-{} ends before it starts", range.first, range.last);
    }
    if (!merged.empty() && range.first <= uint64_t{merged.back().last} + 1) {
      merged.back().last = std::max(merged.back().last, range.last);
    } else {
      merged.push_back(range);
    }
  }
  return merged;
}

Result<TokenRegistry> parse_registry_document(std::string_view text) {
  auto registry = parse_versioned_json(registry_format_version, text).and_then([](const boost::json::value& json) {
    return read_json<TokenRegistry>(json, "registry");
  });
  PROOFLEDGER_RETURN_IF_ERROR(registry);
  std::set<TokenId> ids;
  for (TokenRecord& record : registry->tokens) {
    if (!record.grant.token_id || !ids.insert(*record.grant.token_id).second) {
      return make_error(error_code, "registry.tokens[{}].grant.token_id is missing or repeated", ids.size());
    }
    if (record.grant.registrar && record.grant.registrar->first_height == 0) {
      return make_error(error_code, "registry.tokens[{}].grant.registrar.first_height is 0, expected at least 1",
                        ids.size() - 1);
    }
    auto accounts = normalize_ranges(std::move(record.grant.accounts));
    PROOFLEDGER_RETURN_IF_ERROR(accounts);
    record.grant.accounts = std::move(*accounts);
  }
  if (registry->seal)
    PROOFLEDGER_RETURN_IF_ERROR(verify_registry(make_signed_registry(*registry), registry->seal->authority_key));
  return registry;
}

std::string format_registry_document(const TokenRegistry& registry) {
  return format_versioned_json(registry_format_version, write_json(registry));
}

boost::json::object describe_token(const TokenRecord& record) {
  boost::json::object description = write_json(record.grant).as_object();
  description["name"] = record.name;
  return description;
}

Result<TokenRegistry> load_registry_document(const std::filesystem::path& path) {
  std::error_code error;
  if (!std::filesystem::exists(path, error) && !error) return TokenRegistry();
  return read_text_file(path).and_then(parse_registry_document).map_error([&](const Error& cause) {
    return Error{error_code, fmt::format("token registry {}: {}", path.string(), cause.message)};
  });
}

Result<std::vector<TokenRecord>> parse_token_registry(std::string_view text) {
  return parse_registry_document(text).map(take_tokens);
}

std::string format_token_registry(const std::vector<TokenRecord>& records) {
  return format_registry_document({records});
}

Result<std::vector<TokenRecord>> load_token_registry(const std::filesystem::path& path) {
  return load_registry_document(path).map(take_tokens);
}

Status seal_registry(TokenRegistry& registry, const SigningKey& authority) {
  RegistrySeal& seal = registry.seal ? *registry.seal : registry.seal.emplace();
  seal.authority_key = authority.get_public_key();
  ++seal.sequence;
  std::ranges::sort(seal.revoked_ids);
  const SignedRegistry signed_registry = make_signed_registry(registry);
  if (signed_registry.text.size() > signed_registry_size_max) {
    return make_error("registry_too_large", "the sealed registry would have {} bytes, expected at most {}",
                      signed_registry.text.size(), signed_registry_size_max);
  }
  seal.signature = authority.sign(hash_registry(signed_registry).bytes);
  return {};
}

SignedRegistry make_signed_registry(const TokenRegistry& registry) {
  TokenRegistry unsigned_registry = registry;
  const Signature signature = std::exchange(unsigned_registry.seal.value().signature, {});
  return {boost::json::serialize(write_json(unsigned_registry)), signature};
}

Result<TokenRegistry> open_signed_registry(const SignedRegistry& signed_registry, const PublicKey& authority_key) {
  PROOFLEDGER_RETURN_IF_ERROR(verify_registry(signed_registry, authority_key));
  auto registry = parse_json(signed_registry.text).and_then([](const boost::json::value& json) {
    return read_json<TokenRegistry>(json, "registry");
  });
  PROOFLEDGER_RETURN_IF_ERROR(registry);
  if (!registry->seal) return make_error(error_code, "registry.seal is missing");
  registry->seal->signature = signed_registry.signature;
  // What the node uses must load from its stored copy too.
  return parse_registry_document(format_registry_document(*registry));
}

bool is_later_version(const TokenRegistry& next_registry, const TokenRegistry& current_registry) {
  const RegistrySeal& next = next_registry.seal.value();
  const RegistrySeal& current = current_registry.seal.value();
  std::set<TokenId> known_ids(next.revoked_ids.begin(), next.revoked_ids.end());
  for (const TokenRecord& record : next_registry.tokens) known_ids.insert(record.grant.token_id.value());
  const auto is_known = [&](const TokenRecord& record) { return known_ids.contains(record.grant.token_id.value()); };
  return next.sequence > current.sequence && std::ranges::includes(next.revoked_ids, current.revoked_ids) &&
         std::ranges::all_of(current_registry.tokens, is_known);
}

bool supersedes(const TokenRegistry& next, const TokenRegistry& current) {
  return next.seal.value().authority_key == current.seal.value().authority_key && is_later_version(next, current);
}

}  // namespace proofledger
