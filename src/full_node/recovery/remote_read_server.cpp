#include "recovery/remote_read_server.hpp"

namespace proofledger {
namespace {

/// A holder's window, and as many requests that it has given up on.
constexpr uint32_t request_count_max_per_holder = 2 * block_part_window_size;
/// Live batches share the connection.
constexpr size_t queued_size_max = size_t{16} << 20;

}  // namespace

RemoteReadServer::RemoteReadServer(const RecoveryContext& context, BlockRestorer& restorer)
    : context_(context),
      restorer_(restorer),
      queue_(context.holder.runtime.scheduler.create_job_queue("part-serve", 2)),
      request_counts_(producer_count_max) {}

Result<Bytes> RemoteReadServer::read_part(const BlockPart& part) const {
  const auto header = context_.header_store.read_header(part.block.height);
  PROOFLEDGER_RETURN_IF_ERROR(header);
  if (part.block.ordering_id != header->ordering_id || part.end > header->transaction_count ||
      (part.end != 0 && part.begin >= part.end)) {
    return make_error("part_invalid", "[{}, {}) is no part of the final block {}", part.begin, part.end,
                      header->height);
  }
  if (part.block.height > context_.block_store.get_offloaded_height())
    return encode_block_part(context_.block_store, part);
  // This holder claims its offloaded blocks too, and a sharding holder may have no other source.
  return context_.block_store.fetch_block(part.block, 1).map([&](const OrderedBlockPtr& ordered) {
    const std::span<const Transaction> transactions = ordered->block->transactions;
    return part.end == 0 ? encode(*ordered)
                         : encode_transaction_part(transactions.subspan(part.begin, part.end - part.begin));
  });
}

void RemoteReadServer::handle_request(uint32_t sender_index, const BlockPartRequest& request) {
  if (request_counts_[sender_index] >= request_count_max_per_holder) return;
  ++request_counts_[sender_index];
  run_job(
      queue_.get_sender_queue(sender_index), [this, request] { return read_part(request.part); },
      [this, sender_index, request](Result<Bytes> data) {
        --request_counts_[sender_index];
        BlockPartResponse response{request.request_id};
        if (data && context_.get_queued_size(sender_index) <= queued_size_max) response.data = std::move(*data);
        if (!data && data.error().code != "part_invalid") restorer_.check_block(request.part.block.height);
        context_.send(sender_index, std::move(response));
      });
}

}  // namespace proofledger
