#pragma once

#include <filesystem>
#include <functional>
#include <string_view>

#include "base/result.hpp"

namespace proofledger {

using TextBlockHandler = std::function<Status(std::string_view block)>;

/// Passes the text of a file or pipe to `on_block`, without its byte order mark, in blocks of about 64 KiB. UTF-16
/// with a byte order mark is converted to UTF-8; other bytes are passed unchanged. Stops at the first error.
Status stream_text_file(const std::filesystem::path& path, const TextBlockHandler& on_block);

}  // namespace proofledger
