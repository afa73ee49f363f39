#include "storage/header_segment.hpp"

#include "storage/header_replacements.hpp"
#include "storage/readable_records.hpp"

namespace proofledger {

Result<std::unique_ptr<HeaderSegment>> HeaderSegment::open(const SegmentDirectory& directory, Height first_height) {
  auto headers = directory.open_log(first_height, header_file_kind);
  PROOFLEDGER_RETURN_IF_ERROR(headers);
  auto certificates = directory.open_log(first_height, certificate_file_kind);
  PROOFLEDGER_RETURN_IF_ERROR(certificates);
  return std::make_unique<HeaderSegment>(directory, first_height, std::move(*headers), std::move(*certificates));
}

HeaderSegment::HeaderSegment(const SegmentDirectory& directory, Height first_height, RecordLog headers,
                             RecordLog certificates)
    : directory_(directory),
      first_height_(first_height),
      headers_(std::move(headers)),
      certificates_(std::move(certificates)) {}

std::optional<Height> HeaderSegment::recover(const HeaderReplacements& replacements) {
  headers_.evict_from_cache(0);
  certificates_.evict_from_cache(0);
  unreadable_pages_ = list_unreadable_pages(headers_);
  std::optional<Height> last_height;
  Height end_height = first_height_;
  bool is_prefix_intact = true;
  for (Height height = first_height_; directory_.get_first_height(height) == first_height_; ++height) {
    const auto replacement = replacements.find_replacement(height);
    if (!replacement && get_header_offset(height) >= headers_.get_end_offset()) break;
    if (replacement || !is_writable(height)) {
      end_height = height + 1;
      if (is_prefix_intact && replacement && replacement->certificate) last_height = height;
      continue;
    }
    const auto record = read_header(height);
    if (record) end_height = height + 1;
    is_prefix_intact &= record.has_value();
    if (!is_prefix_intact || !record->has_certificate()) continue;
    const auto certificate = try_read([&] { return read_certificate(*record); });
    is_prefix_intact = certificate || certificate.error().code == "io_error";
    if (certificate) last_height = height;
  }
  // A truncation rewrites the page in which it ends.
  if (is_writable(end_height)) headers_.truncate(std::min(get_header_offset(end_height), headers_.get_end_offset()));
  recover_certificates();
  sync();
  return last_height;
}

void HeaderSegment::recover_certificates() {
  const ScanEnd end = scan_readable_records(certificates_, [](const Record&) {});
  if (end.is_unreadable) certificate_offset_min_ = end.offset;
  if (end.offset <= certificates_.get_end_offset()) certificates_.truncate(end.offset);
}

bool HeaderSegment::is_writable(Height height) const {
  const auto page =
      unreadable_pages_.lower_bound(get_header_offset(height) / RecordLog::page_size * RecordLog::page_size);
  return page == unreadable_pages_.end() || *page >= get_header_offset(height + 1);
}

HeaderRecord HeaderSegment::write_header(const BlockHeader& header, const QuorumCertificate* certificate) {
  const HeaderRecord record{header, certificate != nullptr ? append_certificate(*certificate) : 0};
  write_record(record);
  return record;
}

uint64_t HeaderSegment::append_certificate(const QuorumCertificate& certificate) {
  const uint64_t offset = std::max(certificates_.get_end_offset(), certificate_offset_min_);
  certificates_.write_record(offset, encode(certificate));
  return offset;
}

void HeaderSegment::write_record(const HeaderRecord& record) {
  headers_.write_record(get_header_offset(record.header.height), encode(record));
}

void HeaderSegment::sync() {
  sync_certificates();
  sync_headers();
}

void HeaderSegment::sync_headers() {
  headers_.sync_written_records();
  if (!are_names_synced_) directory_.sync_names(first_height_);
  are_names_synced_ = true;
}

void HeaderSegment::restore_files() const {
  directory_.restore_log(first_height_, certificates_);
  directory_.restore_log(first_height_, headers_);
}

Result<HeaderRecord> HeaderSegment::read_header(Height height) const {
  auto record = read_value<HeaderRecord>(headers_, get_header_offset(height));
  if (record && record->header.height != height) {
    return make_error("corrupt", "the record of height {} holds height {}", height, record->header.height);
  }
  return record;
}

Result<QuorumCertificate> HeaderSegment::read_certificate(const HeaderRecord& record) const {
  auto certificate = read_value<QuorumCertificate>(certificates_, record.certificate_offset);
  // The two files can be of different ages, and the offset may then hold the certificate of another height.
  if (certificate && certificate->vote.justify_tip.height != record.header.height) {
    return make_error("corrupt", "the stored certificate of height {} finalizes height {}", record.header.height,
                      certificate->vote.justify_tip.height);
  }
  return certificate;
}

Result<HeaderRecord> HeaderSegment::read_intact_record(Height height) const {
  auto record = read_header(height);
  if (record && record->has_certificate()) PROOFLEDGER_RETURN_IF_ERROR(read_certificate(*record));
  return record;
}

uint64_t HeaderSegment::get_header_offset(Height height) const {
  return RecordLog::first_record_offset + (height - first_height_) * get_header_record_size();
}

uint64_t get_header_record_size() {
  static const uint64_t record_size = RecordLog::compute_record_size(encode(HeaderRecord{}).size());
  return record_size;
}

}  // namespace proofledger
