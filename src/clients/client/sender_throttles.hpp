#pragma once

#include <map>

#include "client/submission_table.hpp"

namespace proofledger {

/// Keeps the backlog of each sender that producers refuse as overloaded, so that it delays no other sender. Such a
/// sender has a window of unanswered attempts at each producer. See journal/decisions/ordering/admission.md.
class SenderThrottles {
 public:
  struct Window {
    uint32_t size = UINT32_MAX;
    /// The window grows at this time, unless another refusal postpones it.
    TimePoint growth_time;
    /// It doubles with each growth, up to a fraction of `size`, so that capacity which other senders free is taken
    /// soon.
    uint32_t increment = 1;
  };
  struct Throttle {
    /// By sequence number.
    SubmissionQueue backlog;
    /// By producer index. A window starts with the first refusal or attempt.
    std::map<uint32_t, Window> windows;
    TimePoint last_refusal_time;
  };

  void add_attempt(AccountId sender, uint32_t producer_index);
  void remove_attempt(AccountId sender, uint32_t producer_index);
  uint32_t get_attempt_count(AccountId sender, uint32_t producer_index) const;
  /// Shrinks the window to the other unanswered attempts, for `delay`.
  void record_refusal(AccountId sender, uint32_t producer_index, TimePoint now, Duration delay);
  bool is_throttled(AccountId sender) const { return throttles_.contains(sender); }
  bool can_send(AccountId sender, uint32_t producer_index) const;
  /// Grows the windows, and ends the throttles that are no longer needed.
  void handle_tick(TimePoint now);

  std::map<AccountId, Throttle>& get_throttles() { return throttles_; }

 private:
  boost::unordered_flat_map<std::pair<AccountId, uint32_t>, uint32_t> attempt_counts_;
  std::map<AccountId, Throttle> throttles_;
};

}  // namespace proofledger
