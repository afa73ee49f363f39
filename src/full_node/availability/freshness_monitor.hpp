#pragma once

#include <deque>
#include <map>

#include "availability/challenge_rounds.hpp"
#include "availability/custody_tracker.hpp"
#include "availability/release_tracker.hpp"

namespace proofledger {

/// Tells whether this holder's final state includes every height that an honest holder has released. It probes the
/// other holders for their final heights and their grants. A report names its probe, so messages that waited in a
/// socket during a pause confirm nothing. journal/decisions/ordering/current-answers.md has the quorum-intersection
/// argument.
class FreshnessMonitor {
 public:
  struct Heights {
    /// The height of the final state.
    Height finalized = 0;
    /// The highest height that is known to be final; empty until a certificate covers the restart challenge.
    std::optional<Height> known_final;
    /// At least `finalized`. The state would have this height if no release waited for the sync of a certificate.
    Height finalizable = 0;
    /// The holder signs no lower head, and none while this is empty.
    std::optional<Height> signed_min;
  };
  using ConfirmationHandler = std::function<void(bool is_confirmed)>;

  FreshnessMonitor(const HolderContext& context, const HeaderStore& header_store, const CustodyTracker& custody,
                   const ReleaseTracker& releases);
  /// For a node that is no holder. It makes no report, and needs neither `known_final` nor `signed_min`.
  FreshnessMonitor(const HolderContext& context, const HeaderStore& header_store);

  /// Returns true if this holder kept up with the others during the last freshness_timeout. That is a health signal;
  /// a read needs request_confirmation().
  bool is_fresh() const { return context_.get_time() < freshness_end_time_; }
  /// Reports whether a probe that is sent after this call gets confirmed. Never calls `on_done` from inside this call.
  void request_confirmation(ConfirmationHandler on_done);
  /// The same, with evidence for a client: the final state includes the heads of the certificate.
  void request_certificate(const Hash& challenge, CertificateHandler on_done);

  void set_heights(const Heights& heights);
  /// `replaced_indexes` are the slots whose holder has changed.
  void start_epoch(std::span<const uint32_t> replaced_indexes);
  HeightReport make_report(const HeightProbe& probe) const;
  void handle_probe(uint32_t sender_index, const HeightProbe& probe) const;
  Status handle_report(uint32_t sender_index, HeightReport report);

 private:
  struct OpenProbe {
    uint64_t id = 0;
    TimePoint send_time;
    /// By holder index. Includes a holder's own.
    std::map<uint32_t, HeightReport> reports;
    std::vector<ConfirmationHandler> handlers;
    /// The first `finalizable` height for which the reports confirm the probe.
    std::optional<Height> required_height;
  };

  /// A probe that is older than freshness_timeout, and is confirmed once the final state has `required_height`.
  struct DeferredProbe {
    Height required_height = 0;
    TimePoint deadline;
    std::vector<ConfirmationHandler> handlers;
  };

  void send_probe();
  std::optional<SignedHead> sign_head(const Hash& challenge_root) const;
  /// Returns the holders, in ascending order, whose reported final height is at most `height`. Returns none unless
  /// that holds for this one, and for the base of its epoch.
  std::vector<uint32_t> list_reached_holders(const OpenProbe& probe, Height height) const;
  bool is_keeping_up(const OpenProbe& probe, std::span<const uint32_t> reached_indexes) const;
  /// Returns true if no honest holder has released a height above `height` before the probe.
  bool is_confirmed(const OpenProbe& probe, Height height) const;
  /// Returns true if the probe is confirmed. It is then closed, with all earlier ones.
  bool evaluate_probe(size_t probe_index);
  void close_oldest_probe(bool is_confirmed);
  void close_deferred_probes();
  void schedule_handlers(std::vector<ConfirmationHandler> handlers, bool is_confirmed) const;

  const HolderContext& context_;
  const HeaderStore& header_store_;
  // Both are null unless the node is a holder.
  const CustodyTracker* custody_ = nullptr;
  const ReleaseTracker* releases_ = nullptr;
  ChallengeRounds challenges_{context_, header_store_};
  Heights heights_;
  /// With consecutive ids.
  std::deque<OpenProbe> probes_;
  /// In the order of their deadlines.
  std::deque<DeferredProbe> deferred_probes_;
  uint64_t next_probe_id_ = 0;
  std::vector<ConfirmationHandler> next_handlers_;
  TimePoint last_send_time_;
  TimePoint freshness_end_time_ = TimePoint::min();
};

}  // namespace proofledger
