#pragma once

#include <deque>

#include "simulation/cluster_member.hpp"
#include "simulation/ledger_checker.hpp"

namespace proofledger {

/// Watches the block files of sharding holders. When one is deleted, enough other disks must have each of its blocks.
class ShardChecker {
 public:
  ShardChecker(const Deployment& deployment, std::deque<ClusterMember>& members, const LedgerChecker& ledger)
      : deployment_(deployment), members_(members), ledger_(ledger) {}

  /// Returns the first heights of the holder's block files.
  static std::vector<Height> list_segments(const ClusterMember& holder);
  /// Does nothing shortly after its last check. Throws CheckFailure.
  void check_deletions(TimePoint now);
  size_t get_deletion_count() const { return deletion_count_; }

 private:
  /// Returns the lowest number of copies that any planned membership requires.
  size_t count_required_copies() const;
  void check_copies(Height height);

  const Deployment& deployment_;
  std::deque<ClusterMember>& members_;
  const LedgerChecker& ledger_;
  /// By host index and start count: a power loss or a replaced disk is no deletion.
  std::map<std::pair<size_t, uint64_t>, std::vector<Height>> segments_;
  size_t deletion_count_ = 0;
  TimePoint next_check_time_;
};

}  // namespace proofledger
