#pragma once

#include "recovery/recovery_context.hpp"

namespace proofledger {

/// Answers `request` from the intact pages of all snapshots in `directory`, the quarantined ones included. Blocking.
IdRangesResponse read_id_ranges(FileSystem& file_system, const std::filesystem::path& directory,
                                const IdRangesRequest& request);

/// Serves the IdRepair of other holders, one request of each at a time.
class IdRangeServer {
 public:
  explicit IdRangeServer(const RecoveryContext& context) : context_(context) {}

  /// Fails if `request` is malformed.
  Status handle_request(uint32_t sender_index, IdRangesRequest request);

 private:
  const RecoveryContext& context_;
  /// Null until the first request.
  JobQueue* queue_ = nullptr;
  std::set<uint32_t> served_indexes_;
};

}  // namespace proofledger
