#include "producer/finality_guard.hpp"

#include "availability/answer_quorums.hpp"
#include "ledger/control_rules.hpp"
#include "ledger/generation_rules.hpp"

namespace proofledger {
namespace {

/// Only a correction of the holders' clocks lowers the timestamp by more. A leader can cause smaller falls at will.
constexpr uint64_t timestamp_fall_max_ms = 60'000;
constexpr Duration read_interval = 100ms;
/// A block that no holder delivers for this long is taken to be lost.
constexpr Duration descriptor_timeout = 3s;
/// A leader knows of a release this long after any other holder.
constexpr Duration duty_timeout = 2s;
/// A holder that keeps up reports a finalized height within this time after this holder has reached it.
constexpr Duration report_timeout = 300ms;
/// Replaces the descriptor of a lost block. The active time restarts at 0, which shortens no delay.
constexpr BlockDescriptor lost_descriptor{.rules_version = RulesVersion::version_1};

uint64_t subtract_time(uint64_t time_ms, uint64_t duration_ms) {
  return time_ms - std::min(time_ms, duration_ms);
}

/// The active time gains no more than the timestamp, and does not follow a correction of the clocks.
uint64_t get_paused_ms_min(const BlockDescriptor& parent, uint64_t timestamp_ms) {
  const uint64_t fall_ms = subtract_time(parent.timestamp_ms, timestamp_ms);
  return subtract_time(parent.paused_ms, fall_ms > timestamp_fall_max_ms ? fall_ms : 0);
}

/// No finality justifies a block for which this returns false.
bool is_valid_child(const BlockDescriptor& parent, const BlockDescriptor& block) {
  if (block.rules_version < RulesVersion::version_4) return parent.rules_version < RulesVersion::version_4;
  return block.certified_account_count >= parent.certified_account_count &&
         block.paused_ms >= get_paused_ms_min(parent, block.timestamp_ms);
}

bool is_active_time_bounded(const BlockDescriptor& parent, const BlockDescriptor& block, uint64_t active_time_max_ms) {
  return block.paused_ms <= parent.paused_ms + subtract_time(block.timestamp_ms, parent.timestamp_ms) &&
         block.get_active_time_ms() <= std::max(active_time_max_ms, parent.get_active_time_ms());
}

}  // namespace

FinalityGuard::FinalityGuard(const Dependencies& dependencies)
    : context_(dependencies.context),
      tree_(dependencies.tree),
      pipeline_(dependencies.pipeline),
      releases_(dependencies.releases),
      store_(dependencies.store),
      fetcher_(dependencies.fetcher),
      read_queue_(context_.runtime.scheduler.create_job_queue("descriptor-read", 1)),
      lag_max_ms_(compute_lag_max_ms(context_.chain->genesis.proof_profile)),
      finalized_descriptor_{.timestamp_ms = context_.chain->genesis.timestamp_ms,
                            .rules_version = RulesVersion::version_1} {}

const BlockDescriptor* FinalityGuard::find_descriptor(Height height) {
  if (height > pipeline_.get_finalized_height()) {
    const BlockTree::Entry* entry = tree_.find_entry(tree_.get_key(height));
    return entry != nullptr ? &entry->manifest.descriptor : nullptr;
  }
  if (finalized_descriptor_.height == height) return &finalized_descriptor_;
  load_finalized_descriptor();
  return has_read_failed_ && context_.get_time() >= load_start_.second + descriptor_timeout ? &lost_descriptor
                                                                                            : nullptr;
}

std::optional<uint64_t> FinalityGuard::find_recovery_time_offset_ms() const {
  if (finalized_descriptor_.height != pipeline_.get_finalized_height()) return std::nullopt;
  return get_recovery_time_offset_ms(finalized_descriptor_, lag_max_ms_);
}

// A state that comes from a snapshot has only the header of its block.
void FinalityGuard::load_finalized_descriptor() {
  const BlockKey key = pipeline_.get_key(pipeline_.get_finalized_height());
  if (load_start_.first != key.height) {
    load_start_ = {key.height, context_.get_time()};
    has_read_failed_ = false;
  }
  if (context_.get_time() < next_read_time_) return;
  next_read_time_ = TimePoint::max();
  run_job(
      read_queue_, [this, key] { return store_.read_block(key); },
      [this, key](const Result<OrderedBlockPtr>& block) {
        next_read_time_ = context_.get_time() + (block ? 0ms : read_interval);
        if (key.height != pipeline_.get_finalized_height()) return;
        if (block) {
          finalized_descriptor_ = (*block)->block->descriptor;
          return context_.request_update();
        }
        has_read_failed_ = true;
        // The next final block would bring its own descriptor.
        if (tree_.get_final_height() == key.height) fetcher_.request_repair(key);
      });
}

uint32_t FinalityGuard::count_finalized_accounts() {
  if (const Height height = pipeline_.get_finalized_height(); std::exchange(counted_height_, height) != height) {
    finalization_times_.emplace_back(height, context_.get_time());
    const uint32_t count = pipeline_.get_executor().get_finalized_account_count();
    if (count > (unsynced_counts_.empty() ? finalized_count_ : unsynced_counts_.back().second)) {
      unsynced_counts_.emplace_back(height, count);
    }
  }
  while (!unsynced_counts_.empty() && unsynced_counts_.front().first <= releases_.get_own_synced_height()) {
    finalized_count_ = unsynced_counts_.front().second;
    uncertifiable_counts_.push_back(unsynced_counts_.front());
    unsynced_counts_.pop_front();
  }
  while (finalization_times_.size() > 1 && context_.get_time() >= finalization_times_[1].second + report_timeout) {
    finalization_times_.pop_front();
  }
  while (!uncertifiable_counts_.empty() && !does_custody_await_execution(uncertifiable_counts_.front().first)) {
    certifiable_count_ = uncertifiable_counts_.front().second;
    uncertifiable_counts_.pop_front();
  }
  return finalized_count_;
}

uint32_t FinalityGuard::count_certifiable_accounts() {
  count_finalized_accounts();
  return certifiable_count_;
}

bool FinalityGuard::does_custody_await_execution(Height height) const {
  const Height expected_height = std::min(height, finalization_times_.front().first);
  std::vector<CustodyAttestation> live_holders;
  std::vector<CustodyAttestation> current_holders;
  for (uint32_t index = 0; index < context_.peers.get_count(); ++index) {
    if (!context_.peers.is_live(index)) continue;
    live_holders.push_back({.producer_index = index});
    if (index == context_.self_index || context_.peers.get_status(index).history.finalized_height >= expected_height)
      current_holders.push_back({.producer_index = index});
  }
  const Membership& membership = context_.chain->membership;
  return !check_custody_policy(membership, current_holders) && check_custody_policy(membership, live_holders);
}

uint32_t FinalityGuard::count_synced_accounts() {
  const Height executed_height = pipeline_.get_executed_height();
  const Height height = std::min({releases_.get_own_synced_height(), tree_.get_final_height(), executed_height});
  if (height <= pipeline_.get_finalized_height() || !tree_.is_on_chain(pipeline_.get_key(height))) {
    return count_finalized_accounts();
  }
  if (height < executed_height) return pipeline_.get_block(height + 1).executed->results.initial_account_count;
  return pipeline_.get_running_block() ? count_finalized_accounts() : pipeline_.get_executor().get_account_count();
}

// A holder that reaches no release quorum itself may still be needed for custody. Holders index only released blocks.
Height FinalityGuard::find_released_height() const {
  std::vector<Height> heights;
  for (uint32_t index = 0; index < context_.peers.get_count(); ++index) {
    if (context_.peers.is_live(index)) heights.push_back(context_.peers.get_status(index).indexed_height);
  }
  const size_t faulty_count_max = (compute_answer_quorums(context_.chain->membership).holder_count - 1) / 3;
  std::ranges::sort(heights, std::greater());
  return std::max(releases_.get_released_height(), faulty_count_max < heights.size() ? heights[faulty_count_max] : 0);
}

// A request has the active time of its own block, which a fall of the clocks puts below that of the released one.
uint64_t FinalityGuard::find_lowest_fall_ms(Height released_height, Height last_height) {
  if (!tree_.is_on_chain(scanned_tip_)) {
    scanned_tip_ = {};
    active_time_falls_.clear();
  }
  for (Height height = std::max(scanned_tip_.height, released_height); height < last_height; ++height) {
    const BlockDescriptor* parent = find_descriptor(height);
    const BlockDescriptor* block = find_descriptor(height + 1);
    if (parent == nullptr || block == nullptr) break;
    if (block->get_active_time_ms() < parent->get_active_time_ms()) {
      active_time_falls_.emplace(height + 1, block->get_active_time_ms());
    }
    scanned_tip_ = tree_.get_key(height + 1);
  }
  std::erase_if(active_time_falls_, [&](const auto& fall) { return fall.first <= pipeline_.get_finalized_height(); });
  uint64_t lowest_ms = UINT64_MAX;
  for (const auto& [height, active_time_ms] : active_time_falls_) {
    if (released_height < height && height <= last_height) lowest_ms = std::min(lowest_ms, active_time_ms);
  }
  return lowest_ms;
}

std::optional<uint64_t> FinalityGuard::find_active_time_max_ms(Height parent_height) {
  const Height height =
      std::max(std::min(find_released_height(), tree_.get_final_height()), pipeline_.get_finalized_height());
  // No request precedes the first block, so the time since the genesis needs no pause.
  if (tree_.get_tip().height == 0) return UINT64_MAX;
  const BlockDescriptor* released = find_descriptor(std::max<Height>(height, 1));
  if (released == nullptr) return std::nullopt;
  return std::min(released->get_active_time_ms(), find_lowest_fall_ms(height, parent_height)) + lag_max_ms_;
}

bool FinalityGuard::has_processed_finality() const {
  return std::min(pipeline_.get_finalized_height(), releases_.get_own_synced_height()) >= tree_.get_final_height();
}

FinalityGuard::ChainCheck FinalityGuard::check_chain(const ExemptHeights& exempt) {
  Height height = std::max(exempt.committed, tree_.is_on_chain(accepted_tip_) ? accepted_tip_.height : 0);
  bool awaits_data = false;
  for (; height < tree_.get_tip().height; ++height) {
    const BlockDescriptor* parent = find_descriptor(height);
    const BlockTree::Entry* entry = tree_.find_entry(tree_.get_key(height + 1));
    if (parent == nullptr || entry == nullptr) break;
    const BlockDescriptor& block = entry->manifest.descriptor;
    if (!is_valid_child(*parent, block)) return {height, true};
    const bool raises_count = block.certified_account_count > parent->certified_account_count;
    if (raises_count && block.transaction_count == 1) {
      // The start of a generation retires no account below its count, so it must repeat its parent's.
      if (entry->data && find_generation_operation(block, entry->data->block->transactions) != nullptr) {
        return {height, true};
      }
      if (!entry->data && entry->is_durable) break;
      awaits_data |= !entry->data;
    }
    if (!entry->data && !entry->is_durable && block.rules_version >= RulesVersion::version_4) {
      if (raises_count && height >= exempt.locked_or_kept && block.certified_account_count > count_synced_accounts()) {
        return {height, has_processed_finality()};
      }
      if (height >= exempt.certified) {
        const std::optional<uint64_t> active_time_max_ms = find_active_time_max_ms(height);
        if (!active_time_max_ms) break;
        if (!is_active_time_bounded(*parent, block, *active_time_max_ms)) return {height, has_processed_finality()};
      }
    }
    if (!awaits_data) accepted_tip_ = tree_.get_key(height + 1);
  }
  return {height, false};
}

std::optional<FinalityGuard::Bounds> FinalityGuard::choose_bounds(uint64_t timestamp_ms, bool may_raise_count) {
  const BlockDescriptor* parent = find_descriptor(tree_.get_tip().height);
  const std::optional<uint64_t> active_time_max_ms = find_active_time_max_ms(tree_.get_tip().height);
  if (parent == nullptr || !active_time_max_ms) return std::nullopt;
  // A release quorum has synced the certificate of the finalized state, so the block waits for no sync.
  return Bounds{std::max(parent->certified_account_count, may_raise_count ? count_certifiable_accounts() : 0),
                std::max(get_paused_ms_min(*parent, timestamp_ms),
                         subtract_time(timestamp_ms, std::max(*active_time_max_ms, parent->get_active_time_ms())))};
}

bool FinalityGuard::is_leader_withholding(View view) {
  if (std::exchange(sampled_view_, view) != view) {
    samples_.clear();
    is_withholding_ = false;
  }
  const TimePoint now = context_.get_time();
  const BlockDescriptor* tip = find_descriptor(tree_.get_tip().height);
  const std::optional<uint64_t> active_time_max_ms = find_active_time_max_ms(tree_.get_tip().height);
  if (tip == nullptr || tip->height == 0 || !active_time_max_ms) return false;
  if (samples_.empty() || now >= samples_.back().time + (duty_timeout / 4)) {
    samples_.push_back({now, count_certifiable_accounts(), *active_time_max_ms});
  }
  while (samples_.size() > 1 && now >= samples_[1].time + duty_timeout) samples_.pop_front();
  const BlockDescriptor previous = std::exchange(sampled_tip_, *tip);
  if (const FinalitySample& sample = samples_.front();
      tip->height > previous.height && now >= sample.time + duty_timeout) {
    is_withholding_ = tip->certified_account_count < sample.account_count ||
                      (tip->paused_ms > previous.paused_ms && tip->get_active_time_ms() < sample.active_time_max_ms);
  }
  return is_withholding_;
}

}  // namespace proofledger
