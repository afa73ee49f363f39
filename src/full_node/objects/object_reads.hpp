#pragma once

// Verified reads of objects. Blocking and thread-safe.

#include "history/remote_reads.hpp"
#include "objects/object_layout.hpp"

namespace proofledger {

/// Returns true if a read has failed because of the object, not of its store.
inline bool is_object_damage(const Error& error) {
  return error.code == "not_found" || error.code == "object_damaged";
}

/// Returns the Result of `verify` for the content of `key`.
template <typename Verify>
std::invoke_result_t<Verify, ByteSpan> read_verified_object(ObjectStore& store, const std::string& key,
                                                            const Verify& verify) {
  const Result<Bytes> content = store.read_object(key, std::nullopt);
  PROOFLEDGER_RETURN_IF_ERROR(content);
  auto value = verify(*content);
  if (value) return value;
  return make_error("object_damaged", "{} in store {} is damaged: {}", key, store.get_name(), value.error().message);
}

/// Returns the first copy that `verify` accepts, from the reachable stores first. The error lists the cause in each
/// store, and has the code "object_damaged" unless one of them has failed or, failing that, refused.
template <typename Verify>
std::invoke_result_t<Verify, ByteSpan> read_any_copy(ObjectStores stores, const std::string& key,
                                                     const Verify& verify) {
  std::ranges::stable_partition(stores, &ObjectStore::is_reachable);
  Error error{"object_damaged", ""};
  for (const auto& store : stores) {
    auto value = read_verified_object(*store, key, verify);
    if (value) return value;
    if (!is_object_damage(value.error()) && error.code != "object_store_failed") error.code = value.error().code;
    error.message += (error.message.empty() ? "" : "; ") + value.error().message;
  }
  return tl::unexpected(error);
}

Result<OrderedBlockPtr> read_block_object(ObjectStore& store, const ObjectKeys& keys, const BlockKey& key);
Result<OrderedBlockPtr> read_any_block_copy(const ObjectStores& stores, const ObjectKeys& keys, const BlockKey& key);

/// Returns the data of a RemoteReads::Read. A range of transactions takes two small requests, and is not verified.
Result<Bytes> read_block_object_part(ObjectStore& store, const ObjectKeys& keys, const BlockPart& part);

}  // namespace proofledger
