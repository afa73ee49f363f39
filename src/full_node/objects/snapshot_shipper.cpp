#include "objects/snapshot_shipper.hpp"

#include <map>

#include "history/snapshot.hpp"
#include "ids/id_page_file.hpp"
#include "objects/object_reads.hpp"

namespace proofledger {
namespace {

/// Each verification looks up this many parts, which finds expired ones soon.
constexpr size_t looked_up_part_count = 16;
/// One verification in this many also reads a part.
constexpr uint64_t part_read_interval = 8;

}  // namespace

Result<std::optional<Height>> SnapshotShipper::ship_next_parts(Height height) {
  Result<std::optional<Height>> result;
  try {
    result = run_step(height);
  } catch (const IoError& error) {
    // The holder may have replaced the snapshot, and repairs an unreadable one by itself.
    result = make_error("shipping_blocked", "{}", error.what());
  }
  if (!result) pending_parts_.clear();
  return result;
}

Result<std::optional<Height>> SnapshotShipper::run_step(Height height) {
  if (pending_parts_.empty()) {
    const auto name = chain_.header_store.read_header(height).map(make_header_name);
    PROOFLEDGER_RETURN_IF_ERROR(name);
    const Result<bool> is_shipped = store_.has_object(keys_.get_snapshot_key(*name));
    PROOFLEDGER_RETURN_IF_ERROR(is_shipped);
    if (*is_shipped && !has_found_damage_) return (shipped_name_ = *name).height;
    name_ = *name;
    PROOFLEDGER_RETURN_IF_ERROR(open_files());
  }
  const size_t part_count = std::min<size_t>(pending_parts_.size(), step_part_count);
  PROOFLEDGER_RETURN_IF_ERROR(
      run_fallible_tasks(pool_, part_count, [this](size_t index) { return ship_part(pending_parts_[index]); }));
  pending_parts_.erase(pending_parts_.begin(), pending_parts_.begin() + static_cast<ptrdiff_t>(part_count));
  if (!pending_parts_.empty()) return std::nullopt;
  PROOFLEDGER_RETURN_IF_ERROR(store_.write_object(keys_.get_snapshot_key(name_), seal_object(encode(parts_))));
  has_found_damage_ = false;
  damaged_part_hash_.reset();
  shipped_name_ = name_;
  return name_.height;
}

Status SnapshotShipper::verify_next_parts() {
  // The list can be that of another holder, whose files differ.
  Status status = read_verified_object(store_, keys_.get_snapshot_key(shipped_name_), decode_object<SnapshotParts>)
                      .and_then(std::bind_front(&SnapshotShipper::verify_parts, this));
  has_found_damage_ |= !status && is_object_damage(status.error());
  if (status || is_object_damage(status.error())) ++verification_count_;
  return status;
}

Status SnapshotShipper::verify_parts(const SnapshotParts& parts) {
  std::vector<Hash> hashes = parts.part_hashes;
  for (const PageFileParts& file : parts.page_files) std::ranges::copy(file.part_hashes, std::back_inserter(hashes));
  if (hashes.empty())
    return make_error("object_damaged", "the snapshot of height {} has no part", shipped_name_.height);
  const uint64_t count = verification_count_;
  const auto look_up_part = [&](size_t index) -> Status {
    const std::string key = keys_.get_part_key(hashes[((count * looked_up_part_count) + index) % hashes.size()]);
    const Result<bool> has_part = store_.has_object(key);
    PROOFLEDGER_RETURN_IF_ERROR(has_part);
    if (*has_part) return {};
    return make_error("not_found", "store {} lacks {}", store_.get_name(), key);
  };
  PROOFLEDGER_RETURN_IF_ERROR(run_fallible_tasks(pool_, std::min(hashes.size(), looked_up_part_count), look_up_part));
  if (count % part_read_interval != 0) return {};
  const Hash& hash = hashes[count / part_read_interval % hashes.size()];
  Status status = read_verified_object(store_, keys_.get_part_key(hash),
                                       [&](ByteSpan content) { return check_snapshot_part(content, hash); });
  if (!status && is_object_damage(status.error())) damaged_part_hash_ = hash;
  return status;
}

Status SnapshotShipper::open_files() {
  const std::filesystem::path path = get_snapshot_path(directory_, name_.height);
  const auto reader = SnapshotReader::open(file_system_, path);
  PROOFLEDGER_RETURN_IF_ERROR(reader);
  std::map<uint64_t, std::vector<Hash>> known_hashes;
  for (PageFileParts& file : parts_.page_files) known_hashes[file.file_number] = std::move(file.part_hashes);
  parts_ = {};
  for (const uint64_t number : reader->get_page_files()) parts_.page_files.push_back({number, known_hashes[number]});
  for (PageFileParts& file : parts_.page_files)
    add_parts(get_id_page_file_path(directory_, file.file_number), file.part_hashes);
  add_parts(path, parts_.part_hashes);
  return {};
}

void SnapshotShipper::add_parts(const std::filesystem::path& path, std::vector<Hash>& part_hashes) {
  const std::shared_ptr<const File> file = file_system_.open_file(path, OpenMode::read_only);
  part_hashes.resize((file->get_size() + snapshot_part_size - 1) / snapshot_part_size);
  for (size_t index = 0; index < part_hashes.size(); ++index)
    pending_parts_.push_back({file, index * snapshot_part_size, &part_hashes[index]});
}

Status SnapshotShipper::ship_part(const PendingPart& part) {
  Bytes content;
  const auto read_content = [&] {
    content.resize(snapshot_part_size);
    content.resize(part.file->read_at(part.offset, content));
    *part.hash = hash_object_payload(content);
  };
  if (*part.hash == Hash()) read_content();
  const Result<bool> is_shipped = store_.has_object(keys_.get_part_key(*part.hash));
  PROOFLEDGER_RETURN_IF_ERROR(is_shipped);
  if (*is_shipped && *part.hash != damaged_part_hash_) return {};
  if (content.empty()) read_content();
  return store_.write_object(keys_.get_part_key(*part.hash), content).map([&] { uploaded_size_ += content.size(); });
}

}  // namespace proofledger
