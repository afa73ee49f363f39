#include "ledger/captured_witness.hpp"

namespace proofledger {

size_t CapturedWitness::count_slots() const {
  size_t count = 0;
  for (const IdPaths& paths : id_paths) count += paths.slots.size();
  return count;
}

SegmentWitness complete_witness(CapturedWitness captured, WorkerPool& workers) {
  std::vector<IdPathRequest> requests;
  requests.reserve(captured.id_paths.size());
  for (auto& [root, slots] : captured.id_paths) requests.push_back({root.get(), std::move(slots)});
  for (const PartialIdTrie& trie : extract_id_paths(std::move(requests), workers)) {
    captured.witness.id_tries.push_back(encode(trie));
  }
  return std::move(captured.witness);
}

}  // namespace proofledger
