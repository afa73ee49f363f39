#include "http_api/account_endpoint.hpp"

#include <boost/json/serialize.hpp>

#include "api/batch_json.hpp"
#include "api/json.hpp"
#include "base/hex.hpp"
#include "http_api/http_exchange.hpp"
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
  const auto read = std::make_shared<OpenRead>(responder);
  const bool allows_stale_state = parameters.take_boolean("allow_stale");
  auto on_done = [this, read, allows_stale_state, known_block = parameters.take_known_block(),
                  known_height = parameters.take_number("known_height")](const auto& report) {
    auto problem = known_block ? check_known_block(header_store_, *known_block, /*is_submission=*/false) : std::nullopt;
    if (problem) return read->send_response(std::move(*problem));
    HttpResponse response = report ? format_report(*report, known_height) : make_query_error_response(report.error());
    read->send_response(allows_stale_state ? mark_possibly_stale(std::move(response)) : std::move(response));
  };
  PROOFLEDGER_RETURN_IF_ERROR(parameters.finish());
  if (open_reads_.empty()) scheduler_.schedule(expiry_interval, [this] { expire_reads(); });
  open_reads_.emplace_back(scheduler_.get_time() + query_timeout, read);
  service_.read_account({std::move(grant), query, std::move(on_done), allows_stale_state});
  return {};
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
