#include "governance/recovery_lock.hpp"

#include <algorithm>

namespace proofledger {
namespace {

/// Returns blocks that are known to be on the chain to the order tip of `lock`. The certificate of the round before
/// orders the same chain, and can justify a vote above `lock` too.
std::vector<BlockKey> list_certified_keys(const ChainContext& chain, const Vote& lock,
                                          std::span<const SignedReport> reports) {
  for (const auto& [report, signature] : reports) {
    for (const auto& certificate :
         {std::optional(report.state.highest_certificate), report.state.previous_certificate}) {
      if (certificate && Rank{certificate->vote.rank.view, certificate->vote.rank.round + 1} == lock.rank &&
          verify_quorum_certificate(chain, *certificate)) {
        return {get_block_key(lock.tip), get_block_key(certificate->vote.tip),
                get_block_key(get_commit_tip(certificate->vote))};
      }
    }
  }
  return {get_block_key(lock.tip)};
}

}  // namespace

QuorumCertificate find_highest_certificate(const ChainContext& chain, QuorumCertificate lock,
                                           std::span<const SignedReport> reports) {
  for (const auto& [report, signature] : reports) {
    const QuorumCertificate& certificate = report.state.highest_certificate;
    if (certificate.vote.rank > lock.vote.rank && verify_quorum_certificate(chain, certificate)) lock = certificate;
  }
  return lock;
}

std::map<NodeId, LinkedBlock> list_reported_locks(const ChainContext& chain, const Vote& lock,
                                                  std::span<const SignedReport> reports) {
  const std::vector<BlockKey> certified_keys = list_certified_keys(chain, lock, reports);
  std::map<NodeId, LinkedBlock> blocks;
  for (const auto& [report, signature] : reports) {
    const LinkedBlock& block = report.state.locked_block;
    if (report.node.role != NodeRole::validator || report.state.locked_rank <= lock.rank ||
        block.key.height <= get_commit_tip(lock).height) {
      continue;
    }
    // A block without links to a certified one may be invented. If it is not, the order tip extends it.
    const std::vector<BlockKey> keys = list_linked_keys(block.key, block.links);
    const bool is_ordered = std::ranges::find_first_of(keys, certified_keys) != keys.end();
    blocks.emplace(report.node, is_ordered ? block : LinkedBlock{.key = get_block_key(lock.tip)});
  }
  return blocks;
}

LinkedBlock find_locked_block(const ChainContext& chain, const Vote& lock, std::span<const SignedReport> reports) {
  LinkedBlock highest{.key = get_block_key(get_commit_tip(lock))};
  for (const auto& [node, block] : list_reported_locks(chain, lock, reports)) {
    if (block.key.height > highest.key.height) highest = block;
  }
  return highest;
}

}  // namespace proofledger
