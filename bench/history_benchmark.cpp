// Stores blocks of the reference traffic as a producer does: block log, headers and index. Reports what the index
// costs, then times checked receipt look-ups and statements while blocks keep arriving at 20 a second.

#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <thread>

#include "base/assert.hpp"
#include "call_times.hpp"
#include "history_traffic.hpp"
#include "net/host.hpp"
#include "queries/final_blocks.hpp"
#include "queries/history_queries.hpp"
#include "support/test_chain.hpp"

namespace proofledger {
namespace {

constexpr size_t lookup_count = 10'000;
constexpr size_t statement_count = 200;
constexpr Height blocks_per_certificate = 2;

struct Options {
  std::filesystem::path directory;
  uint64_t transfer_count = 100'000'000;
  uint32_t block_size = 7500;
  bool is_index_only = false;
  uint64_t seed = std::random_device()();
};

double get_background_cpu_seconds() {
  return get_cpu_seconds(CLOCK_PROCESS_CPUTIME_ID) - get_cpu_seconds(CLOCK_THREAD_CPUTIME_ID);
}

void wait_for_background_work() {
  for (double previous = -1; get_background_cpu_seconds() - previous > 0.01;) {
    previous = get_background_cpu_seconds();
    std::this_thread::sleep_for(2s);
  }
}

double measure_directory_size(const std::filesystem::path& directory) {
  double size = 0;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(directory)) {
    if (entry.is_regular_file()) size += static_cast<double>(entry.file_size());
  }
  return size;
}

void evict_from_page_cache(const std::filesystem::path& directory) {
  for (const auto& entry : std::filesystem::recursive_directory_iterator(directory)) {
    const int descriptor = open(entry.path().c_str(), O_RDONLY | O_CLOEXEC);
    if (descriptor < 0) continue;
    posix_fadvise(descriptor, 0, 0, POSIX_FADV_DONTNEED);
    close(descriptor);
  }
}

class HistoryBenchmark {
 public:
  explicit HistoryBenchmark(Options options) : options_(std::move(options)) {}

  void store_history() {
    const size_t samples_per_block = std::min<size_t>((lookup_count / block_count_) + 1, options_.block_size);
    CallTimes additions;
    for (Height height = 1; height <= block_count_; ++height) {
      const CommittedBlock block = store_block(additions);
      std::ranges::sample(block.executed->block->transactions, std::back_inserter(samples_),
                          static_cast<ptrdiff_t>(samples_per_block), engine_);
    }
    std::ranges::shuffle(samples_, engine_);
    index_->flush();
    wait_for_background_work();

    const auto count = static_cast<double>(block_count_ * options_.block_size);
    rusage usage{};
    getrusage(RUSAGE_SELF, &usage);
    fmt::print("seed {}: {:.0f} transfers in {} blocks\n", options_.seed, count, block_count_);
    additions.print_percentiles("add_block");
    fmt::print("index CPU ns per transfer: {:.0f} in add_block, {:.0f} in the background\n",
               additions.get_total_cpu_seconds() * 1e9 / count, get_background_cpu_seconds() * 1e9 / count);
    fmt::print("bytes per transfer: {:.1f} in the index, {:.1f} in blocks, {:.1f} written; peak memory {} MiB\n",
               measure_directory_size(options_.directory / "index") / count,
               measure_directory_size(options_.directory / "blocks") / count,
               static_cast<double>(usage.ru_oublock) * 512 / count, (usage.ru_maxrss - initial_resident_kib_) / 1024);
  }

  void measure_queries() {
    // Statements are anchored at the end of the stored history, while the writer continues beyond it.
    std::map<uint64_t, Amount> balances_by_rank;
    for (const uint64_t rank : {0, 1'000, 1'000'000, 20'000'000}) {
      balances_by_rank[rank] = traffic_.get_balance(HistoryTraffic::get_account_id(rank));
    }
    const std::jthread writer([this](const std::stop_token& stop) {
      CallTimes additions;
      for (auto time = std::chrono::steady_clock::now(); !stop.stop_requested(); store_block(additions)) {
        std::this_thread::sleep_until(time += std::chrono::milliseconds(HistoryTraffic::block_interval_ms));
      }
    });
    measure_whole_block_lookups(std::span(samples_).first(samples_.size() / 20));
    measure_lookups("receipt look-up", samples_);
    for (const auto& [rank, balance] : balances_by_rank) measure_statements(rank, balance);
    evict_from_page_cache(options_.directory);
    measure_lookups("receipt look-up with an emptied page cache", std::span(samples_).first(samples_.size() / 5));
  }

 private:
  static long get_resident_kib() {
    rusage usage{};
    getrusage(RUSAGE_SELF, &usage);
    return usage.ru_maxrss;
  }

  CommittedBlock store_block(CallTimes& additions) {
    GeneratedBlock block = traffic_.generate_block(options_.block_size);
    if (!options_.is_index_only) {
      block_store_->append_blocks({&block.ordered, 1});
      headers_.push_back(block.committed.header);
      if (headers_.size() == blocks_per_certificate || headers_.back().height == block_count_) {
        header_store_->append(chain_.make_finality_proof(std::exchange(headers_, {})));
      }
    }
    additions.measure_call([&] { index_->add_block(block.committed); });
    return std::move(block.committed);
  }

  static void check_receipt(const Transaction& transaction, const OutcomeProof& proof) {
    PROOFLEDGER_ASSERT(
        verify_outcome_inclusion(proof) && proof.records.at(0).transaction_hash == hash_transaction(transaction),
        "wrong receipt for sender {} and nonce {}", transaction.sender, transaction.nonce);
  }

  void measure_lookups(std::string_view name, std::span<const Transaction> samples) const {
    CallTimes times;
    for (const Transaction& transaction : samples) {
      OutcomeProof proof;
      times.measure_call([&] {
        HistoryReader reader(stores_);
        const auto [block, index] = reader.find_outcome(get_transaction_key(transaction), block_count_).value();
        proof = create_outcome_proof(*block, reader.read_finality_proof(block->get_header().height).value(), {index});
      });
      check_receipt(transaction, proof);
    }
    times.print_percentiles(name);
    fmt::print("  CPU ms: mean {:.3f}\n", times.get_total_cpu_seconds() * 1e3 / static_cast<double>(samples.size()));
  }

  /// The alternative to chunks: reads the block and rebuilds its outcome tree.
  void measure_whole_block_lookups(std::span<const Transaction> samples) const {
    CallTimes times;
    for (const Transaction& transaction : samples) {
      OutcomeProof proof;
      times.measure_call([&] {
        const Height height = index_->find_chunk(transaction.sender, transaction.nonce).value().height;
        const FinalityProof finality = header_store_->read_finality_proof(height, 1).value();
        const BlockPtr block = block_store_->read_block({height, finality.headers[0].ordering_id}).value()->block;
        const FinalBlock source(block, std::make_shared<const BlockOutcomes>(
                                           build_block_outcomes(*block, index_->find_results(height).value())));
        const auto index = std::ranges::find(block->transactions, transaction) - block->transactions.begin();
        proof = create_outcome_proof(source, finality, {static_cast<uint32_t>(index)});
      });
      check_receipt(transaction, proof);
    }
    times.print_percentiles("receipt look-up from the whole block");
  }

  /// Times the first page of 100 entries, from a random date. The first query covers everything, to check the sums.
  void measure_statements(uint64_t rank, Amount balance) {
    for (Height height = 0; height < block_count_; height += TimestampIndex::scan_header_count_max) {
      timestamps_.read_times(std::min(height + TimestampIndex::scan_header_count_max, block_count_), std::nullopt)
          .value();
    }
    CallTimes times;
    size_t entry_count = 0;
    for (size_t count = 0; count < statement_count; ++count) {
      const uint64_t time_ms = count == 0 ? 0 : engine_() % (block_count_ * HistoryTraffic::block_interval_ms);
      const StatementQuery query{.account_id = HistoryTraffic::get_account_id(rank),
                                 .from = RangeBound{RangeBound::Unit::time_ms, time_ms}};
      times.measure_call([&] {
        HistoryReader reader(stores_);
        const StatementAnswer answer =
            read_statement(reader, {.timestamps = timestamps_}, query, block_count_, {.balance = balance}).value();
        const Amount last_balance = answer.entries.empty() ? answer.opening_balance : answer.entries.back().balance;
        PROOFLEDGER_ASSERT(
            (count != 0 || answer.opening_balance == 0) && (answer.next_cursor || last_balance == balance),
            "wrong balances for account {} from time {}", query.account_id, time_ms);
        entry_count += answer.entries.size();
      });
    }
    times.print_percentiles(
        fmt::format("statement page of rank {} ({} entries on average)", rank, entry_count / statement_count));
  }

  const Options options_;
  const Height block_count_ = std::max<Height>(options_.transfer_count / options_.block_size, 1);
  const TestChain chain_;
  const ChainContext& context_ = chain_.get_context();
  HistoryTraffic traffic_{context_.genesis_header, options_.seed};
  const long initial_resident_kib_ = get_resident_kib();
  std::mt19937_64 engine_{options_.seed};
  const std::unique_ptr<OutcomeIndex> index_ =
      open_outcome_index(options_.directory / "index", context_.chain_id).value();
  const std::unique_ptr<BlockStore> block_store_ =
      BlockStore::open(get_native_file_system(), options_.directory / "blocks", context_.chain_id).value();
  const std::unique_ptr<HeaderStore> header_store_ =
      HeaderStore::open(get_native_file_system(), options_.directory / "headers", context_).value();
  const HistoryStores stores_{*header_store_, *block_store_, *index_, [](const BlockKey&) {}};
  TimestampIndex timestamps_{get_native_file_system(), options_.directory / "timestamps", context_, *header_store_,
                             *block_store_};
  /// Not yet certified.
  std::vector<BlockHeader> headers_;
  std::vector<Transaction> samples_;
};

}  // namespace
}  // namespace proofledger

int main(int argument_count, char** arguments) try {
  proofledger::Options options;
  CLI::App application("Benchmark of the stored history");
  application.add_option("--directory", options.directory, "New directory, removed afterwards; 190 bytes a transfer")
      ->required()
      ->check(CLI::NonexistentPath);
  application.add_option("--transfers", options.transfer_count);
  application.add_option("--block-size", options.block_size)->check(CLI::Range(1, 65536));
  application.add_flag("--index-only", options.is_index_only, "Store no blocks, and report only the cost of the index");
  application.add_option("--seed", options.seed);
  CLI11_PARSE(application, argument_count, arguments);
  {
    proofledger::HistoryBenchmark benchmark(options);
    benchmark.store_history();
    if (!options.is_index_only) benchmark.measure_queries();
  }
  std::filesystem::remove_all(options.directory);
  return 0;
} catch (const std::exception& error) {
  std::fputs(error.what(), stderr);
  return 1;
}
