#include "history/outcome_index.hpp"

#include <spdlog/spdlog.h>

#include <atomic>
#include <future>
#include <mutex>
#include <shared_mutex>

#include "base/thread_priority.hpp"
#include "history/outcome_database.hpp"

namespace proofledger {
namespace {

/// Keeps recent blocks in memory, and a background thread moves them to the database in bulk. A block leaves memory
/// only after the database has it, and look-ups read memory first, so they cannot miss it.
class BufferedOutcomeIndex {
 public:
  BufferedOutcomeIndex(std::unique_ptr<OutcomeDatabase> database, const OutcomeIndexOptions& options)
      : database_(std::move(database)), options_(options), indexed_height_(database_->get_recovered_height()) {}

  Height get_indexed_height() const { return indexed_height_; }
  /// Must not run concurrently with add_block().
  IndexGap get_gap() const { return gap_; }

  void add_block(const CommittedBlock& block) {
    const std::lock_guard write_lock(write_mutex_);
    if (block.header.height != indexed_height_ + 1) return;
    const BlockSummaryPtr summary = summarize_block(block);
    update_buffer([&](Buffer& buffer) { buffer.blocks.push_back(summary); });
    gap_.add_block(*summary);
    indexed_height_ = summary->height;

    batch_.push_back(summary);
    batch_size_ += summary->get_memory_size();
    if (batch_size_ >= options_.batch_size_max || batch_.size() >= options_.batch_block_count_max) start_ingestion();
  }

  void flush() {
    wait_for_ingestion();
    std::unique_lock write_lock(write_mutex_);
    start_ingestion();
    write_lock.unlock();
    wait_for_ingestion();
  }

  void prune_through(Height height) {
    const std::lock_guard write_lock(write_mutex_);
    database_->prune_through(height);
    if (height <= indexed_height_) return;
    start_ingestion();
    ingestion_.get();
    update_buffer([&](Buffer& buffer) { buffer.base_height = height; });
    indexed_height_ = height;
  }

  void check_no_gap() {
    flush();
    database_->check_no_gap();
  }

  void check_pruned_height(Height height_max) const { database_->check_pruned_height(height_max); }

  std::optional<ChunkLocation> find_chunk(AccountId sender, Nonce nonce) const {
    const auto location = proofledger::find_chunk(get_buffer()->blocks, sender, nonce);
    return location ? location : database_->find_chunk(sender, nonce);
  }

  std::vector<ChunkLocation> find_attempt_chunks(const AttemptPosition& position) const {
    const auto buffer = get_buffer();
    std::vector<ChunkLocation> chunks = proofledger::find_attempt_chunks(buffer->blocks, position);
    for (const ChunkLocation& location : database_->find_attempt_chunks(position)) {
      if (location.height <= buffer->base_height) chunks.push_back(location);
    }
    return chunks;
  }

  std::optional<BlockOutline> find_outline(Height height) const {
    const auto buffer = get_buffer();
    if (height <= buffer->base_height) return database_->read_outline(height);
    if (height - buffer->base_height > buffer->blocks.size()) return std::nullopt;
    return buffer->blocks[height - buffer->base_height - 1]->outline;
  }

  std::vector<ChunkLocation> list_chunks(const PostingRange& range, size_t count_max) const {
    const auto buffer = get_buffer();
    std::vector<ChunkLocation> chunks = database_->list_chunks(buffer->get_stored_part(range), count_max);
    collect_chunks(buffer->blocks, range, count_max, chunks);
    return chunks;
  }

  BalanceChange sum_changes(const PostingRange& range) const {
    const auto buffer = get_buffer();
    return database_->sum_changes(buffer->get_stored_part(range)) + proofledger::sum_changes(buffer->blocks, range);
  }

 private:
  using Blocks = std::vector<BlockSummaryPtr>;

  struct Buffer {
    Height base_height = 0;
    /// The blocks from base_height + 1 to the indexed height. The database may have some of them too.
    Blocks blocks;

    PostingRange get_stored_part(const PostingRange& range) const {
      return {range.account_id, range.first, std::min(range.last_height, base_height)};
    }
  };

  std::shared_ptr<const Buffer> get_buffer() const {
    const std::lock_guard lock(buffer_mutex_);
    return buffer_;
  }

  /// Copies on write, so that look-ups hold no lock while they search.
  template <typename Update>
  void update_buffer(Update update) {
    const std::lock_guard lock(buffer_mutex_);
    auto buffer = std::make_shared<Buffer>(*buffer_);
    update(*buffer);
    buffer_ = std::move(buffer);
  }

  /// Waits without write_mutex_, so that add_block() continues meanwhile.
  void wait_for_ingestion() {
    std::unique_lock write_lock(write_mutex_);
    const std::shared_future<void> ingestion = ingestion_;
    write_lock.unlock();
    if (ingestion.valid()) ingestion.get();
  }

  /// Waits for the previous ingestion. If that failed, this and every later call rethrow, so no batch is skipped.
  void start_ingestion() {
    if (ingestion_.valid()) ingestion_.get();
    ingestion_ = std::async(std::launch::async, [this, batch = std::exchange(batch_, {})]() mutable {
      lower_thread_priority();
      const Blocks blocks = std::move(batch);
      database_->ingest_blocks(blocks);
      update_buffer([&](Buffer& buffer) {
        buffer.base_height += blocks.size();
        buffer.blocks.erase(buffer.blocks.begin(), buffer.blocks.begin() + std::ssize(blocks));
      });
    });
    batch_size_ = 0;
  }

  const std::unique_ptr<OutcomeDatabase> database_;
  const OutcomeIndexOptions options_;
  std::atomic<Height> indexed_height_;
  IndexGap gap_ = database_->get_gap();

  mutable std::mutex buffer_mutex_;
  std::shared_ptr<const Buffer> buffer_ = std::make_shared<const Buffer>(Buffer{.base_height = indexed_height_});

  std::mutex write_mutex_;
  /// The newest blocks of the buffer, whose ingestion has not started.
  Blocks batch_;
  size_t batch_size_ = 0;
  /// The last member, so that its destructor joins the thread before anything that the thread uses is destroyed.
  std::shared_future<void> ingestion_;
};

/// Replaces its database by an empty one when a call finds corruption.
class RocksOutcomeIndex final : public OutcomeIndex {
 public:
  RocksOutcomeIndex(std::filesystem::path directory, const Hash& chain_id, const OutcomeIndexOptions& options)
      : directory_(std::move(directory)), chain_id_(chain_id), options_(options) {}

  Status open_database() const {
    auto database = OutcomeDatabase::open(directory_, chain_id_);
    PROOFLEDGER_RETURN_IF_ERROR(database);
    publish_heights(index_.emplace(std::move(*database), options_));
    return {};
  }

  Height get_indexed_height() const override { return indexed_height_; }
  uint64_t get_discard_count() const override { return discard_count_; }

  void add_block(const CommittedBlock& block) override {
    const std::lock_guard lock(height_mutex_);
    access_index([&](BufferedOutcomeIndex& index) {
      index.add_block(block);
      publish_heights(index);
    });
  }

  IndexGap get_gap() const override {
    const std::lock_guard lock(gap_mutex_);
    return gap_;
  }

  void discard_if_incomplete() override {
    const std::lock_guard lock(height_mutex_);
    access_index([](BufferedOutcomeIndex& index) { index.check_no_gap(); });
  }

  void flush() override {
    access_index([](BufferedOutcomeIndex& index) { index.flush(); });
  }

  void prune_through(Height height) override {
    const std::lock_guard lock(height_mutex_);
    access_index([&](BufferedOutcomeIndex& index) {
      index.prune_through(height);
      indexed_height_ = index.get_indexed_height();
    });
  }

  void discard_if_pruned_above(Height height) override {
    access_index([&](const BufferedOutcomeIndex& index) { index.check_pruned_height(height); });
  }

  std::optional<ChunkLocation> find_chunk(AccountId sender, Nonce nonce) const override {
    return access_index([&](const BufferedOutcomeIndex& index) { return index.find_chunk(sender, nonce); });
  }

  std::vector<ChunkLocation> find_attempt_chunks(const AttemptPosition& position) const override {
    return access_index([&](const BufferedOutcomeIndex& index) { return index.find_attempt_chunks(position); });
  }

  std::optional<BlockOutline> find_outline(Height height) const override {
    return access_index([&](const BufferedOutcomeIndex& index) { return index.find_outline(height); });
  }

  std::vector<ChunkLocation> list_chunks(const PostingRange& range, size_t count_max) const override {
    return access_index([&](const BufferedOutcomeIndex& index) { return index.list_chunks(range, count_max); });
  }

  BalanceChange sum_changes(const PostingRange& range) const override {
    return access_index([&](const BufferedOutcomeIndex& index) { return index.sum_changes(range); });
  }

 private:
  void publish_heights(const BufferedOutcomeIndex& index) const {
    const std::lock_guard lock(gap_mutex_);
    gap_ = index.get_gap();
    indexed_height_ = index.get_indexed_height();
  }

  /// Returns the result of `operation`, or a default value if it finds corruption.
  template <typename Operation, typename Value = std::invoke_result_t<Operation, BufferedOutcomeIndex&>>
  Value access_index(Operation operation) const {
    std::unique_lock entry_lock(entry_mutex_);
    std::shared_lock index_lock(index_mutex_);
    entry_lock.unlock();
    if (!index_) throw IoError(fmt::format("outcome index {} could not be reopened", directory_.string()));
    const uint64_t discard_count = discard_count_;
    try {
      return operation(*index_);
    } catch (const IndexCorruptionError& error) {
      index_lock.unlock();
      discard_database(discard_count, error);
      return Value();
    }
  }

  /// Does nothing if another thread has discarded the database since the count was `discard_count`.
  void discard_database(uint64_t discard_count, const IndexCorruptionError& error) const {
    const std::lock_guard entry_lock(entry_mutex_);
    const std::lock_guard index_lock(index_mutex_);
    if (discard_count != discard_count_) return;
    spdlog::warn("{}", error.what());
    indexed_height_ = 0;
    index_.reset();
    if (const Status status = open_database(); !status) throw IoError(status.error().message);
    ++discard_count_;
  }

  const std::filesystem::path directory_;
  const Hash chain_id_;
  const OutcomeIndexOptions options_;
  /// Orders the calls that raise `indexed_height_`.
  std::mutex height_mutex_;
  /// Blocks new calls during a discard, which a steady stream of shared locks would otherwise starve.
  mutable std::mutex entry_mutex_;
  /// Exclusive only while `index_` is replaced.
  mutable std::shared_mutex index_mutex_;
  mutable std::optional<BufferedOutcomeIndex> index_;
  mutable std::mutex gap_mutex_;
  mutable IndexGap gap_;
  mutable std::atomic<Height> indexed_height_ = 0;
  mutable std::atomic<uint64_t> discard_count_ = 0;
};

}  // namespace

std::optional<BlockResults> OutcomeIndex::find_results(Height height) const {
  auto outline = find_outline(height);
  if (!outline) return std::nullopt;
  return std::move(outline->results);
}

Result<std::unique_ptr<OutcomeIndex>> open_outcome_index(const std::filesystem::path& directory, const Hash& chain_id,
                                                         const OutcomeIndexOptions& options) {
  auto index = std::make_unique<RocksOutcomeIndex>(directory, chain_id, options);
  PROOFLEDGER_RETURN_IF_ERROR(index->open_database());
  return index;
}

}  // namespace proofledger
