#include "ledger/operation.hpp"

namespace proofledger {
namespace {

Status check_count(std::string_view name, size_t count, size_t count_max) {
  if (count <= count_max) return {};
  return make_error("operation_too_large", "{} has {} entries, expected at most {}", name, count, count_max);
}

}  // namespace

void ChangeMembership::decode_from(Reader& reader) {
  const size_t initial_size = reader.get_remaining_size();
  reader.read(change);
  if (initial_size - reader.get_remaining_size() > membership_change_size_max) {
    reader.fail("membership change exceeds its size limit");
  }
}

Status check_size_limits(const AtomicTransfer& transfer) {
  PROOFLEDGER_RETURN_IF_ERROR(check_count("legs", transfer.legs.size(), leg_count_max));
  return check_count("cosignatures", transfer.cosignatures.size(), leg_count_max);
}

Status check_size_limits(const Redeem& redemption) {
  return check_count("cosignatures", redemption.cosignatures.size(), 1);
}

Status check_size_limits(const ChangeRegistry& change) {
  const RegistryDelta& delta = change.delta;
  PROOFLEDGER_RETURN_IF_ERROR(check_count("delta.currencies", delta.currencies.size(), registry_delta_entry_count_max));
  PROOFLEDGER_RETURN_IF_ERROR(check_count("delta.grants", delta.grants.size(), registry_delta_entry_count_max));
  PROOFLEDGER_RETURN_IF_ERROR(
      check_count("delta.revocations", delta.revocations.size(), registry_delta_entry_count_max));
  return check_count("signatures", change.signatures.size(), governance_key_count_max);
}

Operation replace_cosignatures(const Operation& operation, std::span<const Cosignature> cosignatures) {
  return visit_operation(
      operation,
      [&](OneOf<AtomicTransfer, Redeem> auto kind) -> Operation {
        kind.cosignatures.assign(cosignatures.begin(), cosignatures.end());
        return kind;
      },
      [&](const OneOf<Transfer, OpenAccount, RotateKey, CancelNonces, ChangeMembership, SaltAccounts, Issue, SetFrozen,
                      ChangeRegistry> auto&) { return operation; });
}

bool is_same_operation(const Operation& left, const Operation& right) {
  return left == right || replace_cosignatures(left, {}) == replace_cosignatures(right, {});
}

}  // namespace proofledger
