#include "consensus/header_repairer.hpp"

namespace proofledger {
namespace {

constexpr Duration request_timeout = 1s;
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
  if (!height || upstreams.empty()) return;
  const auto peer_offset = static_cast<std::ptrdiff_t>(context_.runtime.random.draw_uint64() % upstreams.size());
  requested_peer_ = *std::next(upstreams.begin(), peer_offset);
  if (const auto peer = std::exchange(useful_peer_, std::nullopt); peer && upstreams.contains(*peer))
    requested_peer_ = peer;
  previous_height_ = requested_height_ = *height;
  deadline_ = context_.get_time() + request_timeout;
  context_.send(*requested_peer_, FinalityRequest{*height});
}

bool HeaderRepairer::is_expected(NodeId sender, const FinalityProof& proof) const {
  return requested_peer_ == sender && !proof.headers.empty() && proof.headers.front().height == requested_height_;
}

void HeaderRepairer::add_proof(FinalityProof proof) {
  if (std::exchange(is_repairing_, true)) return;
  useful_peer_ = std::exchange(requested_peer_, std::nullopt);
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
