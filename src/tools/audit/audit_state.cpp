#include "audit/audit_state.hpp"

#include "history/snapshot.hpp"
#include "ids/id_page_file.hpp"
#include "storage/value_file.hpp"

namespace proofledger {
namespace {

constexpr FileFormat progress_format{{'P', 'L', 'A', 'U', 'D', 'I', 'T', 'S'}, 1};
constexpr const char* progress_file_name = "audit-progress";

}  // namespace

ReplayProgress make_genesis_progress(const ChainContext& chain) {
  return {chain.genesis_header, 0, chain.membership, chain.genesis_header, {make_pinned_checkpoint(chain)}};
}

Result<AuditState> AuditState::open(FileSystem& file_system, const std::filesystem::path& directory,
                                    const ChainContext& chain, Shard signature_shard) {
  file_system.create_directories(directory);
  auto stored = read_value_file<std::optional<Record>>(file_system, directory / progress_file_name,
                                                       {progress_format, chain.chain_id});
  PROOFLEDGER_RETURN_IF_ERROR(stored);
  if (!*stored &&
      (!list_snapshots(file_system, directory).empty() || !list_id_page_files(file_system, directory).empty())) {
    return make_error("audit_state_invalid", "{} has snapshots but no intact {}; give an empty directory",
                      directory.string(), progress_file_name);
  }
  const Record record = stored->value_or(Record{signature_shard, make_genesis_progress(chain)});
  if (const Shard& checked = record.signature_shard;
      checked.count == 0 || signature_shard.count % checked.count != 0 || !checked.contains(signature_shard.index)) {
    return make_error("audit_state_invalid",
                      "{} has checked only the signature shard {}/{}, which does not include {}/{}", directory.string(),
                      checked.index, checked.count, signature_shard.index, signature_shard.count);
  }
  AuditState state(file_system, directory, chain.chain_id, {signature_shard, record.progress});
  if (!*stored) state.store_progress(record.progress);
  return state;
}

void AuditState::store_progress(const ReplayProgress& progress) {
  record_.progress = progress;
  write_value_file(*file_system_, directory_ / progress_file_name, {progress_format, chain_id_},
                   std::optional(record_));
  for (const Height height : list_snapshots(*file_system_, directory_)) {
    if (height != progress.header.height) file_system_->remove_file(get_snapshot_path(directory_, height));
  }
  remove_temporary_snapshots(*file_system_, directory_);
}

}  // namespace proofledger
