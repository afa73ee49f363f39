#include "consensus/header_repairer.hpp"

#include <algorithm>

#include "storage/header_damage.hpp"

namespace proofledger {
namespace {

constexpr Duration request_timeout = 1s;
/// One request for each home upstream of a validator.
constexpr uint64_t unanswered_count_max = 2;
/// A long gap must take turns with other damage.
constexpr uint64_t continuation_count_max = 8;
constexpr Duration scrub_pass_interval = 600s;
/// Heights that one run_maintenance() checks: 640 to 1,280 each second, where the chain grows by at most 20.
constexpr size_t scrub_height_count = 64;

}  // namespace

HeaderRepairer::HeaderRepairer(ConsensusContext& context, HeaderStore& store)
    : context_(context),
      store_(store),
      queue_(context.runtime.scheduler.create_job_queue("header-repair", 1)),
      cursor_(context.runtime, scrub_pass_interval) {}

void HeaderRepairer::run_maintenance() {
  if (!is_scrubbing_) scrub_next_heights();
  if (requested_peer_ && context_.get_time() >= deadline_) requested_peer_.reset();
  if (!requested_peer_ && !is_repairing_) request_next_proof();
}

void HeaderRepairer::scrub_next_heights() {
  const Height last_height = store_.get_last_header().height;
  std::vector<Height> heights;
  while (heights.size() < scrub_height_count) {
    const auto height = cursor_.take_height(store_.get_pruned_height(), last_height);
    if (!height) break;
    heights.push_back(*height);
  }
  if (heights.empty()) return;
  is_scrubbing_ = true;
  queue_.submit([this, heights = std::move(heights)] { store_.check_heights(heights); },
                [this] { is_scrubbing_ = false; });
}

void HeaderRepairer::request_next_proof() {
  const std::set<NodeId>& upstreams = context_.links.get_upstreams();
  if (!has_damage()) {
    unanswered_count_ = 0;
    return;
  }
  if (upstreams.empty()) return;
  std::erase_if(asked_peers_,
                [&](NodeId peer) { return !upstreams.contains(peer) && !context_.links.is_downstream(peer); });
  if (useful_peer_ && upstreams.contains(*useful_peer_) && continuation_count_ < continuation_count_max &&
      is_height_damaged(store_, continuation_height_)) {
    ++continuation_count_;
    return send_request(*useful_peer_, std::exchange(continuation_height_, 0));
  }
  continuation_count_ = 0;
  for (size_t count = 0; count < searches_.size(); ++count) {
    Search& search = searches_[search_count_++ % searches_.size()];
    if (const auto height = select_height(search)) {
      search.height = *height;
      return send_request(select_peer(search), *height);
    }
  }
}

std::optional<Height> HeaderRepairer::select_height(Search& search) {
  const bool has_asked_all = std::ranges::includes(search.asked_peers, context_.links.get_upstreams());
  if (has_asked_all) search.asked_peers.clear();
  if (search.kind == Search::Kind::demanded_heights) return take_demanded_height(store_, search.height);
  if (search.kind == Search::Kind::all_heights) return store_.find_damaged_height(search.height);
  if (!has_asked_all && is_height_damaged(store_, search.height)) return search.height;
  search.asked_peers.clear();
  return find_damaged_range_start(store_, search.height);
}

NodeId HeaderRepairer::select_peer(Search& search) {
  std::vector<NodeId> candidates;
  std::ranges::set_difference(context_.links.get_upstreams(), search.asked_peers, std::back_inserter(candidates));
  std::vector<NodeId> unasked_peers;
  std::ranges::set_difference(candidates, asked_peers_, std::back_inserter(unasked_peers));
  if (!unasked_peers.empty()) candidates = std::move(unasked_peers);
  const NodeId peer = useful_peer_ && std::ranges::binary_search(candidates, *useful_peer_)
                          ? *useful_peer_
                          : candidates[context_.runtime.random.draw_uint64() % candidates.size()];
  search.asked_peers.insert(peer);
  return peer;
}

void HeaderRepairer::send_request(NodeId peer, Height height) {
  requested_peer_ = peer;
  asked_peers_.insert(peer);
  ++unanswered_count_;
  deadline_ = context_.get_time() + request_timeout;
  context_.send(peer, FinalityRequest{height});
  if (const auto validator = select_validator()) {
    asked_peers_.insert(*validator);
    context_.send(*validator, FinalityRequest{height});
  }
}

std::optional<NodeId> HeaderRepairer::select_validator() const {
  if (context_.self.role != NodeRole::producer) return std::nullopt;
  const std::vector<NodeId> validators = context_.links.list_subscribers();
  if (is_stalled() && !validators.empty()) return validators[context_.runtime.random.draw_uint64() % validators.size()];
  return useful_peer_ && std::ranges::binary_search(validators, *useful_peer_) ? useful_peer_ : std::nullopt;
}

bool HeaderRepairer::is_expected(NodeId sender, const FinalityProof& proof) const {
  return asked_peers_.contains(sender) && !proof.headers.empty() &&
         is_height_damaged(store_, proof.headers.front().height);
}

bool HeaderRepairer::is_stalled() const {
  return unanswered_count_ > unanswered_count_max;
}

void HeaderRepairer::add_proof(NodeId sender, FinalityProof proof) {
  if (std::exchange(is_repairing_, true)) return;
  useful_peer_ = sender;
  requested_peer_.reset();
  asked_peers_.clear();
  unanswered_count_ = 0;
  continuation_height_ = proof.headers.back().height + 1;
  const Height first_height = proof.headers.front().height;
  run_job(
      queue_, [this, proof = std::move(proof)] { return store_.repair_headers(proof); },
      [this, first_height](size_t repaired_count) {
        is_repairing_ = false;
        repaired_count_ += repaired_count;
        if (repaired_count == 0) return;
        context_.runtime.logger.warn("repaired {} stored headers from height {}", repaired_count, first_height);
      });
}

}  // namespace proofledger
