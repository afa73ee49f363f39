// The CPU and disk time of each step that a validator or a relay takes for one proposal, with 4,000 validators.

#include <benchmark/benchmark.h>

#include <numeric>
#include <random>

#include "consensus/messages.hpp"
#include "consensus/voting_record.hpp"
#include "net/host.hpp"
#include "overlay/vote_set.hpp"
#include "support/temporary_directory.hpp"
#include "support/test_chain.hpp"

namespace proofledger {
namespace {

constexpr uint32_t validator_count = 4000;

std::vector<uint32_t> list_indexes(uint32_t count) {
  std::vector<uint32_t> indexes(count);
  std::iota(indexes.begin(), indexes.end(), 0);
  return indexes;
}

struct Fixture {
  Fixture() {
    std::vector<uint32_t> signers = list_indexes(validator_count);
    std::ranges::shuffle(signers, std::mt19937(std::random_device()()));
    for (size_t index = 2 * validator_count / 3 + 1; index < validator_count; ++index) {
      absent_keys.push_back(&context.voting_keys[signers[index]]);
    }
    signers.resize(validator_count - absent_keys.size());
    std::ranges::sort(signers);
    proposal.justify = chain.make_quorum_certificate({.rank = {1, 1}}, signers);
    ChainExtension extension =
        chain.make_extension(context.genesis_header, make_test_headers(context.genesis_header, 2));
    extension.custody.attestations.resize(context.membership.custody_policy.signer_count_min);
    proposal.extension = std::move(extension);
  }

  TestChain chain{{.producer_count = 16, .validator_count = validator_count}};
  const ChainContext& context = chain.get_context();
  std::vector<const BlsKeySum*> absent_keys;
  Proposal proposal{.rank = {1, 2}};
};

const Fixture& get_fixture() {
  static const Fixture fixture;
  return fixture;
}

template <typename Step>
void measure_step(benchmark::State& state, const Step& step) {
  for ([[maybe_unused]] auto iteration : state) {
    if (!step()) state.SkipWithError("the step failed");
  }
}

void decode_and_authenticate_proposal(benchmark::State& state) {
  const Fixture& fixture = get_fixture();
  const Bytes bytes =
      encode(sign_proposal(fixture.context, fixture.chain.get_signing_key(make_producer_id(0)), fixture.proposal));
  state.counters["bytes"] = static_cast<double>(bytes.size());
  measure_step(state, [&] {
    const auto received = decode<SignedProposal>(bytes).value();
    return verify_leader_signature(fixture.context, 1, hash_proposal(fixture.context, received.proposal),
                                   received.signature);
  });
}

void verify_justify(benchmark::State& state) {
  const Fixture& fixture = get_fixture();
  measure_step(state, [&] { return verify_quorum_certificate(fixture.context, fixture.proposal.justify); });
}

void sum_absent_keys_in_bulk(benchmark::State& state) {
  const Fixture& fixture = get_fixture();
  for ([[maybe_unused]] auto iteration : state) benchmark::DoNotOptimize(BlsKeySum::sum_keys(fixture.absent_keys));
}

void sum_absent_keys_one_by_one(benchmark::State& state) {
  const Fixture& fixture = get_fixture();
  for ([[maybe_unused]] auto iteration : state) {
    BlsKeySum sum;
    for (const BlsKeySum* key : fixture.absent_keys) sum.subtract(*key);
    benchmark::DoNotOptimize(sum);
  }
}

void verify_proof_and_custody(benchmark::State& state) {
  const Fixture& fixture = get_fixture();
  FakeCpuBurner cpu_burner;
  const auto verifier = create_proof_verifier(fixture.context, cpu_burner);
  const ChainExtension extension = fixture.proposal.extension.value_or(ChainExtension{});
  measure_step(state,
               [&] { return verify_extension(fixture.context, *verifier, fixture.context.genesis_header, extension); });
}

void sign_vote(benchmark::State& state) {
  const BlsSigningKey key = get_fixture().chain.get_voting_key(0);
  const Hash digest = make_test_hash(1);
  for ([[maybe_unused]] auto iteration : state) benchmark::DoNotOptimize(key.sign(digest.bytes));
}

void write_voting_record(benchmark::State& state) {
  const Fixture& fixture = get_fixture();
  const TemporaryDirectory directory;
  const auto file =
      VotingRecordFile::open(get_native_file_system(), directory.get_path(), fixture.context, PublicKey{}).value();
  for ([[maybe_unused]] auto iteration : state) file->write_record({.lock = fixture.proposal.justify});
}

/// The argument is the number of batches in which a relay verifies the votes of its group.
void aggregate_group_votes(benchmark::State& state) {
  const Fixture& fixture = get_fixture();
  const Topology topology(fixture.context);
  const Hash digest = make_test_hash(1);
  std::vector<std::vector<ReceivedPart>> batches(state.range(0));
  uint8_t offset = 0;
  for (const uint32_t index : topology.get_members(0)) {
    const VotePart part{.members = topology.get_member_bit(index),
                        .signature = fixture.chain.get_voting_key(index).sign_uncompressed(digest.bytes)};
    batches[offset % batches.size()].push_back({make_validator_id(index), part, make_test_hash(offset).bytes[0]});
    ++offset;
  }
  measure_step(state, [&] {
    VoteSet votes(fixture.context, topology, digest, false);
    return std::ranges::all_of(batches,
                               [&](const auto& batch) { return votes.add_parts(batch).invalid_senders.empty(); });
  });
}

BENCHMARK(decode_and_authenticate_proposal);
BENCHMARK(verify_justify);
BENCHMARK(sum_absent_keys_in_bulk);
BENCHMARK(sum_absent_keys_one_by_one);
BENCHMARK(verify_proof_and_custody);
BENCHMARK(sign_vote);
BENCHMARK(write_voting_record);
BENCHMARK(aggregate_group_votes)->Arg(1)->Arg(4);

}  // namespace
}  // namespace proofledger
