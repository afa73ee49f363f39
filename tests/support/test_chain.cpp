#include "support/test_chain.hpp"

#include <algorithm>
#include <numeric>

#include "base/assert.hpp"

namespace proofledger {
namespace {

constexpr HashDomain test_domain("proofledger test");

PublicKey make_public_key(NodeId node) {
  return SigningKey(make_test_key_seed(node)).get_public_key();
}

/// A distinct loopback address for each node.
std::string make_address(NodeId node) {
  return fmt::format("127.0.0.{}:{}", static_cast<int>(node.role) + 1, 10000 + node.index);
}

Membership make_membership(const TestChainOptions& options) {
  Membership membership{.release = options.release};
  for (uint32_t index = 0; index < options.validator_count; ++index) {
    membership.validators.push_back(make_test_validator(index, options.stakes.empty() ? 1 : options.stakes.at(index),
                                                        std::ranges::count(options.relay_indexes, index) != 0));
  }
  for (uint32_t index = 0; index < options.producer_count + options.archive_count; ++index) {
    membership.producers.push_back(make_test_producer(index, index >= options.producer_count));
  }
  for (uint32_t index = 0; index < options.prover_count; ++index) {
    membership.provers.push_back(make_test_prover(index, index % options.producer_count));
  }
  for (uint32_t index = 0; index < options.aggregator_count; ++index)
    membership.aggregators.push_back(make_test_aggregator(index));
  membership.custody_policy = make_default_custody_policy(membership.producers);
  for (uint32_t index = 0; index < options.governance_key_count; ++index) {
    membership.governance_keys.push_back(make_test_governance_key(index).get_public_key());
    membership.governance_threshold = options.governance_key_count / 2 + 1;
  }
  return membership;
}

}  // namespace

SigningKey make_test_governance_key(uint32_t key_index) {
  return SigningKey({hash_values(test_domain, std::string("governance"), key_index).bytes});
}

ValidatorMember make_test_validator(uint32_t index, uint64_t stake, bool is_relay) {
  const NodeId node = make_validator_id(index);
  const BlsSigningKey voting_key(make_test_key_seed(node));
  return {.identity_key = make_public_key(node),
          .voting_key = voting_key.get_public_key(),
          .proof_of_possession = voting_key.prove_possession(),
          .stake = stake,
          .address = is_relay ? make_address(node) : ""};
}

ProducerMember make_test_producer(uint32_t index, bool is_archive) {
  const NodeId node = make_producer_id(index);
  return {.identity_key = make_public_key(node),
          .is_archive = is_archive,
          .failure_domain = index % 4,
          .address = make_address(node)};
}

ProverMember make_test_prover(uint32_t index, uint32_t home_producer) {
  const NodeId node = make_prover_id(index);
  return {.proving_key = make_public_key(node), .home_producer = home_producer, .address = make_address(node)};
}

AggregatorMember make_test_aggregator(uint32_t index) {
  const NodeId node = make_aggregator_id(index);
  return {.identity_key = make_public_key(node), .failure_domain = index % 4, .address = make_address(node)};
}

Hash make_test_hash(uint64_t value) {
  return hash_values(test_domain, value);
}

KeySeed make_test_key_seed(NodeId node) {
  return {hash_values(test_domain, node).bytes};
}

Genesis make_test_genesis(const TestChainOptions& options) {
  return {.salt = make_test_hash(options.salt),
          .timestamp_ms = options.timestamp_ms,
          .proof_profile = options.proof_profile,
          .membership = make_membership(options),
          .currencies = options.currencies,
          .account_count = options.account_count,
          .state_root = options.state_root};
}

std::vector<BlockHeader> make_test_headers(const BlockHeader& parent, size_t count, uint64_t branch) {
  std::vector<BlockHeader> headers;
  BlockHeader header = parent;
  while (headers.size() < count) {
    header = {.epoch = header.epoch,
              .height = header.height + 1,
              .timestamp_ms = header.timestamp_ms + 1,
              .parent_hash = hash_header(header),
              .ordering_id = hash_values(test_domain, header.ordering_id, branch),
              .state_root = hash_values(test_domain, branch, header.state_root),
              .next_membership_hash = header.next_membership_hash};
    headers.push_back(header);
  }
  return headers;
}

TestChain::TestChain(const TestChainOptions& options) : TestChain(make_test_genesis(options)) {}

std::shared_ptr<const ChainContext> TestChain::create_context(Genesis genesis) {
  auto context = create_chain_context(std::move(genesis));
  PROOFLEDGER_ASSERT(context, "{}", context.error().message);
  return std::move(*context);
}

BlsSigningKey TestChain::get_voting_key(uint32_t validator_index) const {
  return BlsSigningKey(get_key_seed(make_validator_id(validator_index)));
}

AggregateSignature TestChain::make_aggregate_signature(const Hash& digest, const Signers& signers) const {
  SignerSet signer_set = SignerSet::create_empty(context_->membership.validators.size());
  BlsSignatureSum sum;
  for (const uint32_t index : resolve_signers(signers, NodeRole::validator)) {
    signer_set.insert(index);
    sum.add(BlsSignatureSum::decompress(get_voting_key(index).sign(digest.bytes)).value());
  }
  return {std::move(signer_set), sum.compress()};
}

QuorumCertificate TestChain::make_quorum_certificate(const Vote& vote, const Signers& signers) const {
  return {vote, make_aggregate_signature(hash_vote(context_->chain_id, vote), signers)};
}

FinalityProof TestChain::make_finality_proof(std::vector<BlockHeader> headers) const {
  const BlockReference tip = make_reference(headers.back());
  const Vote vote{.epoch = context_->membership.epoch,
                  .rank = {.view = 1, .round = tip.height + 2},
                  .tip = tip,
                  .justify_rank = {.view = 1, .round = tip.height + 1},
                  .justify_tip = tip};
  return {std::move(headers), make_quorum_certificate(vote)};
}

CustodyCertificate TestChain::make_custody_certificate(const BlockKey& block, const Signers& signers) const {
  CustodyCertificate certificate{.block = block};
  const Hash claim = hash_custody_claim(*context_, block, certificate.generation);
  for (const uint32_t index : resolve_signers(signers, NodeRole::producer)) {
    certificate.attestations.push_back({index, get_signing_key(make_producer_id(index)).sign(claim.bytes)});
  }
  return certificate;
}

Proof TestChain::make_proof(const BlockHeader& parent, const BlockHeader& last) const {
  const Statement statement{make_proof_context(*context_), make_boundary_checkpoint(parent),
                            make_boundary_checkpoint(last)};
  return sign_stand_in_proof(*context_, statement, 0, get_signing_key(make_prover_id(0)));
}

ChainExtension TestChain::make_extension(const BlockHeader& parent, std::vector<BlockHeader> headers) const {
  const BlockHeader last = headers.back();
  return {.headers = std::move(headers),
          .proofs = {make_proof(parent, last)},
          .custody = make_custody_certificate({last.height, last.ordering_id})};
}

MembershipChange TestChain::make_membership_change(MembershipDelta delta, const Signers& signers,
                                                   uint64_t generation) const {
  std::vector<uint32_t> first_indexes(context_->membership.governance_threshold);
  std::iota(first_indexes.begin(), first_indexes.end(), 0);
  const Hash claim = hash_governance_claim(context_->chain_id, delta, generation);
  MembershipChange change{.delta = std::move(delta)};
  for (const uint32_t index : signers.value_or(first_indexes)) {
    change.signatures.push_back({index, make_test_governance_key(index).sign(claim.bytes)});
  }
  return change;
}

Handover TestChain::make_handover(const BlockHeader& parent, MembershipDelta delta) const {
  BlockHeader header = make_test_headers(parent, 1).front();
  header.epoch = context_->membership.epoch;
  header.next_membership_hash = hash_membership(apply_membership_delta(context_->membership, delta).value());
  return {std::move(delta), make_finality_proof({header})};
}

TestChain TestChain::make_next_chain(const Handover& handover) const {
  TestChain next = *this;
  next.context_ = verify_handover(*context_, handover).value();
  return next;
}

std::vector<uint32_t> TestChain::resolve_signers(const Signers& signers, NodeRole role) const {
  if (signers) return *signers;
  std::vector<uint32_t> indexes(context_->get_member_count(role));
  std::iota(indexes.begin(), indexes.end(), 0);
  std::erase_if(indexes, [&](uint32_t index) { return !context_->is_member({role, index}); });
  return indexes;
}

}  // namespace proofledger
