#pragma once

#include <functional>
#include <map>

#include "access/token.hpp"

namespace proofledger {

/// An issued token.
struct TokenRecord {
  /// The operator's label.
  std::string name;
  Hash secret_hash;
  /// Has a token_id.
  AccessGrant grant;
};

/// Decides who a client is. A default-constructed policy admits nobody. Immutable.
class AccessPolicy {
 public:
  /// The identity of a policy, and the number of its tokens that have expired.
  using Revision = std::pair<uint64_t, size_t>;

  AccessPolicy() = default;
  AccessPolicy(const std::vector<TokenRecord>& records, bool allows_anonymous_clients);

  /// Fails with "unauthenticated" unless `token` was issued, and is neither revoked nor expired. After
  /// expect_later_tokens(), an id that is neither listed nor revoked fails with "token_not_received" instead.
  Result<GrantPtr> authenticate_token(std::string_view token, uint64_t wall_time_ms) const;
  /// Fails with "unauthenticated" unless the policy allows anonymous clients.
  Result<GrantPtr> authenticate_anonymous_client() const;
  /// Returns false if the token of `grant` has since been revoked or changed, or has expired.
  bool is_current(const AccessGrant& grant, uint64_t wall_time_ms) const;
  std::vector<RegistrarScope> list_registrar_scopes() const;
  /// is_current() gives the same results while this stays the same.
  Revision get_revision(uint64_t wall_time_ms) const;

  /// Returns true if the registry has changed since this policy was read, and the new one could not be loaded.
  bool is_outdated() const { return is_outdated_; }
  void mark_outdated() { is_outdated_ = true; }
  /// Declares that other nodes may have a later version, with more tokens. `revoked_ids` is ascending.
  void expect_later_tokens(std::vector<TokenId> revoked_ids) { revoked_ids_ = std::move(revoked_ids); }

 private:
  struct Entry {
    Hash secret_hash;
    GrantPtr grant;
  };

  std::map<TokenId, Entry> entries_;
  /// Ascending.
  std::vector<uint64_t> expiry_times_ms_;
  std::optional<std::vector<TokenId>> revoked_ids_;
  uint64_t identity_ = 0;
  bool allows_anonymous_clients_ = false;
  bool is_outdated_ = false;
};

/// Returns the current policy, which is valid until the next call.
using AccessPolicySource = std::function<const AccessPolicy&()>;

}  // namespace proofledger
