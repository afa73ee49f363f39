#include "ledger/operation.hpp"

namespace proofledger {
namespace {

Status check_count(std::string_view name, size_t count, size_t count_max) {
  if (count <= count_max) return {};
  return make_error("operation_too_large", "{} has {} entries, expected at most {}", name, count, count_max);
}

Operation remove_currencies(const Operation& operation) {
  return visit_operation(
      operation,
      [](OneOf<Transfer, Issue, Redeem> auto kind) -> Operation {
        kind.currency = {};
        return kind;
      },
      [](AtomicTransfer transfer) -> Operation {
        for (Leg& leg : transfer.legs) leg.currency = {};
        return transfer;
      },
      [&](const OneOf<OpenAccount, RotateKey, CancelNonces, ChangeMembership, SaltAccounts, SetFrozen, ChangeRegistry,
                      StartGeneration> auto&) { return operation; },
      [&](const IdMaintenance auto&) { return operation; }, [&](const ReservationKind auto&) { return operation; },
      [&](const ControlKind auto&) { return operation; });
}

/// Returns `operation` without cosignatures, and with its legs in ascending order.
Operation normalize_operation(const Operation& operation) {
  const auto sort_legs = [](auto kind) -> Operation {
    kind.cosignatures.clear();
    std::ranges::sort(kind.legs, {},
                      [](const Leg& leg) { return std::tuple(leg.sender, leg.recipient, leg.amount, leg.currency); });
    return kind;
  };
  if (const auto* transfer = find_kind<AtomicTransfer>(operation)) return sort_legs(*transfer);
  if (const auto* capture = find_kind<CaptureReservation>(operation)) return sort_legs(*capture);
  return replace_cosignatures(operation, {});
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

Status check_size_limits(const CaptureReservation& capture) {
  PROOFLEDGER_RETURN_IF_ERROR(check_count("legs", capture.legs.size(), capture_leg_count_max));
  return check_count("cosignatures", capture.cosignatures.size(), leg_count_max);
}

Status check_size_limits(const Issue& issuance) {
  return check_count("cosignatures", issuance.cosignatures.size(), leg_count_max);
}

Status check_size_limits(const Redeem& redemption) {
  return check_count("cosignatures", redemption.cosignatures.size(), leg_count_max);
}

Status check_size_limits(const SetSigners& change) {
  return check_count("policy.keys", change.policy.keys.size(), signer_count_max);
}

Status check_size_limits(const ImportIds& import) {
  return check_count("ids", import.ids.size(), imported_id_count_max);
}

Status check_size_limits(const StartGeneration& generation) {
  PROOFLEDGER_RETURN_IF_ERROR(
      check_count("start.holder_process_ids", generation.start.holder_process_ids.size(), producer_count_max));
  return check_count("signatures", generation.signatures.size(), governance_key_count_max);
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
      [&](OneOf<AtomicTransfer, Issue, Redeem, CaptureReservation> auto kind) -> Operation {
        kind.cosignatures.assign(cosignatures.begin(), cosignatures.end());
        return kind;
      },
      [&](const OneOf<Transfer, OpenAccount, RotateKey, CancelNonces, ChangeMembership, SaltAccounts, SetFrozen,
                      ChangeRegistry, StartGeneration, Reserve, VoidReservation, ExpireReservation> auto&) {
        return operation;
      },
      [&](const IdMaintenance auto&) { return operation; }, [&](const ControlKind auto&) { return operation; });
}

bool is_same_operation(const Operation& left, const Operation& right) {
  if (left == right) return true;
  const Operation plain_left = remove_currencies(left);
  const Operation plain_right = remove_currencies(right);
  if (plain_left == left || plain_right == right) {
    return normalize_operation(plain_left) == normalize_operation(plain_right);
  }
  return normalize_operation(left) == normalize_operation(right);
}

}  // namespace proofledger
