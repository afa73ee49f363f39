#include "storage/header_segment.hpp"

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

std::optional<Height> HeaderSegment::recover() {
  headers_.evict_from_cache(0);
  certificates_.evict_from_cache(0);
  std::optional<Height> last_height;
  Height end_height = first_height_;
  bool is_prefix_intact = true;
  for (Height height = first_height_; get_header_offset(height) < headers_.get_end_offset(); ++height) {
    const auto record = read_header(height);
    if (record) end_height = height + 1;
    is_prefix_intact = is_prefix_intact && record && (!record->has_certificate() || read_certificate(*record));
    if (is_prefix_intact && record->has_certificate()) last_height = height;
  }
  uint64_t certificates_end_offset = RecordLog::first_record_offset;
  while (const auto record = certificates_.find_next_record(certificates_end_offset)) {
    certificates_end_offset = record->end_offset;
  }
  headers_.truncate(get_header_offset(end_height));
  certificates_.truncate(certificates_end_offset);
  sync();
  return last_height;
}

HeaderRecord HeaderSegment::write_header(const BlockHeader& header, const QuorumCertificate* certificate) {
  const HeaderRecord record{header, certificate != nullptr ? append_certificate(*certificate) : 0};
  write_record(record);
  return record;
}

uint64_t HeaderSegment::append_certificate(const QuorumCertificate& certificate) {
  return certificates_.append_record(encode(certificate));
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
  static const uint64_t record_size = RecordLog::compute_record_size(encode(HeaderRecord{}).size());
  return RecordLog::first_record_offset + (height - first_height_) * record_size;
}

}  // namespace proofledger
