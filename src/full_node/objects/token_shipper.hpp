#pragma once

// Carries the sealed token registry through object stores, so that a restored holder refuses revoked tokens. A store is
// not trusted with it: the holder accepts a downloaded registry only as it would from a peer.

#include <filesystem>

#include "objects/object_layout.hpp"

namespace proofledger {

/// In a data directory: the latest sealed registry, and the subdirectory with those that `download` has found.
inline constexpr std::string_view latest_tokens_file_name = "latest-tokens.json";
inline constexpr std::string_view downloaded_tokens_directory_name = "downloaded-tokens";

/// Keeps one object equal to the registry of a holder process. Blocking; one call at a time.
class TokenShipper {
 public:
  TokenShipper(ObjectStore& store, std::string key, const std::filesystem::path& data_directory)
      : store_(store), key_(std::move(key)), path_(data_directory / latest_tokens_file_name) {}

  /// Uploads the registry if it has changed. Some calls also read the object back, and replace it after damage.
  Status ship_registry();

 private:
  ObjectStore& store_;
  const std::string key_;
  const std::filesystem::path path_;
  Bytes shipped_content_;
  uint64_t call_count_ = 0;
};

}  // namespace proofledger
