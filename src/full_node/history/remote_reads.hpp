#pragma once

#include <map>
#include <set>

#include "history/block_store.hpp"

namespace proofledger {

/// The transactions [begin, end) of a final block, or the whole block if `end` is 0.
struct BlockPart {
  BlockKey block;
  uint32_t begin = 0;
  uint32_t end = 0;

  auto operator<=>(const BlockPart&) const = default;
};

/// The parts of blocks that one query needs from other holders or from object stores. A reader thread never waits for
/// the network: it records the parts and fails, the protocol thread fetches them, and the query runs again. One thread
/// uses it at a time.
class RemoteReads {
 public:
  struct Read {
    /// The unverified response of the holder at `source_index`: a BlockData, or a packed list of transactions.
    std::optional<Bytes> data;
    /// Without `data`, it names a holder whose response was invalid.
    std::optional<uint32_t> source_index;
    std::set<uint32_t> failed_holders;
    /// True if no holder is left to ask.
    bool is_exhausted = false;

    bool is_pending() const { return !data && !is_exhausted; }
  };

  /// Returns the Result of `verify` for the fetched data. Otherwise it fails, and the read is pending or exhausted.
  template <typename Verify>
  std::invoke_result_t<Verify, ByteSpan> read_part(const BlockPart& part, const Verify& verify) {
    Read& read = reads_[part];
    if (read.data) {
      if (auto result = verify(*read.data)) return result;
      read.data.reset();
    }
    return make_error("not_found", "no other holder or store has delivered block {}", part.block.height);
  }

  Result<OrderedBlockPtr> read_block(const BlockKey& key);
  bool has_pending_reads() const;
  std::map<BlockPart, Read>& get_reads() { return reads_; }

 private:
  std::map<BlockPart, Read> reads_;
};
using RemoteReadsPtr = std::shared_ptr<RemoteReads>;

/// Returns the data of a remote read of `part`, which must be within its block. Fails like `store`. Blocking.
Result<Bytes> encode_block_part(const BlockStore& store, const BlockPart& part);
/// Returns the data of a remote read whose part has `transactions`.
Bytes encode_transaction_part(std::span<const Transaction> transactions);

}  // namespace proofledger
