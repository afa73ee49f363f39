#pragma once

// The pages that find_id_status() reads. Each attempt of an id has a slot of its own, so a failed id needs several.

#include "ids/id_store.hpp"
#include "ledger/attempt.hpp"

namespace proofledger {

/// Returns true if the first attempts of `ids` are cached, and none has failed.
bool are_status_pages_cached(const IdStore& store, AccountId account_id, std::span<const PaymentId> ids);

/// Loads the pages of all attempts that decide the statuses of `ids`. Blocking. It stops at a failed read, after which
/// `store.has_failed()` holds.
void prefetch_status_pages(const IdStore& store, AccountId account_id, std::span<const PaymentId> ids);

}  // namespace proofledger
