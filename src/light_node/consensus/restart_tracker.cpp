#include "consensus/restart_tracker.hpp"

namespace proofledger {
namespace {

constexpr Duration report_interval = 200ms;

}  // namespace

RestartTracker::RestartTracker(ConsensusContext& context, ChallengeRouter& router)
    : context_(context),
      router_(router),
      challenge_(context.draw_hash()),
      is_first_process_(context.epoch.is_first_process) {
  if (is_first_process_) recovery_height_ = context.chain.base_header.height;
}

void RestartTracker::inherit_state(const RestartTracker& previous) {
  if (!previous.is_first_process_after_epoch(context_.chain)) return;
  is_first_process_ = true;
  recovery_height_ = previous.recovery_height_.value_or(context_.chain.base_header.height);
}

// See restart_challenge.hpp. If epochs were skipped, the last block of this one is not at hand.
bool RestartTracker::is_first_process_after_epoch(const ChainContext& later_chain) const {
  const std::optional<BlockReference>& tip = challenge_.get_covering_tip();
  const BlockHeader& last_header = later_chain.base_header;
  return recovery_height_ ||
         (tip && last_header.epoch == context_.chain.membership.epoch && *tip != make_reference(last_header));
}

void RestartTracker::report_challenge(bool is_view_changing) {
  // It signs nothing.
  if (context_.self.role == NodeRole::aggregator) return;
  // If finality stalls after a certificate covered the challenge, only a Join that covers it too can restore a quorum.
  if (recovery_height_ || (challenge_.is_covered() && !is_view_changing)) return;
  next_report_time_ = context_.get_time() + report_interval;
  const ChallengeReport report{{challenge_.get_value()}};
  if (context_.self.role == NodeRole::producer) router_.add_report(context_.self, report);
  // A producer's upstreams are all other producers, so the first Join of the next leader covers its challenge.
  context_.links.send_to_upstreams(encode_consensus_message(report));
}

void RestartTracker::update_recovery(const CertificateTracker& certificates, const HeaderTree& headers,
                                     Height final_height) {
  const std::optional<BlockReference>& tip = challenge_.get_covering_tip();
  if (recovery_height_ || !tip || !certificates.get_finality()) return;
  const std::optional<BlockHeader> header = headers.find_header(HeaderTree::get_key(*tip));
  if (header && !is_last_of_epoch(context_.chain, *header)) challenge_.note_ordinary_tip();
  if (challenge_.is_confirmed_by(*certificates.get_finality())) recovery_height_ = final_height;
}

}  // namespace proofledger
