#include "client/operation_reference.hpp"

#include <algorithm>

#include "net/host.hpp"

namespace proofledger {
namespace {

// Final transactions have this value, so a retry by a later version depends on it.
constexpr std::array<uint8_t, 6> generated_reference_prefix{0xFF, 0x70, 0x6C, 0x72, 0x65, 0x66};

}  // namespace

std::optional<ClientReference> find_reference(const Operation& operation) {
  return visit_operation(
      operation,
      [](const OneOf<Transfer, AtomicTransfer, Issue, Redeem, SetFrozen, Reserve> auto& kind) {
        return std::optional(kind.reference);
      },
      [](const OneOf<OpenAccount, RotateKey, CancelNonces, ChangeMembership, SaltAccounts, ChangeRegistry,
                     StartGeneration> auto&) { return std::optional<ClientReference>(); },
      [](const IdMaintenance auto&) { return std::optional<ClientReference>(); },
      [](const ResolutionKind auto&) { return std::optional<ClientReference>(); },
      [](const ControlKind auto&) { return std::optional<ClientReference>(); });
}

Operation replace_reference(const Operation& operation, const ClientReference& reference) {
  return visit_operation(
      operation,
      [&](OneOf<Transfer, AtomicTransfer, Issue, Redeem, SetFrozen, Reserve> auto kind) -> Operation {
        kind.reference = reference;
        return kind;
      },
      [&](const OneOf<OpenAccount, RotateKey, CancelNonces, ChangeMembership, SaltAccounts, ChangeRegistry,
                      StartGeneration> auto&) { return operation; },
      [&](const IdMaintenance auto&) { return operation; }, [&](const ResolutionKind auto&) { return operation; },
      [&](const ControlKind auto&) { return operation; });
}

ClientReference generate_reference() {
  ClientReference reference;
  get_native_random_source().fill_bytes(reference.bytes);
  std::ranges::copy(generated_reference_prefix, reference.bytes.begin());
  return reference;
}

bool has_generated_reference(const Operation& operation) {
  const ClientReference reference = find_reference(operation).value_or(ClientReference());
  return std::equal(generated_reference_prefix.begin(), generated_reference_prefix.end(), reference.bytes.begin());
}

bool has_caller_reference(const Operation& operation) {
  return find_reference(operation).value_or(ClientReference()) != ClientReference() &&
         !has_generated_reference(operation);
}

bool is_repeatable_kind(const Operation& operation) {
  return find_reference(operation) || find_opening(operation);
}

}  // namespace proofledger
