#pragma once

// What the commands that define or change a membership share.

#include <boost/json/array.hpp>

#include "cli/command.hpp"
#include "governance/change_review.hpp"

namespace proofledger {

/// Adds an option that may be repeated, with one value each time.
template <typename Value>
CLI::Option* add_list_option(CLI::App& command, const std::string& name, std::vector<Value>& values,
                             const std::string& type_name, const std::string& description) {
  return command.add_option(name, values, description + "; repeatable")->allow_extra_args(false)->type_name(type_name);
}

/// Adds the options that set the attributes of members, and the custody policy.
void add_attribute_options(CLI::App& command, MembershipEdit& edit);
CLI::Option* add_threshold_option(CLI::App& command, MembershipEdit& edit);
void add_accept_option(CLI::App& command, std::vector<std::string>& accepted_warnings);
CLI::Option* add_release_option(CLI::App& command, const std::string& name, std::optional<ReleaseNumber>& release,
                                const std::string& description);
void add_role_argument(CLI::App& command, std::string& role);
void add_failure_domain_option(CLI::App& command, std::optional<uint32_t>& failure_domain);

/// Adds `warnings` to the JSON and the text of `output`.
void append_warnings(CommandOutput& output, const std::vector<ReviewWarning>& warnings);
/// Adds the keys that made `signatures`, and the threshold of `membership`.
void append_signers(CommandOutput& output, const Membership& membership,
                    std::span<const GovernanceSignature> signatures);

}  // namespace proofledger
