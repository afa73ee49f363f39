#include "execution/pipeline.hpp"

#include "base/assert.hpp"
#include "base/hex.hpp"

namespace proofledger {

Pipeline::Pipeline(Scheduler& scheduler, LedgerState state, std::function<void(const BlockHeader&)> on_committed)
    : execute_queue_(scheduler.create_job_queue("execute", 1)),
      commit_queue_(scheduler.create_job_queue("commit", 1)),
      executor_(std::move(state.executor)),
      committer_(std::move(state.committer)),
      id_store_(std::move(state.id_store)),
      prefetcher_(scheduler),
      on_committed_(std::move(on_committed)),
      finalized_header_(state.header),
      committed_height_(state.header.height),
      commit_requested_height_(state.header.height) {}

void Pipeline::execute_block(OrderedBlockPtr block, const std::optional<Hash>& next_membership_hash) {
  ExecutedBlockPtr executed = executor_->replay_block(block->block, next_membership_hash);
  append_to_tail(std::move(block), std::move(executed));
}

void Pipeline::start_block(OrderedBlockPtr block, Callback on_ready) {
  running_block_ = std::move(block);
  execute_queue_.submit(
      [execute_step = executor_->start_block(running_block_->block)] {
        while (execute_step()) continue;
      },
      [this, started = running_block_, on_ready = std::move(on_ready)] {
        if (running_block_ == started) on_ready();
      });
}

void Pipeline::finish_block() {
  append_to_tail(std::exchange(running_block_, nullptr), executor_->finish_block());
}

void Pipeline::append_to_tail(OrderedBlockPtr block, ExecutedBlockPtr executed) {
  const BlockDescriptor& descriptor = block->block->descriptor;
  PROOFLEDGER_ASSERT(descriptor.parent_ordering_id == get_key(get_executed_height()).ordering_id,
                     "block {} is not the child of the executed block {}", descriptor.height, get_executed_height());
  const uint64_t transaction_total = finalized_transaction_total_ + count_transactions() + block->weight;
  if (executed->change_index && descriptor.rules_version == RulesVersion::version_1 &&
      adds_mixed_order_key(executed->membership->membership, executed->next_membership->membership)) {
    ambiguous_heights_.insert(descriptor.height);
  }
  commit_queue_.submit([this, executed] { committer_->append_block(executed); }, [] {});
  memory_weight_ += block->memory_weight;
  tail_.push_back(
      {.ordered = std::move(block), .executed = std::move(executed), .transaction_total = transaction_total});
}

std::vector<OrderedBlockPtr> Pipeline::roll_back(Height height) {
  std::vector<OrderedBlockPtr> dropped;
  for (Height next = height + 1; next <= get_executed_height(); ++next) dropped.push_back(get_block(next).ordered);
  for (const OrderedBlockPtr& block : dropped) memory_weight_ -= block->memory_weight;
  tail_.resize(height - finalized_header_.height);
  ambiguous_heights_.erase(ambiguous_heights_.upper_bound(height), ambiguous_heights_.end());
  running_block_.reset();
  executor_->roll_back(height);
  commit_queue_.submit([this, height] { committer_->roll_back(height); }, [] {});
  committed_height_ = std::min(committed_height_, height);
  commit_requested_height_ = std::min(commit_requested_height_, height);
  return dropped;
}

void Pipeline::commit_through(Height height) {
  while (commit_requested_height_ < std::min(height, get_executed_height())) {
    run_job(
        commit_queue_, [this, next = ++commit_requested_height_] { return committer_->commit_block(next); },
        [this](CommittedBlockPtr committed) { store_committed_block(std::move(committed)); });
  }
}

void Pipeline::store_committed_block(CommittedBlockPtr committed) {
  const Height height = committed->header.height;
  // The block may have been dropped, or dropped and executed again, since the job was submitted.
  if (height != committed_height_ + 1 || height > get_executed_height()) return;
  TailBlock& block = tail_[height - finalized_header_.height - 1];
  if (block.executed != committed->executed) return;
  block.committed = std::move(committed);
  committed_height_ = height;
  on_committed_(block.committed->header);
}

TailBlock Pipeline::finalize_block(const BlockHeader& final_header) {
  const BlockHeader* header = find_header(finalized_header_.height + 1);
  PROOFLEDGER_ASSERT(header != nullptr && *header == final_header,
                     "execution of block {} does not give the final header with state root {}", final_header.height,
                     format_hex(final_header.state_root));
  TailBlock block = std::move(tail_.front());
  tail_.pop_front();
  memory_weight_ -= block.ordered->memory_weight;
  ambiguous_heights_.erase(final_header.height);
  finalized_header_ = final_header;
  finalized_transaction_total_ = block.transaction_total;
  executor_->finalize(final_header.height);
  commit_queue_.submit([this, height = final_header.height] { committer_->finalize(height); }, [] {});
  return block;
}

void Pipeline::replace_state(std::unique_ptr<Executor> empty_executor, std::function<LedgerState()> load,
                             Callback on_done) {
  PROOFLEDGER_ASSERT(tail_.empty() && !is_replacing_state_, "the state of height {} is in use", get_executed_height());
  is_replacing_state_ = true;
  run_job(
      commit_queue_,
      [this, old_executor = std::exchange(executor_, std::move(empty_executor)),
       old_ids = std::exchange(id_store_, std::make_shared<IdStore>()), load = std::move(load)]() mutable {
        old_executor.reset();
        committer_.reset();
        old_ids.reset();
        LedgerState state = load();
        committer_ = std::move(state.committer);
        return state;
      },
      [this, on_done = std::move(on_done)](LedgerState state) {
        executor_ = std::move(state.executor);
        id_store_ = std::move(state.id_store);
        finalized_header_ = state.header;
        committed_height_ = commit_requested_height_ = state.header.height;
        is_replacing_state_ = false;
        on_done();
      });
}

void Pipeline::build_witness(const SegmentRange& range, std::function<void(SegmentWitness)> on_done) {
  run_job(commit_queue_, [this, range] { return committer_->build_witness(range); }, std::move(on_done));
}

void Pipeline::compute_checkpoint(Height height, uint32_t transaction_index, std::function<void(Checkpoint)> on_done) {
  run_job(
      commit_queue_, [=, this] { return committer_->compute_checkpoint(height, transaction_index); },
      std::move(on_done));
}

void Pipeline::prove_finalized_account(AccountId account_id, Nonce first_nonce,
                                       std::function<void(AccountProof)> on_done) {
  run_job(
      commit_queue_, [=, this] { return committer_->prove_finalized_account(account_id, first_nonce); },
      std::move(on_done));
}

void Pipeline::prove_finalized_ids(AccountId account_id, std::vector<PaymentId> ids,
                                   std::function<void(std::optional<IdProof>)> on_done) {
  run_job(
      commit_queue_,
      [this, account_id, ids = std::move(ids)]() -> std::optional<IdProof> {
        try {
          return committer_->prove_finalized_ids(account_id, ids);
        } catch (const IdPageError&) {
          return std::nullopt;
        }
      },
      std::move(on_done));
}

void Pipeline::pin_finalized_ids(std::function<void(const Hash&, IdTries)> on_done) {
  run_job(
      commit_queue_,
      [this, id_store = id_store_] {
        return std::pair(compute_tree_root(committer_->prove_finalized_account(0, /*first_nonce=*/0)).value(),
                         id_store->pin_tries());
      },
      [on_done = std::move(on_done)](std::pair<Hash, IdTries> pinned) {
        on_done(pinned.first, std::move(pinned.second));
      });
}

BlockKey Pipeline::get_key(Height height) const {
  if (height == finalized_header_.height) return {height, finalized_header_.ordering_id};
  return get_block(height).get_key();
}

const TailBlock* Pipeline::find_block(const BlockKey& key) const {
  if (key.height <= finalized_header_.height || key.height > get_executed_height()) return nullptr;
  const TailBlock& block = get_block(key.height);
  return block.get_key() == key ? &block : nullptr;
}

const BlockHeader* Pipeline::find_header(Height height) const {
  if (height == finalized_header_.height) return &finalized_header_;
  if (height < finalized_header_.height || height > committed_height_) return nullptr;
  return &get_block(height).committed->header;
}

uint64_t Pipeline::count_transactions(Height height) const {
  if (height <= finalized_header_.height) return 0;
  return get_block(height).transaction_total - finalized_transaction_total_;
}

}  // namespace proofledger
