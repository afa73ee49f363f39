#include "net/nonblocking_sink.hpp"

#include <spdlog/sinks/base_sink.h>
#include <unistd.h>

#include <condition_variable>
#include <mutex>
#include <queue>
#include <thread>

#include "base/time.hpp"

namespace proofledger {
namespace {

/// A record is normally written before its caller continues, so that it precedes the message of a crash.
constexpr Duration write_timeout = 20ms;
constexpr Duration close_timeout = 1s;

/// Shared with the writer thread, which is detached because write() cannot be cancelled.
struct RecordQueue {
  std::mutex mutex;
  std::condition_variable changed;
  /// The first one stays here while it is being written.
  std::queue<std::string> records;
  size_t queued_size = 0;
  bool is_closed = false;
};

/// Discards the rest of `text` after an error, such as that of a closed pipe.
void write_text(int descriptor, std::string_view text) {
  while (!text.empty()) {
    const ssize_t written_size = ::write(descriptor, text.data(), text.size());
    if (written_size < 0 && errno == EINTR) continue;
    if (written_size <= 0) return;
    text.remove_prefix(written_size);
  }
}

void write_records(int descriptor, const std::shared_ptr<RecordQueue>& queue) {
  std::unique_lock lock(queue->mutex);
  while (true) {
    queue->changed.wait(lock, [&] { return queue->is_closed || !queue->records.empty(); });
    if (queue->records.empty()) return;
    const std::string_view record = queue->records.front();
    lock.unlock();
    write_text(descriptor, record);
    lock.lock();
    queue->queued_size -= record.size();
    queue->records.pop();
    queue->changed.notify_all();
  }
}

class NonblockingSink final : public spdlog::sinks::base_sink<std::mutex> {
 public:
  NonblockingSink(int descriptor, size_t queued_size_max) : queued_size_max_(queued_size_max) {
    std::thread(write_records, descriptor, queue_).detach();
  }

  ~NonblockingSink() override {
    std::unique_lock lock(queue_->mutex);
    queue_->is_closed = true;
    wait_until_written(lock, close_timeout);
  }

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    std::unique_lock lock(queue_->mutex);
    if (queue_->queued_size >= queued_size_max_) {
      ++dropped_count_;
      return;
    }
    const bool is_writer_idle = queue_->records.empty();
    if (const size_t count = std::exchange(dropped_count_, 0); count != 0) {
      const std::string text = fmt::format("dropped {} log records while the log was not being read", count);
      push_record({message.logger_name, spdlog::level::warn, text});
    }
    push_record(message);
    if (is_writer_idle) wait_until_written(lock, write_timeout);
  }

  void flush_() override {}

  void push_record(const spdlog::details::log_msg& message) {
    spdlog::memory_buf_t buffer;
    formatter_->format(message, buffer);
    queue_->records.push(fmt::to_string(buffer));
    queue_->queued_size += buffer.size();
  }

  void wait_until_written(std::unique_lock<std::mutex>& lock, Duration timeout) {
    queue_->changed.notify_all();
    queue_->changed.wait_for(lock, timeout, [&] { return queue_->records.empty(); });
  }

  std::shared_ptr<RecordQueue> queue_ = std::make_shared<RecordQueue>();
  size_t queued_size_max_;
  size_t dropped_count_ = 0;
};

}  // namespace

spdlog::sink_ptr create_nonblocking_sink(int descriptor, size_t queued_size_max) {
  return std::make_shared<NonblockingSink>(descriptor, queued_size_max);
}

}  // namespace proofledger
