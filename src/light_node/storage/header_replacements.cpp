#include "storage/header_replacements.hpp"

#include "storage/segment_scan.hpp"
#include "storage/value_file.hpp"

namespace proofledger {
namespace {

constexpr FileFormat file_format{{'P', 'L', 'R', 'E', 'P', 'L', 'A', 'C'}, 1};
constexpr auto file_name = "replacements";

using ReplacementList = std::vector<HeaderReplacement>;

ReplacementList read_replacements(FileSystem& file_system, const std::filesystem::path& path, const Hash& chain_id) {
  return read_repairable_value_file<ReplacementList>(file_system, path, {file_format, chain_id})
      .value_or(ReplacementList());
}

}  // namespace

HeaderReplacements::HeaderReplacements(FileSystem& file_system, const std::filesystem::path& directory,
                                       const Hash& chain_id)
    : file_system_(file_system), path_(directory / file_name), chain_id_(chain_id) {
  for (const HeaderReplacement& entry : read_replacements(file_system, path_, chain_id))
    replacements_[entry.header.height] = entry;
}

std::optional<HeaderReplacement> HeaderReplacements::find_replacement(Height height) const {
  const std::lock_guard lock(mutex_);
  const auto entry = replacements_.find(height);
  return entry == replacements_.end() ? std::nullopt : std::optional(entry->second);
}

Height HeaderReplacements::read_last_height(FileSystem& file_system, const std::filesystem::path& directory) {
  const auto log = open_record_file(file_system, directory / file_name);
  if (!log) return 0;
  const auto list = read_value<ReplacementList>(*log, RecordLog::first_record_offset);
  return list && !list->empty() ? list->back().header.height : 0;
}

void HeaderReplacements::add_replacements(std::span<const HeaderReplacement> replacements, Height pruned_height) {
  if (replacements.empty()) return;
  std::map<Height, HeaderReplacement> merged(replacements_.upper_bound(pruned_height), replacements_.end());
  while (merged.size() > count_max) merged.erase(merged.begin());
  for (const HeaderReplacement& entry : replacements) merged[entry.header.height] = entry;
  ReplacementList list;
  for (const auto& [height, entry] : merged) list.push_back(entry);
  write_value_file(file_system_, path_, {file_format, chain_id_}, list);
  const std::lock_guard lock(mutex_);
  replacements_.swap(merged);
}

}  // namespace proofledger
