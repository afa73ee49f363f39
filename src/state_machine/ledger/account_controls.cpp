#include "ledger/account_controls.hpp"

namespace proofledger {
namespace {

uint64_t get_period_start(const SignerPolicy& policy, uint64_t timestamp_ms) {
  return policy.hot_key_period_ms == 0 ? 0 : timestamp_ms - (timestamp_ms % policy.hot_key_period_ms);
}

}  // namespace

SignerState SignerState::advance_period(uint64_t timestamp_ms) const {
  const uint64_t start_ms = get_period_start(policy, timestamp_ms);
  return start_ms > period_start_ms ? SignerState{policy, start_ms} : *this;
}

Amount SignerState::get_remaining_limit(uint64_t timestamp_ms) const {
  return policy.hot_key_limit - advance_period(timestamp_ms).spent_amount;
}

bool is_valid_policy(const RecoveryPolicy& policy) {
  return policy.delay_ms != 0 && policy.delay_ms <= control_duration_ms_max && policy.delay_block_count != 0;
}

bool is_valid_policy(const SignerPolicy& policy) {
  return policy.threshold != 0 && policy.threshold <= policy.keys.size() && policy.keys.size() <= signer_count_max &&
         std::ranges::adjacent_find(policy.keys, std::greater_equal()) == policy.keys.end() &&
         policy.hot_key_limit <= amount_max && policy.hot_key_period_ms <= control_duration_ms_max &&
         (policy.hot_key_limit == 0) == (policy.hot_key_period_ms == 0);
}

Status validate_controls(const AccountControls& controls) {
  const auto& [signers, recovery] = controls;
  if (!signers && !recovery) return make_error("account_invalid", "controls has neither signers nor recovery");
  if (signers && (!is_valid_policy(signers->policy) || signers->spent_amount > signers->policy.hot_key_limit)) {
    return make_error("account_invalid", "controls.signers has an invalid policy, or a spent_amount above its limit");
  }
  if (recovery && !is_valid_policy(recovery->policy)) {
    return make_error("account_invalid", "controls.recovery has an invalid policy");
  }
  return {};
}

}  // namespace proofledger
