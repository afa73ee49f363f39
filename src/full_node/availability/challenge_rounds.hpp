#pragma once

#include <map>

#include "availability/peer_table.hpp"
#include "crypto/merkle.hpp"
#include "storage/header_store.hpp"

namespace proofledger {

/// How long a probe awaits its confirmation, and how long its reports keep the holder fresh.
inline constexpr Duration freshness_timeout = 2s;
/// How long a confirmed probe awaits a state that lacks only the syncs of finality certificates.
inline constexpr Duration certificate_sync_timeout = 60s;

/// Groups the challenges of clients into rounds, one for each probe that carries any, and collects the holders' signed
/// heads until the final state includes those of a read quorum.
class ChallengeRounds {
 public:
  ChallengeRounds(const HolderContext& context, const HeaderStore& header_store)
      : context_(context), header_store_(header_store) {}

  void add_challenge(const Hash& challenge, CertificateHandler on_done);
  /// Returns the earliest time of the next round, or nothing if no challenge waits for one.
  std::optional<TimePoint> find_next_round_time() const;
  /// Starts a round if that time has come, and returns the root of its challenges.
  std::optional<Hash> start_round(uint64_t probe_id);
  void add_head(uint64_t probe_id, const SignedHead& head);
  /// Ends the rounds that a final state of `finalized_height` completes, and those that have timed out.
  void update_rounds(Height finalized_height);
  /// `replaced_indexes` are the slots whose holder has changed.
  void start_epoch(std::span<const uint32_t> replaced_indexes);

 private:
  struct ReceivedHead {
    SignedHead head;
    /// Empty until the final state has reached the head.
    std::optional<bool> is_valid;
  };

  struct Round {
    TimePoint start_time;
    MerkleTree challenges;
    /// By challenge index.
    std::vector<CertificateHandler> handlers;
    /// By holder index.
    std::map<uint32_t, ReceivedHead> heads;
  };

  /// Returns true if the round has ended.
  bool update_round(Round& round) const;
  bool is_head_valid(const Round& round, const SignedHead& head) const;
  /// Without `heads`, the round has failed.
  void schedule_handlers(Round& round, std::vector<SignedHead> heads) const;

  const HolderContext& context_;
  const HeaderStore& header_store_;
  Height finalized_height_ = 0;
  std::vector<Hash> next_leaves_;
  std::vector<CertificateHandler> next_handlers_;
  TimePoint next_round_time_ = TimePoint::min();
  /// By probe id.
  std::map<uint64_t, Round> rounds_;
};

}  // namespace proofledger
