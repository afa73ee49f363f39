#include "membership/handover_store.hpp"

#include <algorithm>

#include "storage/spare_copy.hpp"

namespace proofledger {
namespace {

constexpr FileFormat file_format{{'P', 'L', 'H', 'A', 'N', 'D', 'O', 'V'}, 1};
constexpr const char* file_name = "handovers";

/// Omits the certificate, which differs between nodes but has the same size on all.
Hash hash_content(const Handover& handover) {
  return hash_values(HashDomain("proofledger stored hand-over"), handover.delta, handover.finality.headers);
}

}  // namespace

HandoverStore::HandoverStore(FileSystem& file_system, std::filesystem::path data_directory,
                             const ChainContext& genesis_chain)
    : file_system_(file_system),
      directory_(std::move(data_directory)),
      genesis_chain_(std::shared_ptr<void>(), &genesis_chain),
      chain_(genesis_chain_),
      earlier_chain_(genesis_chain_) {}

Result<std::unique_ptr<HandoverStore>> HandoverStore::open(FileSystem& file_system,
                                                           std::filesystem::path data_directory,
                                                           const ChainContext& genesis_chain) {
  std::unique_ptr<HandoverStore> store(new HandoverStore(file_system, std::move(data_directory), genesis_chain));
  if (file_system.exists(store->directory_ / file_name)) {
    // It also evicts the file from the page cache, which can have the writes of a failed sync.
    restore_unreadable_pages(file_system, store->directory_ / file_name);
    PROOFLEDGER_RETURN_IF_ERROR(store->open_log());
    PROOFLEDGER_RETURN_IF_ERROR(store->load_records());
    if (const std::vector<Handover> handovers = store->take_retained_handovers(); !handovers.empty()) {
      PROOFLEDGER_RETURN_IF_ERROR(store->append(handovers));
    }
    store->update_spare();
  }
  return store;
}

Status HandoverStore::open_log() {
  file_system_.create_directories(directory_);
  auto log = RecordLog::open(file_system_, directory_ / file_name, OpenMode::read_write_create,
                             {.format = file_format, .chain_id = genesis_chain_->chain_id});
  PROOFLEDGER_RETURN_IF_ERROR(log);
  file_system_.sync_directory(directory_);
  auto opened_log = std::make_shared<RecordLog>(std::move(*log));
  const std::lock_guard lock(mutex_);
  log_.swap(opened_log);
  return {};
}

Status HandoverStore::restore_file() {
  if (log_->is_at_path()) return {};
  log_->copy_to_path(file_system_);
  return open_log();
}

Status HandoverStore::scrub_next_record() {
  if (records_.empty()) return {};
  std::ignore = read_handover(scrubbed_record_count_++ % records_.size());
  return restore_file().map([this] { update_spare(); });
}

void HandoverStore::update_spare() {
  if (std::exchange(is_spare_outdated_, false)) update_spare_copy(file_system_, directory_ / file_name);
}

// Signatures were verified before the records were written. The last header binds the result of all deltas.
Status HandoverStore::load_records() {
  Membership membership = genesis_chain_->membership;
  std::optional<BlockHeader> base_header;
  uint64_t end_offset = RecordLog::first_record_offset;
  while (const auto record = log_->find_next_record(end_offset)) {
    const auto handover = decode<Handover>(record->payload);
    end_offset = record->end_offset;
    if (!handover || handover->finality.headers.size() != 1) continue;
    if (handover->delta.epoch > membership.epoch) retained_offsets_[handover->delta.epoch] = record->offset;
    if (handover->delta.epoch != membership.epoch) continue;
    PROOFLEDGER_RETURN_IF_ERROR(apply_slot_updates(membership, handover->delta));
    base_header = handover->finality.headers.front();
    records_.push_back({record->offset, hash_content(*handover)});
  }
  log_->truncate(std::min(end_offset, log_->get_end_offset()));
  log_->pad_to_page_boundary();
  log_->sync();
  if (!base_header) return {};
  return create_epoch_context(*genesis_chain_, std::move(membership), *base_header).map([this](auto chain) {
    chain_ = std::move(chain);
  });
}

std::vector<Handover> HandoverStore::take_retained_handovers() {
  std::vector<Handover> handovers;
  std::shared_ptr<const ChainContext> chain = get_chain();
  while (const auto entry = retained_offsets_.extract(chain->membership.epoch)) {
    auto handover = read_value<Handover>(*log_, entry.mapped());
    if (!handover) break;
    // After a restore of the cluster, the record may follow another hand-over than the fetched one.
    auto next_chain = verify_handover(*chain, *handover);
    if (!next_chain) break;
    chain = std::move(*next_chain);
    handovers.push_back(std::move(*handover));
  }
  return handovers;
}

bool HandoverStore::has_retained_handovers() const {
  // A record before the end of the chain may belong to an abandoned history.
  const uint64_t last_offset = records_.empty() ? 0 : records_.back().offset;
  return std::any_of(retained_offsets_.upper_bound(get_chain()->membership.epoch), retained_offsets_.end(),
                     [&](const auto& entry) { return entry.second > last_offset; });
}

Status HandoverStore::append(std::span<const Handover> handovers) {
  std::shared_ptr<const ChainContext> chain = get_chain();
  std::shared_ptr<const ChainContext> ended_chain = chain;
  for (const Handover& handover : handovers) {
    auto next_chain = verify_handover(*chain, handover);
    PROOFLEDGER_RETURN_IF_ERROR(next_chain);
    ended_chain = std::exchange(chain, std::move(*next_chain));
  }
  PROOFLEDGER_RETURN_IF_ERROR(log_ ? restore_file() : open_log());
  std::vector<StoredRecord> records;
  for (const Handover& handover : handovers) {
    records.push_back({log_->append_record(encode(handover)), hash_content(handover)});
  }
  log_->pad_to_page_boundary();
  // The copy is synced first, so that no durable page of the file lacks one.
  update_spare_copy(file_system_, directory_ / file_name);
  is_spare_outdated_ = true;
  log_->sync();
  // A running replay keeps its own context.
  if (const std::unique_lock lock(replay_mutex_, std::try_to_lock); lock) earlier_chain_ = std::move(ended_chain);
  const std::lock_guard lock(mutex_);
  records_.insert(records_.end(), records.begin(), records.end());
  chain_ = std::move(chain);
  return {};
}

Status HandoverStore::repair_record(const Handover& handover) {
  const Epoch epoch = handover.delta.epoch;
  const std::shared_ptr<const ChainContext> chain = find_chain(epoch);
  // An earlier record is corrupt too, and is repaired first.
  if (!chain) return {};
  PROOFLEDGER_RETURN_IF_ERROR(verify_handover(*chain, handover));
  const StoredRecord& record = records_.at(epoch);
  if (hash_content(handover) != record.content_hash) {
    return make_error("handover_invalid", "the hand-over of epoch {} differs from the stored one", epoch);
  }
  log_->write_record(record.offset, encode(handover));
  log_->sync();
  is_spare_outdated_ = true;
  const std::lock_guard lock(mutex_);
  damaged_epochs_.erase(epoch);
  return {};
}

std::optional<Epoch> HandoverStore::find_damaged_epoch() const {
  const std::lock_guard lock(mutex_);
  return damaged_epochs_.empty() ? std::nullopt : std::optional(*damaged_epochs_.begin());
}

std::shared_ptr<const ChainContext> HandoverStore::get_chain() const {
  const std::lock_guard lock(mutex_);
  return chain_;
}

std::shared_ptr<const ChainContext> HandoverStore::find_chain(Epoch epoch) const {
  if (epoch == 0) return genesis_chain_;
  if (auto chain = get_chain(); epoch >= chain->membership.epoch) {
    return epoch == chain->membership.epoch ? std::move(chain) : nullptr;
  }
  const std::lock_guard lock(replay_mutex_);
  if (earlier_chain_->membership.epoch == epoch) return earlier_chain_;
  Membership membership = (earlier_chain_->membership.epoch < epoch ? earlier_chain_ : genesis_chain_)->membership;
  std::optional<Handover> handover;
  while (membership.epoch < epoch) {
    handover = read_handover(membership.epoch);
    if (!handover || !apply_slot_updates(membership, handover->delta)) return nullptr;
  }
  const auto chain = create_epoch_context(*earlier_chain_, std::move(membership), handover->finality.headers.front());
  return chain ? earlier_chain_ = *chain : nullptr;
}

std::optional<Handover> HandoverStore::read_handover(Epoch epoch) const {
  std::unique_lock lock(mutex_);
  if (epoch >= records_.size()) return std::nullopt;
  const uint64_t offset = records_[epoch].offset;
  const std::shared_ptr<const RecordLog> log = log_;
  lock.unlock();
  auto handover = read_value<Handover>(*log, offset);
  if (handover) return std::move(*handover);
  lock.lock();
  damaged_epochs_.insert(epoch);
  return std::nullopt;
}

std::vector<Handover> HandoverStore::read_handovers(Epoch first_epoch, size_t size_max) const {
  std::vector<Handover> handovers;
  size_t size = 0;
  while (auto handover = read_handover(first_epoch + handovers.size())) {
    size += encode(*handover).size();
    if (size > size_max && !handovers.empty()) break;
    handovers.push_back(std::move(*handover));
  }
  return handovers;
}

}  // namespace proofledger
