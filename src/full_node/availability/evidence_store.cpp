#include "availability/evidence_store.hpp"

#include "ledger/unprovable_transactions.hpp"
#include "storage/record_log.hpp"
#include "storage/spare_copy.hpp"

namespace proofledger {
namespace {

/// The signature of the batch binds the chain.
constexpr FileIdentity evidence_identity{.format = {{'P', 'L', 'E', 'V', 'I', 'D', 'E', 'N'}, 1}};

/// Returns nothing for a corrupt or unreadable file. Throws IoError for an intact one of another kind or version.
std::optional<InvalidBatch> read_evidence(FileSystem& file_system, const std::filesystem::path& path,
                                          const ChainContext& chain) {
  if (!is_file_readable(*file_system.open_file(path, OpenMode::read_only))) return std::nullopt;
  auto content =
      RecordLog::open(file_system, path, OpenMode::read_only, evidence_identity).and_then([](const RecordLog& log) {
        return read_value<Batch>(log, RecordLog::first_record_offset);
      });
  if (!content && content.error().code == "corrupt") return std::nullopt;
  if (!content) throw IoError(fmt::format("{} ({})", content.error().message, content.error().code));
  BatchPtr batch = hash_batch(std::move(*content));
  const auto invalid_indexes = find_unprovable_transactions(batch->batch.transactions, chain.chain_id);
  if (!verify_batch(chain, *batch) || invalid_indexes.empty()) return std::nullopt;
  return InvalidBatch{std::move(batch), static_cast<uint32_t>(invalid_indexes.front())};
}

}  // namespace

EvidenceStore::EvidenceStore(const Runtime& runtime, const ChainContext& chain, std::filesystem::path directory)
    : file_system_(runtime.file_system),
      write_queue_(runtime.scheduler.create_job_queue("evidence", 1)),
      directory_(std::move(directory)) {
  file_system_.create_directories(directory_);
  for (uint32_t index = 0; index < chain.membership.producers.size(); ++index) {
    if (!file_system_.exists(get_path(index))) continue;
    if (const auto evidence = read_evidence(file_system_, get_path(index), chain)) {
      evidence_.emplace(evidence->batch->batch.position.producer_index, *evidence);
    }
  }
}

void EvidenceStore::add_evidence(const InvalidBatch& evidence) {
  const uint32_t producer_index = evidence.batch->batch.position.producer_index;
  if (!evidence_.emplace(producer_index, evidence).second) return;
  write_queue_.submit(
      [this, batch = evidence.batch, producer_index] {
        // An earlier file may be unreadable.
        if (file_system_.exists(get_path(producer_index))) file_system_.remove_file(get_path(producer_index));
        auto log =
            RecordLog::open(file_system_, get_path(producer_index), OpenMode::read_write_create, evidence_identity);
        if (!log) throw IoError(log.error().message);
        log->append_record(encode(batch->batch));
        log->sync();
        file_system_.sync_directory(directory_);
      },
      [] {});
}

void EvidenceStore::start_epoch(const ChainContext& chain) {
  std::erase_if(evidence_, [&](const auto& entry) { return !verify_batch(chain, *entry.second.batch); });
}

std::filesystem::path EvidenceStore::get_path(uint32_t producer_index) const {
  return directory_ / fmt::format("invalid-batch-{}", format_node_id(make_producer_id(producer_index)));
}

}  // namespace proofledger
