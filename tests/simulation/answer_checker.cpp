#include "simulation/answer_checker.hpp"

#include "api/payment_status.hpp"
#include "simulation/operation_generator.hpp"

namespace proofledger {
namespace {

constexpr Duration request_interval = 50ms;
/// A holder stops serving 2 s after its last confirmation. The rest allows for that confirmation's own delay.
constexpr size_t status_age_interval_count = 4s / request_interval;
constexpr uint64_t date_error_max_ms = 30'000;
constexpr uint32_t client_index = 1000;
/// The workload never reaches this nonce of the registrar.
constexpr TransactionKey opening_key{0, Nonce{1} << 20};
constexpr TransactionKey unused_key{0, opening_key.nonce + 1};
constexpr size_t resubmitted_count_max = 8;

SigningKey make_rotated_key(Nonce nonce) {
  return make_test_wallet_key(static_cast<AccountId>(1'000'000 + nonce));
}

AccountId get_statement_account(uint64_t request_id) {
  return static_cast<AccountId>(request_id % LedgerChecker::statement_account_count);
}

}  // namespace

void AnswerChecker::start(SimulatedCluster& cluster, bool dials_replicas) {
  cluster.get_simulator()
      .add_host({NodeRole::client, client_index}, {.dials_replicas = dials_replicas})
      .start([&cluster](Runtime& runtime) { return std::make_unique<AnswerChecker>(runtime, cluster); });
}

AnswerChecker::AnswerChecker(const Runtime& runtime, SimulatedCluster& cluster)
    : runtime_(runtime),
      cluster_(cluster),
      random_(runtime.random.draw_uint64()),
      start_wall_time_ms_(runtime.scheduler.get_wall_time_ms()) {
  for (const uint32_t index : cluster.get_chain().leader_candidates) runtime.transport.connect(make_producer_id(index));
  runtime.scheduler.schedule_periodic(request_interval, [this] {
    observe_holders();
    observe_outcomes();
    send_requests();
  });
}

Status AnswerChecker::on_message(NodeId peer, Channel, ByteSpan message) {
  const auto response = decode<ClientResponse>(message);
  PROOFLEDGER_RETURN_IF_ERROR(response);
  if (const auto* answer = std::get_if<QueryResponse>(&*response)) check_answer(peer, *answer);
  if (const auto* notice = std::get_if<RefusalNotice>(&*response)) {
    for (const Refusal& refusal : notice->refusals) check_refusal(peer, refusal);
  }
  return {};
}

void AnswerChecker::observe_holders() {
  const ChainContext& chain = cluster_.get_plan().get_chain(cluster_.get_final_epoch());
  std::map<NodeId, Height> heights_by_holder;
  Floors floors = floors_.empty() ? Floors() : floors_.back();
  for (const ClusterMember& member : cluster_.get_members()) {
    if (member.get_id().role != NodeRole::producer) continue;
    NodeStatus status = member.host.is_running() && !member.is_byzantine ? member.get_status() : NodeStatus();
    const Height height = status.numbers["finalized_height"];
    // A restarted holder replays its own disk before it serves any client.
    if (status.is_ready || status.is_restoring_history) serving_start_counts_[&member] = member.host.get_start_count();
    if (serving_start_counts_[&member] == member.host.get_start_count()) {
      floors.released_height = std::max(floors.released_height, height);
    }
    if (!member.is_member_of(chain)) continue;
    if (member.host.settings.wall_clock_offset != Duration()) wrong_clock_holders_.insert(member.get_id());
    heights_by_holder[member.get_id()] = height;
  }
  for (const auto& holder : heights_by_holder) {
    const auto count = static_cast<size_t>(
        std::ranges::count_if(heights_by_holder, [&](const auto& other) { return other.second >= holder.second; }));
    if (2 * count > heights_by_holder.size()) floors.majority_height = std::max(floors.majority_height, holder.second);
  }
  floors_.push_back(floors);
}

const LedgerChecker::FinalOutcome* AnswerChecker::observe_outcome(const TransactionKey& key) {
  const LedgerChecker::FinalOutcome* outcome = get_ledger().find_outcome(key.sender, key.nonce, key.nonce);
  if (outcome == nullptr) return nullptr;
  const auto refusal = permanent_refusals_.find(outcome->record.transaction_hash);
  PROOFLEDGER_CHECK(refusal == permanent_refusals_.end(),
                    "a transaction that was refused permanently as {} executed at height {}",
                    get_refusal_name(refusal->second), outcome->height);
  executed_hashes_.insert(outcome->record.transaction_hash);
  return outcome;
}

void AnswerChecker::observe_outcomes() {
  while (observe_outcome(change_key_) != nullptr) ++change_key_.nonce;
  while (const auto* outcome =
             observe_outcome(account_id_ ? TransactionKey{*account_id_, key_heights_.size() - 1} : opening_key)) {
    if (!account_id_) account_id_ = outcome->record.opened_account;
    key_heights_.push_back(outcome->height);
  }
}

void AnswerChecker::send_requests() {
  if (producers_.empty()) return;
  for (const ClientRequest& request : {ClientRequest(SubmitRequest{{draw_transaction()}}),
                                       ClientRequest(QueryRequest{floors_.size() - 1, draw_query()})}) {
    runtime_.transport.send(random_.draw_element(producers_), Channel::client, encode_shared(request));
  }
}

Transaction AnswerChecker::draw_transaction() {
  if (!transaction_hashes_.empty() && random_.draw_chance(50)) {
    const size_t age = random_.draw_index(std::min(transaction_hashes_.size(), resubmitted_count_max));
    return requests_.at(transaction_hashes_[transaction_hashes_.size() - 1 - age]).transaction;
  }
  const Hash& chain_id = cluster_.get_chain().chain_id;
  const Height expiry_height = get_ledger().get_height() + random_.draw_index(20);
  Transaction transaction;
  const ReferenceModel& model = get_ledger().get_model();
  if (random_.draw_chance(model.get_registry().roles.empty() ? 40 : 15)) {
    const ChangeRegistry change = draw_registry_change(cluster_.get_plan(), model, random_);
    transaction = sign_test_transaction(chain_id, {change_key_.sender, change_key_.nonce, expiry_height, change});
  } else if (account_id_) {
    const Nonce nonce = key_heights_.size() - (random_.draw_chance(80) ? 1 : 0);
    transaction = {*account_id_, nonce, expiry_height, RotateKey{make_rotated_key(nonce + 1).get_public_key()}};
    sign_transaction(transaction, chain_id, make_rotated_key(nonce));
  } else {
    const OpenAccount opening{make_rotated_key(0).get_public_key(), test_currency};
    transaction = sign_test_transaction(chain_id, {opening_key.sender, opening_key.nonce, expiry_height, opening});
  }
  requests_.try_emplace(transaction_hashes_.emplace_back(hash_transaction(transaction)),
                        SignedRequest{transaction, floors_.back().released_height});
  return transaction;
}

void AnswerChecker::check_refusal(NodeId peer, const Refusal& refusal) {
  const auto& [transaction, floor] = requests_.at(refusal.transaction_hash);
  const std::string description = fmt::format("{} refused the nonce {} of sender {} as {}", format_node_id(peer),
                                              transaction.nonce, transaction.sender, get_refusal_name(refusal.reason));
  if (refusal.reason == RefusalReason::unknown_sender || refusal.reason == RefusalReason::wrong_key) {
    const size_t key_index = refusal.reason == RefusalReason::wrong_key ? transaction.nonce : 0;
    PROOFLEDGER_CHECK(key_index >= key_heights_.size() || key_heights_[key_index] > floor,
                      "{} from a state below the final height {}", description, floor);
  } else if (refusal.reason == RefusalReason::expired) {
    PROOFLEDGER_CHECK(transaction.expiry_height <= get_ledger().get_height(), "{} before height {} was final",
                      description, transaction.expiry_height);
  } else if (const auto* change = find_kind<ChangeRegistry>(transaction.operation);
             change != nullptr && refusal.reason == RefusalReason::not_authorized) {
    // The change signs generation 0, which is void during a suspension of payments.
    const Registry& registry = get_ledger().get_model().get_registry();
    PROOFLEDGER_CHECK(change->delta.epoch < cluster_.get_final_epoch() || change->delta.sequence < registry.sequence ||
                          registry.are_payments_suspended(),
                      "{}, although no final block has ended its epoch or sequence", description);
  } else if (change == nullptr || refusal.reason != RefusalReason::invalid_fields) {
    PROOFLEDGER_CHECK(is_retryable(refusal.reason), "{}, a defect that it does not have", description);
  }
  if (is_retryable(refusal.reason)) return;
  PROOFLEDGER_CHECK(!executed_hashes_.contains(refusal.transaction_hash), "{} after its execution", description);
  permanent_refusals_.emplace(refusal.transaction_hash, refusal.reason);
}

void AnswerChecker::check_answer(NodeId peer, const QueryResponse& response) {
  const auto check_height = [&](std::string_view name, Height height) {
    const Height floor = floors_.at(response.request_id).released_height;
    PROOFLEDGER_CHECK(height >= floor, "{} gave {} at height {}, but a holder had released height {}",
                      format_node_id(peer), name, height, floor);
  };
  const Answer* answer = &response.answer;
  if (const auto* status = std::get_if<StatusAnswer>(answer)) {
    if (!status->is_ready || response.request_id < status_age_interval_count) return;
    const Height floor = floors_.at(response.request_id - status_age_interval_count).majority_height;
    PROOFLEDGER_CHECK(status->finalized_height >= floor,
                      "{} is ready at height {}, but most holders had finalized height {}", format_node_id(peer),
                      status->finalized_height, floor);
  } else if (const auto* lookup = std::get_if<LookupAnswer>(answer)) {
    check_height("a look-up", lookup->finalized_height);
  } else if (const auto* account = std::get_if<AccountProofAnswer>(answer)) {
    check_height("an account", account->finality.headers.front().height);
  } else if (const auto* registry = std::get_if<RegistryAnswer>(answer)) {
    const BlockHeader& header = get_ledger().get_header(registry->finality.headers.front().height);
    check_height("the registry", header.height);
    PROOFLEDGER_CHECK(verify_registry_proof(registry->proof, cluster_.get_chain().genesis, header.state_root),
                      "{} gave a wrong registry for height {}", format_node_id(peer), header.height);
  } else if (const auto* statement = std::get_if<StatementAnswer>(answer)) {
    check_height("a statement", statement->last_height);
    get_ledger().check_statement(get_statement_account(response.request_id), *statement);
  } else if (const auto* payments = std::get_if<PaymentsAnswer>(answer)) {
    check_height("a look-up of ids", payments->transactions.finalized_height);
    check_payments(peer, *payments, payments_queries_.at(response.request_id));
  } else if (const auto* outcomes = std::get_if<OutcomesAnswer>(answer)) {
    check_height("a page of outcomes", outcomes->finalized_height);
    check_dates(peer, *outcomes);
  } else if (const auto* error = std::get_if<QueryError>(answer);
             error != nullptr && error->code == "unknown_account") {
    PROOFLEDGER_CHECK(error->is_retryable, "{} calls a final account permanently unknown", format_node_id(peer));
    check_height("unknown_account", key_heights_.at(0) - 1);
  }
}

void AnswerChecker::check_payments(NodeId peer, const PaymentsAnswer& answer, const PaymentsQuery& query) const {
  const Height height = answer.transactions.finalized_height;
  PROOFLEDGER_CHECK(
      answer.id_proof && verify_id_proof(answer.id_proof->proof, get_ledger().get_header(height).state_root),
      "{} gave no valid id proof for height {}", format_node_id(peer), height);
  const std::vector<PaymentStatus> claims = classify_payments(query.account_id, query.ids, answer.transactions);
  for (size_t index = 0; index < claims.size(); ++index) {
    const IdStatus expected = get_ledger().get_ids().get_status(query.account_id, query.ids[index], height);
    PROOFLEDGER_CHECK(read_id_status(answer.id_proof->proof, expected.id) == expected &&
                          claims[index].state == expected.state && claims[index].attempt == expected.attempt,
                      "{} gave a wrong status of an id of account {} at height {}, expected attempt {} {}",
                      format_node_id(peer), query.account_id, height, expected.attempt,
                      get_attempt_state_name(expected.state));
  }
}

std::optional<PaymentsQuery> AnswerChecker::draw_payments_query() {
  const std::vector<const Submission*>& submissions = cluster_.get_workload().get_submissions();
  if (!cluster_.get_workload().has_keyed_accounts() || submissions.empty()) return std::nullopt;
  const Transaction& chosen = random_.draw_element(submissions)->transaction;
  if (!chosen.payment) return std::nullopt;
  std::set ids{chosen.payment->id};
  // The latest ones are pending, or have just become final.
  for (const Submission* recent : std::span(submissions).last(std::min<size_t>(submissions.size(), 50))) {
    if (recent->transaction.payment) ids.insert(recent->transaction.payment->id);
  }
  return PaymentsQuery{chosen.sender, {ids.begin(), ids.end()}, ProofScope::all_ids};
}

Query AnswerChecker::draw_query() {
  if (const std::optional<PaymentsQuery> query = draw_payments_query()) {
    return payments_queries_[floors_.size() - 1] = *query;
  }
  const Height height = random_.draw_between(1, std::max<Height>(1, get_ledger().get_height()));
  const std::vector<Query> queries{StatusQuery{},
                                   LookupQuery{unused_key},
                                   AccountProofQuery{account_id_.value_or(0)},
                                   OutcomesQuery{.first_position = {height, 0}, .entry_count_max = 5},
                                   RegistryQuery{},
                                   StatementQuery{.account_id = get_statement_account(floors_.size() - 1),
                                                  .from = RangeBound{.value = height},
                                                  .entry_count_max = 20}};
  return random_.draw_element(queries);
}

void AnswerChecker::check_dates(NodeId peer, const OutcomesAnswer& answer) {
  if (wrong_clock_holders_.size() > 1) return;
  const uint64_t now_ms = runtime_.scheduler.get_wall_time_ms();
  for (const OutcomeEntry& entry : answer.entries) {
    const uint64_t time_ms = entry.ledger_time_ms;
    const uint64_t known_time_ms = ledger_times_ms_.emplace(entry.position.height, time_ms).first->second;
    PROOFLEDGER_CHECK(time_ms == known_time_ms && time_ms + date_error_max_ms >= start_wall_time_ms_ &&
                          time_ms <= now_ms + date_error_max_ms,
                      "{} dates block {} at {} ms; it was first dated at {} ms, and the real time is {} ms",
                      format_node_id(peer), entry.position.height, time_ms, known_time_ms, now_ms);
  }
}

}  // namespace proofledger
