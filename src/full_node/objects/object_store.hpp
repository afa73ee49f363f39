#pragma once

#include <optional>
#include <set>

#include "base/bytes.hpp"
#include "base/result.hpp"

namespace proofledger {

/// No larger object is written, and no larger response is accepted.
inline constexpr size_t object_size_max = size_t{64} << 20;

struct ByteRange {
  uint64_t offset = 0;
  uint64_t size = 0;
};

/// A bucket, or a prefix in one. Blocking and thread-safe. A request that the store does not answer, or refuses, fails
/// with "object_store_failed". No error message contains a credential.
class ObjectStore {
 public:
  virtual ~ObjectStore() = default;

  virtual const std::string& get_name() const = 0;
  /// Stores with different values are independent.
  virtual uint32_t get_failure_domain() const = 0;
  /// Returns false if the last request got no response. Never waits for I/O.
  virtual bool is_reachable() const = 0;

  virtual Result<bool> has_object(const std::string& key) = 0;
  /// Returns the unverified content, or exactly the non-empty `range` of it. Fails with "not_found" if the object is
  /// missing, with "object_damaged" if it is too short or too long, and with "object_refused" if the store forbids the
  /// read, which no repetition changes.
  virtual Result<Bytes> read_object(const std::string& key, std::optional<ByteRange> range) = 0;
  /// Creates or replaces the object, atomically and durably.
  virtual Status write_object(const std::string& key, ByteSpan content) = 0;
  /// Returns what follows `prefix` in each key that starts with it.
  Result<std::vector<std::string>> list_objects(const std::string& prefix) { return list_objects_after(prefix, ""); }
  /// The same, for the keys that sort after `previous_key`.
  virtual Result<std::vector<std::string>> list_objects_after(const std::string& prefix,
                                                              const std::string& previous_key) = 0;
};

using ObjectStores = std::vector<std::shared_ptr<ObjectStore>>;

inline size_t count_failure_domains(const ObjectStores& stores) {
  std::set<uint32_t> failure_domains;
  for (const auto& store : stores) failure_domains.insert(store->get_failure_domain());
  return failure_domains.size();
}

}  // namespace proofledger
