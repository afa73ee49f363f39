#pragma once

#include <atomic>
#include <boost/asio/thread_pool.hpp>
#include <deque>
#include <future>

#include "bench/bench_context.hpp"
#include "bench/sender_nonces.hpp"
#include "bench/shard_traffic.hpp"
#include "bench/transfer_keys.hpp"

namespace proofledger {

/// Prepares the transfers of a generated load a few seconds ahead of their use: one thread draws them and assigns their
/// nonces, whose reads it has started earlier, and a pool signs them. The tag of each submission is an encoded
/// TransferTag.
class LoadPipeline {
 public:
  LoadPipeline(const BenchContext& context, ShardTraffic traffic, TransferSigner signer, const LoadOptions& options);
  LoadPipeline(const LoadPipeline&) = delete;
  LoadPipeline& operator=(const LoadPipeline&) = delete;
  ~LoadPipeline();

  /// Blocks until the initial look-ahead is signed.
  void wait_until_filled();
  /// Returns the next submissions in order without blocking; none if the threads are behind or all were taken.
  Result<std::vector<Submission>> take_submissions();
  /// Returns true once all submissions were taken.
  bool is_exhausted() const { return blocks_.empty() && slices_.empty(); }

 private:
  using SignedSlice = std::future<std::vector<Submission>>;
  using PlannedBlock = Result<std::deque<SignedSlice>>;

  struct DrawnBlock {
    std::vector<DrawnTransfer> entries;
    /// Those of `entries`, in the order in which they get their nonces.
    std::vector<PlannedTransfer> transfers;
  };

  void start_next_block();
  void draw_next_block();
  PlannedBlock plan_block();
  Result<AccountsAnswer> read_accounts(const std::vector<AccountId>& wallets);

  const BenchContext& context_;
  const TransferSigner signer_;
  const TransferKeys keys_;
  const bool reorders_nonces_;
  const uint32_t exchange_interval_;
  uint64_t unstarted_block_count_;
  std::deque<std::future<PlannedBlock>> blocks_;
  /// The slices of the block that was last taken from blocks_.
  std::deque<SignedSlice> slices_;
  std::atomic<bool> is_stopping_ = false;

  // Used on the planner thread only.
  ShardTraffic traffic_;
  uint64_t undrawn_block_count_ = traffic_.get_block_count();
  std::deque<DrawnBlock> drawn_blocks_;
  SenderNonces nonces_;

  // The planner posts to the signers, so it is destroyed first.
  boost::asio::thread_pool signers_;
  boost::asio::thread_pool planner_{1};
};

}  // namespace proofledger
