#pragma once

#include <set>

#include "producer/sequencer.hpp"

namespace proofledger {

/// As leader, submits the expiries of the executed state's reservations, so that their funds return without any client.
class ReservationExpirer {
 public:
  /// `is_ready` returns true while this producer admits transactions.
  ReservationExpirer(Sequencer& sequencer, std::function<bool()> is_ready);

 private:
  void submit_expiries();

  Sequencer& sequencer_;
  std::function<bool()> is_ready_;
  /// The keys of the reservations whose expiries were submitted since retry_time_ was set.
  std::set<Hash> submitted_keys_;
  /// They are submitted again from this time on, once a block above this height has executed.
  TimePoint retry_time_;
  Height retry_height_ = 0;
};

}  // namespace proofledger
