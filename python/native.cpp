// The module proofledger._native. Every call that waits for the network runs as a Task. Outcomes cross as JSON, and
// proofledger/_native.pyi has the signatures.

#include <pybind11/pybind11.h>
#include <pybind11/stl.h>

#include <boost/json/serialize.hpp>

#include "api/json.hpp"
#include "base/hex.hpp"
#include "client/development_keys.hpp"
#include "client/payer.hpp"
#include "client/receipt_verification.hpp"
#include "files/key_file.hpp"
#include "ledger/address.hpp"
#include "ledger/amount.hpp"
#include "stream/outcome_json.hpp"
#include "task.hpp"
#include "wallet/reference.hpp"
#include "wallet/wallet.hpp"

namespace proofledger {
namespace {

namespace py = pybind11;

constexpr unsigned network_thread_count = 1;

/// Becomes proofledger.LedgerError.
struct LedgerException : std::exception {
  explicit LedgerException(Error cause) : error(std::move(cause)) {}

  Error error;
};

template <typename Value>
Value take_value(Result<Value> result) {
  if (!result) throw LedgerException(std::move(result.error()));
  if constexpr (!std::is_void_v<Value>) return std::move(*result);
}

// NOLINTNEXTLINE(performance-unnecessary-value-param): pybind11 requires this signature.
void translate_exception(std::exception_ptr pointer) {
  try {
    if (pointer) std::rethrow_exception(pointer);
  } catch (const LedgerException& exception) {
    const Error& error = exception.error;
    const py::object type = py::module_::import("proofledger.errors").attr("LedgerError");
    // A message may quote bytes that are not UTF-8.
    const py::object message = py::bytes(error.message).attr("decode")("utf-8", "replace");
    PyErr_SetObject(type.ptr(), type(error.code.get_name(), message, is_transient_error(error)).ptr());
  }
}

std::optional<PinnedCheckpoint> parse_checkpoint(const std::optional<std::string>& text) {
  return text ? std::optional(take_value(parse_pinned_checkpoint(*text))) : std::nullopt;
}

ClientPtr create_client(const std::string& genesis_file, const std::vector<std::string>& endpoints,
                        const std::optional<std::string>& token_file, const std::optional<std::string>& checkpoint,
                        std::optional<uint64_t> timeout_ms) {
  const auto chain = take_value(load_genesis_file(genesis_file));
  ClientOptions options{.producer_addresses = endpoints,
                        .network_thread_count = network_thread_count,
                        .stop_token = NativeThreads::get_instance().get_stop_token()};
  ClientSettings& settings = options.settings;
  if (token_file) settings.token = take_value(read_secret_file(*token_file, "token"));
  // Any other secret, such as a key, must not reach a producer.
  if (token_file && !settings.token.starts_with("plt_"))
    throw LedgerException({"token_file_invalid", fmt::format("{} has no token", *token_file)});
  settings.checkpoint = parse_checkpoint(checkpoint);
  settings.submission_timeout = timeout_ms ? *timeout_ms * 1ms : choose_receipt_timeout(chain->genesis.proof_profile);
  settings.query_timeout = std::min(settings.query_timeout, settings.submission_timeout);
  return share_client(take_value(Client::create(chain, options)));
}

/// What the outcomes of one call and epoch share.
struct OutcomeContext {
  Registry registry;
  std::vector<Handover> handovers;
};

/// A verified outcome, which is formatted only on demand. It keeps no connection open.
struct OutcomeHandle {
  SubmissionResult receipt;
  std::optional<WalletEffect> effect;
  std::shared_ptr<const OutcomeContext> context;

  std::string format_json() const {
    return boost::json::serialize(format_outcome_json(receipt, context->registry, effect));
  }
  std::string format_receipt() const { return format_receipt_file(receipt.extract_receipt(), context->handovers); }
};

class OutcomeFactory {
 public:
  OutcomeFactory(const EpochSource& epochs, const Registry& registry) : epochs_(epochs), registry_(registry) {}

  OutcomeHandle make_outcome(SubmissionResult receipt, const std::optional<WalletEffect>& effect = {}) {
    auto& context = contexts_[receipt.proof->finality.certificate.vote.epoch];
    if (!context) {
      context = std::make_shared<const OutcomeContext>(
          OutcomeContext{registry_, list_receipt_handovers(epochs_, receipt.extract_receipt())});
    }
    return {std::move(receipt), effect, context};
  }

 private:
  const EpochSource& epochs_;
  const Registry& registry_;
  std::map<Epoch, std::shared_ptr<const OutcomeContext>> contexts_;
};

OutcomeHandle verify_receipt_text(const std::string& text, const std::string& genesis_file,
                                  const std::optional<std::string>& checkpoint) {
  const auto chain = take_value(load_genesis_file(genesis_file));
  const ReceiptFile file = take_value(parse_receipt_file(text));
  EpochHistory epochs(chain, parse_checkpoint(checkpoint));
  take_value(epochs.add_handovers(file.handovers));
  take_value(FinalityVerifier(epochs).verify_receipt(file.receipt));
  const Registry registry = make_genesis_registry(chain->genesis);
  return OutcomeFactory(epochs, registry)
      .make_outcome({.status = SubmissionStatus::finalized,
                     .transaction = file.receipt.transaction,
                     .proof = std::make_shared<const OutcomeProof>(file.receipt.proof)});
}

/// The key, the recipient, the amount and the reference.
using PaymentFields = std::tuple<std::string, std::string, std::string, std::string>;
/// The status, the attempt, is_repeat, the outcome, and the code, message and is_transient of the error.
using ResultFields = std::tuple<std::string, uint16_t, bool, std::optional<OutcomeHandle>,
                                std::optional<std::tuple<std::string, std::string, bool>>>;

/// Thread-safe.
class WalletHandle {
 public:
  WalletHandle(ClientPtr client, AccountId account_id, const std::optional<std::string>& key_file,
               const std::optional<std::string>& wallet_seed_file)
      : client_(std::move(client)),
        account_id_(account_id),
        key_seed_(load_key(account_id, key_file, wallet_seed_file)),
        payer_(*client_, account_id, {.key_seed = key_seed_}) {
    Wallet wallet = make_wallet();
    const FinalAccount state = take_value(wallet.prove_account());
    if (key_seed_) take_value(wallet.check_key(state.account));
    currency_ = state.currency;
    registry_ = take_value(client_->prove_registry()).proof.registry;
  }

  const ClientPtr& get_client() const { return client_; }
  std::string get_currency() const { return {currency_.code.data(), currency_.code.size()}; }

  /// Returns the balance, the available balance and the height.
  std::tuple<std::string, std::string, Height> prove_balance() const {
    const FinalAccount state = take_value(make_wallet().prove_account());
    return {format_amount(state.account.balance, currency_.decimal_count),
            format_amount(state.account.get_available_balance(), currency_.decimal_count), state.height};
  }

  /// The error names the key of the first invalid payment.
  std::vector<KeyedPayment> prepare_payments(const std::vector<PaymentFields>& fields, bool retries_failed) const {
    if (!key_seed_) throw LedgerException({"read_only", "the wallet has neither key_file nor wallet_seed_file"});
    std::vector<KeyedPayment> payments;
    for (const PaymentFields& payment : fields) {
      payments.push_back(take_value(make_payment(payment).map_error([&](const Error& error) {
        return Error{error.code, fmt::format("key {:?}: {}", std::get<0>(payment), error.message)};
      })));
      payments.back().retries_failed = retries_failed;
    }
    return payments;
  }

  std::vector<ResultFields> send_payments(std::span<const KeyedPayment> payments) const {
    OutcomeFactory factory(client_->get_epochs(), registry_);
    std::vector<ResultFields> results;
    for (PaymentResult& result : payer_.send_payments(payments))
      results.push_back(convert_result(std::move(result), factory));
    return results;
  }

  ResultFields look_up_key(const std::string& key) const {
    OutcomeFactory factory(client_->get_epochs(), registry_);
    const KeyedPayment payment =
        take_value(make_keyed_payment(client_->get_chain().chain_id, account_id_, key, CancelId()));
    return convert_result(take_value(payer_.look_up_key(payment)), factory);
  }

  std::string derive_id(const std::string& key) const {
    return format_hex(take_value(derive_payment_id(client_->get_chain().chain_id, account_id_, key)));
  }

 private:
  static std::optional<KeySeed> load_key(AccountId account_id, const std::optional<std::string>& key_file,
                                         const std::optional<std::string>& wallet_seed_file) {
    if (key_file) return take_value(read_key_file(*key_file));
    if (!wallet_seed_file) return std::nullopt;
    return derive_development_key(take_value(read_key_file(*wallet_seed_file)), account_id);
  }

  static ResultFields convert_result(PaymentResult result, OutcomeFactory& factory) {
    ResultFields fields{get_payment_status_name(result.status), result.attempt, result.is_repeat, {}, {}};
    if (result.receipt.proof) std::get<3>(fields) = factory.make_outcome(std::move(result.receipt));
    if (const std::optional<Error>& error = result.error)
      std::get<4>(fields).emplace(error->code.get_name(), error->message, is_transient_error(*error));
    return fields;
  }

  Wallet make_wallet() const { return {*client_, account_id_, key_seed_, client_->get_settings().query_timeout}; }

  Result<KeyedPayment> make_payment(const PaymentFields& fields) const {
    const auto& [key, recipient_text, amount_text, reference_text] = fields;
    const Result<AccountId> recipient = parse_address(recipient_text);
    PROOFLEDGER_RETURN_IF_ERROR(recipient);
    const Result<Amount> amount = parse_amount(amount_text, currency_.decimal_count);
    PROOFLEDGER_RETURN_IF_ERROR(amount);
    if (*amount == 0) return make_error("amount_invalid", "amount {} is not positive", amount_text);
    return encode_reference(reference_text).and_then([&, &key = key](const ClientReference& reference) {
      return make_keyed_payment(client_->get_chain().chain_id, account_id_, key,
                                Transfer{*recipient, *amount, reference, currency_.code});
    });
  }

  ClientPtr client_;
  AccountId account_id_;
  std::optional<KeySeed> key_seed_;
  Payer payer_;
  Currency currency_;
  Registry registry_;
};

/// Checked payments that are not sent yet.
struct PreparedPayments {
  std::vector<KeyedPayment> payments;
};

/// Each outcome with its cursor, the cursor after them, and whether the page ends a round.
using StreamPage = std::tuple<std::vector<std::pair<OutcomeHandle, std::string>>, std::string, bool>;

/// Not thread-safe.
class PageReader {
 public:
  PageReader(ClientPtr client, std::optional<AccountId> account_id, const std::optional<std::string>& cursor,
             std::optional<Height> first_height)
      : client_(std::move(client)) {
    std::optional<OutcomeCursor> start;
    if (first_height) start = {.position = {std::max<Height>(*first_height, 1), 0}};
    if (cursor) start = take_value(parse_outcome_cursor(*cursor));
    stream_ = take_value(OutcomeStream::open(*client_, account_id, start));
  }

  const ClientPtr& get_client() const { return client_; }
  std::string format_cursor() const { return format_outcome_cursor(stream_->get_cursor()); }

  Result<StreamPage> read_page() {
    if (stream_->is_current()) std::this_thread::sleep_for(OutcomeStream::poll_interval);
    Result<std::vector<StreamedOutcome>> page = stream_->read_page();
    PROOFLEDGER_RETURN_IF_ERROR(page);
    OutcomeFactory factory(client_->get_epochs(), stream_->get_registry());
    std::vector<std::pair<OutcomeHandle, std::string>> outcomes;
    outcomes.reserve(page->size());
    for (StreamedOutcome& outcome : *page)
      outcomes.emplace_back(factory.make_outcome(std::move(outcome.receipt), outcome.effect),
                            format_outcome_cursor(outcome.cursor));
    return StreamPage{std::move(outcomes), format_cursor(), stream_->is_current()};
  }

 private:
  ClientPtr client_;
  std::unique_ptr<OutcomeStream> stream_;
};

/// Keeps each page until the caller asks for the next, so an interrupted call loses none. The interpreter's lock guards
/// the members.
class StreamHandle {
 public:
  explicit StreamHandle(std::shared_ptr<PageReader> reader)
      : reader_(std::move(reader)), start_cursor_(reader_->format_cursor()) {}

  std::string get_start_cursor() const { return start_cursor_; }

  /// `number` counts from 1, and exceeds that of the last call only after that page was returned. A lower number gets
  /// the current page too.
  StreamPage read_page(uint64_t number) {
    if (number > page_number_ || (task_.value().is_done() && !task_.value().wait_for_result())) {
      task_.emplace(reader_->get_client(), [reader = reader_] { return reader->read_page(); });
      page_number_ = std::max(page_number_, number);
    }
    // Another thread may replace task_ during the wait.
    const PageTask task = task_.value();
    return take_value(task.wait_for_result());
  }

 private:
  using PageTask = Task<Result<StreamPage>>;

  std::shared_ptr<PageReader> reader_;
  std::string start_cursor_;
  uint64_t page_number_ = 0;
  std::optional<PageTask> task_;
};

using WalletPtr = std::shared_ptr<WalletHandle>;
using PaymentsTask = Task<std::vector<ResultFields>>;

void define_module(py::module_& module) {
  using OptionalText = const std::optional<std::string>&;
  const py::call_guard<InterpreterUnlock> unlocked;
  // Unlike the module atexit, this runs after the last Python code, which may still use a client.
  if (Py_AtExit([] { NativeThreads::get_instance().stop_threads(); }) != 0)
    throw py::import_error("Py_AtExit() has no free entry");
  py::register_local_exception_translator(translate_exception);
  module.attr("VERSION") = PROOFLEDGER_VERSION;
  module.def("format_address", format_address);
  module.def("parse_address", [](const std::string& text) { return take_value(parse_address(text)); });
  module.def("verify_receipt", verify_receipt_text, unlocked);
  module.def("create_client", create_client, unlocked);
  const py::class_<Client, ClientPtr> client_class(module, "Client");
  const py::class_<PreparedPayments> payments_class(module, "PreparedPayments");
  py::class_<OutcomeHandle>(module, "Outcome")
      .def("format_json", &OutcomeHandle::format_json)
      .def("format_receipt", &OutcomeHandle::format_receipt, unlocked);
  py::class_<PaymentsTask>(module, "PaymentsTask").def("wait_for_result", &PaymentsTask::wait_for_result);
  module.def("open_wallet",
             [](const ClientPtr& client, AccountId account_id, OptionalText key_file, OptionalText seed_file) {
               return run_task(client, [=, client = client] {
                 return std::make_shared<WalletHandle>(client, account_id, key_file, seed_file);
               });
             });
  py::class_<WalletHandle, WalletPtr>(module, "Wallet")
      .def("get_currency", &WalletHandle::get_currency)
      .def("prove_balance",
           [](const WalletPtr& wallet) {
             return run_task(wallet->get_client(), [wallet = wallet] { return wallet->prove_balance(); });
           })
      .def(
          "prepare_payments",
          [](const WalletHandle& wallet, const std::vector<PaymentFields>& fields, bool retries_failed) {
            return PreparedPayments{wallet.prepare_payments(fields, retries_failed)};
          },
          unlocked)
      .def("start_payments",
           [](const WalletPtr& wallet, const PreparedPayments& prepared) {
             return PaymentsTask(wallet->get_client(), [wallet = wallet, payments = prepared.payments] {
               return wallet->send_payments(payments);
             });
           })
      .def("look_up_key",
           [](const WalletPtr& wallet, const std::string& key) {
             return run_task(wallet->get_client(), [wallet = wallet, key] { return wallet->look_up_key(key); });
           })
      .def("derive_id", &WalletHandle::derive_id);
  module.def("open_stream", [](const ClientPtr& client, std::optional<AccountId> account_id, OptionalText cursor,
                               std::optional<Height> first_height) {
    return StreamHandle(run_task(client, [=, client = client] {
      return std::make_shared<PageReader>(client, account_id, cursor, first_height);
    }));
  });
  py::class_<StreamHandle>(module, "Stream")
      .def("get_start_cursor", &StreamHandle::get_start_cursor)
      .def("read_page", &StreamHandle::read_page);
}

}  // namespace
}  // namespace proofledger

PYBIND11_MODULE(_native, module) {
  proofledger::define_module(module);
}
