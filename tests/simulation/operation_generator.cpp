#include "simulation/operation_generator.hpp"

#include "support/test_ledger.hpp"

namespace proofledger {
namespace {

constexpr CurrencyCode added_currency{'P', 'H', 'P'};

RegistryDelta draw_registry_delta(const ReferenceModel& model, SeededRandom& random) {
  if (model.get_registry().roles.empty()) {
    return {.currencies = {{added_currency, 2}},
            .grants = {
                {Role::issuer, 0, added_currency}, {Role::issuer, 0, test_currency}, {Role::compliance_authority, 0}}};
  }
  // The validity depends on whether an unfinalized block has opened the account.
  if (random.draw_chance(30)) return {.revocations = {{Role::registrar, model.get_account_count()}}};
  RoleAssignment assignment{static_cast<Role>(random.draw_index(3)), static_cast<AccountId>(random.draw_between(1, 2))};
  if (assignment.role == Role::issuer) assignment.currency = test_currency;
  if (model.has_role(assignment) != random.draw_chance(10)) return {.revocations = {assignment}};
  return {.grants = {assignment}};
}

}  // namespace

Operation draw_currency_operation(AccountId sender, uint32_t genesis_account_count, SeededRandom& random) {
  const auto draw_opened_id = [&] { return static_cast<AccountId>(genesis_account_count + random.draw_index(5)); };
  const auto draw_account_id = [&](unsigned opened_percent) {
    if (random.draw_chance(opened_percent)) return draw_opened_id();
    return static_cast<AccountId>(random.draw_index(random.draw_chance(30) ? 3 : genesis_account_count));
  };
  const auto draw_amount = [&] { return random.draw_chance(4) ? amount_max : random.draw_between(1, 1000); };
  switch (random.draw_index(10)) {
    case 0:
      return OpenAccount{make_test_wallet_key(draw_opened_id()).get_public_key(), added_currency};
    case 1:
    case 2:
      return Issue{draw_account_id(50), draw_amount()};
    case 3:
      return Redeem{draw_account_id(30), draw_amount()};
    case 4:
    case 5:
      // Account 0 sends most transfers, which must not all fail.
      return SetFrozen{random.draw_chance(20) ? draw_opened_id() : static_cast<AccountId>(random.draw_between(1, 2)),
                       random.draw_chance(25)};
    default:
      break;
  }
  std::vector<Leg> legs(random.draw_chance(10) ? leg_count_max : random.draw_between(1, 4));
  for (Leg& leg : legs) leg = {random.draw_chance(30) ? sender : draw_account_id(2), draw_account_id(2), draw_amount()};
  if (random.draw_chance(15)) legs.back() = {draw_opened_id(), draw_opened_id(), 1};
  return AtomicTransfer{std::move(legs)};
}

ChangeRegistry draw_registry_change(const EpochPlan& plan, const ReferenceModel& model, SeededRandom& random) {
  ChangeRegistry change{draw_registry_delta(model, random)};
  change.delta.epoch = plan.get_last_epoch();
  change.delta.sequence = model.get_registry().sequence;
  if (random.draw_chance(20)) change.delta.sequence += random.draw_index(3) - 1;
  change.signatures = plan.sign_claim(hash_governance_claim(plan.get_last_chain().chain_id, change.delta));
  return change;
}

}  // namespace proofledger
