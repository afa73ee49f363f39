#include "ledger/account_store.hpp"

#include "base/assert.hpp"
#include "base/prefault.hpp"
#include "ledger/application.hpp"
#include "ledger/generation_rules.hpp"

namespace proofledger {
namespace {

/// Records are prefetched for this many transactions at once. A prefetch that misses the TLB blocks retirement, so only
/// prefetches in a tight loop overlap their page walks.
constexpr size_t prefetch_batch_size = 64;
constexpr size_t prefetched_record_count_max = 8 * prefetch_batch_size;
/// This many versions are faulted in while the state loads, and not during the first second of a high load.
constexpr size_t initial_version_count_max = size_t{1} << 20;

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

void AccountStore::reserve_accounts(uint32_t account_count) {
  const size_t size = records_.size();
  records_.resize(std::max<size_t>(size, account_count));
  prefault_regions(std::array{std::as_bytes(records_.get_span())});
  records_.resize(size);
  KeyTable::reserve_chunks(account_count);
}

void AccountStore::append_accounts(std::span<const Account> accounts) {
  PROOFLEDGER_ASSERT(versions_.find_finalized_state() == nullptr, "transactions are unfinalized");
  PROOFLEDGER_ASSERT(accounts.size() <= UINT32_MAX - records_.size(), "{} more accounts exceed the id range",
                     accounts.size());
  for (const Account& account : accounts) {
    entry_counts_.load_count(get_account_count(), account.entry_count);
    records_.push_back(nonce_table_.create_record(account));
    keys_.append_key(account.key);
    if (account.reservations.is_empty() && !account.controls) continue;
    const AccountId account_id = get_account_count() - 1;
    reservations_.load_set(account_id, account.reservations, records_[account_id]);
    controls_.load_controls(account_id, account.controls, records_[account_id]);
  }
  versions_.reserve_versions(std::min(records_.size() / 32, initial_version_count_max));
}

StateReader AccountStore::make_reader() const {
  return {[this](AccountId account_id) { return find_record(records_, account_id); },
          [this](AccountId account_id) -> const PublicKey& { return keys_.get_key(account_id); },
          nonce_table_,
          registry_,
          reservations_,
          controls_,
          [this](AccountId account_id, const PaymentAttempt& payment) { return ids_.get_state(account_id, payment); }};
}

auto AccountStore::make_writer() {
  return StateWriter{[this](AccountId account_id) { return find_record(records_, account_id); },
                     nonce_table_,
                     registry_,
                     ids_,
                     entry_counts_,
                     reservations_,
                     controls_};
}

std::optional<SkipReason> AccountStore::find_skip_reason(const Transaction& transaction,
                                                         TransitionContext& context) const {
  context.account_count = get_account_count();
  return proofledger::find_skip_reason(transaction, context, make_reader());
}

void AccountStore::execute(const Block& block, size_t count, TransitionContext& context,
                           std::vector<ExecutionResult>& results) {
  const std::span<const Transaction> transactions = block.transactions;
  const StateReader reader = make_reader();
  versions_.open_block(block.descriptor, registry_);
  ids_.select_block(block.descriptor.height);
  results.resize(results.size() + count);
  for (size_t index = results.size() - count; index < results.size(); ++index) {
    prefetch_keys(find_prefetch_batch(transactions, index));
    prefetch_ahead(transactions, index);
    context.account_count = get_account_count();
    results[index] = evaluate_transaction(transactions[index], context, reader);
    if (const auto* outcome = std::get_if<Outcome>(&results[index])) {
      apply_transaction(transactions[index], *outcome, block.descriptor);
    }
    if (changes_membership(transactions[index], results[index])) context.membership = nullptr;
  }
}

const GenerationStart* AccountStore::execute_generation_start(const Block& block, const TransitionContext& context) {
  const GenerationStart* start = evaluate_generation_start(block.descriptor, block.transactions, context, registry_);
  if (start != nullptr) start_generation(*start, block.descriptor);
  return start;
}

void AccountStore::start_generation(const GenerationStart& start, const BlockDescriptor& descriptor) {
  apply_generation_start(registry_, start, descriptor, get_account_count());
  const AccountRecord placeholder = make_placeholder_record();
  for (uint32_t index = 0; index < start.placeholder_count; ++index) {
    records_.push_back(placeholder);
    keys_.append_key(placeholder_key);
  }
}

void AccountStore::apply(ExecutedSpan executed) {
  versions_.open_block(executed.descriptor, registry_);
  ids_.select_block(executed.descriptor.height);
  for (size_t index = 0; index < executed.transactions.size(); ++index) {
    prefetch_ahead(executed.transactions, index);
    const auto* outcome = std::get_if<Outcome>(&executed.results[index]);
    if (outcome != nullptr) apply_transaction(executed.transactions[index], *outcome, executed.descriptor);
  }
  if (executed.generation_start != nullptr) start_generation(*executed.generation_start, executed.descriptor);
}

void AccountStore::revert(ExecutedSpan executed) {
  ids_.select_block(executed.descriptor.height);
  if (executed.generation_start != nullptr) {
    remove_accounts(executed.generation_start->placeholder_count);
    revert_generation_start(registry_, executed.were_payments_suspended);
  }
  size_t outcome_count = 0;
  for (size_t index = executed.transactions.size(); index-- > 0;) {
    // Going backward, a batch is entered at its last index.
    if (index + 1 >= prefetch_batch_size) {
      prefetch_records(find_prefetch_batch(executed.transactions, index + 1 - prefetch_batch_size));
    }
    const auto* outcome = std::get_if<Outcome>(&executed.results[index]);
    if (outcome == nullptr) continue;
    const Transaction& transaction = executed.transactions[index];
    if (opens_account(transaction, *outcome)) {
      controls_.revert_opening(records_[records_.size() - 1]);
      remove_accounts(1);
    }
    if (find_rotated_key(transaction, *outcome)) keys_.revert_rotation();
    revert_outcome(transaction, *outcome, executed.descriptor, make_writer());
    ++outcome_count;
  }
  versions_.revert_transactions(executed.descriptor.height, outcome_count);
}

void AccountStore::remove_accounts(uint32_t count) {
  records_.resize(records_.size() - count);
  keys_.remove_keys(count);
}

[[gnu::flatten]] void AccountStore::apply_transaction(const Transaction& transaction, Outcome outcome,
                                                      const BlockDescriptor& descriptor) {
  visit_modified_accounts(transaction, outcome, [this](AccountId account_id) {
    PROOFLEDGER_ASSERT(account_id < records_.size(), "an outcome modifies account {} of {}", account_id,
                       records_.size());
    versions_.save_version(account_id);
  });
  if (outcome == Outcome::applied) {
    visit_attribute_changes(transaction,
                            [this](AccountId account_id, Attribute) { versions_.record_attribute_change(account_id); });
  }
  versions_.record_transaction(transaction.sender, get_nonce_range(transaction));
  apply_outcome(transaction, outcome, descriptor, make_writer());
  if (const auto rotation = find_rotated_key(transaction, outcome)) {
    keys_.rotate_key(rotation->account_id, rotation->new_key, descriptor.height);
  }
  if (opens_account(transaction, outcome)) {
    keys_.append_key(get_opened_key(transaction));
    const AccountId account_id = get_account_count();
    records_.push_back(make_opened_record(transaction, descriptor, account_id));
    controls_.apply_opening(transaction, descriptor.height, account_id, records_[account_id]);
  }
}

void AccountStore::prefetch_ahead(std::span<const Transaction> transactions, size_t index) const {
  if (index % prefetch_batch_size == 0) prefetch_records(find_prefetch_batch(transactions, index));
  if (index + prefetch_batch_size >= transactions.size()) return;
  // Each batch is first read in a burst, which outruns the processor's own prefetcher.
  const Transaction& later = transactions[index + prefetch_batch_size];
  prefetch_address(&later);
  prefetch_address(later.public_key.bytes.data());
  prefetch_address(&later.public_key.bytes.back());
  prefetch_address(&later.format);
  prefetch_address(&later.expiry_time_ms);
}

void AccountStore::prefetch_keys(std::span<const Transaction> transactions) const {
  for (const Transaction& transaction : transactions) {
    if (transaction.sender < records_.size()) prefetch_address(keys_.get_prefetch_address(transaction.sender));
  }
}

[[gnu::flatten]] void AccountStore::prefetch_records(std::span<const Transaction> transactions) const {
  boost::container::static_vector<const AccountRecord*, prefetched_record_count_max> records;
  for (const Transaction& transaction : transactions) {
    visit_named_accounts(transaction, [&](AccountId account_id) {
      if (account_id < records_.size() && records.size() < records.capacity()) records.push_back(&records_[account_id]);
    });
  }
  for (const AccountRecord* record : records) prefetch_address(record);
  for (const AccountRecord* record : records) versions_.prefetch_link(*record);
}

}  // namespace proofledger
