#pragma once

#include "chain/genesis.hpp"
#include "payout/payout_profile.hpp"

namespace proofledger {

/// Returns a copy of a payout file with a new first column `id`, which has `prefix` and each row's number from 1.
/// If a workbook stores amounts as numbers, the copy's last line has the count of decimals that none of them can have
/// lost.
Result<std::string> add_row_ids(const std::filesystem::path& path, const PayoutProfile& profile, std::string prefix);

/// Returns that count, if `fields` are that line.
std::optional<size_t> parse_precision_line(std::span<const std::string> fields);
/// Fails with "amount_invalid" if `currency` has more decimals than `exact_decimal_count`.
Status check_precision(size_t exact_decimal_count, const Currency& currency);

}  // namespace proofledger
