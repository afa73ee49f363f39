#pragma once

#include <spdlog/formatter.h>

#include <memory>

namespace proofledger {

/// Returns a formatter that writes one line of JSON with `time`, `level`, `node` and `message`. Each byte of a message
/// that is not printable ASCII becomes the text \xNN, so no input can forge a record or make one invalid.
std::unique_ptr<spdlog::formatter> create_json_log_formatter();

}  // namespace proofledger
