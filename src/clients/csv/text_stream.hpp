#pragma once

#include <filesystem>
#include <functional>
#include <string_view>

#include "base/result.hpp"

namespace proofledger {

using TextBlockHandler = std::function<Status(std::string_view block)>;

/// Passes the text of a file or pipe to `on_block`, without its byte order mark, in blocks of about 64 KiB. It is
/// converted to UTF-8 from the encoding of that mark, or else from `encoding`, an iconv name. Without either, the bytes
/// are passed unchanged. Stops at the first error.
Status stream_text_file(const std::filesystem::path& path, const TextBlockHandler& on_block, std::string encoding = {});

}  // namespace proofledger
