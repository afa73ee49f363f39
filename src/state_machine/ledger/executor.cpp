#include "ledger/executor.hpp"

#include <deque>

#include "base/assert.hpp"
#include "ledger/pinned_state.hpp"

namespace proofledger {
namespace {

/// About 15 microseconds.
constexpr size_t step_transaction_count = 64;

struct RunningBlock {
  /// Null once the block is finished or dropped. Its results are those of the transactions so far.
  std::shared_ptr<ExecutedBlock> executed;
  TransitionContext context;
  /// Stands in for the store's registry, whose supplies the steps change.
  Registry initial_registry;
};

/// `executed` must contain an applied change.
void record_membership_change(ExecutedBlock& executed) {
  const std::vector<Transaction>& transactions = executed.block->transactions;
  uint32_t index = 0;
  while (!changes_membership(transactions[index], executed.results.results[index])) ++index;
  HashedMembership next{.membership = derive_next_membership(executed.membership->membership, transactions[index])};
  next.hash = hash_membership(next.membership);
  executed.next_membership = std::make_shared<const HashedMembership>(std::move(next));
  executed.change_index = index;
}

class SequentialExecutor final : public Executor {
 public:
  SequentialExecutor(const ChainContext& chain, Height height, std::shared_ptr<const IdStore> id_store)
      : chain_id_(chain.chain_id),
        lag_max_ms_(compute_lag_max_ms(chain.genesis.proof_profile)),
        finalized_membership_(
            std::make_shared<HashedMembership>(HashedMembership{chain.membership, chain.membership_hash})),
        ids_(std::move(id_store)),
        finalized_height_(height) {
    SequentialExecutor::set_registry(make_genesis_registry(chain.genesis));
    store_.set_control_listener([this](AccountId /*account_id*/) { ++control_change_count_; });
  }

  ~SequentialExecutor() override {
    const std::lock_guard lock(*mutex_);
    if (running_) running_->executed.reset();
  }

  void set_registry(const Registry& registry) override {
    store_.set_registry(registry);
    initial_registry_ = registry;
  }

  void reserve_accounts(uint32_t account_count) override { store_.reserve_accounts(account_count); }

  void append_accounts(std::span<const Account> accounts) override {
    store_.append_accounts(accounts);
    for (const Account& account : accounts) initial_totals_.add_balance(account.currency, account.balance);
  }

  void set_id_read_set(IdReadSetPtr read_set) override {
    const auto pause = pause_execution();
    ids_.set_read_set(std::move(read_set));
  }

  ExecutedBlockPtr replay_block(BlockPtr block, const std::optional<Hash>& next_membership_hash) override {
    start_block(std::move(block));
    TransitionContext& context = running_->context;
    context.rejects_mixed_order_keys =
        context.rules_version == RulesVersion::version_1 && next_membership_hash == get_next_membership()->hash;
    return finish_block();
  }

  ExecutionStep start_block(BlockPtr block) override {
    const Height height = block->descriptor.height;
    PROOFLEDGER_ASSERT(!running_ && height == get_executed_height() + 1, "block {} follows executed height {}", height,
                       get_executed_height());
    running_ = std::make_shared<RunningBlock>(
        RunningBlock{std::make_shared<ExecutedBlock>(), make_next_context(), store_.get_registry()});
    running_->context.set_block(block->descriptor, lag_max_ms_);
    ExecutedBlock& executed = *running_->executed;
    executed.results.initial_account_count = store_.get_account_count();
    executed.results.results.reserve(block->transactions.size());
    executed.block = std::move(block);
    control_change_count_ = 0;
    initial_nonce_leaf_total_ = store_.get_nonce_table().get_leaf_total();
    executed.membership = executed.next_membership = get_next_membership();
    // This saves the finalized registry, so references to it stay valid.
    execute_transactions(*running_, 0);
    return [this, mutex = mutex_, running = running_] {
      const auto lock = mutex->lock_for_step();
      return running->executed && execute_transactions(*running, step_transaction_count);
    };
  }

  ExecutedBlockPtr finish_block() override {
    const auto pause = pause_execution();
    const std::shared_ptr<RunningBlock> running = std::move(running_);
    execute_transactions(*running, SIZE_MAX);
    running->executed->were_payments_suspended = get_executed_registry().are_payments_suspended();
    running->executed->generation_start = store_.execute_generation_start(*running->executed->block, running->context);
    running->executed->control_change_count = control_change_count_;
    const uint64_t leaf_total = std::max(store_.get_nonce_table().get_leaf_total(), initial_nonce_leaf_total_);
    running->executed->added_nonce_leaf_count = static_cast<uint32_t>(leaf_total - initial_nonce_leaf_total_);
    if (running->context.membership == nullptr) record_membership_change(*running->executed);
    return tail_.emplace_back(std::move(running->executed));
  }

  std::unique_lock<StepMutex> pause_execution() const override {
    return running_ ? std::unique_lock(*mutex_) : std::unique_lock<StepMutex>();
  }

  void roll_back(Height height) override {
    PROOFLEDGER_ASSERT(height >= finalized_height_, "rollback to height {} is below finalized height {}", height,
                       finalized_height_);
    const auto pause = pause_execution();
    if (running_) {
      const ExecutedBlockPtr partial = std::move(std::exchange(running_, nullptr)->executed);
      store_.revert(get_executed_span(*partial).get_subspan(0, partial->results.results.size()));
    }
    for (; get_executed_height() > height; tail_.pop_back()) store_.revert(get_executed_span(*tail_.back()));
  }

  void finalize(Height height) override {
    PROOFLEDGER_ASSERT(height <= get_executed_height(), "finalized height {} is above executed height {}", height,
                       get_executed_height());
    const auto pause = pause_execution();
    for (; finalized_height_ < height; ++finalized_height_) {
      if (snapshot_) snapshot_->save_overwritten_accounts();
      store_.finalize(finalized_height_ + 1);
      finalized_membership_ = tail_.front()->next_membership;
      tail_.pop_front();
    }
  }

  Height get_executed_height() const override { return finalized_height_ + tail_.size(); }
  Height get_finalized_height() const override { return finalized_height_; }
  uint32_t get_account_count() const override {
    const auto pause = pause_execution();
    return store_.get_account_count();
  }

  uint32_t get_finalized_account_count() const override {
    const auto pause = pause_execution();
    return store_.get_finalized_account_count();
  }

  const Registry& get_executed_registry() const override {
    return running_ ? running_->initial_registry : store_.get_registry();
  }
  const Registry& get_finalized_registry() const override { return store_.get_finalized_registry(); }

  const HashedMembershipPtr& get_finalized_membership() const override { return finalized_membership_; }
  Epoch get_next_epoch() const override { return get_next_membership()->membership.epoch; }

  std::optional<SkipReason> find_skip_reason(const Transaction& transaction, uint64_t timestamp_ms) const override {
    const auto pause = pause_execution();
    TransitionContext context = make_next_context();
    context.timestamp_ms = timestamp_ms;
    return store_.find_skip_reason(transaction, context);
  }

  NonceState get_attempt_use(AccountId account_id, const PaymentAttempt& payment) const override {
    const auto pause = pause_execution();
    if (store_.get_ids().get_state(account_id, payment) == AttemptState::unused) return NonceState::unused;
    const bool is_finalized = store_.get_ids().get_finalized_state(account_id, payment) != AttemptState::unused;
    return is_finalized ? NonceState::finalized : NonceState::pending;
  }

  AttemptState get_finalized_attempt_state(AccountId account_id, const PaymentAttempt& payment) const override {
    const auto pause = pause_execution();
    return store_.get_ids().get_finalized_state(account_id, payment);
  }

  IdStatus find_finalized_id_status(AccountId account_id, const PaymentId& id) const override {
    const auto pause = pause_execution();
    return store_.get_ids().find_finalized_status(account_id, id);
  }

  std::optional<AccountMode> find_executed_mode(AccountId account_id) const override {
    const auto pause = pause_execution();
    if (!has_account(account_id, store_.get_account_count())) return std::nullopt;
    return store_.get_record(account_id).get_mode();
  }

  std::optional<AccountMode> find_finalized_mode(AccountId account_id) const override {
    const auto pause = pause_execution();
    if (!has_account(account_id, store_.get_finalized_account_count())) return std::nullopt;
    return store_.get_finalized_record(account_id).get_mode();
  }

  std::optional<CurrencyCode> find_currency(AccountId account_id) const override {
    const auto pause = pause_execution();
    if (!has_account(account_id, store_.get_account_count())) return std::nullopt;
    return store_.get_record(account_id).currency;
  }

  NonceState get_nonce_state(AccountId account_id, Nonce nonce) const override {
    const auto pause = pause_execution();
    const auto is_used = [&](const AccountRecord& record) {
      return store_.get_nonce_table().is_any_nonce_used(record, {nonce, nonce});
    };
    if (account_id >= store_.get_account_count() || !is_used(store_.get_record(account_id))) return NonceState::unused;
    return is_used(store_.get_finalized_record(account_id)) ? NonceState::finalized : NonceState::pending;
  }

  uint64_t get_nonce_leaf_total() const override {
    const auto pause = pause_execution();
    return store_.get_nonce_table().get_leaf_total();
  }

  uint32_t count_nonce_leaves(AccountId account_id) const override {
    const auto pause = pause_execution();
    return store_.get_nonce_table().count_leaves(store_.get_record(account_id));
  }

  bool fits_full_nonce_tree(AccountId account_id, NonceRange range) const override {
    const auto pause = pause_execution();
    return store_.get_nonce_table().fits_full_tree(store_.get_record(account_id), range);
  }

  // One salt hides a whole subtree. Its first account is the oldest, and so the last to get one.
  std::optional<AccountId> find_exposed_account(AccountId account_id) const override {
    const auto pause = pause_execution();
    for (const MerklePosition sibling :
         list_sibling_positions(store_.get_finalized_account_count(), {&account_id, 1})) {
      const AccountId first_id = sibling.index << sibling.level;
      if (store_.get_finalized_record(first_id).salt == 0) return first_id;
    }
    return std::nullopt;
  }

  Amount get_executed_balance(AccountId account_id) const override {
    const auto pause = pause_execution();
    if (account_id >= store_.get_account_count()) return 0;
    // Admission reads the balances of a list of senders, and then their keys.
    store_.prefetch_accounts(account_id & ~1U, size_t{account_id} + 1);
    return store_.get_record(account_id).balance;
  }

  uint64_t get_reservation_total() const override {
    const auto pause = pause_execution();
    return store_.get_reservations().get_total_count();
  }

  uint32_t count_reservations(AccountId account_id) const override {
    const auto pause = pause_execution();
    return store_.get_reservation_set(account_id).get_count();
  }

  std::vector<OpenReservation> list_expired_reservations(uint64_t time_ms, size_t count_max) const override {
    const auto pause = pause_execution();
    return store_.get_reservations().list_expired(time_ms, count_max);
  }

  std::optional<PublicKey> find_finalized_key(AccountId account_id) const override {
    const auto pause = pause_execution();
    if (!has_account(account_id, store_.get_finalized_account_count())) return std::nullopt;
    return *store_.get_finalized_keyed_record(account_id).key;
  }

  OptionalControls get_finalized_controls(AccountId account_id) const override {
    const auto pause = pause_execution();
    return store_.get_finalized_controls(account_id);
  }

  bool is_any_nonce_finalized(AccountId account_id, NonceRange range) const override {
    const auto pause = pause_execution();
    return account_id < store_.get_finalized_account_count() &&
           store_.get_nonce_table().is_any_nonce_used(store_.get_finalized_record(account_id), range);
  }

  std::optional<Account> find_executed_account(AccountId account_id) const override {
    const auto pause = pause_execution();
    if (!has_account(account_id, store_.get_account_count())) return std::nullopt;
    Account account = store_.get_nonce_table().describe_account(store_.get_keyed_record(account_id));
    account.entry_count = store_.get_entry_counts().get_count(account_id);
    account.reservations = store_.get_reservation_set(account_id).extract_paths({});
    account.controls = store_.get_controls(account_id);
    return account;
  }

  std::optional<Account> find_finalized_account(AccountId account_id) const override {
    const auto pause = pause_execution();
    if (!has_account(account_id, store_.get_finalized_account_count())) return std::nullopt;
    Account account = store_.get_nonce_table().describe_account(store_.get_finalized_keyed_record(account_id));
    account.entry_count = store_.get_entry_counts().get_finalized_count(account_id);
    account.reservations = store_.get_finalized_reservation_set(account_id).extract_paths({});
    account.controls = store_.get_finalized_controls(account_id);
    return account;
  }

  uint32_t begin_snapshot() override {
    const auto pause = pause_execution();
    CurrencyTotals expected_totals = initial_totals_;
    expected_totals.add_supply_changes(initial_registry_, store_.get_finalized_registry());
    snapshot_.emplace(store_, expected_totals);
    return store_.get_finalized_account_count();
  }

  AccountChunkReader copy_snapshot_accounts(uint32_t count_max) override {
    const auto pause = pause_execution();
    if (!snapshot_) return [] { return std::vector<Account>(); };
    AccountChunkReader read_chunk = snapshot_->copy_accounts(count_max);
    if (snapshot_->is_fully_read()) snapshot_.reset();
    return read_chunk;
  }

 private:
  /// Returns false for a placeholder. `account_count` is that of the executed or the finalized state.
  bool has_account(AccountId account_id, uint32_t account_count) const {
    return account_id < account_count && store_.get_record(account_id).get_mode() != AccountMode::placeholder;
  }

  /// Returns true if transactions remain.
  bool execute_transactions(RunningBlock& running, size_t count_max) {
    const Block& block = *running.executed->block;
    std::vector<ExecutionResult>& results = running.executed->results.results;
    store_.execute(block, std::min(count_max, block.transactions.size() - results.size()), running.context, results);
    return results.size() < block.transactions.size();
  }

  const HashedMembershipPtr& get_next_membership() const {
    return tail_.empty() ? finalized_membership_ : tail_.back()->next_membership;
  }

  TransitionContext make_next_context() const {
    return {
        .height = get_executed_height() + 1, .chain_id = chain_id_, .membership = &get_next_membership()->membership};
  }

  Hash chain_id_;
  uint64_t lag_max_ms_;
  /// The membership of the block after the finalized one.
  HashedMembershipPtr finalized_membership_;
  IdOverlayView ids_;
  AccountStore store_{ids_};
  CurrencyTotals initial_totals_;
  Registry initial_registry_;
  /// The next two describe the last started block.
  uint32_t control_change_count_ = 0;
  uint64_t initial_nonce_leaf_total_ = 0;
  Height finalized_height_;
  /// The executed blocks above finalized_height_.
  std::deque<ExecutedBlockPtr> tail_;
  std::optional<PinnedState> snapshot_;
  /// Guards store_ while a block runs. An ExecutionStep can outlive the executor.
  std::shared_ptr<StepMutex> mutex_ = std::make_shared<StepMutex>();
  std::shared_ptr<RunningBlock> running_;
};

}  // namespace

std::unique_ptr<Executor> Executor::create(const ChainContext& chain, Height height) {
  return create(chain, height, std::make_shared<IdStore>());
}

std::unique_ptr<Executor> Executor::create(const ChainContext& chain, Height height,
                                           std::shared_ptr<const IdStore> id_store) {
  return std::make_unique<SequentialExecutor>(chain, height, std::move(id_store));
}

}  // namespace proofledger
