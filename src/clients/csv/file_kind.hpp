#pragma once

#include <filesystem>

namespace proofledger {

/// `compound_document` is the container of .xls files and of encrypted workbooks.
enum class FileKind : uint8_t { text, zip_archive, compound_document, xml };

/// Goes by the first bytes. Returns `text` for anything but a readable regular file, since a pipe is read only once.
FileKind detect_file_kind(const std::filesystem::path& path);

}  // namespace proofledger
