#include "audit/replay.hpp"

#include <deque>
#include <future>
#include <map>
#include <random>

#include "base/hex.hpp"
#include "base/parallel.hpp"
#include "history/snapshot.hpp"
#include "ids/id_flush.hpp"

namespace proofledger {
namespace {

constexpr uint32_t scan_chunk_account_count = 65536;
/// Blocks in flight beyond one per core, which hide the time that a task waits for its data.
constexpr unsigned extra_block_count = 8;

Result<BlockPtr> fetch_matching_block(BlockSource& source, const BlockHeader& header,
                                      std::optional<uint32_t> producer_index) {
  auto data = source.fetch_block(header.height, producer_index);
  PROOFLEDGER_RETURN_IF_ERROR(data);
  const auto ordered = assemble_block(std::move(*data));
  PROOFLEDGER_RETURN_IF_ERROR(ordered);
  if ((*ordered)->block->ordering_id != header.ordering_id) {
    return make_error("block_data_mismatch", "data of block {} does not match its final header", header.height);
  }
  return (*ordered)->block;
}

Result<BlockPtr> prepare_block(const ChainContext& chain, BlockSource& source, const BlockHeader& header,
                               bool verifies_signatures) {
  Result<BlockPtr> block = fetch_matching_block(source, header, std::nullopt);
  // One holder's bad copy does not make the block bad.
  for (const uint32_t index : source.list_holders()) {
    if (block || block.error().code == "cluster_unreachable") break;
    if (auto copy = fetch_matching_block(source, header, index)) block = std::move(copy);
  }
  if (!block || !verifies_signatures) return block;
  const std::vector<uint32_t> invalid_indexes = find_invalid_signatures((*block)->transactions, chain.chain_id);
  if (invalid_indexes.empty()) return block;
  return make_error("signature_invalid", "transaction {} of final block {} has an invalid signature",
                    invalid_indexes.front(), header.height);
}

/// Of the page cache, and of the buffers after a flush.
constexpr uint64_t id_memory_size = uint64_t{256} << 20;

size_t count_validators(const Membership& membership) {
  return std::ranges::count(membership.validators, false, &ValidatorMember::is_vacant);
}

}  // namespace

Replay::Replay(const ChainContext& chain, std::shared_ptr<IdStore> id_store)
    : chain_(&chain),
      id_store_(std::move(id_store)),
      executor_(Executor::create(chain, 0, id_store_)),
      committer_(Committer::create(id_store_)),
      header_(chain.genesis_header),
      checkpoint_(make_pinned_checkpoint(chain)),
      validator_count_(count_validators(chain.membership)) {
  committer_->set_registry(get_registry());
}

Result<Replay> Replay::create(const ChainContext& chain, FileSystem& file_system,
                              const std::filesystem::path& genesis_accounts_file,
                              const std::filesystem::path& scratch_directory) {
  const auto pages = std::make_shared<IdPageDirectory>(file_system, scratch_directory, id_memory_size);
  Replay replay(chain, std::make_shared<IdStore>(IdTries(), pages));
  PROOFLEDGER_RETURN_IF_ERROR(read_snapshot(file_system, genesis_accounts_file, [&](std::span<const Account> accounts) {
    replay.executor_->append_accounts(accounts);
    replay.committer_->append_accounts(accounts);
  }));
  const Hash state_root = replay.committer_->compute_initial_root();
  if (state_root != chain.genesis.state_root) {
    return make_error("genesis_accounts_mismatch", "the accounts in {} have the state root {}, but the genesis has {}",
                      genesis_accounts_file.string(), format_hex(state_root), format_hex(chain.genesis.state_root));
  }
  replay.committer_->start_at(chain.genesis_header);
  return replay;
}

Status Replay::run(BlockSource& source, const ReplayOptions& options) {
  // The first blocks.size() headers have their block in preparation.
  std::deque<BlockHeader> headers;
  std::deque<std::future<Result<BlockPtr>>> blocks;
  const size_t window_size = get_core_count() + extra_block_count;
  while (header_.height < options.last_height) {
    while (blocks.size() < std::min<uint64_t>(window_size, options.last_height - header_.height)) {
      if (blocks.size() == headers.size()) {
        const auto fetched = source.fetch_final_headers(header_.height + headers.size() + 1);
        PROOFLEDGER_RETURN_IF_ERROR(fetched);
        headers.insert(headers.end(), fetched->begin(), fetched->end());
      }
      const BlockHeader& header = headers[blocks.size()];
      blocks.push_back(std::async(std::launch::async, prepare_block, std::cref(*chain_), std::ref(source), header,
                                  options.verifies_signatures && options.signature_shard.contains(header.height)));
    }
    Result<BlockPtr> block = blocks.front().get();
    PROOFLEDGER_RETURN_IF_ERROR(block);
    PROOFLEDGER_RETURN_IF_ERROR(apply_block(std::move(*block), headers.front()));
    if (options.on_header) PROOFLEDGER_RETURN_IF_ERROR(options.on_header(header_));
    if (transaction_count_ - flushed_transaction_count_ >= options.id_flush_transaction_count) {
      flushed_transaction_count_ = transaction_count_;
      std::random_device random;
      flush_ids_to_scratch_file(id_store_, id_memory_size, std::uniform_int_distribution<uint64_t>()(random));
    }
    blocks.pop_front();
    headers.pop_front();
  }
  return {};
}

Status Replay::apply_block(BlockPtr block, const BlockHeader& certified_header) {
  const Height height = certified_header.height;
  if (block->descriptor.height != header_.height + 1 || block->descriptor.parent_ordering_id != header_.ordering_id) {
    return make_error("header_mismatch", "final block {} is not the child of final block {}", height, header_.height);
  }
  transaction_count_ += block->transactions.size();
  const ExecutedBlockPtr executed = executor_->replay_block(std::move(block), certified_header.next_membership_hash);
  committer_->append_block(executed);
  const BlockHeader replayed_header = committer_->commit_block(height)->header;
  if (replayed_header != certified_header) {
    return make_error("header_mismatch",
                      "the replay of block {} yields header {} with state root {}, but header {} with state root {} "
                      "is final",
                      height, format_hex(hash_header(replayed_header)), format_hex(replayed_header.state_root),
                      format_hex(hash_header(certified_header)), format_hex(certified_header.state_root));
  }
  executor_->finalize(height);
  committer_->finalize(height);
  header_ = replayed_header;
  if (executed->change_index) {
    checkpoint_ = {header_.epoch + 1, hash_header(header_)};
    validator_count_ = count_validators(executed->next_membership->membership);
  }
  return {};
}

void Replay::scan_accounts(const std::function<void(AccountId, const Account&)>& visit) {
  const uint32_t account_count = executor_->begin_snapshot();
  for (AccountId account_id = 0; account_id < account_count;) {
    for (const Account& account : executor_->read_snapshot_accounts(scan_chunk_account_count)) {
      if (account.mode != AccountMode::placeholder) visit(account_id, account);
      ++account_id;
    }
  }
}

Status Replay::verify_supply() {
  // 2^32 balances below 2^64 cannot overflow 128 bits.
  std::map<CurrencyCode, __uint128_t> totals;
  std::map<CurrencyCode, uint64_t> supplies;
  for (const Currency& currency : get_registry().currencies) {
    supplies[currency.code] = currency.supply;
    totals[currency.code] = 0;
  }
  scan_accounts([&](AccountId, const Account& account) { totals[account.currency] += account.balance; });
  for (const auto& [code, total] : totals) {
    if (total != supplies[code]) {
      return make_error("supply_mismatch", "the {} balances at height {} sum to {}, but the supply is {}",
                        std::string_view(code.data(), code.size()), header_.height, total, supplies[code]);
    }
  }
  return {};
}

}  // namespace proofledger
