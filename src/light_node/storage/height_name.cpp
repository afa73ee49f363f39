#include "storage/height_name.hpp"

#include <charconv>

namespace proofledger {

std::string format_height_name(Height height, std::string_view extension) {
  return fmt::format("{:020}{}", height, extension);
}

std::vector<Height> list_height_names(const FileSystem& file_system, const std::filesystem::path& directory,
                                      std::string_view extension) {
  std::vector<Height> heights;
  if (!file_system.exists(directory)) return heights;
  for (const std::string& name : file_system.list_directory(directory)) {
    Height height = 0;
    std::from_chars(name.data(), name.data() + name.size(), height);
    if (name == format_height_name(height, extension)) heights.push_back(height);
  }
  return heights;
}

}  // namespace proofledger
