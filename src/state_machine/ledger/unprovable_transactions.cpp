#include "ledger/unprovable_transactions.hpp"

#include <algorithm>

#include "crypto/ed25519.hpp"

namespace proofledger {

bool assigns_unusable_key(const Operation& operation) {
  return visit_operation(
      operation,
      [](const OneOf<OpenAccount, OpenRecoverableAccount> auto& opening) {
        return !is_valid_public_key(opening.owner_key);
      },
      [](const OneOf<RotateKey, RequestRecovery, CompleteRecovery> auto& kind) {
        return !is_valid_public_key(kind.new_key);
      },
      [](const SetSigners& change) {
        return !is_valid_public_key(change.new_key) || !std::ranges::all_of(change.policy.keys, is_valid_public_key);
      },
      [](const OneOf<Transfer, CancelNonces, ChangeMembership, SaltAccounts, AtomicTransfer, Issue, Redeem, SetFrozen,
                     ChangeRegistry, StartGeneration, SetRecovery, CancelRecovery> auto&) { return false; },
      [](const IdMaintenance auto&) { return false; }, [](const ReservationKind auto&) { return false; });
}

std::vector<uint32_t> find_unprovable_transactions(std::span<const Transaction> transactions, const Hash& chain_id) {
  std::vector<uint32_t> indexes = find_invalid_signatures(transactions, chain_id);
  for (uint32_t index = 0; index < transactions.size(); ++index) {
    if (assigns_unusable_key(transactions[index].operation)) indexes.push_back(index);
  }
  std::ranges::sort(indexes);
  indexes.erase(std::ranges::unique(indexes).begin(), indexes.end());
  return indexes;
}

}  // namespace proofledger
