#include "payout/log_cache.hpp"

#include <fstream>

#include "base/hex.hpp"
#include "files/text_file.hpp"

namespace proofledger {
namespace {

constexpr HashDomain checksum_domain("proofledger payout log cache 2");

struct CacheFile {
  PayoutLog log;
  CacheAnchor anchor;
  Hash checksum;
};

std::filesystem::path get_file_path(const LogCache& cache) {
  return cache.directory / fmt::format("{}-{}", format_hex(cache.chain_id), cache.sender);
}

Hash compute_checksum(const LogCache& cache, const PayoutLog& log, const CacheAnchor& anchor) {
  return hash_values(checksum_domain, cache.chain_id, cache.sender, log, anchor);
}

}  // namespace

void create_cache_directory(const std::filesystem::path& directory) {
  std::error_code ignored_error;
  if (std::filesystem::create_directories(directory, ignored_error)) {
    std::filesystem::permissions(directory, std::filesystem::perms::owner_all, ignored_error);
  }
}

Result<PayoutLog> LogCache::load_log(const AnchorVerifier& verify_anchor) const {
  if (directory.empty()) return PayoutLog{};
  const Result<CacheFile> file = read_text_file(get_file_path(*this)).and_then([](const std::string& text) {
    return decode<CacheFile>(as_byte_span(text));
  });
  if (!file || file->checksum != compute_checksum(*this, file->log, file->anchor)) return PayoutLog{};
  return verify_anchor(file->anchor).map([&](bool is_valid) { return is_valid ? file->log : PayoutLog{}; });
}

// A torn or interleaved write fails the checksum.
void LogCache::save_log(const PayoutLog& log, const CacheAnchor& anchor) const {
  if (directory.empty()) return;
  create_cache_directory(directory);
  std::ofstream(get_file_path(*this), std::ios::binary)
      << as_string_view(encode(CacheFile{log, anchor, compute_checksum(*this, log, anchor)}));
}

}  // namespace proofledger
