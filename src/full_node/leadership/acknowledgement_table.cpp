#include "leadership/acknowledgement_table.hpp"

#include <algorithm>

#include "chain/release_quorum.hpp"

namespace proofledger {

Status AcknowledgementTable::set_acknowledgement(uint32_t holder_index, Acknowledgement acknowledgement) {
  if (acknowledgement.digests.size() > acknowledged_ballot_count_max) {
    return make_error("acknowledgement_invalid", "acknowledgement has {} digests, expected at most {}",
                      acknowledgement.digests.size(), acknowledged_ballot_count_max);
  }
  acknowledgements_[holder_index] = std::move(acknowledgement);
  return {};
}

bool AcknowledgementTable::is_acknowledged(const Hash& digest, bool needs_endorsement_quorum) const {
  std::vector<uint32_t> holder_indexes;
  std::vector<JoinEndorsement> endorsements;
  for (uint32_t index = 0; index < acknowledgements_.size(); ++index) {
    if (std::ranges::count(acknowledgements_[index].digests, digest) == 0) continue;
    holder_indexes.push_back(index);
    endorsements.push_back({.holder_index = index, .is_recovered = acknowledgements_[index].is_recovered});
  }
  return has_release_quorum(membership_, holder_indexes) &&
         (!needs_endorsement_quorum || has_endorsement_quorum(membership_, endorsements));
}

}  // namespace proofledger
