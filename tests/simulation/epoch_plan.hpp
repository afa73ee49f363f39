#pragma once

#include <deque>
#include <map>

#include "chain/member_list.hpp"
#include "faults/faults.hpp"

namespace proofledger {

/// The membership changes that governance has signed, at most one for each epoch. The checkers take the epochs from
/// here, and not from any node.
class EpochPlan {
 public:
  struct PlannedEpoch {
    /// Its base header is a placeholder, except in epoch 0.
    std::shared_ptr<const ChainContext> chain;
    GroupLayout layout;
    /// The change that has led to this epoch.
    MembershipDelta delta;
    std::vector<RetiredKey> retired_keys;
  };

  /// `genesis_chain` must have the keys of make_test_key_seed(), and outlive the plan.
  explicit EpochPlan(const ChainContext& genesis_chain);

  Epoch get_last_epoch() const { return epochs_.size() - (is_last_change_withdrawn_ ? 2 : 1); }
  /// Throws CheckFailure if no change leads to `epoch`.
  const PlannedEpoch& get_epoch(Epoch epoch) const;
  const ChainContext& get_chain(Epoch epoch) const { return *get_epoch(epoch).chain; }
  const ChainContext& get_last_chain() const { return get_chain(get_last_epoch()); }
  const KeySeed& get_key_seed(const PublicKey& identity_key) const { return key_seeds_.at(identity_key); }
  SigningKey get_governance_key(const Membership& membership, uint32_t key_index) const;
  /// Signs with the threshold of the last epoch's governance keys.
  std::vector<GovernanceSignature> sign_claim(const Hash& claim) const;

  // Each returns a member with a key that was never used.
  ValidatorMember create_validator(uint64_t stake = 1, bool is_relay = false);
  ProducerMember create_producer(uint32_t failure_domain, bool is_archive = false);
  ProverMember create_prover(uint32_t home_producer);
  AggregatorMember create_aggregator(uint32_t failure_domain);
  PublicKey create_key();
  std::string create_address();

  /// Makes `delta` the change of the last epoch, and signs it. Sets delta.epoch. Fails if the ledger would refuse it.
  Result<MembershipChange> add_change(MembershipDelta delta);
  /// Records that the last change will never apply. Its epoch stays readable for the checkers.
  void withdraw_last_change() { is_last_change_withdrawn_ = true; }
  bool is_last_change_withdrawn() const { return is_last_change_withdrawn_; }

 private:
  std::deque<PlannedEpoch> epochs_;
  std::map<PublicKey, KeySeed> key_seeds_;
  uint32_t address_count_ = 0;
  bool is_last_change_withdrawn_ = false;
};

}  // namespace proofledger
