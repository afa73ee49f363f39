#pragma once

#include <map>

#include "api/messages.hpp"
#include "base/time.hpp"
#include "ledger/nonce_table.hpp"
#include "support/test_chain.hpp"

namespace proofledger {

/// The chain that all fake producers share: real nonce rules, outcome trees and certificates, without any protocol.
class FakeLedger {
 public:
  static constexpr Duration block_interval = 50ms;

  /// Where a nonce was consumed.
  struct Location {
    Height height = 0;
    uint32_t index = 0;

    auto operator<=>(const Location&) const = default;
  };

  FakeLedger(const TestChain& chain, std::span<const Account> accounts);

  void append_transaction(const Transaction& transaction) { pending_.push_back(transaction); }
  /// Executes the pending transactions as one block, and advances finality.
  void produce_block();

  Height get_executed_height() const { return blocks_.size() - 1; }
  Height get_finalized_height() const { return finalized_height_; }
  std::optional<Account> find_account(AccountId account_id) const;
  /// Returns nothing unless the nonce is consumed in a final block.
  std::optional<Location> find_final_location(const TransactionKey& key) const;
  const Transaction& get_transaction(Location location) const;
  /// `indexes` are strictly ascending.
  OutcomeProof prove_outcomes(Height height, const std::vector<uint32_t>& indexes);
  Receipt make_receipt(Location location);
  FinalityProof prove_finality(Height height);
  /// Proves the executed state under a certified header.
  AccountProofAnswer prove_account(AccountId account_id) const;

  /// Number of executed blocks that are not final.
  Height finality_lag = 4;
  bool is_halted = false;

 private:
  struct FakeBlock {
    BlockHeader header;
    std::vector<Transaction> transactions;
    std::vector<OutcomeRecord> records;
    MerkleTree tree;
    std::optional<FinalityProof> finality;
  };

  void execute_transaction(const Transaction& transaction, FakeBlock& block);
  Outcome apply_transfer(AccountRecord& sender, const Transfer& transfer);

  const TestChain& chain_;
  NonceTable ranges_;
  std::vector<AccountRecord> accounts_;
  std::vector<Transaction> pending_;
  std::vector<FakeBlock> blocks_;
  /// By sender and last nonce.
  std::map<TransactionKey, Location> locations_;
  Height finalized_height_ = 0;
};

}  // namespace proofledger
