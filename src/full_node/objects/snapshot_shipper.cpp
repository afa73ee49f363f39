#include "objects/snapshot_shipper.hpp"

#include <map>

#include "history/snapshot.hpp"
#include "ids/id_page_file.hpp"

namespace proofledger {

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
    if (*is_shipped) return height;
    name_ = *name;
    PROOFLEDGER_RETURN_IF_ERROR(open_files());
  }
  const size_t part_count = std::min<size_t>(pending_parts_.size(), step_part_count);
  PROOFLEDGER_RETURN_IF_ERROR(
      run_fallible_tasks(pool_, part_count, [this](size_t index) { return ship_part(pending_parts_[index]); }));
  pending_parts_.erase(pending_parts_.begin(), pending_parts_.begin() + static_cast<ptrdiff_t>(part_count));
  if (!pending_parts_.empty()) return std::nullopt;
  PROOFLEDGER_RETURN_IF_ERROR(store_.write_object(keys_.get_snapshot_key(name_), seal_object(encode(parts_))));
  return name_.height;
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
  if (*is_shipped) return {};
  if (content.empty()) read_content();
  return store_.write_object(keys_.get_part_key(*part.hash), content).map([&] { uploaded_size_ += content.size(); });
}

}  // namespace proofledger
