#pragma once

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>
#include <boost/json/object.hpp>
#include <functional>
#include <map>
#include <string>

#include "base/result.hpp"

namespace proofledger {

/// The error code that makes the program exit with 2 instead of 1.
inline constexpr ErrorCode usage_error_code = "usage_invalid";

/// What a command prints on standard output. Only text that is too large to hold is printed there directly.
struct CommandOutput {
  /// Printed with --json. The member "ok" is added from `is_success`.
  boost::json::object json;
  /// Printed verbatim without --json. If it is empty, `json` is printed as one "name: value" line per member.
  std::string text;
  /// False for a completed command whose operation or check failed: the output is printed, and the exit code is 1.
  bool is_success = true;
  /// Optional. Runs once standard output has taken all of the output, to save a position that follows it.
  std::function<Status()> on_printed;
};

/// Runs after all options are parsed. An exception is reported like an error.
using CommandAction = std::function<Result<CommandOutput>()>;

/// The command tree of the `proofledger` program.
class CommandLine {
 public:
  CommandLine();

  CLI::App& get_root() { return root_; }
  /// Adds a command that only contains other commands, such as "cluster".
  CLI::App& add_group(const std::string& name, const std::string& description) {
    return add_group(root_, name, description);
  }
  static CLI::App& add_group(CLI::App& parent, const std::string& name, const std::string& description);
  /// Adds a command with the flag --json, and returns it so that the caller adds the other options.
  CLI::App& add_command(CLI::App& parent, const std::string& name, const std::string& description,
                        CommandAction action);

  /// Parses the arguments, runs the selected command, prints its output or error, and returns the exit code.
  int run(int argument_count, const char* const* arguments);
  /// Valid once run() has begun.
  bool prints_json() const { return prints_json_; }

 private:
  Result<CommandOutput> run_selected_command() const;

  CLI::App root_;
  std::map<const CLI::App*, CommandAction> actions_;
  bool prints_json_ = false;
};

/// Returns one "name: value" line for each member, with `prefix` before each name.
std::string format_members(const boost::json::object& object, const std::string& prefix = {});

/// Prints one line on standard error.
void print_progress(std::string_view line);

}  // namespace proofledger
