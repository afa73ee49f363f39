#pragma once

#include "payout/payout_file.hpp"

namespace proofledger {

/// Writes the pain.002 that answers the pain.001 of `file`, with the status of every transfer. Its version is 3 for a
/// message of version 3, and otherwise 10.
Status write_status_report(const std::filesystem::path& path, const PayoutFile& file, std::string_view message_id,
                           std::string_view creation_time);

}  // namespace proofledger
