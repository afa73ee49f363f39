#pragma once

// A deterministic chain whose secret keys are all known, and builders of valid evidence for it.

#include <atomic>
#include <optional>

#include "chain/handover.hpp"
#include "proof/stand_in.hpp"

namespace proofledger {

struct TestChainOptions {
  /// Producers that are not archives. Holder i is in failure domain i mod 4.
  uint32_t producer_count = 4;
  /// Archives have the last producer indexes.
  uint32_t archive_count = 0;
  /// Prover i has the home producer i mod producer_count.
  uint32_t prover_count = 4;
  uint32_t validator_count = 4;
  /// By validator index. If empty, every validator has stake 1.
  std::vector<uint64_t> stakes;
  /// Indexes of the validators that have an address.
  std::vector<uint32_t> relay_indexes;
  /// Aggregator i is in failure domain i mod 4.
  uint32_t aggregator_count = 0;
  /// The threshold is a majority.
  uint32_t governance_key_count = 0;
  ProofProfile proof_profile = find_proof_profile("dev").value();
  std::vector<Currency> currencies{{.code = {'U', 'S', 'D'}, .decimal_count = 2}};
  uint32_t account_count = 0;
  Hash state_root;
  /// Changes the chain id, but no key.
  uint64_t salt = 0;
  uint64_t timestamp_ms = 0;
  ReleaseNumber release = initial_release;
};

/// Returns a hash that differs for each `value`.
Hash make_test_hash(uint64_t value);
/// Returns the seed of `node` in every test chain.
KeySeed make_test_key_seed(NodeId node);

SigningKey make_test_governance_key(uint32_t key_index);

// The members that have the seeds of make_test_key_seed(), for a MembershipDelta.
ValidatorMember make_test_validator(uint32_t index, uint64_t stake = 1, bool is_relay = false);
ProducerMember make_test_producer(uint32_t index, bool is_archive = false);
ProverMember make_test_prover(uint32_t index, uint32_t home_producer);
AggregatorMember make_test_aggregator(uint32_t index);

/// Returns a genesis that a test may modify, such as its addresses, before it constructs a TestChain.
Genesis make_test_genesis(const TestChainOptions& options = {});

/// Returns `count` headers that extend `parent`, with arbitrary roots. Different values of `branch` give forks.
std::vector<BlockHeader> make_test_headers(const BlockHeader& parent, size_t count, uint64_t branch = 0);

class TestChain {
 public:
  explicit TestChain(const TestChainOptions& options = {});
  /// `genesis` must have the keys of make_test_genesis(). A template, so that a braced list selects the options.
  explicit TestChain(std::same_as<Genesis> auto genesis) : context_(create_context(std::move(genesis))) {}

  const ChainContext& get_context() const { return *context_; }
  const std::shared_ptr<const ChainContext>& get_shared_context() const { return context_; }
  KeySeed get_key_seed(NodeId node) const { return make_test_key_seed(node); }
  SigningKey get_signing_key(NodeId node) const { return SigningKey(get_key_seed(node)); }
  BlsSigningKey get_voting_key(uint32_t validator_index) const;

  /// Member indexes in ascending order. Without a value, all members of the role sign.
  using Signers = std::optional<std::vector<uint32_t>>;

  AggregateSignature make_aggregate_signature(const Hash& digest, const Signers& signers = {}) const;
  QuorumCertificate make_quorum_certificate(const Vote& vote, const Signers& signers = {}) const;
  /// Finalizes the last of `headers` in view 1, with a round that grows with its height.
  FinalityProof make_finality_proof(std::vector<BlockHeader> headers) const;
  CustodyCertificate make_custody_certificate(const BlockKey& block, const Signers& signers = {}) const;
  /// Returns prover 0's proof of the blocks after `parent` up to `last`.
  Proof make_proof(const BlockHeader& parent, const BlockHeader& last) const;
  /// Returns `headers`, which must extend `parent`, with one proof and a custody certificate of all holders.
  ChainExtension make_extension(const BlockHeader& parent, std::vector<BlockHeader> headers) const;

  /// Signs `delta` with `signers` of make_test_governance_key(); without a value, with the first keys of the threshold.
  MembershipChange make_membership_change(MembershipDelta delta, const Signers& signers = {},
                                          uint64_t generation = 0) const;
  /// Returns the hand-over of a child of `parent` that applies `delta`, which must be valid.
  Handover make_handover(const BlockHeader& parent, MembershipDelta delta) const;
  /// Returns the chain of the next epoch. `handover` must be valid.
  TestChain make_next_chain(const Handover& handover) const;

 private:
  static std::shared_ptr<const ChainContext> create_context(Genesis genesis);
  std::vector<uint32_t> resolve_signers(const Signers& signers, NodeRole role) const;

  std::shared_ptr<const ChainContext> context_;
};

/// Advances a counter instead of computing.
class FakeCpuBurner final : public CpuBurner {
 public:
  Duration get_thread_cpu_time() const override { return cpu_time_; }
  void burn_until(Duration cpu_time) override { cpu_time_ = std::max(cpu_time_.load(), cpu_time); }

 private:
  std::atomic<Duration> cpu_time_{};
};

/// Returns the error's code, or "ok".
template <typename Value>
std::string get_error_code(const Result<Value>& result) {
  return result ? "ok" : result.error().code.get_name();
}

}  // namespace proofledger
