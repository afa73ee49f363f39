#include "queries/status_pages.hpp"

namespace proofledger {
namespace {

std::vector<AccountSlot> list_first_attempt_slots(AccountId account_id, std::span<const PaymentId> ids) {
  std::vector<AccountSlot> slots;
  for (const PaymentId& id : ids) slots.push_back({account_id, derive_id_slot({id})});
  return slots;
}

/// `slots` are those of the first attempts of `ids`. Throws IdPageError.
std::vector<PaymentId> list_failed_ids(const IdStore& store, std::span<const PaymentId> ids,
                                       std::span<const AccountSlot> slots) {
  const std::vector<AttemptStates> states = store.read_states(slots);
  std::vector<PaymentId> failed_ids;
  for (size_t index = 0; index < ids.size(); ++index) {
    if (states[index].get_state(get_state_index(ids[index])) == AttemptState::failed) failed_ids.push_back(ids[index]);
  }
  return failed_ids;
}

}  // namespace

bool are_status_pages_cached(const IdStore& store, AccountId account_id, std::span<const PaymentId> ids) try {
  if (!store.has_pages()) return true;
  const std::vector<AccountSlot> slots = list_first_attempt_slots(account_id, ids);
  return store.are_pages_cached(slots) && list_failed_ids(store, ids, slots).empty();
} catch (const IdPageError&) {
  return false;
}

void prefetch_status_pages(const IdStore& store, AccountId account_id, std::span<const PaymentId> ids) try {
  for (const PaymentId& id : list_failed_ids(store, ids, list_first_attempt_slots(account_id, ids))) {
    find_id_status(id, [&](const PaymentAttempt& payment) {
      const AccountSlot slot{account_id, derive_id_slot(payment)};
      return store.read_states({&slot, 1}).front().get_state(get_state_index(id));
    });
  }
} catch (const IdPageError&) {
  return;
}

}  // namespace proofledger
