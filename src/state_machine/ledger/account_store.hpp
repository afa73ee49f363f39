#pragma once

#include "ledger/account_ids.hpp"
#include "ledger/entry_counts.hpp"
#include "ledger/executor.hpp"
#include "ledger/key_table.hpp"
#include "ledger/transition.hpp"
#include "ledger/version_log.hpp"

namespace proofledger {

/// Consecutive transactions of one block, with their results.
struct ExecutedSpan {
  const BlockDescriptor& descriptor;
  std::span<const Transaction> transactions;
  std::span<const ExecutionResult> results;
  /// Set if the span is the only transaction of a block that starts a generation.
  const GenerationStart* generation_start = nullptr;
  /// Before that start.
  bool were_payments_suspended = false;

  ExecutedSpan get_subspan(size_t begin, size_t end) const {
    return {descriptor, transactions.subspan(begin, end - begin), results.subspan(begin, end - begin),
            begin < end ? generation_start : nullptr, were_payments_suspended};
  }

  /// Calls visit(transaction, outcome) for each transaction that has an outcome, in order.
  template <typename Visitor>
  void visit_outcomes(const Visitor& visit) const {
    for (size_t index = 0; index < transactions.size(); ++index) {
      if (const auto* outcome = std::get_if<Outcome>(&results[index])) visit(transactions[index], *outcome);
    }
  }
};

inline ExecutedSpan get_executed_span(const ExecutedBlock& executed) {
  return {executed.block->descriptor, executed.block->transactions, executed.results.results, executed.generation_start,
          executed.were_payments_suspended};
}

/// All accounts, their ids and the registry in two versions: current and finalized. A rollback can stop at any
/// transaction, because a transaction and its result determine the inverse change.
class AccountStore {
 public:
  /// `id_view` must outlive the store.
  explicit AccountStore(IdView& id_view) : ids_(id_view) {}

  /// Makes the memory of `account_count` accounts resident, so that appending them takes no page fault.
  void reserve_accounts(uint32_t account_count);
  /// Appends finalized accounts. There must be no unfinalized transaction.
  void append_accounts(std::span<const Account> accounts);
  /// Sets both versions. There must be no unfinalized transaction.
  void set_registry(const Registry& registry) { registry_ = registry; }

  // The next two take context.account_count from the store.
  /// Returns why `transaction` would be skipped in the current state.
  std::optional<SkipReason> find_skip_reason(const Transaction& transaction, TransitionContext& context) const;
  /// Evaluates and applies the next `count` transactions of `block`, and appends to its `results`. Resets
  /// context.membership if they change it.
  void execute(const Block& block, size_t count, TransitionContext& context, std::vector<ExecutionResult>& results);
  /// Applies and returns the start of a generation if `block`, which execute() has finished, has a valid one.
  const GenerationStart* execute_generation_start(const Block& block, const TransitionContext& context);
  /// Applies transactions that were executed on an equal current state.
  void apply(ExecutedSpan executed);
  /// Undoes the most recently applied transactions, which must be unfinalized.
  void revert(ExecutedSpan executed);
  /// Advances the finalized version through the block at `height`, all of whose transactions must be applied.
  void finalize(Height height) {
    versions_.finalize_through(height);
    keys_.finalize(height);
    ids_.finalize(height);
    entry_counts_.finalize(height);
    reservations_.finalize(height);
    controls_.finalize(height);
  }

  uint32_t get_account_count() const { return static_cast<uint32_t>(records_.size()); }
  uint32_t get_finalized_account_count() const {
    const VersionLog::GlobalState* state = versions_.find_finalized_state();
    return state != nullptr ? state->account_count : get_account_count();
  }
  /// `account_id` must exist in the requested version. The next non-const call invalidates the reference.
  const AccountRecord& get_record(AccountId account_id) const { return records_[account_id]; }
  const AccountRecord& get_finalized_record(AccountId account_id) const {
    return versions_.get_finalized_record(account_id);
  }
  KeyedRecord get_keyed_record(AccountId account_id) const {
    return {&keys_.get_key(account_id), &records_[account_id]};
  }
  KeyedRecord get_finalized_keyed_record(AccountId account_id) const {
    return {&keys_.get_finalized_key(account_id), &get_finalized_record(account_id)};
  }
  /// Starts to load the records and keys of the existing accounts [begin, end). `begin` is even.
  void prefetch_accounts(size_t begin, size_t end) const {
    for (size_t account_id = begin; account_id < end; account_id += 2) {
      prefetch_address(&records_[account_id]);
      prefetch_address(keys_.get_prefetch_address(static_cast<AccountId>(account_id)));
    }
  }
  const ReservationSet& get_reservation_set(AccountId account_id) const {
    return reservations_.get_set(account_id, get_record(account_id));
  }
  const ReservationSet& get_finalized_reservation_set(AccountId account_id) const {
    return reservations_.get_finalized_set(account_id, get_finalized_record(account_id));
  }
  const OptionalControls& get_controls(AccountId account_id) const {
    return controls_.get_controls(account_id, get_record(account_id));
  }
  const OptionalControls& get_finalized_controls(AccountId account_id) const {
    return controls_.get_finalized_controls(account_id, get_finalized_record(account_id));
  }
  /// See ControlTable::set_listener().
  void set_control_listener(std::function<void(AccountId)> listener) { controls_.set_listener(std::move(listener)); }
  const Registry& get_registry() const { return registry_; }
  const Registry& get_finalized_registry() const {
    const VersionLog::GlobalState* state = versions_.find_finalized_state();
    return state != nullptr ? state->registry : registry_;
  }
  const NonceTable& get_nonce_table() const { return nonce_table_; }
  const AccountIds& get_ids() const { return ids_; }
  const EntryCounts& get_entry_counts() const { return entry_counts_; }
  const ReservationTable& get_reservations() const { return reservations_; }
  const VersionLog& get_versions() const { return versions_; }

 private:
  StateReader make_reader() const;
  auto make_writer();
  void apply_transaction(const Transaction& transaction, Outcome outcome, const BlockDescriptor& descriptor);
  void start_generation(const GenerationStart& start, const BlockDescriptor& descriptor);
  void remove_accounts(uint32_t count);
  void prefetch_keys(std::span<const Transaction> transactions) const;
  void prefetch_records(std::span<const Transaction> transactions) const;
  /// Is called for each `index` of a forward pass.
  void prefetch_ahead(std::span<const Transaction> transactions, size_t index) const;

  FlatArray<AccountRecord> records_;
  KeyTable keys_;
  NonceTable nonce_table_;
  AccountIds ids_;
  EntryCounts entry_counts_;
  ReservationTable reservations_;
  ControlTable controls_;
  Registry registry_;
  VersionLog versions_{records_, nonce_table_};
};

}  // namespace proofledger
