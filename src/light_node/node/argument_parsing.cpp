#include "node/argument_parsing.hpp"

#include <fmt/format.h>

#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>
#include <span>

namespace proofledger {
namespace {

/// CLI11 drops the empty items of a list, so a value of only delimiters is empty too.
void check_value(const std::string& name, const std::string& value, char delimiter) {
  if (value.find_first_not_of(delimiter) == std::string::npos) {
    throw CLI::ValidationError(name, "the value is empty; give a value, or omit the option");
  }
}

void check_arguments(const CLI::App& app, std::span<const char* const> arguments) {
  const CLI::App* command = &app;
  for (size_t index = 1; index < arguments.size(); ++index) {
    const std::string argument = arguments[index];
    if (argument.empty()) throw CLI::ValidationError(fmt::format("argument {} is empty", index));
    if (!argument.starts_with("--")) {
      const auto matches = command->get_subcommands([&](const CLI::App* child) { return child->check_name(argument); });
      if (!matches.empty()) command = matches.front();
      continue;
    }
    const std::string name = argument.substr(0, argument.find('='));
    const CLI::Option* option = command->get_option_no_throw(name);
    if (option == nullptr) continue;
    if (name != argument) {
      check_value(name, argument.substr(name.size() + 1), option->get_delimiter());
    } else if (option->get_items_expected_max() != 0 && index + 1 < arguments.size()) {
      const std::string value = arguments[++index];
      if (!option->get_type_name().ends_with("|''")) check_value(name, value, option->get_delimiter());
      if (value.starts_with("--") || value == "-h") {
        throw CLI::ValidationError(
            name,
            fmt::format("expected a value, got the option {0}; if that is the value, write {1}={0}", value, name));
      }
    }
  }
}

}  // namespace

void parse_arguments(CLI::App& app, int argument_count, const char* const* arguments) {
  check_arguments(app, std::span(arguments, argument_count));
  app.parse(argument_count, arguments);
}

}  // namespace proofledger
