#include "consensus/header_repairer.hpp"

#include <algorithm>

namespace proofledger {
namespace {

constexpr Duration request_timeout = 1s;
/// One request for each home upstream of a validator.
constexpr uint64_t unanswered_count_max = 2;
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
  // Taking the heights in cyclic order keeps one that no peer has from blocking the others.
  const auto height = store_.find_damaged_height(previous_height_);
  const std::set<NodeId>& upstreams = context_.links.get_upstreams();
  if (!height) unanswered_count_ = 0;
  if (!height || upstreams.empty()) return;
  std::erase_if(asked_peers_, [&](NodeId peer) { return !upstreams.contains(peer); });
  std::vector<NodeId> candidates;
  std::ranges::set_difference(upstreams, asked_peers_, std::back_inserter(candidates));
  if (candidates.empty()) candidates.assign(upstreams.begin(), upstreams.end());
  requested_peer_ = candidates[context_.runtime.random.draw_uint64() % candidates.size()];
  if (const auto peer = std::exchange(useful_peer_, std::nullopt); peer && upstreams.contains(*peer))
    requested_peer_ = peer;
  asked_peers_.insert(*requested_peer_);
  ++unanswered_count_;
  previous_height_ = *height;
  deadline_ = context_.get_time() + request_timeout;
  context_.send(*requested_peer_, FinalityRequest{*height});
}

bool HeaderRepairer::is_expected(NodeId sender, const FinalityProof& proof) const {
  if (!asked_peers_.contains(sender) || proof.headers.empty()) return false;
  const Height first_height = proof.headers.front().height;
  return store_.find_damaged_height(first_height - 1) == first_height;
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
  // A long gap continues at the next height, and must take turns with other damage.
  previous_height_ = proof.headers.back().height + 1;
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
