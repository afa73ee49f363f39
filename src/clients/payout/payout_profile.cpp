#include "payout/payout_profile.hpp"

#include "files/text_file.hpp"
#include "node/config_table.hpp"

namespace proofledger {
namespace {

/// Removes `key` from `table`, and appends its strings to `values`.
Status extract_strings(toml::table& table, std::string_view key, CsvFields& values) {
  if (!table.contains(key)) return {};
  const toml::array* array = table[key].as_array();
  if (array == nullptr || !(array->empty() || array->is_homogeneous<std::string>()))
    return make_error("usage_invalid", "{} must be an array of strings", key);
  for (const toml::node& value : *array) values.push_back(value.as_string()->get());
  table.erase(key);
  return {};
}

struct ScalarOptions {
  PayoutProfile& profile;

  void visit_settings(SettingsTable& visit) {
    visit("id", profile.id_template);
    visit("plain-ids", profile.allows_plain_ids);
    visit("decimal-separator", profile.decimal_separator);
    visit("encoding", profile.encoding);
    visit("sheet", profile.sheet_name);
  }
};

Result<PayoutProfile> parse_profile(std::string_view text) {
  Result<toml::table> table = parse_document(text);
  PROOFLEDGER_RETURN_IF_ERROR(table);
  PayoutProfile profile;
  PROOFLEDGER_RETURN_IF_ERROR(extract_strings(*table, "column", profile.column_assignments));
  PROOFLEDGER_RETURN_IF_ERROR(extract_strings(*table, "ignore-column", profile.ignored_columns));
  PROOFLEDGER_RETURN_IF_ERROR(extract_strings(*table, "ignore-text", profile.ignored_texts));
  ScalarOptions options{profile};
  PROOFLEDGER_RETURN_IF_ERROR(assign_table(SettingsTable("profile", options), *table));
  const std::string& separator = profile.decimal_separator;
  if (separator.empty() || separator == "point" || separator == "comma") return profile;
  return make_error("usage_invalid", "decimal-separator is {}, expected point or comma", quote_field(separator));
}

}  // namespace

Result<std::map<std::string, std::string>> PayoutProfile::parse_assignments(const CsvFields& required_roles,
                                                                            const CsvFields& optional_roles) const {
  CsvFields roles = required_roles;
  roles.insert(roles.end(), optional_roles.begin(), optional_roles.end());
  std::map<std::string, std::string> names;
  for (const std::string& assignment : column_assignments) {
    const size_t offset = assignment.find('=');
    const std::string role = assignment.substr(0, offset);
    if (offset >= assignment.size() - 1 || std::ranges::count(roles, role) == 0) {
      return make_error("usage_invalid", "--column is {}, expected ROLE=NAME with one of the roles {}",
                        quote_field(assignment), fmt::join(roles, ", "));
    }
    names[role] = assignment.substr(offset + 1);
  }
  if (names.contains("id") && !id_template.empty())
    return make_error("usage_invalid", "--id excludes --column id=NAME");
  for (const std::string& role : required_roles) names.try_emplace(role, role);
  return names;
}

Result<PayoutProfile> load_payout_profile(const std::filesystem::path& path, const PayoutProfile& overrides) {
  Result<PayoutProfile> profile = read_text_file(path).and_then(parse_profile);
  if (!profile) return make_error("usage_invalid", "--profile {}: {}", path.string(), profile.error().message);
  std::ranges::copy(overrides.column_assignments, std::back_inserter(profile->column_assignments));
  std::ranges::copy(overrides.ignored_columns, std::back_inserter(profile->ignored_columns));
  std::ranges::copy(overrides.ignored_texts, std::back_inserter(profile->ignored_texts));
  profile->allows_plain_ids |= overrides.allows_plain_ids;
  for (const auto member : {&PayoutProfile::id_template, &PayoutProfile::decimal_separator, &PayoutProfile::encoding,
                            &PayoutProfile::sheet_name}) {
    if (!(overrides.*member).empty()) (*profile).*member = overrides.*member;
  }
  return profile;
}

}  // namespace proofledger
