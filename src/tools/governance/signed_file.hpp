#pragma once

// What the files that collect governance signatures have in common.

#include "base/assert.hpp"
#include "chain/epoch_source.hpp"
#include "files/text_file.hpp"

namespace proofledger {

/// Keeps `signatures` in strictly ascending order of key_index.
void insert_signature(std::vector<GovernanceSignature>& signatures, const GovernanceSignature& signature);
/// Signing twice with one key has no effect. Fails with "governance_unauthorized" for any but a governance key.
Status add_governance_signature(const Membership& membership, const Hash& digest, const SigningKey& key,
                                std::vector<GovernanceSignature>& signatures);
/// Adds the signatures of another copy of a change. Fails with "change_mismatch" if the digests differ.
Status merge_change_signatures(const Hash& digest, std::vector<GovernanceSignature>& signatures,
                               const Hash& other_digest, std::span<const GovernanceSignature> other_signatures);
/// Checks each signature, but not their count.
Status verify_partial_signatures(const Membership& membership, const Hash& digest,
                                 std::span<const GovernanceSignature> signatures);

/// Returns the encoded hand-overs that lead from the genesis to `epoch`.
Bytes encode_handovers(const EpochSource& epochs, Epoch epoch);
/// Checks a file's `chain_id`, verifies its encoded `handovers`, and returns the epoch that they lead to.
Result<std::shared_ptr<const ChainContext>> derive_file_chain(const std::shared_ptr<const ChainContext>& genesis,
                                                              const Hash& chain_id, ByteSpan handovers);

/// Parses one or more copies of a draft, and merges their signatures. Errors name `file_kind` and the path.
template <typename Draft>
Result<Draft> load_signed_files(std::string_view file_kind, const std::vector<std::filesystem::path>& paths,
                                const std::function<Result<Draft>(const std::string&)>& parse_file) {
  std::optional<Draft> merged;
  for (const std::filesystem::path& path : paths) {
    const Status status = read_text_file(path).and_then(parse_file).and_then([&](const Draft& draft) {
      if (!merged) merged = draft;
      return merged->merge_signatures(draft);
    });
    if (!status) return make_error(status.error().code, "{} {}: {}", file_kind, path.string(), status.error().message);
  }
  PROOFLEDGER_ASSERT(merged.has_value(), "paths is empty");
  return std::move(*merged);
}

}  // namespace proofledger
