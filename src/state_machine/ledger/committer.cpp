#include "ledger/committer.hpp"

#include <algorithm>
#include <deque>
#include <mutex>
#include <shared_mutex>

#include "base/assert.hpp"
#include "ledger/block_progress.hpp"
#include "ledger/finalized_tree.hpp"
#include "ledger/partial_ids.hpp"
#include "ledger/reservation_rules.hpp"

namespace proofledger {
namespace {

/// From this size on, other threads build a block's outcome tree and its update of the finalized tree.
constexpr size_t parallel_transaction_count_min = 2048;
constexpr unsigned thread_count_max = 8;

/// The point before the transaction `index` of the block at `height`. The index may equal the transaction count.
struct Position {
  Height height = 0;
  uint32_t index = 0;

  auto operator<=>(const Position&) const = default;
};

struct TailBlock {
  ExecutedBlockPtr executed;
  /// Null until the outcomes are first needed. Its header is set when the block is committed.
  std::shared_ptr<CommittedBlock> committed;
  /// Set if the state root after this block has been computed. It also covers the directly preceding blocks without
  /// one.
  std::optional<FinalizedTree::Update> finalized_update;
};

/// A shared mutex whose readers cannot starve a writer.
class WriterFirstMutex {
 public:
  std::unique_lock<std::shared_mutex> lock_for_write() {
    const std::scoped_lock entry_lock(entry_mutex_);
    return std::unique_lock(state_mutex_);
  }
  std::shared_lock<std::shared_mutex> lock_for_read() {
    const std::scoped_lock entry_lock(entry_mutex_);
    return std::shared_lock(state_mutex_);
  }

 private:
  std::mutex entry_mutex_;
  std::shared_mutex state_mutex_;
};

/// Moves its own copy of the accounts through the executor's results, and hashes only when a call needs a root.
class CursorCommitter final : public Committer {
 public:
  explicit CursorCommitter(std::shared_ptr<IdStore> id_store) : ids_(std::move(id_store)) {
    store_.set_control_listener([this](AccountId account_id) { tree_.invalidate_sections(account_id); });
  }

  void reserve_accounts(uint32_t account_count) override { store_.reserve_accounts(account_count); }

  void append_accounts(std::span<const Account> accounts) override {
    store_.append_accounts(accounts);
    initial_root_.reset();
  }

  void set_registry(const Registry& registry) override {
    store_.set_registry(registry);
    initial_root_.reset();
  }

  Hash compute_initial_root() override {
    if (!initial_root_) initial_root_ = tree_.build_root();
    return *initial_root_;
  }

  void start_at(const BlockHeader& header) override {
    PROOFLEDGER_ASSERT(tail_.empty() && compute_initial_root() == header.state_root,
                       "the loaded accounts are not the state of height {}", header.height);
    PROOFLEDGER_ASSERT(!store_.get_registry().currencies.empty(), "the committer has no registry");
    finalized_tree_.reset_nodes(tree_);
    finalized_registry_hash_ = hash_registry(store_.get_finalized_registry());
    finalized_header_ = header;
    committed_height_ = header.height;
    cursor_ = {header.height + 1, 0};
  }

  void append_block(ExecutedBlockPtr block) override {
    const BlockDescriptor& descriptor = block->block->descriptor;
    const Hash& parent_id = tail_.empty() ? finalized_header_.ordering_id : tail_.back().executed->block->ordering_id;
    PROOFLEDGER_ASSERT(descriptor.height == get_last_height() + 1 && descriptor.parent_ordering_id == parent_id,
                       "block {} is not the child of the last appended block {}", descriptor.height, get_last_height());
    tail_.push_back({.executed = std::move(block)});
  }

  void roll_back(Height height) override {
    PROOFLEDGER_ASSERT(height >= finalized_header_.height, "rollback to height {} is below finalized height {}", height,
                       finalized_header_.height);
    if (height >= get_last_height()) return;
    move_cursor(std::min(cursor_, Position{height + 1, 0}));
    if (deferred_update_height_ > height) deferred_update_height_ = 0;
    tail_.resize(height - finalized_header_.height);
    committed_height_ = std::min(committed_height_, height);
  }

  void finalize(Height height) override {
    PROOFLEDGER_ASSERT(height <= committed_height_, "finalized height {} is above committed height {}", height,
                       committed_height_);
    if (height > finalized_header_.height && !get_tail_block(height).finalized_update) verify_state_root(height);
    if (deferred_update_height_ <= height) create_deferred_update();
    move_cursor(std::max(cursor_, Position{height + 1, 0}));
    for (; finalized_header_.height < height; tail_.pop_front()) {
      while (!tail_.front().finalized_update) tail_.pop_front();
      const TailBlock& block = tail_.front();
      const auto lock = mutex_.lock_for_write();
      is_finalizing_ = true;
      run_tasks(2, block.committed->header.transaction_count, [&](size_t task_index) {
        if (task_index == 0) store_.finalize(block.committed->header.height);
        if (task_index == 1) finalized_tree_.apply_update(*block.finalized_update);
      });
      finalized_header_ = block.committed->header;
      finalized_registry_hash_ = hash_registry(store_.get_finalized_registry());
      is_finalizing_ = false;
    }
  }

  CommittedBlockPtr commit_block(Height height) override {
    const TailBlock& block = get_tail_block(height);
    while (committed_height_ < height) commit_next_block();
    return block.committed;
  }

  std::vector<CommittedBlockPtr> commit_final_blocks(std::span<const BlockHeader> headers) override {
    commit_group({std::ranges::upper_bound(headers, committed_height_, {}, &BlockHeader::height), headers.end()});
    std::vector<CommittedBlockPtr> blocks;
    blocks.reserve(headers.size());
    for (const BlockHeader& header : headers) blocks.push_back(commit_block(header.height));
    return blocks;
  }

  SegmentWitness build_witness(const SegmentRange& range) override {
    return complete_witness(capture_witness(range), workers_);
  }

  CapturedWitness capture_witness(const SegmentRange& range) override {
    const Block& block = *get_tail_block(range.height).executed->block;
    const std::span<const Transaction> transactions = block.transactions;
    PROOFLEDGER_ASSERT(
        range.end <= transactions.size() && (range.begin < range.end || range.begin + transactions.size() == 0),
        "[{}, {}) is not a segment of a block of {} transactions", range.begin, range.end, transactions.size());
    SegmentWitness witness{.parent_header = commit_parent(range.height), .descriptor = block.descriptor};
    BlockProgress progress = compute_progress({range.height, range.begin});
    witness.data_frontier = std::move(progress.data_frontier);
    witness.outcome_frontier = std::move(progress.outcome_frontier);
    witness.next_membership_hash = progress.next_membership_hash;
    witness.transactions.assign(transactions.begin() + range.begin, transactions.begin() + range.end);
    witness.account_count = store_.get_account_count();
    witness.account_ids = list_witness_accounts(witness.transactions, witness.account_count);
    witness.state_siblings = tree_.create_multiproof(witness.account_ids);
    witness.accounts = export_witness_accounts(
        witness, store_.get_nonce_table(),
        [this](AccountId account_id) -> const AccountRecord& { return store_.get_record(account_id); });
    for (size_t index = 0; index < witness.accounts.size(); ++index) {
      witness.accounts[index].key = *store_.get_keyed_record(witness.account_ids[index]).key;
      witness.accounts[index].sections = make_sections(ids_.compute_root(witness.account_ids[index]));
      witness.accounts[index].entry_count = store_.get_entry_counts().get_count(witness.account_ids[index]);
      witness.accounts[index].controls = store_.get_controls(witness.account_ids[index]);
    }
    export_witness_reservations(witness, [this](AccountId account_id) -> const ReservationSet& {
      return store_.get_reservation_set(account_id);
    });
    export_witness_registry(store_.get_registry(), hash_registry(store_.get_registry()), witness);
    std::vector<CapturedWitness::IdPaths> id_paths;
    for (auto& [account_id, slots] : list_witness_slots(witness.transactions, witness.account_count)) {
      id_paths.push_back({ids_.get_trie(account_id), std::move(slots)});
    }
    return {std::move(witness), std::move(id_paths)};
  }

  Checkpoint compute_checkpoint(Height height, uint32_t transaction_index) override {
    const BlockDescriptor& descriptor = get_tail_block(height).executed->block->descriptor;
    const BlockHeader parent = commit_parent(height);
    if (transaction_index == 0) return make_boundary_checkpoint(parent);
    PROOFLEDGER_ASSERT(transaction_index < descriptor.transaction_count, "transaction_index {} in a block of {}",
                       transaction_index, descriptor.transaction_count);
    return derive_checkpoint(parent, descriptor, compute_progress({height, transaction_index}));
  }

  AccountProof prove_finalized_account(AccountId account_id, Nonce first_nonce) const override {
    const uint32_t account_count = store_.get_finalized_account_count();
    PROOFLEDGER_ASSERT(account_id < account_count, "account {} is not among {} finalized accounts", account_id,
                       account_count);
    Account account =
        store_.get_nonce_table().export_proven_account(store_.get_finalized_keyed_record(account_id), first_nonce);
    account.sections = make_sections(ids_.get_finalized_root(account_id));
    account.entry_count = store_.get_entry_counts().get_finalized_count(account_id);
    account.reservations = store_.get_finalized_reservation_set(account_id).extract_paths({});
    account.controls = store_.get_finalized_controls(account_id);
    return {account_id, std::move(account), account_count, finalized_tree_.create_proof(store_, ids_, account_id),
            finalized_registry_hash_};
  }

  std::optional<FinalAccountProof> try_prove_account(AccountId account_id, Nonce first_nonce) const override {
    const auto lock = mutex_.lock_for_read();
    if (is_finalizing_ || has_nonce_tree_in_group(account_id)) return std::nullopt;
    return FinalAccountProof{finalized_header_.height, prove_finalized_account(account_id, first_nonce)};
  }

  IdProof prove_finalized_ids(AccountId account_id, std::span<const PaymentId> ids) const override {
    std::vector<IdStatus> statuses;
    statuses.reserve(ids.size());
    for (const PaymentId& id : ids) statuses.push_back(store_.get_ids().find_finalized_status(account_id, id));
    Bytes id_trie = encode(ids_.extract_finalized_paths(account_id, list_proven_slots(statuses)));
    // From the last nonce on, a nonce tree reveals the fewest ranges.
    return make_id_proof(prove_finalized_account(account_id, nonce_max), std::move(statuses), std::move(id_trie));
  }

 private:
  Height get_last_height() const { return finalized_header_.height + tail_.size(); }

  bool has_nonce_tree_in_group(AccountId account_id) const {
    const AccountId first_id = account_id - (account_id % FinalizedTree::group_size);
    const uint32_t count = std::min(FinalizedTree::group_size, store_.get_finalized_account_count() - first_id);
    store_.prefetch_accounts(first_id, size_t{first_id} + count);
    for (uint32_t offset = 0; offset < count; ++offset) {
      const UsedNonces* set = store_.get_nonce_table().find_set(store_.get_finalized_record(first_id + offset));
      if (set != nullptr && !set->tree.is_empty()) return true;
    }
    return false;
  }

  TailBlock& get_tail_block(Height height) {
    PROOFLEDGER_ASSERT(height > finalized_header_.height && height <= get_last_height(),
                       "height {} is outside the unfinalized heights ({}, {}]", height, finalized_header_.height,
                       get_last_height());
    return tail_[height - finalized_header_.height - 1];
  }

  uint32_t get_transaction_count(Height height) {
    return static_cast<uint32_t>(get_tail_block(height).executed->block->transactions.size());
  }

  /// Returns the header of the block before `height`.
  BlockHeader commit_parent(Height height) {
    return height - 1 == finalized_header_.height ? finalized_header_ : commit_block(height - 1)->header;
  }

  void commit_next_block() {
    const Height height = committed_height_ + 1;
    const BlockHeader parent = commit_parent(height);
    const BlockProgress progress = compute_progress({height, get_transaction_count(height)});
    TailBlock& block = get_tail_block(height);
    block.committed->header = derive_header(block.executed->membership->membership.epoch, parent,
                                            block.executed->block->descriptor, progress);
    defer_finalized_update(height);
    committed_height_ = height;
  }

  /// Commits nothing unless the blocks yield all of `headers`, apart from the state roots before the last one.
  void commit_group(std::span<const BlockHeader> headers) {
    if (headers.empty()) return;
    BlockHeader parent = commit_parent(headers.front().height);
    const Height last_height = headers.back().height;
    prepare_position(headers.front().height, {last_height, get_transaction_count(last_height)});
    ids_.update_tries_together();
    if (tree_.update_root() != headers.back().state_root) return;
    for (const BlockHeader& header : headers) {
      const ExecutedBlock& executed = *get_tail_block(header.height).executed;
      const BlockProgress progress =
          make_progress({header.height, get_transaction_count(header.height)}, header.state_root);
      parent = derive_header(executed.membership->membership.epoch, parent, executed.block->descriptor, progress);
      if (parent != header) return;
    }
    for (const BlockHeader& header : headers) get_tail_block(header.height).committed->header = header;
    defer_finalized_update(last_height);
    committed_height_ = last_height;
  }

  /// Computes the root that commit_group() has skipped.
  void verify_state_root(Height height) {
    const Hash state_root = compute_progress({height, get_transaction_count(height)}).state_root;
    PROOFLEDGER_ASSERT(state_root == get_tail_block(height).committed->header.state_root,
                       "execution of block {} does not give the state root of its final header", height);
    defer_finalized_update(height);
  }

  /// The tree must be up to date with the end of the block at `height`.
  void defer_finalized_update(Height height) {
    get_tail_block(height).finalized_update.emplace();
    deferred_update_height_ = height;
  }

  /// Reads only the tree's nodes, so the cursor may move meanwhile.
  void create_deferred_update() {
    const Height height = std::exchange(deferred_update_height_, 0);
    if (height == 0) return;
    std::vector blocks{get_tail_block(height).executed};
    for (Height previous = height - 1;
         previous > finalized_header_.height && !get_tail_block(previous).finalized_update; --previous) {
      blocks.push_back(get_tail_block(previous).executed);
    }
    std::ranges::reverse(blocks);
    get_tail_block(height).finalized_update = FinalizedTree::create_update(tree_, blocks);
  }

  /// Moves the cursor to `position`, and builds the outcomes of the blocks from `first_height` up to it. Must precede
  /// each update of the tree.
  void prepare_position(Height first_height, Position position) {
    std::vector<TailBlock*> blocks;
    size_t transaction_count = 0;
    for (Height height = first_height; height <= position.height; ++height) {
      if (get_tail_block(height).committed) continue;
      blocks.push_back(&get_tail_block(height));
      transaction_count += get_transaction_count(height);
    }
    const auto run_task = [&](size_t task_index) {
      if (task_index == 0) return move_cursor(position);
      if (task_index == 1) return create_deferred_update();
      TailBlock& block = *blocks[task_index - 2];
      block.committed = std::make_shared<CommittedBlock>(
          CommittedBlock{.executed = block.executed,
                         .outcomes = build_block_outcomes(*block.executed->block, block.executed->results)});
    };
    run_tasks(blocks.size() + 2, transaction_count, run_task);
  }

  /// Uses other threads only if the tasks cover enough transactions.
  void run_tasks(size_t task_count, size_t transaction_count, const std::function<void(size_t)>& run_task) {
    if (transaction_count >= parallel_transaction_count_min) return workers_.run_tasks(task_count, run_task);
    for (size_t task_index = 0; task_index < task_count; ++task_index) run_task(task_index);
  }

  /// Moves the cursor to `position` and brings the tree up to date.
  BlockProgress compute_progress(Position position) {
    prepare_position(position.height, position);
    return make_progress(position, tree_.update_root());
  }

  /// The block of `position` must have its outcomes.
  BlockProgress make_progress(Position position, const Hash& state_root) {
    const TailBlock& block = get_tail_block(position.height);
    const ExecutedBlock& executed = *block.executed;
    const BlockOutcomes& outcomes = block.committed->outcomes;
    const auto outcome_count = static_cast<uint32_t>(
        std::ranges::lower_bound(outcomes.transaction_indexes, position.index) - outcomes.transaction_indexes.begin());
    const bool is_changed = executed.change_index && *executed.change_index < position.index;
    return {.data_frontier = executed.block->data_tree.get_frontier(position.index),
            .outcome_frontier = outcomes.tree.get_frontier(outcome_count),
            .state_root = state_root,
            .next_membership_hash = (is_changed ? executed.next_membership : executed.membership)->hash};
  }

  void move_cursor(Position target) {
    while (cursor_.height < target.height) {
      move_cursor_in_block(get_transaction_count(cursor_.height));
      cursor_ = {cursor_.height + 1, 0};
    }
    while (cursor_.height > target.height) {
      move_cursor_in_block(0);
      cursor_ = {cursor_.height - 1, get_transaction_count(cursor_.height - 1)};
    }
    move_cursor_in_block(target.index);
  }

  void move_cursor_in_block(uint32_t index) {
    if (index == cursor_.index) return;
    const auto [begin, end] = std::minmax(index, cursor_.index);
    const ExecutedSpan executed = get_executed_span(*get_tail_block(cursor_.height).executed).get_subspan(begin, end);
    const uint32_t old_account_count = store_.get_account_count();
    if (const auto lock = mutex_.lock_for_write(); index > cursor_.index) {
      store_.apply(executed);
    } else {
      store_.revert(executed);
    }
    cursor_.index = index;
    executed.visit_outcomes([this](const Transaction& transaction, Outcome outcome) {
      visit_modified_accounts(transaction, outcome,
                              [this](AccountId account_id) { tree_.invalidate_account(account_id); });
      visit_used_attempts(transaction, outcome, [this](AccountId account_id, const PaymentAttempt&, AttemptState) {
        tree_.invalidate_sections(account_id);
      });
      invalidate_entry_counts(transaction);
      // The sections of reservations and controls have the salt. Other changes of reservations all use an id of the
      // account.
      if (outcome == Outcome::applied && std::holds_alternative<SaltAccounts>(transaction.operation)) {
        visit_named_accounts(transaction, [this](AccountId account_id) { tree_.invalidate_sections(account_id); });
      }
    });
    const uint32_t account_count = store_.get_account_count();
    if (account_count < old_account_count) tree_.invalidate_account(account_count - 1);
    for (AccountId opened = old_account_count; opened < account_count; ++opened) tree_.invalidate_account(opened);
  }

  /// A count's section also changes with the salt, so this covers every named account.
  void invalidate_entry_counts(const Transaction& transaction) {
    if (std::holds_alternative<EnableEntryCount>(transaction.operation)) tree_.invalidate_sections(transaction.sender);
    if (store_.get_entry_counts().is_empty()) return;
    visit_named_accounts(transaction, [this](AccountId account_id) {
      if (store_.get_entry_counts().get_count(account_id) == 0) return;
      tree_.invalidate_account(account_id);
      tree_.invalidate_sections(account_id);
    });
  }

  /// Held for each change of what try_prove_account() reads. Hashing needs no lock.
  mutable WriterFirstMutex mutex_;
  /// Stays set after an IdPageError, which leaves the finalized version between two heights.
  bool is_finalizing_ = false;
  std::optional<Hash> finalized_registry_hash_;
  IdTrieView ids_;
  /// Its current version is the state at cursor_.
  AccountStore store_{ids_};
  WorkerPool workers_{std::min(get_core_count(), thread_count_max)};
  StateTree tree_{store_, ids_, workers_};
  FinalizedTree finalized_tree_;
  std::optional<Hash> initial_root_;
  BlockHeader finalized_header_;
  /// The blocks above the finalized one. Those up to committed_height_ have headers.
  std::deque<TailBlock> tail_;
  Height committed_height_ = 0;
  /// Unless it is 0, the tree's nodes are those after this block, and its finalized_update is still empty.
  Height deferred_update_height_ = 0;
  /// At most the start of the block after the last appended one.
  Position cursor_;
};

}  // namespace

std::unique_ptr<Committer> Committer::create() {
  return create(std::make_shared<IdStore>());
}

std::unique_ptr<Committer> Committer::create(std::shared_ptr<IdStore> id_store) {
  return std::make_unique<CursorCommitter>(std::move(id_store));
}

}  // namespace proofledger
