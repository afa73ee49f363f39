#include "cli/operation_command.hpp"
#include "ledger/effects.hpp"
#include "payout/legs_file.hpp"
#include "payout/spreadsheet_amount.hpp"
#include "wallet/draft_planning.hpp"

namespace proofledger {
namespace {

/// A party's token may cover neither wallet of a leg. The file must then name the currency, which the leg's signer sees
/// verified.
Result<Currency> find_leg_currency(const WalletConnection& connection, const LegRow& row) {
  const auto sender_currency = connection.find_readable_currency(row.sender);
  PROOFLEDGER_RETURN_IF_ERROR(sender_currency);
  if (*sender_currency) return **sender_currency;
  const auto recipient_currency = connection.find_readable_currency(row.recipient);
  PROOFLEDGER_RETURN_IF_ERROR(recipient_currency);
  if (*recipient_currency) return **recipient_currency;
  const Result<RegistryAnswer> answer = connection.client->prove_registry();
  PROOFLEDGER_RETURN_IF_ERROR(answer);
  for (const Currency& currency : answer->proof.registry.currencies) {
    if (get_currency_code(currency) == row.currency) return currency;
  }
  return make_error("unknown_currency",
                    "the token may read neither wallet, so a column \"currency\" must name a currency of the registry");
}

Status check_different_legs(const AtomicTransfer& transfer, const TransactionKey& key, const Operation& earlier) {
  const auto* earlier_transfer = find_kind<AtomicTransfer>(earlier);
  if (earlier_transfer == nullptr || !std::ranges::is_permutation(earlier_transfer->legs, transfer.legs)) return {};
  return make_error("possible_duplicate",
                    "wallet {0} has sent these legs with nonce {1}, so nothing was sent now; for the outcome, run "
                    "\"wallet status --wallet {0} --nonce {1}\"",
                    key.sender, key.nonce);
}

/// For a token that may not look up every sender's nonce. An applied transfer is in the statement of each party.
Status check_party_statement(const WalletConnection& connection, const AtomicTransfer& transfer,
                             const TransactionKey& key) {
  Status status;
  Status scan_status;
  for (const Leg& leg : transfer.legs) {
    for (const AccountId account_id : {leg.sender, leg.recipient}) {
      Wallet wallet = connection.make_wallet(account_id);
      scan_status = scan_whole_statement(wallet, [&](const OutcomeEntry& entry) {
        if (status && entry.record.sender != key.sender && entry.record.first_nonce == key.nonce)
          status = check_different_legs(transfer, {entry.record.sender, key.nonce}, entry.operation);
      });
      if (scan_status || !status) return status;
      if (scan_status.error().code != "forbidden") return scan_status;
    }
  }
  return scan_status;
}

/// A nonce belongs to one wallet, and the default one changes if the rows are reordered.
Status check_other_senders(const WalletConnection& connection, const AtomicTransfer& transfer,
                           const TransactionKey& key) {
  bool has_forbidden_sender = false;
  for (const AccountId account_id : list_cosigners(key.sender, transfer)) {
    const Result<LookupAnswer> answer = connection.make_wallet(account_id).look_up_nonce(key.nonce);
    if (!answer && answer.error().code == "forbidden") {
      has_forbidden_sender = true;
      continue;
    }
    PROOFLEDGER_RETURN_IF_ERROR(answer);
    if (!answer->receipt && !answer->pending) continue;
    const Transaction& earlier = answer->receipt ? answer->receipt->transaction : answer->pending->transaction;
    PROOFLEDGER_RETURN_IF_ERROR(check_different_legs(transfer, {account_id, key.nonce}, earlier.operation));
  }
  return has_forbidden_sender ? check_party_statement(connection, transfer, key) : Status();
}

Error add_sender_advice(Error error) {
  if (error.code != "possible_duplicate") error.message += "; give --from, the wallet that --nonce belongs to";
  return error;
}

}  // namespace

Result<CommandOutput> run_atomic_transfer(const OperationOptions& options, const std::filesystem::path& legs_file,
                                          char decimal_separator, std::optional<AccountId> sender) {
  const Result<ClientReference> reference = parse_reference_option(options);
  PROOFLEDGER_RETURN_IF_ERROR(reference);
  if (!options.receipt_file.empty()) PROOFLEDGER_RETURN_IF_ERROR(check_output_file(options.receipt_file, {legs_file}));
  const Result<LegsFile> file = read_legs_file(legs_file);
  PROOFLEDGER_RETURN_IF_ERROR(file);
  const Result<WalletConnection> connection = connect_wallets(options.wallet);
  PROOFLEDGER_RETURN_IF_ERROR(connection);
  const Result<std::vector<Leg>> legs =
      convert_legs(legs_file, *file, decimal_separator, std::bind_front(find_leg_currency, std::cref(*connection)));
  PROOFLEDGER_RETURN_IF_ERROR(legs);
  const AtomicTransfer transfer{*legs, *reference};
  if (sender) return run_operation(options, *connection, *sender, transfer);
  const AccountId default_sender = choose_default_sender(transfer, options.nonce, !options.draft_file.empty());
  if (options.nonce) {
    PROOFLEDGER_RETURN_IF_ERROR(
        check_other_senders(*connection, transfer, {default_sender, *options.nonce}).map_error(add_sender_advice));
  }
  return run_operation(options, *connection, default_sender, transfer, "--from");
}

}  // namespace proofledger
