#include "files/text_file.hpp"

#include "net/host.hpp"

namespace proofledger {
namespace {

void replace_file(const std::filesystem::path& path, std::string_view text, Durability durability,
                  std::optional<std::filesystem::perms> mode) {
  FileSystem& file_system = get_native_file_system();
  if (!file_system.exists(path.parent_path())) file_system.create_directories(path.parent_path());
  const std::filesystem::path temporary_path = std::filesystem::path(path) += ".tmp";
  // Opening a symbolic link would overwrite its target, and the rename would make `path` that link.
  if (std::error_code error; std::filesystem::is_symlink(temporary_path, error))
    file_system.remove_file(temporary_path);
  const auto file = file_system.open_file(temporary_path, OpenMode::read_write_create);
  if (mode) std::filesystem::permissions(temporary_path, *mode);
  file->truncate(0);
  file->write_at(0, as_byte_span(text));
  if (durability == Durability::synced) file->sync();
  file_system.rename_file(temporary_path, path);
  if (durability == Durability::synced) file_system.sync_directory(path.parent_path());
}

}  // namespace

Result<std::string> read_text_file(const std::filesystem::path& path) {
  constexpr uint64_t file_size_max = uint64_t{256} << 20;
  try {
    const auto file = get_native_file_system().open_file(path, OpenMode::read_only);
    const uint64_t size = file->get_size();
    if (size > file_size_max) {
      return make_error("file_unreadable", "{} has {} bytes, the limit is {}", path.string(), size, file_size_max);
    }
    std::string text(size, '\0');
    text.resize(file->read_at(0, {reinterpret_cast<uint8_t*>(text.data()), text.size()}));
    return text;
  } catch (const IoError& error) {
    return make_error("file_unreadable", "{}", error.what());
  }
}

void replace_text_file(const std::filesystem::path& path, std::string_view text, Durability durability) {
  replace_file(path, text, durability, std::nullopt);
}

void publish_text_file(const std::filesystem::path& path, std::string_view text) {
  using enum std::filesystem::perms;
  replace_file(path, text, Durability::synced, owner_read | owner_write | group_read | others_read);
}

}  // namespace proofledger
