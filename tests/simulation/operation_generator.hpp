#pragma once

// Random operations of the kinds that have cosigners or depend on the registry.

#include "simulation/epoch_plan.hpp"
#include "simulator/seeded_random.hpp"
#include "support/reference_model.hpp"

namespace proofledger {

/// Returns an atomic transfer, issuance, redemption, freeze or opening that no state skips.
Operation draw_currency_operation(AccountId sender, uint32_t genesis_account_count, SeededRandom& random);

/// Returns a change for the state of `model`, signed for the last planned epoch. Some are stale, early or invalid.
ChangeRegistry draw_registry_change(const EpochPlan& plan, const ReferenceModel& model, SeededRandom& random);

}  // namespace proofledger
