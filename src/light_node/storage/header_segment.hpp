#pragma once

#include <atomic>
#include <set>

#include "chain/certificate.hpp"
#include "storage/segment_directory.hpp"

namespace proofledger {

inline constexpr SegmentFileKind header_file_kind{".headers", {{'P', 'L', 'H', 'E', 'A', 'D', 'E', 'R'}, 1}};
inline constexpr SegmentFileKind certificate_file_kind{".certificates", {{'P', 'L', 'C', 'E', 'R', 'T', 'I', 'F'}, 1}};

class HeaderReplacements;

struct HeaderRecord {
  BlockHeader header;
  /// Offset in the certificate file of the certificate that finalizes this header; 0 if only a later header has one.
  uint64_t certificate_offset = 0;

  bool has_certificate() const { return certificate_offset != 0; }
};

/// The headers and certificates of one range of heights. Header records have a fixed size, so their offsets follow from
/// their heights. Blocking. Reads and sync() are thread-safe; all other calls need one thread at a time.
class HeaderSegment {
 public:
  /// `directory` must outlive the segment.
  static Result<std::unique_ptr<HeaderSegment>> open(const SegmentDirectory& directory, Height first_height);
  HeaderSegment(const SegmentDirectory& directory, Height first_height, RecordLog headers, RecordLog certificates);

  /// Durably truncates each file after its last intact or unreadable record, since any such record may be the only
  /// evidence of a final block. Returns the last height with a readable certificate, in the longest prefix without a
  /// corrupt record, if any. `replacements` count as records. No later write goes to a page that was unreadable.
  std::optional<Height> recover(const HeaderReplacements& replacements);
  /// Returns false if recover() could not read a page of the record of `height`.
  bool is_writable(Height height) const;

  /// Replaces the record of `header`, which may be missing. `certificate` may be null.
  HeaderRecord write_header(const BlockHeader& header, const QuorumCertificate* certificate);
  /// Returns the offset of the certificate, which write_record() must not name before it is synced.
  uint64_t append_certificate(const QuorumCertificate& certificate);
  void write_record(const HeaderRecord& record);
  void sync();
  /// The two parts of sync(), which may run concurrently.
  void sync_certificates() const { certificates_.sync_written_records(); }
  void sync_headers();

  /// Returns false if another process has deleted or replaced one of the files.
  bool is_at_path() const { return headers_.is_at_path() && certificates_.is_at_path(); }
  /// Writes such files back. The segment must be opened again afterwards.
  void restore_files() const;

  /// Both fail with "corrupt".
  Result<HeaderRecord> read_header(Height height) const;
  Result<QuorumCertificate> read_certificate(const HeaderRecord& record) const;
  /// Like read_header(), but also fails if the header's certificate is corrupt.
  Result<HeaderRecord> read_intact_record(Height height) const;

 private:
  uint64_t get_header_offset(Height height) const;
  void recover_certificates();

  const SegmentDirectory& directory_;
  Height first_height_;
  RecordLog headers_;
  RecordLog certificates_;
  /// The offsets of the pages of `headers_` that recover() could not read.
  std::set<uint64_t> unreadable_pages_;
  uint64_t certificate_offset_min_ = 0;
  std::atomic<bool> are_names_synced_ = false;
};

/// Returns the number of bytes that each HeaderRecord occupies in its file.
uint64_t get_header_record_size();

}  // namespace proofledger
