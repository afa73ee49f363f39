#include "audit/replay.hpp"

#include <map>
#include <random>

#include "base/hex.hpp"
#include "history/snapshot_ids.hpp"
#include "history/snapshot_state.hpp"
#include "ids/id_flush.hpp"

namespace proofledger {
namespace {

constexpr uint32_t scan_chunk_account_count = 65536;
/// Of the page cache, and of the buffers after a flush.
constexpr uint64_t id_memory_size = uint64_t{256} << 20;

constexpr uint64_t id_chunk_size = uint64_t{1} << 20;

uint64_t draw_file_number() {
  std::random_device random;
  return std::uniform_int_distribution<uint64_t>()(random);
}

Result<std::optional<CertifiedBlock>> take_child_block(BlockStream& stream, const BlockHeader& parent) {
  auto next = stream.take_block();
  if (!next || !*next) return next;
  const BlockDescriptor& descriptor = (*next)->block->descriptor;
  if (descriptor.height == parent.height + 1 && descriptor.parent_ordering_id == parent.ordering_id &&
      (*next)->header.height == descriptor.height) {
    return next;
  }
  return make_error("header_mismatch", "final block {} is not the child of final block {}", (*next)->header.height,
                    parent.height);
}

}  // namespace

Result<Replay> Replay::create(const ChainContext& chain, FileSystem& file_system,
                              const std::filesystem::path& genesis_accounts_file,
                              const std::filesystem::path& scratch_directory) {
  Replay replay(chain, make_genesis_progress(chain));
  PROOFLEDGER_RETURN_IF_ERROR(
      replay.load_state(file_system, genesis_accounts_file, scratch_directory, "genesis_accounts_mismatch"));
  return replay;
}

Result<Replay> Replay::resume(const ChainContext& chain, FileSystem& file_system,
                              const std::filesystem::path& genesis_accounts_file, AuditState state) {
  Replay replay(chain, state.get_progress());
  const std::filesystem::path& directory = state.get_directory();
  if (const Height height = replay.get_header().height; height == 0) {
    PROOFLEDGER_RETURN_IF_ERROR(
        replay.load_state(file_system, genesis_accounts_file, directory, "genesis_accounts_mismatch"));
  } else if (const Status status =
                 replay.load_state(file_system, get_snapshot_path(directory, height), directory, "audit_state_invalid");
             !status) {
    return make_error("audit_state_invalid", "{}; give an empty directory to audit from the genesis",
                      status.error().message);
  }
  replay.state_ = std::move(state);
  return replay;
}

Result<Replay> Replay::load_snapshot(const ChainContext& chain, FileSystem& file_system,
                                     const std::filesystem::path& directory, ReplayProgress progress) {
  Replay replay(chain, std::move(progress));
  PROOFLEDGER_RETURN_IF_ERROR(replay.load_state(file_system, get_snapshot_path(directory, replay.get_header().height),
                                                directory, "state_root_mismatch"));
  return replay;
}

Status Replay::load_state(FileSystem& file_system, const std::filesystem::path& path,
                          const std::filesystem::path& page_directory, const ErrorCode& mismatch_code) {
  const BlockHeader& header = get_header();
  std::shared_ptr<const ChainContext> epoch_chain;
  if (progress_.membership.epoch != chain_->membership.epoch) {
    const auto created = create_epoch_context(*chain_, progress_.membership, progress_.base_header);
    PROOFLEDGER_RETURN_IF_ERROR(created);
    epoch_chain = *created;
  }
  auto reader = SnapshotReader::open(file_system, path);
  PROOFLEDGER_RETURN_IF_ERROR(reader);
  const auto pages = std::make_shared<IdPageDirectory>(file_system, page_directory, id_memory_size);
  auto tries = read_snapshot_ids(*reader, pages, {});
  PROOFLEDGER_RETURN_IF_ERROR(tries);
  id_store_ = std::make_shared<IdStore>(std::move(*tries), pages);
  executor_ = Executor::create(epoch_chain ? *epoch_chain : *chain_, header.height, id_store_);
  committer_ = Committer::create(id_store_);
  const Result<Hash> state_root = load_snapshot_accounts(*reader, chain_->genesis, *executor_, *committer_);
  PROOFLEDGER_RETURN_IF_ERROR(state_root);
  if (*state_root != header.state_root) {
    return make_error(mismatch_code, "the accounts in {} have the state root {}, but height {} has {}", path.string(),
                      format_hex(*state_root), header.height, format_hex(header.state_root));
  }
  committer_->start_at(header);
  return {};
}

Status Replay::verify_header_is_final(BlockSource& source, Height finalized_height) const {
  const Height height = get_header().height;
  if (height == 0) return {};
  if (finalized_height >= height) {
    const auto headers = source.fetch_final_headers(height);
    PROOFLEDGER_RETURN_IF_ERROR(headers);
    if (headers->front() == get_header()) return {};
  }
  return make_error(
      "audited_block_reverted",
      "the chain, with finalized height {}, lacks the block {} of height {} that an earlier audit verified",
      finalized_height, format_hex(hash_header(get_header())), height);
}

void Replay::save_state() {
  if (!state_ || state_->get_progress().header == get_header()) return;
  const Hash tree_root = compute_tree_root(committer_->prove_finalized_account(0, /*first_nonce=*/0)).value();
  IdFlush flush(id_store_, id_store_->pin_tries(), {.buffer_size_max = id_memory_size}, draw_file_number());
  const SnapshotInfo info{get_header().height, executor_->begin_snapshot(), tree_root, get_registry(),
                          flush.get_plan().get_entry_count()};
  const auto writer =
      SnapshotWriter::create(id_store_->get_page_directory()->get_file_system(),
                             get_snapshot_path(state_->get_directory(), info.height), info, flush.list_files());
  for (auto buckets = flush.write_buckets(id_chunk_size); !buckets.empty();
       buckets = flush.write_buckets(id_chunk_size)) {
    for (const StoredBucket& bucket : buckets) writer->append_id_bucket(bucket);
  }
  for (uint64_t count = 0; count < info.account_count; count += scan_chunk_account_count) {
    writer->append_accounts(executor_->read_snapshot_accounts(scan_chunk_account_count));
  }
  writer->commit();
  flush.adopt_pages();
  state_->store_progress(progress_);
}

void Replay::flush_ids() {
  flushed_transaction_count_ = progress_.transaction_count;
  if (state_) return save_state();
  if (scratch_flush_.valid()) scratch_flush_.get();
  scratch_flush_ =
      std::async(std::launch::async, flush_ids_to_scratch_file, id_store_, id_memory_size, draw_file_number());
}

size_t Replay::get_validator_count() const {
  return std::ranges::count(progress_.membership.validators, false, &ValidatorMember::is_vacant);
}

Status Replay::run(BlockSource& source, const ReplayOptions& options) {
  BlockStream stream(
      chain_->chain_id, source,
      {.first_height = get_header().height + 1,
       .last_height = options.last_height,
       .signature_shard = options.verifies_signatures ? std::optional(options.signature_shard) : std::nullopt,
       .id_store = id_store_});
  FinalBlockPipeline pipeline(*executor_, *committer_, FinalBlockPipeline::RootCheck::every_block);
  const Status status = apply_blocks(stream, pipeline, options);
  pipeline.stop();
  if (scratch_flush_.valid()) scratch_flush_.get();
  return status;
}

Status Replay::apply_blocks(BlockStream& stream, FinalBlockPipeline& pipeline, const ReplayOptions& options) {
  BlockHeader parent = get_header();
  uint64_t added_transaction_count = progress_.transaction_count;
  // Set at the end of the stream. The blocks before its error are still checked.
  std::optional<Status> stream_status;
  while (!options.is_stopping || !options.is_stopping()) {
    const bool is_flush_due =
        added_transaction_count - flushed_transaction_count_ >= options.id_flush_transaction_count;
    if (!pipeline.is_empty() && (stream_status || is_flush_due || pipeline.should_finalize())) {
      const Result<CommittedBlockPtr> committed = pipeline.finalize_block();
      PROOFLEDGER_RETURN_IF_ERROR(committed);
      record_block(**committed);
      if (options.on_header) PROOFLEDGER_RETURN_IF_ERROR(options.on_header(get_header()));
    } else if (is_flush_due) {
      pipeline.stop();
      flush_ids();
    } else if (stream_status) {
      return *stream_status;
    } else if (auto next = take_child_block(stream, parent); next && *next) {
      parent = (*next)->header;
      added_transaction_count += (*next)->block->transactions.size();
      pipeline.add_block(std::move(**next));
    } else {
      stream_status = next ? Status() : tl::unexpected(next.error());
    }
  }
  return {};
}

void Replay::record_block(const CommittedBlock& block) {
  progress_.transaction_count += block.header.transaction_count;
  progress_.header = block.header;
  if (!block.executed->change_index) return;
  progress_.checkpoints.push_back({block.header.epoch + 1, hash_header(block.header)});
  progress_.membership = block.executed->next_membership->membership;
  progress_.base_header = block.header;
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
  for (AccountId account_id = 0; account_id < get_account_count(); ++account_id) {
    if (const auto code = executor_->find_currency(account_id))
      totals[*code] += executor_->get_executed_balance(account_id);
  }
  for (const auto& [code, total] : totals) {
    if (total != supplies[code]) {
      return make_error("supply_mismatch", "the {} balances at height {} sum to {}, but the supply is {}",
                        std::string_view(code.data(), code.size()), get_header().height, total, supplies[code]);
    }
  }
  return {};
}

}  // namespace proofledger
