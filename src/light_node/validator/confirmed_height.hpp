#pragma once

#include "chain/block_header.hpp"
#include "runtime/runtime.hpp"

namespace proofledger {

/// The height that a validator shows as final; see consensus/finality_confirmation.hpp. Its file keeps it from falling
/// at a restart. It is never synced, because a lower height is safe, and the leader repeats the confirmations.
class ConfirmedHeight {
 public:
  /// Starts at the height in `path`, or at 0 if that is missing or damaged, but at most at `height_max`. Blocking.
  ConfirmedHeight(const Runtime& runtime, const std::filesystem::path& path, const Hash& chain_id, Height height_max);

  Height get_height() const { return height_; }
  /// Takes effect once the file has `height`. Ignores a lower one.
  void raise_height(Height height);

 private:
  Bytes encode_record(Height height) const;

  const Hash chain_id_;
  const std::shared_ptr<File> file_;
  JobQueue& queue_;
  Height height_ = 0;
  Height target_height_ = 0;
  bool is_writing_ = false;
};

}  // namespace proofledger
