#include "client/support/fake_ledger.hpp"

#include <set>

namespace proofledger {

FakeLedger::FakeLedger(const TestChain& chain, std::vector<Account> accounts)
    : chain_(chain), genesis_accounts_(std::move(accounts)), ledger_(chain.get_context(), genesis_accounts_) {}

void FakeLedger::execute_block(const BlockPtr& block) {
  ledger_.committer->append_block(ledger_.executor->execute_block(block));
  ledger_.block_keys.push_back(block->get_key());
  const Height height = block->descriptor.height;
  blocks_.push_back({ledger_.committer->commit_block(height)});
  const std::vector<OutcomeRecord>& records = blocks_.back().committed->outcomes.records;
  for (uint32_t index = 0; index < records.size(); ++index)
    locations_.add_transaction(get_transaction({height, index}), records[index].outcome, {height, index});
}

void FakeLedger::produce_block() {
  if (is_halted) return;
  execute_block(make_test_block(ledger_.block_keys.back(), std::exchange(pending_, {}), restore_count_));
  if (get_executed_height() > get_finalized_height() + finality_lag)
    ledger_.finalize(get_executed_height() - finality_lag);
}

void FakeLedger::restore_backup(Height height) {
  const std::vector<FakeBlock> blocks = std::exchange(blocks_, {});
  ledger_ = TestLedger(chain_.get_context(), genesis_accounts_);
  locations_ = {};
  pending_.clear();
  ++restore_count_;
  for (const FakeBlock& block : std::span(blocks).first(height)) execute_block(block.committed->executed->block);
  ledger_.finalize(height);
}

std::optional<Account> FakeLedger::find_account(AccountId account_id) const {
  return ledger_.executor->find_executed_account(account_id);
}

std::optional<FakeLedger::Location> FakeLedger::find_final_location(const TransactionKey& key) const {
  const Location* location = locations_.find_value(key);
  return location != nullptr && location->height <= get_finalized_height() ? std::optional(*location) : std::nullopt;
}

const Transaction& FakeLedger::get_transaction(Location location) const {
  const CommittedBlock& block = *blocks_.at(location.height - 1).committed;
  return block.executed->block->transactions.at(block.outcomes.transaction_indexes.at(location.index));
}

FinalityProof FakeLedger::prove_finality(Height height) {
  FakeBlock& block = blocks_.at(height - 1);
  if (!block.finality) block.finality = chain_.make_finality_proof({block.committed->header});
  return *block.finality;
}

OutcomeProof FakeLedger::prove_outcomes(Height height, const std::vector<uint32_t>& indexes) {
  const BlockOutcomes& outcomes = blocks_.at(height - 1).committed->outcomes;
  OutcomeProof proof{
      .indexes = indexes, .siblings = outcomes.tree.create_multiproof(indexes), .finality = prove_finality(height)};
  for (const uint32_t index : indexes) proof.records.push_back(outcomes.records.at(index));
  return proof;
}

Receipt FakeLedger::make_receipt(Location location) {
  return {get_transaction(location), prove_outcomes(location.height, {location.index})};
}

AccountProofAnswer FakeLedger::prove_account(AccountId account_id) {
  return {ledger_.committer->prove_finalized_account(account_id, /*first_nonce=*/0),
          prove_finality(get_finalized_height())};
}

RegistryAnswer FakeLedger::prove_registry() {
  const auto [proof, finality] = prove_account(0);
  return {{ledger_.executor->get_finalized_registry(), proof.account_count, compute_tree_root(proof).value()},
          finality};
}

HeadAnswer certify_registry(const TestChain& chain, const Hash& challenge, RegistryAnswer registry) {
  HeadAnswer answer{std::move(registry), {.challenge_count = 1}};
  const BlockHeader& header = answer.registry.finality.headers.front();
  const ChainContext& context = chain.get_context();
  for (uint32_t index = 0; index < context.membership.producers.size(); ++index) {
    SignedHead& head = answer.certificate.heads.emplace_back(SignedHead{index, header.height});
    const Hash claim = hash_head_claim(context.chain_id, hash_challenge(challenge), head, hash_header(header));
    head.signature = chain.get_signing_key(make_producer_id(index)).sign(claim.bytes);
  }
  return answer;
}

PaymentsAnswer FakeLedger::prove_payments(const PaymentsQuery& query) {
  const IdProof proof = ledger_.committer->prove_finalized_ids(query.account_id, query.ids);
  std::set<Location> locations;
  for (const auto& [id, attempt, state] : proof.statuses) {
    if (state == AttemptState::unused) continue;
    const Location location = find_final_location(make_attempt_key(query.account_id, {id, attempt})).value();
    locations.insert(location);
  }
  PaymentsAnswer answer{{get_finalized_height()}, IdProofAnswer{proof, prove_finality(get_finalized_height())}};
  for (const Location& location : locations)
    answer.transactions.receipts.push_back({make_receipt(location).proof, {get_transaction(location)}});
  return answer;
}

}  // namespace proofledger
