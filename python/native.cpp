// The module proofledger._native. Every call that waits releases the interpreter's lock. Outcomes cross as JSON, and
// proofledger/_native.pyi has the signatures.

#include <pybind11/pybind11.h>
#include <pybind11/stl.h>
#include <unistd.h>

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
#include "wallet/reference.hpp"
#include "wallet/wallet.hpp"

namespace proofledger {
namespace {

namespace py = pybind11;

using ClientPtr = std::shared_ptr<Client>;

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

/// Like py::gil_scoped_release, whose destructor aborts the process if a daemon thread returns while the interpreter
/// exits: CPython then ends that thread by unwinding its stack. This blocks the thread until the process has ended.
class InterpreterUnlock {
 public:
  InterpreterUnlock() = default;
  InterpreterUnlock(const InterpreterUnlock&) = delete;
  InterpreterUnlock& operator=(const InterpreterUnlock&) = delete;
  ~InterpreterUnlock() {
    try {
      PyEval_RestoreThread(state_);
    } catch (...) {
      for (;;) ::pause();
    }
  }

 private:
  PyThreadState* state_ = PyEval_SaveThread();
};

std::optional<PinnedCheckpoint> parse_checkpoint(const std::optional<std::string>& text) {
  return text ? std::optional(take_value(parse_pinned_checkpoint(*text))) : std::nullopt;
}

ClientPtr create_client(const std::string& genesis_file, const std::vector<std::string>& endpoints,
                        const std::optional<std::string>& token_file, const std::optional<std::string>& checkpoint,
                        std::optional<uint64_t> timeout_ms) {
  const auto chain = take_value(load_genesis_file(genesis_file));
  ClientOptions options{.producer_addresses = endpoints, .network_thread_count = network_thread_count};
  ClientSettings& settings = options.settings;
  if (token_file) settings.token = take_value(read_secret_file(*token_file, "token"));
  // Any other secret, such as a key, must not reach a producer.
  if (token_file && !settings.token.starts_with("plt_"))
    throw LedgerException({"token_file_invalid", fmt::format("{} has no token", *token_file)});
  settings.checkpoint = parse_checkpoint(checkpoint);
  settings.submission_timeout = timeout_ms ? *timeout_ms * 1ms : choose_receipt_timeout(chain->genesis.proof_profile);
  settings.query_timeout = std::min(settings.query_timeout, settings.submission_timeout);
  return take_value(Client::create(chain, options));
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
/// The status, the attempt, is_repeat, the outcome, and the code and message of the error.
using ResultFields = std::tuple<std::string, uint16_t, bool, std::optional<OutcomeHandle>,
                                std::optional<std::pair<std::string, std::string>>>;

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
    if (result.error) std::get<4>(fields).emplace(result.error->code.get_name(), result.error->message);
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

class StreamHandle {
 public:
  StreamHandle(ClientPtr client, std::optional<AccountId> account_id, const std::optional<std::string>& cursor,
               std::optional<Height> first_height)
      : client_(std::move(client)) {
    std::optional<OutcomeCursor> start;
    if (first_height) start = {.position = {std::max<Height>(*first_height, 1), 0}};
    if (cursor) start = take_value(parse_outcome_cursor(*cursor));
    stream_ = take_value(OutcomeStream::open(*client_, account_id, start));
  }

  /// Returns each outcome with its cursor.
  std::vector<std::pair<OutcomeHandle, std::string>> read_page() {
    const std::scoped_lock lock(mutex_);
    std::vector<StreamedOutcome> page = take_value(stream_->read_page());
    OutcomeFactory factory(client_->get_epochs(), stream_->get_registry());
    std::vector<std::pair<OutcomeHandle, std::string>> outcomes;
    outcomes.reserve(page.size());
    for (StreamedOutcome& outcome : page)
      outcomes.emplace_back(factory.make_outcome(std::move(outcome.receipt), outcome.effect),
                            format_outcome_cursor(outcome.cursor));
    return outcomes;
  }

  /// Returns the cursor after the last page, and whether that page ended a round.
  std::pair<std::string, bool> get_progress() {
    const std::scoped_lock lock(mutex_);
    return {format_outcome_cursor(stream_->get_cursor()), stream_->is_current()};
  }

 private:
  ClientPtr client_;
  std::mutex mutex_;
  std::unique_ptr<OutcomeStream> stream_;
};

void define_module(py::module_& module) {
  using OptionalText = const std::optional<std::string>&;
  const py::call_guard<InterpreterUnlock> unlocked;
  py::register_local_exception_translator(translate_exception);
  module.attr("VERSION") = PROOFLEDGER_VERSION;
  module.attr("POLL_INTERVAL_SECONDS") = std::chrono::duration<double>(OutcomeStream::poll_interval).count();
  module.def("format_address", format_address);
  module.def("parse_address", [](const std::string& text) { return take_value(parse_address(text)); });
  module.def("verify_receipt", verify_receipt_text, unlocked);
  module.def("create_client", create_client, unlocked);
  const py::class_<Client, ClientPtr> client_class(module, "Client");
  const py::class_<PreparedPayments> payments_class(module, "PreparedPayments");
  py::class_<OutcomeHandle>(module, "Outcome")
      .def("format_json", &OutcomeHandle::format_json)
      .def("format_receipt", &OutcomeHandle::format_receipt, unlocked);
  // A constructor registers its object, which needs the lock.
  module.def(
      "open_wallet",
      [](ClientPtr client, AccountId account_id, OptionalText key_file, OptionalText seed_file) {
        return std::make_unique<WalletHandle>(std::move(client), account_id, key_file, seed_file);
      },
      unlocked);
  py::class_<WalletHandle>(module, "Wallet")
      .def("get_currency", &WalletHandle::get_currency)
      .def("prove_balance", &WalletHandle::prove_balance, unlocked)
      .def(
          "prepare_payments",
          [](const WalletHandle& wallet, const std::vector<PaymentFields>& fields, bool retries_failed) {
            return PreparedPayments{wallet.prepare_payments(fields, retries_failed)};
          },
          unlocked)
      .def(
          "send_payments",
          [](const WalletHandle& wallet, const PreparedPayments& prepared) {
            return wallet.send_payments(prepared.payments);
          },
          unlocked)
      .def("look_up_key", &WalletHandle::look_up_key, unlocked)
      .def("derive_id", &WalletHandle::derive_id);
  module.def(
      "open_stream",
      [](ClientPtr client, std::optional<AccountId> account_id, OptionalText cursor,
         std::optional<Height> first_height) {
        return std::make_unique<StreamHandle>(std::move(client), account_id, cursor, first_height);
      },
      unlocked);
  py::class_<StreamHandle>(module, "Stream")
      .def("read_page", &StreamHandle::read_page, unlocked)
      .def("get_progress", &StreamHandle::get_progress, unlocked);
}

}  // namespace
}  // namespace proofledger

PYBIND11_MODULE(_native, module) {
  proofledger::define_module(module);
}
