#include "replication/final_block_importer.hpp"

#include <ranges>

namespace proofledger {
namespace {

constexpr Duration request_timeout = 5s;
/// Leaves room for two proofs, and for the block that passes the target.
constexpr size_t answer_size_max = final_blocks_size_target + (2 * message_size_max);

}  // namespace

bool FinalBlockImporter::is_active() const {
  const std::optional<Height> height = host_.get_catch_up_height();
  return is_enabled_ && (!height || recovery_.pipeline.get_finalized_height() < *height);
}

bool FinalBlockImporter::is_current_chain(const Vote& tip) const {
  // Validators that have kept their disks deliver headers and certify later views, although no holder has the blocks.
  if (tip.justify_tip.height <= recovery_.header_store.get_last_header().height) {
    const Result<BlockHeader> own_header = recovery_.header_store.read_header(tip.justify_tip.height);
    return own_header && hash_header(*own_header) == tip.justify_tip.header_hash;
  }
  const ChainContext& chain = host_.get_chain();
  if (tip.epoch != chain.membership.epoch) return tip.justify_tip == make_reference(chain.base_header);
  const Vote highest = host_.get_highest_vote();
  if (tip.justify_tip == highest.justify_tip) return true;
  // A recovery ends the view, so the certificates of one view are on one chain.
  if (tip.rank <= highest.rank) return tip.rank.view == highest.rank.view;
  return RecoveryId{tip.epoch, tip.rank.view} > host_.get_recovery_id();
}

bool FinalBlockImporter::is_conflicting(const Source& source) const {
  return source.tip && (source.has_diverged || !is_current_chain(*source.tip));
}

bool FinalBlockImporter::has_further_blocks(const Source& source) const {
  return source.tip && !source.is_exhausted && !source.has_failed &&
         source.tip->justify_tip.height > last_header_.height && is_current_chain(*source.tip);
}

bool FinalBlockImporter::is_complete() const {
  return !is_active() || std::ranges::all_of(std::views::values(sources_), [this](const Source& source) {
    if (is_conflicting(source)) return true;
    if (source.has_failed || has_further_blocks(source) || source.needs_tip()) return false;
    return source.finalized_height <= std::max(source.stored_height, last_header_.height);
  });
}

ReplicaInventory FinalBlockImporter::collect_inventory() const {
  if (!is_active()) return {};
  ReplicaInventory inventory{.is_importing = true};
  for (const Source& source : std::views::values(sources_)) {
    inventory.awaits_tip |= source.needs_tip() && context_.get_time() < source.tip_deadline;
    if (source.tip) inventory.chains.push_back({*source.tip, has_further_blocks(source), is_conflicting(source)});
  }
  // The drafter recognizes a replica by its last height. It imports no chain without further blocks.
  for (const Source& source : std::views::values(sources_)) {
    if (source.later_tip && inventory.chains.size() < replica_count_max)
      inventory.chains.push_back({*source.later_tip});
  }
  return inventory;
}

void FinalBlockImporter::handle_survey(const Survey& survey) {
  is_enabled_ = true;
  import_tip_ = survey.import_tip;
}

void FinalBlockImporter::update() {
  if (!is_active()) return;
  if (const Epoch epoch = host_.get_chain().membership.epoch; std::exchange(epoch_, epoch) != epoch) {
    for (const uint32_t index : std::views::keys(sources_)) add_replica(index);
  }
  for (auto& [index, source] : sources_) {
    if (!source.needs_tip()) continue;
    source.tip_deadline = std::min(source.tip_deadline, context_.get_time() + request_timeout);
    send_request(index, source, /*requests_blocks=*/false);
  }
  const Pipeline& pipeline = recovery_.pipeline;
  if (!pipeline.has_state() || pipeline.is_replacing_state()) return;
  if (stored_proof_) {
    const auto& [proof, tip] = *stored_proof_;
    const bool is_appended = recovery_.header_store.get_last_header().height >= proof.headers.back().height;
    if (!is_appended && is_current_chain(tip)) return host_.add_finality_proof(proof);
    if (is_appended) last_header_ = proof.headers.back();
    stored_proof_.reset();
  }
  if (const Height height = pipeline.get_finalized_height(); height >= last_header_.height) {
    last_header_ = *pipeline.find_header(height);
  }
  for (Source& source : std::views::values(sources_)) {
    // After another replica's blocks, it may have the next ones, or turn out to conflict.
    if (source.tip && source.parent != last_header_) source.is_exhausted = false;
  }
  for (auto& [index, source] : sources_) {
    if (has_further_blocks(source) && source.tip->justify_tip.header_hash == import_tip_) {
      return send_request(index, source, /*requests_blocks=*/true);
    }
  }
}

void FinalBlockImporter::send_request(uint32_t slot_index, Source& source, bool requests_blocks) {
  if (context_.get_time() < source.retry_time) return;
  source.retry_time = context_.get_time() + request_timeout;
  source.answer.clear();
  source.parent = last_header_;
  source.request = {.id = ++request_count_,
                    .first_header_height = requests_blocks ? last_header_.height + 1 : 0,
                    .first_block_height = std::max(source.stored_height, last_header_.height) + 1,
                    .epoch = epoch_};
  context_.peers.send(slot_index, Channel::replication, encode_shared<ReplicationMessage>(source.request));
}

Status FinalBlockImporter::handle_chunk(uint32_t slot_index, const FinalBlocksChunk& chunk) {
  Source& source = sources_.at(slot_index);
  if (source.request.id == 0 || chunk.request_id != source.request.id) return {};
  if (source.answer.size() + chunk.bytes.size() > answer_size_max) {
    return make_error("message_too_large", "the answer of a replica exceeds {} bytes", answer_size_max);
  }
  source.answer.insert(source.answer.end(), chunk.bytes.begin(), chunk.bytes.end());
  source.retry_time = chunk.is_last ? TimePoint::max() : context_.get_time() + request_timeout;
  if (!chunk.is_last) return {};
  if (queue_ == nullptr) queue_ = &context_.runtime.scheduler.create_job_queue("final-import", 1);
  run_job(
      *queue_,
      [this, bytes = std::exchange(source.answer, {}), request = std::exchange(source.request, {}),
       parent = source.parent] { return process_answer(bytes, request, parent); },
      [this, slot_index, link_number = source.link_number](Delivery delivery) {
        for (const BlockKey& key : delivery.stored_keys) host_.on_block_stored(key);
        const auto entry = sources_.find(slot_index);
        if (entry == sources_.end() || entry->second.link_number != link_number) return;
        record_delivery(entry->second, std::move(delivery));
        update();
      });
  return {};
}

Status FinalBlockImporter::verify_proof(const FinalityProof& proof) const {
  const Epoch epoch = proof.certificate.vote.epoch;
  const std::shared_ptr<const ChainContext> chain = recovery_.epochs.find_chain(epoch);
  if (!chain) return make_error("not_found", "the hand-over to epoch {} is missing", epoch);
  return verify_finality_proof(*chain, proof);
}

Status FinalBlockImporter::check_own_header(const BlockHeader& header) const {
  const Result<BlockHeader> own_header = recovery_.header_store.read_header(header.height);
  if (!own_header || *own_header == header) return {};
  return make_error("block_data_mismatch", "this holder has another final header at height {}", header.height);
}

Status FinalBlockImporter::store_blocks(const FinalBlocks& answer, const FinalBlocksRequest& request,
                                        const BlockHeader& parent, Delivery& delivery) const {
  const std::vector<BlockHeader>& headers = answer.proof.headers;
  if (request.first_header_height == 0 || headers.empty()) return {};
  PROOFLEDGER_RETURN_IF_ERROR(verify_proof(answer.proof));
  const Height own_height = std::max(recovery_.header_store.get_last_header().height, headers.front().height);
  const Status continuity = verify_header_parent(parent, headers.front()).and_then([&] {
    return check_own_header(headers[std::min(own_height, headers.back().height) - headers.front().height]);
  });
  delivery.has_diverged = !continuity;
  PROOFLEDGER_RETURN_IF_ERROR(continuity);
  std::vector<OrderedBlockPtr> blocks;
  for (const BlockHeader& header : headers) {
    if (header.height < request.first_block_height || blocks.size() == answer.blocks.size()) continue;
    auto block = decode<BlockData>(answer.blocks[blocks.size()]).and_then([](BlockData data) {
      return assemble_block(std::move(data));
    });
    PROOFLEDGER_RETURN_IF_ERROR(block);
    if ((*block)->block->get_key() != BlockKey{header.height, header.ordering_id}) {
      return make_error("block_data_mismatch", "the block at height {} does not match its header", header.height);
    }
    blocks.push_back(std::move(*block));
  }
  for (const OrderedBlockPtr& block : blocks) delivery.stored_keys.push_back(block->block->get_key());
  std::erase_if(blocks, [this](const OrderedBlockPtr& block) {
    return recovery_.block_store.read_block(block->block->get_key()).has_value();
  });
  recovery_.block_store.append_blocks(blocks);
  if (request.first_block_height + delivery.stored_keys.size() > headers.back().height) delivery.proof = answer.proof;
  return {};
}

FinalBlockImporter::Delivery FinalBlockImporter::process_answer(ByteSpan bytes, const FinalBlocksRequest& request,
                                                                const BlockHeader& parent) const {
  const auto answer = decode<FinalBlocks>(bytes);
  if (!answer) return {.status = tl::unexpected(answer.error())};
  Delivery delivery{.finalized_height = answer->finalized_height};
  if (answer->tip.headers.empty()) {
    delivery.is_exhausted = true;
    return delivery;
  }
  const bool has_later_epoch = !answer->epoch_end.headers.empty();
  const FinalityProof& tip = has_later_epoch ? answer->epoch_end : answer->tip;
  if (has_later_epoch) delivery.later_tip = answer->tip.certificate.vote;
  delivery.status = verify_proof(tip).and_then([&] {
    delivery.tip = tip.certificate.vote;
    return check_own_header(tip.headers.back()).and_then([&] {
      return store_blocks(*answer, request, parent, delivery);
    });
  });
  delivery.is_exhausted =
      request.first_header_height != 0 && delivery.stored_keys.empty() && delivery.proof.headers.empty();
  return delivery;
}

void FinalBlockImporter::record_delivery(Source& source, Delivery delivery) {
  source.tip = delivery.tip;
  source.later_tip = delivery.later_tip;
  source.finalized_height = delivery.finalized_height;
  source.is_exhausted = delivery.is_exhausted;
  source.has_failed = !delivery.status;
  source.has_diverged = delivery.has_diverged;
  source.retry_time = context_.get_time();
  if (!delivery.stored_keys.empty()) source.stored_height = delivery.stored_keys.back().height;
  spdlog::logger& logger = context_.runtime.logger;
  if (source.has_failed) {
    logger.warn("cannot import the blocks of a replica: {}", delivery.status.error().message);
  } else if (!delivery.proof.headers.empty()) {
    logger.info("imported the final blocks {} to {} from a replica", delivery.proof.headers.front().height,
                delivery.proof.headers.back().height);
    stored_proof_.emplace(std::move(delivery.proof), *source.tip);
  } else if (source.is_exhausted && !source.later_tip &&
             source.finalized_height > std::max(source.stored_height, last_header_.height)) {
    logger.warn("a replica has finalized height {}, but lacks the header or the block at height {}",
                source.finalized_height, std::max(source.stored_height, last_header_.height) + 1);
  }
}

}  // namespace proofledger
