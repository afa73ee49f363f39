#include "cli/commands.hpp"
#include "cli/connection_options.hpp"
#include "cli/receipt_file.hpp"
#include "cli/receipt_summary.hpp"

namespace proofledger {
namespace {

struct VerifyOptions {
  std::filesystem::path receipt_file;
  ConnectionOptions connection;
};

Result<CommandOutput> run_verify(const VerifyOptions& options) {
  const auto chain = load_client_chain(options.connection);
  PROOFLEDGER_RETURN_IF_ERROR(chain);
  const auto checkpoint = parse_checkpoint_option(options.connection);
  PROOFLEDGER_RETURN_IF_ERROR(checkpoint);
  const Result<Receipt> receipt = load_verified_receipt(options.receipt_file, *chain, *checkpoint);
  PROOFLEDGER_RETURN_IF_ERROR(receipt);
  return CommandOutput{.json = summarize_receipt(*receipt)};
}

}  // namespace

void add_receipt_commands(CommandLine& command_line) {
  const auto options = std::make_shared<VerifyOptions>();
  CLI::App& command = command_line.add_command(command_line.add_group("receipt", "Work with receipt files"), "verify",
                                               "Verify a receipt offline against the genesis, and print its outcome",
                                               [options] { return run_verify(*options); });
  command.add_option("file", options->receipt_file, "Receipt, as written by transfer --receipt")
      ->required()
      ->type_name("FILE");
  add_genesis_options(command, options->connection);
  add_checkpoint_option(command, options->connection);
}

}  // namespace proofledger
