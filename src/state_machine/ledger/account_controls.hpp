#pragma once

// Who may act for an account besides its key: its signers and its recovery account. It has their state, and the kinds
// of transaction that change it. docs/internals/ledger.md has the rules.

#include "base/heap_optional.hpp"
#include "ledger/operation_fields.hpp"

namespace proofledger {

/// Bounds a recovery's delay and a hot key's period.
inline constexpr uint64_t control_duration_ms_max = uint64_t{366} * 24 * 60 * 60 * 1000;
inline constexpr size_t signer_count_max = 16;

struct RecoveryPolicy {
  AccountId recovery_account = 0;
  /// Both delays count from the block of a request. A clock that jumps shortens only the first.
  uint64_t delay_ms = 0;
  uint32_t delay_block_count = 0;

  bool operator==(const RecoveryPolicy&) const = default;
};

struct RecoveryRequest {
  PublicKey new_key;
  /// A later generation voids the request, because its cancellation may be among the lost blocks.
  uint64_t generation = 0;
  /// The lowest block timestamp and height that may complete the request.
  uint64_t due_time_ms = 0;
  Height due_height = 0;

  bool operator==(const RecoveryRequest&) const = default;
};

struct RecoveryState {
  RecoveryPolicy policy;
  std::optional<RecoveryRequest> request;

  bool operator==(const RecoveryState&) const = default;
};

/// With signers, the account's own key is its *hot key*.
struct SignerPolicy {
  /// Strictly ascending.
  std::vector<PublicKey> keys;
  uint32_t threshold = 0;
  /// What the hot key may pay in each period. If both are 0, it has no authority.
  Amount hot_key_limit = 0;
  uint64_t hot_key_period_ms = 0;

  bool operator==(const SignerPolicy&) const = default;
};

struct SignerState {
  SignerPolicy policy;
  /// The latest period in which the hot key has paid, and the total of those payments.
  uint64_t period_start_ms = 0;
  Amount spent_amount = 0;

  /// Returns the state in the period of `timestamp_ms`, or this one if that period is not later.
  SignerState advance_period(uint64_t timestamp_ms) const;
  /// Returns what the hot key may still pay in a block with `timestamp_ms`.
  Amount get_remaining_limit(uint64_t timestamp_ms) const;
  bool operator==(const SignerState&) const = default;
};

struct AccountControls {
  std::optional<SignerState> signers;
  std::optional<RecoveryState> recovery;

  bool operator==(const AccountControls&) const = default;
};
/// Has a value exactly if the account has signers or a recovery account.
using OptionalControls = HeapOptional<AccountControls>;

inline const SignerState* find_signers(const OptionalControls& controls) {
  return controls && controls->signers ? &*controls->signers : nullptr;
}
inline const RecoveryState* find_recovery(const OptionalControls& controls) {
  return controls && controls->recovery ? &*controls->recovery : nullptr;
}

bool is_valid_policy(const RecoveryPolicy& policy);
/// An account without signers has no valid policy.
bool is_valid_policy(const SignerPolicy& policy);
/// Checks the controls of a witness, snapshot or proof.
Status validate_controls(const AccountControls& controls);

/// Sets or, without a policy, removes the sender's recovery account. Either removes a request.
struct SetRecovery {
  std::optional<RecoveryPolicy> policy;

  bool operator==(const SetRecovery&) const = default;
};

/// Starts the delay of `account_id`, and replaces an earlier request. The sender is its recovery account.
struct RequestRecovery {
  AccountId account_id = 0;
  PublicKey new_key;

  bool operator==(const RequestRecovery&) const = default;
};

/// Removes the request of `account_id`. The sender is that account or its recovery account.
struct CancelRecovery {
  AccountId account_id = 0;

  bool operator==(const CancelRecovery&) const = default;
};

/// Gives `account_id` the requested key, and removes its request and its signers. The sender is its recovery account.
struct CompleteRecovery {
  AccountId account_id = 0;
  PublicKey new_key;

  bool operator==(const CompleteRecovery&) const = default;
};

/// Replaces the sender's signers and its key. A default `policy` removes the signers, and gives `new_key` all
/// authority.
struct SetSigners {
  SignerPolicy policy;
  PublicKey new_key;

  bool operator==(const SetSigners&) const = default;
};

/// An OpenAccount whose account has a recovery account from the start.
struct OpenRecoverableAccount {
  PublicKey owner_key;
  CurrencyCode currency{};
  RecoveryPolicy policy;

  bool operator==(const OpenRecoverableAccount&) const = default;
};

// Decoders apply these limits.
Status check_size_limits(const SetSigners& change);
inline Status check_size_limits(const OpenRecoverableAccount& /*opening*/) {
  return {};
}

/// The kinds that name the account whose recovery they concern.
template <typename Kind>
concept RecoveryStep = OneOf<Kind, RequestRecovery, CancelRecovery, CompleteRecovery>;
template <typename Kind>
concept ControlKind = RecoveryStep<Kind> || OneOf<Kind, SetRecovery, SetSigners, OpenRecoverableAccount>;

/// The consent of a signer of the sender or of a cosigner. It covers no key and no other signature, so each signer can
/// give it without knowing the others, or who submits the transaction.
struct Approval {
  AccountId account_id = 0;
  /// The latest expiry_time_ms that the transaction may have, or 0 for any.
  uint64_t expiry_time_ms = 0;
  PublicKey public_key;
  Signature signature;

  bool operator==(const Approval&) const = default;
};
inline constexpr size_t approval_count_max = 32;

}  // namespace proofledger
