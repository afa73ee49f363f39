#include "ids/id_hash_batch.hpp"

namespace proofledger {
namespace {

constexpr HashDomain leaf_domain("proofledger id leaf");
constexpr HashDomain branch_domain("proofledger id branch");

/// Preimages are padded with zeros to whole blocks, which hash_many() requires.
struct BranchPreimage {
  Hash left_hash;
  Hash right_hash;
  IdPrefix prefix;
  std::array<uint8_t, hash_block_size - sizeof(IdPrefix)> padding{};
};
using BranchBytes = std::array<uint8_t, 2 * hash_block_size>;

BranchBytes encode_branch(const IdPrefix& prefix, const Hash& left_hash, const Hash& right_hash) {
  return std::bit_cast<BranchBytes>(BranchPreimage{left_hash, right_hash, prefix});
}

}  // namespace

void IdHashBatch::InputGroup::hash_inputs(const HashDomain& domain, size_t input_size) {
  if (count == 0) return;
  std::array<Hash, lane_count> hashes;
  hash_contiguous(domain, ByteSpan(bytes).first(count * input_size), std::span(hashes).first(count));
  for (size_t index = 0; index < count; ++index) *outputs[index] = hashes[index];
  count = 0;
}

void IdHashBatch::add_leaf(IdEntrySpan entries, Hash& output) {
  const size_t block_count = (entries.size_bytes() + hash_block_size - 1) / hash_block_size;
  const size_t input_size = block_count * hash_block_size;
  InputGroup& group = leaves_[block_count - 1];
  uint8_t* input = &group.bytes[group.count * input_size];
  std::memset(input + input_size - hash_block_size, 0, hash_block_size);
  for (size_t index = 0; index < entries.size(); ++index)
    std::memcpy(input + (index * sizeof(IdEntry)), &entries[index], sizeof(IdEntry));
  group.outputs[group.count++] = &output;
  if (group.count == lane_count) group.hash_inputs(leaf_domain, input_size);
}

IdHashBatch::Operand IdHashBatch::add_subtree(IdEntrySpan entries, Hash& output) {
  if (entries.size() <= id_leaf_entry_count_max) {
    add_leaf(entries, output);
    return {&output};
  }
  const IdPrefix prefix = compute_common_prefix(entries);
  const auto [left, right] = split_entries(entries, prefix);
  return add_branch(prefix, add_subtree(left, allocate_hash()), add_subtree(right, allocate_hash()), output);
}

IdHashBatch::Operand IdHashBatch::add_branch(const IdPrefix& prefix, Operand left, Operand right, Hash& output) {
  const uint32_t child_level = std::max(left.level, right.level);
  while (branches_.size() <= child_level) branches_.emplace_back().reserve(lane_count);
  branches_[child_level].push_back({left.hash, right.hash, &output, prefix});
  return {&output, child_level + 1};
}

void IdHashBatch::compute_hashes() {
  for (size_t index = 0; index < leaves_.size(); ++index)
    leaves_[index].hash_inputs(leaf_domain, (index + 1) * hash_block_size);
  InputGroup& group = leaves_.front();
  for (std::vector<Branch>& branches : branches_) {
    for (const Branch& branch : branches) {
      const BranchBytes input = encode_branch(branch.prefix, *branch.left_hash, *branch.right_hash);
      std::memcpy(&group.bytes[group.count * input.size()], input.data(), input.size());
      group.outputs[group.count++] = branch.output;
      if (group.count == lane_count) group.hash_inputs(branch_domain, input.size());
    }
    group.hash_inputs(branch_domain, sizeof(BranchBytes));
    branches.clear();
  }
  child_hashes_.clear();
}

Hash hash_id_branch(const IdPrefix& prefix, const Hash& left_hash, const Hash& right_hash) {
  return hash_bytes(branch_domain, encode_branch(prefix, left_hash, right_hash));
}

Hash hash_id_subtree(IdEntrySpan entries) {
  IdHashBatch batch;
  Hash hash;
  batch.add_subtree(entries, hash);
  batch.compute_hashes();
  return hash;
}

}  // namespace proofledger
