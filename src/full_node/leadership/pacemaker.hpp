#pragma once

#include <functional>
#include <set>

#include "consensus/consensus_context.hpp"
#include "consensus/view_limiter.hpp"
#include "leadership/leader_preference.hpp"

namespace proofledger {

/// A timeout that doubles each time it ends a view, so that slow machines do not livelock, and halves while it does
/// not.
class AdaptiveTimeout {
 public:
  explicit AdaptiveTimeout(Duration base) : base_(base) {}

  Duration get_duration(TimePoint now) const { return base_ * (1 << get_exponent(now)); }
  void back_off(TimePoint now);
  /// Halves the timeout for as long as the result is at least `duration_min`.
  void reduce_to(Duration duration_min, TimePoint now);
  /// Returns true if back_off() was called less than get_duration() ago.
  bool is_running(TimePoint now) const { return exponent_ > 0 && now < change_time_ + get_duration(now); }

 private:
  int get_exponent(TimePoint now) const;

  Duration base_;
  int exponent_ = 0;
  TimePoint change_time_;
};

/// Agrees with the other producers on the view to be in. It needs no validator, and decides nothing about safety.
///
/// The view is the highest one that is certified, or that f + 1 leader candidates request. A candidate requests the
/// next view with a live leader for as long as it suspects the current leader. After a certified view it prefers a
/// central leader; see journal/decisions/consensus/central-leader.md.
class Pacemaker {
 public:
  /// What the producer sees of the current view.
  struct Progress {
    bool is_certified = false;
    /// True if this process leads the view or collects its Joins.
    bool is_leading = false;
    /// When the leader last had work that it has not completed since.
    std::optional<TimePoint> waiting_since;
    bool has_quorum_certificate = false;
    bool has_finality_certificate = false;
  };

  Pacemaker(ConsensusContext& context, const SigningKey& identity_key);

  /// Counts the producers as down that were so in the previous epoch, or are new.
  void inherit_state(const Pacemaker& previous);

  View get_view() const { return view_; }
  /// Returns f + 1 requests for get_view(), if this producer has them.
  const std::vector<ViewRequest>& get_view_requests() const { return view_requests_; }
  const std::optional<ViewRequest>& get_own_request() const { return own_request_; }
  View get_refused_view() const { return refused_view_; }
  /// Returns true if this producer is stopping or unable to lead.
  bool is_draining() const { return is_draining_ || preference_.is_unable_to_lead; }
  /// Gives up the current view, if this producer leads it, and all later ones.
  void start_draining() { is_draining_ = true; }
  void set_preference(LeaderPreference preference);

  Status handle_status(uint32_t producer_index, const ProducerStatus& status);
  void handle_disconnection(uint32_t producer_index);
  /// Enters `view`, which a certificate or a verified JoinRequest names, if it is above the current one.
  void raise_view(View view, std::vector<ViewRequest> view_requests);
  /// Returns to the lower `view`, which still certifies proposals, if the requests for the current view have lapsed.
  /// Otherwise a producer that alone saw f + 1 requests would route votes and challenges to the wrong leader for ever.
  void return_to_view(View view);
  void raise_refused_view(View view) { refused_view_ = std::max(refused_view_, view); }
  /// Suspects the current leader for the next 250 ms, or with `is_permanent` for the rest of the view.
  void suspect_leader(std::string_view reason, bool is_permanent);
  /// Updates the own request, and enters a view that has enough requests.
  void update_view(const Progress& progress);

 private:
  struct Peer {
    /// Nothing while the link is down.
    std::optional<TimePoint> status_time;
    ProducerStatus status;
    /// Of the status before the latest.
    std::optional<TimePoint> previous_status_time;
  };

  struct Suspicion {
    std::string reason;
    /// The timeout that expired, if any.
    AdaptiveTimeout* timeout = nullptr;
    /// True if the cause could not be seen in the other producers of the leader's failure domain until they lead.
    bool implicates_domain = false;
  };

  bool is_live(uint32_t producer_index) const;
  /// Returns true if the producer is live and not draining.
  bool can_lead(uint32_t producer_index) const;
  /// Returns true if the producer can lead and is not skipped.
  bool is_preferred(uint32_t producer_index) const;
  /// Returns true if the producer's predicted latency is over `margin_count` margins above that of a preferred
  /// candidate that is not in recent_leaders_.
  bool is_remote(uint32_t producer_index, int margin_count) const;
  /// Returns true if the producer is preferred and, unless the view is uncertified, not remote.
  bool is_central(uint32_t producer_index) const;
  /// Keeps the candidates in the leader's failure domain from being chosen for their location.
  void note_suspect_domain();
  /// Returns true if the leader has been remote for remote_duration_max.
  bool update_remoteness();
  std::optional<Suspicion> find_suspicion(const Progress& progress);
  View find_next_live_view() const;
  bool may_skip_rotations() const;
  View choose_next_view() const;
  void set_own_request(std::optional<View> view);
  /// Returns the requests of live candidates for `view_min` or above.
  std::vector<ViewRequest> collect_requests(View view_min) const;
  void enter_requested_view();
  void set_view(View view, std::vector<ViewRequest> view_requests);
  /// At the first finality certificate of a view, takes back what the preceding halt has added to progress_timeout_.
  void undo_halt_backoff(const Progress& progress);

  ConsensusContext& context_;
  const SigningKey& identity_key_;
  const bool is_candidate_;
  std::vector<Peer> peers_;
  ViewLimiter view_limiter_;
  AdaptiveTimeout silence_timeout_;
  AdaptiveTimeout progress_timeout_;
  /// The duration of progress_timeout_ after the last view that finalized, if views have failed since.
  std::optional<Duration> timeout_before_halt_;
  /// When view_ got its first quorum certificate.
  std::optional<TimePoint> first_certificate_time_;
  bool has_view_finality_ = false;
  /// The shortest interval between two replacements of a slow leader. It grows if leading is what makes them slow.
  AdaptiveTimeout replacement_interval_{2s};
  LeaderPreference preference_;
  /// The leaders of the views since the last one that lasted for stable_view_duration. None of them makes another
  /// candidate remote, so failing views reach every candidate however central the faulty ones are.
  std::set<uint32_t> recent_leaders_;
  std::optional<TimePoint> remote_start_time_;
  View view_ = 0;
  TimePoint view_time_;
  std::vector<ViewRequest> view_requests_;
  std::optional<ViewRequest> own_request_;
  std::optional<Suspicion> suspicion_;
  View refused_view_ = 0;
  bool is_view_certified_ = false;
  /// The views directly before view_ that ended without a certificate, and between which no live leader was skipped.
  size_t failed_view_count_ = 0;
  /// True until this process is in a certified view, or leaves the view in which it first skipped rotations.
  bool is_starting_ = true;
  bool has_skipped_rotations_ = false;
  bool is_draining_ = false;
  std::string reported_reason_;
  /// Since when stalls have been reported without interruption.
  TimePoint reported_reason_start_;
  TimePoint reported_reason_end_ = TimePoint::min();
};

}  // namespace proofledger
