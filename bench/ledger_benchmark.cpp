// Measures the executor and the committer with the reference traffic. The arguments of each benchmark are the number of
// accounts and of transfers in a block, and the Identity of the transfers.

#include <benchmark/benchmark.h>
#include <unistd.h>

#include <cmath>
#include <fstream>
#include <numeric>
#include <random>

#include "base/assert.hpp"
#include "call_times.hpp"
#include "ids/id_store.hpp"
#include "support/test_ledger.hpp"

namespace proofledger {
namespace {

constexpr uint32_t segment_transfer_count = 32;
constexpr uint32_t producer_count = 16;
constexpr Height unfinalized_block_count = 12;
constexpr Amount opening_balance = 100'000'000;

enum class Identity : uint8_t { format_1_nonce, format_2_nonce, consecutive_id, random_id };

PublicKey make_placeholder_key(AccountId account_id) {
  PublicKey key;
  std::memcpy(key.bytes.data(), &account_id, sizeof(account_id));
  return key;
}

/// Unsigned transfers. Half come from one wallet, whose nonces are shuffled over about one block. Other
/// senders and all recipients follow Zipf 0.9, with ranks scattered over the ids.
class ReferenceTraffic {
 public:
  ReferenceTraffic(uint32_t account_count, uint32_t block_size, Identity identity)
      : block_size_(block_size), identity_(identity), next_nonces_(account_count), hot_nonces_(block_size / 4) {
    std::iota(hot_nonces_.begin(), hot_nonces_.end(), 0);
    next_nonces_[hot_sender] = static_cast<uint32_t>(hot_nonces_.size());
  }

  BlockPtr create_block(const BlockKey& parent) {
    std::vector<Transaction> transactions(block_size_);
    for (Transaction& transaction : transactions) {
      const AccountId sender = random_() % 2 == 0 ? hot_sender : draw_account();
      Nonce nonce = next_nonces_[sender]++;
      if (sender == hot_sender) std::swap(nonce, hot_nonces_[random_() % hot_nonces_.size()]);
      transaction = {.sender = sender,
                     .nonce = nonce,
                     .expiry_height = UINT64_MAX,
                     .operation = Transfer{.recipient = draw_account(), .amount = 1 + random_() % 10},
                     .public_key = make_placeholder_key(sender)};
      if (identity_ != Identity::format_1_nonce) convert_to_format_2(transaction);
    }
    return make_test_block(parent, std::move(transactions));
  }

  /// Inverts the continuous approximation of the distribution.
  AccountId draw_account() {
    const double span = std::pow(static_cast<double>(next_nonces_.size()), 0.1) - 1;
    const auto rank = static_cast<uint64_t>(std::pow(1 + span * std::generate_canonical<double, 53>(random_), 10));
    return static_cast<AccountId>(rank * 2654435761U % next_nonces_.size());
  }

 private:
  void convert_to_format_2(Transaction& transaction) {
    transaction.format = TransactionFormat::version_2;
    std::get<Transfer>(transaction.operation).currency = test_currency;
    if (identity_ == Identity::format_2_nonce) return;
    const uint64_t stem = identity_ == Identity::random_id ? random_() | 1 : 1;
    PaymentId id;
    std::memcpy(&id.bytes[4], &stem, sizeof(stem));
    transaction.payment = {
        replace_payment_number(id, static_cast<uint32_t>(std::exchange(transaction.nonce, no_nonce)))};
  }

  static constexpr AccountId hot_sender = 0;
  uint32_t block_size_;
  Identity identity_;
  std::mt19937_64 random_{std::random_device()()};
  std::vector<uint32_t> next_nonces_;
  std::vector<Nonce> hot_nonces_;
};

/// Adds the CPU time that all threads spend in `function`, in units of `unit_seconds`, to the counter `name`, averaged
/// over iterations.
template <typename Function>
void measure_phase(benchmark::State& state, const char* name, double unit_seconds, const Function& function) {
  const double start_seconds = get_cpu_seconds(CLOCK_PROCESS_CPUTIME_ID);
  function();
  const double cpu_seconds = get_cpu_seconds(CLOCK_PROCESS_CPUTIME_ID) - start_seconds;
  benchmark::Counter& counter = state.counters[name];
  counter = {counter + cpu_seconds / unit_seconds, benchmark::Counter::kAvgIterations};
}

double read_resident_gib() {
  double page_count = 0;
  double resident_page_count = 0;
  std::ifstream("/proc/self/statm") >> page_count >> resident_page_count;
  return resident_page_count * static_cast<double>(sysconf(_SC_PAGESIZE)) / (1 << 30);
}

struct LoadedLedger {
  explicit LoadedLedger(benchmark::State& state)
      : block_size(static_cast<uint32_t>(state.range(1))),
        traffic(static_cast<uint32_t>(state.range(0)), block_size, static_cast<Identity>(state.range(2))) {
    const auto account_count = static_cast<uint32_t>(state.range(0));
    const AccountMode mode = state.range(2) == 0 ? AccountMode::legacy : AccountMode::ids;
    const double initial_gib = read_resident_gib();
    std::vector<Account> accounts;
    for (AccountId account_id = 0; account_id < account_count; ++account_id) {
      accounts.push_back({.key = make_placeholder_key(account_id),
                          .balance = opening_balance,
                          .currency = test_currency,
                          .mode = mode});
      if (accounts.size() < 4096 && account_id + 1 < account_count) continue;
      executor->append_accounts(accounts);
      committer->append_accounts(accounts);
      accounts.clear();
    }
    committer->set_registry(executor->get_finalized_registry());
    BlockHeader header = chain.get_context().genesis_header;
    const double root_unit_seconds = 1 / static_cast<double>(state.max_iterations);
    measure_phase(state, "initial_root_s", root_unit_seconds,
                  [&] { header.state_root = committer->compute_initial_root(); });
    committer->start_at(header);
    tip = {0, header.ordering_id};
    state.counters["state_gib"] = read_resident_gib() - initial_gib;
  }

  BlockPtr create_block() {
    BlockPtr block = traffic.create_block(tip);
    tip = block->get_key();
    return block;
  }

  SegmentWitness build_lease_witness(Height height) const {
    return committer->build_witness({height, block_size / 2, block_size / 2 + block_size / producer_count});
  }

  TestChain chain;
  uint32_t block_size;
  ReferenceTraffic traffic;
  std::shared_ptr<IdStore> id_store = std::make_shared<IdStore>();
  std::unique_ptr<Executor> executor = Executor::create(chain.get_context(), 0, id_store);
  std::unique_ptr<Committer> committer = Committer::create(id_store);
  BlockKey tip;
};

/// One iteration is a producer's work for one block. Counters that end in _ns are per transfer.
void measure_pipeline(benchmark::State& state) {
  LoadedLedger ledger(state);
  const double ns_per_transfer = 1e-9 * ledger.block_size;
  std::vector<Hash> state_roots(1);
  const auto commit_block = [&] {
    state_roots.push_back(ledger.committer->commit_block(ledger.tip.height)->header.state_root);
  };
  while (ledger.tip.height < unfinalized_block_count) {
    ledger.committer->append_block(ledger.executor->execute_block(ledger.create_block()));
    commit_block();
  }
  while (state.KeepRunning()) {
    const BlockPtr block = ledger.create_block();
    const Height height = ledger.tip.height;
    const Height finalized_height = height - unfinalized_block_count;
    measure_phase(state, "execute_ns", ns_per_transfer,
                  [&] { ledger.committer->append_block(ledger.executor->execute_block(block)); });
    measure_phase(state, "commit_ns", ns_per_transfer, [&] {
      benchmark::DoNotOptimize(ledger.build_lease_witness(height));
      commit_block();
    });
    const CommittedBlockPtr finalized = ledger.committer->commit_block(finalized_height);
    PROOFLEDGER_ASSERT(finalized->header.outcome_count == ledger.block_size, "the traffic has skipped transfers");
    measure_phase(state, "executor_finalize_ns", ns_per_transfer, [&] { ledger.executor->finalize(finalized_height); });
    measure_phase(state, "committer_finalize_ns", ns_per_transfer,
                  [&] { ledger.committer->finalize(finalized_height); });

    const AccountId account_id = ledger.traffic.draw_account();
    AccountProof proof;
    measure_phase(state, "account_proof_us", 1e-6,
                  [&] { proof = ledger.committer->prove_finalized_account(account_id, /*first_nonce=*/0); });
    PROOFLEDGER_ASSERT(verify_account_proof(proof, state_roots[finalized_height]), "account {} has no valid proof",
                       account_id);
  }
  const SegmentWitness witness = ledger.build_lease_witness(ledger.tip.height);
  state.counters["witness_bytes"] =
      static_cast<double>(encode(witness).size()) / static_cast<double>(witness.transactions.size());
  measure_phase(state, "past_witness_ms", 1e-3 / static_cast<double>(state.max_iterations),
                [&] { ledger.committer->build_witness({ledger.tip.height - 3, 0, segment_transfer_count}); });
}

/// Executes a tail of 5 million transfers and rolls it back.
void measure_tail_rollback(benchmark::State& state) {
  LoadedLedger ledger(state);
  std::vector<BlockPtr> blocks(5'000'000 / ledger.block_size);
  for (BlockPtr& block : blocks) block = ledger.create_block();
  const double initial_gib = read_resident_gib();
  const double unit_seconds = 1e-9 * ledger.block_size * static_cast<double>(blocks.size());
  while (state.KeepRunning()) {
    measure_phase(state, "execute_ns", unit_seconds, [&] {
      for (const BlockPtr& block : blocks) ledger.executor->execute_block(block);
    });
    state.counters["tail_overhead_gib"] = read_resident_gib() - initial_gib;
    measure_phase(state, "roll_back_ns", unit_seconds, [&] { ledger.executor->roll_back(0); });
  }
}

void measure_segment_replay(benchmark::State& state) {
  const std::vector<Account> accounts = make_test_accounts(static_cast<uint32_t>(state.range(0)));
  const TestChain chain(make_test_chain_options(accounts));
  TestLedger ledger(chain.get_context(), accounts);
  std::vector<Transaction> transactions;
  transactions.reserve(segment_transfer_count);
  for (uint32_t index = 0; index < segment_transfer_count; ++index) {
    transactions.push_back(
        make_test_transfer(chain.get_context().chain_id, {.recipient = index * 100, .nonce = index}));
  }
  ledger.append_block(transactions);
  const SegmentWitness witness = ledger.committer->build_witness({1, 0, segment_transfer_count});
  while (state.KeepRunning()) benchmark::DoNotOptimize(replay_segment(chain.get_context(), witness).value());
}

/// The cost that open_account and rotate_key add to execution.
void measure_public_key_check(benchmark::State& state) {
  const PublicKey key = make_test_wallet_key(0).get_public_key();
  while (state.KeepRunning()) benchmark::DoNotOptimize(is_valid_public_key(key));
}

BENCHMARK(measure_pipeline)
    ->ArgsProduct({{1'000'000, 40'000'000}, {7500, 50'000}, {0}})
    ->ArgsProduct({{1'000'000}, {7500}, {1, 2, 3}})
    ->Iterations(60)
    ->Unit(benchmark::kMillisecond);
BENCHMARK(measure_tail_rollback)
    ->ArgsProduct({{1'000'000, 40'000'000}, {7500}, {0}})
    ->Iterations(1)
    ->Unit(benchmark::kMillisecond);
BENCHMARK(measure_segment_replay)->Arg(4096)->Unit(benchmark::kMicrosecond);
BENCHMARK(measure_public_key_check)->Unit(benchmark::kMicrosecond);

}  // namespace
}  // namespace proofledger
