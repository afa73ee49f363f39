#include "cli/signed_redemptions.hpp"

#include <sstream>

#include "base/hex.hpp"
#include "files/directory_lock.hpp"
#include "files/text_file.hpp"
#include "ledger/transaction_format.hpp"
#include "net/host.hpp"
#include "wallet/deal_nonce.hpp"

namespace proofledger {
namespace {

namespace fs = std::filesystem;

Result<fs::path> choose_record_directory(const ConnectionOptions& options) {
  if (!options.cluster_directory.empty()) return fs::absolute(options.cluster_directory / "signed-redemptions");
  const char* home_directory = ::secure_getenv("HOME");
  if (home_directory == nullptr || *home_directory == '\0')
    return make_error(usage_error_code, "signing a redemption with a reference needs HOME or --cluster for its record");
  return fs::absolute(fs::path(home_directory) / ".local/state/proofledger/signed-redemptions");
}

Status check_other_issuer(const WalletConnection* connection, const Operation& redemption, const TransactionKey& key,
                          const fs::path& path) {
  if (connection != nullptr) {
    Wallet issuer = connection->make_wallet(key.sender);
    const Result<bool> is_used = prove_attempt_used(issuer, redemption, key.nonce);
    if (is_used ? *is_used : is_used.error().code != "forbidden") return is_used.map([](bool) {});
  }
  return make_error("possible_duplicate",
                    "this redemption and reference were signed for nonce {} of wallet {}, another issuer, and both "
                    "could execute; only if that transaction has failed or expired, delete {} and sign again",
                    key.nonce, key.sender, path.string());
}

}  // namespace

Status record_signed_redemption(const ConnectionOptions& options, const WalletConnection* connection,
                                const Hash& chain_id, const Transaction& transaction) {
  if (find_kind<Redeem>(transaction.operation) == nullptr || !is_deal(transaction)) return {};
  const Result<fs::path> directory = choose_record_directory(options);
  PROOFLEDGER_RETURN_IF_ERROR(directory);
  get_native_file_system().create_directories(*directory);
  const DirectoryLock lock(*directory);
  Writer writer;
  writer.write(chain_id);
  write_operation(writer, normalize_deal(transaction.operation), TransactionFormat::version_1);
  const fs::path path =
      *directory / format_hex(hash_bytes(HashDomain("proofledger signed redemption"), writer.get_bytes()));
  // One line for each signature, with its issuer and nonce.
  const Result<std::string> text = fs::exists(path) ? read_text_file(path) : std::string();
  PROOFLEDGER_RETURN_IF_ERROR(text);
  std::istringstream lines(*text);
  for (std::string line; std::getline(lines, line);) {
    TransactionKey key;
    if (!(std::istringstream(line) >> key.sender >> key.nonce))
      return make_error("file_unreadable", "{} has a line that is not an issuer and a nonce", path.string());
    if (key.sender != transaction.sender)
      PROOFLEDGER_RETURN_IF_ERROR(check_other_issuer(connection, transaction.operation, key, path));
  }
  replace_text_file(path, fmt::format("{} {}\n{}", transaction.sender, transaction.nonce, *text), Durability::synced);
  return {};
}

}  // namespace proofledger
