#pragma once

#include <toml++/toml.h>

#include "node/config.hpp"

namespace proofledger {

/// Parses TOML text. The error names the line.
Result<toml::table> parse_document(std::string_view text);

/// Assigns the values of `table` to the fields of `settings`. An unknown key, a wrong type and a number outside its
/// range are errors that name the key.
Status assign_table(const SettingsTable& settings, const toml::table& table);

}  // namespace proofledger
