#pragma once

// The commands for the files that collect governance signatures.

#include "base/hex.hpp"
#include "cli/wallet_session.hpp"
#include "files/directory_lock.hpp"
#include "files/key_file.hpp"
#include "files/text_file.hpp"

namespace proofledger {

struct GovernanceSigningOptions {
  std::filesystem::path change_file;
  std::filesystem::path key_file;
  std::string expected_digest;
};

/// Adds a signature to the draft that `load_draft` reads from a path, and replaces the file.
template <typename Draft>
Result<Draft> sign_change_file(const GovernanceSigningOptions& options,
                               const std::function<Result<Draft>(const std::filesystem::path&)>& load_draft) {
  const auto seed = read_key_file(options.key_file);
  PROOFLEDGER_RETURN_IF_ERROR(seed);
  const std::filesystem::path path = std::filesystem::canonical(options.change_file);
  const DirectoryLock lock(path.parent_path());
  Result<Draft> draft = load_draft(path);
  PROOFLEDGER_RETURN_IF_ERROR(draft);
  const std::string digest = format_hex(draft->compute_digest());
  if (!options.expected_digest.empty() && options.expected_digest != digest) {
    return make_error("change_mismatch", "the digest is {}, expected --digest {}", digest, options.expected_digest);
  }
  PROOFLEDGER_RETURN_IF_ERROR(draft->add_signature(SigningKey(*seed)));
  publish_text_file(path, format_change_file(draft->file));
  return draft;
}

/// Adds "review", "sign" and "submit". `Options` has the members sender, change_files, signing and receipt_file.
template <typename Options, typename Action>
void add_change_file_commands(CommandLine& command_line, CLI::App& group, const std::shared_ptr<Options>& options,
                              Action run_review, Action run_sign, Action run_submit) {
  const auto add_command = [&](const char* name, const char* description, Action run) -> CLI::App& {
    return command_line.add_command(group, name, description, [options, run] { return run(*options); });
  };
  constexpr const char* copies_description = "Change file, or several copies with different signatures";

  CLI::App& review = add_command("review", "Verify a change offline, and describe its effects", run_review);
  review.add_option("FILE", options->change_files, copies_description)->required();
  add_genesis_options(review, options->sender.connection);

  CLI::App& sign = add_command("sign", "Add one governance key's signature to a change file, offline", run_sign);
  GovernanceSigningOptions& signing = options->signing;
  sign.add_option("FILE", signing.change_file, "Change file")->required();
  sign.add_option("--key-file", signing.key_file, "A governance key")->required()->type_name("FILE");
  sign.add_option("--digest", signing.expected_digest, "Sign only the change with this digest")->type_name("HEX");
  add_genesis_options(sign, options->sender.connection);

  CLI::App& submit = add_command("submit", "Apply a signed change, and wait until it is final", run_submit);
  submit.add_option("FILE", options->change_files, copies_description)->required();
  add_wallet_options(submit, options->sender, "--from", "Any wallet; it only supplies a nonce");
  add_signing_options(submit, options->sender);
  submit.add_option("--receipt", options->receipt_file, "Write the receipt to this file")->type_name("FILE");
}

}  // namespace proofledger
