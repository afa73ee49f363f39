#include "base/hex.hpp"
#include "cli/commands.hpp"
#include "cli/integer_option.hpp"
#include "cli/operation_command.hpp"
#include "cli/receipt_file.hpp"
#include "cli/receipt_summary.hpp"
#include "cli/time_text.hpp"
#include "client/reservations.hpp"
#include "ledger/amount.hpp"
#include "payout/spreadsheet_amount.hpp"
#include "wallet/reference.hpp"

namespace proofledger {
namespace {

/// The options of all reservation commands, of which one runs.
struct ReservationOptions {
  /// Its wallet is the payer.
  OperationOptions operation;
  AccountId recipient = 0;
  std::optional<AccountId> resolver;
  std::optional<std::string> amount;
  uint64_t duration_seconds = 0;
  std::optional<std::string> reservation_key;
  std::filesystem::path reservation_file;
  LegsOptions legs;
};

Result<Currency> find_reserved_currency(Client& client, const Reservation& reservation) {
  const Result<RegistryAnswer> answer = client.prove_registry();
  PROOFLEDGER_RETURN_IF_ERROR(answer);
  if (const Currency* currency = answer->proof.registry.find_currency(reservation.currency)) return *currency;
  return make_error("unknown_currency", "the registry lacks the currency of the reservation");
}

Result<ReservationState> look_up_option(const ReservationOptions& options, Client& client) {
  const AccountId payer = options.operation.wallet.account_id;
  return derive_payment_id(client.get_chain().chain_id, payer, options.reservation_key.value())
      .and_then([&](const PaymentId& id) { return look_up_reservation(client, payer, id); });
}

/// A resolver whose token cannot read the payer has the payer's receipt instead.
Result<OpenReservation> load_terms(const ReservationOptions& options, Client& client) {
  if (options.reservation_key) {
    return look_up_option(options, client).map([](const ReservationState& state) { return state.terms; });
  }
  if (options.reservation_file.empty())
    return make_error(usage_error_code, "--reservation or --reservation-receipt is required");
  const WalletOptions& payer = options.operation.wallet;
  const auto chain = load_client_chain(payer.connection);
  PROOFLEDGER_RETURN_IF_ERROR(chain);
  const auto checkpoint = parse_checkpoint_option(payer.connection);
  PROOFLEDGER_RETURN_IF_ERROR(checkpoint);
  Result<OpenReservation> terms =
      load_verified_receipt(options.reservation_file, *chain, *checkpoint).and_then(read_reservation_receipt);
  PROOFLEDGER_RETURN_IF_ERROR(terms);
  if (terms->reservation.payer == payer.account_id) return terms;
  return make_error("unknown_reservation", "the payer of --reservation-receipt is wallet {}, expected --from {}",
                    terms->reservation.payer, payer.account_id);
}

Result<CommandOutput> run_creation(const ReservationOptions& options, const WalletConnection& connection) {
  const AccountId payer = options.operation.wallet.account_id;
  const Result<ClientReference> reference = parse_reference_option(options.operation);
  PROOFLEDGER_RETURN_IF_ERROR(reference);
  const Result<FinalAccount> state = connection.prove_account(payer);
  PROOFLEDGER_RETURN_IF_ERROR(state);
  const Result<Amount> amount = parse_amount_option(options.amount.value(), state->currency.decimal_count);
  PROOFLEDGER_RETURN_IF_ERROR(amount);
  return run_operation(options.operation, connection,
                       {.sender = payer,
                        .operation = Reserve{options.recipient, options.resolver.value_or(payer), *amount,
                                             1000 * options.duration_seconds, *reference, state->currency.code},
                        .sender_mode = state->account.mode,
                        .failure_message = "nothing was reserved"});
}

Result<CommandOutput> run_resolution(OperationOptions options, const WalletConnection& connection,
                                     const Operation& operation, const char* failure_message) {
  if (!options.nonce && !options.key.idempotency_key) options.key.idempotency_key = derive_resolution_key(operation);
  const AccountId resolver = find_resolution(operation).value().reservation.resolver;
  return run_operation(options, connection,
                       {.sender = resolver, .operation = operation, .failure_message = failure_message});
}

Result<CommandOutput> run_capture(const ReservationOptions& options, const WalletConnection& connection,
                                  const std::vector<Leg>& legs) {
  if (legs.size() > capture_leg_count_max) {
    return make_error("too_many_legs", "--legs has {} rows, expected at most {}", legs.size(), capture_leg_count_max);
  }
  const Result<OpenReservation> loaded = load_terms(options, *connection.client);
  PROOFLEDGER_RETURN_IF_ERROR(loaded);
  const Reservation& terms = loaded->reservation;
  CaptureReservation capture{terms, terms.amount, legs};
  if (options.amount) {
    const Result<Currency> currency = find_reserved_currency(*connection.client, terms);
    PROOFLEDGER_RETURN_IF_ERROR(currency);
    const Result<Amount> amount = parse_amount_option(*options.amount, currency->decimal_count);
    PROOFLEDGER_RETURN_IF_ERROR(amount);
    if (*amount > terms.amount) {
      return make_error("amount_invalid", "--amount {} exceeds the reserved amount {}", *options.amount,
                        format_amount(terms.amount, currency->decimal_count));
    }
    capture.amount = *amount;
  }
  return run_resolution(options.operation, connection, capture, "the capture paid nothing");
}

Result<CommandOutput> run_void(const ReservationOptions& options, const WalletConnection& connection) {
  return load_terms(options, *connection.client).and_then([&](const OpenReservation& terms) {
    return run_resolution(options.operation, connection, VoidReservation{terms.reservation}, "the void had no effect");
  });
}

Result<CommandOutput> run_status(const ReservationOptions& options, const WalletConnection& connection) {
  const std::filesystem::path& receipt_file = options.operation.receipt_file;
  if (!receipt_file.empty()) PROOFLEDGER_RETURN_IF_ERROR(check_output_file(receipt_file));
  const Result<ReservationState> state = look_up_option(options, *connection.client);
  PROOFLEDGER_RETURN_IF_ERROR(state);
  const auto& [terms, expiry_time_ms] = state->terms;
  const Result<Currency> currency = find_reserved_currency(*connection.client, terms);
  PROOFLEDGER_RETURN_IF_ERROR(currency);
  if (!receipt_file.empty()) {
    PROOFLEDGER_RETURN_IF_ERROR(write_receipt_file(receipt_file, *connection.client, state->receipt.extract_receipt()));
  }
  CommandOutput output{.json = {{"state", state->resolution ? get_resolution_name(*state->resolution) : "open"},
                                {"height", state->receipt.get_height()},
                                {"final_height", state->proof_height},
                                {"payment_id", format_hex(terms.id)},
                                {"payer", terms.payer},
                                {"recipient", terms.recipient},
                                {"resolver", terms.resolver},
                                {"amount", format_amount(terms.amount, currency->decimal_count)},
                                {"currency", get_currency_code(*currency)},
                                {"reference", format_reference(terms.reference)},
                                {"expiry_time", format_utc_time(expiry_time_ms)}}};
  if (const auto* capture = find_kind<CaptureReservation>(state->receipt.transaction.operation)) {
    output.json["captured_amount"] = format_amount(capture->amount, currency->decimal_count);
  }
  return output;
}

Result<CommandOutput> run_expiry(const ReservationOptions& options, const WalletConnection& connection) {
  const Result<OpenReservation> terms = load_terms(options, *connection.client);
  PROOFLEDGER_RETURN_IF_ERROR(terms);
  const Result<SigningContext> context = connection.client->get_signing_context();
  PROOFLEDGER_RETURN_IF_ERROR(context);
  if (choose_expiry_time_ms(*context, {}) <= terms->expiry_time_ms) {
    return make_error("not_authorized", "the reservation cannot expire before {}",
                      format_utc_time(terms->expiry_time_ms));
  }
  const Result<SubmissionResult> result = expire_reservation(*connection.client, terms->reservation);
  PROOFLEDGER_RETURN_IF_ERROR(result);
  if (result->proof) return CommandOutput{.json = summarize_receipt(result->extract_receipt())};
  if (result->refusal != RefusalReason::not_authorized) return tl::unexpected(describe_missing_receipt(*result));
  return make_error("not_authorized", "the reservation is captured or voided; see \"reservation status\"");
}

using Action = Result<CommandOutput> (*)(const ReservationOptions&, const WalletConnection&);

Result<CommandOutput> run_connected(const ReservationOptions& options, Action action) {
  if (!options.legs.file.empty())
    return run_with_legs(options.operation, options.legs, std::bind_front(run_capture, std::cref(options)));
  return connect_wallets(options.operation.wallet).and_then(std::bind_front(action, std::cref(options)));
}

void remove_options(CLI::App& command, std::initializer_list<const char*> names) {
  for (const char* name : names) command.remove_option(command.get_option(name));
}

CLI::Option* add_reservation_option(CLI::App& command, ReservationOptions& options) {
  return command.add_option("--reservation", options.reservation_key, "The idempotency key that created it")
      ->check(validate_idempotency_key)
      ->type_name("KEY");
}

void add_terms_options(CLI::App& command, ReservationOptions& options) {
  CLI::Option* key = add_reservation_option(command, options);
  command
      .add_option("--reservation-receipt", options.reservation_file,
                  "Its receipt, for a token that cannot read the payer")
      ->excludes(key)
      ->type_name("FILE");
}

void add_resolution_options(CLI::App& command, ReservationOptions& options) {
  add_terms_options(command, options);
  add_operation_options(command, options.operation);
  remove_options(command, {"--reference"});
  CLI::Option* key = command.get_option("--idempotency-key");
  key->description("The resolver's key (default: one that the reservation and this command determine)");
  for (const char* name : {"--retry-failed", "--replace-attempt", "--cosigner"}) {
    command.get_option(name)->excludes("--nonce")->remove_needs(key);
  }
}

void add_creation_options(CLI::App& command, ReservationOptions& options) {
  add_operation_options(command, options.operation);
  remove_options(command, {"--attempt", "--nonce", "--cosigner", "--valid-for"});
  command.get_option("--idempotency-key")
      ->description("Names the reservation; a repeat returns the original outcome")
      ->required();
  command.add_option("--to", options.recipient, "The wallet that a capture pays")
      ->transform(make_address_parser())
      ->required()
      ->type_name("ID");
  command.add_option("--amount", options.amount, "In the payer's currency, such as 12.50")
      ->required()
      ->type_name("DECIMAL");
  command.add_option("--valid-for", options.duration_seconds, "Time after which the reservation expires")
      ->transform(make_decimal_range(1, reservation_duration_ms_max / 1000))
      ->required()
      ->type_name("SECONDS");
  command
      .add_option("--resolver", options.resolver, "The only wallet that may capture or void it (default: the payer)")
      ->transform(make_address_parser())
      ->type_name("ID");
}

}  // namespace

void add_reservation_commands(CommandLine& command_line) {
  const auto options = std::make_shared<ReservationOptions>();
  CLI::App& group = command_line.add_group("reservation", "Withhold funds, and pay or release them later");
  const auto add_command = [&](const char* name, const char* description, Action action) -> CLI::App& {
    CLI::App& command = command_line.add_command(group, name, description,
                                                 [options, action] { return run_connected(*options, action); });
    add_wallet_options(command, options->operation.wallet, "--from", "The payer's id or address");
    return command;
  };
  add_creation_options(add_command("create", "Reserve an amount for a recipient", run_creation), *options);

  CLI::App& capture = add_command("capture", "Pay all or part of a reservation, and release the remainder",
                                  [](const ReservationOptions& given, const WalletConnection& connection) {
                                    return run_capture(given, connection, {});
                                  });
  add_resolution_options(capture, *options);
  capture.add_option("--amount", options->amount, "What the recipient gets (default: all)")->type_name("DECIMAL");
  add_legs_options(capture, options->legs, "Up to 15 rows sender,recipient,amount, which apply with the capture");

  CLI::App& voiding = add_command("void", "Release a reservation without paying", run_void);
  add_resolution_options(voiding, *options);
  remove_options(voiding, {"--cosigner"});

  add_terms_options(add_command("expire", "Release an expired reservation, as the leader does by itself", run_expiry),
                    *options);

  CLI::App& status =
      add_command("status", "Print whether a reservation is open, captured, voided or expired", run_status);
  add_reservation_option(status, *options)->required();
  status.add_option("--receipt", options->operation.receipt_file, "Write the receipt of that state to this file")
      ->type_name("FILE");
}

}  // namespace proofledger
