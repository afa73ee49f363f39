#include "client/chain_check.hpp"

namespace proofledger {
namespace {

bool is_never_sufficient(std::span<const Answer>) {
  return false;
}

}  // namespace

Height find_kept_height(const Registry& registry, uint64_t generation) {
  const std::vector<Generation>& generations = registry.generations;
  if (generation != 0 && std::ranges::count(generations, generation, &Generation::number) == 0) return 0;
  const auto successor = std::ranges::upper_bound(generations, generation, {}, &Generation::number);
  if (successor == generations.end()) return 0;
  return std::ranges::min_element(successor, generations.end(), {}, &Generation::lock_height)->lock_height;
}

Error ChainMismatch::make_error() const {
  return {"chain_mismatch",
          fmt::format("the chain no longer has the block at height {} that was final, so the cluster was restored or "
                      "rolled back; the last common height is {}. Look up or repeat every payment above it with its "
                      "idempotency key or nonce",
                      lost_height, last_common_height)};
}

ChainMismatch locate_mismatch(Client& client, const SeenChain& seen_chain, uint64_t generation) {
  client.collect_answers(ConflictReport{seen_chain.get_newest_proof()}, is_never_sufficient);
  const Result<RegistryAnswer> current = client.prove_registry();
  const std::vector<std::pair<Height, Hash>> headers(seen_chain.get_header_hashes().begin(),
                                                     seen_chain.get_header_hashes().end());
  // An error counts as a lost header, which can only lower the result. The newest one is not common.
  const auto first_lost = std::partition_point(headers.begin(), std::prev(headers.end()), [&](const auto& seen) {
    if (!current || seen.first > current->finality.headers.back().height) return false;
    const Result<BlockHeader> header = client.fetch_header(seen.first);
    return header && hash_header(*header) == seen.second;
  });
  ChainMismatch mismatch{first_lost->first, first_lost == headers.begin() ? 0 : std::prev(first_lost)->first};
  if (const Height kept_height = current ? find_kept_height(current->proof.registry, generation) : 0;
      kept_height < mismatch.lost_height) {
    mismatch.last_common_height = std::max(mismatch.last_common_height, kept_height);
  }
  return mismatch;
}

Result<std::optional<ChainMismatch>> compare_with_chain(Client& client, const FinalityProof& proof,
                                                        uint64_t generation) {
  const BlockHeader& expected = proof.headers.front();
  const auto locate = [&] {
    SeenChain seen_chain;
    seen_chain.add_proof(proof);
    return locate_mismatch(client, seen_chain, generation);
  };
  const Result<RegistryAnswer> current = client.prove_registry();
  PROOFLEDGER_RETURN_IF_ERROR(current);
  if (expected.height == 0) return std::nullopt;
  // Only a current state shows where the chain ends.
  const auto is_below = [&](const Answer& answer) {
    return !client.get_settings().allows_stale_reads &&
           std::get<RegistryAnswer>(answer).finality.headers.back().height < expected.height;
  };
  if (std::ranges::count_if(client.collect_answers(RegistryQuery(), is_never_sufficient), is_below) >= 2)
    return locate();
  const Result<BlockHeader> header = client.fetch_header(expected.height);
  if (!header && header.error().code == "not_found" && is_below(*current)) return locate();
  PROOFLEDGER_RETURN_IF_ERROR(header);
  const auto is_different = [&](const Answer& answer) {
    return std::get<FinalityProof>(answer).headers.front() != expected;
  };
  if (*header != expected ||
      std::ranges::any_of(
          client.collect_answers(HeaderRangeQuery{expected.height, expected.height}, is_never_sufficient),
          is_different)) {
    return locate();
  }
  return std::nullopt;
}

}  // namespace proofledger
