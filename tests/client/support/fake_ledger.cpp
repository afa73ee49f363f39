#include "client/support/fake_ledger.hpp"

#include "ledger/state_hash.hpp"

namespace proofledger {

FakeLedger::FakeLedger(const TestChain& chain, std::span<const Account> accounts) : chain_(chain) {
  for (const Account& account : accounts) accounts_.push_back(ranges_.create_record(account));
  blocks_.emplace_back().header = chain.get_context().genesis_header;
}

Outcome FakeLedger::apply_transfer(AccountRecord& sender, const Transfer& transfer) {
  if (transfer.recipient >= accounts_.size()) return Outcome::unknown_recipient;
  if (transfer.amount > sender.balance) return Outcome::insufficient_funds;
  sender.balance -= transfer.amount;
  accounts_[transfer.recipient].balance += transfer.amount;
  return Outcome::applied;
}

void FakeLedger::execute_transaction(const Transaction& transaction, FakeBlock& block) {
  AccountRecord& sender = accounts_.at(transaction.sender);
  const NonceRange range{transaction.nonce, get_last_nonce(transaction)};
  if (ranges_.is_any_nonce_used(sender, range) || !ranges_.can_consume_nonces(sender, range, current_rules_version)) {
    return;
  }
  ranges_.consume_nonces(sender, range, current_rules_version);
  const auto* transfer = std::get_if<Transfer>(&transaction.operation);
  locations_[{transaction.sender, range.last}] = {block.header.height, static_cast<uint32_t>(block.records.size())};
  block.transactions.push_back(transaction);
  block.records.push_back({.transaction_hash = hash_transaction(transaction),
                           .sender = transaction.sender,
                           .first_nonce = range.first,
                           .last_nonce = range.last,
                           .outcome = transfer != nullptr ? apply_transfer(sender, *transfer) : Outcome::applied});
}

void FakeLedger::produce_block() {
  if (is_halted) return;
  FakeBlock block{.header = make_test_headers(blocks_.back().header, 1).front(), .tree = MerkleTree()};
  for (const Transaction& transaction : std::exchange(pending_, {})) execute_transaction(transaction, block);
  block.tree = MerkleTree(hash_outcome_records(block.records));
  block.header.outcome_root = block.tree.get_root();
  block.header.outcome_count = block.header.transaction_count = static_cast<uint32_t>(block.records.size());
  blocks_.push_back(std::move(block));
  finalized_height_ =
      std::max(finalized_height_, get_executed_height() - std::min(finality_lag, get_executed_height()));
}

std::optional<Account> FakeLedger::find_account(AccountId account_id) const {
  if (account_id >= accounts_.size()) return std::nullopt;
  return ranges_.export_proven_account(accounts_[account_id], /*first_nonce=*/0);
}

std::optional<FakeLedger::Location> FakeLedger::find_final_location(const TransactionKey& key) const {
  const auto entry = locations_.lower_bound(key);
  if (entry == locations_.end() || entry->second.height > finalized_height_) return std::nullopt;
  const Transaction& transaction = get_transaction(entry->second);
  if (transaction.sender != key.sender || transaction.nonce > key.nonce) return std::nullopt;
  return entry->second;
}

const Transaction& FakeLedger::get_transaction(Location location) const {
  return blocks_.at(location.height).transactions.at(location.index);
}

FinalityProof FakeLedger::prove_finality(Height height) {
  FakeBlock& block = blocks_.at(height);
  if (!block.finality) block.finality = chain_.make_finality_proof({block.header});
  return *block.finality;
}

OutcomeProof FakeLedger::prove_outcomes(Height height, const std::vector<uint32_t>& indexes) {
  const FakeBlock& block = blocks_.at(height);
  OutcomeProof proof{
      .indexes = indexes, .siblings = block.tree.create_multiproof(indexes), .finality = prove_finality(height)};
  for (const uint32_t index : indexes) proof.records.push_back(block.records.at(index));
  return proof;
}

Receipt FakeLedger::make_receipt(Location location) {
  return {get_transaction(location), prove_outcomes(location.height, {location.index})};
}

AccountProofAnswer FakeLedger::prove_account(AccountId account_id) const {
  const auto account_count = static_cast<uint32_t>(accounts_.size());
  const MerkleTree tree(hash_account_records(accounts_, ranges_));
  BlockHeader header = make_test_headers(blocks_.back().header, 1).front();
  header.state_root = hash_state_root(account_count, tree.get_root(), std::nullopt);
  return {{account_id, find_account(account_id).value(), account_count, tree.create_multiproof({&account_id, 1})},
          chain_.make_finality_proof({header})};
}

}  // namespace proofledger
