#include "http_api/http_responses.hpp"

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>
#include <deque>

#include "access/http_authentication.hpp"
#include "api/batch_json.hpp"
#include "api/consumed_keys.hpp"
#include "api/json.hpp"
#include "base/hex.hpp"
#include "ledger/effects.hpp"

namespace proofledger {
namespace {

namespace json = boost::json;

HttpResponse make_json_response(unsigned status, const json::object& body) {
  return {.status = status, .body = json::serialize(body)};
}

/// Adds those of `members` that the problem details lack.
HttpResponse add_problem_members(HttpResponse problem, const json::object& members) {
  json::value body = json::parse(problem.body);
  body.as_object().insert(members.begin(), members.end());
  problem.body = json::serialize(body);
  return problem;
}

const char* get_refusal_detail(RefusalReason reason) {
  constexpr std::array details{
      "the producer has no capacity for the transaction",
      "the producer is catching up, cannot confirm that its state is current, or cannot read the receipt",
      "the account has too many gaps among its used nonces",
      "the signature, a cosignature or an approval does not verify under its public_key for this chain id",
      "the sender account does not exist",
      "public_key is not the key of the sender account, or its signers have not approved the transaction",
      "expiry_height is at or below the finalized height, or expiry_time_ms is before the last final block",
      "amount, currency, nonce, id, legs, cosignatures, approvals, a policy, a change or a new key is invalid, or a "
      "cancelled nonce or an "
      "imported id is used",
      "the producer requires a valid API token",
      "the token may not submit for the sender account",
      "the token exceeds its quota of submissions a second",
      "the nonce or attempt is used, and this producer has pruned its outcome",
      "the change lacks the governance signatures of the current epoch, or does not name the current sequence",
      "unfinalized blocks, which may be dropped, make the transaction invalid",
      "the previous attempt of the id has not failed",
      "generation is not that of the registry",
      "the wallet has not enabled payment ids",
      "the wallet no longer accepts format 1",
  };
  static_assert(details.size() == static_cast<size_t>(get_last_enumerator(RefusalReason{})) + 1);
  return details.at(static_cast<size_t>(reason));
}

json::object make_status_object(const TransactionStatus& status) {
  json::object object{{"status", get_state_name(status.state)}, {"resubmit", should_resubmit(status.state)}};
  if (status.outcome) object["outcome"] = status.is_cancelled ? "cancelled" : get_outcome_name(*status.outcome);
  if (status.height) object["height"] = *status.height;
  return object;
}

void add_receipt_index(ReceiptIndex index, json::object& object) {
  object["proof_index"] = index.proof_index;
  object["record_index"] = index.record_index;
}

void add_payment_members(const TransactionStatus& status, const PaymentDetails& payment, json::object& object) {
  object["id"] = format_hex(payment.id);
  if (payment.attempt) object["attempt"] = *payment.attempt;
  if (payment.state != AttemptState::unused) object["state"] = get_attempt_state_name(payment.state);
  if (status.state == TransactionState::conflict) object["code"] = "idempotency_conflict";
  if (!payment.is_ambiguous) return;
  object["status"] = "ambiguous";
  object["resubmit"] = false;
}

json::object make_id_proof_object(const IdProofAnswer& answer) {
  return {{"proof", to_json(answer.proof)}, {"finality", to_json(answer.finality)}};
}

/// Describes the one row of `result`. `submitted` stands in for a transaction that the row omits.
json::object make_single_object(const BatchResult& result, const Transaction* submitted = nullptr) {
  const auto& [status, refusal, payment, pending_transaction, is_void] = result.rows.front();
  json::object object = make_status_object(status);
  object["finalized_height"] = status.finalized_height;
  if (const auto& index = status.receipt_index) {
    object["receipt"] =
        to_json(Receipt{status.transaction ? *status.transaction : *submitted, result.proofs[index->proof_index]});
  }
  if (pending_transaction) object["pending_transaction"] = to_json(*pending_transaction);
  if (!payment) return object;
  add_payment_members(status, *payment, object);
  if (const auto& original = payment->original) {
    object["original_receipt"] = to_json(Receipt{original->second, result.proofs[original->first.proof_index]});
  }
  if (payment->id_proof_index) object["id_proof"] = make_id_proof_object(result.id_proofs[*payment->id_proof_index]);
  return object;
}

/// Omits the transaction.
json::object make_row_object(const RowResult& row) {
  if (row.refusal) {
    json::object object{{"status", "refused"},
                        {"resubmit", is_retryable(row.refusal->reason)},
                        {"code", get_refusal_name(row.refusal->reason)}};
    if (is_retryable(row.refusal->reason)) object["retry_after_ms"] = row.refusal->retry_after_ms;
    return object;
  }
  json::object object = make_status_object(row.status);
  if (row.is_void) object["resubmit"] = false;
  if (const auto& index = row.status.receipt_index) add_receipt_index(*index, object);
  if (!row.payment) return object;
  add_payment_members(row.status, *row.payment, object);
  if (const auto& original = row.payment->original) {
    json::object& original_object = object["original"].emplace_object();
    add_receipt_index(original->first, original_object);
    original_object["transaction"] = to_json(original->second);
  }
  if (row.payment->id_proof_index) object["id_proof_index"] = *row.payment->id_proof_index;
  return object;
}

json::array make_postings_array(const OutcomeEntry& entry) {
  json::array postings;
  visit_postings(entry.record.sender, entry.operation, [&](const Posting& posting) {
    const CurrencyCode& currency = entry.currencies.at(postings.size());
    json::object object{{"amount", std::to_string(posting.amount)},
                        {"currency", std::string(currency.begin(), currency.end())}};
    if (posting.debited_account) object["debited_account"] = *posting.debited_account;
    if (posting.credited_account) object["credited_account"] = *posting.credited_account;
    postings.push_back(std::move(object));
  });
  return postings;
}

json::object make_entry_object(const OutcomeEntry& entry) {
  json::object object{{"height", entry.position.height},
                      {"index", entry.position.index},
                      {"time_ms", entry.ledger_time_ms},
                      {"transaction_hash", format_hex(entry.record.transaction_hash)},
                      {"sender", entry.record.sender},
                      {"operation", to_json(entry.operation)},
                      {"outcome", get_outcome_name(entry.record.outcome)}};
  if (entry.format == TransactionFormat::version_2) object["format"] = 2;
  if (entry.payment) {
    object["payment"] = json::object{{"id", format_hex(entry.payment->id)}, {"attempt", entry.payment->attempt}};
  } else {
    object["nonce"] = std::to_string(entry.record.first_nonce);
  }
  if (!entry.currencies.empty()) object["postings"] = make_postings_array(entry);
  if (entry.record.outcome == Outcome::applied && find_opening(entry.operation)) {
    object["opened_account"] = entry.record.opened_account;
  }
  if (entry.time_range) {
    object["earliest_time_ms"] = entry.time_range->earliest_ms;
    object["latest_time_ms"] = entry.time_range->latest_ms;
  }
  return object;
}

json::object make_statement_entry_object(const StatementEntry& entry) {
  return {{"entry", make_entry_object(entry.entry)},
          {"change", std::to_string(entry.change)},
          {"balance", std::to_string(entry.balance)}};
}

template <typename Element, typename Convert>
json::array make_array(const std::vector<Element>& elements, Convert convert) {
  json::array array;
  array.reserve(elements.size());
  for (const Element& element : elements) array.push_back(convert(element));
  return array;
}

/// A JSON text as a list of fragments, so that its size is known before the repeated ones are copied.
class JsonFragments {
 public:
  bool is_too_large() const { return size_ > response_size_max; }

  /// `text` must outlive this object.
  void append_view(std::string_view text) {
    fragments_.push_back(text);
    size_ += text.size();
  }
  /// Returns a view for append_view().
  std::string_view store_text(std::string text) { return texts_.emplace_back(std::move(text)); }
  /// Appends a non-empty object without its closing brace, so that more members can follow.
  void begin_object(const json::object& members) {
    const std::string_view text = store_text(json::serialize(members));
    append_view(text.substr(0, text.size() - 1));
  }

  HttpResponse make_response() const {
    if (is_too_large()) return make_too_large_response();
    HttpResponse response;
    response.body.reserve(size_);
    for (const std::string_view fragment : fragments_) response.body += fragment;
    return response;
  }

 private:
  std::deque<std::string> texts_;
  std::vector<std::string_view> fragments_;
  size_t size_ = 0;
};

void append_batch_object(const BatchResult& result, JsonFragments& output) {
  output.begin_object({{"finalized_height", result.finalized_height}});
  output.append_view(R"(,"results":[)");
  std::map<std::pair<uint32_t, uint32_t>, std::string_view> transactions_by_record;
  for (size_t index = 0; index < result.rows.size() && !output.is_too_large(); ++index) {
    if (index > 0) output.append_view(",");
    output.begin_object(make_row_object(result.rows[index]));
    if (const TransactionStatus& status = result.rows[index].status; status.transaction) {
      const auto [proof_index, record_index] = status.receipt_index.value();
      std::string_view& text = transactions_by_record[{proof_index, record_index}];
      if (text.empty()) text = output.store_text(json::serialize(to_json(*status.transaction)));
      output.append_view(R"(,"transaction":)");
      output.append_view(text);
    }
    output.append_view("}");
  }
  output.append_view(R"(],"proofs":[)");
  for (size_t index = 0; index < result.proofs.size() && !output.is_too_large(); ++index) {
    if (index > 0) output.append_view(",");
    output.append_view(output.store_text(json::serialize(to_json(result.proofs[index]))));
  }
  output.append_view("]");
  if (!result.id_proofs.empty() && !output.is_too_large()) {
    output.append_view(R"(,"id_proofs":)");
    output.append_view(output.store_text(json::serialize(make_array(result.id_proofs, make_id_proof_object))));
  }
  output.append_view("}");
}

/// Replaces the later half of the receipts by retryable refusals, and removes the proofs that no row needs then.
void halve_receipts(BatchResult& result) {
  auto remaining_count =
      std::ranges::count_if(result.rows, [](const RowResult& row) { return row.status.receipt_index.has_value(); }) / 2;
  for (RowResult& row : result.rows) {
    if (row.status.receipt_index && remaining_count-- <= 0)
      row = {.refusal = Refusal{.reason = RefusalReason::not_ready}};
  }
  remove_unused_proofs(result);
}

HttpResponse make_refusal_response(const Refusal& refusal, std::string_view pruned_hint) {
  const Error error{ErrorCode::from_name(get_refusal_name(refusal.reason)),
                    fmt::format("{}: {}", format_transaction_key(refusal.key), get_refusal_detail(refusal.reason))};
  if (!is_retryable(refusal.reason))
    return make_problem_response(find_access_status(error.code).value_or(422), error, false);
  if (requires_account_change(refusal.reason)) return make_problem_response(422, error, true);
  if (refusal.reason == RefusalReason::pruned)
    return make_problem_response(410, {error.code, fmt::format("{}; {}", error.message, pruned_hint)}, true);
  const unsigned status =
      refusal.reason == RefusalReason::not_ready || refusal.reason == RefusalReason::awaiting_finality ? 503 : 429;
  return add_problem_members(make_problem_response(status, error, true), {{"retry_after_ms", refusal.retry_after_ms}});
}

}  // namespace

HttpResponse make_query_error_response(const QueryError& error) {
  unsigned status = find_access_status(error.code).value_or(503);
  if (error.code == "overloaded") status = 429;
  if (error.code == "invalid_query") status = 400;
  if (error.code == "unknown_account" || error.code == "not_found") status = 404;
  if (error.code == "pruned") status = 410;
  return make_problem_response(status, {error.code, error.message}, error.is_retryable);
}

HttpResponse make_too_large_response() {
  const Error error{
      "answer_too_large",
      fmt::format("the response would exceed {} bytes; send the rows again in smaller requests", response_size_max)};
  return make_problem_response(422, error, false);
}

HttpResponse make_submission_response(const Transaction& submitted, const BatchResult& result,
                                      std::string_view pruned_hint) {
  const auto& [status, refusal, payment, pending_transaction, is_void] = result.rows.front();
  if (refusal) return make_refusal_response(*refusal, pruned_hint);
  json::object body = make_single_object(result, &submitted);
  if (!status.receipt_index) return make_json_response(202, body);
  if (status.state == TransactionState::final) return make_json_response(200, body);
  TransactionKey key = get_transaction_key(submitted);
  if (payment) key.payment = PaymentAttempt{payment->id, payment->attempt.value()};
  const Error error{payment ? ErrorCode("idempotency_conflict") : ErrorCode("nonce_conflict"),
                    fmt::format("{} was consumed by the different transaction {}", format_transaction_key(key),
                                format_hex(hash_transaction(status.transaction.value_or(submitted))))};
  for (const char* name : {"resubmit", "height", "finalized_height"}) body.erase(name);
  return add_problem_members(make_problem_response(409, error, false), body);
}

HttpResponse make_batch_response(BatchResult result) {
  while (true) {
    JsonFragments output;
    append_batch_object(result, output);
    if (!output.is_too_large()) return output.make_response();
    halve_receipts(result);
  }
}

BatchResult make_statuses_result(std::span<const StatusRequest> requests, const BulkLookupAnswer& answer) {
  BatchResult result{.finalized_height = answer.finalized_height};
  for (TransactionStatus& status : classify_transactions(requests, answer)) result.rows.push_back({std::move(status)});
  std::ranges::transform(answer.receipts, std::back_inserter(result.proofs), &BlockReceipts::proof);
  return result;
}

HttpResponse make_status_response(const StatusRequest& request, const LookupAnswer& answer) {
  BulkLookupAnswer bulk{.finalized_height = answer.finalized_height};
  if (answer.receipt) bulk.receipts.push_back({answer.receipt->proof, {answer.receipt->transaction}});
  if (answer.pending) bulk.pending_transactions.push_back(*answer.pending);
  BatchResult result = make_statuses_result({&request, 1}, bulk);
  if (answer.pending) result.rows.front().pending_transaction = answer.pending->transaction;
  return make_json_response(200, make_single_object(result));
}

HttpResponse make_payment_response(const std::optional<std::string>& key, const BatchResult& result) {
  json::object body = make_single_object(result);
  if (key) body["key"] = *key;
  return make_json_response(200, body);
}

HttpResponse make_lookup_response(const BatchResult& result) {
  JsonFragments output;
  append_batch_object(result, output);
  return output.make_response();
}

HttpResponse make_cursor_error_response(const CursorError& error) {
  if (error.cause.code != "parameter_invalid")
    return make_query_error_response({error.cause.code, error.cause.message, true});
  HttpResponse problem = make_problem_response(400, error.cause, false);
  if (!error.last_common_height) return problem;
  return add_problem_members(std::move(problem), {{"last_common_height", *error.last_common_height}});
}

HttpResponse make_headers_response(const FinalityProof& finality) {
  return make_json_response(200, to_json(finality).as_object());
}

HttpResponse make_statement_response(AccountId account_id, const StatementAnswer& answer,
                                     const std::optional<std::string>& next_cursor) {
  json::object body{{"account_id", account_id},
                    {"currency", std::string(answer.currency.begin(), answer.currency.end())},
                    {"from_height", answer.first_height},
                    {"to_height", answer.last_height},
                    {"closed", answer.is_closed},
                    {"opening_balance", std::to_string(answer.opening_balance)},
                    {"closing_balance", std::to_string(answer.closing_balance)},
                    {"entries", make_array(answer.entries, make_statement_entry_object)}};
  if (const auto& range = answer.covering_range) {
    body["covering_range"] = json::object{{"from_height", range->first_height}, {"to_height", range->last_height}};
  }
  if (next_cursor) body["next_cursor"] = *next_cursor;
  return make_json_response(200, body);
}

HttpResponse make_outcomes_response(const OutcomesAnswer& answer, const HashPrefixes& hash_prefixes,
                                    const CursorGeneration& generation) {
  const StreamCursor resume_cursor = make_resume_cursor(answer.next_position, hash_prefixes, generation);
  json::object body{{"outcomes", make_array(answer.entries, make_entry_object)},
                    {"next_cursor", format_stream_cursor(shorten_cursor(resume_cursor))},
                    {"resume_cursor", format_stream_cursor(resume_cursor)},
                    {"generation", std::to_string(generation.number)},
                    {"finalized_height", answer.finalized_height}};
  json::array& blocks = body["blocks"].emplace_array();
  for (const auto& [height, prefix] : hash_prefixes)
    blocks.push_back(json::object{{"height", height}, {"hash_prefix", prefix}});
  if (answer.receipts.empty()) return make_json_response(200, body);
  std::vector<StatusRequest> requests;
  requests.reserve(answer.entries.size());
  for (const OutcomeEntry& entry : answer.entries)
    requests.push_back({.key = {entry.record.sender, entry.record.first_nonce, entry.payment}});
  JsonFragments output;
  output.begin_object(body);
  output.append_view(R"(,"receipts":)");
  append_batch_object(make_statuses_result(requests, {answer.finalized_height, answer.receipts}), output);
  output.append_view("}");
  return output.make_response();
}

HttpResponse make_block_outcomes_response(Height height, const OutcomesAnswer& answer) {
  json::object body;
  body["outcomes"] = make_array(answer.entries, make_entry_object);
  if (answer.next_position.height == height) body["next_offset"] = answer.next_position.index;
  return make_json_response(200, body);
}

HttpResponse make_registry_response(const RegistryAnswer& answer) {
  return make_json_response(200, to_json(answer).as_object());
}

HttpResponse make_head_response(const HeadAnswer& answer) {
  return make_json_response(200, to_json(answer).as_object());
}

}  // namespace proofledger
