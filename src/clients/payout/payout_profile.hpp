#pragma once

#include <map>

#include "csv/csv_reader.hpp"

namespace proofledger {

/// The options that describe the files of one source.
struct PayoutProfile {
  /// "ROLE=NAME", for the roles id, recipient, amount, reference and currency. A later one overrides an earlier one.
  CsvFields column_assignments;
  CsvFields ignored_columns;
  /// The texts around the rows that state no other unit. See UnitCheck.
  CsvFields ignored_texts;
  /// See KeyTemplate. Empty for the column of the role id.
  std::string id_template;
  bool allows_plain_ids = false;
  /// "point", "comma", or empty for whichever matches the declared total.
  std::string decimal_separator;
  std::string encoding;
  std::string sheet_name;

  /// Returns the column names by role, those of the required roles always, or fails with "usage_invalid".
  Result<std::map<std::string, std::string>> parse_assignments(const CsvFields& required_roles = {"id", "recipient",
                                                                                                  "amount"},
                                                               const CsvFields& optional_roles = {"reference",
                                                                                                  "currency"}) const;
};

/// Reads a TOML file whose keys are the names of the options. Those of `overrides` extend or replace them.
Result<PayoutProfile> load_payout_profile(const std::filesystem::path& path, const PayoutProfile& overrides);

}  // namespace proofledger
