#pragma once

#include <map>

#include "history/block_summary.hpp"
#include "history/remote_reads.hpp"

namespace proofledger {

/// Outcomes of one final block, by their index in its outcome tree.
class OutcomeSource {
 public:
  virtual ~OutcomeSource() = default;

  virtual const OutcomeRecord& get_record(uint32_t index) const = 0;
  virtual const Transaction& get_transaction(uint32_t index) const = 0;
  /// `indexes` are strictly ascending.
  virtual std::vector<Hash> create_multiproof(std::span<const uint32_t> indexes) const = 0;
};

/// Reads single chunks of a stored block, and checks each against the header. It has the outcomes of the chunks that
/// were loaded. Blocking.
class StoredOutcomes final : public OutcomeSource {
 public:
  /// Fails with "corrupt" unless `outline` matches the outcome root of `header`.
  static Result<StoredOutcomes> open(const BlockHeader& header, BlockOutline outline);

  const BlockHeader& get_header() const { return header_; }

  /// Returns the chunk's records. Fails with "not_found" or "corrupt".
  Result<std::span<const OutcomeRecord>> load_chunk(const BlockStore& block_store, uint32_t chunk_index);
  Result<std::span<const OutcomeRecord>> load_chunk(RemoteReads& remote_reads, uint32_t chunk_index);

  const OutcomeRecord& get_record(uint32_t index) const override;
  const Transaction& get_transaction(uint32_t index) const override;
  std::vector<Hash> create_multiproof(std::span<const uint32_t> indexes) const override;

 private:
  struct Chunk {
    std::vector<OutcomeRecord> records;
    /// One for each record.
    std::vector<Transaction> transactions;
    MerkleTree tree;
  };

  StoredOutcomes(const BlockHeader& header, BlockOutline outline);
  tl::unexpected<Error> make_mismatch_error(uint32_t chunk_index) const;
  Result<BlockPart> find_part(uint32_t chunk_index) const;
  /// Checks the `transactions` of the chunk's part against its root, and keeps the chunk.
  Result<std::span<const OutcomeRecord>> add_chunk(uint32_t chunk_index, std::span<const Transaction> transactions);

  BlockHeader header_;
  BlockOutline outline_;
  /// The outcome tree from chunk_level up.
  MerkleTree upper_tree_;
  std::map<uint32_t, Chunk> chunks_;
};

}  // namespace proofledger
