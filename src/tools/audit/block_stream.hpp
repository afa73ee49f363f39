#pragma once

#include <deque>
#include <future>

#include "audit/block_source.hpp"
#include "base/shard.hpp"
#include "execution/final_block_pipeline.hpp"

namespace proofledger {

/// Returns final blocks by ascending height. It fetches them, verifies their signatures and reads their ids ahead, on
/// all cores.
class BlockStream {
 public:
  struct Options {
    Height first_height = 1;
    Height last_height = 0;
    /// The heights to return.
    Shard block_shard;
    /// The heights whose signatures are verified; none if empty.
    std::optional<Shard> signature_shard;
    /// If set, each block gets its id_read_set from this store.
    std::shared_ptr<const IdStore> id_store;
  };

  BlockStream(const Hash& chain_id, BlockSource& source, const Options& options)
      : chain_id_(chain_id), source_(source), options_(options), next_height_(options.first_height) {}

  /// Returns nothing after the last block. After an error the stream is unusable.
  Result<std::optional<CertifiedBlock>> take_block();

 private:
  Status start_blocks();

  Hash chain_id_;
  BlockSource& source_;
  Options options_;
  /// The lowest height that has not been started or skipped, and the fetched headers from it on.
  Height next_height_;
  std::deque<BlockHeader> headers_;
  std::deque<std::future<Result<CertifiedBlock>>> blocks_;
};

/// Verifies the signatures at the heights of `shard` up to `last_height`, and returns the number of their transactions.
Result<uint64_t> verify_shard_signatures(const Hash& chain_id, BlockSource& source, Height last_height, Shard shard);

}  // namespace proofledger
