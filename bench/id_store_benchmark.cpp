// Drives the id store as a producer does, on the real disk and with one thread for each stage. See
// docs/internals/storage.md.

#include <fmt/core.h>
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <chrono>
#include <random>

#include "base/assert.hpp"
#include "base/parallel.hpp"
#include "ids/id_flush.hpp"
#include "ids/id_view.hpp"
#include "net/host.hpp"

namespace proofledger {
namespace {

struct Options {
  std::string directory;
  std::string key_form = "random";
  uint64_t initial_count = 20'000'000;
  uint64_t measured_count = 5'000'000;
  uint64_t flush_interval = 1'000'000;
  uint64_t buffer_mib = 100;
  uint64_t cache_mib = 32;
  bool evicts_files = false;
};

constexpr size_t block_size = 5000;
constexpr unsigned prefetch_thread_count = 4;

class Benchmark {
 public:
  explicit Benchmark(const Options& options) : options_(options), random_(options.initial_count) {}

  void run_payments(uint64_t count, size_t payments_per_block, bool is_measured) {
    seconds_.clear();
    page_size_ = bucket_size_ = witness_size_ = prefetch_read_count_ = 0;
    for (uint64_t paid_count = payments_per_block; paid_count <= count; paid_count += payments_per_block) {
      run_block(payments_per_block, is_measured);
      if (paid_count % options_.flush_interval < payments_per_block) measure_stage("flush", [&] { flush_store(); });
    }
  }

  void print_results() const {
    const auto count = static_cast<double>(options_.measured_count);
    for (const auto& [stage, seconds] : seconds_)
      fmt::print("{:<9} {:6.2f} us/payment\n", stage, 1e6 * seconds / count);
    rusage usage{};
    getrusage(RUSAGE_SELF, &usage);
    fmt::print(
        "per payment: {:.2f} prefetched pages, {:.0f} page bytes and {:.0f} snapshot bytes written, {:.0f} witness "
        "bytes\n{} MiB in {} files, peak memory {} MiB\n",
        static_cast<double>(prefetch_read_count_) / count, static_cast<double>(page_size_) / count,
        static_cast<double>(bucket_size_) / count, static_cast<double>(witness_size_) / count,
        directory_->get_file_size_total() >> 20, files_.size(), usage.ru_maxrss >> 10);
  }

 private:
  /// Returns the slot and the state index of the next key. A time prefix lasts for 100,000 payments.
  std::pair<IdSlot, uint32_t> draw_key() {
    const uint64_t number = key_count_++;
    const auto index = static_cast<uint32_t>(options_.key_form == "consecutive" ? number % 64 : 0);
    if (index == 0) std::ranges::generate(slot_.bytes, [this] { return static_cast<uint8_t>(random_()); });
    const uint64_t time = options_.key_form == "uuidv7" ? number / 100'000 : 0;
    for (size_t position = 0; position < 4; ++position)
      slot_.bytes[position] = static_cast<uint8_t>(time >> (24 - 8 * position));
    return {slot_, index};
  }

  void measure_stage(const std::string& stage, const std::function<void()>& run) {
    const auto start_time = std::chrono::steady_clock::now();
    run();
    seconds_[stage] += std::chrono::duration<double>(std::chrono::steady_clock::now() - start_time).count();
  }

  void prefetch_pages(std::span<const IdSlot> slots) {
    const uint64_t initial_read_count = directory_->get_read_count();
    const auto read_set = std::make_shared<IdReadSet>(store_, prefetch_thread_count);
    workers_.run_tasks(prefetch_thread_count, [&](size_t task_index) {
      std::vector<AccountSlot> part;
      for (size_t index = task_index; index < slots.size(); index += prefetch_thread_count)
        part.push_back({0, slots[index]});
      read_set->read_part(task_index, part);
    });
    executor_.set_read_set(read_set);
    prefetch_read_count_ += directory_->get_read_count() - initial_read_count;
  }

  void run_block(size_t payment_count, bool is_measured) {
    ++height_;
    std::vector<std::pair<IdSlot, uint32_t>> keys(payment_count);
    std::ranges::generate(keys, [this] { return draw_key(); });
    if (is_measured) {
      std::vector<IdSlot> slots;
      for (const auto& [slot, index] : keys) {
        if (slots.empty() || slots.back() != slot) slots.push_back(slot);
      }
      if (options_.evicts_files) evict_files();
      measure_stage("prefetch", [&] { prefetch_pages(slots); });
      measure_stage("execute", [&] {
        for (const auto& [slot, index] : keys) {
          PROOFLEDGER_ASSERT(executor_.get_state(0, slot, index) == AttemptState::unused, "a new key is used");
          executor_.set_state(height_, 0, slot, index, AttemptState::applied);
        }
        executor_.set_read_set(nullptr);
        executor_.finalize(height_);
      });
      measure_stage("witness", [&] { witness_size_ += encode(committer_.extract_paths(0, slots)).size(); });
    }
    measure_stage("commit", [&] {
      for (const auto& [slot, index] : keys) committer_.set_state(height_, 0, slot, index, AttemptState::applied);
      committer_.finalize(height_);
    });
    const auto& [slot, index] = keys.front();
    PROOFLEDGER_ASSERT(committer_.get_finalized_state(0, slot, index) == AttemptState::applied, "a paid key is lost");
  }

  std::filesystem::path get_path(uint64_t number) const { return get_id_page_file_path(options_.directory, number); }

  void evict_files() const {
    for (const uint64_t number : files_) {
      const auto file = file_system_.open_file(get_path(number), OpenMode::read_only);
      file->evict_from_cache(0, file->get_size());
    }
  }

  void flush_store() {
    const uint64_t number = random_();
    IdFlush flush(store_, store_->pin_tries(), {.buffer_size_max = options_.buffer_mib << 20}, number);
    for (auto buckets = flush.write_buckets(1 << 20); !buckets.empty(); buckets = flush.write_buckets(1 << 20)) {
      bucket_size_ += encode(buckets).size();
    }
    flush.adopt_pages();
    if (file_system_.exists(get_path(number))) page_size_ += std::filesystem::file_size(get_path(number));
    for (const uint64_t old_number : std::exchange(files_, flush.list_files())) {
      if (std::ranges::count(files_, old_number) == 0) file_system_.remove_file(get_path(old_number));
    }
  }

  const Options& options_;
  std::mt19937_64 random_;
  FileSystem& file_system_ = get_native_file_system();
  std::shared_ptr<IdPageDirectory> directory_ =
      std::make_shared<IdPageDirectory>(file_system_, options_.directory, options_.cache_mib << 20);
  std::shared_ptr<IdStore> store_ = std::make_shared<IdStore>(IdTries(), directory_);
  IdOverlayView executor_{store_};
  IdTrieView committer_{store_};
  WorkerPool workers_{prefetch_thread_count};
  std::vector<uint64_t> files_;
  Height height_ = 0;
  uint64_t key_count_ = 0;
  IdSlot slot_;
  std::map<std::string, double> seconds_;
  uint64_t page_size_ = 0;
  uint64_t bucket_size_ = 0;
  uint64_t witness_size_ = 0;
  uint64_t prefetch_read_count_ = 0;
};

}  // namespace
}  // namespace proofledger

int main(int argument_count, char** arguments) try {
  proofledger::Options options;
  CLI::App application("Pay new keys from one wallet, and report the cost of each stage of the id store");
  application.add_option("--directory", options.directory, "A new directory, which is removed at the end")
      ->required()
      ->check(CLI::NonexistentPath);
  application.add_option("--keys", options.key_form)->check(CLI::IsMember({"random", "uuidv7", "consecutive"}));
  application.add_option("--initial-count", options.initial_count, "Payments before the measurement");
  application.add_option("--count", options.measured_count, "Measured payments")->check(CLI::PositiveNumber);
  application.add_option("--flush-interval", options.flush_interval, "Payments between snapshots")
      ->check(CLI::PositiveNumber);
  application.add_option("--buffer-mib", options.buffer_mib);
  application.add_option("--cache-mib", options.cache_mib);
  application.add_flag("--evict", options.evicts_files,
                       "Empty the operating system's cache of pages before each block");
  CLI11_PARSE(application, argument_count, arguments);
  proofledger::Benchmark benchmark(options);
  benchmark.run_payments(options.initial_count, 100 * proofledger::block_size, /*is_measured=*/false);
  benchmark.run_payments(options.measured_count, proofledger::block_size, /*is_measured=*/true);
  benchmark.print_results();
  std::filesystem::remove_all(options.directory);
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
