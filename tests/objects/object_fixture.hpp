#pragma once

#include <gmock/gmock.h>

#include <deque>

#include "backup/download.hpp"
#include "chain/epoch_history.hpp"
#include "ledger/generation_rules.hpp"
#include "net/host.hpp"
#include "objects/block_offloader.hpp"
#include "objects/memory_object_store.hpp"
#include "support/temporary_directory.hpp"
#include "support/test_batches.hpp"

namespace proofledger {

/// The stores of a holder. Holders that append the same arguments have the same chain.
struct TestHolder {
  explicit TestHolder(const ObjectStores& stores) {
    const ChainContext& context = chain.get_context();
    header_store = HeaderStore::open(file_system, directory.get_path() / "headers", context).value();
    auto local_store = BlockStore::open(file_system, directory.get_path() / "blocks", context.chain_id).value();
    block_store = OffloadingBlockStore::open(
                      {std::move(local_store), stores, file_system, directory.get_path(), context.chain_id}, 0)
                      .value();
  }

  /// Appends `count` blocks with one certificate, and with `transaction_count` transactions in the last.
  void append_blocks(size_t count, uint64_t branch = 0, size_t transaction_count = 0) {
    const BlockHeader parent = header_store->get_last_header();
    auto blocks = make_test_branch({parent.height, parent.ordering_id}, count, branch);
    if (transaction_count != 0) {
      const BatchPtr batch = make_test_batch(chain, 0, parent.height, transaction_count);
      blocks.back() = create_block(blocks.back()->get_manifest().get_parent_key(), branch, {&batch, 1});
    }
    append_certified_blocks(blocks);
  }

  /// Appends the start of `generation`, and `count` more blocks, with one certificate.
  void start_generation(const Generation& generation, size_t count = 0) {
    const Hash& chain_id = chain.get_context().chain_id;
    const SigningKey key = chain.get_signing_key(make_producer_id(0));
    const BatchPtr batch = seal_batch(chain_id, key, {}, {make_generation_transaction({{generation}}, chain_id, key)});
    const OrderedBlockPtr start = create_block(get_key(get_height()), 0, {&batch, 1});
    auto blocks = make_test_branch(start->block->get_key(), count);
    blocks.insert(blocks.begin(), start);
    append_certified_blocks(blocks);
  }

  void append_certified_blocks(std::span<const OrderedBlockPtr> blocks) {
    const BlockHeader parent = header_store->get_last_header();
    std::vector<BlockHeader> headers;
    for (const OrderedBlockPtr& ordered : blocks) {
      BlockHeader header = make_test_headers(headers.empty() ? parent : headers.back(), 1).front();
      header.epoch = chain.get_context().membership.epoch;
      header.ordering_id = ordered->block->get_key().ordering_id;
      header.transaction_count = ordered->block->descriptor.transaction_count;
      header.timestamp_ms += std::exchange(pause_ms, 0);
      headers.push_back(header);
    }
    block_store->append_blocks(blocks);
    header_store->append(chain.make_finality_proof(headers));
  }

  /// Appends a block that adds a validator.
  void end_epoch() {
    const BlockHeader parent = header_store->get_last_header();
    const auto blocks = make_test_branch({parent.height, parent.ordering_id}, 1);
    const Membership& membership = chain.get_context().membership;
    const auto index = static_cast<uint32_t>(membership.validators.size());
    Handover handover =
        chain.make_handover(parent, {.epoch = membership.epoch, .validators = {{index, make_test_validator(index)}}});
    handover.finality.headers[0].ordering_id = blocks[0]->block->get_key().ordering_id;
    handover.finality = chain.make_finality_proof(handover.finality.headers);
    block_store->append_blocks(blocks);
    header_store->append(handover.finality);
    ASSERT_TRUE(epochs.add_handovers({&handover, 1}));
    chain = chain.make_next_chain(handover);
  }

  Height get_height() const { return header_store->get_last_header().height; }
  HeaderName get_name(Height height) const { return make_header_name(header_store->read_header(height).value()); }
  BlockKey get_key(Height height) const { return {height, header_store->read_header(height).value().ordering_id}; }
  LocalChain get_local_chain() { return {*header_store, *block_store, epochs}; }

  /// Returns the shipper of a new process.
  BlockShipper& create_shipper(ObjectStore& store) {
    static uint64_t shipper_count = 0;
    return shippers.emplace_back(get_local_chain(), store, std::to_string(++shipper_count));
  }

  Status ship_all_blocks(BlockShipper& shipper, uint64_t generation = 0) const {
    Result<Height> height = 0;
    do {
      height = shipper.ship_next_blocks(get_height(), std::array{Generation{generation}});
    } while (height && *height < get_height());
    return height.map([](Height) {});
  }

  FileSystem& file_system = get_native_file_system();
  TemporaryDirectory directory;
  TestChain chain;
  EpochHistory epochs{chain.get_shared_context()};
  std::unique_ptr<HeaderStore> header_store;
  std::unique_ptr<OffloadingBlockStore> block_store;
  std::deque<BlockShipper> shippers;
  /// Delays the timestamp of the next block.
  uint64_t pause_ms = 0;
};

class ObjectTest : public testing::Test {
 protected:
  MemoryObjectStore& get_store(size_t index = 0) const { return dynamic_cast<MemoryObjectStore&>(*stores[index]); }
  Bytes& get_block_object(size_t store_index, Height height) const {
    return get_store(store_index).objects.at(keys.get_block_key(holder.get_key(height)));
  }

  void ship_chain(TestHolder& source, size_t store_index = 0, uint64_t generation = 0) const {
    ASSERT_EQ(get_error_code(source.ship_all_blocks(source.create_shipper(get_store(store_index)), generation)), "ok");
  }

  Result<DownloadReport> download(DownloadOptions options = {}) {
    options.output_directory = output_directory = directory.get_path() / std::to_string(++download_count);
    return download_backup(stores, chain.get_shared_context(), options);
  }

  const TestChain chain;
  const ObjectKeys keys{chain.get_context().chain_id};
  const ObjectStores stores{std::make_shared<MemoryObjectStore>(0), std::make_shared<MemoryObjectStore>(1),
                            std::make_shared<MemoryObjectStore>(2)};
  TestHolder holder{stores};
  const TemporaryDirectory directory;
  std::filesystem::path output_directory;
  unsigned download_count = 0;
};

}  // namespace proofledger
