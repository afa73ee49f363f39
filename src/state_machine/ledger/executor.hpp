#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "ledger/account.hpp"
#include "ledger/attempt.hpp"
#include "ledger/block.hpp"
#include "ledger/step_mutex.hpp"

namespace proofledger {

class IdReadSet;
class IdStore;

struct HashedMembership {
  Membership membership;
  Hash hash;
};
using HashedMembershipPtr = std::shared_ptr<const HashedMembership>;

/// Immutable, so the executor and the committer share it across threads.
struct ExecutedBlock {
  BlockPtr block;
  BlockResults results;
  /// The memberships of this block and of the next. Null in a block that was rebuilt from stored results.
  HashedMembershipPtr membership;
  HashedMembershipPtr next_membership;
  /// The index of the transaction that changes the membership. If there is one, the block is its epoch's last.
  std::optional<uint32_t> change_index;
  /// Set if the block starts a generation. It points into `block`.
  const GenerationStart* generation_start = nullptr;
  /// Before that start, for its rollback.
  bool were_payments_suspended = false;
  /// For sum_state_weights(). Both are 0 in a block that was rebuilt from stored results.
  uint32_t control_change_count = 0;
  uint32_t added_nonce_leaf_count = 0;
};
using ExecutedBlockPtr = std::shared_ptr<const ExecutedBlock>;

/// Returns copied accounts. The readers of one snapshot may run on any thread, each at most once and in order.
using AccountChunkReader = std::function<std::vector<Account>()>;

/// Executes the next few transactions of a running block, and returns false if none remains. It may run on any thread,
/// and does nothing once that block is finished or dropped.
using ExecutionStep = std::function<bool()>;

enum class NonceState : uint8_t { unused, pending, finalized };

/// The accounts after the last executed block and after the finalized block. It keeps the blocks in between, to undo
/// them. Except for a governance change, it hashes only slots and checks no signature. One thread makes all calls.
/// No function that finds an account returns a placeholder.
class Executor {
 public:
  /// Creates an executor without accounts, whose executed and finalized height is `height`. `chain` is the
  /// context of the block after `height`. The executor derives all later memberships from the blocks.
  static std::unique_ptr<Executor> create(const ChainContext& chain, Height height);
  /// `id_store` has the ids of the initial state. The executor keeps later ones in memory until a committer of the same
  /// blocks has added them to it.
  static std::unique_ptr<Executor> create(const ChainContext& chain, Height height,
                                          std::shared_ptr<const IdStore> id_store);
  virtual ~Executor() = default;

  /// See AccountStore::reserve_accounts().
  virtual void reserve_accounts(uint32_t account_count) = 0;
  /// Loads the next accounts of the initial state. Only before the first execute_block().
  virtual void append_accounts(std::span<const Account> accounts) = 0;
  /// Replaces the genesis registry in the initial state. Only before the first execute_block().
  virtual void set_registry(const Registry& registry) = 0;

  /// Later calls read no page for the slots of `read_set`, which may be null. See IdOverlayView::set_read_set().
  virtual void set_id_read_set(std::shared_ptr<const IdReadSet> read_set) = 0;

  /// `block` must have the height after get_executed_height().
  ExecutedBlockPtr execute_block(BlockPtr block) { return replay_block(std::move(block), std::nullopt); }
  /// Like execute_block(). `next_membership_hash` is that of the block's certified header, if known. It decides only
  /// whether a change of rules version 1 for which adds_mixed_order_key() holds has applied.
  virtual ExecutedBlockPtr replay_block(BlockPtr block, const std::optional<Hash>& next_membership_hash) = 0;
  /// Like execute_block(), but leaves the work to the returned function. `block` must have no governance change. Until
  /// finish_block(), it is *running*: it does not count as executed, but executed accounts show a prefix of it.
  virtual ExecutionStep start_block(BlockPtr block) = 0;
  /// Executes what remains of the running block.
  virtual ExecutedBlockPtr finish_block() = 0;
  /// Suspends the running block. Every read does that too, so this makes a series of reads faster and consistent.
  [[nodiscard]] virtual std::unique_lock<StepMutex> pause_execution() const = 0;
  /// Undoes the running block, and the blocks above `height`, which is at least the finalized height.
  virtual void roll_back(Height height) = 0;
  /// Releases the blocks up to `height`, which is at most the executed height.
  virtual void finalize(Height height) = 0;

  virtual Height get_executed_height() const = 0;
  virtual Height get_finalized_height() const = 0;
  virtual uint32_t get_account_count() const = 0;
  virtual uint32_t get_finalized_account_count() const = 0;
  virtual const Registry& get_executed_registry() const = 0;
  virtual const Registry& get_finalized_registry() const = 0;
  /// Returns that of the block after the finalized one.
  virtual const HashedMembershipPtr& get_finalized_membership() const = 0;
  /// Returns the epoch of the block after the last executed one.
  virtual Epoch get_next_epoch() const = 0;
  /// Returns why the next block would skip `transaction`, or nothing if it would have an outcome.
  virtual std::optional<SkipReason> find_skip_reason(const Transaction& transaction, uint64_t timestamp_ms) const = 0;
  /// Ignores expiry_time_ms.
  std::optional<SkipReason> find_skip_reason(const Transaction& transaction) const {
    return find_skip_reason(transaction, 0);
  }
  // The next three find no used attempt if the account does not exist.
  virtual NonceState get_attempt_use(AccountId account_id, const PaymentAttempt& payment) const = 0;
  virtual AttemptState get_finalized_attempt_state(AccountId account_id, const PaymentAttempt& payment) const = 0;
  virtual IdStatus find_finalized_id_status(AccountId account_id, const PaymentId& id) const = 0;
  std::optional<uint16_t> find_last_finalized_attempt(AccountId account_id, const PaymentId& id) const {
    const IdStatus status = find_finalized_id_status(account_id, id);
    return status.state != AttemptState::unused ? std::optional(status.attempt) : std::nullopt;
  }
  // The next three return nothing if the account does not exist. The currency is that of the executed state.
  virtual std::optional<AccountMode> find_executed_mode(AccountId account_id) const = 0;
  virtual std::optional<AccountMode> find_finalized_mode(AccountId account_id) const = 0;
  virtual std::optional<CurrencyCode> find_currency(AccountId account_id) const = 0;
  /// Returns `unused` if the account does not exist.
  virtual NonceState get_nonce_state(AccountId account_id, Nonce nonce) const = 0;
  /// Returns the sum of count_nonce_leaves() over all accounts.
  virtual uint64_t get_nonce_leaf_total() const = 0;
  // The next two are NonceTable's count_leaves() and fits_full_tree() for the executed state of an existing account.
  virtual uint32_t count_nonce_leaves(AccountId account_id) const = 0;
  virtual bool fits_full_nonce_tree(AccountId account_id, NonceRange range) const = 0;
  /// Returns 0 if the account does not exist.
  virtual Amount get_executed_balance(AccountId account_id) const = 0;
  // The next two count the open reservations of the executed state: of all accounts, and of an existing one.
  virtual uint64_t get_reservation_total() const = 0;
  virtual uint32_t count_reservations(AccountId account_id) const = 0;
  /// Returns at most `count_max` reservations of the executed state with an expiry_time_ms below `time_ms`.
  virtual std::vector<OpenReservation> list_expired_reservations(uint64_t time_ms, size_t count_max) const = 0;
  /// Returns an account without a salt that the finalized proof of the existing `account_id` would expose to guesses.
  virtual std::optional<AccountId> find_exposed_account(AccountId account_id) const = 0;
  /// Returns nothing if the finalized state lacks the account.
  virtual std::optional<PublicKey> find_finalized_key(AccountId account_id) const = 0;
  /// The finalized state must have the account.
  virtual OptionalControls get_finalized_controls(AccountId account_id) const = 0;
  virtual bool is_any_nonce_finalized(AccountId account_id, NonceRange range) const = 0;
  // The next two have no nonce_tree, and omit the nonces beyond nonce_range_count_max ranges. For an account with a
  // full tree they take milliseconds.
  virtual std::optional<Account> find_executed_account(AccountId account_id) const = 0;
  virtual std::optional<Account> find_finalized_account(AccountId account_id) const = 0;

  /// Pins the finalized state for read_snapshot_accounts() and returns its account count. Execution, rollback and
  /// finalization may continue meanwhile. It replaces any unfinished snapshot.
  virtual uint32_t begin_snapshot() = 0;
  /// Copies the next at most `count_max` accounts of the pinned state, and unpins it after the last one.
  virtual AccountChunkReader copy_snapshot_accounts(uint32_t count_max) = 0;
  std::vector<Account> read_snapshot_accounts(uint32_t count_max) { return copy_snapshot_accounts(count_max)(); }
};

}  // namespace proofledger
