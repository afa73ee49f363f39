#pragma once

#include <map>

#include "availability/messages.hpp"
#include "base/parallel.hpp"
#include "chain/epoch_source.hpp"
#include "chain/generation.hpp"
#include "objects/offloading_block_store.hpp"
#include "storage/header_store.hpp"

namespace proofledger {

/// The most blocks that one blocking step uploads or verifies, and the most requests that it has in flight.
inline constexpr uint64_t object_step_block_count = 64;
inline constexpr unsigned object_request_count_max = 16;

/// The final chain of a holder.
struct LocalChain {
  const HeaderStore& header_store;
  OffloadingBlockStore& block_store;
  const EpochSource& epochs;
};

/// Runs the tasks on `pool`, and returns the first failure, after which it starts no further task.
Status run_fallible_tasks(WorkerPool& pool, size_t task_count, const std::function<Status(size_t)>& run_task);

/// Copies the final chain to one store, in order of height. It keeps no progress on disk: a header run in the store
/// shows that everything before it was shipped, or marked as a gap. So any number of holders can ship to one store.
/// Blocking.
class BlockShipper {
 public:
  /// `head_name` must differ for each shipper that has ever written to `store`.
  BlockShipper(const LocalChain& chain, ObjectStore& store, const std::string& head_name);

  /// Ships the next blocks up to `final_height`, whose state has `generations`. Returns the height up to which the
  /// store has the chain. Fails with "shipping_blocked" if this holder lacks what is next, unless that is a block in
  /// `lost_ranges`, which no holder has. One call at a time.
  Result<Height> ship_next_blocks(Height final_height, std::span<const Generation> generations,
                                  std::span<const HeightRange> lost_ranges = {});

  // The rest is thread-safe. Each verify function reads a shipped object back. It replaces one that is missing or
  // damaged, from this holder or another store, and reads it again. Without a copy, it fails with "shipping_blocked".

  Status verify_block(const BlockKey& key);
  Result<HeaderRun> verify_run(const HeaderName& name);
  /// Verifies the block at `height`, and the run that ends a segment there.
  Status verify_height(Height height);
  /// Also works for the pruned height.
  Result<HeaderName> read_header_name(Height height) const;
  const std::string& get_head_key() const { return head_key_; }
  /// Returns the name in the last head that was written.
  HeaderName get_head_name() const;
  /// Makes the next step write the head, which the store has lost.
  void request_head_repair();
  uint64_t get_uploaded_size() const { return uploaded_size_; }
  uint64_t get_repair_count() const { return repair_count_; }

 private:
  Result<bool> has_run(const HeaderName& name) const;
  /// Returns the last segment end, up to `final_height`, whose run the store has.
  Result<HeaderName> find_shipped_segment(Height final_height) const;
  /// Returns the first certified height that includes the start of `generation`, or 0 if this holder cannot read it.
  Height find_start_end(const Generation& generation, Height final_height);
  /// Returns true if `height` is above the lock of a generation that retires wallets, and lacks its certified start.
  bool splits_recovery(Height height, Height final_height, std::span<const Generation> generations);
  /// Returns true if the blocks after shipped_name_ up to `last_height` may follow a start that no head includes.
  bool may_need_new_head(Height last_height, uint64_t generation) const;
  Result<HeaderRun> read_local_run(Height first_height, Height last_height) const;
  /// Ships the blocks after shipped_name_ up to `last_name`, and then their run.
  Status ship_run(const HeaderName& last_name, std::span<const HeightRange> lost_ranges, bool needs_split_marker);
  Status upload_block(const BlockKey& key);
  /// Uploads the run that ends at `last_name`. It starts at `first_height` unless it ends a segment.
  Status upload_run(Height first_height, const HeaderName& last_name);
  Status write_object(const std::string& key, const Bytes& content);
  /// Reads a range of the intact object at `key`, as queries do, and compares it with `content`.
  Status verify_range(const std::string& key, ByteSpan content);
  /// Returns the Result of `decode` for the object at `key`.
  template <typename Decode>
  std::invoke_result_t<Decode, ByteSpan> verify_or_repair(const std::string& key, const Decode& decode,
                                                          const std::function<Status()>& upload);

  const LocalChain chain_;
  const ObjectKeys& keys_ = chain_.block_store.get_keys();
  ObjectStore& store_;
  const std::string head_key_;
  WorkerPool pool_{object_request_count_max};
  std::optional<HeaderName> shipped_name_;
  /// True from may_need_new_head() until the next head and its published marker are written.
  bool has_unpublished_start_ = false;
  /// Only ship_next_blocks() changes `written_head_`, and reads it without this.
  mutable std::mutex head_mutex_;
  ChainHead written_head_;
  std::atomic<bool> is_head_lost_ = false;
  /// The results of find_start_end(), by the number of the generation.
  std::map<uint64_t, Height> start_end_heights_;
  std::atomic<uint64_t> uploaded_size_ = 0;
  std::atomic<uint64_t> repair_count_ = 0;
};

}  // namespace proofledger
