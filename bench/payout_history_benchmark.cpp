// Times the comparison of a payout file with a fingerprint cache of 100 million synthetic transfers, which takes 1.2 GB
// of temporary files. The argument is the file's row count.

#include <benchmark/benchmark.h>

#include <random>

#include "payout/row_table.hpp"
#include "support/temporary_directory.hpp"

namespace proofledger {
namespace {

constexpr Nonce earlier_row_count = 100'000'000;

Transfer draw_transfer(std::mt19937_64& random) {
  return {static_cast<AccountId>(random() % 40'000'000), 1 + random() % 1'000'000,
          std::bit_cast<ClientReference>(std::array{random(), random()})};
}

struct SyntheticHistory {
  SyntheticHistory() {
    for (Nonce nonce = 0; nonce < earlier_row_count; ++nonce) cache.add_paid_nonce(nonce, draw_transfer(random));
    cache.add_paid_nonce(earlier_row_count, last_transfer);
    cache.flush_buffer();
  }

  std::mt19937_64 random{std::random_device()()};
  Transfer last_transfer = draw_transfer(random);
  TemporaryDirectory directory;
  FingerprintCache cache{directory.get_path(), Hash{}, 0, [](const CacheAnchor&) { return true; }};
};

void search_history(benchmark::State& state) {
  static SyntheticHistory history;
  std::vector<Transfer> rows(state.range(0));
  std::ranges::generate(rows, [] { return draw_transfer(history.random); });
  rows.back() = history.last_transfer;
  while (state.KeepRunning()) {
    const RowTable table(rows, MatchRule::similar);
    NonceSet candidate_nonces;
    const Status status = history.cache.scan_segments(
        [&](const Fingerprint& fingerprint) { return table.may_match_any_row(fingerprint); },
        [&](const ScannedSegment& segment) {
          for (const auto& [nonce, fingerprint] : segment.candidates) candidate_nonces += nonce;
          return Status();
        });
    if (!status || !contains(candidate_nonces, earlier_row_count))
      state.SkipWithError("the repeated row was not found");
    state.counters["candidate_count"] = static_cast<double>(candidate_nonces.size());
  }
}
BENCHMARK(search_history)
    ->Arg(15'000)
    ->Arg(1 << 19)
    ->Iterations(1)
    ->Repetitions(3)
    ->MeasureProcessCPUTime()
    ->UseRealTime()
    ->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace proofledger
