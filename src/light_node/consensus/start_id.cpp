#include "consensus/start_id.hpp"

#include "storage/value_file.hpp"

namespace proofledger {
namespace {

constexpr FileFormat start_id_format{{'P', 'L', 'S', 'T', 'A', 'R', 'T', 'I'}, 1};
constexpr const char* internal_file_name = "voting-start-id";

struct StoredIds {
  PublicKey identity_key;
  Hash id;
  /// Differs from `id` only in a data directory, while the external file is being replaced.
  Hash previous_id;
};

Result<StoredIds> read_ids(FileSystem& file_system, const std::filesystem::path& path,
                           const StartId::Options& options) {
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
  StartId start_id(file_system, std::move(options));
  start_id.external_id_ = external->id;
  start_id.is_directory_current_ = external->id == internal->id || external->id == internal->previous_id;
  return start_id;
}

void StartId::store_next_id() const {
  const auto write_ids = [this](const std::filesystem::path& path, const Hash& previous_id) {
    write_value_file(*file_system_, path, {start_id_format, options_.chain_id},
                     StoredIds{options_.identity_key, options_.next_id, previous_id});
  };
  write_ids(options_.data_directory / internal_file_name, external_id_);
  file_system_->create_directories(options_.external_file.parent_path());
  write_ids(options_.external_file, options_.next_id);
  write_ids(options_.data_directory / internal_file_name, options_.next_id);
}

}  // namespace proofledger
