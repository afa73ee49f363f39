#include "replication/final_block_server.hpp"

namespace proofledger {
namespace {

constexpr size_t header_count_target = 256;
/// Half the size of the largest message that a holder accepts from a client.
constexpr size_t chunk_size_max = size_t{512} << 10;

BlockKey get_key(const BlockHeader& header) {
  return {header.height, header.ordering_id};
}

}  // namespace

FinalBlockServer::FinalBlockServer(const HolderContext& context, const EpochSource& epochs,
                                   const HeaderStore& header_store, const BlockStore& block_store,
                                   const Pipeline& pipeline)
    : context_(context),
      epochs_(epochs),
      header_store_(header_store),
      block_store_(block_store),
      pipeline_(pipeline),
      queue_(context.runtime.scheduler.create_job_queue("final-serve", 1)) {}

// Headers arrive before their blocks. Near the end, short proofs give the holder every certificate that it can use.
FinalityProof FinalBlockServer::read_proof(Height first_height) const {
  auto proof = header_store_.read_finality_proof(first_height, header_count_target);
  const auto is_stored = [this](const BlockHeader& header) { return block_store_.has_block(get_key(header)); };
  if (proof && std::ranges::all_of(proof->headers, is_stored)) return std::move(*proof);
  return header_store_.read_finality_proof(first_height, 1).value_or(FinalityProof());
}

FinalBlocks FinalBlockServer::read_blocks(const FinalBlocksRequest& request, Height finalized_height) const {
  FinalBlocks answer{
      .tip = header_store_.read_finality_proof(header_store_.get_last_header().height, 1).value_or(FinalityProof()),
      .finalized_height = finalized_height};
  if (const std::vector<Handover> handovers = epochs_.read_handovers(request.epoch, 0); !handovers.empty()) {
    answer.epoch_end = handovers.front().finality;
    return answer;
  }
  answer.proof = read_proof(request.first_header_height);
  size_t total_size = 0;
  for (const BlockHeader& header : answer.proof.headers) {
    if (header.height < request.first_block_height) continue;
    const Result<OrderedBlockPtr> block = block_store_.read_block(get_key(header));
    if (!block) break;
    total_size += answer.blocks.emplace_back(encode(**block)).size();
    if (total_size >= final_blocks_size_target) break;
  }
  return answer;
}

void FinalBlockServer::handle_request(uint32_t sender_index, const FinalBlocksRequest& request) {
  if (!served_indexes_.insert(sender_index).second) return;
  run_job(
      queue_,
      [this, request, height = pipeline_.get_finalized_height()] { return encode(read_blocks(request, height)); },
      [this, sender_index, request_id = request.id](const Bytes& answer) {
        served_indexes_.erase(sender_index);
        for (ByteSpan remainder = answer; !remainder.empty();) {
          const ByteSpan part = remainder.first(std::min(remainder.size(), chunk_size_max));
          remainder = remainder.subspan(part.size());
          const FinalBlocksChunk chunk{request_id, Bytes(part.begin(), part.end()), remainder.empty()};
          if (!context_.peers.send(sender_index, Channel::replication, encode_shared<ReplicationMessage>(chunk)))
            return;
        }
      });
}

}  // namespace proofledger
