#pragma once

// What several kinds of transaction have in common.

#include "ledger/payment_id.hpp"
#include "ledger/registry.hpp"

namespace proofledger {

/// Minor units of a currency.
using Amount = uint64_t;
inline constexpr Amount amount_max = (Amount{1} << 63) - 1;
using ClientReference = FixedBytes<16, struct ClientReferenceTag>;

/// The consent of an account other than the transaction's sender. It covers the sender and its nonce or attempt, so it
/// is used at most once.
struct Cosignature {
  AccountId account_id = 0;
  PublicKey public_key;
  Signature signature;
  /// An attempt of the cosigner's own id. Only in format 2.
  std::optional<PaymentAttempt> payment;

  void encode_to(Writer& writer) const;
  void decode_from(Reader& reader);
  bool operator==(const Cosignature&) const = default;
};

struct Leg {
  AccountId sender = 0;
  AccountId recipient = 0;
  Amount amount = 0;
  CurrencyCode currency{};

  bool operator==(const Leg&) const = default;
};
inline constexpr size_t leg_count_max = 16;

/// Lets one handler take several kinds, but only those that it lists.
template <typename Kind, typename... Kinds>
concept OneOf = (std::same_as<Kind, Kinds> || ...);

}  // namespace proofledger
