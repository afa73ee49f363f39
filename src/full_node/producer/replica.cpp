#include "producer/replica.hpp"

#include "execution/replay_limits.hpp"
#include "execution/skipped_change.hpp"
#include "producer/block_deletion.hpp"
#include "producer/epoch_end.hpp"
#include "producer/state_loader.hpp"
#include "producer/tail_limit.hpp"

namespace proofledger {
namespace {

/// One update executes and finalizes about this many transactions each before other events get their turn.
constexpr uint64_t update_transaction_count_max = 32768;
/// The ids of about this many final transactions are read ahead of their execution.
constexpr uint64_t prefetch_transaction_count_max = 2 * update_transaction_count_max;
/// The FinalHeaderQueue has the headers of two groups.
constexpr size_t group_block_count_max = FinalHeaderQueue::window_size_target / 2;
/// After this time an idle committer takes a smaller group, because the next block may never arrive.
constexpr Duration group_timeout = 200ms;
/// A node that is farther behind finality than this many blocks sends its clients elsewhere.
constexpr Height finality_lag_max = 100;

bool can_extend_replay(const Pipeline& pipeline) {
  // The second limit allows full groups of random keys.
  return pipeline.count_transactions() < replay_transaction_count_max &&
         pipeline.get_resource_weight() < (1 + id_slot_weight) * replay_transaction_count_max;
}

Height find_stored_height(const ReplicaStores& stores) {
  const Height final_height = stores.header_store->get_last_header().height;
  const std::vector<BlockKey> keys = stores.block_store->list_blocks(final_height + 1);
  return keys.empty() ? final_height : std::ranges::max(keys).height;
}

}  // namespace

Replica::Replica(const HolderContext& context, const ProducerOptions& options, ReplicaStores& stores, LedgerState state,
                 ReplicaHost& host)
    : context_(context),
      options_(options),
      stores_(stores),
      host_(host),
      pipeline_(context.runtime.scheduler, std::move(state),
                [this](const BlockHeader& header) {
                  host_.on_block_committed(header);
                  context_.request_update();
                }),
      writer_(context_, *stores_.block_store, tree_,
              deletes_old_blocks(options_.producer) ? options_.data_directory / "blocks" : ""),
      fetcher_({.context = context_,
                .tree = tree_,
                .pool = pool_,
                .store = *stores_.block_store,
                .writer = writer_,
                .stored_height = find_stored_height(stores_)}) {}

void Replica::roll_back_to_chain() {
  Height height = pipeline_.get_executed_height();
  while (!tree_.is_on_chain(pipeline_.get_key(height))) --height;
  if (const OrderedBlockPtr& running = pipeline_.get_running_block();
      running && !tree_.is_on_chain(running->block->get_key())) {
    pipeline_.roll_back(pipeline_.get_executed_height());
    host_.on_rolled_back();
  }
  if (height == pipeline_.get_executed_height()) return;
  context_.runtime.logger.info("dropping the unfinalized blocks {} to {}", height + 1, pipeline_.get_executed_height());
  rolled_back_block_count_ += pipeline_.get_executed_height() - height;
  host_.on_blocks_dropped(pipeline_.roll_back(height));
  host_.on_rolled_back();
}

void Replica::prefetch_final_ids() {
  uint64_t transaction_count = 0;
  for (Height height = pipeline_.get_executed_height() + (pipeline_.get_running_block() ? 2 : 1);
       height <= tree_.get_final_height() && transaction_count < prefetch_transaction_count_max; ++height) {
    const BlockTree::Entry* entry = tree_.find_entry(tree_.get_key(height));
    if (entry == nullptr || !entry->data) return;
    pipeline_.prefetch_ids(*entry->data, context_.request_update);
    transaction_count += entry->data->weight + 1;
  }
}

void Replica::execute_blocks() {
  prefetch_final_ids();
  pipeline_.set_grouped_height(has_caught_up() ? 0 : get_final_height());
  if (pipeline_.get_running_block()) {
    // Reads pause the running block, so a busy protocol thread could starve it. It takes over once the next one waits.
    const Height next_height = pipeline_.get_executed_height() + 2;
    const BlockTree::Entry* next =
        next_height <= tree_.get_tip().height ? tree_.find_entry(tree_.get_key(next_height)) : nullptr;
    if (next == nullptr || !next->data) return;
    finish_running_block();
  }
  const uint64_t initial_count = pipeline_.count_transactions();
  for (Height height = pipeline_.get_executed_height() + 1; height <= tree_.get_tip().height; ++height) {
    const BlockTree::Entry* entry = tree_.find_entry(tree_.get_key(height));
    if (entry == nullptr || !entry->data || is_epoch_ending(pipeline_, context_.get_epoch())) return;
    if (!(height <= get_final_height() ? can_extend_replay(pipeline_) : host_.can_extend_tail(height))) return;
    if (pipeline_.count_transactions() - initial_count >= update_transaction_count_max)
      return context_.request_update();
    if (!pipeline_.prefetch_ids(*entry->data, context_.request_update)) return;
    host_.on_execution_started(*entry->data);
    if (entry->data->weight >= options_.producer.concurrent_block_size_min &&
        entry->data->governance_change_count == 0) {
      return pipeline_.start_block(entry->data, [this] {
        finish_running_block();
        host_.on_execution_idle();
      });
    }
    host_.on_block_executed(*entry->data);
    pipeline_.execute_block(entry->data);
    // The fetcher's window and the leader's next block follow the executed height.
    context_.request_update();
  }
}

void Replica::finish_running_block() {
  if (!pipeline_.get_running_block()) return;
  host_.on_block_executed(*pipeline_.get_running_block());
  pipeline_.finish_block();
  context_.request_update();
}

void Replica::revert_skipped_change(const BlockReference* base) {
  for (const Height height : pipeline_.get_ambiguous_heights()) {
    const bool is_certified = base != nullptr && height > context_.chain->base_header.height &&
                              height <= base->height && tree_.is_on_chain({base->height, base->ordering_id});
    const TailBlock block = pipeline_.get_block(height);
    if (!is_change_skipped(block, final_headers_.find_header(height), is_certified ? base : nullptr)) continue;
    context_.runtime.logger.info("executing block {} again, because its certified header skips its membership change",
                                 height);
    host_.on_blocks_dropped(pipeline_.roll_back(height - 1));
    host_.on_rolled_back();
    host_.on_block_executed(*block.ordered);
    pipeline_.execute_block(block.ordered, block.executed->membership->hash);
    return context_.request_update();
  }
}

void Replica::commit_final_blocks() {
  std::vector<BlockHeader> group;
  const auto submit_group = [&] {
    pipeline_.commit_final_blocks(std::exchange(group, {}));
    group_start_time_.reset();
  };
  const Height last_height = has_caught_up() ? 0 : pipeline_.get_executed_height();
  for (Height height = pipeline_.get_commit_requested_height() + 1; height <= last_height; ++height) {
    const BlockHeader* header = final_headers_.find_header(height);
    if (header == nullptr) break;
    group.push_back(*header);
    const uint64_t transaction_count =
        pipeline_.count_transactions(height) - pipeline_.count_transactions(group.front().height - 1);
    if (height == get_final_height() || group.size() == group_block_count_max ||
        transaction_count >= group_transaction_count_max) {
      submit_group();
    }
  }
  if (group.empty()) return group_start_time_.reset();
  if (!group_start_time_) group_start_time_ = context_.get_time();
  if (pipeline_.get_committed_height() + 1 == group.front().height &&
      context_.get_time() >= *group_start_time_ + group_timeout) {
    submit_group();
  }
}

void Replica::finalize_blocks() {
  const Height last_height = std::min(pipeline_.get_committed_height(), tree_.get_durable_height());
  // Receipts need no index, so they wait for it only when its backlog takes as much memory as a full tail.
  const uint64_t index_backlog_max =
      std::max(replay_transaction_count_max, has_current_state() ? compute_tail_size_max(options_.producer) : 0);
  const uint64_t initial_count = finalized_transaction_count_;
  while (const BlockHeader* next = final_headers_.peek_header()) {
    if (next->height > last_height || (catch_up_height_ && next->height > host_.get_released_height())) return;
    // A read of the state inside a group would cost more than the rest of the group.
    if (!pipeline_.is_inside_group()) {
      if (host_.get_index_backlog() > index_backlog_max || host_.must_wait_for_snapshot()) return;
      if (finalized_transaction_count_ - initial_count >= update_transaction_count_max)
        return context_.request_update();
    }
    // Until the hand-over is stored, a restart must execute this block again to find its delta.
    if (awaits_next_epoch(*pipeline_.get_block(next->height).executed, context_.get_epoch())) return;
    const BlockHeader header = *next;
    final_headers_.pop_header();
    const TailBlock block = pipeline_.finalize_block(header);
    writer_.get_fork_meter().record_finalized(*block.ordered);
    tree_.advance_root(header.height);
    finalized_transaction_count_ += header.transaction_count;
    finality_time_ = context_.get_time();
    host_.on_block_finalized(block);
  }
}

Result<LedgerState> Replica::load_local_state() const {
  return load_ledger_state(context_.runtime, *stores_.epochs, options_, *stores_.header_store, PageCheck::all_pages);
}

void Replica::load_snapshot(const BlockHeader& header, std::function<void(const Status&)> on_done) {
  const auto status = std::make_shared<Status>();
  const auto load = [this, header, status] {
    auto state = load_stored_snapshot(context_.runtime, *stores_.epochs, options_, header, PageCheck::all_pages);
    if (state) return state;
    *status = tl::unexpected(state.error());
    context_.runtime.logger.warn("rejecting the snapshot of height {}: {}", header.height, state.error().message);
    return load_local_state();
  };
  replace_state(load, [status, on_done = std::move(on_done)] { on_done(*status); });
}

void Replica::reload_state(Callback on_done) {
  // Clients may have seen the dropped state.
  if (catch_up_height_) catch_up_height_ = std::max(*catch_up_height_, pipeline_.get_finalized_height());
  replace_state([this] { return load_local_state(); }, std::move(on_done));
}

void Replica::replace_state(std::function<Result<LedgerState>()> load, Callback on_done) {
  host_.on_tail_discarded(pipeline_.roll_back(pipeline_.get_finalized_height()));
  host_.on_rolled_back();
  const auto load_or_throw = [load = std::move(load)] {
    Result<LedgerState> state = load();
    if (!state) throw IoError(state.error().message);
    return std::move(*state);
  };
  const auto resume = [this, on_done = std::move(on_done)] {
    context_.runtime.logger.info("continuing from height {}", pipeline_.get_finalized_height());
    final_headers_.clear_window();
    tree_ = BlockTree(pipeline_.get_key(pipeline_.get_finalized_height()));
    writer_.get_fork_meter() = {};
    host_.on_state_replaced();
    on_done();
    context_.request_update();
  };
  pipeline_.replace_state(Executor::create(*context_.chain, pipeline_.get_finalized_height()), load_or_throw, resume);
}

// Clients resend what they had submitted to the previous process. Before the tail is executed, those nonces look
// unused, and the transactions would be ordered and proven again.
void Replica::track_initial_tail(std::optional<Height> head_height) {
  if (has_executed_initial_tail_) return;
  if (head_height) initial_tail_height_ = std::min(initial_tail_height_, *head_height);
  has_executed_initial_tail_ = pipeline_.get_executed_height() >= initial_tail_height_;
}

bool Replica::has_current_state() const {
  return pipeline_.has_state() && !pipeline_.get_id_store()->has_failed() && catch_up_height_ &&
         pipeline_.get_finalized_height() >= *catch_up_height_ && has_executed_initial_tail_;
}

bool Replica::has_caught_up() const {
  // A snapshot, or the replay after a start, can lead above the released height.
  if (pipeline_.get_finalized_height() > host_.get_released_height()) return false;
  return has_current_state() && !is_replaying();
}

Height Replica::get_finalizable_height() const {
  const Height height = pipeline_.get_finalized_height();
  if (height != host_.get_released_height()) return height;
  return std::min(host_.get_releasable_height(), pipeline_.get_committed_height());
}

bool Replica::is_replaying() const {
  return get_finalizable_height() + finality_lag_max < get_final_height();
}

bool Replica::is_committing_old_blocks() const {
  return !pipeline_.has_state() || pipeline_.get_committed_height() + finality_lag_max < get_final_height();
}

void Replica::add_status(NodeStatus& status, uint64_t time_ms) const {
  const Height height = pipeline_.get_finalized_height();
  status.numbers["finalized_height"] = height;
  uint64_t& age_ms = status.numbers["finalized_height_age_ms"];
  age_ms = (context_.get_time() - finality_time_) / 1ms;
  // A restart does not end a stall. Until this process sees a new block become final, the block's own time counts.
  if (height > 0 && height >= get_final_height() && height <= catch_up_height_.value_or(height)) {
    age_ms = std::max(age_ms, time_ms - std::min(time_ms, pipeline_.find_header(height)->timestamp_ms));
  }
  status.numbers["committed_height"] = pipeline_.get_committed_height();
  status.numbers["executed_height"] = pipeline_.get_executed_height();
  status.numbers["unfinalized_transfers"] = pipeline_.count_transactions();
  status.numbers["finalized_transfers_total"] = finalized_transaction_count_;
  status.numbers["generation"] = pipeline_.get_executor().get_finalized_registry().get_generation();
  status.numbers["dropped_blocks_total"] = rolled_back_block_count_;
  if (writer_.is_waiting_for_space()) status.numbers["disk_full"] = 1;
}

}  // namespace proofledger
