#include "membership/handover_candidates.hpp"

#include <algorithm>

#include "chain/release_quorum.hpp"

namespace proofledger {
namespace {

/// Covers a bootstrap attempt at each of many endpoints.
constexpr Duration retention_duration = 60s;
/// Each one is another chain with valid certificates.
constexpr size_t candidate_count_max = 4;

Hash hash_last_header(const Handover& handover) {
  return hash_header(handover.finality.headers.front());
}

bool has_prefix(std::span<const Handover> handovers, std::span<const Handover> prefix) {
  return prefix.size() <= handovers.size() &&
         std::ranges::equal(handovers.first(prefix.size()), prefix, {}, hash_last_header, hash_last_header);
}

HandoverCandidates::HolderSet make_holder_set(const ChainContext& chain) {
  HandoverCandidates::HolderSet holders{.release_count = compute_release_count(chain.membership)};
  for (const ProducerMember& holder : chain.membership.producers) {
    if (!holder.is_vacant()) holders.keys.push_back(holder.identity_key);
  }
  return holders;
}

}  // namespace

Result<HandoverCandidates::Candidate> HandoverCandidates::verify_candidate(std::shared_ptr<const ChainContext> chain,
                                                                           std::vector<Handover> handovers) {
  Candidate candidate{.holder_sets = {make_holder_set(*chain)}, .chain = std::move(chain)};
  for (const Handover& handover : handovers) {
    auto next_chain = verify_handover(*candidate.chain, handover);
    PROOFLEDGER_RETURN_IF_ERROR(next_chain);
    candidate.chain = std::move(*next_chain);
    candidate.holder_sets.push_back(make_holder_set(*candidate.chain));
  }
  candidate.handovers = std::move(handovers);
  return candidate;
}

void HandoverCandidates::add_report(NodeId peer, const PublicKey& key, std::span<const Handover> handovers) {
  Report& report = reports_[key] = {.peer = peer};
  for (const Handover& handover : handovers) report.header_hashes.insert(hash_last_header(handover));
}

size_t HandoverCandidates::count_reported_handovers(const Candidate& candidate, const std::set<PublicKey>& empty_keys,
                                                    bool trusts_any_pair) const {
  for (size_t count = candidate.handovers.size(); count != 0; --count) {
    const Hash header_hash = hash_last_header(candidate.handovers[count - 1]);
    std::set<PublicKey> reporters;
    for (const auto& [key, report] : reports_) {
      if (report.header_hashes.contains(header_hash)) reporters.insert(key);
    }
    if (trusts_any_pair && reporters.size() >= 2) return count;
    const auto has_enough_reporters = [&](const HolderSet& holders) {
      size_t reporter_count = 0;
      size_t empty_count = 0;
      for (const PublicKey& key : holders.keys) {
        reporter_count += reporters.contains(key);
        empty_count += !reporters.contains(key) && empty_keys.contains(key);
      }
      return 3 * reporter_count >= holders.keys.size() ||
             (reporter_count != 0 && reporter_count + empty_count >= holders.release_count);
    };
    if (std::ranges::any_of(candidate.holder_sets, has_enough_reporters)) return count;
  }
  return 0;
}

HandoverCandidates::Candidate* HandoverCandidates::find_candidate(std::span<const Handover> handovers) {
  const auto entry = std::ranges::find_if(
      candidates_, [&](const Candidate& candidate) { return has_prefix(candidate.handovers, handovers); });
  return entry == candidates_.end() ? nullptr : &*entry;
}

void HandoverCandidates::add_candidate(Candidate candidate) {
  std::erase_if(candidates_, [&](const Candidate& prefix) {
    if (!has_prefix(candidate.handovers, prefix.handovers)) return false;
    candidate.senders.insert(prefix.senders.begin(), prefix.senders.end());
    return true;
  });
  if (candidates_.size() == candidate_count_max) candidates_.erase(candidates_.begin());
  candidates_.push_back(std::move(candidate));
}

void HandoverCandidates::remove_peer(NodeId peer, TimePoint now) {
  for (auto& [key, report] : reports_) {
    if (report.peer != peer) continue;
    report.peer.reset();
    report.close_time = now;
  }
  for (Candidate& candidate : candidates_) {
    if (candidate.senders.erase(peer) != 0) candidate.sender_time = now;
  }
}

void HandoverCandidates::remove_expired(TimePoint now) {
  std::erase_if(reports_, [&](const auto& entry) {
    return !entry.second.peer && now >= entry.second.close_time + retention_duration;
  });
  std::erase_if(candidates_, [&](const Candidate& candidate) {
    return candidate.senders.empty() && now >= candidate.sender_time + retention_duration;
  });
}

}  // namespace proofledger
