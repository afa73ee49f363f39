#include "bench/load_pipeline.hpp"

#include <boost/asio/post.hpp>
#include <boost/asio/use_future.hpp>
#include <thread>

namespace proofledger {
namespace {

/// Transfers are signed two seconds before they are due.
constexpr size_t look_ahead_block_count = 2 * ShardTraffic::blocks_per_second;
/// Their senders are read another six seconds earlier. A read waits for a quorum of holders, which can take longer than
/// a block of the schedule, so reads must overlap.
constexpr size_t read_ahead_block_count = 6 * ShardTraffic::blocks_per_second;
constexpr size_t slice_size_max = 1024;

template <typename Work>
auto post_work(boost::asio::thread_pool& pool, Work work) {
  return boost::asio::post(pool, boost::asio::use_future(std::move(work)));
}

template <typename Value>
bool is_front_ready(const std::deque<std::future<Value>>& futures) {
  return !futures.empty() && futures.front().wait_for(0s) == std::future_status::ready;
}

template <typename Value>
Value take_front(std::deque<std::future<Value>>& futures) {
  Value value = futures.front().get();
  futures.pop_front();
  return value;
}

}  // namespace

LoadPipeline::LoadPipeline(const BenchContext& context, ShardTraffic traffic, TransferSigner signer,
                           const LoadOptions& options)
    : context_(context),
      signer_(std::move(signer)),
      keys_(context.get_first_client().get_chain().chain_id, options, traffic.get_hot_wallet()),
      reorders_nonces_(options.nonce_window_size > 1),
      exchange_interval_(options.exchange_interval),
      unstarted_block_count_(traffic.get_block_count()),
      traffic_(std::move(traffic)),
      nonces_(context.wallet_count, [this](const auto& wallets) { return read_accounts(wallets); }),
      signers_(context.signer_thread_count) {
  if (reorders_nonces_) {
    const uint64_t reference_count =
        options.rate * options.second_count + (options.surge.is_bulk ? 0 : options.count_surge_transfers());
    nonces_.set_shuffle(
        {traffic_.get_hot_wallet(), options.nonce_window_size, reference_count / 2, std::mt19937_64(~options.seed)});
  }
  for (size_t index = 0; index < look_ahead_block_count; ++index) start_next_block();
}

LoadPipeline::~LoadPipeline() {
  is_stopping_ = true;
}

void LoadPipeline::start_next_block() {
  if (unstarted_block_count_ == 0) return;
  --unstarted_block_count_;
  blocks_.push_back(post_work(planner_, [this] { return plan_block(); }));
}

void LoadPipeline::draw_next_block() {
  --undrawn_block_count_;
  auto& [entries, transfers] = drawn_blocks_.emplace_back(DrawnBlock{traffic_.draw_block()});
  transfers.resize(entries.size());
  std::ranges::transform(entries, transfers.begin(), &DrawnTransfer::transfer);
  if (reorders_nonces_) std::ranges::reverse(transfers);
  nonces_.prefetch_senders(transfers);
}

LoadPipeline::PlannedBlock LoadPipeline::plan_block() {
  if (is_stopping_) return make_error("cancelled", "the load has stopped");
  while (undrawn_block_count_ > 0 && drawn_blocks_.size() <= read_ahead_block_count) draw_next_block();
  const auto drawn = std::make_shared<std::vector<DrawnTransfer>>(std::move(drawn_blocks_.front().entries));
  std::vector<PlannedTransfer> transfers = std::move(drawn_blocks_.front().transfers);
  drawn_blocks_.pop_front();
  if (const Status status = nonces_.assign_nonces(transfers); !status) {
    is_stopping_ = true;
    return tl::unexpected(status.error());
  }
  if (reorders_nonces_) std::ranges::reverse(transfers);
  for (size_t index = 0; index < transfers.size(); ++index) (*drawn)[index].transfer = transfers[index];
  std::erase_if(*drawn, [](const DrawnTransfer& entry) { return !entry.is_local; });

  std::deque<SignedSlice> slices;
  for (size_t start = 0; start < drawn->size(); start += slice_size_max) {
    slices.push_back(post_work(signers_, [this, drawn, start] {
      const auto entries = std::span(*drawn).subspan(start, std::min(slice_size_max, drawn->size() - start));
      std::vector<Transaction> transactions;
      for (const DrawnTransfer& entry : entries)
        transactions.push_back(signer_.make_transfer(entry.transfer, entry.transfer.nonce));
      for (size_t offset = 0; exchange_interval_ != 0 && offset < transactions.size(); ++offset) {
        if ((start + offset) % exchange_interval_ == 0) signer_.convert_to_exchange(transactions[offset]);
      }
      keys_.assign_keys(transactions);
      signer_.sign_transfers(transactions);
      std::vector<Submission> submissions(entries.size());
      for (size_t offset = 0; offset < entries.size(); ++offset)
        submissions[offset] = {transactions[offset], entries[offset].tag.encode_tag()};
      return submissions;
    }));
  }
  return slices;
}

// The load outlasts an outage of the whole cluster, up to stall_timeout.
Result<AccountsAnswer> LoadPipeline::read_accounts(const std::vector<AccountId>& wallets) {
  const RunClock clock;
  while (true) {
    Result<AccountsAnswer> answer = context_.get_first_client().fetch_accounts(wallets);
    if (answer || is_stopping_ || clock.get_time() >= context_.stall_timeout) return answer;
    std::this_thread::sleep_for(100ms);
  }
}

void LoadPipeline::wait_until_filled() {
  // The planner is idle once its last block is done, so a marker then queues behind every slice.
  if (!blocks_.empty()) blocks_.back().wait();
  post_work(signers_, [] {}).wait();
}

Result<std::vector<Submission>> LoadPipeline::take_submissions() {
  while (slices_.empty() && is_front_ready(blocks_)) {
    PlannedBlock block = take_front(blocks_);
    PROOFLEDGER_RETURN_IF_ERROR(block);
    slices_ = std::move(*block);
    start_next_block();
  }
  return is_front_ready(slices_) ? take_front(slices_) : std::vector<Submission>();
}

}  // namespace proofledger
