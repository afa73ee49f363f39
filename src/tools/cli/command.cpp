#include "cli/command.hpp"

#include <algorithm>
#include <boost/json/serialize.hpp>
#include <iostream>
#include <span>

#include "base/version.hpp"
#include "cli/json_text.hpp"
#include "cli/option_relations.hpp"
#include "files/permissions.hpp"
#include "node/argument_parsing.hpp"

namespace proofledger {
namespace {

constexpr const char* json_flag = "--json";
constexpr const char* json_flag_description = "Print exactly one JSON object on standard output";

int print_error(const Error& error, bool prints_json) {
  std::cerr << fmt::format("error: {} ({})\n", error.message, error.code);
  if (prints_json) {
    std::cout << format_plain_json(boost::json::object{
                     {"ok", false}, {"error", {{"code", error.code.get_name()}, {"message", error.message}}}})
              << '\n';
  }
  return error.code == usage_error_code ? 2 : 1;
}

int print_output(CommandOutput output, bool prints_json) {
  if (prints_json) {
    output.json["ok"] = output.is_success;
    std::cout << format_plain_json(std::move(output.json)) << '\n';
  } else {
    std::cout << (output.text.empty() ? format_members(output.json, "") : output.text);
  }
  if (!std::cout.flush()) return print_error({"output_failed", "cannot write to standard output"}, false);
  if (const Status status = output.on_printed ? output.on_printed() : Status(); !status)
    return print_error(status.error(), false);
  return output.is_success ? 0 : 1;
}

/// Returns the innermost selected command, which alone runs. Fails if an argument belongs to any other.
Result<const CLI::App*> find_selected_command(const CLI::App& command, bool prints_json) {
  const std::vector<CLI::App*> subcommands = command.get_subcommands();
  if (command.count(json_flag) != 0 && !prints_json) return make_error(usage_error_code, "--json takes no value");
  if (subcommands.empty()) return &command;
  const CLI::App& subcommand = *subcommands.front();
  if (subcommands.size() > 1 || subcommand.count() > 1)
    return make_error(usage_error_code, "\"{}\" takes one subcommand, once", command.get_name());
  for (const CLI::Option* option : command.get_options()) {
    if (option->count() == 0 || option->check_name(json_flag)) continue;
    return make_error(usage_error_code,
                      "{0} was given to \"{1}\", but only \"{1} {2}\" would run; its arguments go after \"{2}\"",
                      option->get_name(), command.get_name(), subcommand.get_name());
  }
  return find_selected_command(subcommand, prints_json);
}

}  // namespace

CommandLine::CommandLine() : root_("Clusters, payments, benchmarks and audits of a proofledger chain", "proofledger") {
  root_.require_subcommand(1);
  root_.add_flag(json_flag, json_flag_description);
  root_.set_version_flag("--version", fmt::format("proofledger {}", get_version()));
}

CLI::App& CommandLine::add_group(CLI::App& parent, const std::string& name, const std::string& description) {
  CLI::App& group = *parent.add_subcommand(name, description)->require_subcommand(1);
  group.add_flag(json_flag, json_flag_description);
  return group;
}

CLI::App& CommandLine::add_command(CLI::App& parent, const std::string& name, const std::string& description,
                                   CommandAction action) {
  CLI::App& command = *parent.add_subcommand(name, description);
  command.add_flag(json_flag, json_flag_description);
  actions_.emplace(&command, std::move(action));
  return command;
}

int CommandLine::run(int argument_count, const char* const* arguments) {
  restrict_new_files_to_owner();
  add_option_relations(root_);
  // The flag is detected apart from the parser, so that it also applies to the parser's own errors.
  prints_json_ = std::ranges::any_of(std::span(arguments, argument_count),
                                     [](std::string_view argument) { return argument == json_flag; });
  try {
    parse_arguments(root_, argument_count, arguments);
  } catch (const CLI::CallForVersion&) {
    return print_output({.json = {{"version", get_version()}}, .text = root_.version() + '\n'}, prints_json_);
  } catch (const CLI::Success&) {
    const std::string help = root_.help();
    return print_output({.json = {{"help", help}}, .text = help}, prints_json_);
  } catch (const CLI::ParseError& error) {
    return print_error({usage_error_code, fmt::format("{}; see --help", error.what())}, prints_json_);
  }
  Result<CommandOutput> output = run_selected_command();
  return output ? print_output(std::move(*output), prints_json_) : print_error(output.error(), prints_json_);
}

Result<CommandOutput> CommandLine::run_selected_command() const {
  const Result<const CLI::App*> command = find_selected_command(root_, prints_json_);
  PROOFLEDGER_RETURN_IF_ERROR(command);
  try {
    return actions_.at(*command)();
  } catch (const std::exception& error) {
    return make_error("operation_failed", "{}", error.what());
  }
}

std::string format_members(const boost::json::object& object, const std::string& prefix) {
  std::string text;
  for (const auto& member : object) {
    const std::string name = prefix + std::string(member.key());
    const boost::json::value& value = member.value();
    if (value.is_object()) {
      text += format_members(value.get_object(), name + ".");
    } else if (value.is_string()) {
      text += fmt::format("{}: {}\n", name, value.get_string().c_str());
    } else if (value.is_double()) {
      text += fmt::format("{}: {:.1f}\n", name, value.get_double());
    } else {
      text += fmt::format("{}: {}\n", name, boost::json::serialize(value));
    }
  }
  return text;
}

void print_progress(std::string_view line) {
  std::cerr << fmt::format("{}\n", line);
}

}  // namespace proofledger
