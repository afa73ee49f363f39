#include "execution/final_block_pipeline.hpp"

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>

#include "base/hex.hpp"
#include "execution/replay_limits.hpp"

namespace proofledger {
namespace {

/// Bounds the memory of blocks without transactions.
constexpr size_t block_count_max = 256;

template <typename Value>
bool is_ready(const std::future<Value>& future) {
  return future.wait_for(std::chrono::seconds(0)) == std::future_status::ready;
}

}  // namespace

struct FinalBlockPipeline::Thread {
  /// Used only by jobs.
  std::exception_ptr exception;
  /// Its destructor waits for the running job, and drops the others.
  boost::asio::thread_pool pool{1};
};

FinalBlockPipeline::FinalBlockPipeline(Executor& executor, Committer& committer, RootCheck root_check)
    : executor_(executor),
      committer_(committer),
      root_check_(root_check),
      group_end_height_(executor.get_finalized_height()),
      thread_(std::make_unique<Thread>()) {}

FinalBlockPipeline::~FinalBlockPipeline() = default;

std::future<std::vector<CommittedBlockPtr>> FinalBlockPipeline::submit_job(
    std::function<std::vector<CommittedBlockPtr>()> call) {
  std::packaged_task task([&exception = thread_->exception, call = std::move(call)] {
    if (exception) std::rethrow_exception(exception);
    try {
      return call();
    } catch (...) {
      exception = std::current_exception();
      throw;
    }
  });
  auto result = task.get_future();
  boost::asio::post(thread_->pool, std::move(task));
  return result;
}

void FinalBlockPipeline::add_block(CertifiedBlock block) {
  const uint64_t weight = sum_weights(block.block->transactions);
  executor_.set_id_read_set(std::move(block.id_read_set));
  blocks_.push_back(
      {block.header, executor_.replay_block(std::move(block.block), block.header.next_membership_hash), weight});
  executor_.set_id_read_set(nullptr);
  weight_ += weight;
  ungrouped_weight_ += weight;
  ++ungrouped_count_;
  if (root_check_ == RootCheck::every_block || groups_.empty() || is_ready(groups_.back()) ||
      ungrouped_weight_ >= group_transaction_count_max) {
    submit_group();
  }
}

void FinalBlockPipeline::submit_group() {
  const auto first = blocks_.end() - static_cast<ptrdiff_t>(std::exchange(ungrouped_count_, 0));
  ungrouped_weight_ = 0;
  groups_.push_back(submit_job(
      [&committer = committer_, finalized_height = group_end_height_, group = std::vector(first, blocks_.end())] {
        committer.finalize(finalized_height);
        std::vector<BlockHeader> headers;
        headers.reserve(group.size());
        for (const PendingBlock& block : group) {
          committer.append_block(block.executed);
          headers.push_back(block.header);
        }
        return committer.commit_final_blocks(headers);
      }));
}

bool FinalBlockPipeline::should_finalize() const {
  // Without groups, a long queue gains nothing, and keeps a version of the ids for each block.
  const uint64_t weight_max =
      root_check_ == RootCheck::every_block ? block_transaction_count_max : replay_transaction_count_max;
  if (blocks_.size() >= block_count_max || (weight_ >= weight_max && blocks_.size() > 1)) return true;
  return !committed_blocks_.empty() || (!groups_.empty() && is_ready(groups_.front()));
}

Result<CommittedBlockPtr> FinalBlockPipeline::finalize_block() {
  if (committed_blocks_.empty()) {
    // The second thread would be idle while this one finalizes.
    if (ungrouped_count_ != 0 && groups_.size() <= 1) submit_group();
    const std::vector<CommittedBlockPtr> group = groups_.front().get();
    groups_.pop_front();
    committed_blocks_.assign(group.begin(), group.end());
  }
  CommittedBlockPtr committed = committed_blocks_.front();
  const BlockHeader& header = blocks_.front().header;
  if (committed->header != header) {
    return make_error("header_mismatch",
                      "the replay of block {} yields header {} with state root {}, but header {} with state root {} "
                      "is final",
                      header.height, format_hex(hash_header(committed->header)),
                      format_hex(committed->header.state_root), format_hex(hash_header(header)),
                      format_hex(header.state_root));
  }
  executor_.finalize(header.height);
  committed_blocks_.pop_front();
  if (committed_blocks_.empty()) group_end_height_ = header.height;
  weight_ -= blocks_.front().weight;
  blocks_.pop_front();
  return committed;
}

void FinalBlockPipeline::stop() {
  group_end_height_ = executor_.get_finalized_height();
  submit_job([&committer = committer_, height = group_end_height_] {
    committer.roll_back(height);
    committer.finalize(height);
    return std::vector<CommittedBlockPtr>();
  }).get();
  executor_.roll_back(group_end_height_);
  blocks_.clear();
  groups_.clear();
  committed_blocks_.clear();
  weight_ = ungrouped_weight_ = ungrouped_count_ = 0;
}

}  // namespace proofledger
