// The small state files of nodes and of the audit, and the balance proofs that a wallet saves.

#include "audit/audit_state.hpp"
#include "fuzz/parser_target.hpp"
#include "fuzz/recording.hpp"
#include "history/pruned_timestamps.hpp"
#include "net/host.hpp"
#include "node/directory_identity.hpp"
#include "objects/offloaded_height_file.hpp"
#include "storage/header_replacements.hpp"
#include "support/test_chain.hpp"
#include "wallet/statement_balances.hpp"

namespace proofledger {
namespace {

namespace fs = std::filesystem;

const TestChain& get_test_chain() {
  static const TestChain chain;
  return chain;
}

const Hash& get_chain_id() {
  return get_test_chain().get_context().chain_id;
}

/// The one file that a writer has left in `directory`.
struct StateFile {
  explicit StateFile(void (*write_file)(FileSystem&, const fs::path&)) {
    write_file(file_system, directory.get_path());
    path = fs::directory_iterator(directory.get_path())->path();
    identity = read_file_identity(*file_system.open_file(path, OpenMode::read_only)).value();
    const RecordLog log = RecordLog::open(file_system, path, OpenMode::read_only, identity).value();
    payload = log.read_record(RecordLog::first_record_offset).value().payload;
  }

  FileSystem& file_system = get_native_file_system();
  TemporaryDirectory directory;
  fs::path path;
  FileIdentity identity;
  Bytes payload;
};

/// The input is the payload of the file's record, since a mutated file would only fail its checksum. `read_file`
/// returns true if it has found a value.
FuzzTarget make_state_file_target(std::string name, void (*write_file)(FileSystem&, const fs::path&),
                                  bool (*read_file)(FileSystem&, const fs::path&)) {
  const auto file = std::make_shared<std::optional<StateFile>>();
  const auto run_input = [=](ByteSpan input) {
    const StateFile& state = *file ? **file : file->emplace(write_file);
    replace_record_file(state.file_system, state.path, state.identity, [&](const fs::path&) { return input; });
    return read_file(state.file_system, state.directory.get_path());
  };
  return {std::move(name), [=] { return std::vector<Bytes>{StateFile(write_file).payload}; }, run_input};
}

/// Progress that is accepted can be stored and opened again.
bool open_audit_state(FileSystem& file_system, const fs::path& directory) {
  const auto open_state = [&] { return AuditState::open(file_system, directory, get_test_chain().get_context(), {}); };
  Result<AuditState> state = open_state();
  if (!state) return false;
  const ReplayProgress progress = state->get_progress();
  state->store_progress(progress);
  PROOFLEDGER_ASSERT(encode(open_state().value().get_progress()) == encode(progress), "the progress has changed");
  return true;
}

void write_replacements(FileSystem& file_system, const fs::path& directory) {
  const TestChain& chain = get_test_chain();
  const FinalityProof proof = chain.make_finality_proof(make_test_headers(chain.get_context().genesis_header, 1));
  HeaderReplacements(file_system, directory, get_chain_id())
      .add_replacements(std::array{HeaderReplacement{proof.headers.front(), proof.certificate}}, 0);
}

bool read_replacements(FileSystem& file_system, const fs::path& directory) {
  const auto entry = HeaderReplacements(file_system, directory, get_chain_id()).find_replacement(1);
  PROOFLEDGER_ASSERT(!entry || entry->header.height == 1, "the replacement has another height");
  return entry.has_value();
}

std::vector<Bytes> make_balance_proofs() {
  std::vector<Bytes> seeds;
  for (const AccountProofAnswer& answer : find_recorded_values<AccountProofAnswer>())
    seeds.push_back(copy_bytes(format_balance_proof(answer, 7)));
  return seeds;
}

bool check_balance_proof(ByteSpan input) {
  const Result<SavedBalanceProof> saved = parse_balance_proof(as_string_view(input));
  if (!saved) return false;
  const SavedBalanceProof copy = parse_balance_proof(format_balance_proof(saved->answer, saved->generation)).value();
  PROOFLEDGER_ASSERT(encode(copy) == encode(*saved), "the proof parses to another one");
  return true;
}

Bytes mutate_balance_proof(ValueMutator& mutator, ByteSpan input) {
  Result<SavedBalanceProof> saved = parse_balance_proof(as_string_view(input));
  if (!saved) return {input.begin(), input.end()};
  mutator.collect_samples(*saved);
  mutator.mutate_value(*saved);
  if (saved->answer.finality.headers.empty()) return {input.begin(), input.end()};
  return copy_bytes(format_balance_proof(saved->answer, saved->generation));
}

}  // namespace

std::vector<FuzzTarget> list_state_file_targets() {
  return {{"balance_proof_file", make_balance_proofs, check_balance_proof, mutate_balance_proof},
          make_state_file_target(
              "audit_state",
              [](FileSystem& file_system, const fs::path& directory) { open_audit_state(file_system, directory); },
              open_audit_state),
          make_state_file_target("header_replacements_state", write_replacements, read_replacements),
          make_state_file_target(
              "pruned_timestamps_state",
              [](FileSystem& file_system, const fs::path& directory) {
                write_pruned_timestamps(file_system, directory, get_chain_id(), {.checked_height = 5});
              },
              [](FileSystem& file_system, const fs::path& directory) {
                return read_pruned_timestamps(file_system, directory, get_chain_id()).checked_height != UINT64_MAX;
              }),
          make_state_file_target(
              "identity_state",
              [](FileSystem& file_system, const fs::path& directory) {
                store_directory_identity(file_system, directory, get_chain_id(), NodeRole::producer);
              },
              [](FileSystem& file_system, const fs::path& directory) {
                return check_directory_identity(file_system, directory, get_chain_id(), NodeRole::producer).has_value();
              }),
          make_state_file_target(
              "offloaded_height_state",
              [](FileSystem& file_system, const fs::path& directory) {
                write_offloaded_height(file_system, directory, get_chain_id(), 1024);
              },
              [](FileSystem& file_system, const fs::path& directory) {
                return read_offloaded_height(file_system, directory, get_chain_id()).value_or(0) != 0;
              })};
}

}  // namespace proofledger
