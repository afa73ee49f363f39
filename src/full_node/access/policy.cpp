#include "access/policy.hpp"

#include <sodium/crypto_verify_32.h>

#include <atomic>

#include "base/hex.hpp"

namespace proofledger {
namespace {

bool is_expired(const AccessGrant& grant, uint64_t wall_time_ms) {
  return grant.expiry_time_ms && wall_time_ms >= *grant.expiry_time_ms;
}

}  // namespace

AccessPolicy::AccessPolicy(const std::vector<TokenRecord>& records, bool allows_anonymous_clients)
    : allows_anonymous_clients_(allows_anonymous_clients) {
  for (const TokenRecord& record : records) {
    entries_[record.grant.token_id.value()] = {record.secret_hash, std::make_shared<const AccessGrant>(record.grant)};
    if (record.grant.expiry_time_ms) expiry_times_ms_.push_back(*record.grant.expiry_time_ms);
  }
  std::ranges::sort(expiry_times_ms_);
  static std::atomic<uint64_t> policy_count = 0;
  identity_ = ++policy_count;
}

Result<GrantPtr> AccessPolicy::authenticate_token(std::string_view token, uint64_t wall_time_ms) const {
  const auto digest = digest_token(token);
  PROOFLEDGER_RETURN_IF_ERROR(digest);
  const auto entry = entries_.find(digest->id);
  if (entry == entries_.end() && revoked_ids_ && !std::ranges::binary_search(*revoked_ids_, digest->id)) {
    return make_error("token_not_received", "this node has not received a token with id {}; it may be newly issued",
                      format_hex(digest->id));
  }
  if (entry == entries_.end() ||
      crypto_verify_32(entry->second.secret_hash.bytes.data(), digest->secret_hash.bytes.data()) != 0) {
    return make_error("unauthenticated", "the token is unknown to this producer, or was revoked");
  }
  if (is_expired(*entry->second.grant, wall_time_ms)) {
    return make_error("unauthenticated", "the token with id {} has expired", format_hex(digest->id));
  }
  return entry->second.grant;
}

Result<GrantPtr> AccessPolicy::authenticate_anonymous_client() const {
  if (allows_anonymous_clients_) return get_anonymous_grant();
  return make_error("unauthenticated", "this producer requires an API token, and the client sent none");
}

std::vector<RegistrarScope> AccessPolicy::list_registrar_scopes() const {
  std::vector<RegistrarScope> scopes;
  for (const auto& [id, entry] : entries_) {
    if (entry.grant->registrar) scopes.push_back(*entry.grant->registrar);
  }
  return scopes;
}

AccessPolicy::Revision AccessPolicy::get_revision(uint64_t wall_time_ms) const {
  return {identity_, std::ranges::upper_bound(expiry_times_ms_, wall_time_ms) - expiry_times_ms_.begin()};
}

bool AccessPolicy::is_current(const AccessGrant& grant, uint64_t wall_time_ms) const {
  if (!grant.token_id) return allows_anonymous_clients_;
  const auto entry = entries_.find(*grant.token_id);
  if (entry == entries_.end() || is_expired(grant, wall_time_ms)) return false;
  if (entry->second.grant.get() == &grant) return true;
  AccessGrant issued_grant = grant;
  issued_grant.opened_accounts.reset();
  return *entry->second.grant == issued_grant;
}

}  // namespace proofledger
