#include "consensus/finality_tracker.hpp"

#include <algorithm>

#include "base/hex.hpp"
#include "storage/stored_finality.hpp"

namespace proofledger {
namespace {

constexpr Duration fetch_timeout = 500ms;
constexpr Duration empty_response_delay = 50ms;
constexpr Duration conflict_log_interval = 10s;
constexpr size_t finality_response_header_count = 512;
/// Bounds what a power cut on all nodes takes from the stores, well within finality_header_count_max.
constexpr Height sync_interval_heights = 1024;
/// Producers must then hold those blocks in memory, executed and committed, until they are final again.
constexpr uint64_t sync_interval_transactions = 250'000;

/// Returns the lowest readable proof that begins a segment after `first_height`. The search ends after
/// header_skip_lag_min heights, because a node that lags by more requests a recent segment itself.
Result<FinalityProof> read_skip_proof(const HeaderStore& store, const ConsensusSettings& settings,
                                      Height first_height) {
  first_height = std::max(first_height, store.get_pruned_height() + 1);
  Height height = store.get_segment_start(first_height);
  while (true) {
    height += settings.header_segment_height_count;
    auto proof = store.read_finality_proof(height, finality_response_header_count);
    if (proof || proof.error().code != "corrupt" || height - first_height > settings.header_skip_lag_min) return proof;
  }
}

}  // namespace

FinalityTracker::FinalityTracker(ConsensusContext& context, HeaderStore& store, HeaderTree& headers,
                                 std::function<void(const FinalityProof&)> on_finalized,
                                 std::function<bool()> try_discard_chain)
    : context_(context),
      store_(store),
      headers_(headers),
      on_finalized_(std::move(on_finalized)),
      try_discard_chain_(std::move(try_discard_chain)),
      append_queue_(context.runtime.scheduler.create_job_queue("header-append", 1)),
      read_queue_(context.runtime.scheduler.create_job_queue("header-read", 1)),
      synced_height_(headers.get_final_header().height),
      peer_offset_(context.self.index) {}

Height FinalityTracker::get_target_height() const {
  return std::max(headers_.get_final_header().height, target_ ? target_->vote.justify_tip.height : 0);
}

HeaderTree::Key FinalityTracker::get_target_key() const {
  const BlockHeader& final_header = headers_.get_final_header();
  const bool has_target = get_target_height() > final_header.height;
  return HeaderTree::get_key(has_target ? target_->vote.justify_tip : make_reference(final_header));
}

void FinalityTracker::add_certificate(const QuorumCertificate& certificate) {
  const BlockReference& block = certificate.vote.justify_tip;
  if (!check_no_conflict(HeaderTree::get_key(block)) || block.height <= get_target_height()) return;
  target_ = certificate;
  advance();
}

bool FinalityTracker::check_no_conflict(const HeaderTree::Key& final_block) {
  if (is_chain_discarded_) return false;
  std::optional<Hash> known_hash;
  if (final_block.height <= headers_.get_final_header().height) {
    if (const auto header = store_.read_header(final_block.height)) known_hash = hash_header(*header);
  } else if (target_) {
    const auto link = headers_.find_oldest_link(HeaderTree::get_key(target_->vote.justify_tip), final_block.height);
    if (link.height == final_block.height) known_hash = link.header_hash;
  }
  if (!known_hash || *known_hash == final_block.header_hash) return true;
  is_chain_discarded_ = try_discard_chain_();
  if (!is_chain_discarded_ && context_.get_time() >= next_conflict_log_time_) {
    next_conflict_log_time_ = context_.get_time() + conflict_log_interval;
    context_.runtime.logger.error(
        "refusing a certificate for header {} at height {}, where header {} is final: this node or its peer has a lost "
        "chain, or that of a copy of the cluster",
        format_hex(final_block.header_hash), final_block.height, format_hex(*known_hash));
  }
  return false;
}

void FinalityTracker::advance() {
  const Height final_height = headers_.get_final_header().height;
  if (is_appending_ || is_chain_discarded_ || !target_) return;
  const HeaderTree::Key target_key = HeaderTree::get_key(target_->vote.justify_tip);
  const HeaderTree::Key link = headers_.find_oldest_link(target_key, final_height);
  if (link.height > final_height || target_key.height > final_height + finality_header_count_max) {
    if (auto proof = find_retained_proof(store_); proof && proof->headers.back().height <= target_key.height) {
      return append_proof(std::move(*proof));
    }
    start_fetch(
        link, target_key.height - final_height > header_response_count_max || find_fetch_height() != final_height + 1);
    return;
  }
  if (!check_no_conflict(link) || target_key.height <= final_height) {
    target_.reset();
    return;
  }
  FinalityProof proof{.certificate = *target_};
  for (HeaderTree::Key key = target_key; key != link; key = HeaderTree::get_parent_key(proof.headers.back())) {
    proof.headers.push_back(*headers_.find_cached_header(key));
  }
  std::ranges::reverse(proof.headers);
  append_proof(std::move(proof));
}

bool FinalityTracker::is_expected(NodeId sender, const FinalityProof& proof) const {
  return fetch_ && fetch_->peer == sender && !fetch_->key && !proof.headers.empty() && can_append(proof);
}

bool FinalityTracker::can_append(const FinalityProof& proof) const {
  const Height first_height = proof.headers.front().height;
  const Height next_height = headers_.get_final_header().height + 1;
  return first_height == next_height ||
         (first_height > next_height && store_.get_segment_start(first_height) == first_height);
}

Height FinalityTracker::find_fetch_height() const {
  const Height next_height = headers_.get_final_header().height + 1;
  const Height target_height = get_target_height();
  if (target_height < next_height + context_.settings.header_skip_lag_min) return next_height;
  const Height previous_segment_end = store_.get_segment_start(target_height) - 1;
  return std::max(next_height, store_.get_segment_start(std::max<Height>(previous_segment_end, 1)));
}

void FinalityTracker::add_proof(const FinalityProof& proof) {
  fetch_.reset();
  failure_count_ = 0;
  if (is_appending_ || !can_append(proof)) return;
  if (!check_no_conflict(HeaderTree::get_parent_key(proof.headers.front()))) return;
  // A peer that answers with short proofs must not slow the catch-up for long.
  ++peer_offset_;
  append_proof(proof);
}

void FinalityTracker::append_proof(FinalityProof proof) {
  is_appending_ = true;
  for (const BlockHeader& header : proof.headers) unsynced_transaction_count_ += header.transaction_count;
  const bool must_sync = proof.headers.back().height >= synced_height_ + sync_interval_heights ||
                         unsynced_transaction_count_ >= sync_interval_transactions;
  if (must_sync) {
    synced_height_ = proof.headers.back().height;
    unsynced_transaction_count_ = 0;
  }
  const Height parent_height = proof.headers.front().height - 1;
  const bool prunes_gap = has_header_retention() && parent_height > headers_.get_final_header().height;
  const auto shared_proof = std::make_shared<const FinalityProof>(std::move(proof));
  append_queue_.submit(
      [this, shared_proof, prunes_gap, parent_height] {
        store_.append(*shared_proof);
        if (prunes_gap) store_.prune_through(parent_height);
      },
      [this, shared_proof, must_sync] {
        is_appending_ = false;
        prune_old_headers(shared_proof->headers.back().height);
        headers_.set_final_header(shared_proof->headers.back());
        if (must_sync) read_queue_.submit([this] { store_.sync(); }, [] {});
        on_finalized_(*shared_proof);
        advance();
      });
}

bool FinalityTracker::has_header_retention() const {
  return context_.self.role != NodeRole::producer && context_.settings.header_retention_count != 0;
}

void FinalityTracker::prune_old_headers(Height last_height) {
  if (!has_header_retention()) return;
  const uint64_t retention_count = context_.settings.header_retention_count;
  const Height height = store_.get_segment_start(last_height - std::min(last_height, retention_count) + 1) - 1;
  if (height <= pruned_height_) return;
  pruned_height_ = height;
  read_queue_.submit([this, height] { store_.prune_through(height); }, [] {});
}

void FinalityTracker::fetch_header(const HeaderTree::Key& key) {
  // Final headers come first, and may bring this one too.
  if (get_target_height() == headers_.get_final_header().height && key.height > get_target_height()) {
    start_fetch(key, false);
  }
}

void FinalityTracker::start_fetch(const HeaderTree::Key& key, bool prefers_proof) {
  const std::set<NodeId>& upstreams = context_.links.get_upstreams();
  if (upstreams.empty()) return;
  if (fetch_) {
    if (context_.get_time() < fetch_->deadline && upstreams.contains(fetch_->peer)) return;
    ++failure_count_;
    ++peer_offset_;
  }
  const NodeId peer = *std::next(upstreams.begin(), static_cast<std::ptrdiff_t>(peer_offset_ % upstreams.size()));
  fetch_ = {.peer = peer, .deadline = context_.get_time() + fetch_timeout * std::min<uint64_t>(failure_count_ + 1, 4)};
  const Height first_height = headers_.get_final_header().height + 1;
  // Both kinds of request are tried for final headers: after a power cut, peers may have no certificate for them, and
  // a peer that has pruned them can only offer a skip.
  const bool uses_preferred_kind = (failure_count_ / upstreams.size()) % 2 == 0;
  if (get_target_height() >= first_height && prefers_proof == uses_preferred_kind) {
    context_.send(peer, FinalityRequest{find_fetch_height()});
  } else {
    fetch_->key = key;
    context_.send(peer, HeaderRequest{first_height, key.height, key.header_hash});
  }
}

Status FinalityTracker::handle_response(NodeId sender, const HeaderResponse& response) {
  if (!fetch_) return {};
  if (response.headers.empty()) {
    if (sender == fetch_->peer)
      fetch_->deadline = std::min(fetch_->deadline, context_.get_time() + empty_response_delay);
    return {};
  }
  if (HeaderTree::get_key(make_reference(response.headers.back())) != fetch_->key) return {};
  PROOFLEDGER_RETURN_IF_ERROR(verify_header_chain(response.headers));
  for (const BlockHeader& header : response.headers) headers_.add_header(header);
  fetch_.reset();
  failure_count_ = 0;
  advance();
  return {};
}

void FinalityTracker::serve_headers(NodeId peer, const HeaderRequest& request) {
  // Newest first, until the reply is built.
  std::vector<BlockHeader> headers;
  HeaderTree::Key key{request.last_height, request.header_hash};
  const auto needs_more = [first_height = std::max<Height>(request.first_height, 1)](Height height, size_t count) {
    return height >= first_height && count < header_response_count_max;
  };
  while (needs_more(key.height, headers.size())) {
    const BlockHeader* header = headers_.find_cached_header(key);
    if (header == nullptr) break;
    headers.push_back(*header);
    key = HeaderTree::get_parent_key(*header);
  }
  serve_from_store(peer, [this, needs_more, headers = std::move(headers), key]() mutable {
    while (needs_more(key.height, headers.size())) {
      const auto header = store_.read_header(key.height);
      if (!header || hash_header(*header) != key.header_hash) break;
      headers.push_back(*header);
      key = HeaderTree::get_parent_key(*header);
    }
    std::ranges::reverse(headers);
    return HeaderResponse{std::move(headers)};
  });
}

void FinalityTracker::serve_finality(NodeId peer, const FinalityRequest& request, bool skips_damage) {
  const Height first_height = std::max<Height>(request.first_height, 1);
  serve_from_store(peer, [this, first_height, skips_damage]() -> ConsensusMessage {
    auto proof = store_.read_catch_up_proof(first_height, finality_response_header_count);
    if (!proof && skips_damage && proof.error().code == "corrupt")
      proof = read_skip_proof(store_, context_.settings, first_height);
    if (!proof) return HeaderResponse{};
    return std::move(*proof);
  });
}

void FinalityTracker::serve_from_store(NodeId peer, std::function<ConsensusMessage()> read_response) {
  constexpr size_t queued_size_max = size_t{256} << 10;
  if (context_.runtime.transport.get_queued_size(peer, Channel::consensus) > queued_size_max ||
      !served_peers_.insert(peer).second) {
    return;
  }
  run_job(
      read_queue_, [read_response = std::move(read_response)] { return encode_consensus_message(read_response()); },
      [this, peer](const SharedBytes& message) {
        served_peers_.erase(peer);
        context_.links.send(peer, message);
      });
}

}  // namespace proofledger
