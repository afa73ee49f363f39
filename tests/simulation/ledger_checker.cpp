#include "simulation/ledger_checker.hpp"

#include "base/hex.hpp"
#include "simulation/check.hpp"

namespace proofledger {

LedgerChecker::LedgerChecker(const ChainContext& chain, std::span<const Account> genesis_accounts)
    : chain_(chain), ledger_(chain, genesis_accounts), headers_{chain.genesis_header}, model_(genesis_accounts, chain) {
  for (const Account& account :
       genesis_accounts.first(std::min<size_t>(genesis_accounts.size(), statement_account_count))) {
    histories_.emplace_back().emplace(OutcomePosition{0, 0}, account);
  }
}

void LedgerChecker::replay_block(const BlockHeader& header, const BlockPtr& block) {
  const Height height = header.height;
  PROOFLEDGER_CHECK(header.parent_hash == hash_header(headers_.back()),
                    "the final header at height {} is not a child of the one before it", height);
  PROOFLEDGER_CHECK(find_invalid_signatures(block->transactions, chain_.chain_id).empty(),
                    "the final block at height {} has a transaction with an invalid signature", height);
  ledger_.committer->append_block(ledger_.executor->execute_block(block));
  const CommittedBlockPtr committed = ledger_.committer->commit_block(height);
  PROOFLEDGER_CHECK(committed->header == header, "the final header at height {} is {}, but its replay yields {}",
                    height, format_hex(encode(header)), format_hex(encode(committed->header)));
  ledger_.finalize(height);
  headers_.push_back(header);

  const BlockOutcomes& outcomes = committed->outcomes;
  for (uint32_t index = 0; index < outcomes.records.size(); ++index) {
    record_outcome(block->transactions[outcomes.transaction_indexes[index]], outcomes.records[index], height);
    execute_in_model(block->transactions[outcomes.transaction_indexes[index]], outcomes.records[index].outcome,
                     block->descriptor, index);
  }
  if (const GenerationStart* start = committed->executed->generation_start) {
    // The model checks that no payment has an outcome during a suspension.
    model_.start_generation(*start, block->descriptor);
  }
  if (!outcomes.records.empty() || header.state_root != headers_[height - 1].state_root) check_state(height);
}

void LedgerChecker::check_submission(const Submission& submission) const {
  const auto [sender, nonce, payment] = submission.get_key();
  const auto has_receipt = [&](const auto* outcome) {
    return outcome != nullptr && outcome->record == submission.record && outcome->height == submission.height;
  };
  PROOFLEDGER_CHECK(
      payment ? has_receipt(ids_.find_attempt(sender, *payment)) : has_receipt(find_outcome(sender, nonce, nonce)),
      "the receipt of sender {} with nonce {} at height {} differs from the replay", sender, nonce, submission.height);
}

const LedgerChecker::FinalOutcome* LedgerChecker::find_outcome(AccountId sender, Nonce first_nonce,
                                                               Nonce last_nonce) const {
  const auto entry = outcomes_.lower_bound({sender, first_nonce});
  if (entry == outcomes_.end()) return nullptr;
  const OutcomeRecord& record = entry->second.record;
  return record.sender == sender && record.first_nonce <= last_nonce ? &entry->second : nullptr;
}

void LedgerChecker::record_outcome(const Transaction& transaction, const OutcomeRecord& record, Height height) {
  ids_.add_outcome(transaction, record, height);
  if (transaction.payment) {
    ++payment_outcome_count_;
    return;
  }
  const FinalOutcome* earlier = find_outcome(record.sender, record.first_nonce, record.last_nonce);
  PROOFLEDGER_CHECK(earlier == nullptr, "sender {} with nonce {} has outcomes at the heights {} and {}", record.sender,
                    record.first_nonce, earlier->height, height);
  outcomes_[{record.sender, record.last_nonce}] = {record, height};
}

void LedgerChecker::execute_in_model(const Transaction& transaction, Outcome outcome, const BlockDescriptor& descriptor,
                                     uint32_t outcome_index) {
  const std::string_view kind = operation_kind_names.at(transaction.operation.index());
  const auto* change = find_kind<ChangeRegistry>(transaction.operation);
  PROOFLEDGER_CHECK(!model_.find_skip_reason(transaction, descriptor) &&
                        (change == nullptr || change->delta.sequence == model_.get_registry().sequence),
                    "an invalid {} has an outcome at height {}", kind, descriptor.height);
  const Registry& registry = model_.get_registry();
  PROOFLEDGER_CHECK(!is_governance_change(transaction.operation) || !registry.are_payments_suspended() ||
                        transaction.generation == registry.get_generation(),
                    "a {} of another generation has an outcome at height {}", kind, descriptor.height);
  const Outcome expected = model_.execute_operation(transaction, descriptor);
  PROOFLEDGER_CHECK(outcome == expected, "a {} at height {} is {}, expected {}", kind, descriptor.height,
                    get_outcome_name(outcome), get_outcome_name(expected));
  if (outcome == Outcome::applied) applied_kinds_.insert(kind);
  for (AccountId account_id = 0; account_id < histories_.size(); ++account_id) {
    const Account account = model_.get_account(account_id);
    if (account_id == transaction.sender || account != histories_[account_id].rbegin()->second) {
      histories_[account_id][{descriptor.height, outcome_index}] = account;
    }
  }
}

void LedgerChecker::check_statement(AccountId account_id, const StatementAnswer& answer) const {
  const std::map<OutcomePosition, Account>& history = histories_.at(account_id);
  const auto get_balance_before = [&](OutcomePosition position) {
    return std::prev(history.lower_bound(position))->second.balance;
  };
  const OutcomePosition end{answer.last_height + 1, 0};
  PROOFLEDGER_CHECK(answer.opening_balance == get_balance_before({answer.first_height, 0}) &&
                        answer.closing_balance == get_balance_before(end),
                    "the statement of account {} for heights {} to {} has a wrong opening or closing balance",
                    account_id, answer.first_height, answer.last_height);
  std::map missing(history.lower_bound({answer.first_height, 0}),
                   history.lower_bound(answer.next_cursor ? answer.next_cursor->position : end));
  for (const auto& [entry, change, balance] : answer.entries) {
    const auto [height, index] = entry.position;
    PROOFLEDGER_CHECK(
        balance == get_balance_before({height, index + 1}) && balance - change == get_balance_before(entry.position),
        "the statement of account {} has a wrong entry at height {} and index {}", account_id, height, index);
    missing.erase(entry.position);
  }
  PROOFLEDGER_CHECK(missing.empty(), "the statement of account {} lacks an entry at height {}", account_id,
                    missing.begin()->first.height);
}

void LedgerChecker::check_state(Height height) const {
  PROOFLEDGER_CHECK(ledger_.executor->get_finalized_registry() == model_.get_registry(),
                    "the registry at height {} differs from the model", height);
  std::map<CurrencyCode, Amount> totals;
  for (AccountId account_id = 0; account_id < ledger_.executor->get_account_count(); ++account_id) {
    const Account expected = model_.get_account(account_id);
    if (expected.mode == AccountMode::placeholder) continue;
    const Account account = ledger_.executor->find_finalized_account(account_id).value();
    PROOFLEDGER_CHECK(account.balance == expected.balance, "account {} has {} at height {}, expected {}", account_id,
                      account.balance, height, expected.balance);
    PROOFLEDGER_CHECK(account.is_frozen == expected.is_frozen && account.is_registrar == expected.is_registrar &&
                          account.mode == expected.mode,
                      "the flags of account {} at height {} differ from the model", account_id, height);
    totals[account.currency] += account.balance;
  }
  for (const Currency& currency : model_.get_registry().currencies) {
    PROOFLEDGER_CHECK(totals[currency.code] == currency.supply, "the supply is {} at height {}, expected {}",
                      totals[currency.code], height, currency.supply);
  }
}

}  // namespace proofledger
