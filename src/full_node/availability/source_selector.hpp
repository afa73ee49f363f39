#pragma once

#include <set>

#include "availability/peer_table.hpp"

namespace proofledger {

/// Decides which holder is asked for an item of one kind: the one that is expected to deliver first. A holder's delay
/// is the latency of its last delivery, or the time since the first request after that delivery if this is longer. A
/// silent holder so gets no further request, before any has timed out, while another one delivers.
class SourceSelector {
 public:
  /// The requests for one item, sent to one holder after another.
  struct Attempts {
    uint32_t count = 0;
    /// The recipient and the time of the last request.
    uint32_t holder_index = 0;
    TimePoint request_time;
    std::set<uint32_t> asked_holders;
  };
  /// Returns the time to add to a holder's delay, or nothing if the holder must not be asked.
  using FindPenalty = std::function<std::optional<Duration>(uint32_t holder_index)>;

  explicit SourceSelector(const HolderContext& context)
      : context_(context), sources_(producer_count_max), previous_index_(context.self_index) {}

  /// Selects the recipient of the next request, and records the request. No holder is selected twice for `attempts`
  /// before every eligible one was selected once.
  std::optional<uint32_t> start_attempt(Attempts& attempts, const FindPenalty& find_penalty);
  /// Records that the last recipient in `attempts` has delivered the complete item.
  void record_delivery(const Attempts& attempts);
  /// Returns true if the last recipient has delivered nothing since the request, in far more time than another holder
  /// has needed meanwhile. The next attempt then need not wait for the timeout.
  bool is_overdue(const Attempts& attempts) const;
  Duration estimate_delay(uint32_t holder_index) const;

 private:
  struct Source {
    Duration latency{};
    /// The last delivery or, if `is_awaited`, the first request after it.
    std::optional<TimePoint> sample_time;
    bool is_awaited = false;
  };

  bool has_recent_sample(const Source& source) const;
  std::optional<uint32_t> find_fastest_holder(const Attempts& attempts, const FindPenalty& find_penalty) const;

  const HolderContext& context_;
  std::vector<Source> sources_;
  uint32_t previous_index_;
  /// Of any holder.
  TimePoint last_delivery_time_ = TimePoint::min();
  Duration last_latency_{};
};

}  // namespace proofledger
