#pragma once

// Upper bounds on the encoded parts of a snapshot of any valid state.

#include "ledger/account_controls.hpp"
#include "ledger/nonce_tree.hpp"
#include "ledger/reservation_set.hpp"

namespace proofledger {

/// The transaction that fills a tree adds up to 4 leaves. Later ones can only extend the used prefix, which has at most
/// one leaf for each level.
inline constexpr size_t stored_leaf_count_max = nonce_leaf_count_max + 4 + 64;
/// Each leaf takes at most a page node and a branch node. Both have a label of 10 bytes and a flag.
inline constexpr size_t encoded_leaf_size_max = (size_t{2} * 11) + ((size_t{1} << nonce_page_level) / 8);
/// The fields of an account other than its used nonces and its open reservations.
inline constexpr size_t account_fields_size_max = 256 + (signer_count_max * sizeof(PublicKey));
inline constexpr size_t account_size_max = account_fields_size_max + (stored_leaf_count_max * encoded_leaf_size_max) +
                                           (open_reservation_count_max * encoded_reservation_size);
static_assert(account_fields_size_max + (nonce_range_count_max * sizeof(NonceRange)) <= account_size_max);

/// Small enough that a record stays in the CPU cache between encoding, framing and writing.
inline constexpr size_t snapshot_record_size_target = size_t{256} << 10;
/// A record ends with the account that reaches the target.
inline constexpr size_t snapshot_record_size_max = snapshot_record_size_target + account_size_max;

}  // namespace proofledger
