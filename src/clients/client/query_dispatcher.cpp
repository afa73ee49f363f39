#include "client/query_dispatcher.hpp"

#include <algorithm>

#include "api/consumed_keys.hpp"
#include "api/query_cost.hpp"
#include "base/overloaded.hpp"
#include "client/payment_lookup.hpp"

namespace proofledger {
namespace {

constexpr Duration retry_delay = 50ms;
/// Per download_sample_interval. Keepalives and status polls stay below it.
constexpr uint64_t download_sample_size_min = 8192;
/// Bounds the delay that a producer can cause by sending useless data.
constexpr Duration download_duration_max = 30min;

template <typename... Types>
bool is_one_of(const Query& query) {
  return (std::holds_alternative<Types>(query) || ...);
}

Status expect_subject(bool is_expected, std::string_view subject) {
  if (is_expected) return {};
  return make_error("answer_invalid", "the answer does not match the requested {}", subject);
}

Status verify_lookup(const TransactionKey& key, const LookupAnswer& answer, FinalityVerifier& verifier) {
  if (!answer.receipt) return {};
  PROOFLEDGER_RETURN_IF_ERROR(verifier.verify_receipt(*answer.receipt));
  const Outcome outcome = answer.receipt->proof.records.front().outcome;
  return expect_subject(consumes_key(answer.receipt->transaction, outcome, key), "sender and nonce or attempt");
}

Status verify_block_receipts(const BlockReceipts& receipts, FinalityVerifier& verifier) {
  const std::vector<OutcomeRecord>& records = receipts.proof.records;
  PROOFLEDGER_RETURN_IF_ERROR(expect_subject(
      std::ranges::equal(hash_transactions(receipts.transactions), records, {}, {}, &OutcomeRecord::transaction_hash),
      "transaction hashes"));
  for (size_t index = 0; index < records.size(); ++index) {
    PROOFLEDGER_RETURN_IF_ERROR(verify_record_fields(records[index], receipts.transactions[index]));
  }
  return verifier.verify_outcomes(receipts.proof);
}

/// Returns the time in which a quota of one query a second repays `query`, if that is a bulk query.
Duration compute_debt_duration_max(const Query& query) {
  if (const auto* accounts = std::get_if<AccountsQuery>(&query)) return std::ssize(accounts->account_ids) * 1s;
  if (const auto* lookup = std::get_if<BulkLookupQuery>(&query)) return std::ssize(lookup->keys) * 1s;
  if (const auto* payments = std::get_if<PaymentsQuery>(&query)) return std::ssize(payments->ids) * 1s;
  size_t cost = is_one_of<HeadersQuery, HeaderRangeQuery, BlockQuery>(query) ? bulk_read_cost : 0;
  if (const auto* statement = std::get_if<StatementQuery>(&query)) cost = get_page_cost(statement->entry_count_max);
  if (const auto* outcomes = std::get_if<OutcomesQuery>(&query))
    cost = get_page_cost(outcomes->entry_count_max, outcomes->includes_receipts);
  return static_cast<int64_t>(cost) * 1s;
}

Status verify_statement(const StatementQuery& query, const StatementAnswer& answer) {
  using enum RangeBound::Unit;
  if (query.to && query.to->unit == height) {
    const Height last_height = query.cursor ? std::min(query.to->value, query.cursor->last_height) : query.to->value;
    PROOFLEDGER_RETURN_IF_ERROR(expect_subject(answer.last_height == last_height, "last height"));
  }
  if (!query.from || query.from->unit == height) {
    const Height first_height = std::max<Height>(query.from ? query.from->value : 1, 1);
    PROOFLEDGER_RETURN_IF_ERROR(
        expect_subject(answer.first_height - 1 == std::min(first_height - 1, answer.last_height), "first height"));
  }
  if (!answer.next_cursor || (query.is_descending && !query.cursor)) return {};
  const auto order = answer.next_cursor->position <=> query.cursor.value_or(StatementCursor()).position;
  return expect_subject(query.is_descending ? std::is_lt(order) : std::is_gt(order), "cursor");
}

/// Returns true if a negative answer denies a receipt or an account, and false if it only refuses the request.
bool denies_existence(const Result<Answer>& answer) {
  return answer || answer.error().code == "unknown_account";
}

bool is_negative(const Answer& answer) {
  if (const auto* error = std::get_if<QueryError>(&answer))
    return !error->is_retryable || error->code == "unknown_account";
  if (const auto* lookup = std::get_if<LookupAnswer>(&answer)) return !lookup->receipt;
  if (const auto* bulk = std::get_if<BulkLookupAnswer>(&answer)) return bulk->receipts.empty();
  if (const auto* payments = std::get_if<PaymentsAnswer>(&answer)) {
    // The proof may be of an old state, which hides a later attempt.
    return payments->transactions.receipts.empty() || !payments->id_proof ||
           std::ranges::count(payments->id_proof->proof.statuses, AttemptState::failed, &IdStatus::state) != 0;
  }
  const auto* accounts = std::get_if<AccountsAnswer>(&answer);
  return accounts != nullptr && std::ranges::any_of(accounts->accounts, [](const auto& account) { return !account; });
}

const StatementAnswer* find_statement(const Result<Answer>& answer) {
  return answer ? std::get_if<StatementAnswer>(&*answer) : nullptr;
}

/// Omits what the chain does not determine: is_closed depends on the producer's final height, and the two kinds of
/// range on its current reading of the holders' clocks.
Bytes encode_page_content(StatementAnswer page) {
  page.is_closed = false;
  page.covering_range.reset();
  for (StatementEntry& entry : page.entries) entry.entry.time_range.reset();
  return encode(page);
}

/// Sets each field that encode_page_content() omits to a value that holds if that of either page does.
void merge_page_estimates(StatementAnswer& page, const StatementAnswer& other) {
  page.is_closed &= other.is_closed;
  if (page.covering_range || other.covering_range) {
    const CoveringRange exact_range{page.first_height, page.last_height};
    const CoveringRange left = page.covering_range.value_or(exact_range);
    const CoveringRange right = other.covering_range.value_or(exact_range);
    page.covering_range = {std::min(left.first_height, right.first_height),
                           std::max(left.last_height, right.last_height)};
  }
  for (size_t index = 0; index < page.entries.size(); ++index) {
    OutcomeEntry& entry = page.entries[index].entry;
    const std::optional<TimeRange>& other_range = other.entries[index].entry.time_range;
    if (!entry.time_range && !other_range) continue;
    const TimeRange exact_range{entry.ledger_time_ms, entry.ledger_time_ms};
    const TimeRange left = entry.time_range.value_or(exact_range);
    const TimeRange right = other_range.value_or(exact_range);
    entry.time_range = {std::min(left.earliest_ms, right.earliest_ms), std::max(left.latest_ms, right.latest_ms)};
  }
}

/// Returns 0 for an answer without an id proof.
Height get_id_proof_height(const Result<Answer>& answer) {
  const auto* payments = answer ? std::get_if<PaymentsAnswer>(&*answer) : nullptr;
  return payments != nullptr && payments->id_proof ? payments->id_proof->finality.headers.front().height : 0;
}

/// Returns the height of the final state that `answer` describes, or nothing if no later final block changes it.
std::optional<Height> find_state_height(const Query& query, const Answer& answer) {
  using StateHeight = std::optional<Height>;
  return std::visit(
      Overloaded{
          [](const auto&, const OneOf<AccountProofAnswer, RegistryAnswer> auto& result) -> StateHeight {
            return result.finality.headers.front().height;
          },
          [](const auto&, const HeadAnswer& result) -> StateHeight {
            return result.registry.finality.headers.front().height;
          },
          [](const auto&, const LookupAnswer& result) {
            return result.receipt ? StateHeight() : result.finalized_height;
          },
          [](const auto&, const BulkLookupAnswer& result) -> StateHeight { return result.finalized_height; },
          [](const auto&, const PaymentsAnswer& result) -> StateHeight {
            return result.id_proof ? result.id_proof->finality.headers.front().height
                                   : result.transactions.finalized_height;
          },
          [](const StatementQuery& statement, const StatementAnswer& result) {
            return statement.to || statement.cursor ? StateHeight() : result.last_height;
          },
          [](const OutcomesQuery& outcomes, const OutcomesAnswer& result) {
            return outcomes.last_height ? StateHeight() : result.finalized_height;
          },
          [](const auto&, const auto&) { return StateHeight(); },
      },
      query, answer);
}

}  // namespace

Status verify_answer(const Query& query, const Answer& answer, FinalityVerifier& verifier) {
  const auto verify_all_receipts = [&](std::span<const BlockReceipts> blocks) -> Status {
    for (const BlockReceipts& receipts : blocks) PROOFLEDGER_RETURN_IF_ERROR(verify_block_receipts(receipts, verifier));
    return {};
  };
  return std::visit(
      Overloaded{
          [](const StatusQuery&, const StatusAnswer&) { return Status{}; },
          [&](const LookupQuery& lookup, const LookupAnswer& result) {
            return verify_lookup(lookup.key, result, verifier);
          },
          [](const AccountsQuery& accounts, const AccountsAnswer& result) {
            return expect_subject(result.accounts.size() == accounts.account_ids.size(), "account count");
          },
          [&](const AccountProofQuery& account, const AccountProofAnswer& result) -> Status {
            PROOFLEDGER_RETURN_IF_ERROR(expect_subject(result.proof.account_id == account.account_id, "account id"));
            PROOFLEDGER_RETURN_IF_ERROR(
                expect_subject(!result.proof.account.is_nonce_omitted(account.first_nonce), "first nonce"));
            PROOFLEDGER_RETURN_IF_ERROR(verifier.verify_finality(result.finality));
            return verify_account_proof(result.proof, result.finality.headers.front().state_root);
          },
          [&](const RegistryQuery&, const RegistryAnswer& result) { return verifier.verify_registry(result); },
          [&](const HeadQuery& head, const HeadAnswer& result) { return verifier.verify_head(head.challenge, result); },
          [&](const HeadersQuery& headers, const FinalityProof& result) -> Status {
            PROOFLEDGER_RETURN_IF_ERROR(verifier.verify_finality(result));
            return expect_subject(result.headers.front().height == headers.first_height, "first height");
          },
          [&](const HeaderRangeQuery& range, const FinalityProof& result) -> Status {
            PROOFLEDGER_RETURN_IF_ERROR(verifier.verify_finality(result));
            return expect_subject(result.headers.front().height == range.first_height, "first height");
          },
          [](const ConflictReport&, const StatusAnswer&) { return Status{}; },
          [&](const PaymentsQuery& payments, const PaymentsAnswer& result) -> Status {
            PROOFLEDGER_RETURN_IF_ERROR(verify_all_receipts(result.transactions.receipts));
            return verify_id_statuses(payments, result, verifier);
          },
          [](const BlockQuery& block, const BlockData& result) {
            return expect_subject(result.descriptor.height == block.height, "height");
          },
          [&](const BulkLookupQuery&, const BulkLookupAnswer& result) { return verify_all_receipts(result.receipts); },
          [](const StatementQuery& statement, const StatementAnswer& result) {
            return verify_statement(statement, result);
          },
          [&](const OutcomesQuery& outcomes, const OutcomesAnswer& result) -> Status {
            PROOFLEDGER_RETURN_IF_ERROR(verify_all_receipts(result.receipts));
            return expect_subject(result.next_position >= outcomes.first_position, "position");
          },
          [](const auto&, const auto&) { return expect_subject(false, "query type"); },
      },
      query, answer);
}

QueryDispatcher::QueryDispatcher(Runtime runtime, const ClientSettings& settings, ProducerPool& pool,
                                 FinalityVerifier& verifier, uint64_t first_request_id)
    : scheduler_(runtime.scheduler),
      settings_(settings),
      pool_(pool),
      verifier_(verifier),
      next_request_id_(first_request_id),
      rotation_offset_(static_cast<uint32_t>(runtime.random.draw_uint64())) {}

void QueryDispatcher::start_query(Query query, std::optional<uint32_t> producer_index, AnswerHandler on_answer) {
  if (queries_.size() >= settings_.query_count_max) {
    on_answer(make_error("client_overloaded", "query_count_max of {} is reached", settings_.query_count_max));
    return;
  }
  if (producer_index && std::ranges::count(pool_.get_indexes(), *producer_index) == 0) {
    on_answer(make_error("producer_unknown", "the client has no address for producer {}", *producer_index));
    return;
  }
  const TimePoint now = scheduler_.get_time();
  const uint64_t request_id = next_request_id_++;
  PendingQuery& pending = queries_[request_id];
  pending = {.query = std::move(query),
             .pinned_producer = producer_index,
             .on_answer = std::move(on_answer),
             .height_min = std::max(verified_height_, settings_.read_height_min),
             .start_time = now,
             .next_attempt_time = now};
  send_attempt(request_id, pending);
}

std::vector<uint32_t> QueryDispatcher::list_targets(const PendingQuery& pending) const {
  const auto remove_unsuitable = [&](std::vector<uint32_t> indexes) {
    std::erase_if(indexes, [&](uint32_t index) {
      return pending.asked_producers.contains(index) || pending.pinned_producer.value_or(index) != index ||
             pending.unconfirmed_answers.contains(index);
    });
    return indexes;
  };
  // A producer that reports good health and then fails every query must not be the only one that is asked.
  std::vector<uint32_t> targets;
  if (pending.prefers_archive) targets = remove_unsuitable(pool_.list_healthy_archives());
  if (targets.empty() && pending.attempt_count < pool_.get_indexes().size())
    targets = remove_unsuitable(pool_.list_candidates());
  return targets.empty() ? remove_unsuitable(pool_.list_connected()) : targets;
}

void QueryDispatcher::send_attempt(uint64_t request_id, PendingQuery& pending) {
  const std::vector<uint32_t> targets = list_targets(pending);
  if (targets.empty()) return;
  const uint32_t target = targets[(rotation_offset_ + request_id + pending.attempt_count++) % targets.size()];
  if (!pool_.send_request(target, QueryRequest{request_id, pending.query})) return;
  pending.asked_producers.insert(target);
  pending.prefers_archive = false;
  pending.next_attempt_time = scheduler_.get_time() + settings_.attempt_timeout;
}

Status QueryDispatcher::handle_response(uint32_t producer_index, QueryResponse response) {
  const auto entry = queries_.find(response.request_id);
  if (entry == queries_.end() || entry->second.asked_producers.erase(producer_index) == 0) return {};
  PendingQuery& pending = entry->second;
  pending.next_attempt_time = scheduler_.get_time() + retry_delay;
  if (!std::holds_alternative<QueryError>(response.answer))
    debt_end_time_ = std::max(debt_end_time_, scheduler_.get_time() + compute_debt_duration_max(pending.query));

  if (const auto* query_error = std::get_if<QueryError>(&response.answer)) {
    const auto error = make_error(query_error->code, "producer-{}: {}", producer_index, query_error->message);
    pending.last_error = error.value();
    pending.prefers_archive = query_error->code == "pruned";
    // A scan of outcomes asks each producer and archive itself, and compares the ranges that they lack.
    const bool is_scan = pending.pinned_producer && std::holds_alternative<OutcomesQuery>(pending.query);
    if (pending.prefers_archive && (is_scan || !pending.pinned_producer)) pool_.dial_all_archives();
    const bool can_ask_archive = !pending.pinned_producer && !pool_.get_archive_indexes().empty();
    if (is_negative(response.answer) || (pending.prefers_archive && !can_ask_archive) ||
        (is_scan && query_error->code == "unavailable")) {
      handle_negative_answer(entry, producer_index, error);
    } else if (pending.prefers_archive && std::ranges::count(pool_.get_archive_indexes(), producer_index) == 0) {
      send_attempt(entry->first, pending);
    }
  } else if (Status status = verify_answer(pending.query, response.answer, verifier_); !status) {
    const auto error =
        settings_.checkpoint && status.error().code == "epoch_retired"
            ? make_error("before_checkpoint", "producer-{}: {}; to read data that old, run without the checkpoint",
                         producer_index, status.error().message)
            : make_error(
                  status.error().code == "answer_unconfirmed" ? status.error().code : ErrorCode("answer_invalid"),
                  "producer-{}: {}", producer_index, status.error().message);
    pending.last_error = error.value();
    if (pending.pinned_producer) finish_query(entry, error);
    return status;
  } else if (const auto height = find_state_height(pending.query, response.answer);
             height && *height < pending.height_min) {
    pending.last_error = {"not_ready", fmt::format("producer-{} answered for height {}, but height {} is final",
                                                   producer_index, *height, pending.height_min)};
  } else if (auto* page = std::get_if<StatementAnswer>(&response.answer)) {
    handle_statement(entry, producer_index, std::move(*page));
  } else if (is_negative(response.answer)) {
    handle_negative_answer(entry, producer_index, std::move(response.answer));
  } else {
    finish_query(entry, std::move(response.answer));
  }
  return {};
}

void QueryDispatcher::handle_negative_answer(QueryMap::iterator entry, uint32_t producer_index, Result<Answer> answer) {
  PendingQuery& pending = entry->second;
  const bool is_confirmed = std::ranges::any_of(pending.unconfirmed_answers, [&](const auto& earlier) {
    return earlier.second ? answer.has_value() : !answer && answer.error().code == earlier.second.error().code;
  });
  accept_if_confirmed(entry, producer_index, std::move(answer), is_confirmed);
}

void QueryDispatcher::handle_statement(QueryMap::iterator entry, uint32_t producer_index, StatementAnswer page) {
  PendingQuery& pending = entry->second;
  bool is_confirmed = false;
  for (const auto& [index, answer] : pending.unconfirmed_answers) {
    const StatementAnswer* other = find_statement(answer);
    if (other == nullptr) continue;
    if (encode_page_content(*other) == encode_page_content(page)) {
      merge_page_estimates(page, *other);
      is_confirmed = true;
      break;
    }
    const auto& [shorter, longer] = other->last_height < page.last_height ? std::tie(*other, std::as_const(page))
                                                                          : std::tie(std::as_const(page), *other);
    if (shorter.last_height < longer.last_height && !shorter.is_closed && shorter.last_height >= pending.height_min &&
        !std::get<StatementQuery>(pending.query).cursor) {
      return restart_statement(entry, shorter.last_height);
    }
  }
  accept_if_confirmed(entry, producer_index, std::move(page), is_confirmed);
}

void QueryDispatcher::restart_statement(QueryMap::iterator entry, Height last_height) {
  auto query = std::get<StatementQuery>(entry->second.query);
  query.to = RangeBound{RangeBound::Unit::height, last_height};
  AnswerHandler on_answer = [on_page = std::move(entry->second.on_answer)](Result<Answer> answer) {
    if (answer) std::get<StatementAnswer>(*answer).is_closed = false;
    on_page(std::move(answer));
  };
  queries_.erase(entry);
  start_query(query, std::nullopt, std::move(on_answer));
}

void QueryDispatcher::accept_if_confirmed(QueryMap::iterator entry, uint32_t producer_index, Result<Answer> answer,
                                          bool is_confirmed) {
  PendingQuery& pending = entry->second;
  if (is_confirmed || pending.pinned_producer || pool_.get_indexes().size() == 1) {
    finish_query(entry, std::move(answer));
    return;
  }
  pending.unconfirmed_answers.emplace(producer_index, std::move(answer));
  send_attempt(entry->first, pending);
}

void QueryDispatcher::handle_disconnection(uint32_t producer_index) {
  for (auto& [request_id, pending] : queries_) {
    if (pending.asked_producers.erase(producer_index) == 0) continue;
    pending.next_attempt_time = scheduler_.get_time();
    // The producer may have charged for the lost answer.
    debt_end_time_ = std::max(debt_end_time_, scheduler_.get_time() + compute_debt_duration_max(pending.query));
  }
}

void QueryDispatcher::fail_queries(const Error& error) {
  for (auto& [request_id, pending] : std::exchange(queries_, {})) pending.on_answer(tl::unexpected(error));
}

void QueryDispatcher::record_received_size(uint64_t total_size) {
  const uint64_t sample_size = total_size - std::exchange(received_size_, total_size);
  sample_size_max_ = std::max(sample_size_max_, sample_size);
  if (sample_size < download_sample_size_min) return;
  // Far below the highest rate so far, the bottleneck is probably the producer, and another one may be faster.
  const bool is_link_saturated = sample_size >= sample_size_max_ / 4;
  const TimePoint now = scheduler_.get_time();
  for (auto& [request_id, pending] : queries_) {
    const bool is_download = is_one_of<BlockQuery, HeadersQuery>(pending.query);
    if (!is_download && !is_one_of<OutcomesQuery, StatementQuery, HeaderRangeQuery>(pending.query)) continue;
    // An answer in transit delays that of the status poll on the same connection.
    if (now - pending.start_time > download_duration_max ||
        std::ranges::none_of(pending.asked_producers, [&](uint32_t index) { return pool_.has_pending_poll(index); }))
      continue;
    pending.download_duration = now - pending.start_time;
    // A client that also pays receives other data, so a page of history must still move to the next producer.
    if (is_download && is_link_saturated) pending.next_attempt_time = now + settings_.attempt_timeout;
  }
}

void QueryDispatcher::handle_tick() {
  const TimePoint now = scheduler_.get_time();
  for (auto next = queries_.begin(); next != queries_.end();) {
    const auto entry = next++;
    PendingQuery& pending = entry->second;
    const Duration age = now - pending.start_time - pending.download_duration;
    const bool is_unconfirmable = pending.find_refusal() && age >= settings_.attempt_timeout &&
                                  pending.asked_producers.empty() && list_targets(pending).empty();
    // A token's debt from one large query can outlast query_timeout, and that from an own one any timeout.
    const bool is_throttled = pending.last_error && pending.last_error->code == "quota_exceeded" &&
                              (age < settings_.submission_timeout || now < debt_end_time_);
    if ((age >= settings_.query_timeout && !is_throttled) || is_unconfirmable) {
      finish_query(entry, make_timeout_result(pending));
    } else if (now >= pending.next_attempt_time) {
      send_attempt(entry->first, pending);
    }
  }
}

std::optional<Error> QueryDispatcher::PendingQuery::find_refusal() const {
  for (const auto& [producer_index, answer] : unconfirmed_answers) {
    if (!denies_existence(answer)) return answer.error();
  }
  return std::nullopt;
}

Result<Answer> QueryDispatcher::make_timeout_result(PendingQuery& pending) const {
  for (const auto& [producer_index, answer] : pending.unconfirmed_answers) {
    if (find_statement(answer) == nullptr) continue;
    return make_error("answer_unconfirmed", "no second producer confirmed the statement of producer-{}; retry later",
                      producer_index);
  }
  if (const std::optional<Error> refusal = pending.find_refusal()) return tl::unexpected(*refusal);
  if (!pending.unconfirmed_answers.empty()) {
    return make_error("answer_unconfirmed",
                      "producer-{} has no such receipt or account, but no second producer confirmed that; retry later",
                      pending.unconfirmed_answers.begin()->first);
  }
  if (pending.last_error) return tl::unexpected(*pending.last_error);
  const auto timeout_ms = settings_.query_timeout / 1ms;
  const std::string target =
      pending.pinned_producer ? fmt::format("producer-{}", *pending.pinned_producer) : "any producer";
  if (pending.asked_producers.empty()) {
    return make_error("cluster_unreachable", "no connection to {} within {} ms", target, timeout_ms);
  }
  return make_error("query_timeout", "no answer from {} within {} ms", target, timeout_ms);
}

void QueryDispatcher::finish_query(QueryMap::iterator entry, Result<Answer> result) {
  for (auto& [producer_index, earlier] : entry->second.unconfirmed_answers) {
    if (result && get_id_proof_height(earlier) > get_id_proof_height(result)) std::swap(result, earlier);
  }
  const AnswerHandler on_answer = std::move(entry->second.on_answer);
  queries_.erase(entry);
  on_answer(std::move(result));
}

}  // namespace proofledger
