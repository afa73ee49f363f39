#include "queries/watcher_index.hpp"

#include "access/opened_accounts.hpp"
#include "history/block_summary.hpp"

namespace proofledger {
namespace {

/// An outcome on the statement of an account.
struct AccountOutcome {
  AccountId account_id = 0;
  uint32_t index = 0;

  auto operator<=>(const AccountOutcome&) const = default;
};

/// `outcomes` are ascending. Alternating searches skip the runs of either list that the other does not touch.
std::vector<uint32_t> select_outcomes(std::span<const AccountOutcome> outcomes, const AccessGrant& grant) {
  std::vector<uint32_t> indexes;
  for (size_t index = 0; grant.opened_accounts && index < outcomes.size(); ++index) {
    if (grant.opened_accounts->contains(outcomes[index].account_id)) indexes.push_back(outcomes[index].index);
  }
  const std::span ranges(grant.accounts);
  auto outcome = outcomes.begin();
  auto range = ranges.begin();
  while (outcome != outcomes.end() && range != ranges.end()) {
    if (outcome->account_id < range->first) {
      outcome = std::ranges::lower_bound(outcome, outcomes.end(), range->first, {}, &AccountOutcome::account_id);
    } else if (outcome->account_id > range->last) {
      range = std::ranges::lower_bound(range, ranges.end(), outcome->account_id, {}, &AccountRange::last);
    } else {
      indexes.push_back((outcome++)->index);
    }
  }
  std::ranges::sort(indexes);
  indexes.erase(std::ranges::unique(indexes).begin(), indexes.end());
  return indexes;
}

bool is_single_account(const AccessGrant& grant) {
  return !grant.opened_accounts && grant.accounts.size() == 1 &&
         grant.accounts.front().first == grant.accounts.front().last;
}

}  // namespace

void WatcherIndex::add_watcher(OutcomeFeed::WatcherId id, const GrantPtr& accounts) {
  if (is_single_account(*accounts)) return watchers_by_account_[accounts->accounts.front().first].push_back(id);
  const auto group = range_group_ids_.try_emplace(accounts.get(), id).first;
  range_groups_.try_emplace(group->second, RangeGroup{accounts}).first->second.watcher_ids.push_back(id);
}

void WatcherIndex::remove_watcher(OutcomeFeed::WatcherId id, const GrantPtr& accounts) {
  if (is_single_account(*accounts)) {
    const auto entry = watchers_by_account_.find(accounts->accounts.front().first);
    std::erase(entry->second, id);
    if (entry->second.empty()) watchers_by_account_.erase(entry);
    return;
  }
  const auto group = range_groups_.find(range_group_ids_.at(accounts.get()));
  std::erase(group->second.watcher_ids, id);
  if (!group->second.watcher_ids.empty()) return;
  range_group_ids_.erase(accounts.get());
  range_groups_.erase(group);
}

std::vector<WatcherIndex::Match> WatcherIndex::match_block(const CommittedBlock& block) const {
  std::vector<AccountOutcome> outcomes;
  visit_block_statements(block, [&](uint32_t index, AccountId account_id, BalanceChange) {
    if (!range_groups_.empty() || watchers_by_account_.contains(account_id)) outcomes.push_back({account_id, index});
  });
  std::ranges::sort(outcomes);
  std::vector<Match> matches;
  for (auto begin = outcomes.begin(), end = begin; begin != outcomes.end(); begin = end) {
    while (end != outcomes.end() && end->account_id == begin->account_id) ++end;
    const auto watchers = watchers_by_account_.find(begin->account_id);
    if (watchers == watchers_by_account_.end()) continue;
    Match& match = matches.emplace_back(Match{watchers->second});
    std::ranges::transform(begin, end, std::back_inserter(match.outcome_indexes), &AccountOutcome::index);
  }
  for (const auto& [group_id, group] : range_groups_) {
    std::vector<uint32_t> indexes = select_outcomes(outcomes, *group.accounts);
    if (!indexes.empty()) matches.push_back({group.watcher_ids, std::move(indexes)});
  }
  return matches;
}

}  // namespace proofledger
