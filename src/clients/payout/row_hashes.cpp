#include "payout/row_hashes.hpp"

#include <sodium/utils.h>

namespace proofledger {
namespace {

constexpr HashDomain row_domain("proofledger payout row");
constexpr HashDomain sequence_domain("proofledger payout sequence");

/// A sum does not depend on the order of the rows, and unlike an exclusive or it counts duplicates.
void add_hash(Hash& sum, const Hash& hash) {
  sodium_add(sum.bytes.data(), hash.bytes.data(), hash.bytes.size());
}

}  // namespace

void RowHashes::append_chunk(const RowHashes& chunk) {
  add_hash(content_hash, chunk.content_hash);
  sequence_hash = hash_values(sequence_domain, sequence_hash, chunk.sequence_hash);
}

RowHashes hash_row_chunk(const RowChunk& rows) {
  Bytes blocks(rows.size() * hash_block_size);
  for (size_t index = 0; index < rows.size(); ++index) {
    std::ranges::copy(encode_row_transfer(rows[index].transfer), &blocks[index * hash_block_size]);
  }
  std::vector<Hash> hashes(rows.size());
  hash_contiguous(row_domain, blocks, hashes);
  RowHashes chunk{.sequence_hash = hash_values(sequence_domain, hashes)};
  for (const Hash& hash : hashes) add_hash(chunk.content_hash, hash);
  return chunk;
}

RowHashes hash_rows(std::span<const Transfer> transfers) {
  RowHashes hashes;
  while (!transfers.empty()) {
    RowChunk rows;
    for (const Transfer& transfer : transfers.first(std::min<size_t>(transfers.size(), RowStore::chunk_row_count)))
      rows.push_back({.transfer = transfer});
    hashes.append_chunk(hash_row_chunk(rows));
    transfers = transfers.subspan(rows.size());
  }
  return hashes;
}

}  // namespace proofledger
