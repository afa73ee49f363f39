#pragma once

#include <map>
#include <set>

#include "chain/member_list.hpp"
#include "node/member_report.hpp"
#include "runtime/node.hpp"

namespace proofledger {

/// What a producer has seen of one member. It takes part in no rule.
struct MemberRecord {
  std::optional<MemberReport> report;
  /// Since the Unix epoch; 0 if no vote was seen.
  uint64_t last_vote_time_ms = 0;
  /// For how long since then this producer has seen blocks become final. A halt or its own downtime adds nothing.
  uint64_t absent_ms = 0;
  /// Such time in total, and the part with the validator's votes. Both decay with a time constant of one day.
  uint64_t observed_us = 0;
  uint64_t voted_us = 0;
};

/// By identity key, so that a new member inherits nothing from its slot.
using MemberRecords = std::map<PublicKey, MemberRecord>;

class MemberTable {
 public:
  /// Drops each malformed report, for which other holders would refuse the whole table.
  explicit MemberTable(MemberRecords records);

  /// Takes a producer's `status` about once a second, and drops the records of former members.
  void add_sample(const ChainContext& chain, const NodeStatus& status, TimePoint time, uint64_t wall_time_ms);
  /// Returns true if `report` would replace the stored one of its member.
  bool is_report_new(const ChainContext& chain, const MemberReport& report) const;
  /// `report` must be authentic.
  void set_report(const ChainContext& chain, const MemberReport& report);

  const MemberRecords& get_records() const { return records_; }
  /// Returns an empty record for an unknown key.
  const MemberRecord& get_record(const PublicKey& identity_key) const;
  /// Returns whether a validator answered the latest ballots, also in a halt; nothing before the producer can tell.
  std::optional<bool> is_online(const PublicKey& identity_key) const;

 private:
  void remove_former_members(const ChainContext& chain);

  MemberRecords records_;
  /// Of the validators that were absent in the last sample.
  std::optional<std::set<PublicKey>> absent_keys_;
  Epoch epoch_ = 0;
  uint64_t ballot_count_ = 0;
  Height finalized_height_ = 0;
  /// Of the last sample with a new final block.
  std::optional<TimePoint> progress_time_;
};

}  // namespace proofledger
