#pragma once

#include "chain/block_header.hpp"
#include "runtime/file_system.hpp"

namespace proofledger {

/// Returns `height` as 20 decimal digits, so that names sort by height, followed by `extension`.
std::string format_height_name(Height height, std::string_view extension);

/// Returns the ascending heights of the entries of `directory` that format_height_name() named with `extension`.
/// A missing directory has none.
std::vector<Height> list_height_names(const FileSystem& file_system, const std::filesystem::path& directory,
                                      std::string_view extension);

}  // namespace proofledger
