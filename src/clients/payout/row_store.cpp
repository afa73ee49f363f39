#include "payout/row_store.hpp"

#include <unistd.h>

#include <cstdlib>

#include "base/assert.hpp"
#include "net/host.hpp"
#include "payout/ordered_pipeline.hpp"

namespace proofledger {

RowStore::RowStore() {
  std::string path = std::filesystem::temp_directory_path() / "proofledger-payout-XXXXXX";
  const int descriptor = ::mkstemp(path.data());
  if (descriptor < 0) throw IoError(fmt::format("cannot create {}: {}", path, std::generic_category().message(errno)));
  ::close(descriptor);
  file_ = get_native_file_system().open_file(path, OpenMode::read_write_create);
  get_native_file_system().remove_file(path);
}

void RowStore::append_chunk(const RowChunk& rows) {
  const Bytes bytes = encode(rows);
  file_->write_at(offsets_.back(), bytes);
  offsets_.push_back(offsets_.back() + bytes.size());
}

RowChunk RowStore::read_chunk(size_t index) const {
  Bytes bytes(offsets_.at(index + 1) - offsets_[index]);
  bytes.resize(file_->read_at(offsets_[index], bytes));
  Result<RowChunk> rows = decode<RowChunk>(bytes);
  if (!rows) throw IoError(fmt::format("chunk {} of the temporary row file: {}", index, rows.error().message));
  return std::move(*rows);
}

void RowStore::write_chunk(size_t index, const RowChunk& rows) {
  const Bytes bytes = encode(rows);
  PROOFLEDGER_ASSERT(bytes.size() == offsets_.at(index + 1) - offsets_[index], "chunk {} changed its size", index);
  file_->write_at(offsets_[index], bytes);
}

void RowStore::visit_rows(const std::function<void(const PayoutRow&)>& visit) const {
  OrderedPipeline<RowChunk> pipeline([&](const RowChunk& rows) { std::ranges::for_each(rows, visit); });
  for (size_t index = 0; index < get_chunk_count(); ++index)
    pipeline.start_task([this, index] { return read_chunk(index); });
  pipeline.finish_tasks();
}

void RowStore::update_rows(const std::function<bool(PayoutRow&)>& update) {
  size_t visited_count = 0;
  OrderedPipeline<RowChunk> pipeline([&](RowChunk rows) {
    bool is_changed = false;
    for (PayoutRow& row : rows) is_changed |= update(row);
    if (is_changed) write_chunk(visited_count, rows);
    ++visited_count;
  });
  for (size_t index = 0; index < get_chunk_count(); ++index)
    pipeline.start_task([this, index] { return read_chunk(index); });
  pipeline.finish_tasks();
}

}  // namespace proofledger
