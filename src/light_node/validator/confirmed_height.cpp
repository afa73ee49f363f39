#include "validator/confirmed_height.hpp"

namespace proofledger {
namespace {

constexpr HashDomain record_domain("proofledger confirmed height");

}  // namespace

ConfirmedHeight::ConfirmedHeight(const Runtime& runtime, const std::filesystem::path& path, const Hash& chain_id,
                                 Height height_max)
    : chain_id_(chain_id),
      file_(runtime.file_system.open_file(path, OpenMode::read_write_create)),
      queue_(runtime.scheduler.create_job_queue("confirmed-write", 1)) {
  Bytes record = encode_record(0);
  try {
    std::ignore = file_->read_at(0, record);
  } catch (const IoError& error) {
    runtime.logger.warn("replacing {}: {}", path.string(), error.what());
    file_->truncate(0);
  }
  const Height stored_height = decode<Height>(ByteSpan(record).first(sizeof(Height))).value();
  if (record == encode_record(stored_height)) target_height_ = height_ = std::min(stored_height, height_max);
  // After a restore, a higher stored height is that of a lost block.
  file_->write_at(0, encode_record(height_));
}

Bytes ConfirmedHeight::encode_record(Height height) const {
  Writer writer;
  writer.write(height);
  writer.write(hash_values(record_domain, chain_id_, height));
  return std::move(writer).take_bytes();
}

void ConfirmedHeight::raise_height(Height height) {
  target_height_ = std::max(target_height_, height);
  if (target_height_ == height_ || std::exchange(is_writing_, true)) return;
  queue_.submit([file = file_, record = encode_record(target_height_)] { file->write_at(0, record); },
                [this, written_height = target_height_] {
                  height_ = written_height;
                  is_writing_ = false;
                  raise_height(target_height_);
                });
}

}  // namespace proofledger
