#include "net/send_queue.hpp"

#include "net/message_memory.hpp"

namespace proofledger {

bool SendQueue::try_push_frame(FrameType type, SharedBytes payload, size_t size_max) {
  const std::lock_guard lock(mutex_);
  const size_t size = size_;
  if (has_discarded_ || (size != 0 && size + payload->size() > size_max) || frame_count_ >= frame_count_max)
    return false;
  push_frame(type, std::move(payload));
  return true;
}

void SendQueue::push_control_frame(FrameType type, Bytes payload) {
  const std::lock_guard lock(mutex_);
  push_frame(type, std::make_shared<const Bytes>(std::move(payload)));
}

void SendQueue::push_frame(FrameType type, SharedBytes payload) {
  size_ += payload->size();
  memory_size_ += get_message_memory_size(*payload);
  ++frame_count_;
  added_entries_.push_back({type, std::move(payload)});
}

bool SendQueue::refill_active_entries() {
  const std::lock_guard lock(mutex_);
  active_entries_.swap(added_entries_);
  return !active_entries_.empty();
}

size_t SendQueue::take_bytes(std::span<uint8_t> output) {
  size_t output_size = 0;
  const auto copy_part = [&](ByteSpan part) {
    const size_t size = std::min(part.size(), output.size() - output_size);
    std::copy_n(part.data(), size, output.data() + output_size);
    output_size += size;
    offset_ += size;
    return size;
  };
  size_t payload_size = 0;
  size_t completed_count = 0;
  while (output_size < output.size() && (!active_entries_.empty() || refill_active_entries())) {
    const Entry& entry = active_entries_.front();
    const FrameHeader header = make_frame_header(entry.type, entry.payload->size());
    if (offset_ < header.size()) copy_part(ByteSpan(header).subspan(offset_));
    if (offset_ >= header.size()) payload_size += copy_part(ByteSpan(*entry.payload).subspan(offset_ - header.size()));
    if (offset_ == header.size() + entry.payload->size()) {
      memory_size_ -= get_message_memory_size(*entry.payload);
      active_entries_.pop_front();
      offset_ = 0;
      ++completed_count;
    }
  }
  size_ -= payload_size;
  frame_count_ -= completed_count;
  return output_size;
}

void SendQueue::discard_frames() {
  const auto truncate_entries = [this](std::deque<Entry>& entries, size_t count) {
    for (; entries.size() > count; entries.pop_back()) {
      size_ -= entries.back().payload->size();
      memory_size_ -= get_message_memory_size(*entries.back().payload);
      --frame_count_;
    }
  };
  truncate_entries(active_entries_, offset_ == 0 ? 0 : 1);
  const std::lock_guard lock(mutex_);
  truncate_entries(added_entries_, 0);
  has_discarded_ = true;
}

}  // namespace proofledger
