#pragma once

#include <deque>
#include <map>

#include "availability/peer_table.hpp"

namespace proofledger {

/// How long a probe awaits its confirmation, and how long a confirmed one keeps the holder fresh.
inline constexpr Duration freshness_timeout = 2s;

/// Tells whether this holder's final state is the current one. It asks the other holders for their final heights. A
/// probe is confirmed once enough of them have answered it with a height that this holder has reached. An answer names
/// its probe, so messages that waited in a socket during a pause confirm nothing. See journal/current-answers.md.
class FreshnessMonitor {
 public:
  struct Heights {
    /// The height of the final state.
    Height finalized = 0;
    /// The highest height that is known to be final; empty until a certificate covers the restart challenge.
    std::optional<Height> known_final;
  };
  using ConfirmationHandler = std::function<void(bool is_confirmed)>;

  explicit FreshnessMonitor(const HolderContext& context);

  /// Returns true if a probe of the last freshness_timeout is confirmed.
  bool is_fresh() const { return context_.get_time() < freshness_end_time_; }
  /// Reports whether a probe that is sent after this call gets confirmed. Never calls `on_done` from inside this call.
  void request_confirmation(ConfirmationHandler on_done);

  void set_heights(const Heights& heights);
  void handle_probe(uint32_t sender_index, const HeightProbe& probe) const;
  void handle_report(uint32_t sender_index, const HeightReport& report);

 private:
  struct OpenProbe {
    uint64_t id = 0;
    TimePoint send_time;
    /// By holder index. Includes this holder's own.
    std::map<uint32_t, Height> final_heights;
    std::vector<ConfirmationHandler> handlers;
  };

  void send_probe();
  bool is_confirmed(const OpenProbe& probe) const;
  /// Confirms the earlier probes too.
  void confirm_through(size_t probe_index);
  void close_oldest_probe(bool is_confirmed);

  const HolderContext& context_;
  Heights heights_;
  /// With consecutive ids.
  std::deque<OpenProbe> probes_;
  uint64_t next_probe_id_ = 0;
  std::vector<ConfirmationHandler> next_handlers_;
  TimePoint last_send_time_;
  TimePoint freshness_end_time_ = TimePoint::min();
};

}  // namespace proofledger
