#include "producer/final_header_queue.hpp"

namespace proofledger {
namespace {

constexpr size_t window_size_target = 256;
constexpr Duration retry_delay = 100ms;

}  // namespace

FinalHeaderQueue::FinalHeaderQueue(const HolderContext& context, const HeaderStore& store, BlockTree& tree)
    : context_(context),
      store_(store),
      tree_(tree),
      queue_(context.runtime.scheduler.create_job_queue("header-read", 1)),
      final_height_(store.get_last_header().height) {}

void FinalHeaderQueue::handle_finalized(const FinalityProof& proof) {
  final_height_ = proof.headers.back().height;
  if (window_.size() < window_size_target) append_headers(proof.headers);
}

void FinalHeaderQueue::update() {
  if (is_reading_ || window_.size() >= window_size_target || tree_.get_final_height() >= final_height_) return;
  is_reading_ = true;
  run_job(
      queue_,
      [this, height = tree_.get_final_height() + 1] { return store_.read_finality_proof(height, window_size_target); },
      [this](const Result<FinalityProof>& proof) {
        // The failed read has started the repair of the damaged record.
        if (!proof) return context_.runtime.scheduler.schedule(retry_delay, [this] { is_reading_ = false; });
        is_reading_ = false;
        append_headers(proof->headers);
      });
}

const BlockHeader* FinalHeaderQueue::find_header(Height height) const {
  const auto found = std::ranges::find(window_, height, &BlockHeader::height);
  return found == window_.end() ? nullptr : &*found;
}

void FinalHeaderQueue::append_headers(std::span<const BlockHeader> headers) {
  for (const BlockHeader& header : headers) {
    // The store can be ahead of what consensus has reported.
    if (header.height != tree_.get_final_height() + 1 || header.height > final_height_) continue;
    tree_.append_final({header.height, header.ordering_id});
    window_.push_back(header);
  }
  context_.request_update();
}

}  // namespace proofledger
