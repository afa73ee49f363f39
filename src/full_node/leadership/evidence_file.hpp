#pragma once

#include "consensus/messages.hpp"
#include "runtime/file_system.hpp"

namespace proofledger {

struct EquivocationEvidence {
  /// The epoch that both signatures bind.
  Epoch epoch = 0;
  SignedProposal first;
  SignedProposal second;
};

/// Atomically and durably writes a format version and `evidence` to `path`, unless it exists. Throws IoError.
void write_evidence_file(FileSystem& file_system, const std::filesystem::path& path, ByteSpan evidence);

}  // namespace proofledger
