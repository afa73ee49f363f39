// Times the phases of writing and loading a snapshot. Half of the random keys belong to one wallet, and the others to
// senders with the benchmark's Zipf distribution.

#include <CLI/CLI.hpp>

#include "bench/zipf_sampler.hpp"
#include "call_times.hpp"
#include "history/snapshot_ids.hpp"
#include "history/snapshot_state.hpp"
#include "ids/id_flush.hpp"
#include "ids/id_view.hpp"
#include "net/host.hpp"
#include "support/test_chain.hpp"

namespace proofledger {
namespace {

constexpr uint32_t chunk_account_count = 16384;
constexpr uint64_t block_key_count = 200'000;
constexpr uint64_t id_memory_size = uint64_t{256} << 20;

struct Options {
  std::filesystem::path directory;
  uint32_t wallet_count = 10'000'000;
  uint64_t key_count = 10'000'000;
  bool verifies_pages = false;
};

void print_phase(std::string_view name, const std::function<void()>& run_phase) {
  const double initial_cpu_seconds = get_cpu_seconds(CLOCK_PROCESS_CPUTIME_ID);
  CallTimes times;
  times.measure_call(run_phase);
  fmt::print("{}: {:.2f} s, {:.2f} s of CPU\n", name, times.get_percentile_ms(100) / 1e3,
             get_cpu_seconds(CLOCK_PROCESS_CPUTIME_ID) - initial_cpu_seconds);
}

void add_keys(const Options& options, const std::shared_ptr<IdStore>& store, std::mt19937_64& engine) {
  const ZipfSampler sampler(options.wallet_count, 0.9);
  IdTrieView view(store);
  for (uint64_t index = 0; index < options.key_count; ++index) {
    const Height height = (index / block_key_count) + 1;
    const auto sender = static_cast<AccountId>(index % 2 * sampler.draw_rank(engine) * 7919 % options.wallet_count);
    view.set_state(height, sender, std::bit_cast<IdSlot>(std::array{engine(), engine(), engine()}), 0,
                   AttemptState::applied);
    if ((index + 1) % block_key_count == 0 || index + 1 == options.key_count) view.finalize(height);
  }
}

void write_snapshot(const Options& options) {
  FileSystem& file_system = get_native_file_system();
  std::mt19937_64 engine(std::random_device{}());
  const auto store =
      std::make_shared<IdStore>(IdTries(), std::make_shared<IdPageDirectory>(file_system, options.directory, 0));
  add_keys(options, store, engine);
  const auto executor = Executor::create(TestChain().get_context(), 0, store);
  for (uint32_t index = 0; index < options.wallet_count; ++index) {
    const Account account{.key = std::bit_cast<PublicKey>(std::array{engine(), engine(), engine(), engine()}),
                          .balance = engine() % 1'000'000,
                          .currency = {'U', 'S', 'D'},
                          .salt = engine()};
    executor->append_accounts({&account, 1});
  }

  std::optional<IdFlush> flush;
  print_phase("plan the flush", [&] { flush.emplace(store, store->pin_tries(), IdFlushLimits{id_memory_size}, 1); });
  const SnapshotInfo info{.account_count = executor->begin_snapshot(),
                          .id_entry_count = flush->get_plan().get_entry_count()};
  const auto writer =
      SnapshotWriter::create(file_system, get_snapshot_path(options.directory, 0), info, flush->list_files());
  print_phase("write ids", [&] {
    for (auto buckets = flush->write_buckets(1 << 20); !buckets.empty(); buckets = flush->write_buckets(1 << 20)) {
      for (const StoredBucket& bucket : buckets) writer->append_id_bucket(bucket);
    }
  });
  print_phase("write accounts", [&] {
    for (uint64_t count = 0; count < info.account_count; count += chunk_account_count) {
      writer->append_accounts(executor->read_snapshot_accounts(chunk_account_count));
    }
    writer->commit();
  });
  print_phase("adopt pages", [&] { flush->adopt_pages(); });
}

void load_snapshot(const Options& options) {
  FileSystem& file_system = get_native_file_system();
  const TestChain chain;
  auto reader = SnapshotReader::open(file_system, get_snapshot_path(options.directory, 0)).value();
  const auto pages = std::make_shared<IdPageDirectory>(file_system, options.directory, id_memory_size);
  std::shared_ptr<IdStore> store;
  print_phase("load ids", [&] {
    store = std::make_shared<IdStore>(
        read_snapshot_ids(reader, pages, {.verifies_pages = options.verifies_pages}).value(), pages);
  });
  const auto executor = Executor::create(chain.get_context(), 0, store);
  const auto committer = Committer::create(store);
  print_phase("load accounts and compute the root",
              [&] { load_snapshot_accounts(reader, chain.get_context().genesis, *executor, *committer).value(); });
}

}  // namespace
}  // namespace proofledger

int main(int argument_count, char** arguments) try {
  proofledger::Options options;
  CLI::App application("Benchmark of writing and loading a snapshot");
  application.add_option("--directory", options.directory, "Directory of the snapshot")->required();
  application.require_subcommand(1);
  CLI::App* write = application.add_subcommand("write")->callback([&] { proofledger::write_snapshot(options); });
  write->add_option("--wallets", options.wallet_count)->check(CLI::PositiveNumber);
  write->add_option("--keys", options.key_count);
  CLI::App* load = application.add_subcommand("load")->callback([&] { proofledger::load_snapshot(options); });
  load->add_flag("--verify-pages", options.verifies_pages, "Read every page, as after a download");
  CLI11_PARSE(application, argument_count, arguments);
  return 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
