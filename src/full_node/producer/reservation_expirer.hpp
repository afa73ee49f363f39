#pragma once

#include <set>

#include "producer/sequencer.hpp"

namespace proofledger {

/// Submits the expiries of the executed state's reservations, so that their funds return without any client: all as
/// leader, and otherwise those that the leader omits.
class ReservationExpirer {
 public:
  /// `is_ready` returns true while this producer admits transactions.
  ReservationExpirer(Sequencer& sequencer, std::function<bool()> is_ready);

 private:
  bool can_submit() const;
  size_t count_admissible_expiries() const;
  void submit_expiries();
  void submit_overdue_expiries();
  void append_expiries(std::vector<Transaction> transactions);

  Sequencer& sequencer_;
  std::function<bool()> is_ready_;
  /// The keys of the reservations whose expiries were submitted since retry_time_ was set.
  std::set<Hash> submitted_keys_;
  /// They are submitted again from this time on, once a block above this height has executed.
  TimePoint retry_time_;
  Height retry_height_ = 0;
  /// The keys of the oldest reservations that were due at the last submit_overdue_expiries(), and its executed height.
  std::set<Hash> due_keys_;
  Height watched_height_ = 0;
};

}  // namespace proofledger
