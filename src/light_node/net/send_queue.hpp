#pragma once

#include <atomic>
#include <deque>
#include <mutex>

#include "net/frame.hpp"

namespace proofledger {

/// The frames that one connection has yet to write. Any thread adds frames; the connection's thread takes them.
class SendQueue {
 public:
  /// Bounds the memory of a queue of tiny messages.
  static constexpr size_t frame_count_max = size_t{1} << 18;

  /// Returns false if the queue is not empty and would exceed `size_max` payload bytes or frame_count_max.
  bool try_push_frame(FrameType type, SharedBytes payload, size_t size_max);
  /// Adds a frame regardless of the limits.
  void push_control_frame(FrameType type, Bytes payload);
  /// Returns the payload bytes that have not been taken.
  size_t get_size() const { return size_; }
  /// Returns the sum of get_message_memory_size() over the queued frames.
  size_t get_memory_size() const { return memory_size_; }

  /// Fills `output` with the next bytes of the frame stream, and returns how many there were.
  size_t take_bytes(std::span<uint8_t> output);
  /// Removes all frames except a partly taken one, which the peer needs in order to find the next header. Afterwards
  /// try_push_frame() fails, so that no message follows a lost one.
  void discard_frames();

 private:
  struct Entry {
    FrameType type;
    SharedBytes payload;
  };

  void push_frame(FrameType type, SharedBytes payload);
  bool refill_active_entries();

  std::atomic<size_t> size_ = 0;
  std::atomic<size_t> memory_size_ = 0;
  std::atomic<size_t> frame_count_ = 0;
  std::mutex mutex_;
  /// Guarded by mutex_. The consumer swaps it with the empty active_entries_, so it copies without the lock.
  std::deque<Entry> added_entries_;
  /// Guarded by mutex_.
  bool has_discarded_ = false;
  std::deque<Entry> active_entries_;
  /// Bytes taken of the first active entry, including its header.
  size_t offset_ = 0;
};

}  // namespace proofledger
