#pragma once

#include <random>

#include "support/reference_model.hpp"
#include "support/test_ledger.hpp"

namespace proofledger {

/// A ledger with random accounts and random signed transactions of every kind, valid or not, beside the reference
/// model of every height.
class RandomLedger {
 public:
  /// Only with `draws_controls`, accounts get signers and recovery accounts, which make many transactions invalid.
  RandomLedger(uint64_t seed, uint32_t account_count, bool draws_controls = false);

  /// Returns a value from `minimum` to `maximum` inclusive.
  template <typename Integer>
  Integer draw_integer(Integer minimum, std::type_identity_t<Integer> maximum) {
    return std::uniform_int_distribution<Integer>(minimum, maximum)(random_);
  }
  /// Prefers the first and last accounts, so that transactions interact. Some ids do not exist.
  AccountId draw_account_id(uint32_t account_count);

  /// Returns one of about 100 ids, which share 24 slots in each attempt. A few are reserved.
  PaymentId draw_id();

  /// Executes a random block. Fails the property if a result differs from the model's.
  ExecutedBlockPtr append_random_block();
  /// Executes a block that starts a generation with a suspension of payments.
  void suspend_payments();
  void roll_back(Height height);

  const ChainContext& get_chain() const { return chain_.get_context(); }
  TestLedger& get_ledger() { return ledger_; }
  Height get_executed_height() const { return models_.size() - 1; }
  const Block& get_block(Height height) const { return *blocks_.at(height); }
  const ReferenceModel& get_model(Height height) const { return models_.at(height); }
  /// Returns the model after the first `transaction_count` transactions of the block at `height`.
  ReferenceModel compute_model(Height height, uint32_t transaction_count) const;

 private:
  bool draw_chance(int percent) { return draw_integer(0, 99) < percent; }
  std::vector<Account> draw_accounts(uint32_t account_count);
  PublicKey draw_public_key();
  const SigningKey& draw_signing_key(const ReferenceModel& model, AccountId account_id);
  CurrencyCode draw_currency();
  Amount draw_amount();
  std::vector<Leg> draw_legs(const ReferenceModel& model);
  RegistryDelta draw_delta(const ReferenceModel& model);
  ChangeRegistry draw_registry_change(const ReferenceModel& model);
  PaymentAttempt draw_payment(const ReferenceModel& model, AccountId account_id);
  ImportIds draw_import();
  void draw_format_2_fields(const ReferenceModel& model, AccountMode mode, Transaction& transaction);
  /// Replaces the operation, and for an expiry the sender and the id too.
  void draw_reservation_kind(const ReferenceModel& model, Transaction& transaction);
  // The next five are in random_controls.cpp.
  /// Returns what to add to the next block's timestamp: 0, or about the margin of a pending key recovery.
  uint64_t draw_clock_jump(const ReferenceModel& model);
  RecoveryPolicy draw_recovery_policy(const ReferenceModel& model);
  SignerPolicy draw_signer_policy();
  /// Replaces the operation, and for a step of a recovery usually the sender too.
  void draw_control_kind(const ReferenceModel& model, Transaction& transaction);
  void draw_approvals(const ReferenceModel& model, Transaction& transaction);
  void add_signatures(const ReferenceModel& model, Transaction& transaction);
  Operation draw_operation(const ReferenceModel& model, Nonce nonce);
  Transaction draw_transaction(const ReferenceModel& model);

  std::mt19937_64 random_;
  bool draws_controls_;
  /// Every account has one of these few keys.
  std::vector<SigningKey> keys_;
  std::vector<Account> initial_accounts_;
  TestChain chain_;
  TestLedger ledger_;
  /// By height. The genesis has no block.
  std::vector<ReferenceModel> models_;
  std::vector<BlockPtr> blocks_{nullptr};
  /// The terms of the last resolution that was drawn.
  Reservation last_terms_;
};

}  // namespace proofledger
