#include "cli/option_relations.hpp"

namespace proofledger {
namespace {

struct OptionRelation {
  const char* name = nullptr;
  std::vector<const char*> dependent_names;
};

/// With the first option, the others have no effect.
std::vector<OptionRelation> list_exclusions() {
  return {
      {"--offline",
       {"--endpoints", "--replicas", "--token-file", "--min-height", "--checkpoint", "--timeout", "--retry-failed"}},
      {"--initial", {"--endpoints", "--token-file", "--min-height", "--checkpoint"}},
      {"--draft", {"--key-file", "--wallet-seed-file"}},
      {"--verify-only", {"--data-directory", "--cluster", "--node"}},
      {"--data-directory", {"--token-file", "--scratch-directory", "--validator-sample"}},
      {"--signatures-only", {"--scratch-directory", "--validator-sample"}},
      {"--skip-validators", {"--validator-sample"}},
      {"--validator-urls", {"--validator-sample"}},
      {"--allow-stale", {"--validator-sample"}},
  };
}

/// Without the first option, the others have no effect.
std::vector<OptionRelation> list_requirements() {
  return {
      {"--urls", {"--ca-file"}},
      {"--status-urls", {"--ca-file"}},
      {"--validator-urls", {"--ca-file"}},
      {"--add", {"--default-stake"}},
      {"--payout",
       {"--column", "--encoding", "--sheet", "--profile", "--ignore-column", "--id", "--plain-ids",
        "--decimal-separator"}},
  };
}

void apply_relations(CLI::App& command, const std::vector<OptionRelation>& relations,
                     CLI::Option* (CLI::Option::*add_relation)(CLI::Option*)) {
  for (const auto& [name, dependent_names] : relations) {
    CLI::Option* option = command.get_option_no_throw(name);
    for (const char* dependent_name : dependent_names) {
      CLI::Option* dependent = command.get_option_no_throw(dependent_name);
      if (option != nullptr && dependent != nullptr) (dependent->*add_relation)(option);
    }
  }
  for (CLI::App* subcommand : command.get_subcommands({})) apply_relations(*subcommand, relations, add_relation);
}

}  // namespace

void add_option_relations(CLI::App& command) {
  apply_relations(command, list_exclusions(), &CLI::Option::excludes);
  apply_relations(command, list_requirements(), &CLI::Option::needs);
}

}  // namespace proofledger
