#include "availability/block_server.hpp"

namespace proofledger {
namespace {

constexpr uint32_t request_count_max_per_holder = 32;
constexpr size_t queued_size_max = size_t{32} << 20;

/// Returns the encoded BlockResponse with each requested batch at most once.
SharedBytes encode_response(const OrderedBlock& block, const std::vector<uint32_t>& batch_indexes) {
  std::vector<bool> is_requested(block.batches.size(), batch_indexes.empty());
  for (const uint32_t index : batch_indexes) {
    if (index < is_requested.size()) is_requested[index] = true;
  }
  BlockResponse response{.manifest = block.get_manifest()};
  auto begin = block.block->transactions.begin();
  for (size_t index = 0; index < block.batches.size(); ++index) {
    const OrderedBlock::BatchEntry& entry = block.batches[index];
    const auto end = begin + entry.transaction_count;
    if (is_requested[index]) response.batches.push_back({entry.position, {begin, end}, entry.signature});
    begin = end;
  }
  return encode_shared<BulkMessage>(std::move(response));
}

}  // namespace

BlockServer::BlockServer(const HolderContext& context, const BlockStore& store, const BlockTree& tree)
    : context_(context),
      store_(store),
      tree_(tree),
      queue_(context.runtime.scheduler.create_job_queue("block-serve", 2)),
      offloaded_queue_(store.has_object_stores() ? context.runtime.scheduler.create_job_queue("object-serve", 8)
                                                 : queue_),
      request_counts_(producer_count_max) {}

void BlockServer::handle_manifest_request(uint32_t sender_index, const ManifestRequest& request) const {
  if (context_.runtime.transport.get_queued_size(make_producer_id(sender_index), Channel::ordering) > (1 << 20)) return;
  ManifestResponse response;
  const BlockTree::Entry* entry = tree_.find_entry(request.block);
  while (entry != nullptr && response.manifests.size() < std::min(request.count, manifest_response_count_max)) {
    response.manifests.push_back(entry->manifest);
    entry = tree_.find_entry(entry->manifest.get_parent_key());
  }
  if (response.manifests.empty()) return;
  context_.peers.send(sender_index, Channel::ordering, encode_shared<OrderingMessage>(std::move(response)));
}

void BlockServer::handle_block_request(uint32_t sender_index, BlockRequest request) {
  const auto send_missing = [this, sender_index, key = request.block] {
    context_.peers.send(sender_index, Channel::ordering, encode_shared<OrderingMessage>(BlockMissing{key}));
  };
  if (request_counts_[sender_index] >= request_count_max_per_holder ||
      request.batch_indexes.size() > block_batch_count_max ||
      context_.runtime.transport.get_queued_size(make_producer_id(sender_index), Channel::bulk) > queued_size_max) {
    send_missing();
    return;
  }
  const BlockTree::Entry* entry = tree_.find_entry(request.block);
  const OrderedBlockPtr cached = entry != nullptr ? entry->data : find_cached_block_(request.block);
  const Height height = request.block.height;
  ++request_counts_[sender_index];
  const bool is_offloaded = height <= store_.get_offloaded_height();
  run_job(
      is_offloaded ? offloaded_queue_ : queue_,
      [this, request = std::move(request), cached]() -> SharedBytes {
        const OrderedBlockPtr block = cached ? cached : store_.fetch_block(request.block, 1).value_or(nullptr);
        return block ? encode_response(*block, request.batch_indexes) : nullptr;
      },
      [this, sender_index, height, send_missing](SharedBytes response) {
        --request_counts_[sender_index];
        if (!response) on_read_failure_(height);
        if (!response || !context_.peers.send(sender_index, Channel::bulk, std::move(response))) send_missing();
      });
}

}  // namespace proofledger
