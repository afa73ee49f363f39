// The transactions of key recovery and signers, and the approvals, of a RandomLedger.

#include "ledger/random_ledger.hpp"
#include "ledger/transition.hpp"

namespace proofledger {

uint64_t RandomLedger::draw_clock_jump(const ReferenceModel& model) {
  bool has_request = false;
  for (AccountId account_id = 0; draws_controls_ && account_id < model.get_account_count(); ++account_id) {
    const Account account = model.get_account(account_id);
    const RecoveryState* recovery = find_recovery(account.controls);
    has_request |= recovery != nullptr && recovery->request.has_value();
  }
  if (!has_request || !draw_chance(25)) return 0;
  return get_recovery_margin_ms(compute_lag_max_ms(get_chain().genesis.proof_profile)) - draw_integer<uint64_t>(0, 3);
}

RecoveryPolicy RandomLedger::draw_recovery_policy(const ReferenceModel& model) {
  RecoveryPolicy policy{draw_account_id(model.get_account_count()), draw_integer<uint64_t>(1, 3),
                        draw_integer<uint32_t>(1, 3)};
  if (draw_chance(3)) policy.delay_block_count = 0;
  if (draw_chance(6)) policy.delay_ms = draw_chance(30) ? 0 : control_duration_ms_max + draw_integer<uint64_t>(0, 1);
  return policy;
}

SignerPolicy RandomLedger::draw_signer_policy() {
  SignerPolicy policy;
  for (const SigningKey& key : keys_) {
    if (draw_chance(65)) policy.keys.push_back(key.get_public_key());
  }
  if (draw_chance(95)) std::ranges::sort(policy.keys);
  if (!policy.keys.empty() && draw_chance(3)) policy.keys.push_back(policy.keys.back());
  const auto key_count = static_cast<uint32_t>(policy.keys.size());
  policy.threshold = draw_chance(20) ? draw_integer<uint32_t>(0, key_count + 1) : std::min(key_count, 2U);
  if (draw_chance(key_count == 0 ? 10 : 80)) {
    policy.hot_key_limit = draw_chance(8) ? amount_max + draw_integer<Amount>(0, 1) : draw_integer<Amount>(0, 50);
    policy.hot_key_period_ms =
        draw_chance(8) ? control_duration_ms_max + draw_integer<uint64_t>(0, 1) : draw_integer<uint64_t>(0, 8);
  }
  return policy;
}

void RandomLedger::draw_control_kind(const ReferenceModel& model, Transaction& transaction) {
  const AccountId account_id = transaction.sender;
  const Account account = account_id < model.get_account_count() ? model.get_account(account_id) : Account();
  const RecoveryState* recovery = find_recovery(account.controls);
  if (draw_chance(recovery != nullptr ? 25 : 90)) {
    if (draw_chance(45)) {
      transaction.operation = SetSigners{draw_signer_policy(), draw_public_key()};
    } else if (draw_chance(25)) {
      transaction.operation = OpenRecoverableAccount{draw_public_key(), draw_currency(), draw_recovery_policy(model)};
    } else {
      transaction.operation = draw_chance(90) ? SetRecovery{draw_recovery_policy(model)} : SetRecovery();
    }
    return;
  }
  const RecoveryRequest* request = recovery != nullptr && recovery->request ? &*recovery->request : nullptr;
  const bool is_cancellation = draw_chance(15);
  if (is_cancellation) {
    transaction.operation = CancelRecovery{account_id};
  } else if (draw_chance(request != nullptr ? 15 : 85)) {
    transaction.operation = RequestRecovery{account_id, draw_public_key()};
  } else {
    transaction.operation =
        CompleteRecovery{account_id, request != nullptr && draw_chance(85) ? request->new_key : draw_public_key()};
  }
  if (is_cancellation && draw_chance(50)) return;
  transaction.sender = recovery != nullptr && draw_chance(90) ? recovery->policy.recovery_account
                                                              : draw_account_id(model.get_account_count());
  transaction.payment.reset();
  transaction.nonce =
      transaction.sender < model.get_account_count() ? model.get_account(transaction.sender).next_nonce : 0;
}

void RandomLedger::draw_approvals(const ReferenceModel& model, Transaction& transaction) {
  std::set<AccountId> account_ids{transaction.sender};
  for (const Cosignature& cosignature : get_cosignatures(transaction.operation))
    account_ids.insert(cosignature.account_id);
  std::erase_if(account_ids, [&](AccountId account_id) {
    return account_id >= model.get_account_count() || find_signers(model.get_account(account_id).controls) == nullptr ||
           draw_chance(45);
  });
  if (draw_chance(3)) account_ids.insert(draw_account_id(model.get_account_count()));
  for (const AccountId account_id : account_ids) {
    for (const SigningKey& key : keys_) {
      if (draw_chance(25) || get_approvals(transaction).size() + 1 == approval_count_max) continue;
      Transaction terms = transaction;
      if (draw_chance(5)) terms.expiry_time_ms = get_executed_height() + draw_integer<uint64_t>(0, 3);
      add_approval(transaction, make_approval(terms, get_chain().chain_id, account_id, key));
    }
  }
  for (uint32_t index = 0; index < 3 && model.get_registry().are_payments_suspended(); ++index) {
    if (draw_chance(40) || get_approvals(transaction).size() + 1 == approval_count_max) continue;
    add_approval(transaction,
                 make_approval(transaction, get_chain().chain_id, transaction.sender, make_test_governance_key(index)));
  }
  std::vector approvals(get_approvals(transaction).begin(), get_approvals(transaction).end());
  if (draw_chance(2)) std::ranges::reverse(approvals);
  if (!approvals.empty() && draw_chance(2)) approvals.push_back(approvals.back());
  set_approvals(transaction, std::move(approvals));
}

}  // namespace proofledger
