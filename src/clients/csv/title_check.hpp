#pragma once

#include <span>

#include "base/result.hpp"

namespace proofledger {

/// For a file whose command declares no currency. Fails with "currency_mismatch" if a word of `title` is an ISO
/// 4217 code in use since 2020, and is not among `currency_codes`.
Status check_title(std::span<const std::string> title, std::span<const std::string> currency_codes);

}  // namespace proofledger
