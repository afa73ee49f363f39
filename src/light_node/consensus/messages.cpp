#include "consensus/messages.hpp"

#include <algorithm>

namespace proofledger {
namespace {

constexpr HashDomain proposal_domain("proofledger proposal");
constexpr HashDomain join_domain("proofledger join");
constexpr HashDomain join_request_domain("proofledger join request");
constexpr HashDomain heartbeat_domain("proofledger heartbeat");
constexpr HashDomain view_request_domain("proofledger view request");

Hash hash_view_request(const ChainContext& chain, View view) {
  return hash_values(view_request_domain, chain.chain_id, chain.membership.epoch, view);
}

}  // namespace

std::vector<BlockKey> list_ordered_keys(const Proposal& proposal) {
  return list_linked_keys(get_block_key(proposal.commit_tip), proposal.links);
}

Vote make_vote(const ChainContext& chain, const Proposal& proposal) {
  const BlockKey order_tip = list_ordered_keys(proposal).back();
  return {
      .epoch = chain.membership.epoch,
      .rank = proposal.rank,
      .tip = proposal.links.empty() ? proposal.commit_tip : BlockReference{order_tip.height, {}, order_tip.ordering_id},
      .justify_rank = proposal.justify.vote.rank,
      .justify_tip = proposal.commit_tip,
      .challenge_root = proposal.challenge_root};
}

Hash hash_proposal(const ChainContext& chain, const Proposal& proposal) {
  return hash_values(proposal_domain, chain.chain_id, chain.membership.epoch, proposal);
}

SignedProposal sign_proposal(const ChainContext& chain, const SigningKey& leader_key, Proposal proposal) {
  const Signature signature = leader_key.sign(hash_proposal(chain, proposal).bytes);
  return {std::move(proposal), signature};
}

Hash hash_join(const Hash& chain_id, const Join& join) {
  return hash_values(join_domain, chain_id, join);
}

Hash hash_join_request(const Hash& chain_id, const JoinRequest& request) {
  return hash_values(join_request_domain, chain_id, request.join, request.attempt, request.base, request.view_requests,
                     request.endorsements);
}

Hash hash_lock_claim(const ChainContext& chain, const LockClaim& claim) {
  return hash_values(HashDomain("proofledger lock claim"), chain.chain_id, chain.membership.epoch, claim.highest_rank,
                     claim.validator_index, claim.block);
}

Hash hash_heartbeat(const ChainContext& chain, const Heartbeat& heartbeat) {
  return hash_values(heartbeat_domain, chain.chain_id, chain.membership.epoch, heartbeat);
}

Status verify_leader_signature(const ChainContext& chain, View view, const Hash& digest, const Signature& signature) {
  if (view == 0 ||
      !verify_signature(chain.get_identity_key(make_producer_id(chain.get_leader(view))), digest.bytes, signature)) {
    return make_error("leader_signature_invalid", "message is not signed by the leader of view {}", view);
  }
  return {};
}

size_t get_view_request_threshold(const ChainContext& chain) {
  return (chain.leader_candidates.size() - 1) / 3 + 1;
}

ViewRequest sign_view_request(const ChainContext& chain, uint32_t producer_index, const SigningKey& key, View view) {
  return {producer_index, view, key.sign(hash_view_request(chain, view).bytes)};
}

Status verify_view_request(const ChainContext& chain, const ViewRequest& request) {
  if (std::ranges::count(chain.leader_candidates, request.producer_index) == 0 ||
      !verify_signature(chain.get_identity_key(make_producer_id(request.producer_index)),
                        hash_view_request(chain, request.view).bytes, request.signature)) {
    return make_error("view_request_invalid", "request for view {} is not signed by leader candidate {}", request.view,
                      request.producer_index);
  }
  return {};
}

Status verify_view_requests(const ChainContext& chain, View view, std::span<const ViewRequest> requests) {
  if (requests.size() != get_view_request_threshold(chain)) {
    return make_error("view_requests_invalid", "view {} has {} requests, expected {}", view, requests.size(),
                      get_view_request_threshold(chain));
  }
  for (size_t index = 0; index < requests.size(); ++index) {
    const ViewRequest& request = requests[index];
    if (request.view < view || (index > 0 && request.producer_index <= requests[index - 1].producer_index)) {
      return make_error("view_requests_invalid", "request {} is out of order or below view {}", index, view);
    }
    PROOFLEDGER_RETURN_IF_ERROR(verify_view_request(chain, request));
  }
  return {};
}

Status verify_join_request(const ChainContext& chain, const JoinRequest& request) {
  const Join& join = request.join;
  PROOFLEDGER_RETURN_IF_ERROR(
      verify_leader_signature(chain, join.view, hash_join_request(chain.chain_id, request), request.signature));
  if (join.epoch != chain.membership.epoch || join.base_rank != request.base.vote.rank ||
      join.base_tip != get_commit_tip(request.base.vote) || join.base_rank.view >= join.view) {
    return make_error("join_invalid", "join for view {} has a wrong epoch ({}) or base (view {})", join.view,
                      join.epoch, join.base_rank.view);
  }
  if (!request.endorsements.empty()) {
    PROOFLEDGER_RETURN_IF_ERROR(
        verify_endorsement_quorum(chain, hash_join(chain.chain_id, join), request.endorsements));
  }
  return verify_view_requests(chain, join.view, request.view_requests);
}

}  // namespace proofledger
