#include "bench/bench_context.hpp"

#include "client/development_keys.hpp"
#include "crypto/ed25519_bulk.hpp"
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
  return context.get_first_client().get_signing_context().map(
      [&](const SigningContext& signing) { return TransferSigner(context, *expiry_height, signing.generation); });
}

TransferSigner::TransferSigner(const BenchContext& context, Height expiry_height, uint64_t generation)
    : chain_id_(context.get_first_client().get_chain().chain_id),
      wallet_seed_(context.wallet_seed),
      provider_key_(SigningKey(derive_development_key(wallet_seed_, provider_wallet)).get_public_key()),
      expiry_height_(expiry_height),
      generation_(std::make_shared<std::atomic<uint64_t>>(generation)),
      run_id_(get_native_random_source().draw_uint64()) {}

Transaction TransferSigner::make_transfer(const PlannedTransfer& transfer, uint64_t index) const {
  const auto reference = std::bit_cast<ClientReference>(std::array{run_id_, index});
  return {.sender = transfer.sender,
          .nonce = transfer.nonce,
          .expiry_height = expiry_height_,
          .operation = Transfer{transfer.recipient, transfer.amount, reference, transfer.currency},
          .format = TransactionFormat::version_2,
          .generation = *generation_};
}

void TransferSigner::convert_to_exchange(Transaction& transfer) const {
  const auto [recipient, amount, reference, currency] = std::get<Transfer>(transfer.operation);
  const AccountId sender = transfer.sender;
  transfer.operation = AtomicTransfer{{{sender, provider_wallet, amount, currency},
                                       {provider_wallet, recipient, amount, currency},
                                       {sender, fee_wallet, 1, currency}},
                                      reference};
  if (sender != provider_wallet)
    set_cosignature(transfer, {.account_id = provider_wallet, .public_key = provider_key_});
}

void TransferSigner::cosign_exchanges(std::span<Transaction> transactions) const {
  std::vector<Transaction*> exchanges;
  std::vector<Hash> digests;
  for (Transaction& transaction : transactions) {
    if (get_cosignatures(transaction.operation).empty()) continue;
    exchanges.push_back(&transaction);
    digests.push_back(compute_signed_message(transaction, chain_id_, provider_wallet));
  }
  if (exchanges.empty()) return;
  const SigningKeyList keys(std::vector(exchanges.size(), derive_development_key(wallet_seed_, provider_wallet)));
  const std::vector<Signature> signatures = keys.sign_digests(digests);
  for (size_t index = 0; index < exchanges.size(); ++index)
    set_cosignature(*exchanges[index], {provider_wallet, provider_key_, signatures[index]});
}

void TransferSigner::sign_transfers(std::span<Transaction> transactions) const {
  std::vector<KeySeed> seeds;
  seeds.reserve(transactions.size());
  for (const Transaction& transaction : transactions)
    seeds.push_back(derive_development_key(wallet_seed_, transaction.sender));
  sign_transactions(transactions, chain_id_, std::move(seeds));
  // A cosignature covers the sender's public key, which is set now.
  cosign_exchanges(transactions);
}

Status TransferSigner::renew_signatures(Client& client, std::span<Submission> submissions) const {
  PROOFLEDGER_RETURN_IF_ERROR(client.prove_registry());
  const Result<SigningContext> signing = client.get_signing_context();
  PROOFLEDGER_RETURN_IF_ERROR(signing);
  *generation_ = signing->generation;
  std::vector<Transaction> transactions(submissions.size());
  std::ranges::transform(submissions, transactions.begin(), &Submission::transaction);
  for (Transaction& transaction : transactions) transaction.generation = signing->generation;
  sign_transfers(transactions);
  for (size_t index = 0; index < submissions.size(); ++index) submissions[index].transaction = transactions[index];
  return {};
}

}  // namespace proofledger
