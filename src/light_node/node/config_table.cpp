#include "node/config_table.hpp"

#include "base/overloaded.hpp"

namespace proofledger {
namespace {

constexpr ErrorCode error_code = "config_invalid";

Status assign_field(const SettingsTable::Field& field, const std::string& key, const toml::node& value) {
  const auto assign_integer = [&](const SettingsTable::IntegerField& integer) -> Status {
    const auto number = value.value_exact<int64_t>();
    if (!number) return make_error(error_code, "key {} must be an integer", key);
    if (*number < integer.minimum || *number > integer.maximum) {
      return make_error(error_code, "key {} is {}, expected {} to {}", key, *number, integer.minimum, integer.maximum);
    }
    integer.assign(*number);
    return {};
  };
  const auto assign_boolean = [&](bool* target) -> Status {
    if (!value.is_boolean()) return make_error(error_code, "key {} must be true or false", key);
    *target = value.ref<bool>();
    return {};
  };
  const auto assign_string = [&](std::string* target) -> Status {
    *target = value.value_exact<std::string>().value_or("");
    if (target->empty()) return make_error(error_code, "key {} must be a non-empty string", key);
    return {};
  };
  return std::visit(Overloaded{assign_integer, assign_boolean, assign_string}, field);
}

}  // namespace

Status assign_table(const SettingsTable& settings, const toml::table& table) {
  for (const auto& [name, value] : table) {
    const std::string key =
        fmt::format("{}{}{}", settings.get_name(), settings.get_name().empty() ? "" : ".", name.str());
    const auto field = settings.get_fields().find(std::string(name.str()));
    if (field == settings.get_fields().end()) {
      return make_error(error_code, "unknown key {} on line {}", key, name.source().begin.line);
    }
    PROOFLEDGER_RETURN_IF_ERROR(assign_field(field->second, key, value));
  }
  return {};
}

Result<toml::table> parse_document(std::string_view text) {
  try {
    return toml::parse(text);
  } catch (const toml::parse_error& error) {
    return make_error(error_code, "line {}: {}", error.source().begin.line, error.description());
  }
}

}  // namespace proofledger
