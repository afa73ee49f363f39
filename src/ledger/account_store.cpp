#include "ledger/account_store.hpp"

#include "base/assert.hpp"
#include "ledger/application.hpp"

namespace proofledger {
namespace {

/// Records are prefetched for this many transactions at once. A prefetch that misses the TLB blocks retirement, so only
/// prefetches in a tight loop overlap their page walks.
constexpr size_t prefetch_batch_size = 64;
constexpr size_t prefetched_record_count_max = 8 * prefetch_batch_size;
/// Number of allocations by which the prefetch of a free finalized record precedes its use.
constexpr size_t prefetch_distance = 12;
/// This many finalized records are faulted in while the state loads, and not during the first second of a high load.
constexpr size_t initial_finalized_record_count_max = size_t{1} << 20;

/// Returns the batch that starts at `index`, or nothing if `index` is inside a batch.
std::span<const Transaction> find_prefetch_batch(std::span<const Transaction> transactions, size_t index) {
  if (index % prefetch_batch_size != 0) return {};
  return transactions.subspan(index, std::min(prefetch_batch_size, transactions.size() - index));
}

template <typename Records>
auto* find_record(Records& records, AccountId account_id) {
  return account_id < records.size() ? &records[account_id] : nullptr;
}

}  // namespace

void AccountStore::append_accounts(std::span<const Account> accounts) {
  PROOFLEDGER_ASSERT(free_finalized_indexes_.size() + 1 == finalized_records_.size(), "transactions are unfinalized");
  PROOFLEDGER_ASSERT(accounts.size() <= UINT32_MAX - records_.size(), "{} more accounts exceed the id range",
                     accounts.size());
  for (const Account& account : accounts) records_.push_back(nonce_table_.create_record(account));
  finalized_account_count_ = get_account_count();
  while (finalized_records_.size() < std::min(records_.size() / 32, initial_finalized_record_count_max)) {
    free_finalized_indexes_.push_back(static_cast<uint32_t>(finalized_records_.size()));
    finalized_records_.push_back({});
  }
}

StateReader AccountStore::make_reader() const {
  return {[this](AccountId account_id) { return find_record(records_, account_id); }, nonce_table_, registry_};
}

auto AccountStore::make_writer() {
  return StateWriter{[this](AccountId account_id) { return find_record(records_, account_id); }, nonce_table_,
                     registry_};
}

std::optional<SkipReason> AccountStore::find_skip_reason(const Transaction& transaction,
                                                         TransitionContext& context) const {
  context.account_count = get_account_count();
  return proofledger::find_skip_reason(transaction, context, make_reader());
}

std::vector<ExecutionResult> AccountStore::execute(const Block& block, TransitionContext& context) {
  const std::span<const Transaction> transactions = block.transactions;
  std::vector<ExecutionResult> results(transactions.size());
  const StateReader reader = make_reader();
  for (size_t index = 0; index < transactions.size(); ++index) {
    prefetch_ahead(transactions, index);
    context.account_count = get_account_count();
    results[index] = evaluate_transaction(transactions[index], context, reader);
    if (const auto* outcome = std::get_if<Outcome>(&results[index])) {
      apply_transaction(transactions[index], *outcome, block.descriptor);
    }
    if (changes_membership(transactions[index], results[index])) context.membership = nullptr;
  }
  return results;
}

void AccountStore::apply(ExecutedSpan executed) {
  for (size_t index = 0; index < executed.transactions.size(); ++index) {
    prefetch_ahead(executed.transactions, index);
    const auto* outcome = std::get_if<Outcome>(&executed.results[index]);
    if (outcome != nullptr) apply_transaction(executed.transactions[index], *outcome, executed.descriptor);
  }
}

void AccountStore::revert(ExecutedSpan executed) {
  for (size_t index = executed.transactions.size(); index-- > 0;) {
    // Going backward, a batch is entered at its last index.
    if (index + 1 >= prefetch_batch_size) {
      prefetch_both_versions(find_prefetch_batch(executed.transactions, index + 1 - prefetch_batch_size));
    }
    const auto* outcome = std::get_if<Outcome>(&executed.results[index]);
    if (outcome == nullptr) continue;
    const Transaction& transaction = executed.transactions[index];
    if (opens_account(transaction, *outcome)) records_.resize(records_.size() - 1);
    revert_outcome(transaction, *outcome, executed.descriptor, make_writer());
    visit_modified_accounts(transaction, *outcome, [this](AccountId account_id) { remove_modification(account_id); });
  }
}

[[gnu::flatten]] void AccountStore::finalize(ExecutedSpan executed) {
  const auto find_finalized_record = [this](AccountId account_id) -> AccountRecord* {
    const AccountRecord* record = find_record(records_, account_id);
    const bool is_modified = record != nullptr && record->store_value != 0;
    return is_modified ? &finalized_records_[record->store_value] : nullptr;
  };
  const StateWriter writer{find_finalized_record, nonce_table_, finalized_registry_};
  for (size_t index = 0; index < executed.transactions.size(); ++index) {
    prefetch_ahead(executed.transactions, index);
    const auto* outcome = std::get_if<Outcome>(&executed.results[index]);
    if (outcome == nullptr) continue;
    const Transaction& transaction = executed.transactions[index];
    apply_outcome(transaction, *outcome, executed.descriptor, writer);
    if (opens_account(transaction, *outcome)) ++finalized_account_count_;
    visit_modified_accounts(transaction, *outcome, [this](AccountId account_id) { remove_modification(account_id); });
  }
}

[[gnu::flatten]] void AccountStore::apply_transaction(const Transaction& transaction, Outcome outcome,
                                                      const BlockDescriptor& descriptor) {
  visit_modified_accounts(transaction, outcome, [this](AccountId account_id) { add_modification(account_id); });
  apply_outcome(transaction, outcome, descriptor, make_writer());
  if (opens_account(transaction, outcome)) {
    records_.push_back(make_opened_record(transaction, descriptor, get_account_count()));
  }
}

void AccountStore::add_modification(AccountId account_id) {
  PROOFLEDGER_ASSERT(account_id < records_.size(), "an outcome modifies account {} of {}", account_id, records_.size());
  AccountRecord& record = records_[account_id];
  if (record.store_value == 0) {
    uint32_t finalized_index = 0;
    if (free_finalized_indexes_.empty()) {
      finalized_index = static_cast<uint32_t>(finalized_records_.size());
      finalized_records_.resize(finalized_records_.size() + 1);
    } else {
      finalized_index = free_finalized_indexes_.back();
      free_finalized_indexes_.pop_back();
    }
    if (free_finalized_indexes_.size() >= prefetch_distance) {
      prefetch_address(
          &finalized_records_[free_finalized_indexes_[free_finalized_indexes_.size() - prefetch_distance]]);
    }
    finalized_records_[finalized_index] = nonce_table_.copy_record(record);
    record.store_value = finalized_index & INT32_MAX;
  }
  ++finalized_records_[record.store_value].store_value;
}

void AccountStore::remove_modification(AccountId account_id) {
  AccountRecord& record = records_[account_id];
  const uint32_t finalized_index = record.store_value;
  AccountRecord& finalized = finalized_records_[finalized_index];
  --finalized.store_value;
  if (finalized.store_value != 0) return;
  PROOFLEDGER_ASSERT(finalized.balance == record.balance && finalized.has_nonce_set == record.has_nonce_set &&
                         (record.has_nonce_set || finalized.nonce_value == record.nonce_value),
                     "account {} has balance {} and nonce_value {}, but its finalized version has {} and {}",
                     account_id, record.balance, record.nonce_value, finalized.balance, finalized.nonce_value);
  nonce_table_.release_set(finalized);
  free_finalized_indexes_.push_back(finalized_index);
  record.store_value = 0;
}

void AccountStore::prefetch_ahead(std::span<const Transaction> transactions, size_t index) const {
  if (index % prefetch_batch_size == 0) prefetch_both_versions(find_prefetch_batch(transactions, index));
  if (index + prefetch_batch_size >= transactions.size()) return;
  // Each batch is first read in a burst, which outruns the processor's own prefetcher.
  const Transaction& later = transactions[index + prefetch_batch_size];
  prefetch_address(&later);
  prefetch_address(later.public_key.bytes.data());
  prefetch_address(&later.public_key.bytes.back());
}

[[gnu::flatten]] void AccountStore::prefetch_both_versions(std::span<const Transaction> transactions) const {
  boost::container::static_vector<const AccountRecord*, prefetched_record_count_max> records;
  for (const Transaction& transaction : transactions) {
    visit_named_accounts(transaction, [&](AccountId account_id) {
      if (account_id < records_.size() && records.size() < records.capacity()) records.push_back(&records_[account_id]);
    });
  }
  for (const AccountRecord* record : records) prefetch_address(record);
  for (const AccountRecord* record : records) prefetch_address(finalized_records_.data() + record->store_value);
}

}  // namespace proofledger
