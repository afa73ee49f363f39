#pragma once

#include <boost/json/value.hpp>
#include <filesystem>

#include "base/result.hpp"

namespace proofledger {

/// Fails with "file_unreadable" or "json_invalid". Both errors name the path.
Result<boost::json::value> read_json_file(const std::filesystem::path& path);

}  // namespace proofledger
