#pragma once

#include <string>
#include <string_view>

#include "chain/outcome.hpp"

namespace proofledger {

/// Returns the text address of an account, such as "pl-0000000042-1135": the id and four check digits. Ids are dense,
/// so a mistyped plain id usually names another account, whereas a mistyped address is rejected.
std::string format_address(AccountId account_id);

/// Parses a text address or a plain decimal id. Fails with the code "address_invalid".
Result<AccountId> parse_address(std::string_view text);

}  // namespace proofledger
