#include "consensus/start_id.hpp"

#include "storage/mirrored_file_system.hpp"
#include "storage/start_id_file.hpp"
#include "storage/value_file.hpp"

namespace proofledger {
namespace {

constexpr const char* internal_file_name = "voting-start-id";

Result<StoredIds> read_ids(FileSystem& base_file_system, const std::filesystem::path& path,
                           const StartId::Options& options) {
  MirroredFileSystem file_system(base_file_system, start_id_mirror_offset);
  auto ids = read_value_file<StoredIds>(file_system, path, {start_id_format, options.chain_id});
  if (ids ? ids->identity_key != options.identity_key : ids.error().code == "chain_mismatch") return StoredIds{};
  return ids;
}

}  // namespace

Result<StartId> StartId::load(FileSystem& file_system, Options options) {
  const auto external = read_ids(file_system, options.external_file, options);
  PROOFLEDGER_RETURN_IF_ERROR(external);
  const auto internal = read_ids(file_system, options.data_directory / internal_file_name, options);
  PROOFLEDGER_RETURN_IF_ERROR(internal);
  const auto is_internal = [&](const Hash& id) { return id == internal->id || id == internal->previous_id; };
  Hash external_id = external->id;
  if (!options.fallback_file.empty()) {
    const auto fallback = read_ids(file_system, options.fallback_file, options);
    PROOFLEDGER_RETURN_IF_ERROR(fallback);
    if (external_id == Hash() || find_start_time_ms(fallback->id) > find_start_time_ms(external_id)) {
      external_id = fallback->id;
    }
  }
  // The times in one external file ascend even if the clock does not.
  options.next_id =
      make_start_id(options.next_id, std::max(options.wall_time_ms, find_start_time_ms(external_id).value_or(0) + 1));
  StartId start_id(file_system, std::move(options));
  start_id.external_id_ = external_id;
  start_id.has_key_signed_ = external->id != Hash();
  start_id.is_directory_current_ = is_internal(external_id);
  return start_id;
}

void StartId::store_next_id() const {
  const auto write_ids = [this](const std::filesystem::path& path, const Hash& previous_id) {
    MirroredFileSystem mirrored_file_system(*file_system_, start_id_mirror_offset);
    write_value_file(mirrored_file_system, path, {start_id_format, options_.chain_id},
                     StoredIds{options_.identity_key, options_.next_id, previous_id});
  };
  write_ids(options_.data_directory / internal_file_name, external_id_);
  if (const std::filesystem::path& path = options_.fallback_file; !path.empty()) {
    try {
      write_ids(path, options_.next_id);
    } catch (const IoError&) {
      // A full volume must not stop the validator, but an outdated id would name a superseded directory.
      if (file_system_->exists(path)) file_system_->remove_file(path);
      if (file_system_->exists(path.parent_path())) file_system_->sync_directory(path.parent_path());
    }
  }
  file_system_->create_directories(options_.external_file.parent_path());
  write_ids(options_.external_file, options_.next_id);
  write_ids(options_.data_directory / internal_file_name, options_.next_id);
}

}  // namespace proofledger
