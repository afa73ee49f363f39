#include "availability/block_fetcher.hpp"

#include <algorithm>

#include "availability/holdings.hpp"

namespace proofledger {
namespace {

/// A live block's batches are usually on their way already, and a request would transfer them twice.
constexpr Duration batch_arrival_timeout = 100ms;
constexpr Duration first_request_timeout = 250ms;
constexpr Duration request_timeout_max = 4000ms;
constexpr Duration missing_block_delay = 20ms;

}  // namespace

BlockFetcher::BlockFetcher(const Dependencies& dependencies)
    : context_(dependencies.context),
      tree_(dependencies.tree),
      pool_(dependencies.pool),
      store_(dependencies.store),
      writer_(dependencies.writer),
      read_queue_(context_.runtime.scheduler.create_job_queue("block-read", 2)),
      stored_height_(dependencies.stored_height),
      leader_index_(context_.self_index) {}

void BlockFetcher::update(Height executed_height, Height accepted_height,
                          const std::optional<BlockKey>& missing_manifest) {
  accepted_height_ = accepted_height;
  std::set<BlockKey> needed = repairs_;
  const Height last_height = std::min(tree_.get_tip().height, executed_height + download_window);
  for (Height height = executed_height + 1; height <= last_height; ++height) {
    if (is_throttled_ && height > std::max(executed_height + 1, stored_height_)) break;
    if (!has_data(tree_.get_key(height))) needed.insert(tree_.get_key(height));
  }
  for (const BlockKey& key : fork_blocks_) {
    const BlockTree::Entry* entry = tree_.find_entry(key);
    if (entry == nullptr ? key.height > tree_.get_final_height() : !entry->data && !entry->is_durable)
      needed.insert(key);
  }
  // A producer that is catching up does not select its tip again, so the manifest may have arrived since.
  if (missing_manifest && tree_.find_entry(*missing_manifest) == nullptr) {
    request_manifests(*missing_manifest);
    // After a restart of all holders the manifest exists only inside the stored block.
    needed.insert(*missing_manifest);
  }
  std::erase_if(downloads_, [&](const auto& entry) { return !needed.contains(entry.first); });
  for (const BlockKey& key : needed) {
    const auto found = downloads_.find(key);
    update_download(key, found != downloads_.end() ? found->second : start_download(key));
  }
}

void BlockFetcher::set_link_delays(Duration round_trip, Duration queue_delay) {
  round_trip_ = round_trip;
  queue_delay_ = queue_delay;
}

void BlockFetcher::request_repair(const BlockKey& key) {
  if (is_repairing(key)) return;
  repairs_.insert(key);
  context_.request_update();
}

bool BlockFetcher::is_fetching_remotely(const BlockKey& key) const {
  const auto found = downloads_.find(key);
  return found != downloads_.end() && !found->second.is_reading_disk;
}

bool BlockFetcher::has_data(const BlockKey& key) const {
  const BlockTree::Entry* entry = tree_.find_entry(key);
  return entry != nullptr && entry->data != nullptr;
}

bool BlockFetcher::may_store_block(const BlockKey& key) const {
  return (key.height <= accepted_height_ && tree_.is_on_chain(key)) || key.height <= tree_.get_final_height() ||
         repairs_.contains(key) || std::ranges::find(fork_blocks_, key) != fork_blocks_.end();
}

BlockFetcher::Download& BlockFetcher::start_download(const BlockKey& key) {
  Download& download = downloads_[key];
  const bool is_live = key.height > tree_.get_final_height();
  download.attempts.next_time = context_.get_time();
  download.attempts.is_in_transit = is_live;
  const BlockTree::Entry* entry = tree_.find_entry(key);
  if (!repairs_.contains(key) && (key.height <= stored_height_ || (entry != nullptr && entry->is_durable))) {
    download.is_reading_disk = true;
    read_from_disk(key);
  }
  return download;
}

void BlockFetcher::read_from_disk(const BlockKey& key) {
  run_job(
      read_queue_, [this, key] { return store_.read_block(key); },
      [this, key](Result<OrderedBlockPtr> block) {
        if (block) {
          downloads_.erase(key);
          tree_.add_data(std::move(*block));
          tree_.mark_durable(key);
        } else if (const auto found = downloads_.find(key); found != downloads_.end()) {
          if (block.error().code != "not_found") context_.runtime.logger.warn("repairing: {}", block.error().message);
          found->second.is_reading_disk = false;
        }
        context_.request_update();
      });
}

void BlockFetcher::update_download(const BlockKey& key, Download& download) {
  if (download.is_reading_disk) return;
  if (const BlockTree::Entry* entry = tree_.find_entry(key); entry != nullptr && !download.manifest) {
    download.manifest = entry->manifest;
    download.batches.resize(entry->manifest.batch_hashes.size());
  }
  BlockRequest request{.block = key};
  for (uint32_t index = 0; index < download.batches.size(); ++index) {
    BatchPtr& batch = download.batches[index];
    if (!batch) batch = pool_.find_batch(download.manifest->batch_hashes[index]);
    if (!batch) request.batch_indexes.push_back(index);
  }
  if (download.manifest && request.batch_indexes.empty()) {
    if (!may_store_block(key)) {
      if (tree_.find_entry(key) == nullptr) tree_.add_manifest(*download.manifest);
      return;
    }
    // If the batches contradict the descriptor, no data can ever match it, and the block never gets custody.
    if (download.is_contradictory) return;
    auto block = assemble_block(download.manifest->descriptor, download.batches);
    download.is_contradictory = !block;
    if (!block) return;
    downloads_.erase(key);
    store_block(std::move(*block));
    context_.request_update();
  } else if (const auto holder_index = start_attempt(download.attempts, key.height)) {
    download.attempts.is_in_transit = true;
    ++request_count_;
    context_.peers.send(*holder_index, Channel::ordering, encode_shared<OrderingMessage>(std::move(request)));
  }
}

void BlockFetcher::store_block(OrderedBlockPtr block) {
  const BlockKey key = block->block->get_key();
  if (repairs_.erase(key) == 0) return writer_.store_block(std::move(block));
  written_repairs_.insert(key);
  writer_.store_repaired_block(std::move(block), [this, key] {
    written_repairs_.erase(key);
    ++repaired_count_;
  });
}

Duration BlockFetcher::get_transit_time(const Attempts& attempts) const {
  if (attempts.count != 0) return std::max<Duration>(2 * round_trip_ - batch_arrival_timeout, 0s);
  // A batch's direct route is no longer than its manifest's route through the leader, so only queues delay it. It may
  // never arrive from a suspected lane, and a manifest does not name the lanes.
  const PeerTable& peers = context_.peers;
  const bool is_any_lane_suspected = std::ranges::any_of(context_.chain->leader_candidates, [&](uint32_t index) {
    return peers.is_live(index) && !peers.is_responsive(index);
  });
  return std::max(2 * queue_delay_, is_any_lane_suspected ? 0s : batch_arrival_timeout);
}

std::optional<uint32_t> BlockFetcher::start_attempt(Attempts& attempts, Height height) {
  const TimePoint deadline = attempts.next_time + (attempts.is_in_transit ? get_transit_time(attempts) : 0s);
  if (context_.get_time() < deadline && !sources_.is_overdue(attempts)) return std::nullopt;
  const PeerTable& peers = context_.peers;
  // Every holder is eligible: a claim can be false, and a holder can have a block that is not on its chain.
  const auto holder_index = sources_.start_attempt(attempts, [&](uint32_t index) -> std::optional<Duration> {
    if (peers.is_responsive(index) && holds_block(peers.get_status(index), height)) return 0s;
    if (index == leader_index_ && peers.is_connected(index)) return first_request_timeout / 2;
    return peers.is_live(index) ? std::optional(first_request_timeout) : std::nullopt;
  });
  if (!holder_index) return std::nullopt;
  const uint32_t cycle_count = std::min((attempts.count - 1) / 3, 8U);
  attempts.next_time = context_.get_time() + std::min(first_request_timeout * (1 << cycle_count), request_timeout_max);
  return holder_index;
}

void BlockFetcher::request_manifests(const BlockKey& key) {
  if (key != requested_manifest_) {
    requested_manifest_ = key;
    manifest_attempts_ = {};
  }
  if (const auto holder_index = start_attempt(manifest_attempts_, key.height)) {
    const auto count = std::min<Height>(key.height - tree_.get_final_height(), manifest_response_count_max);
    context_.peers.send(*holder_index, Channel::ordering,
                        encode_shared<OrderingMessage>(ManifestRequest{key, static_cast<uint32_t>(count)}));
  }
}

Status BlockFetcher::handle_manifests(ManifestResponse response) {
  BlockKey expected = requested_manifest_;
  for (Manifest& manifest : response.manifests) {
    PROOFLEDGER_RETURN_IF_ERROR(validate_manifest(manifest));
    if (manifest.compute_key() != expected) break;
    if (expected == requested_manifest_) sources_.record_delivery(manifest_attempts_);
    expected = manifest.get_parent_key();
    tree_.add_manifest(std::move(manifest));
    context_.request_update();
  }
  return {};
}

void BlockFetcher::handle_batches(const Manifest& manifest, const std::vector<BatchPtr>& batches) {
  const auto found = downloads_.find(manifest.compute_key());
  if (found == downloads_.end()) return;
  Download& download = found->second;
  download.manifest = manifest;
  download.batches.resize(manifest.batch_hashes.size());
  std::map<Hash, BatchPtr> batch_by_hash;
  for (const BatchPtr& batch : batches) batch_by_hash.emplace(batch->hash, batch);
  for (size_t index = 0; index < download.batches.size(); ++index) {
    const auto batch = batch_by_hash.find(manifest.batch_hashes[index]);
    if (batch != batch_by_hash.end()) download.batches[index] = batch->second;
  }
  if (std::ranges::count(download.batches, BatchPtr()) == 0) sources_.record_delivery(download.attempts);
  context_.request_update();
}

void BlockFetcher::handle_missing(uint32_t sender_index, const BlockKey& key) {
  const auto found = downloads_.find(key);
  if (found == downloads_.end() || found->second.attempts.holder_index != sender_index) return;
  Attempts& attempts = found->second.attempts;
  attempts.is_in_transit = false;
  attempts.next_time = std::min(attempts.next_time, context_.get_time() + missing_block_delay);
}

}  // namespace proofledger
