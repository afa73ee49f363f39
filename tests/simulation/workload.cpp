#include "simulation/workload.hpp"

#include "simulation/operation_generator.hpp"
#include "support/test_ledger.hpp"

namespace proofledger {

Workload::Workload(Simulator& simulator, const EpochPlan& plan, uint32_t client_count,
                   const KeyedAccounts& keyed_accounts, const GenerationReader& get_generation)
    : simulator_(simulator),
      chain_(plan.get_chain(0)),
      random_(simulator.get_random().draw_uint64()),
      next_nonces_(keyed_accounts.first_id),
      keyed_load_(chain_.chain_id, keyed_accounts, random_, std::bind_front(&Workload::submit_signed, this)) {
  for (uint32_t index = 0; index < client_count; ++index) {
    SimulatedHost& host = simulator.add_host({NodeRole::client, index}, {.site = index % site_count});
    host.start([&plan, get_generation](Runtime& runtime) {
      return std::make_unique<SimulatedClient>(runtime, plan, get_generation);
    });
    clients_.push_back(&host.get_node<SimulatedClient>());
  }
}

void Workload::set_options(const WorkloadOptions& options) {
  options_ = options;
  ++options_version_;
  if (options.transactions_per_second != 0) schedule_next_transaction();
}

const Submission& Workload::submit_transfer(AccountId sender, AccountId recipient, Amount amount) {
  return submit(sender, next_nonces_.at(sender)++, Transfer{recipient, amount});
}

const Submission& Workload::submit_opening(AccountId registrar) {
  return submit(registrar, next_nonces_.at(registrar)++,
                OpenAccount{make_test_wallet_key(registrar).get_public_key(), test_currency});
}

const Submission& Workload::submit_payment(AccountId sender, std::string_view key, const Transfer& transfer) {
  return keyed_load_.submit_attempt(sender, make_test_payment(chain_.chain_id, sender, key), transfer);
}

const Submission& Workload::submit_membership_change(MembershipChange change) {
  for (const SimulatedClient* client : clients_) client->connect_producers();
  change_nonce_ = next_nonces_[0]++;
  return submit(0, change_nonce_, ChangeMembership{std::make_shared<const MembershipChange>(std::move(change))});
}

const Submission& Workload::submit_registry_change(const ChangeRegistry& change, uint64_t generation) {
  Transaction transaction{.nonce = next_nonces_[0]++, .expiry_height = UINT64_MAX, .operation = change};
  transaction.generation = generation;
  return submit_signed(sign_test_format_2(chain_.chain_id, transaction));
}

size_t Workload::count_unresolved() const {
  size_t count = 0;
  for (const SimulatedClient* client : clients_) count += client->get_unresolved_count();
  return count;
}

uint64_t Workload::count_refusals(RefusalReason reason) const {
  uint64_t count = 0;
  for (const SimulatedClient* client : clients_) count += client->get_refusal_count(reason);
  return count;
}

void Workload::schedule_next_transaction() {
  const Duration delay = random_.draw_duration({1us, Duration(2s) / options_.transactions_per_second});
  simulator_.schedule(delay, [this, version = options_version_] {
    if (version != options_version_) return;
    generate_transaction();
    schedule_next_transaction();
  });
}

void Workload::generate_transaction() {
  if (keyed_load_.has_accounts() && random_.draw_chance(50)) return keyed_load_.generate_payment(options_);
  const auto sender = static_cast<AccountId>(
      random_.draw_chance(options_.hot_sender_percent) ? 0 : random_.draw_index(next_nonces_.size()));
  const Nonce nonce = next_nonces_[sender];
  const Operation operation = draw_operation(sender);
  const auto* cancellation = std::get_if<CancelNonces>(&operation);
  next_nonces_[sender] = (cancellation != nullptr ? cancellation->last_nonce : nonce) + 1;

  submit(sender, nonce, operation);
  if (random_.draw_chance(options_.duplicate_percent)) submit(sender, nonce, operation);
  if (random_.draw_chance(options_.conflict_percent)) submit(sender, nonce, draw_transfer());
  if (random_.draw_chance(options_.resubmission_percent)) resubmit(*random_.draw_element(submissions_));
}

const Submission& Workload::submit_signed(const Transaction& transaction) {
  return *submissions_.emplace_back(&random_.draw_element(clients_)->submit(transaction));
}

void Workload::resubmit(const Submission& earlier) {
  if (!earlier.record) return;
  const Transaction& transaction = earlier.transaction;
  if (transaction.format == TransactionFormat::version_2) {
    keyed_load_.resubmit(earlier);
  } else if (random_.draw_chance(50)) {
    submit(transaction.sender, transaction.nonce, transaction.operation);
  } else {
    submit(transaction.sender, random_.draw_between(earlier.record->first_nonce, earlier.record->last_nonce),
           draw_transfer());
  }
}

Operation Workload::draw_operation(AccountId sender) {
  if (options_.currency_operation_percent != 0 && random_.draw_chance(options_.currency_operation_percent)) {
    return draw_currency_operation(sender, static_cast<uint32_t>(next_nonces_.size()), random_);
  }
  if (random_.draw_chance(options_.cancellation_percent)) {
    return CancelNonces{next_nonces_[sender] + random_.draw_index(4)};
  }
  if (random_.draw_chance(options_.account_opening_percent)) {
    return OpenAccount{make_test_wallet_key(sender).get_public_key(), test_currency};
  }
  Transfer transfer = draw_transfer();
  if (random_.draw_chance(options_.business_failure_percent)) {
    if (random_.draw_chance(50)) {
      transfer.amount = amount_max;
    } else {
      transfer.recipient = 1'000'000'000;
    }
  }
  return transfer;
}

Transfer Workload::draw_transfer() {
  return {.recipient = static_cast<AccountId>(random_.draw_index(next_nonces_.size())),
          .amount = random_.draw_between(1, test_wallet_balance / 200)};
}

const Submission& Workload::submit(AccountId sender, Nonce nonce, Operation operation) {
  if (auto* transfer = std::get_if<Transfer>(&operation)) {
    const Hash reference = hash_values(HashDomain("test client reference"), sender, nonce);
    std::copy_n(reference.bytes.begin(), transfer->reference.bytes.size(), transfer->reference.bytes.begin());
  }
  const Transaction transaction = cosign_test_transaction(
      chain_.chain_id, {.sender = sender, .nonce = nonce, .expiry_height = UINT64_MAX, .operation = operation});
  return submit_signed(transaction);
}

}  // namespace proofledger
