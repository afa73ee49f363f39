#pragma once

// An import cannot derive the id of an old payment whose key it was not given. It records ids that follow from the
// transaction instead, and a payer derives the same ids from a key and its request. See docs/use/import.md.

#include "ledger/transaction.hpp"

namespace proofledger {

/// Versions 0.2.0 and 0.2.1 of the SDK signed a hash of the key as the expiry height modulo 2^16.
using KeyTag = uint16_t;

/// Returns the reference that the SDK signs for a payment which has `key` and no reference of its caller.
ClientReference derive_key_reference(std::string_view key);
KeyTag derive_key_tag(std::string_view key);

/// Returns the id that is used if and only if the wallet has any of the following ids.
PaymentId get_unmatched_marker_id();
/// Identifies the transactions with `reference`, which the SDK derived from the key unless its caller gave one.
PaymentId derive_reference_id(const ClientReference& reference);
/// Identifies the transactions with `tag` and `operation`, whatever their currencies, cosignatures and order of legs.
PaymentId derive_tagged_id(const Operation& operation, KeyTag tag);
/// Identifies the applied transactions with `tag`, for a status or cancellation, which has no operation.
PaymentId derive_tag_id(KeyTag tag);

/// Returns true for the results of these four functions. No key has such an id.
bool is_unmatched_id(const PaymentId& id);

}  // namespace proofledger
