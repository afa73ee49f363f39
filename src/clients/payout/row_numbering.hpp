#pragma once

#include "payout/payout_profile.hpp"

namespace proofledger {

/// Returns a copy of a payout file with a new first column `id`, which has `prefix` and each row's number from 1.
Result<std::string> add_row_ids(const std::filesystem::path& path, const PayoutProfile& profile, std::string prefix);

}  // namespace proofledger
