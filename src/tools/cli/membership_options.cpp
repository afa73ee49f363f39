#include "cli/membership_options.hpp"

#include "chain/public_key_text.hpp"
#include "cli/integer_option.hpp"

namespace proofledger {

void add_attribute_options(CLI::App& command, MembershipEdit& edit) {
  command.footer("MEMBER is a name such as validator-3, an identity key, or the path of a member file.");
  command.add_option("--default-stake", edit.default_stake, "Stake of each new validator (default: 1)")
      ->transform(make_decimal_range(1, total_stake_max))
      ->type_name("N");
  add_list_option(command, "--stake", edit.stake_assignments, "MEMBER=N", "Set a validator's stake");
  add_list_option(command, "--address", edit.address_assignments, "MEMBER=HOST:PORT",
                  "Set an address; a validator's may be empty");
  add_list_option(command, "--failure-domain", edit.failure_domain_assignments, "MEMBER=N",
                  "Set a holder's failure domain");
  add_list_option(command, "--home-producer", edit.home_producer_assignments, "MEMBER=MEMBER",
                  "Set a prover's producer (default: the one with the fewest provers)");
  const auto add_count = [&](const char* name, std::optional<uint32_t>& count, const char* description) {
    command.add_option(name, count, description)->transform(make_decimal_range(0, producer_count_max))->type_name("N");
  };
  add_count("--custody-holders", edit.custody_signer_count, "Holders that must attest each block");
  add_count("--custody-failure-domains", edit.custody_failure_domain_count, "Failure domains that those must span");
  add_count("--custody-archives", edit.custody_archive_count, "Archives that must be among them");
}

CLI::Option* add_threshold_option(CLI::App& command, MembershipEdit& edit) {
  return command
      .add_option("--governance-threshold", edit.governance_threshold, "Governance keys that must sign a change")
      ->transform(make_decimal_range(1, governance_key_count_max))
      ->type_name("N");
}

void add_accept_option(CLI::App& command, std::vector<std::string>& accepted_warnings) {
  add_list_option(command, "--accept", accepted_warnings, "CODE", "Continue despite this warning")->delimiter(',');
}

CLI::Option* add_release_option(CLI::App& command, const std::string& name, std::optional<ReleaseNumber>& release,
                                const std::string& description) {
  const auto assign = [name, &release](const std::string& text) {
    const Result<ReleaseNumber> parsed = parse_release(text);
    if (!parsed) throw CLI::ValidationError(name, parsed.error().message);
    release = *parsed;
  };
  return command.add_option_function<std::string>(name, assign, description)->type_name("MAJOR.MINOR");
}

void add_role_argument(CLI::App& command, std::string& role) {
  command.add_option("ROLE", role, "The node's role")
      ->required()
      ->check(CLI::IsMember({"validator", "producer", "archive", "prover", "aggregator"}));
}

void add_failure_domain_option(CLI::App& command, std::optional<uint32_t>& failure_domain) {
  command
      .add_option("--failure-domain", failure_domain, "Of a producer or archive: equal for those that fail together")
      ->transform(make_decimal_range(0, UINT32_MAX))
      ->type_name("N");
}

void append_warnings(CommandOutput& output, const std::vector<ReviewWarning>& warnings) {
  boost::json::array& list = output.json["warnings"].emplace_array();
  for (const auto& [code, message] : warnings) {
    list.push_back({{"code", code}, {"message", message}});
    output.text += fmt::format("Warning: {}\n", message);
  }
}

void append_signers(CommandOutput& output, const Membership& membership,
                    std::span<const GovernanceSignature> signatures) {
  output.text +=
      fmt::format("It has {} of the {} required signatures.\n", signatures.size(), membership.governance_threshold);
  boost::json::array signers;
  for (const GovernanceSignature& signature : signatures) {
    const std::string signer = format_public_key(membership.governance_keys[signature.key_index]);
    output.text += fmt::format("  {}\n", signer);
    signers.emplace_back(signer);
  }
  output.json["signers"] = std::move(signers);
  output.json["governance_threshold"] = membership.governance_threshold;
}

}  // namespace proofledger
