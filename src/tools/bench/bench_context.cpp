#include "bench/bench_context.hpp"

#include "client/development_keys.hpp"
#include "crypto/ed25519_bulk.hpp"
#include "ledger/cosigner_message.hpp"
#include "net/host.hpp"

namespace proofledger {
namespace {

constexpr AccountId fee_wallet = 0;
constexpr AccountId provider_wallet = 1;

}  // namespace

Result<TransferSigner> TransferSigner::create(const BenchContext& context, Duration schedule_length) {
  // An overloaded cluster takes a multiple of the schedule, and an expired transfer would leave a gap in the nonces.
  const Result<Height> expiry_height = context.get_first_client().choose_expiry_height(100 * schedule_length + 1h);
  PROOFLEDGER_RETURN_IF_ERROR(expiry_height);
  return TransferSigner(context, *expiry_height);
}

TransferSigner::TransferSigner(const BenchContext& context, Height expiry_height)
    : chain_id_(context.get_first_client().get_chain().chain_id),
      wallet_seed_(context.wallet_seed),
      expiry_height_(expiry_height),
      run_id_(get_native_random_source().draw_uint64()) {}

Transaction TransferSigner::make_transfer(const PlannedTransfer& transfer, uint64_t index) const {
  const auto reference = std::bit_cast<ClientReference>(std::array{run_id_, index});
  return {.sender = transfer.sender,
          .nonce = transfer.nonce,
          .expiry_height = expiry_height_,
          .operation = Transfer{transfer.recipient, transfer.amount, reference}};
}

void TransferSigner::convert_to_exchange(Transaction& transfer) {
  const auto [recipient, amount, reference, currency] = std::get<Transfer>(transfer.operation);
  const AccountId sender = transfer.sender;
  transfer.operation = AtomicTransfer{
      {{sender, provider_wallet, amount}, {provider_wallet, recipient, amount}, {sender, fee_wallet, 1}}, reference};
}

void TransferSigner::cosign_exchanges(std::span<Transaction> transactions) const {
  std::vector<Transaction*> exchanges;
  std::vector<Hash> digests;
  for (Transaction& transaction : transactions) {
    if (find_kind<AtomicTransfer>(transaction.operation) == nullptr || transaction.sender == provider_wallet) continue;
    exchanges.push_back(&transaction);
    digests.push_back(compute_cosigner_message(compute_cosigned_digest(transaction, chain_id_), provider_wallet));
  }
  if (exchanges.empty()) return;
  const SigningKeyList keys(std::vector(exchanges.size(), derive_development_key(wallet_seed_, provider_wallet)));
  const std::vector<Signature> signatures = keys.sign_digests(digests);
  for (size_t index = 0; index < exchanges.size(); ++index) {
    const Cosignature cosignature{provider_wallet, keys.get_public_keys()[index], signatures[index]};
    exchanges[index]->operation = replace_cosignatures(exchanges[index]->operation, {&cosignature, 1});
  }
}

void TransferSigner::sign_transfers(std::span<Transaction> transactions) const {
  cosign_exchanges(transactions);
  std::vector<KeySeed> seeds;
  seeds.reserve(transactions.size());
  for (const Transaction& transaction : transactions)
    seeds.push_back(derive_development_key(wallet_seed_, transaction.sender));
  sign_transactions(transactions, chain_id_, std::move(seeds));
}

}  // namespace proofledger
