#include "http_api/account_endpoint.hpp"

#include <boost/json/serialize.hpp>

#include "api/batch_json.hpp"
#include "api/json.hpp"
#include "api/unmatched_payments.hpp"
#include "base/hex.hpp"
#include "http_api/http_exchange.hpp"
#include "http_api/http_queries.hpp"
#include "http_api/http_responses.hpp"
#include "http_api/known_block.hpp"
#include "http_api/stale_response.hpp"
#include "sessions/responses.hpp"

namespace proofledger {
namespace {

constexpr Duration expiry_interval = 20ms;
constexpr size_t cached_finality_count_max = 4;
/// Holds the response for an ordinary account, apart from its finality proof.
constexpr size_t body_base_size = 3072;

/// Returns the JSON object without its closing brace.
std::string format_account_members(const Account& account) {
  std::string text = boost::json::serialize(to_json(account));
  text.pop_back();
  return text;
}

}  // namespace

Status AccountEndpoint::start_read(GrantPtr grant, HttpParameters& parameters, const HttpResponder& responder) {
  const AccountProofQuery query{parameters.take_path_account_id("account id"),
                                parameters.take_number("first_nonce").value_or(0)};
  const std::optional<Height> known_height = parameters.take_number("known_height");
  return open_read(parameters, responder).map([&](const std::shared_ptr<OpenRead>& read) {
    auto on_done = [this, read, known_height](const auto& report) {
      finish_read(*read, report ? format_report(*report, known_height) : make_query_error_response(report.error()));
    };
    service_.read_account({std::move(grant), query, std::move(on_done), read->allows_stale_state});
  });
}

Status AccountEndpoint::start_status_read(GrantPtr grant, HttpParameters parameters, const HttpResponder& responder,
                                          Callback on_declined) {
  PaymentParameters payment = take_payment_parameters(parameters, service_.get_chain_id());
  return open_read(parameters, responder).map([&](const std::shared_ptr<OpenRead>& read) {
    StatusRead status_read{.grant = std::move(grant),
                           .query = {payment.request.account_id, {payment.request.id}, payment.proof_scope},
                           .allows_stale_state = read->allows_stale_state};
    if (const std::optional<std::string>& key = payment.request.key) {
      status_read.record_ids = {derive_reference_id(derive_key_reference(*key)), derive_tag_id(derive_key_tag(*key))};
    }
    status_read.on_done = [this, read, request = std::move(payment.request)](auto report) {
      finish_read(*read,
                  report ? format_status(request, std::move(*report)) : make_query_error_response(report.error()));
    };
    status_read.on_declined = [read, on_declined = std::move(on_declined)] {
      if (!read->has_response.test_and_set()) on_declined();
    };
    status_service_.read_status(std::move(status_read));
  });
}

Result<std::shared_ptr<AccountEndpoint::OpenRead>> AccountEndpoint::open_read(HttpParameters& parameters,
                                                                              const HttpResponder& responder) {
  auto read = std::make_shared<OpenRead>(responder);
  read->allows_stale_state = parameters.take_boolean("allow_stale");
  read->known_block = parameters.take_known_block();
  PROOFLEDGER_RETURN_IF_ERROR(parameters.finish());
  if (open_reads_.empty()) scheduler_.schedule(expiry_interval, [this] { expire_reads(); });
  open_reads_.emplace_back(scheduler_.get_time() + query_timeout, read);
  return read;
}

void AccountEndpoint::finish_read(OpenRead& read, HttpResponse response) const {
  auto problem =
      read.known_block ? check_known_block(header_store_, *read.known_block, /*is_submission=*/false) : std::nullopt;
  if (problem) return read.send_response(std::move(*problem));
  read.send_response(read.allows_stale_state ? mark_possibly_stale(std::move(response)) : std::move(response));
}

HttpResponse AccountEndpoint::format_status(const PaymentRequest& request, StatusReport report) {
  const Height height = report.transactions.finalized_height;
  BatchResult result{.finalized_height = height};
  result.rows = add_payments_answer({&request, 1}, {std::move(report.transactions)}, result);
  HttpResponse response = make_payment_response(request.key, result);
  if (!report.id_proof) return response;
  const Result<SharedText> finality = format_finality(height);
  if (!finality) return make_query_error_response(make_read_error(height, finality.error()));
  response.body.pop_back();
  response.body.append(R"(,"id_proof":{"proof":)")
      .append(boost::json::serialize(to_json(*report.id_proof)))
      .append(R"(,"finality":)")
      .append(**finality)
      .append("}}");
  return response;
}

void AccountEndpoint::expire_reads() {
  const TimePoint now = scheduler_.get_time();
  for (; !open_reads_.empty(); open_reads_.pop_front()) {
    const std::shared_ptr<OpenRead> read = open_reads_.front().second.lock();
    if (!read) continue;
    const TimePoint deadline = open_reads_.front().first;
    if (now < deadline)
      return scheduler_.schedule(std::min(expiry_interval, deadline - now), [this] { expire_reads(); });
    read->send_response(make_query_error_response(make_query_timeout_error()));
  }
}

HttpResponse AccountEndpoint::format_report(const AccountReport& report, std::optional<Height> known_height) {
  const auto& [height, proof] = report.finalized;
  const Result<SharedText> finality = height == known_height ? SharedText() : format_finality(height);
  if (!finality) return make_query_error_response(make_read_error(height, finality.error()));
  const std::string final_members = format_account_members(proof.account);
  std::string body;
  body.reserve(body_base_size + (*finality ? (*finality)->size() : 0));
  const auto append = [&body](const auto&... parts) { (body.append(parts), ...); };
  const std::string account_id = std::to_string(proof.account_id);
  append(R"({"account_id":)", account_id, R"(,"pending":)",
         report.executed == proof.account ? final_members : format_account_members(report.executed), R"(,"height":)",
         std::to_string(report.executed_height), R"(},"final":)", final_members, R"(,"height":)",
         std::to_string(height), R"(},"account_proof":{"proof":{"account_id":)", account_id, R"(,"account":)",
         final_members, R"(},"account_count":)", std::to_string(proof.account_count), R"(,"siblings":[)");
  for (const Hash& sibling : proof.siblings)
    append(&sibling == proof.siblings.data() ? "\"" : ",\"", format_hex(sibling), "\"");
  append("]");
  if (proof.registry_hash) append(R"(,"registry_hash":")", format_hex(*proof.registry_hash), "\"");
  append("}");
  if (*finality) append(R"(,"finality":)", **finality);
  append("}}");
  return {.body = std::move(body)};
}

Result<AccountEndpoint::SharedText> AccountEndpoint::format_finality(Height height) {
  const std::scoped_lock lock(mutex_);
  const auto entry = std::ranges::find(finality_texts_, height, &decltype(finality_texts_)::value_type::first);
  if (entry != finality_texts_.end()) return entry->second;
  const Result<FinalityProof> finality = header_store_.read_finality_proof(height, 1);
  PROOFLEDGER_RETURN_IF_ERROR(finality);
  if (finality_texts_.size() == cached_finality_count_max) finality_texts_.pop_back();
  const auto text = std::make_shared<const std::string>(boost::json::serialize(to_json(*finality)));
  return finality_texts_.emplace_front(height, text).second;
}

}  // namespace proofledger
