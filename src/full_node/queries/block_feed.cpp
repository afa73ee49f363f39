#include "queries/block_feed.hpp"

#include "queries/history_queries.hpp"
#include "queries/posting_currencies.hpp"

namespace proofledger {
namespace {

/// Later blocks are reported as missed, so a feed that lags holds bounded memory.
constexpr size_t queued_block_count_max = 64;
constexpr Duration block_retention_time = 1s;

}  // namespace

BlockFeed::BlockFeed(const ClientService::Dependencies& dependencies, TimestampIndex& timestamps)
    : dependencies_(dependencies), timestamps_(timestamps) {}

OutcomeFeed::WatcherId BlockFeed::add_watcher(const GrantPtr& accounts, NoticeHandler on_notice) {
  if (job_queue_ == nullptr) job_queue_ = &dependencies_.runtime.scheduler.create_job_queue("feed", 1);
  if (watchers_.empty()) queued_height_ = dependencies_.host.get_executor().get_finalized_height();
  const WatcherId id = next_watcher_id_++;
  watchers_.emplace(id, Watcher{accounts, std::move(on_notice)});
  job_queue_->submit([this, id, accounts] { index_.add_watcher(id, accounts); }, [] {});
  return id;
}

void BlockFeed::remove_watcher(WatcherId id) {
  job_queue_->submit([this, id, accounts = watchers_.at(id).accounts] { index_.remove_watcher(id, accounts); }, [] {});
  watchers_.erase(id);
  if (watchers_.empty()) reported_block_.reset();
}

void BlockFeed::add_final_block(const CommittedBlockPtr& block) {
  if (watchers_.empty() || queued_block_count_ == queued_block_count_max) return;
  if (block->header.height != queued_height_ + 1) report_missed_blocks(block->header.height - 1);
  queued_height_ = block->header.height;
  ++queued_block_count_;
  run_job(
      *job_queue_, [this, block, clocks = dependencies_.host.find_clock_range()] { return match_block(block, clocks); },
      [this, header = block->header](MatchedBlock matched) {
        report_block(header, std::move(matched));
        if (--queued_block_count_ == 0) handle_replaced_state();
      });
}

void BlockFeed::handle_replaced_state() {
  const Height height = dependencies_.host.get_executor().get_finalized_height();
  if (!watchers_.empty() && height != queued_height_) report_missed_blocks(height);
}

void BlockFeed::add_status(NodeStatus& status) const {
  status.numbers["ingress_outcome_watchers"] = watchers_.size();
}

BlockFeed::MatchedBlock BlockFeed::match_block(const CommittedBlockPtr& committed,
                                               const std::optional<TimeRange>& clocks) const {
  std::vector<WatcherIndex::Match> matches = index_.match_block(*committed);
  MatchedBlock matched;
  for (WatcherIndex::Match& match : matches) matched.watcher_ids.push_back(std::move(match.watcher_ids));
  if (matches.empty()) return matched;
  const BlockHeader& header = committed->header;
  const auto times = timestamps_.read_times(header.height, clocks);
  auto finality = dependencies_.header_store.read_finality_proof(header.height, 1);
  if (!times || !finality) return matched;

  const FinalBlock source = make_final_block(committed);
  FeedBlock& block = *(matched.block = std::make_shared<FeedBlock>());
  block.reference = {header.height, hash_header(header)};
  block.create_receipts = [source, finality = std::move(*finality)](std::vector<uint32_t> indexes) {
    BlockReceipts receipts{create_outcome_proof(source, finality, std::move(indexes))};
    for (const uint32_t index : receipts.proof.indexes) receipts.transactions.push_back(source.get_transaction(index));
    return receipts;
  };
  std::vector<std::optional<uint32_t>> entry_indexes(header.outcome_count);
  for (const WatcherIndex::Match& match : matches) {
    for (const uint32_t index : match.outcome_indexes) entry_indexes[index] = 0;
  }
  for (uint32_t index = 0; index < entry_indexes.size(); ++index) {
    if (!entry_indexes[index]) continue;
    entry_indexes[index] = block.page.entries.size();
    block.page.entries.push_back(make_outcome_entry(header, **times, source, index));
  }
  for (WatcherIndex::Match& match : matches) {
    for (uint32_t& index : match.outcome_indexes) index = entry_indexes[index].value();
    block.selections.push_back(std::move(match.outcome_indexes));
  }
  return matched;
}

void BlockFeed::report_block(const BlockHeader& header, MatchedBlock matched) {
  if (matched.block && !try_add_currencies(dependencies_.host.get_executor(), matched.block->page))
    matched.block.reset();
  if (matched.block) dependencies_.runtime.scheduler.schedule(block_retention_time, [block = matched.block] {});
  for (size_t index = 0; index < matched.watcher_ids.size(); ++index) {
    for (const WatcherId id : matched.watcher_ids[index]) send_notice(id, {header.height, matched.block, index});
  }
  reported_block_ = {header.height, hash_header(header)};
}

// The notices pass through the queue, which orders them after those of the queued blocks.
void BlockFeed::report_missed_blocks(Height last_height) {
  queued_height_ = last_height;
  job_queue_->submit([] {},
                     [this, last_height] {
                       reported_block_.reset();
                       std::vector<WatcherId> ids;
                       ids.reserve(watchers_.size());
                       for (const auto& entry : watchers_) ids.push_back(entry.first);
                       for (const WatcherId id : ids) send_notice(id, {.height = last_height});
                     });
}

void BlockFeed::send_notice(WatcherId id, const FeedNotice& notice) const {
  const auto watcher = watchers_.find(id);
  if (watcher == watchers_.end()) return;
  // A copy, because the handler may remove its watcher.
  const NoticeHandler on_notice = watcher->second.on_notice;
  on_notice(notice);
}

}  // namespace proofledger
