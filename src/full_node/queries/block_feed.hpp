#pragma once

#include "queries/final_blocks.hpp"
#include "queries/watcher_index.hpp"

namespace proofledger {

/// The OutcomeFeed of a ClientService. A thread of its own matches the blocks with the watchers.
class BlockFeed final : public OutcomeFeed {
 public:
  BlockFeed(const ClientService::Dependencies& dependencies, TimestampIndex& timestamps);

  WatcherId add_watcher(const GrantPtr& accounts, NoticeHandler on_notice) override;
  void remove_watcher(WatcherId id) override;
  std::optional<BlockReference> get_reported_block() const override { return reported_block_; }

  void add_final_block(const CommittedBlockPtr& block);
  /// Reports as missed the final blocks that add_final_block() has not received, as after the load of a snapshot.
  void handle_replaced_state();
  void add_status(NodeStatus& status) const;

 private:
  struct Watcher {
    GrantPtr accounts;
    NoticeHandler on_notice;
  };
  struct MatchedBlock {
    /// Null if there is no match, or the block's times or certificate are unreadable.
    std::shared_ptr<FeedBlock> block;
    /// By selection.
    std::vector<std::vector<WatcherId>> watcher_ids;
  };

  /// Runs on the feed's thread.
  MatchedBlock match_block(const CommittedBlockPtr& committed, const std::optional<TimeRange>& clocks) const;
  void report_block(const BlockHeader& header, MatchedBlock matched);
  void report_missed_blocks(Height last_height);
  void send_notice(WatcherId id, const FeedNotice& notice) const;

  ClientService::Dependencies dependencies_;
  TimestampIndex& timestamps_;
  /// Created for the first watcher.
  JobQueue* job_queue_ = nullptr;
  /// Used only by the jobs.
  WatcherIndex index_;
  std::map<WatcherId, Watcher> watchers_;
  WatcherId next_watcher_id_ = 0;
  size_t queued_block_count_ = 0;
  /// Of the last block that was queued, or that needed no notice.
  Height queued_height_ = 0;
  std::optional<BlockReference> reported_block_;
};

}  // namespace proofledger
