// Pays 12.50 from wallet 0 to wallet 1 of a local cluster, verifies the receipt offline, and proves the recipient's
// balance. A second run has the same idempotency key, and so pays nothing.

#include <iostream>

#include "api/json.hpp"
#include "client/development_keys.hpp"
#include "client/payer.hpp"
#include "client/receipt_verification.hpp"
#include "files/key_file.hpp"

namespace {

using namespace proofledger;

/// Needs only the genesis: anyone who is given `receipt_text` can run it, without a connection.
Status verify_receipt_text(const std::shared_ptr<const ChainContext>& genesis, const std::string& receipt_text) {
  const auto file = parse_receipt_file(receipt_text);
  PROOFLEDGER_RETURN_IF_ERROR(file);
  EpochHistory epochs(genesis);
  PROOFLEDGER_RETURN_IF_ERROR(epochs.add_handovers(file->handovers));
  return FinalityVerifier(epochs).verify_receipt(file->receipt);
}

Status run_example(const std::filesystem::path& cluster_directory) {
  const auto chain = load_genesis_file(cluster_directory / "genesis.json");
  PROOFLEDGER_RETURN_IF_ERROR(chain);
  const auto wallet_seed = read_key_file(cluster_directory / "wallet-seed.key");
  PROOFLEDGER_RETURN_IF_ERROR(wallet_seed);
  const auto client = Client::create(*chain);
  PROOFLEDGER_RETURN_IF_ERROR(client);

  const Transfer transfer{.recipient = 1, .amount = 1250, .currency = {'U', 'S', 'D'}};
  const auto payment = make_keyed_payment((*chain)->chain_id, 0, "invoice-1042", transfer);
  PROOFLEDGER_RETURN_IF_ERROR(payment);
  const PaymentResult result = Payer(**client, 0, {derive_development_key(*wallet_seed, 0)}).send_payment(*payment);
  if (result.error) return tl::unexpected(*result.error);
  std::cout << get_payment_status_name(result.status) << " at height " << result.receipt.get_height() << '\n';

  const Receipt receipt = result.receipt.extract_receipt();
  const std::string receipt_text =
      format_receipt_file(receipt, list_receipt_handovers((*client)->get_epochs(), receipt));
  PROOFLEDGER_RETURN_IF_ERROR(verify_receipt_text(*chain, receipt_text));
  std::cout << "receipt verified\n";

  return (*client)->prove_account(1).map([](const AccountProofAnswer& answer) {
    std::cout << "balance " << answer.proof.account.balance << " at height " << answer.finality.headers.front().height
              << '\n';
  });
}

}  // namespace

int main(int argument_count, char** arguments) try {
  const Status status =
      argument_count == 2 ? run_example(arguments[1]) : make_error("usage_invalid", "expected a cluster directory");
  if (!status) std::cerr << status.error().code << ": " << status.error().message << '\n';
  return status ? 0 : 1;
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
