#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <set>

#include "objects/object_store.hpp"

namespace proofledger {

/// The public fields may be used while no other thread does.
class MemoryObjectStore final : public ObjectStore {
 public:
  explicit MemoryObjectStore(uint32_t domain) : failure_domain(domain), name_(fmt::format("store-{}", domain)) {}

  const std::string& get_name() const override { return name_; }
  uint32_t get_failure_domain() const override { return failure_domain; }
  bool is_reachable() const override { return !is_down && !has_failed_request; }

  Result<bool> has_object(const std::string& key) override {
    const std::lock_guard lock(mutex_);
    return check_availability().map([&] { return objects.contains(key); });
  }

  Result<Bytes> read_object(const std::string& key, std::optional<ByteRange> range) override {
    const std::lock_guard lock(mutex_);
    PROOFLEDGER_RETURN_IF_ERROR(check_availability());
    if (!unreadable_text.empty() && key.find(unreadable_text) != std::string::npos)
      return make_error("object_store_failed", "{} refuses to read {}", name_, key);
    ++read_count;
    if (!objects.contains(key)) return make_error("not_found", "{} lacks {}", name_, key);
    const ByteSpan content = objects[key];
    if (!range) return objects[key];
    if (range->offset + range->size > content.size()) return make_error("object_damaged", "{} is too short", key);
    const ByteSpan part = content.subspan(range->offset, range->size);
    return Bytes(part.begin(), part.end());
  }

  Status write_object(const std::string& key, ByteSpan content) override {
    const std::lock_guard lock(mutex_);
    PROOFLEDGER_RETURN_IF_ERROR(check_availability());
    if (remaining_write_count-- == 0) return make_error("object_store_failed", "{} refuses a write", name_);
    if (!discards_writes) objects[key].assign(content.begin(), content.end());
    return {};
  }

  Result<std::vector<std::string>> list_objects_after(const std::string& prefix,
                                                      const std::string& previous_key) override {
    const std::lock_guard lock(mutex_);
    std::vector<std::string> names;
    for (const auto& [key, content] : objects) {
      if (key.starts_with(prefix) && key > previous_key && !unlisted_keys.contains(key))
        names.push_back(key.substr(prefix.size()));
    }
    return check_availability().map([&] { return names; });
  }

  std::map<std::string, Bytes> objects;
  /// Listings omit these, as if they were written just afterwards.
  std::set<std::string> unlisted_keys;
  uint32_t failure_domain;
  bool is_down = false;
  /// The next request that succeeds clears it.
  std::atomic<bool> has_failed_request = false;
  bool discards_writes = false;
  /// Unless it is empty, the read of a key that contains it fails.
  std::string unreadable_text;
  uint64_t read_count = 0;
  /// One write fails after this many.
  uint64_t remaining_write_count = UINT64_MAX;

 private:
  Status check_availability() {
    if (is_down) return make_error("object_store_failed", "{} is down", name_);
    has_failed_request = false;
    return {};
  }

  std::string name_;
  std::mutex mutex_;
};

}  // namespace proofledger
