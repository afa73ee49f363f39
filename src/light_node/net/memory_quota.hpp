#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <string>

namespace proofledger {

/// Shares a number of bytes among owners. An owner with several reservations may not hold more than remains free, so it
/// always leaves room for the next owner.
class MemoryQuota {
 public:
  explicit MemoryQuota(size_t capacity) : free_size_(capacity) {}

 private:
  friend class MemoryReservation;

  std::mutex mutex_;
  size_t free_size_;
  std::map<std::string, size_t> sizes_by_owner_;
};

/// Holds bytes of a quota until it is destroyed. Reservations of one quota may be on different threads.
class MemoryReservation {
 public:
  MemoryReservation(std::shared_ptr<MemoryQuota> quota, std::string owner)
      : quota_(std::move(quota)), owner_(std::move(owner)) {}
  MemoryReservation(const MemoryReservation&) = delete;
  MemoryReservation& operator=(const MemoryReservation&) = delete;
  ~MemoryReservation();

  /// Grows the reservation to at least `size`. Returns false, and changes nothing, if the quota does not allow that.
  bool reserve(size_t size);

 private:
  std::shared_ptr<MemoryQuota> quota_;
  std::string owner_;
  size_t size_ = 0;
};

}  // namespace proofledger
