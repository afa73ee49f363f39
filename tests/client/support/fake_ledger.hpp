#pragma once

#include "api/consumed_keys.hpp"
#include "base/time.hpp"
#include "support/test_ledger.hpp"

namespace proofledger {

/// Every holder signs the block of `registry` as its head.
HeadAnswer certify_registry(const TestChain& chain, const Hash& challenge, RegistryAnswer registry);

/// The chain that all fake producers share: the real ledger and real certificates, without any protocol.
class FakeLedger {
 public:
  static constexpr Duration block_interval = 50ms;

  /// Where a nonce or an attempt was consumed.
  struct Location {
    Height height = 0;
    uint32_t index = 0;

    auto operator<=>(const Location&) const = default;
  };

  /// `accounts` are the genesis state of `chain`.
  FakeLedger(const TestChain& chain, std::vector<Account> accounts);

  void append_transaction(const Transaction& transaction) { pending_.push_back(transaction); }
  /// Executes the pending transactions as one block, and advances finality.
  void produce_block();
  /// Loses the blocks above `height`, final ones too. The blocks that follow differ from the lost ones.
  void restore_backup(Height height);

  Height get_executed_height() const { return blocks_.size(); }
  Height get_finalized_height() const { return ledger_.executor->get_finalized_height(); }
  std::optional<Account> find_account(AccountId account_id) const;
  /// Returns nothing unless the key is consumed in a final block.
  std::optional<Location> find_final_location(const TransactionKey& key) const;
  const Transaction& get_transaction(Location location) const;
  /// `indexes` are strictly ascending.
  OutcomeProof prove_outcomes(Height height, const std::vector<uint32_t>& indexes);
  Receipt make_receipt(Location location);
  FinalityProof prove_finality(Height height);

  // These prove the finalized state.
  AccountProofAnswer prove_account(AccountId account_id);
  RegistryAnswer prove_registry();
  HeadAnswer certify_head(const Hash& challenge) { return certify_registry(chain_, challenge, prove_registry()); }
  PaymentsAnswer prove_payments(const PaymentsQuery& query);

  /// Number of executed blocks that are not final.
  Height finality_lag = 4;
  bool is_halted = false;

 private:
  struct FakeBlock {
    CommittedBlockPtr committed;
    std::optional<FinalityProof> finality;
  };

  void execute_block(const BlockPtr& block);

  const TestChain& chain_;
  const std::vector<Account> genesis_accounts_;
  TestLedger ledger_;
  std::vector<Transaction> pending_;
  /// From height 1 on.
  std::vector<FakeBlock> blocks_;
  ConsumedKeyMap<Location> locations_;
  uint64_t restore_count_ = 0;
};

}  // namespace proofledger
