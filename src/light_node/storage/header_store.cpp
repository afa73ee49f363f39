#include "storage/header_store.hpp"

#include <atomic>
#include <deque>
#include <map>
#include <set>

#include "base/assert.hpp"
#include "storage/header_damage.hpp"
#include "storage/header_replacements.hpp"
#include "storage/header_segment.hpp"
#include "storage/missing_certificates.hpp"
#include "storage/pending_records.hpp"
#include "storage/pruned_height_file.hpp"
#include "storage/readable_records.hpp"
#include "storage/segment_cache.hpp"
#include "storage/stored_finality.hpp"

namespace proofledger {
namespace {

constexpr size_t open_segment_count_max = 4;
constexpr size_t retained_proof_header_count_max = 512;
constexpr size_t damaged_height_count_max = 1024;
/// Under load, shorter runs of headers without a certificate are common, and no node has one for them.
constexpr Height uncertified_run_size_min = 32;
constexpr size_t uncertified_height_count_max = 1024;

/// A null certificate means that the header record names none.
using CertificatesByHeight = std::map<Height, const QuorumCertificate*>;

/// Returns the first of `heights` after `previous_height`, in cyclic order.
std::optional<Height> find_next_height(const std::set<Height>& heights, Height previous_height) {
  if (heights.empty()) return std::nullopt;
  const auto next = heights.upper_bound(previous_height);
  return next != heights.end() ? *next : *heights.begin();
}

std::string format_pruned_hint(const Membership& membership) {
  std::string addresses;
  for (const ProducerMember& member : membership.producers) {
    if (member.is_archive) addresses += (addresses.empty() ? "" : ", ") + member.address;
  }
  return addresses.empty() ? "ask a producer that keeps more history" : "ask an archive: " + addresses;
}

/// A segment is synced before the next one is created, so a crash can tear only the newest.
class SegmentedHeaderStore final : public HeaderStore {
 public:
  SegmentedHeaderStore(FileSystem& file_system, std::filesystem::path path, SegmentDirectory directory,
                       const ChainContext& chain, uint64_t segment_height_count)
      : file_system_(file_system),
        path_(std::move(path)),
        directory_(std::move(directory)),
        segment_height_count_(segment_height_count),
        chain_id_(chain.chain_id),
        genesis_header_(chain.genesis_header),
        pruned_hint_(format_pruned_hint(chain.membership)) {}

  Status recover() {
    const auto pruned_height = read_pruned_height(file_system_, path_, chain_id_);
    PROOFLEDGER_RETURN_IF_ERROR(pruned_height);
    directory_.remove_segments_through(*pruned_height, certificate_file_kind);
    PROOFLEDGER_RETURN_IF_ERROR(redo_pending_records(file_system_, path_, chain_id_, directory_));
    const auto last_height = drop_torn_suffix();
    PROOFLEDGER_RETURN_IF_ERROR(last_height);
    initial_finality_ = scan_stored_finality(file_system_, path_);
    // Damage can take all headers above the pruned height. The last one that remains must be readable.
    pruned_height_ = std::min(*pruned_height, std::max<Height>(*last_height, 1) - 1);
    if (pruned_height_ != *pruned_height) write_pruned_height(file_system_, path_, chain_id_, pruned_height_);
    for (Height height = *last_height; height > pruned_height_ && recent_entries_.size() < recent_header_count;
         --height) {
      auto entry = load_entry(height);
      if (!entry) {
        if (height == *last_height) return tl::unexpected(entry.error());
        break;
      }
      recent_entries_.push_front(std::move(*entry));
    }
    return {};
  }

  void append(const FinalityProof& proof) override {
    const std::lock_guard write_lock(write_mutex_);
    const BlockHeader last_header = get_last_header();
    const BlockHeader& first_header = proof.headers.at(0);
    const bool is_skip =
        first_header.height > last_header.height + 1 && get_segment_start(first_header.height) == first_header.height;
    PROOFLEDGER_ASSERT(is_skip || verify_header_parent(last_header, first_header),
                       "proof does not start with the child of height {}", last_header.height);
    std::vector<Entry> entries;
    for (const BlockHeader& header : proof.headers) {
      if (header.height != 1 && directory_.get_first_height(header.height) == header.height) {
        active_segment_->sync();
        active_segment_ = segments_.open_segment_or_throw(header.height);
        // A crash can leave a torn certificate file without its header file.
        active_segment_->recover(replacements_);
      }
      Entry& entry = entries.emplace_back();
      if (&header == &proof.headers.back()) entry.certificate = std::make_shared<QuorumCertificate>(proof.certificate);
      entry.record = append_header(header, entry.certificate.get());
    }
    if (finality_copy_) finality_copy_->write_certificate(proof.certificate);
    if (is_skip) record_damage(last_header.height + 1, {});
    const std::lock_guard lock(recent_mutex_);
    record_uncertified_run(first_header.height, proof.headers.back().height);
    if (is_skip) recent_entries_.clear();
    for (Entry& entry : entries) {
      recent_entries_.push_back(std::move(entry));
      if (recent_entries_.size() > recent_header_count) recent_entries_.pop_front();
    }
  }

  void sync() override {
    for (const auto& operation : list_sync_operations()) operation();
  }

  std::vector<std::function<void()>> list_sync_operations() {
    std::vector<std::function<void()>> operations{[this] { open_active_segment()->sync_certificates(); },
                                                  [this] { open_active_segment()->sync_headers(); }};
    if (finality_copy_) operations.emplace_back([this] { finality_copy_->sync(); });
    return operations;
  }

  void prune_through(Height height) override {
    const std::lock_guard prune_lock(prune_mutex_);
    if (height <= pruned_height_) return;
    PROOFLEDGER_ASSERT(height < get_last_header().height, "height {} is not below the last header", height);
    sync();
    write_pruned_height(file_system_, path_, chain_id_, height);
    pruned_height_ = height;
    clear_damage(1, height);
    segments_.remove_segments_through(height, certificate_file_kind);
  }

  void set_membership(const Membership& membership) override {
    const std::lock_guard lock(hint_mutex_);
    pruned_hint_ = format_pruned_hint(membership);
  }

  std::string get_pruned_hint() const override {
    const std::lock_guard lock(hint_mutex_);
    return pruned_hint_;
  }

  Height get_pruned_height() const override { return pruned_height_; }
  Height get_segment_start(Height height) const override { return directory_.get_first_height(height); }
  uint64_t get_segment_height_count() const override { return segment_height_count_; }

  BlockHeader get_last_header() const override {
    const std::lock_guard lock(recent_mutex_);
    return recent_entries_.empty() ? genesis_header_ : recent_entries_.back().record.header;
  }

  Result<BlockHeader> read_header(Height height) const override {
    if (height == 0) return genesis_header_;
    if (height <= pruned_height_) return tl::unexpected(make_pruned_error(height));
    Cursor cursor;
    auto header = read_entry(height, cursor).map([](const Entry& entry) { return entry.record.header; });
    if (!header && header.error().code == "corrupt") {
      const std::lock_guard lock(damage_mutex_);
      if (demanded_heights_.size() < damaged_height_count_max) demanded_heights_.insert(height);
    }
    return header;
  }

  Result<FinalityProof> read_finality_proof(Height first_height, size_t header_count_target) const override {
    if (first_height == 0) return make_error("not_found", "the genesis header has no finality proof");
    if (first_height <= pruned_height_) return tl::unexpected(make_pruned_error(first_height));
    return read_proof(first_height, header_count_target);
  }

  Result<FinalityProof> read_catch_up_proof(Height first_height, size_t header_count_target) const override {
    const Height pruned_height = pruned_height_;
    if (first_height > pruned_height) return read_proof(first_height, header_count_target);
    auto proof = read_proof(std::max(first_height, get_segment_start(pruned_height + 1)), header_count_target);
    // Nothing repairs pruned headers.
    return proof ? proof : read_proof(get_segment_start(pruned_height + segment_height_count_), header_count_target);
  }

  void check_heights(std::span<const Height> heights) const override {
    Cursor cursor;
    // The heights since the last certificate.
    Height run_begin = 0;
    Height run_end = 0;
    for (const Height height : heights) {
      const Height previous_first_height = cursor.first_height;
      // Both calls record what they find damaged.
      auto entry = read_stored_entry(height, cursor);
      if (entry) std::ignore = load_certificate(*entry);
      if (entry && !entry->record.has_certificate()) {
        if (std::exchange(run_end, height + 1) != height) run_begin = height;
        if (run_end - run_begin == uncertified_run_size_min) record_uncertified_run(run_begin, run_end);
      }
      if (cursor.first_height != previous_first_height && !cursor.segment->is_at_path()) record_damage(height, {});
    }
  }

  std::optional<Height> find_damaged_height(Height previous_height) const override {
    const std::lock_guard lock(damage_mutex_);
    return find_next_height(damaged_heights_, previous_height);
  }

  std::optional<Height> take_demanded_height(Height previous_height) {
    const std::lock_guard lock(damage_mutex_);
    taken_height_ = find_next_height(std::exchange(demanded_heights_, {}), previous_height);
    return taken_height_;
  }

  bool is_height_damaged(Height height) const {
    const std::lock_guard lock(damage_mutex_);
    return damaged_heights_.contains(height) || height == taken_height_;
  }

  std::optional<Height> find_damaged_range_start(Height previous_height) const {
    const std::lock_guard lock(damage_mutex_);
    if (damaged_heights_.empty()) return std::nullopt;
    const auto next = std::find_if(damaged_heights_.upper_bound(previous_height), damaged_heights_.end(),
                                   [&](Height height) { return !damaged_heights_.contains(height - 1); });
    return next != damaged_heights_.end() ? *next : *damaged_heights_.begin();
  }

  /// Returns true if an intact header among or next to the heights of `proof` is on another chain.
  bool has_conflict(const FinalityProof& proof) {
    const BlockHeader& first_header = proof.headers.front();
    const Height end_height = first_header.height + proof.headers.size();
    const Height last_height = std::min(end_height, get_last_header().height);
    for (Height height = std::max(first_header.height - 1, pruned_height_ + 1); height <= last_height; ++height) {
      const auto segment = segments_.find_segment(height, "corrupt");
      if (!segment) continue;
      const auto record = try_read([&] { return (*segment)->read_header(height); });
      if (!record) continue;
      const bool is_linked = height < first_header.height ? hash_header(record->header) == first_header.parent_hash
                             : height == end_height ? record->header.parent_hash == hash_header(proof.headers.back())
                                                    : record->header == proof.headers[height - first_header.height];
      if (!is_linked) return true;
    }
    return false;
  }

  size_t repair_headers(const FinalityProof& proof) override {
    std::unique_lock write_lock(write_mutex_);
    if (has_conflict(proof)) return 0;
    const Height last_height = get_last_header().height;
    std::map<Height, std::shared_ptr<HeaderSegment>> changed_segments;
    size_t repaired_count = 0;
    bool is_last_header_uncertified = false;
    CertificatesByHeight replacements;
    std::vector<HeaderReplacement> unreadable_records;
    for (const BlockHeader& header : proof.headers) {
      if (header.height > last_height) break;
      if (header.height <= pruned_height_) continue;
      // A segment with a foreign file header is left alone.
      const auto segment = open_for_repair(header.height);
      if (!segment) continue;
      const QuorumCertificate* certificate = &header == &proof.headers.back() ? &proof.certificate : nullptr;
      const auto replacement = replacements_.find_replacement(header.height);
      if (replacement && (replacement->certificate || certificate == nullptr)) continue;
      const auto record = try_read([&] { return (*segment)->read_intact_record(header.height); });
      if (record && !replacement) {
        is_last_header_uncertified = certificate != nullptr && !record->has_certificate();
        continue;
      }
      ++repaired_count;
      if (replacement || record.error().code == "io_error") {
        unreadable_records.push_back({header, certificate != nullptr ? std::optional(*certificate) : std::nullopt});
        continue;
      }
      // Only the certificate is corrupt.
      if ((*segment)->read_header(header.height).value_or(HeaderRecord()).header == header) {
        replacements.emplace(header.height, certificate);
        continue;
      }
      (*segment)->write_header(header, certificate);
      changed_segments.emplace(directory_.get_first_height(header.height), *segment);
    }
    for (const auto& [first_height, segment] : changed_segments) segment->sync();
    replacements_.add_replacements(unreadable_records, pruned_height_);
    write_lock.unlock();
    // The certificate of the proof replaces those that were lost before it.
    if (is_last_header_uncertified && repaired_count != 0) {
      replacements.emplace(proof.headers.back().height, &proof.certificate);
    }
    replace_certificates(replacements);
    write_lock.lock();
    clear_damage(proof.headers.front().height, proof.headers.back().height);
    if (repaired_count != 0) record_uncertified_run(proof.headers.front().height, proof.headers.back().height);
    // Damage often continues, and is then repaired without waiting for a reader.
    if (const Height next_height = proof.headers.back().height + 1; next_height <= last_height) {
      check_heights({&next_height, 1});
    }
    return repaired_count;
  }

  std::optional<Height> take_uncertified_height() {
    const std::lock_guard lock(uncertified_mutex_);
    if (uncertified_heights_.empty()) return std::nullopt;
    return uncertified_heights_.extract(uncertified_heights_.begin()).value();
  }

  /// Rewrites the intact header records that have no intact certificate, so that no crash loses a header.
  void replace_certificates(const CertificatesByHeight& certificates) {
    std::vector<std::pair<std::shared_ptr<HeaderSegment>, std::vector<Entry>>> entries_by_segment;
    std::vector<HeaderRecord> records;
    const std::lock_guard pending_lock(pending_records_mutex_);
    std::unique_lock write_lock(write_mutex_);
    for (const auto& [height, certificate] : certificates) {
      const auto segment = segments_.find_segment(height, "corrupt");
      if (height <= pruned_height_ || !segment || !(*segment)->is_at_path()) continue;
      const auto record = try_read([&] { return (*segment)->read_header(height); });
      if (!record) continue;
      if (record->has_certificate()) {
        const auto stored_certificate = try_read([&] { return (*segment)->read_certificate(*record); });
        if (stored_certificate || stored_certificate.error().code == "io_error") continue;
      }
      if (entries_by_segment.empty() || entries_by_segment.back().first != *segment)
        entries_by_segment.push_back({*segment, {}});
      records.push_back({record->header, certificate != nullptr ? (*segment)->append_certificate(*certificate) : 0});
      entries_by_segment.back().second.push_back(
          {records.back(), certificate != nullptr ? std::make_shared<QuorumCertificate>(*certificate) : nullptr});
    }
    write_lock.unlock();
    if (records.empty()) return;
    // Otherwise a power loss could leave intact headers that name a missing certificate.
    for (const auto& [segment, entries] : entries_by_segment) segment->sync();
    write_pending_records(file_system_, path_, chain_id_, records);
    for (auto& [segment, entries] : entries_by_segment) {
      const std::lock_guard record_lock(write_mutex_);
      if (!segment->is_at_path()) continue;
      for (Entry& entry : entries) {
        segment->write_record(entry.record);
        const std::lock_guard lock(recent_mutex_);
        const Height age = recent_entries_.back().record.header.height - entry.record.header.height;
        if (entry.certificate && age < recent_entries_.size()) {
          recent_entries_[recent_entries_.size() - 1 - age] = std::move(entry);
        }
      }
    }
    for (const auto& [segment, entries] : entries_by_segment) segment->sync();
    remove_pending_records(file_system_, path_);
  }

  /// A skip leaves segments without a file, or with a short one, until they are repaired.
  void check_segment_ends() const {
    for (Height first_height = get_segment_start(pruned_height_ + 1);
         first_height + segment_height_count_ <= get_last_header().height; first_height += segment_height_count_) {
      Cursor cursor;
      const Height last_height = first_height + segment_height_count_ - 1;
      if (read_stored_entry(last_height, cursor)) continue;
      // The repair proceeds upwards, so it needs the first damaged height too.
      for (Height height = std::max<Height>(first_height, pruned_height_ + 1); height < last_height; ++height) {
        if (!read_stored_entry(height, cursor)) break;
      }
    }
  }

  void attach_finality_copy(std::unique_ptr<FinalityCopyFile> file, Height height_min) {
    finality_copy_ = std::move(file);
    if (initial_finality_.certificate) finality_copy_->write_certificate(*initial_finality_.certificate);
    finality_copy_->sync();
    initial_finality_.merge_copy(finality_copy_->get_value());
    initial_finality_.height = std::max(initial_finality_.height, height_min);
  }

  StoredFinality get_stored_finality() const {
    const BlockHeader header = get_last_header();
    return {std::max(initial_finality_.height, header.height), std::max(initial_finality_.epoch, header.epoch),
            std::max(initial_finality_.header_height, header.height), initial_finality_.certificate};
  }

  std::optional<FinalityProof> find_retained_proof() const {
    FinalityProof proof;
    BlockHeader parent = get_last_header();
    while (initial_finality_.certificate && parent.height < initial_finality_.certificate->vote.justify_tip.height &&
           proof.headers.size() < retained_proof_header_count_max) {
      const auto segment = segments_.find_segment(parent.height + 1, "corrupt");
      if (!segment) break;
      const auto record = try_read([&] { return (*segment)->read_header(parent.height + 1); });
      if (!record || !verify_header_parent(parent, record->header)) break;
      parent = proof.headers.emplace_back(record->header);
      if (!record->has_certificate()) continue;
      const auto certificate = try_read([&] { return (*segment)->read_certificate(*record); });
      if (!certificate || certificate->vote.justify_tip != make_reference(parent)) continue;
      proof.certificate = *certificate;
      return proof;
    }
    return std::nullopt;
  }

 private:
  struct Entry {
    HeaderRecord record;
    /// Null if the header has no certificate, or it was not read yet.
    std::shared_ptr<const QuorumCertificate> certificate;
  };

  /// Saves a sequential reader the segment look-up for each height.
  struct Cursor {
    Height first_height = 0;
    std::shared_ptr<const HeaderSegment> segment;
  };

  /// A cached segment whose file was deleted would look intact to a repair, although readers cannot find it. Needs
  /// `write_mutex_`.
  Result<std::shared_ptr<HeaderSegment>> open_for_repair(Height height) {
    auto cached = segments_.open_segment(height);
    if (!cached || (*cached)->is_at_path()) return cached;
    (*cached)->restore_files();
    segments_.evict_segment(directory_.get_first_height(height));
    auto reopened = segments_.open_segment_or_throw(height);
    if (active_segment_ == *cached) active_segment_ = reopened;
    return reopened;
  }

  /// Receipts wait for append(), so the caller syncs the segment without `write_mutex_`.
  std::shared_ptr<HeaderSegment> open_active_segment() {
    const std::lock_guard write_lock(write_mutex_);
    if (!active_segment_->is_at_path()) std::ignore = open_for_repair(std::max<Height>(get_last_header().height, 1));
    return active_segment_;
  }

  /// Returns the height after which appends continue, and makes its segment the active one. A proof can span segments,
  /// so it may precede the newest one.
  Result<Height> drop_torn_suffix() {
    for (Height first_height = directory_.find_last_segment().value_or(1);;
         first_height = directory_.find_last_segment(first_height).value_or(1)) {
      auto segment = segments_.open_segment(first_height);
      PROOFLEDGER_RETURN_IF_ERROR(segment);
      active_segment_ = std::move(*segment);
      const std::optional<Height> last_height = active_segment_->recover(replacements_);
      if (last_height || first_height == 1) return last_height.value_or(0);
    }
  }

  /// Needs `write_mutex_`.
  HeaderRecord append_header(const BlockHeader& header, const QuorumCertificate* certificate) {
    if (active_segment_->is_writable(header.height) && !replacements_.find_replacement(header.height)) {
      return active_segment_->write_header(header, certificate);
    }
    const HeaderReplacement replacement{header, certificate != nullptr ? std::optional(*certificate) : std::nullopt};
    replacements_.add_replacements({&replacement, 1}, pruned_height_);
    // scan_stored_finality() reads only the segment.
    return {header, certificate != nullptr ? active_segment_->append_certificate(*certificate) : 0};
  }

  Result<FinalityProof> read_proof(Height first_height, size_t header_count_target) const {
    header_count_target = std::min(header_count_target, finality_header_count_max);
    FinalityProof proof;
    std::optional<Entry> last_certified;
    Cursor cursor;
    while (!last_certified || proof.headers.size() < header_count_target) {
      auto entry = read_entry(first_height + proof.headers.size(), cursor);
      if (!entry && last_certified) break;
      PROOFLEDGER_RETURN_IF_ERROR(entry);
      proof.headers.push_back(entry->record.header);
      if (entry->record.has_certificate()) last_certified = std::move(*entry);
    }
    PROOFLEDGER_RETURN_IF_ERROR(load_certificate(*last_certified));
    proof.headers.resize(last_certified->record.header.height - first_height + 1);
    proof.certificate = *last_certified->certificate;
    return proof;
  }

  /// Reads the header from memory if it is recent, and otherwise from its segment, without the certificate.
  Result<Entry> read_entry(Height height, Cursor& cursor) const {
    {
      const std::lock_guard lock(recent_mutex_);
      const Height last_height = recent_entries_.empty() ? 0 : recent_entries_.back().record.header.height;
      if (height > last_height) {
        return make_error("not_found", "height {} is above the last finalized height {}", height, last_height);
      }
      const Height age = last_height - height;
      if (age < recent_entries_.size()) return recent_entries_[recent_entries_.size() - 1 - age];
    }
    return read_stored_entry(height, cursor);
  }

  Result<Entry> read_stored_entry(Height height, Cursor& cursor) const {
    if (const Height first_height = directory_.get_first_height(height); cursor.first_height != first_height) {
      auto segment = segments_.find_segment(height, "corrupt");
      if (!segment) return tl::unexpected(record_damage(height, segment.error()));
      cursor = {first_height, std::move(*segment)};
    }
    if (const auto replacement = replacements_.find_replacement(height)) {
      if (!replacement->certificate) return Entry{{replacement->header}};
      // Any offset but 0 will do, because the certificate is loaded.
      return Entry{{replacement->header, UINT64_MAX}, std::make_shared<QuorumCertificate>(*replacement->certificate)};
    }
    return try_read([&] { return cursor.segment->read_header(height); })
        .map([](const HeaderRecord& record) { return Entry{record}; })
        .map_error([&](const Error& error) { return record_damage(height, error); });
  }

  Status load_certificate(Entry& entry) const {
    if (entry.certificate || !entry.record.has_certificate()) return {};
    return segments_.find_segment(entry.record.header.height, "corrupt")
        .and_then(
            [&](const auto& segment) { return try_read([&] { return segment->read_certificate(entry.record); }); })
        .map([&](const QuorumCertificate& certificate) {
          entry.certificate = std::make_shared<QuorumCertificate>(certificate);
        })
        .map_error([&](const Error& error) { return record_damage(entry.record.header.height, error); });
  }

  Error make_pruned_error(Height height) const {
    return {"pruned", fmt::format("height {} is pruned: this node keeps the heights above {}; {}", height,
                                  get_pruned_height(), get_pruned_hint())};
  }

  /// Returns `error`, unless `height` was pruned meanwhile. When the set is full, the highest height goes; a later read
  /// finds it again.
  Error record_damage(Height height, const Error& error) const {
    const std::lock_guard lock(damage_mutex_);
    if (height <= pruned_height_) return make_pruned_error(height);
    damaged_heights_.insert(height);
    if (damaged_heights_.size() > damaged_height_count_max) damaged_heights_.erase(std::prev(damaged_heights_.end()));
    return error.code == "io_error" ? Error{"corrupt", error.message} : error;
  }

  /// No height in [begin, end) has a certificate. When the set is full, a later check_heights() finds the run again.
  void record_uncertified_run(Height begin, Height end) const {
    if (end - begin < uncertified_run_size_min) return;
    const std::lock_guard lock(uncertified_mutex_);
    for (Height height = begin; height < end && uncertified_heights_.size() < uncertified_height_count_max;
         height += certificate_range_size) {
      uncertified_heights_.insert(height);
    }
  }

  void clear_damage(Height first_height, Height last_height) {
    const std::lock_guard lock(damage_mutex_);
    damaged_heights_.erase(damaged_heights_.lower_bound(first_height), damaged_heights_.upper_bound(last_height));
    demanded_heights_.erase(demanded_heights_.lower_bound(first_height), demanded_heights_.upper_bound(last_height));
    if (first_height <= taken_height_ && taken_height_ <= last_height) taken_height_.reset();
  }

  Result<Entry> load_entry(Height height) const {
    Cursor cursor;
    auto entry = read_stored_entry(height, cursor);
    if (entry) PROOFLEDGER_RETURN_IF_ERROR(load_certificate(*entry));
    return entry;
  }

  FileSystem& file_system_;
  const std::filesystem::path path_;
  const SegmentDirectory directory_;
  const uint64_t segment_height_count_;
  const Hash chain_id_;
  const BlockHeader genesis_header_;
  mutable SegmentCache<HeaderSegment> segments_{directory_, open_segment_count_max};
  /// Written under `write_mutex_`.
  HeaderReplacements replacements_{file_system_, path_, chain_id_};
  StoredFinality initial_finality_;
  /// Null on a validator, whose voting record has its lock.
  std::unique_ptr<FinalityCopyFile> finality_copy_;

  mutable std::mutex hint_mutex_;
  std::string pruned_hint_;

  std::mutex prune_mutex_;
  std::atomic<Height> pruned_height_ = 0;

  /// Acquired before `write_mutex_`.
  std::mutex pending_records_mutex_;

  std::mutex write_mutex_;
  /// The segment of the last header.
  std::shared_ptr<HeaderSegment> active_segment_;

  /// Never held during I/O.
  mutable std::mutex recent_mutex_;
  /// Consecutive heights up to the last. Empty only if nothing is stored.
  std::deque<Entry> recent_entries_;

  /// Never held during I/O.
  mutable std::mutex damage_mutex_;
  mutable std::set<Height> damaged_heights_;
  /// The heights that read_header() found damaged since the last take_demanded_height().
  mutable std::set<Height> demanded_heights_;
  /// The last result of take_demanded_height(), until it is repaired. A full `damaged_heights_` may lack it.
  std::optional<Height> taken_height_;

  /// No other mutex is acquired while it is held.
  mutable std::mutex uncertified_mutex_;
  mutable std::set<Height> uncertified_heights_;
};

}  // namespace

Result<std::unique_ptr<HeaderStore>> HeaderStore::open(FileSystem& file_system, const std::filesystem::path& directory,
                                                       const ChainContext& chain, uint64_t segment_height_count) {
  auto segments =
      SegmentDirectory::open(file_system, directory, chain.chain_id, segment_height_count, header_file_kind);
  PROOFLEDGER_RETURN_IF_ERROR(segments);
  auto store =
      std::make_unique<SegmentedHeaderStore>(file_system, directory, std::move(*segments), chain, segment_height_count);
  PROOFLEDGER_RETURN_IF_ERROR(store->recover());
  return store;
}

std::optional<FinalityProof> find_retained_proof(const HeaderStore& store) {
  return dynamic_cast<const SegmentedHeaderStore&>(store).find_retained_proof();
}

bool is_height_damaged(const HeaderStore& store, Height height) {
  return dynamic_cast<const SegmentedHeaderStore&>(store).is_height_damaged(height);
}

std::optional<Height> find_damaged_range_start(const HeaderStore& store, Height previous_height) {
  return dynamic_cast<const SegmentedHeaderStore&>(store).find_damaged_range_start(previous_height);
}

std::optional<Height> take_demanded_height(HeaderStore& store, Height previous_height) {
  return dynamic_cast<SegmentedHeaderStore&>(store).take_demanded_height(previous_height);
}

std::optional<Height> take_uncertified_height(HeaderStore& store) {
  return dynamic_cast<SegmentedHeaderStore&>(store).take_uncertified_height();
}

void add_certificates(HeaderStore& store, std::span<const QuorumCertificate> certificates) {
  CertificatesByHeight replacements;
  for (const QuorumCertificate& certificate : certificates) {
    replacements.emplace(certificate.vote.justify_tip.height, &certificate);
  }
  dynamic_cast<SegmentedHeaderStore&>(store).replace_certificates(replacements);
}

std::vector<std::function<void()>> list_sync_operations(HeaderStore& store) {
  return dynamic_cast<SegmentedHeaderStore&>(store).list_sync_operations();
}

void check_segment_ends(const HeaderStore& store) {
  dynamic_cast<const SegmentedHeaderStore&>(store).check_segment_ends();
}

void attach_finality_copy(HeaderStore& store, std::unique_ptr<FinalityCopyFile> file, Height height_min) {
  dynamic_cast<SegmentedHeaderStore&>(store).attach_finality_copy(std::move(file), height_min);
}

StoredFinality get_stored_finality(const HeaderStore& store) {
  return dynamic_cast<const SegmentedHeaderStore&>(store).get_stored_finality();
}

}  // namespace proofledger
