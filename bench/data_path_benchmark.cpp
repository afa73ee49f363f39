// CPU time and bytes of the steps that every holder performs for every transfer: receiving its batch, assembling the
// block and encoding the block record. Run it with MALLOC_CONF=dirty_decay_ms:-1, so that buffers stay resident as in a
// producer.

#include <benchmark/benchmark.h>

#include <unordered_map>

#include "availability/messages.hpp"
#include "bench/traffic_generator.hpp"
#include "history/block_record.hpp"

namespace proofledger {
namespace {

/// 50 ms of 16 lanes at about 1,000,000 transfers/s.
constexpr size_t batch_count = 160;
constexpr size_t batch_size = 312;
constexpr size_t transfer_count = batch_count * batch_size;

enum class Traffic : uint8_t {
  /// Amounts up to 100, one expiry height, no reference and no earlier nonces.
  minimal,
  /// The same wallets with random references, amounts up to 10^9, earlier nonces and differing expiry heights.
  realistic,
  /// Like `realistic`, with uniformly drawn senders.
  uniform,
};

std::vector<BatchPtr> make_batches(Traffic traffic) {
  constexpr uint32_t wallet_count = 40'000'000;
  TrafficGenerator generator(wallet_count, traffic == Traffic::minimal ? 100 : 1'000'000'000, 1);
  std::mt19937_64 engine(static_cast<uint64_t>(traffic));
  std::unordered_map<AccountId, Nonce> nonces;
  std::vector<BatchPtr> batches(batch_count);
  for (BatchPtr& batch : batches) {
    std::vector<Transaction> transactions(batch_size);
    for (Transaction& transaction : transactions) {
      const PlannedTransfer planned = generator.draw_transfer();
      Transfer transfer{.recipient = planned.recipient, .amount = planned.amount};
      transaction.sender =
          traffic == Traffic::uniform ? static_cast<AccountId>(engine() % wallet_count) : planned.sender;
      transaction.nonce = nonces[transaction.sender]++;
      transaction.expiry_height = 600'000'000;
      if (traffic != Traffic::minimal) {
        transaction.nonce += transaction.sender == generator.get_hot_wallet() ? Nonce{1} << 40 : 10'000;
        transaction.expiry_height += engine() % 5000;
        std::ranges::generate(transfer.reference.bytes, [&] { return static_cast<uint8_t>(engine()); });
      }
      transaction.operation = transfer;
      std::memcpy(transaction.public_key.bytes.data(), &transaction.sender, sizeof(AccountId));
    }
    batch = hash_batch({.transactions = std::move(transactions)});
  }
  return batches;
}

void set_counters(benchmark::State& state, size_t byte_count = 0) {
  state.counters["transfer_time"] =
      benchmark::Counter(transfer_count, benchmark::Counter::kIsIterationInvariantRate | benchmark::Counter::kInvert);
  if (byte_count != 0) state.counters["transfer_bytes"] = static_cast<double>(byte_count) / transfer_count;
}

void measure_batch_encoding(benchmark::State& state, Traffic traffic) {
  const std::vector<BatchPtr> batches = make_batches(traffic);
  size_t byte_count = 0;
  while (state.KeepRunning()) {
    byte_count = 0;
    for (const BatchPtr& batch : batches) byte_count += encode<BulkMessage>(LaneBatch{batch->batch}).size();
  }
  set_counters(state, byte_count);
}

void measure_batch_decoding(benchmark::State& state, Traffic traffic) {
  std::vector<Bytes> messages;
  for (const BatchPtr& batch : make_batches(traffic)) messages.push_back(encode<BulkMessage>(LaneBatch{batch->batch}));
  while (state.KeepRunning()) {
    for (const Bytes& message : messages) benchmark::DoNotOptimize(decode<BulkMessage>(message).value());
  }
  set_counters(state);
}

void measure_batch_hashing(benchmark::State& state, Traffic traffic) {
  const std::vector<BatchPtr> batches = make_batches(traffic);
  while (state.KeepRunning()) {
    for (const BatchPtr& batch : batches) benchmark::DoNotOptimize(hash_batch(batch->batch));
  }
  set_counters(state);
}

void measure_block_assembly(benchmark::State& state, Traffic traffic) {
  const std::vector<BatchPtr> batches = make_batches(traffic);
  while (state.KeepRunning()) benchmark::DoNotOptimize(create_block({}, 0, batches));
  set_counters(state);
}

void measure_record_encoding(benchmark::State& state, Traffic traffic, uint32_t format_version) {
  const OrderedBlockPtr block = create_block({}, 0, make_batches(traffic));
  size_t payload_size = 0;
  while (state.KeepRunning()) payload_size = encode_block_record({}, *block, format_version).size();
  set_counters(state, RecordLog::compute_record_size(payload_size));
}

void measure_record_decoding(benchmark::State& state, uint32_t format_version) {
  const Bytes payload = encode_block_record({}, *create_block({}, 0, make_batches(Traffic::realistic)), format_version);
  while (state.KeepRunning()) benchmark::DoNotOptimize(decode_block_record(payload, format_version).value());
  set_counters(state);
}

BENCHMARK_CAPTURE(measure_batch_encoding, minimal, Traffic::minimal);
BENCHMARK_CAPTURE(measure_batch_encoding, realistic, Traffic::realistic);
BENCHMARK_CAPTURE(measure_batch_encoding, uniform, Traffic::uniform);
BENCHMARK_CAPTURE(measure_batch_decoding, realistic, Traffic::realistic);
BENCHMARK_CAPTURE(measure_batch_hashing, realistic, Traffic::realistic);
BENCHMARK_CAPTURE(measure_block_assembly, realistic, Traffic::realistic);
BENCHMARK_CAPTURE(measure_record_encoding, unpacked, Traffic::realistic, unpacked_block_format);
BENCHMARK_CAPTURE(measure_record_encoding, minimal, Traffic::minimal, packed_block_format);
BENCHMARK_CAPTURE(measure_record_encoding, realistic, Traffic::realistic, packed_block_format);
BENCHMARK_CAPTURE(measure_record_encoding, uniform, Traffic::uniform, packed_block_format);
BENCHMARK_CAPTURE(measure_record_decoding, unpacked, unpacked_block_format);
BENCHMARK_CAPTURE(measure_record_decoding, packed, packed_block_format);

}  // namespace
}  // namespace proofledger
