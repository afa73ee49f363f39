#include "payout/fingerprint_cache.hpp"

#include <unicode/uchar.h>

#include "base/hex.hpp"
#include "files/text_file.hpp"
#include "payout/anchored_file.hpp"
#include "payout/ordered_pipeline.hpp"
#include "payout/reference_revision.hpp"
#include "runtime/file_system.hpp"

namespace proofledger {
namespace {

/// The stem of a reference depends on the Unicode categories of its characters.
constexpr HashDomain segment_domain("proofledger fingerprints 5 " U_UNICODE_VERSION);
constexpr size_t segment_fingerprint_count = size_t{1} << 16;
constexpr size_t small_segment_size_max = segment_fingerprint_count * sizeof(Fingerprint) / 4;
constexpr size_t small_segment_count_max = 16;

/// Multiply-shift hashing. The segments depend on the result.
uint32_t hash_word(uint64_t word) {
  return static_cast<uint32_t>(((word ^ (word >> 32)) * 0x9E3779B97F4A7C15) >> 32);
}

/// A segment's name is its checksum.
std::string compute_file_name(ByteSpan bytes) {
  return format_hex(hash_bytes(segment_domain, bytes));
}

/// Returns an empty segment for a missing or damaged file, and removes the latter.
FingerprintSegment read_segment(const std::filesystem::path& path) {
  const Result<std::string> text = read_text_file(path);
  if (text && compute_file_name(as_byte_span(*text)) == path.filename())
    return decode<FingerprintSegment>(as_byte_span(*text)).value_or(FingerprintSegment{});
  std::error_code ignored_error;
  std::filesystem::remove(path, ignored_error);
  return {};
}

void append_range(std::vector<NonceRange>& ranges, NonceRange range) {
  if (!ranges.empty() && ranges.back().last + 1 == range.first) {
    ranges.back().last = range.last;
  } else {
    ranges.push_back(range);
  }
}

ScannedSegment scan_segment(const FingerprintSegment& segment, const FingerprintCache::Filter& filter) {
  ScannedSegment scanned{.anchor = segment.anchor};
  for (const NonceRange& range : segment.covered_nonces) scanned.covered_nonces += make_nonce_interval(range);
  size_t index = 0;
  for (const NonceRange& range : segment.paid_nonces) {
    scanned.paid_nonces += make_nonce_interval(range);
    for (Nonce nonce = range.first; nonce <= range.last; ++nonce) {
      const auto fingerprint = std::bit_cast<Fingerprint>(segment.fingerprints.at(index++));
      if (filter(fingerprint)) scanned.candidates.emplace_back(nonce, fingerprint);
    }
  }
  return scanned;
}

}  // namespace

uint32_t hash_reference_stem(const ClientReference& stem) {
  const auto words = std::bit_cast<std::array<uint64_t, 2>>(stem);
  return hash_word(words[0] + std::rotl(words[1] * 0xD6E8FEB86659FD93, 29));
}

Fingerprint compute_fingerprint(const Transfer& transfer) {
  return {transfer.recipient, hash_word(transfer.amount),
          hash_reference_stem(compute_reference_stem(transfer.reference).value)};
}

FingerprintCache::FingerprintCache(const std::filesystem::path& cache_directory, const Hash& chain_id, AccountId sender,
                                   AnchorVerifier verify_anchor)
    : verify_anchor_(std::move(verify_anchor)) {
  if (!cache_directory.empty()) directory_ = cache_directory / fmt::format("{}-{}-paid", format_hex(chain_id), sender);
}

Status FingerprintCache::scan_segments(const Filter& filter, const SegmentHandler& on_segment) const {
  Status status;
  OrderedPipeline<ScannedSegment> pipeline([&](const ScannedSegment& segment) {
    if (!status || segment.covered_nonces.empty()) return;
    status = verify_anchor_(segment.anchor).and_then([&](bool is_valid) {
      return is_valid ? on_segment(segment) : Status();
    });
  });
  for (const std::filesystem::path& path : list_segments())
    pipeline.start_task([&, path] { return scan_segment(read_segment(path), filter); });
  pipeline.finish_tasks();
  return status;
}

void FingerprintCache::add_paid_nonce(Nonce nonce, const Transfer& transfer) {
  // A segment that covers a nonce must have all its legs.
  if (buffer_.paid_nonces.empty() || buffer_.paid_nonces.back().last != nonce) {
    if (buffer_.fingerprints.size() >= segment_fingerprint_count) write_buffer();
    append_range(buffer_.covered_nonces, {nonce, nonce});
  }
  append_range(buffer_.paid_nonces, {nonce, nonce});
  buffer_.fingerprints.push_back(std::bit_cast<std::array<uint32_t, 3>>(compute_fingerprint(transfer)));
}

void FingerprintCache::add_unpaid_nonces(NonceRange nonces) {
  append_range(buffer_.covered_nonces, nonces);
}

void FingerprintCache::flush_buffer() {
  if (buffer_.covered_nonces.empty()) return;
  std::error_code ignored_error;
  std::vector<std::filesystem::path> merged_paths = list_segments();
  std::erase_if(merged_paths, [&](const std::filesystem::path& path) {
    return std::filesystem::file_size(path, ignored_error) > small_segment_size_max;
  });
  if (merged_paths.size() < small_segment_count_max) merged_paths.clear();
  for (const std::filesystem::path& path : merged_paths) {
    const FingerprintSegment segment = read_segment(path);
    const Result<bool> is_valid = verify_anchor_(segment.anchor);
    if (!is_valid) {
      write_buffer();
      return;
    }
    if (!*is_valid) continue;
    if (segment.anchor.height > buffer_.anchor.height) buffer_.anchor = segment.anchor;
    for (const NonceRange& range : segment.covered_nonces) append_range(buffer_.covered_nonces, range);
    for (const NonceRange& range : segment.paid_nonces) append_range(buffer_.paid_nonces, range);
    std::ranges::copy(segment.fingerprints, std::back_inserter(buffer_.fingerprints));
  }
  if (!write_buffer()) return;
  for (const std::filesystem::path& path : merged_paths) std::filesystem::remove(path, ignored_error);
}

std::vector<std::filesystem::path> FingerprintCache::list_segments() const {
  std::vector<std::filesystem::path> paths;
  std::error_code ignored_error;
  for (std::filesystem::directory_iterator entry(directory_, ignored_error), end; entry != end;
       entry.increment(ignored_error)) {
    if (!entry->path().has_extension()) paths.push_back(entry->path());
  }
  return paths;
}

bool FingerprintCache::write_buffer() {
  const FingerprintSegment segment = std::exchange(buffer_, {.anchor = buffer_.anchor});
  if (directory_.empty()) return false;
  create_cache_directory(directory_.parent_path());
  create_cache_directory(directory_);
  const Bytes bytes = encode(segment);
  try {
    replace_text_file(directory_ / compute_file_name(bytes), as_string_view(bytes), Durability::unsynced);
    return true;
  } catch (const IoError&) {
    return false;
  }
}

}  // namespace proofledger
