#pragma once

#include <map>
#include <unordered_map>

#include "ledger/committer.hpp"
#include "sessions/outcome_feed.hpp"

namespace proofledger {

/// Finds the watchers of a block's outcomes.
class WatcherIndex {
 public:
  /// The watchers of the same accounts, and the ascending indexes of their outcomes.
  struct Match {
    std::vector<OutcomeFeed::WatcherId> watcher_ids;
    std::vector<uint32_t> outcome_indexes;
  };

  void add_watcher(OutcomeFeed::WatcherId id, const GrantPtr& accounts);
  /// Takes the arguments of add_watcher().
  void remove_watcher(OutcomeFeed::WatcherId id, const GrantPtr& accounts);
  std::vector<Match> match_block(const CommittedBlock& block) const;

 private:
  using WatcherIds = std::vector<OutcomeFeed::WatcherId>;
  struct RangeGroup {
    GrantPtr accounts;
    WatcherIds watcher_ids;
  };

  /// The cost of a block does not depend on the number of these.
  std::unordered_map<AccountId, WatcherIds> watchers_by_account_;
  /// The watchers of several accounts, by the first watcher of each group, so that matches have a deterministic order.
  std::map<OutcomeFeed::WatcherId, RangeGroup> range_groups_;
  std::unordered_map<const AccessGrant*, OutcomeFeed::WatcherId> range_group_ids_;
};

}  // namespace proofledger
