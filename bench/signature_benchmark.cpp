// CPU time of one Ed25519 operation, alone and in lists of several sizes. The second argument is 1 if every other
// signature has the same key. PROOFLEDGER_INSTRUCTION_SET_MAX selects the code for lists.

#include <benchmark/benchmark.h>
#include <sodium.h>

#include "crypto/ed25519_bulk.hpp"
#include "crypto/ed25519_member.hpp"

namespace proofledger {
namespace {

constexpr HashDomain domain("signature benchmark");

struct Inputs {
  explicit Inputs(benchmark::State& state) {
    for (int64_t index = 0; index < state.range(0); ++index) {
      digests.push_back(hash_values(domain, static_cast<uint64_t>(index)));
      seeds.push_back(
          {hash_values(domain, state.range(1) == 1 && index % 2 == 0 ? digests.front() : digests.back()).bytes});
      const SigningKey key(seeds.back());
      signed_digests.push_back({key.get_public_key(), digests.back(), key.sign(digests.back().bytes)});
    }
    state.counters["seconds_each"] = {static_cast<double>(state.range(0)),
                                      benchmark::Counter::kIsIterationInvariantRate | benchmark::Counter::kInvert};
  }

  std::vector<KeySeed> seeds;
  std::vector<Hash> digests;
  std::vector<SignedDigest> signed_digests;
};

void verify_with_libsodium(benchmark::State& state) {
  const Inputs inputs(state);
  while (state.KeepRunning()) {
    for (const auto& [key, digest, signature] : inputs.signed_digests) {
      if (crypto_sign_ed25519_verify_detached(signature.bytes.data(), digest.bytes.data(), sizeof(digest),
                                              key.bytes.data()) != 0)
        state.SkipWithError("a signature is invalid");
    }
  }
}

template <auto verify>
void verify_singly(benchmark::State& state) {
  const Inputs inputs(state);
  while (state.KeepRunning()) {
    for (const auto& [public_key, digest, signature] : inputs.signed_digests)
      if (!verify(public_key, digest.bytes, signature)) state.SkipWithError("a signature is invalid");
  }
}

void verify_list(benchmark::State& state) {
  const Inputs inputs(state);
  while (state.KeepRunning()) {
    if (!find_invalid_digest_signatures(inputs.signed_digests).empty()) state.SkipWithError("a signature is invalid");
  }
}

void derive_and_sign_singly(benchmark::State& state) {
  const Inputs inputs(state);
  while (state.KeepRunning()) {
    for (size_t index = 0; index < inputs.seeds.size(); ++index)
      benchmark::DoNotOptimize(SigningKey(inputs.seeds[index]).sign(inputs.digests[index].bytes));
  }
}

void derive_and_sign_list(benchmark::State& state) {
  const Inputs inputs(state);
  while (state.KeepRunning()) benchmark::DoNotOptimize(SigningKeyList(inputs.seeds).sign_digests(inputs.digests));
}

BENCHMARK(verify_with_libsodium)->Args({64, 0});
BENCHMARK(verify_singly<verify_signature>)->Args({64, 0});
BENCHMARK(verify_singly<verify_member_signature>)->Args({16, 0});
BENCHMARK(verify_list)->ArgsProduct({{1, 8, 64, 512}, {0}})->ArgsProduct({{64, 512, 1024}, {1}});
BENCHMARK(derive_and_sign_singly)->Args({64, 0});
BENCHMARK(derive_and_sign_list)->ArgsProduct({{1, 8, 64, 512}, {0}})->ArgsProduct({{64, 512}, {1}});

}  // namespace
}  // namespace proofledger
