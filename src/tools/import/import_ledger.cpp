#include "import/import_ledger.hpp"

namespace proofledger {
namespace {

constexpr Duration signature_validity = 10min;

constexpr uint32_t lookup_id_count = 64;

/// Returns the reserved id of the import_ids with `index`.
PaymentId make_record_id(uint32_t index) {
  return replace_payment_number({}, get_payment_number(enable_ids_id) + 1 + index);
}

Status check_applied(const Operation& operation, const SubmissionResult& result) {
  if (!result.proof) return tl::unexpected(describe_missing_receipt(result));
  const Outcome outcome = result.get_record().outcome;
  const std::string_view kind = operation_kind_names.at(operation.index());
  if (result.transaction.operation != operation)
    return make_error("idempotency_conflict", "another run has sent a different {} meanwhile", kind);
  if (outcome == Outcome::applied) return {};
  return make_error("import_finished", "{} has the outcome {}", kind, get_outcome_name(outcome));
}

}  // namespace

ImportLedger::ImportLedger(Wallet& wallet, const std::optional<KeySeed>& key_seed, const SigningContext& context)
    : wallet_(wallet), key_seed_(key_seed), context_(context) {}

Result<std::vector<PaymentResult>> ImportLedger::look_up_ids(std::span<const PaymentId> ids,
                                                             Height proof_height) const {
  const Payer payer(wallet_.get_client(), wallet_.get_id());
  std::vector<KeyedPayment> payments;
  for (const PaymentId& id : ids) payments.push_back({.id = id});
  return make_current_lookup(payer, proof_height, wallet_.get_timeout())(payments);
}

Result<std::optional<Height>> ImportLedger::find_begin_height(Height proof_height) const {
  return look_up_ids({&begin_import_id, 1}, proof_height).map([](const std::vector<PaymentResult>& results) {
    const PaymentResult& result = results.front();
    return result.status == PaymentState::applied ? std::optional(result.receipt.get_height()) : std::nullopt;
  });
}

Result<KeyMatches> ImportLedger::read_imported_ids(Height proof_height) {
  KeyMatches matches;
  unmatched_ids_.clear();
  for (record_count_ = 0;;) {
    std::vector<PaymentId> ids(lookup_id_count);
    for (uint32_t index = 0; index < lookup_id_count; ++index) ids[index] = make_record_id(record_count_ + index);
    const Result<std::vector<PaymentResult>> results = look_up_ids(ids, proof_height);
    PROOFLEDGER_RETURN_IF_ERROR(results);
    for (const PaymentResult& result : *results) {
      if (result.status == PaymentState::unused) return matches;
      ++record_count_;
      const auto* import = find_kind<ImportIds>(result.receipt.transaction.operation);
      if (import == nullptr || result.status != PaymentState::applied) continue;
      for (const ImportedId& match : import->ids) {
        if (is_unmatched_id(match.id)) {
          unmatched_ids_.insert(match.id);
        } else {
          PROOFLEDGER_RETURN_IF_ERROR(matches.add_match(match, {}));
        }
      }
    }
  }
}

Result<Height> ImportLedger::send_operation(const PaymentId& id, const Operation& operation) const {
  Client& client = wallet_.get_client();
  Transaction transaction{.sender = wallet_.get_id(),
                          .nonce = no_nonce,
                          .expiry_height = no_expiry_height,
                          .operation = operation,
                          .format = TransactionFormat::version_2,
                          .payment = PaymentAttempt{id},
                          .generation = context_.generation,
                          .expiry_time_ms = choose_expiry_time_ms(context_, signature_validity)};
  sign_transactions({&transaction, 1}, client.get_chain().chain_id, std::vector{key_seed_.value()});
  const Result<SubmissionResult> result = client.submit_and_wait(transaction);
  PROOFLEDGER_RETURN_IF_ERROR(result);
  PROOFLEDGER_RETURN_IF_ERROR(client.check_chain());
  return check_applied(operation, *result).map([&] { return result->get_height(); });
}

Result<Height> ImportLedger::begin_import() const {
  return send_operation(begin_import_id, BeginImport());
}

Status ImportLedger::import_ids(std::span<const ImportedId> ids) {
  for (; !ids.empty(); ++record_count_) {
    const auto chunk = ids.first(std::min(ids.size(), imported_id_count_max));
    PROOFLEDGER_RETURN_IF_ERROR(send_operation(make_record_id(record_count_), ImportIds{{chunk.begin(), chunk.end()}}));
    ids = ids.subspan(chunk.size());
  }
  return {};
}

Status ImportLedger::enable_ids() const {
  return send_operation(enable_ids_id, EnableIds()).map([](Height) {});
}

}  // namespace proofledger
