#pragma once

#include "runtime/runtime.hpp"

namespace proofledger {

/// A chain that a recovery has given up has valid certificates, so an empty validator can follow it. At a conflict,
/// a validator that has neither signed nor shown a final height starts again as an empty one.
class ChainDiscarder {
 public:
  /// Completes the discard that an earlier node has started. Call it before the stores are opened. Blocking.
  static void complete_pending_discard(FileSystem& file_system, const std::filesystem::path& data_directory);

  ChainDiscarder(const Runtime& runtime, std::filesystem::path data_directory, bool is_allowed)
      : runtime_(runtime), data_directory_(std::move(data_directory)), is_allowed_(is_allowed) {}

  /// Call it before the first write of a voting record or of a confirmed height.
  void forbid_discard() { is_allowed_ = false; }
  /// Returns false if the discard is forbidden.
  bool try_start_discard();
  /// From then on, the validator must neither sign nor confirm a height.
  bool has_started() const { return has_started_; }
  bool needs_restart() const { return needs_restart_; }

 private:
  const Runtime runtime_;
  const std::filesystem::path data_directory_;
  bool is_allowed_;
  bool has_started_ = false;
  bool needs_restart_ = false;
};

}  // namespace proofledger
