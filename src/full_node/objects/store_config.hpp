#pragma once

// The TOML file that lists the object stores with their credentials. See docs/operate/object-storage.md.

#include <filesystem>
#include <vector>

#include "base/result.hpp"

namespace proofledger {

struct StoreConfig {
  std::string name;
  /// "https://HOST[:PORT]", or "http://" with a loopback address.
  std::string endpoint;
  std::string region;
  std::string bucket;
  /// Empty, or path segments without a leading or trailing slash.
  std::string prefix;
  uint32_t failure_domain = 0;
  std::string access_key_id;
  std::string secret_access_key;
  /// In PEM. It replaces the system's certificate authorities, unless it is empty.
  std::string ca_certificate;
};

/// Fails with "object_stores_file_invalid". The message quotes nothing of `text`.
Result<std::vector<StoreConfig>> parse_store_configs(std::string_view text);

/// Reads a file with the mode of a key file, and parses it.
Result<std::vector<StoreConfig>> load_store_configs(const std::filesystem::path& path);

}  // namespace proofledger
