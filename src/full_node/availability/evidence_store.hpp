#pragma once

#include <map>

#include "ordering/batch.hpp"
#include "runtime/runtime.hpp"

namespace proofledger {

struct InvalidBatch {
  BatchPtr batch;
  /// A transaction with an invalid signature.
  uint32_t transaction_index = 0;
};

/// Keeps, for each producer that has signed one, a batch with an invalid transaction signature. The evidence verifies
/// itself, and other holders resend it, so a damaged file is ignored.
class EvidenceStore {
 public:
  /// Loads the evidence in `directory`, with blocking I/O.
  EvidenceStore(const Runtime& runtime, const ChainContext& chain, std::filesystem::path directory);

  /// `evidence` must be verified.
  void add_evidence(const InvalidBatch& evidence);
  /// Forgets the evidence against the producers that `chain` no longer has.
  void start_epoch(const ChainContext& chain);
  /// Returns the evidence by producer index.
  const std::map<uint32_t, InvalidBatch>& get_evidence() const { return evidence_; }

 private:
  std::filesystem::path get_path(uint32_t producer_index) const;

  FileSystem& file_system_;
  JobQueue& write_queue_;
  std::filesystem::path directory_;
  std::map<uint32_t, InvalidBatch> evidence_;
};

}  // namespace proofledger
