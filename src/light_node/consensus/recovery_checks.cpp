#include "consensus/recovery_checks.hpp"

#include "consensus/follower.hpp"

namespace proofledger {

bool is_start_outdated(const Follower& follower, const GenerationStart& start) {
  const HeaderStore& store = follower.get_headers().get_store();
  const Generation& generation = start.generation;
  const std::optional<QuorumCertificate>& certificate = follower.get_finality_certificate();
  const Height final_height =
      std::max(store.get_last_header().height, certificate ? certificate->vote.justify_tip.height : 0);
  if (!generation.keeps_certificates && final_height > start.kept_tip.height) return true;
  const auto lock = store.read_header(generation.lock_height);
  if (lock && hash_header(*lock) != generation.lock_header_hash) return true;
  // A running chain may drop the kept tip at a view change. Its lock identifies it, unless that is the genesis.
  if (lock && generation.keeps_certificates && generation.lock_height != 0) return false;
  const auto kept_tip = store.read_header(start.kept_tip.height);
  return kept_tip ? kept_tip->ordering_id != start.kept_tip.ordering_id : kept_tip.error().code == "pruned";
}

bool is_lock_foreign(const Follower& follower, const HaltRecovery& recovery, bool is_from_client) {
  const HeaderTree& headers = follower.get_headers();
  const BlockReference& block = get_commit_tip(recovery.lock.vote);
  if (block.height > headers.get_final_header().height) {
    return is_from_client && follower.get_recovery_height() && !headers.find_cached_header(HeaderTree::get_key(block));
  }
  const auto header = headers.get_store().read_header(block.height);
  return header && hash_header(*header) != block.header_hash;
}

}  // namespace proofledger
