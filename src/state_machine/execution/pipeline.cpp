#include "execution/pipeline.hpp"

#include "base/assert.hpp"
#include "base/hex.hpp"
#include "runtime/event_trace.hpp"

namespace proofledger {
namespace {

using Kind = CommitCall::Kind;

constexpr unsigned witness_thread_count_max = 4;
/// The commit thread extracts the paths of this many id slots itself, sooner than the protocol thread passes them on.
constexpr size_t inline_slot_count_max = 16;

/// Returns a callback for an optional result, which passes on only a present one.
template <typename Callback>
auto ignore_skipped_call(Callback on_done) {
  return [on_done = std::move(on_done)](auto result) {
    if (result) on_done(std::move(*result));
  };
}

}  // namespace

Pipeline::Pipeline(Scheduler& scheduler, LedgerState state, std::function<void(const BlockHeader&)> on_committed)
    : execute_queue_(scheduler.create_job_queue("execute", 1)),
      commit_queue_(scheduler),
      witness_queue_(scheduler.create_job_queue("witness", 1)),
      witness_workers_(std::min(get_core_count(), witness_thread_count_max)),
      executor_(std::move(state.executor)),
      committer_(std::move(state.committer)),
      id_store_(std::move(state.id_store)),
      prefetcher_(scheduler),
      on_committed_(std::move(on_committed)),
      finalized_header_(state.header),
      committed_height_(state.header.height),
      commit_requested_height_(state.header.height) {}

template <typename Call>
std::optional<std::invoke_result_t<const Call&>> Pipeline::call_committer(const Call& call) try {
  if (has_committer_failed_) return std::nullopt;
  return call();
} catch (const IdPageError&) {
  has_committer_failed_ = true;
  return std::nullopt;
}

template <typename Call, typename OnDone>
void Pipeline::run_commit_job(CommitCall order, Call call, OnDone on_done) {
  // No witness may overtake the job that appends its block.
  if (!unappended_blocks_.empty() && order.kind != Kind::append) order = {};
  auto work = [this, blocks = std::exchange(unappended_blocks_, {}), call = std::move(call)] {
    return call_committer([&] {
      for (const ExecutedBlockPtr& block : blocks) committer_->append_block(block);
      return call();
    });
  };
  commit_queue_.submit(order, std::move(work), std::move(on_done));
}

template <typename Call, typename OnDone>
void Pipeline::run_read_job(Call call, OnDone on_done) {
  if (is_inside_group_) finalize_committer();
  run_commit_job({Kind::finalized_state}, std::move(call), std::move(on_done));
}

void Pipeline::finalize_committer() {
  is_inside_group_ = false;
  submit_commit_job({Kind::finalized_state},
                    [this, height = finalized_header_.height] { committer_->finalize(height); });
}

void Pipeline::submit_commit_job(const CommitCall& order, Callback call) {
  run_commit_job(
      order,
      [call = std::move(call)] {
        call();
        return std::monostate();
      },
      [](auto /*result*/) {});
}

void Pipeline::select_read_set(const OrderedBlock& block) {
  id_read_set_ = prefetcher_.take_read_set(block.block);
  executor_->set_id_read_set(id_read_set_);
}

void Pipeline::execute_block(OrderedBlockPtr block, const std::optional<Hash>& next_membership_hash) {
  select_read_set(*block);
  const TraceSpan span("execute");
  ExecutedBlockPtr executed = executor_->replay_block(block->block, next_membership_hash);
  append_to_tail(std::move(block), std::move(executed));
}

void Pipeline::start_block(OrderedBlockPtr block, Callback on_ready) {
  select_read_set(*block);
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
  unappended_blocks_.push_back(executed);
  if (descriptor.height > grouped_height_) submit_commit_job({Kind::append}, [] {});
  record_trace_event("block_executed", descriptor.height);
  executor_->set_id_read_set(nullptr);
  tail_.push_back({.ordered = std::move(block),
                   .executed = std::move(executed),
                   .id_read_set = std::exchange(id_read_set_, nullptr),
                   .transaction_total = transaction_total});
  resource_weight_ += tail_.back().get_resource_weight();
}

std::vector<OrderedBlockPtr> Pipeline::roll_back(Height height) {
  std::vector<OrderedBlockPtr> dropped;
  for (Height next = height + 1; next <= get_executed_height(); ++next) dropped.push_back(get_block(next).ordered);
  running_block_.reset();
  id_read_set_.reset();
  prefetcher_.clear_read_set();
  executor_->roll_back(get_executed_height());
  for (; get_executed_height() > height; tail_.pop_back()) {
    resource_weight_ -= tail_.back().get_resource_weight();
    executor_->set_id_read_set(tail_.back().id_read_set);
    executor_->roll_back(get_executed_height() - 1);
  }
  executor_->set_id_read_set(nullptr);
  ambiguous_heights_.erase(ambiguous_heights_.upper_bound(height), ambiguous_heights_.end());
  submit_commit_job({Kind::barrier}, [this, height] { committer_->roll_back(height); });
  committed_height_ = std::min(committed_height_, height);
  commit_requested_height_ = std::min(commit_requested_height_, height);
  return dropped;
}

void Pipeline::commit_through(Height height) {
  while (commit_requested_height_ < std::min(height, get_executed_height())) {
    const Height next = ++commit_requested_height_;
    run_commit_job(
        {Kind::commit, next}, [this, next] { return committer_->commit_block(next); },
        ignore_skipped_call([this](CommittedBlockPtr committed) {
          rewind_cost_meter_.add_block(commit_queue_.get_cursor_time(), committed->header.transaction_count);
          store_committed_block(std::move(committed));
        }));
  }
}

void Pipeline::commit_final_blocks(std::vector<BlockHeader> headers) {
  for (const BlockHeader& header : headers) {
    PROOFLEDGER_ASSERT(header.height == commit_requested_height_ + 1, "the header of height {} follows height {}",
                       header.height, commit_requested_height_);
    tail_.at(commit_requested_height_++ - finalized_header_.height).skips_state_root = &header != &headers.back();
  }
  run_commit_job(
      {Kind::barrier}, [this, headers = std::move(headers)] { return committer_->commit_final_blocks(headers); },
      ignore_skipped_call([this](const std::vector<CommittedBlockPtr>& blocks) {
        for (const CommittedBlockPtr& block : blocks) store_committed_block(block);
      }));
}

void Pipeline::store_committed_block(CommittedBlockPtr committed) {
  const Height height = committed->header.height;
  // The block may have been dropped, or dropped and executed again, since the job was submitted.
  if (height != committed_height_ + 1 || height > get_executed_height()) return;
  TailBlock& block = tail_[height - finalized_header_.height - 1];
  if (block.executed != committed->executed) return;
  block.committed = std::move(committed);
  committed_height_ = height;
  record_trace_event("state_committed", height);
  on_committed_(block.committed->header);
}

TailBlock Pipeline::finalize_block(const BlockHeader& final_header) {
  const BlockHeader* header = find_header(finalized_header_.height + 1);
  PROOFLEDGER_ASSERT(header != nullptr && *header == final_header,
                     "execution of block {} does not give the final header with state root {}", final_header.height,
                     format_hex(final_header.state_root));
  TailBlock block = std::move(tail_.front());
  tail_.pop_front();
  resource_weight_ -= block.get_resource_weight();
  ambiguous_heights_.erase(final_header.height);
  finalized_header_ = final_header;
  finalized_transaction_total_ = block.transaction_total;
  executor_->finalize(final_header.height);
  is_inside_group_ = block.skips_state_root;
  if (!is_inside_group_) finalize_committer();
  return block;
}

void Pipeline::replace_state(std::unique_ptr<Executor> empty_executor, std::function<LedgerState()> load,
                             Callback on_done) {
  PROOFLEDGER_ASSERT(tail_.empty() && !is_replacing_state_, "the state of height {} is in use", get_executed_height());
  is_replacing_state_ = true;
  is_inside_group_ = false;
  prefetcher_.clear_read_set();
  commit_queue_.submit(
      {Kind::barrier},
      [this, old_executor = std::exchange(executor_, std::move(empty_executor)),
       old_ids = std::exchange(id_store_, std::make_shared<IdStore>()), load = std::move(load)]() mutable {
        old_executor.reset();
        committer_.reset();
        old_ids.reset();
        LedgerState state = load();
        committer_ = std::move(state.committer);
        has_committer_failed_ = false;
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

void Pipeline::build_witness(const SegmentRange& range, std::function<void(SegmentWitness)> on_done,
                             std::stop_token stop_token) {
  const auto capture = [this, range, stop_token]() -> std::optional<CapturedWitness> {
    if (stop_token.stop_requested()) return std::nullopt;
    CapturedWitness captured = committer_->capture_witness(range);
    if (captured.count_slots() > inline_slot_count_max) return captured;
    WorkerPool calling_thread(1);
    return CapturedWitness{.witness = complete_witness(std::move(captured), calling_thread)};
  };
  auto on_captured = [this, stop_token = std::move(stop_token),
                      on_done = std::move(on_done)](std::optional<CapturedWitness> captured) {
    if (!captured) return;
    if (!captured->id_paths.empty()) return start_witness_completion(std::move(*captured), stop_token, on_done);
    if (!stop_token.stop_requested()) on_done(std::move(captured->witness));
  };
  run_commit_job({Kind::witness, range.height, range.begin}, capture, ignore_skipped_call(std::move(on_captured)));
}

void Pipeline::start_witness_completion(CapturedWitness captured, std::stop_token stop_token,
                                        std::function<void(SegmentWitness)> on_done) {
  auto complete = [this, stop_token, captured = std::move(captured)]() mutable -> std::optional<SegmentWitness> {
    // It may be the last owner of many nodes, which the protocol thread should not free.
    CapturedWitness owned = std::move(captured);
    if (stop_token.stop_requested()) return std::nullopt;
    try {
      return complete_witness(std::move(owned), witness_workers_);
    } catch (const IdPageError&) {
      // The id store has recorded the failure, so the holder replaces the state.
      return std::nullopt;
    }
  };
  run_job(witness_queue_, std::move(complete),
          [stop_token = std::move(stop_token), on_done = std::move(on_done)](std::optional<SegmentWitness> witness) {
            if (witness && !stop_token.stop_requested()) on_done(std::move(*witness));
          });
}

void Pipeline::compute_checkpoint(Height height, uint32_t transaction_index, std::function<void(Checkpoint)> on_done) {
  run_commit_job(
      {Kind::barrier}, [=, this] { return committer_->compute_checkpoint(height, transaction_index); },
      ignore_skipped_call(std::move(on_done)));
}

void Pipeline::share_prover(std::function<void(AccountProverPtr)> on_done) {
  run_read_job([this] { return AccountProverPtr(committer_); },
               [on_done = std::move(on_done)](const auto& prover) { on_done(prover.value_or(nullptr)); });
}

void Pipeline::prove_finalized_account(AccountId account_id, Nonce first_nonce,
                                       std::function<void(std::optional<AccountProof>)> on_done) {
  run_read_job([=, this] { return committer_->prove_finalized_account(account_id, first_nonce); }, std::move(on_done));
}

void Pipeline::prove_finalized_ids(AccountId account_id, std::vector<PaymentId> ids,
                                   std::function<void(std::optional<IdProof>)> on_done) {
  run_read_job([this, account_id, ids = std::move(ids)] { return committer_->prove_finalized_ids(account_id, ids); },
               std::move(on_done));
}

void Pipeline::pin_finalized_ids(std::function<void(std::optional<PinnedIds>)> on_done) {
  run_read_job(
      [this, id_store = id_store_] {
        return PinnedIds{compute_tree_root(committer_->prove_finalized_account(0, /*first_nonce=*/0)).value(),
                         id_store->pin_tries()};
      },
      std::move(on_done));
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
