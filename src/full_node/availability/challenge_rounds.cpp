#include "availability/challenge_rounds.hpp"

#include <algorithm>

#include "availability/answer_quorums.hpp"

namespace proofledger {
namespace {

/// A round costs each holder a signature, and this node the verification of a read quorum of them.
constexpr Duration round_interval_min = 10ms;
/// A client needs every header above the lowest head. The header store has these in memory.
constexpr Height head_lag_max = 256;

}  // namespace

void ChallengeRounds::add_challenge(const Hash& challenge, CertificateHandler on_done) {
  next_leaves_.push_back(hash_challenge(challenge));
  next_handlers_.push_back(std::move(on_done));
}

std::optional<TimePoint> ChallengeRounds::find_next_round_time() const {
  if (next_leaves_.empty()) return std::nullopt;
  return std::max(next_round_time_, context_.get_time());
}

std::optional<Hash> ChallengeRounds::start_round(uint64_t probe_id) {
  const TimePoint now = context_.get_time();
  if (next_leaves_.empty() || now < next_round_time_) return std::nullopt;
  next_round_time_ = now + round_interval_min;
  Round round{now, MerkleTree(std::exchange(next_leaves_, {})), std::exchange(next_handlers_, {})};
  return rounds_.emplace(probe_id, std::move(round)).first->second.challenges.get_root();
}

void ChallengeRounds::add_head(uint64_t probe_id, const SignedHead& head) {
  const auto entry = rounds_.find(probe_id);
  if (entry == rounds_.end()) return;
  Round& round = entry->second;
  if (round.heads.try_emplace(head.holder_index, head).second && update_round(round)) rounds_.erase(entry);
}

void ChallengeRounds::update_rounds(Height finalized_height) {
  finalized_height_ = finalized_height;
  for (auto entry = rounds_.begin(); entry != rounds_.end();) {
    entry = update_round(entry->second) ? rounds_.erase(entry) : std::next(entry);
  }
}

void ChallengeRounds::start_epoch(std::span<const uint32_t> replaced_indexes) {
  for (auto& [probe_id, round] : rounds_) {
    for (const uint32_t index : replaced_indexes) round.heads.erase(index);
  }
}

// A holder with a false or a higher head counts like a silent one, so it cannot block a round.
bool ChallengeRounds::update_round(Round& round) const {
  const size_t read_count = compute_answer_quorums(context_.chain->membership).read_count;
  std::vector<SignedHead> heads;
  if (finalized_height_ >= context_.chain->base_header.height) {
    for (auto& [index, received] : round.heads) {
      if (std::max(received.head.height, received.head.change_height) > finalized_height_) continue;
      if (!received.is_valid) received.is_valid = is_head_valid(round, received.head);
      if (*received.is_valid) heads.push_back(received.head);
      if (heads.size() < read_count) continue;
      schedule_handlers(round, std::move(heads));
      return true;
    }
  }
  const auto candidate_count =
      std::ranges::count_if(round.heads, [](const auto& entry) { return entry.second.is_valid.value_or(true); });
  const Duration timeout = std::cmp_less(candidate_count, read_count) ? freshness_timeout : certificate_sync_timeout;
  if (context_.get_time() < round.start_time + timeout) return false;
  schedule_handlers(round, {});
  return true;
}

bool ChallengeRounds::is_head_valid(const Round& round, const SignedHead& head) const {
  if (head.height + head_lag_max < finalized_height_) return false;
  const Result<BlockHeader> header = header_store_.read_header(head.height);
  return header && verify_signed_head(*context_.chain, round.challenges.get_root(), head, hash_header(*header));
}

// The caller may be in the middle of an update.
void ChallengeRounds::schedule_handlers(Round& round, std::vector<SignedHead> heads) const {
  context_.runtime.scheduler.schedule(0s, [round = std::move(round), heads = std::move(heads)] {
    const auto count = static_cast<uint32_t>(round.handlers.size());
    for (uint32_t index = 0; index < count; ++index) {
      std::optional<ReadCertificate> certificate;
      if (!heads.empty()) certificate = {count, index, round.challenges.create_multiproof({&index, 1}), heads};
      round.handlers[index](std::move(certificate));
    }
  });
}

}  // namespace proofledger
