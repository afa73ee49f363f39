#include "consensus/join_tracker.hpp"

#include <algorithm>

namespace proofledger {
namespace {

constexpr size_t ballot_count_max = 4;
constexpr Duration refusal_interval_min = 20ms;

}  // namespace

void JoinTracker::add_request(JoinRequest request, bool is_own) {
  const Join& join = request.join;
  const Hash digest = hash_join(context_.chain.chain_id, join);
  if (std::ranges::count(ballots_, join) == 0) ballots_.push_back(join);
  close_ballots(join.view - 1);
  aggregator_.open_ballot(digest, is_own);
  pending_ = {.request = std::move(request), .digest = digest};
}

void JoinTracker::mark_base_verified(const Hash& digest) {
  if (pending_ && pending_->digest == digest) pending_->is_base_verified = true;
}

void JoinTracker::close_ballots(View view_max) {
  if (get_pending_view() <= view_max) pending_.reset();
  while (!ballots_.empty() && (ballots_.front().view <= view_max || ballots_.size() > ballot_count_max)) {
    aggregator_.close_ballot(hash_join(context_.chain.chain_id, ballots_.front()));
    ballots_.pop_front();
  }
}

void JoinTracker::raise_refused_view(View view) {
  if (view <= refused_view_) return;
  refused_view_ = view;
  forward_refusal();
}

// Later refusals are sent again for each heartbeat and attempt, so dropping this one loses nothing for good.
void JoinTracker::forward_refusal() {
  if (!pending_ || context_.get_time() < next_refusal_time_) return;
  next_refusal_time_ = context_.get_time() + refusal_interval_min;
  context_.links.send_to_parents(encode_consensus_message(JoinRefusal{refused_view_, certificates_.get_highest()}));
}

bool JoinTracker::is_base_outdated() const {
  return pending_ && certificates_.get_highest_rank() > pending_->request.join.base_rank;
}

const Join* JoinTracker::find_ballot(const Hash& digest) const {
  const auto join = std::ranges::find(ballots_, digest,
                                      [&](const Join& ballot) { return hash_join(context_.chain.chain_id, ballot); });
  return join == ballots_.end() ? nullptr : &*join;
}

}  // namespace proofledger
