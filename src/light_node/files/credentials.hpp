#pragma once

#include <string_view>

namespace proofledger {

/// Returns true if `text` is the beginning of a key file, a token file, a PEM private key, a token registry or a list
/// of object stores.
bool has_credentials(std::string_view text);

}  // namespace proofledger
