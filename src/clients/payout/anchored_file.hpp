#pragma once

#include <fstream>

#include "base/hex.hpp"
#include "files/text_file.hpp"
#include "payout/cache_anchor.hpp"

namespace proofledger {

/// Creates `directory`, if it is missing, with access for its owner only. Ignores failures.
inline void create_cache_directory(const std::filesystem::path& directory) {
  std::error_code ignored_error;
  if (std::filesystem::create_directories(directory, ignored_error)) {
    std::filesystem::permissions(directory, std::filesystem::perms::owner_all, ignored_error);
  }
}

/// A cache file with one value of one wallet.
template <typename Value>
struct AnchoredFile {
  /// Empty disables the cache.
  std::filesystem::path directory;
  Hash chain_id;
  AccountId sender = 0;
  std::string name_suffix;

  /// Returns an empty value if the file is missing or damaged, or is of another chain.
  Result<Value> load_value(const AnchorVerifier& verify_anchor) const {
    if (directory.empty()) return Value{};
    const Result<Content> content = read_text_file(get_path()).and_then([](const std::string& text) {
      return decode<Content>(as_byte_span(text));
    });
    if (!content || content->checksum != compute_checksum(content->value, content->anchor)) return Value{};
    return verify_anchor(content->anchor).map([&](bool is_valid) { return is_valid ? content->value : Value{}; });
  }

  /// Ignores failures. A torn or interleaved write fails the checksum.
  void save_value(const Value& value, const CacheAnchor& anchor) const {
    if (directory.empty()) return;
    create_cache_directory(directory);
    std::ofstream(get_path(), std::ios::binary)
        << as_string_view(encode(Content{value, anchor, compute_checksum(value, anchor)}));
  }

 private:
  struct Content {
    Value value;
    CacheAnchor anchor;
    Hash checksum;
  };

  std::filesystem::path get_path() const {
    return directory / fmt::format("{}-{}{}", format_hex(chain_id), sender, name_suffix);
  }

  Hash compute_checksum(const Value& value, const CacheAnchor& anchor) const {
    static constexpr HashDomain checksum_domain("proofledger payout cache 3");
    return hash_values(checksum_domain, chain_id, sender, value, anchor);
  }
};

}  // namespace proofledger
