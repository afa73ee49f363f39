#include "consensus/join_endorsement.hpp"

#include <algorithm>
#include <map>

#include "chain/release_quorum.hpp"

namespace proofledger {
namespace {

constexpr HashDomain endorsement_domain("proofledger join endorsement");

Hash hash_endorsement(const Hash& join_digest, bool is_recovered) {
  return hash_values(endorsement_domain, join_digest, is_recovered);
}

}  // namespace

JoinEndorsement sign_join_endorsement(const Hash& join_digest, uint32_t holder_index, const SigningKey& key,
                                      bool is_recovered) {
  return {holder_index, is_recovered, key.sign(hash_endorsement(join_digest, is_recovered).bytes)};
}

Status verify_join_endorsement(const ChainContext& chain, const Hash& join_digest, const JoinEndorsement& endorsement) {
  const NodeId holder = make_producer_id(endorsement.holder_index);
  if (chain.is_member(holder) &&
      verify_signature(chain.get_identity_key(holder), hash_endorsement(join_digest, endorsement.is_recovered).bytes,
                       endorsement.signature)) {
    return {};
  }
  return make_error("join_invalid", "the endorsement is not signed by holder {}", endorsement.holder_index);
}

bool has_endorsement_quorum(const Membership& membership, std::span<const JoinEndorsement> endorsements) {
  const size_t holder_count = count_holders(membership);
  const size_t unrecovered_count = std::ranges::count(endorsements, false, &JoinEndorsement::is_recovered);
  // Failure domains are only labels, and a site can span several.
  size_t rollback_count_max = std::min(unrecovered_count, (holder_count - 1) / 2);
  std::map<uint32_t, size_t> unrecovered_counts;
  for (const JoinEndorsement& endorsement : endorsements) {
    if (endorsement.is_recovered) continue;
    const uint32_t failure_domain = membership.producers[endorsement.holder_index].failure_domain;
    rollback_count_max = std::max(rollback_count_max, ++unrecovered_counts[failure_domain]);
  }
  const size_t absent_count = holder_count - endorsements.size();
  return absent_count == 0 || absent_count + rollback_count_max < compute_release_count(membership);
}

Status verify_endorsement_quorum(const ChainContext& chain, const Hash& join_digest,
                                 std::span<const JoinEndorsement> endorsements) {
  if (std::ranges::adjacent_find(endorsements, std::greater_equal(), &JoinEndorsement::holder_index) !=
      endorsements.end()) {
    return make_error("join_invalid", "the endorsements are not in strictly ascending order of holder_index");
  }
  for (const JoinEndorsement& endorsement : endorsements) {
    PROOFLEDGER_RETURN_IF_ERROR(verify_join_endorsement(chain, join_digest, endorsement));
  }
  if (has_endorsement_quorum(chain.membership, endorsements)) return {};
  return make_error("join_invalid", "the endorsements of {} of {} holders are no quorum", endorsements.size(),
                    count_holders(chain.membership));
}

}  // namespace proofledger
