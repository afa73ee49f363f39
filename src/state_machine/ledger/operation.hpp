#pragma once

// The kinds of transaction. Code whose result depends on the kind uses visit_operation() with a handler for each, so
// that a new kind does not compile until every such place has been decided.

#include <variant>

#include "base/boxed.hpp"
#include "base/overloaded.hpp"
#include "ledger/registry.hpp"

namespace proofledger {

/// Minor units of a currency.
using Amount = uint64_t;
inline constexpr Amount amount_max = (Amount{1} << 63) - 1;
/// The highest usable nonce. The first is 0.
inline constexpr Nonce nonce_max = UINT64_MAX - 1;
using ClientReference = FixedBytes<16, struct ClientReferenceTag>;

struct Transfer {
  AccountId recipient = 0;
  Amount amount = 0;
  ClientReference reference;

  bool operator==(const Transfer&) const = default;
};

/// Opens an account with a zero balance. The sender must be a registrar.
struct OpenAccount {
  PublicKey owner_key;
  CurrencyCode currency{};

  bool operator==(const OpenAccount&) const = default;
};

struct RotateKey {
  PublicKey new_key;

  bool operator==(const RotateKey&) const = default;
};

/// Consumes the nonces from the transaction's own to `last_nonce` inclusive, if all of them are unused.
struct CancelNonces {
  Nonce last_nonce = 0;

  bool operator==(const CancelNonces&) const = default;
};

/// Ends the epoch. The governance signatures authorize it; the sender, any account, only supplies a nonce.
struct ChangeMembership {
  /// Never null. A pointer keeps every Transaction as small as a transfer needs.
  std::shared_ptr<const MembershipChange> change = std::make_shared<const MembershipChange>();

  /// Rejects a change of over membership_change_size_max bytes.
  void decode_from(Reader& reader);
  bool operator==(const ChangeMembership& other) const { return *change == *other.change; }
};

/// The largest delta, and a list with a signature of every governance key.
inline constexpr size_t membership_change_size_max =
    membership_delta_size_max + sizeof(uint32_t) + governance_key_count_max * sizeof(GovernanceSignature);

/// Changes the salts of the accounts from `first_account` to `last_account` inclusive, for accounts that were created
/// without one. Any account may send it.
struct SaltAccounts {
  AccountId first_account = 0;
  AccountId last_account = 0;

  bool operator==(const SaltAccounts&) const = default;
};
inline constexpr uint32_t salted_account_count_max = 32;

/// The consent of a debited account other than the transaction's sender. It covers the sender and its nonce, so it is
/// used at most once.
struct Cosignature {
  AccountId account_id = 0;
  PublicKey public_key;
  Signature signature;

  bool operator==(const Cosignature&) const = default;
};

struct Leg {
  AccountId sender = 0;
  AccountId recipient = 0;
  Amount amount = 0;

  bool operator==(const Leg&) const = default;
};
inline constexpr size_t leg_count_max = 16;

/// Applies all legs, in order, or none. Each leg has one currency.
struct AtomicTransfer {
  std::vector<Leg> legs;
  ClientReference reference;
  /// One for each account of list_cosigners().
  std::vector<Cosignature> cosignatures;

  bool operator==(const AtomicTransfer&) const = default;
};

/// Raises a balance and its currency's supply. The sender must be an issuer of that currency.
struct Issue {
  AccountId recipient = 0;
  Amount amount = 0;
  ClientReference reference;

  bool operator==(const Issue&) const = default;
};

/// Lowers a balance and its currency's supply. The sender must be an issuer of that currency.
struct Redeem {
  AccountId account_id = 0;
  Amount amount = 0;
  ClientReference reference;
  /// That of account_id, unless it is the sender.
  std::vector<Cosignature> cosignatures;

  bool operator==(const Redeem&) const = default;
};

/// A frozen account can neither pay nor be paid. The sender must be a compliance authority.
struct SetFrozen {
  AccountId account_id = 0;
  bool is_frozen = false;
  ClientReference reference;

  bool operator==(const SetFrozen&) const = default;
};

/// The governance signatures authorize it; the sender, any account, only supplies a nonce.
struct ChangeRegistry {
  RegistryDelta delta;
  /// In strictly ascending order of key_index.
  std::vector<GovernanceSignature> signatures;

  bool operator==(const ChangeRegistry&) const = default;
};

// Decoders apply these limits.
Status check_size_limits(const AtomicTransfer& transfer);
Status check_size_limits(const Redeem& redemption);
Status check_size_limits(const ChangeRegistry& change);

using Operation = std::variant<Transfer, OpenAccount, RotateKey, CancelNonces, ChangeMembership, SaltAccounts,
                               Boxed<AtomicTransfer>, Issue, Boxed<Redeem>, SetFrozen, Boxed<ChangeRegistry>>;

/// By index of the alternative.
inline constexpr auto operation_kind_names = std::to_array<std::string_view>(
    {"transfer", "open_account", "rotate_key", "cancel_nonces", "change_membership", "salt_accounts", "atomic_transfer",
     "issue", "redeem", "set_frozen", "change_registry"});
static_assert(operation_kind_names.size() == std::variant_size_v<Operation>);

/// Lets one handler take several kinds, but only those that it lists.
template <typename Kind, typename... Kinds>
concept OneOf = (std::same_as<Kind, Kinds> || ...);

/// Calls the handler that accepts the unboxed kind of `operation`. No handler may accept an unconstrained `auto`.
template <typename... Handlers>
decltype(auto) visit_operation(const Operation& operation, Handlers... handlers) {
  struct UnlistedKind {};
  static_assert(!(std::invocable<Handlers, UnlistedKind> || ...), "a handler accepts kinds that it does not list");
  return std::visit([handle = Overloaded{handlers...}](const auto& kind) { return handle(unbox_value(kind)); },
                    operation);
}

/// Returns null unless `operation` has that kind.
template <typename Kind>
const Kind* find_kind(const Operation& operation) {
  if constexpr (boost::mp11::mp_contains<Operation, Boxed<Kind>>::value) {
    const auto* boxed = std::get_if<Boxed<Kind>>(&operation);
    return boxed != nullptr ? &**boxed : nullptr;
  } else {
    return std::get_if<Kind>(&operation);
  }
}

inline std::span<const Cosignature> get_cosignatures(const Operation& operation) {
  return visit_operation(
      operation, [](const OneOf<AtomicTransfer, Redeem> auto& kind) { return std::span(kind.cosignatures); },
      [](const OneOf<Transfer, OpenAccount, RotateKey, CancelNonces, ChangeMembership, SaltAccounts, Issue, SetFrozen,
                     ChangeRegistry> auto&) { return std::span<const Cosignature>(); });
}

/// Returns `operation` with `cosignatures` in place of its own. A kind that has none is returned unchanged.
Operation replace_cosignatures(const Operation& operation, std::span<const Cosignature> cosignatures);

/// Ignores the cosignatures, which differ when the parties sign again with a later expiry height.
bool is_same_operation(const Operation& left, const Operation& right);

/// Returns true for the large kinds that need governance signatures. A block has at most one.
inline bool is_governance_change(const Operation& operation) {
  return visit_operation(
      operation, [](const OneOf<ChangeMembership, ChangeRegistry> auto&) { return true; },
      [](const OneOf<Transfer, OpenAccount, RotateKey, CancelNonces, SaltAccounts, AtomicTransfer, Issue, Redeem,
                     SetFrozen> auto&) { return false; });
}

/// Returns the number of plain transfers that `operation` counts as in size limits and in the cost of proving: its legs
/// or its signatures, whichever are more. Except for a governance change, each unit encodes to at most 160 bytes.
inline uint32_t get_weight(const Operation& operation) {
  const auto* transfer = find_kind<AtomicTransfer>(operation);
  return static_cast<uint32_t>(
      std::max(transfer != nullptr ? transfer->legs.size() : 0, 1 + get_cosignatures(operation).size()));
}

}  // namespace proofledger
