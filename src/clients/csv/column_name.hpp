#pragma once

#include <string>
#include <vector>

namespace proofledger {

/// Splits at ASCII punctuation and white space, and between a lower-case and an upper-case letter.
std::vector<std::string> split_words(std::string_view text);

/// Returns the words of the first 200 bytes of `name`, joined and in lower case.
std::string normalize_column_name(std::string_view name);

}  // namespace proofledger
