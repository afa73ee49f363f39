#pragma once

// The kinds of transaction. Code whose result depends on the kind uses visit_operation() with a handler for each, so
// that a new kind does not compile until every such place has been decided.

#include <variant>

#include "base/boxed.hpp"
#include "base/overloaded.hpp"
#include "ledger/account_controls.hpp"
#include "ledger/reservation.hpp"

namespace proofledger {

/// The highest usable nonce. The first is 0.
inline constexpr Nonce nonce_max = UINT64_MAX - 1;
/// Stands in for the nonce of a transaction, record or key that has a payment id instead.
inline constexpr Nonce no_nonce = UINT64_MAX;

struct Transfer {
  AccountId recipient = 0;
  Amount amount = 0;
  ClientReference reference;
  /// Zeros in format 1, as in the other kinds with an amount.
  CurrencyCode currency{};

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

/// Applies all legs, in order, or none. Each leg has one currency.
struct AtomicTransfer {
  std::vector<Leg> legs;
  ClientReference reference;
  /// By ascending account_id: one for each account of list_cosigners(), and in format 2 any others.
  std::vector<Cosignature> cosignatures;

  bool operator==(const AtomicTransfer&) const = default;
};

/// Raises a balance and its currency's supply. The sender must be an issuer of that currency.
struct Issue {
  AccountId recipient = 0;
  Amount amount = 0;
  ClientReference reference;
  /// Only in format 2.
  std::vector<Cosignature> cosignatures;
  CurrencyCode currency{};

  bool operator==(const Issue&) const = default;
};

/// Lowers a balance and its currency's supply. The sender must be an issuer of that currency.
struct Redeem {
  AccountId account_id = 0;
  Amount amount = 0;
  ClientReference reference;
  /// That of account_id, unless it is the sender, and in format 2 any others.
  std::vector<Cosignature> cosignatures;
  CurrencyCode currency{};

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

/// Sets the transaction's attempt to failed, which voids its other signatures and opens the next attempt.
struct AbortAttempt {
  bool operator==(const AbortAttempt&) const = default;
};

/// Sets the transaction's attempt to cancelled, so that its id never pays.
struct CancelId {
  bool operator==(const CancelId&) const = default;
};

/// Ends the sender's use of format 1. It has begin_import_id.
struct BeginImport {
  bool operator==(const BeginImport&) const = default;
};

struct OriginalTransaction {
  AccountId sender = 0;
  Nonce nonce = 0;

  bool operator==(const OriginalTransaction&) const = default;
};

struct ImportedId {
  PaymentId id;
  /// The transaction that paid the id's key. Without one, the id becomes cancelled.
  std::optional<OriginalTransaction> original;

  bool operator==(const ImportedId&) const = default;
};
inline constexpr size_t imported_id_count_max = 256;

/// Uses attempt 0 of ids whose keys were paid or given up with nonces. The transaction's own id is a reserved one.
struct ImportIds {
  std::vector<ImportedId> ids;

  bool operator==(const ImportIds&) const = default;
};

/// Lets the sender pay with ids. It has enable_ids_id.
struct EnableIds {
  bool operator==(const EnableIds&) const = default;
};

/// Makes the sender's leaf count the entries of its statement, from this one on. Verifiers before version 0.3.0 reject
/// such a leaf.
struct EnableEntryCount {
  bool operator==(const EnableEntryCount&) const = default;
};

// Decoders apply these limits.
Status check_size_limits(const AtomicTransfer& transfer);
Status check_size_limits(const Issue& issuance);
Status check_size_limits(const ImportIds& import);
Status check_size_limits(const StartGeneration& generation);
Status check_size_limits(const Redeem& redemption);
Status check_size_limits(const ChangeRegistry& change);

/// The default encoding is that of format 2; see write_operation().
using Operation =
    std::variant<Transfer, OpenAccount, RotateKey, CancelNonces, ChangeMembership, SaltAccounts, Boxed<AtomicTransfer>,
                 Boxed<Issue>, Boxed<Redeem>, SetFrozen, Boxed<ChangeRegistry>, AbortAttempt, CancelId, BeginImport,
                 Boxed<ImportIds>, EnableIds, Boxed<StartGeneration>, EnableEntryCount, Boxed<Reserve>,
                 Boxed<CaptureReservation>, Boxed<VoidReservation>, Boxed<ExpireReservation>, SetRecovery,
                 RequestRecovery, CancelRecovery, CompleteRecovery, Boxed<SetSigners>, Boxed<OpenRecoverableAccount>>;

/// By index of the alternative.
inline constexpr auto operation_kind_names = std::to_array<std::string_view>({"transfer",
                                                                              "open_account",
                                                                              "rotate_key",
                                                                              "cancel_nonces",
                                                                              "change_membership",
                                                                              "salt_accounts",
                                                                              "atomic_transfer",
                                                                              "issue",
                                                                              "redeem",
                                                                              "set_frozen",
                                                                              "change_registry",
                                                                              "abort_attempt",
                                                                              "cancel_id",
                                                                              "begin_import",
                                                                              "import_ids",
                                                                              "enable_ids",
                                                                              "start_generation",
                                                                              "enable_entry_count",
                                                                              "reserve",
                                                                              "capture_reservation",
                                                                              "void_reservation",
                                                                              "expire_reservation",
                                                                              "set_recovery",
                                                                              "request_recovery",
                                                                              "cancel_recovery",
                                                                              "complete_recovery",
                                                                              "set_signers",
                                                                              "open_recoverable_account"});
static_assert(operation_kind_names.size() == std::variant_size_v<Operation>);

/// The kinds that change only the sender's sections or its mode.
template <typename Kind>
concept IdMaintenance = OneOf<Kind, AbortAttempt, CancelId, BeginImport, ImportIds, EnableIds, EnableEntryCount>;

/// Calls the handler that accepts the unboxed kind of `operation`. No handler may accept an unconstrained `auto`.
template <typename... Handlers>
decltype(auto) visit_operation(const Operation& operation, Handlers... handlers) {
  struct UnlistedKind {};
  static_assert(!(std::invocable<Handlers, UnlistedKind> || ...), "a handler accepts kinds that it does not list");
  const Overloaded handle{handlers...};
  // With over 11 alternatives, std::visit() calls through a table, which prevents inlining and slows a transfer by
  // half.
  if (const auto* transfer = std::get_if<Transfer>(&operation)) [[likely]]
    return handle(*transfer);
  return std::visit([&](const auto& kind) { return handle(unbox_value(kind)); }, operation);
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

/// Returns the key and the currency of the account that `operation` opens, if it has such a kind.
inline std::optional<OpenAccount> find_opening(const Operation& operation) {
  if (const auto* opening = find_kind<OpenAccount>(operation)) return *opening;
  const auto* opening = find_kind<OpenRecoverableAccount>(operation);
  return opening != nullptr ? std::optional(OpenAccount{opening->owner_key, opening->currency}) : std::nullopt;
}

/// Returns null unless `operation` names a recovery account.
inline const RecoveryPolicy* find_recovery_policy(const Operation& operation) {
  if (const auto* opening = find_kind<OpenRecoverableAccount>(operation)) return &opening->policy;
  const auto* change = find_kind<SetRecovery>(operation);
  return change != nullptr && change->policy ? &*change->policy : nullptr;
}

/// Refers to the terms inside an operation.
struct ResolvedReservation {
  const Reservation& reservation;
  Resolution resolution;
};

/// Returns nothing unless `operation` has a ResolutionKind.
inline std::optional<ResolvedReservation> find_resolution(const Operation& operation) {
  if (const auto* kind = find_kind<CaptureReservation>(operation)) return {{kind->reservation, Resolution::captured}};
  if (const auto* kind = find_kind<VoidReservation>(operation)) return {{kind->reservation, Resolution::voided}};
  if (const auto* kind = find_kind<ExpireReservation>(operation)) return {{kind->reservation, Resolution::expired}};
  return std::nullopt;
}

inline std::span<const Cosignature> get_cosignatures(const Operation& operation) {
  return visit_operation(
      operation,
      [](const OneOf<AtomicTransfer, Issue, Redeem, CaptureReservation> auto& kind) {
        return std::span(kind.cosignatures);
      },
      [](const OneOf<Transfer, OpenAccount, RotateKey, CancelNonces, ChangeMembership, SaltAccounts, SetFrozen,
                     ChangeRegistry, StartGeneration, Reserve, VoidReservation, ExpireReservation> auto&) {
        return std::span<const Cosignature>();
      },
      [](const IdMaintenance auto&) { return std::span<const Cosignature>(); },
      [](const ControlKind auto&) { return std::span<const Cosignature>(); });
}

/// Returns `operation` with `cosignatures` in place of its own. A kind that has none is returned unchanged.
Operation replace_cosignatures(const Operation& operation, std::span<const Cosignature> cosignatures);

/// Ignores the cosignatures, which differ when the parties sign again, and the order of legs. It also ignores
/// currencies if either operation has none, as in format 1.
bool is_same_operation(const Operation& left, const Operation& right);

/// Returns true for the large kinds that need governance signatures. A block has at most one.
inline bool is_governance_change(const Operation& operation) {
  return visit_operation(
      operation, [](const OneOf<ChangeMembership, ChangeRegistry, StartGeneration> auto&) { return true; },
      [](const IdMaintenance auto&) { return false; }, [](const ReservationKind auto&) { return false; },
      [](const ControlKind auto&) { return false; },
      [](const OneOf<Transfer, OpenAccount, RotateKey, CancelNonces, SaltAccounts, AtomicTransfer, Issue, Redeem,
                     SetFrozen> auto&) { return false; });
}

/// Returns the number of plain transfers that `operation` counts as in size limits and in the cost of proving: its
/// legs, imported ids, assigned keys or signatures, whichever are more. Except for a governance change, each unit
/// encodes to at most 256 bytes.
inline uint32_t get_weight(const Operation& operation) {
  size_t element_count = 0;
  if (const auto* transfer = find_kind<AtomicTransfer>(operation)) element_count = transfer->legs.size();
  if (const auto* import = find_kind<ImportIds>(operation)) element_count = import->ids.size();
  if (const auto* capture = find_kind<CaptureReservation>(operation)) element_count = 1 + capture->legs.size();
  if (const auto* change = find_kind<SetSigners>(operation)) element_count = 1 + change->policy.keys.size();
  return static_cast<uint32_t>(std::max(element_count, 1 + get_cosignatures(operation).size()));
}

}  // namespace proofledger
