// The copies of a final block that remain if the tolerated number of its signers lie. They are no part of
// validate_membership(), so every stored genesis and hand-over stays valid. See journal/decisions/ordering/custody.md.
#pragma once

#include "chain/membership.hpp"

namespace proofledger {

uint32_t count_holders(const Membership& membership);
/// Returns how many holders must claim a block for three copies to remain if the tolerated number of them lie.
uint32_t count_required_signers(const Membership& membership);

/// Fails with "custody_too_weak" unless `membership` guarantees three copies.
Status check_copy_guarantee(const Membership& membership);
/// The same for `next`, unless `current` is below three copies too, as a development cluster is. The guarantee then
/// must not fall.
Status check_copy_guarantee(const Membership& current, const Membership& next);
/// Returns the signer count of `next`, raised as far as its additional holders require and `current` can satisfy.
uint32_t select_signer_count(const Membership& current, const Membership& next);

}  // namespace proofledger
