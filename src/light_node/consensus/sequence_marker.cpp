#include "consensus/sequence_marker.hpp"

#include <algorithm>
#include <charconv>

namespace proofledger {

SequenceMarker::SequenceMarker(FileSystem& file_system, std::filesystem::path directory)
    : file_system_(file_system), directory_(std::move(directory)) {
  const std::vector<uint64_t> sequences = list_sequences();
  if (sequences.empty()) return;
  file_system_.sync_directory(directory_);
  sequence_ = std::ranges::max(sequences);
  identity_ = file_system_.open_file(get_path(sequence_), OpenMode::read_only)->get_identity();
}

void SequenceMarker::create_marker() {
  file_system_.create_directories(directory_);
  const auto file = file_system_.open_file(get_path(sequence_), OpenMode::read_write_create);
  file->sync();
  file_system_.sync_directory(directory_);
  identity_ = file->get_identity();
}

void SequenceMarker::set_sequence(uint64_t sequence) {
  file_system_.rename_file(get_path(sequence_), get_path(sequence));
  sequence_ = sequence;
}

std::vector<uint64_t> SequenceMarker::list_sequences() const {
  std::vector<uint64_t> sequences;
  if (!file_system_.exists(directory_)) return sequences;
  for (const std::string& name : file_system_.list_directory(directory_)) {
    uint64_t sequence = 0;
    const std::errc error = std::from_chars(name.data(), name.data() + name.size(), sequence).ec;
    if (error == std::errc() && name == std::to_string(sequence)) sequences.push_back(sequence);
  }
  return sequences;
}

}  // namespace proofledger
