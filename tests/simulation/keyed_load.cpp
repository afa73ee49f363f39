#include "simulation/keyed_load.hpp"

#include "simulation/workload.hpp"
#include "support/test_ledger.hpp"

namespace proofledger {
namespace {

constexpr size_t imported_id_count = 12;

bool has_failed(const Submission& submission) {
  return submission.record && get_attempt_state(submission.record->outcome, 0) == AttemptState::failed;
}

}  // namespace

KeyedLoad::KeyedLoad(const Hash& chain_id, const KeyedAccounts& accounts, SeededRandom& random, Submitter submit)
    : chain_id_(chain_id), accounts_(accounts), random_(random), submit_(std::move(submit)) {}

const Submission& KeyedLoad::submit_attempt(AccountId sender, const PaymentAttempt& payment,
                                            const Operation& operation) {
  const Transaction transaction{
      .sender = sender, .expiry_height = UINT64_MAX, .operation = operation, .payment = payment};
  return *open_submissions_.emplace_back(&submit_(sign_test_format_2(chain_id_, transaction)));
}

void KeyedLoad::generate_payment(const WorkloadOptions& options) {
  retry_failures();
  if (accounts_.has_importer) advance_import();
  const AccountId sender = draw_sender(options.hot_sender_percent);
  if (random_.draw_chance(options.deal_percent) && accounts_.count > 1) return generate_deals(sender, options);
  const Transfer transfer = draw_transfer(options.business_failure_percent);
  if (random_.draw_chance(options.format_2_nonce_percent)) {
    submit_(sign_test_format_2(chain_id_, {sender, next_nonces_[sender]++, UINT64_MAX, transfer}));
    return;
  }
  const PaymentAttempt payment = draw_new_payment(sender);
  submit_attempt(sender, payment, transfer);
  if (random_.draw_chance(options.duplicate_percent)) submit_attempt(sender, payment, transfer);
  if (random_.draw_chance(options.conflict_percent)) submit_attempt(sender, payment, draw_transfer(0));
  if (random_.draw_chance(options.cancellation_percent)) submit_attempt(sender, payment, AbortAttempt());
  if (random_.draw_chance(options.cancellation_percent)) submit_attempt(sender, payment, CancelId());
}

void KeyedLoad::resubmit(const Submission& earlier) {
  std::optional<PaymentAttempt> payment = earlier.transaction.payment;
  if (!payment || is_reserved_id(payment->id)) return;
  if (has_failed(earlier) && random_.draw_chance(50)) ++payment->attempt;
  submit_attempt(earlier.transaction.sender, *payment, draw_transfer(0));
}

AccountId KeyedLoad::draw_sender(unsigned hot_sender_percent) {
  if (random_.draw_chance(hot_sender_percent)) return accounts_.first_id;
  return static_cast<AccountId>(accounts_.first_id + random_.draw_index(accounts_.count));
}

PaymentAttempt KeyedLoad::draw_new_payment(AccountId account_id) {
  // Keys that end with a number share slots.
  return make_test_payment(chain_id_, account_id,
                           fmt::format("invoice-{}{}", key_count_++, random_.draw_chance(75) ? "a" : ""));
}

Transfer KeyedLoad::draw_transfer(unsigned failure_percent) {
  return {.recipient = static_cast<AccountId>(random_.draw_index(accounts_.first_id)),
          .amount = random_.draw_chance(failure_percent) ? amount_max : random_.draw_between(1, 100)};
}

void KeyedLoad::generate_deals(AccountId sender, const WorkloadOptions& options) {
  AccountId cosigner = sender;
  while (cosigner == sender) cosigner = draw_sender(0);
  const PaymentAttempt sale = draw_new_payment(cosigner);
  for (size_t count = random_.draw_between(1, 2); count > 0; --count) {
    const Transfer transfer = draw_transfer(options.business_failure_percent);
    const Leg leg{random_.draw_chance(70) ? cosigner : sender, transfer.recipient, transfer.amount};
    submit_attempt(sender, draw_new_payment(sender),
                   AtomicTransfer{{leg}, {}, {{.account_id = cosigner, .payment = sale}}});
  }
  if (random_.draw_chance(50))
    submit_attempt(cosigner, sale, random_.draw_chance(70) ? Operation(draw_transfer(20)) : CancelId());
}

void KeyedLoad::retry_failures() {
  for (const Submission* submission : std::exchange(open_submissions_, {})) {
    const Transaction& transaction = submission->transaction;
    if (!submission->record) {
      open_submissions_.push_back(submission);
    } else if (has_failed(*submission) && random_.draw_chance(70)) {
      PaymentAttempt next = transaction.payment.value();
      ++next.attempt;
      submit_attempt(transaction.sender, next, random_.draw_chance(50) ? transaction.operation : draw_transfer(0));
    }
  }
}

void KeyedLoad::advance_import() {
  const AccountId importer = accounts_.first_id + accounts_.count;
  if (import_step_ == nullptr) {
    import_step_ = &submit_attempt(importer, {begin_import_id}, BeginImport());
  } else if (!import_step_->record) {
    return;
  } else if (imported_ids_.empty()) {
    while (imported_ids_.size() < imported_id_count) imported_ids_.push_back({draw_new_payment(importer).id});
    import_step_ = &submit_attempt(importer, {replace_payment_number({}, 2)}, ImportIds{imported_ids_});
  } else if (find_kind<ImportIds>(import_step_->transaction.operation) != nullptr) {
    import_step_ = &submit_attempt(importer, {enable_ids_id}, EnableIds());
  } else {
    for (const ImportedId& imported : imported_ids_) submit_attempt(importer, {imported.id}, draw_transfer(0));
    accounts_ = {accounts_.first_id, accounts_.count + 1};
  }
}

}  // namespace proofledger
