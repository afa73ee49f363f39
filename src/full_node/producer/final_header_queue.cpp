#include "producer/final_header_queue.hpp"

namespace proofledger {
namespace {

constexpr Duration retry_delay = 100ms;
/// A repair from a peer also restores the certificates, so it has this long to succeed.
constexpr Duration peer_repair_timeout = 10s;

/// How the replay continues after a final block whose child has no finality proof.
struct ReplayFallback {
  /// The intact stored headers after that block. The store receives only verified proofs, so they are final.
  std::vector<BlockHeader> headers;
  /// Set only if `headers` is empty.
  std::optional<HeaderGap> gap;
};

/// Returns at most `count_max` consecutive headers from `first_height`. Blocking.
std::vector<BlockHeader> read_intact_headers(const HeaderStore& store, Height first_height, size_t count_max) {
  std::vector<BlockHeader> headers;
  while (headers.size() < count_max) {
    const auto header = store.read_header(first_height + headers.size());
    if (!header) break;
    headers.push_back(*header);
  }
  return headers;
}

/// Also repairs a range that lacks only certificates, which needs no execution. Blocking.
ReplayFallback prepare_fallback(HeaderStore& store, const BlockStore& block_store, const BlockKey& parent) {
  auto gap = find_header_gap(store, block_store, parent);
  auto headers =
      read_intact_headers(store, parent.height + 1, gap ? gap->keys.size() : FinalHeaderQueue::window_size_target);
  if (gap && headers.size() < gap->keys.size()) {
    // prove_header_gap() requires one epoch, so the intact headers of earlier epochs are replayed first.
    const Epoch epoch = gap->next_proof.headers.back().epoch;
    headers.erase(std::ranges::find(headers, epoch, &BlockHeader::epoch), headers.end());
    if (headers.empty()) return {.gap = std::move(gap)};
  } else if (const auto proof = prove_stored_headers(store, parent.height + 1)) {
    store.repair_headers(*proof);
  }
  return {.headers = std::move(headers)};
}

}  // namespace

FinalHeaderQueue::FinalHeaderQueue(const HolderContext& context, HeaderStore& store, const BlockStore& block_store,
                                   const Pipeline& pipeline, BlockTree& tree)
    : context_(context),
      store_(store),
      block_store_(block_store),
      pipeline_(pipeline),
      tree_(tree),
      queue_(context.runtime.scheduler.create_job_queue("header-read", 1)),
      final_height_(store.get_last_header().height),
      next_height_(tree.get_final_height() + 1) {}

void FinalHeaderQueue::handle_finalized(const FinalityProof& proof) {
  final_height_ = proof.headers.back().height;
  if (window_.size() < window_size_target) append_headers(proof.headers);
}

void FinalHeaderQueue::update() {
  if (gap_) repair_gap();
  if (is_reading_ || window_.size() >= window_size_target || next_height_ > final_height_) return;
  is_reading_ = true;
  run_job(
      queue_,
      [this, height = next_height_] {
        // A proof needs only its last certificate, so a shorter one may be intact.
        return store_.read_finality_proof(height, window_size_target).or_else([&](const Error&) {
          return store_.read_finality_proof(height, 1);
        });
      },
      [this](const Result<FinalityProof>& proof) {
        // The failed read has started the repair of the damaged record.
        if (!proof) return handle_failed_read();
        is_reading_ = false;
        append_headers(proof->headers);
      });
}

void FinalHeaderQueue::handle_failed_read() {
  if (!failure_time_) failure_time_ = context_.get_time();
  if (gap_ || context_.get_time() < *failure_time_ + peer_repair_timeout) {
    return context_.runtime.scheduler.schedule(retry_delay, [this] { is_reading_ = false; });
  }
  run_job(
      queue_,
      [this, parent = tree_.get_key(next_height_ - 1)] { return prepare_fallback(store_, block_store_, parent); },
      [this](ReplayFallback fallback) {
        is_reading_ = false;
        const auto failure_time = std::exchange(failure_time_, std::nullopt);
        if (fallback.gap) append_gap(std::move(*fallback.gap));
        if (fallback.headers.empty()) return;
        append_headers(fallback.headers);
        // One `peer_repair_timeout` covers consecutive windows without a proof.
        failure_time_ = failure_time;
      });
}

void FinalHeaderQueue::append_gap(HeaderGap gap) {
  if (gap.keys.front().height != next_height_ || gap.keys.back().height >= final_height_) return;
  for (const BlockKey& key : gap.keys) {
    if (key.height > tree_.get_final_height()) tree_.append_final(key);
  }
  gap_ = std::move(gap);
  context_.request_update();
}

void FinalHeaderQueue::repair_gap() {
  if (pipeline_.get_committed_height() < gap_->keys.back().height) return;
  const HeaderGap gap = *std::exchange(gap_, std::nullopt);
  std::vector<BlockHeader> headers;
  headers.reserve(gap.keys.size());
  for (const BlockKey& key : gap.keys) headers.push_back(*pipeline_.find_header(key.height));
  const auto proof = prove_header_gap(gap, std::move(headers));
  if (!proof) {
    return context_.runtime.logger.warn("no stored certificate proves the computed headers from height {}",
                                        next_height_);
  }
  context_.runtime.logger.warn("computed {} headers from height {} again", gap.keys.size(), next_height_);
  queue_.submit([this, proof] { store_.repair_headers(*proof); }, [this, proof] { append_headers(proof->headers); });
}

const BlockHeader* FinalHeaderQueue::find_header(Height height) const {
  if (window_.empty() || height < window_.front().height || height > window_.back().height) return nullptr;
  return &window_[height - window_.front().height];
}

void FinalHeaderQueue::append_headers(std::span<const BlockHeader> headers) {
  for (const BlockHeader& header : headers) {
    // The store can be ahead of what consensus has reported.
    if (header.height != next_height_ || header.height > final_height_) continue;
    if (header.height > tree_.get_final_height()) tree_.append_final({header.height, header.ordering_id});
    window_.push_back(header);
    ++next_height_;
    gap_.reset();
    failure_time_.reset();
  }
  context_.request_update();
}

}  // namespace proofledger
