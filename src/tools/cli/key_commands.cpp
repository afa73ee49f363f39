#include "chain/public_key_text.hpp"
#include "cli/commands.hpp"
#include "cli/retired_keys.hpp"
#include "cli/wallet_session.hpp"
#include "files/key_file.hpp"
#include "net/host.hpp"

namespace proofledger {
namespace {

struct RotationOptions {
  WalletOptions wallet;
  std::filesystem::path new_key_file;
};

/// The key is durable when this returns.
Result<KeySeed> create_key_file(const std::filesystem::path& path) {
  KeySeed seed;
  get_native_random_source().fill_bytes(seed.bytes);
  return write_key_file(std::filesystem::absolute(path), seed).map([&] { return seed; });
}

/// A file that was just copied may not be on disk yet.
Result<KeySeed> read_durable_key_file(const std::filesystem::path& path) {
  return read_key_file(path).map([&](const KeySeed& seed) {
    get_native_file_system().open_file(path, OpenMode::read_only)->sync();
    get_native_file_system().sync_directory(std::filesystem::canonical(path).parent_path());
    return seed;
  });
}

CommandOutput describe_key(const KeySeed& seed) {
  return {.json = {{"public_key", format_public_key(SigningKey(seed).get_public_key())}}};
}

/// Fails with the commands that rotate with the approval of governance, if the rotation needs that.
Status check_payments_resumed(const RotationOptions& options, const WalletSession& session, const PublicKey& new_key) {
  return check_payments_resumed(
      *session.client,
      fmt::format(
          "the new key. Run \"wallet signers remove --wallet {} --public-key {} --draft FILE\". Governance then "
          "runs \"transaction approve FILE\", and you \"transaction sign FILE --key-file {}\", both with "
          "--wallet and --kind set_signers, and \"transaction submit\"",
          options.wallet.account_id, format_public_key(new_key),
          get_retired_key_file(options.new_key_file, session.state.account.key).string()));
}

// The new key is on disk before the rotation is signed, and the old file is never touched. Whatever happens, one of the
// two files has the valid key, and the same command finishes the rotation.
Result<CommandOutput> run_rotation(const RotationOptions& options, const KeySeed& seed) {
  Result<WalletSession> session = open_wallet(options.wallet, seed);
  PROOFLEDGER_RETURN_IF_ERROR(session);
  PROOFLEDGER_RETURN_IF_ERROR(
      session->wallet.prove_current_account().map([&](const FinalAccount& state) { session->state = state; }));
  if (find_signers(session->state.account.controls) != nullptr)
    return make_error(usage_error_code, "wallet {} has signers; see \"wallet signers set\"", options.wallet.account_id);
  const Status key_status = session->wallet.check_key(session->state.account);
  const bool has_new_key_file = std::filesystem::exists(options.new_key_file);
  if (!has_new_key_file) PROOFLEDGER_RETURN_IF_ERROR(key_status);
  const Result<KeySeed> new_seed =
      has_new_key_file ? read_durable_key_file(options.new_key_file) : create_key_file(options.new_key_file);
  PROOFLEDGER_RETURN_IF_ERROR(new_seed);
  const PublicKey new_key = SigningKey(*new_seed).get_public_key();

  Result<Height> height = session->state.height;
  if (new_key != session->state.account.key) {
    // The owner signs with the new key, and a restore has returned the wallet to a retired one.
    if (const auto path = get_retired_key_file(options.new_key_file, session->state.account.key);
        new_key == SigningKey(seed).get_public_key() && std::filesystem::exists(path)) {
      const Result<KeySeed> retired_seed = read_key_file(path);
      PROOFLEDGER_RETURN_IF_ERROR(retired_seed);
      if (SigningKey(*retired_seed).get_public_key() == session->state.account.key)
        return run_rotation(options, *retired_seed);
    }
    PROOFLEDGER_RETURN_IF_ERROR(key_status);
    PROOFLEDGER_RETURN_IF_ERROR(save_retired_keys(seed, options.wallet.key_file, options.new_key_file));
    print_progress(fmt::format("keep {} with the new key file: a restore of the cluster can lose this rotation",
                               get_retired_key_directory(options.new_key_file).string()));
    PROOFLEDGER_RETURN_IF_ERROR(check_payments_resumed(options, *session, new_key));
    height = session->wallet.rotate_key(new_key);
  } else if (key_status) {
    return make_error(usage_error_code,
                      "--new-key-file {} has the key that signs the rotation, which the wallet has already",
                      options.new_key_file.string());
  }
  if (!height)
    return make_error(height.error().code, "{}; keep both key files, and repeat the command", height.error().message);
  return CommandOutput{.json = {{"wallet", options.wallet.account_id},
                                {"public_key", format_public_key(new_key)},
                                {"key_file", options.new_key_file.string()},
                                {"height", *height}}};
}

}  // namespace

void add_key_commands(CommandLine& command_line) {
  const auto path = std::make_shared<std::filesystem::path>();
  CLI::App& group = command_line.add_group("key", "Work with wallet key files");
  command_line
      .add_command(group, "create", "Write a new key that only its owner can read, and print its public key",
                   [path] { return create_key_file(*path).map(describe_key); })
      .add_option("file", *path, "Must not exist")
      ->required()
      ->type_name("FILE");
  command_line
      .add_command(group, "show", "Print the public key of a key file",
                   [path] { return read_key_file(*path).map(describe_key); })
      .add_option("file", *path, "Key file")
      ->required()
      ->type_name("FILE");

  const auto options = std::make_shared<RotationOptions>();
  CLI::App& command = command_line.add_command(group, "rotate", "Replace the key of a wallet", [options] {
    return load_wallet_key(options->wallet).and_then([&](const KeySeed& seed) { return run_rotation(*options, seed); });
  });
  add_wallet_options(command, options->wallet);
  add_signing_options(command, options->wallet);
  command.add_option("--new-key-file", options->new_key_file, "The new key; created if the file does not exist")
      ->required()
      ->type_name("FILE");
}

}  // namespace proofledger
