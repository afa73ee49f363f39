#include "bench/read_checker.hpp"

#include <boost/json/monotonic_resource.hpp>
#include <boost/json/parse.hpp>

#include "api/json.hpp"
#include "chain/json_codec.hpp"

namespace proofledger {
namespace {

namespace json = boost::json;

/// No load uses this key, so its status needs an id proof and no receipt.
constexpr std::string_view status_key = "bench-read";
/// The entries of one screen of an app.
constexpr unsigned statement_entry_count = 20;
constexpr size_t state_root_count_max = 4096;

void require_condition(bool holds) {
  if (!holds) throw std::runtime_error("the response is wrong");
}

Amount read_amount(const json::value& text) {
  return parse_decimal(text.as_string()).value();
}

Height verify_statement(AccountId account_id, const json::value& response) {
  require_condition(response.at("account_id") == account_id);
  Amount balance = read_amount(response.at("closing_balance"));
  for (const json::value& entry : response.at("entries").as_array()) {
    require_condition(read_amount(entry.at("balance")) == balance);
    balance -= static_cast<Amount>(std::stoll(std::string(entry.at("change").as_string())));
  }
  require_condition(response.as_object().contains("next_cursor") ||
                    balance == read_amount(response.at("opening_balance")));
  return response.at("to_height").to_number<Height>();
}

}  // namespace

std::string ReadChecker::format_target(const PlannedRead& read) const {
  const std::string path = fmt::format("/v1/accounts/{}", read.account_id);
  if (kind_ == ReadKind::status) return fmt::format("{}/payment?key={}&proof=true", path, status_key);
  if (kind_ == ReadKind::statement) {
    return fmt::format("{}/statement?order=descending&limit={}", path, statement_entry_count);
  }
  return omits_known_finality_ ? fmt::format("{}?known_height={}", path, read.height_min) : path;
}

bool ReadChecker::verify_response(const PlannedRead& read, std::string_view body) try {
  json::monotonic_resource memory(2 * body.size() + 1);
  const json::value response = json::parse(body, &memory);
  const Height height = kind_ == ReadKind::balance  ? verify_balance(read.account_id, response)
                        : kind_ == ReadKind::status ? verify_status(read.account_id, response)
                                                    : verify_statement(read.account_id, response);
  highest_height_ = std::max(highest_height_, height);
  return height >= read.height_min;
} catch (const std::exception&) {
  return false;
}

Height ReadChecker::verify_balance(AccountId account_id, const json::value& response) {
  const auto height = response.at("final").at("height").to_number<Height>();
  const json::value& evidence = response.at("account_proof");
  const AccountProof proof = read_state_proof_json(evidence.at("proof")).value();
  require_condition(proof.account_id == account_id &&
                    proof.account.balance == read_amount(response.at("final").at("balance")) &&
                    verify_account_proof(proof, verify_state_root(height, evidence)));
  return height;
}

Height ReadChecker::verify_status(AccountId account_id, const json::value& response) {
  const json::value& evidence = response.at("id_proof");
  const Height height = read_amount(evidence.at("finality").at("headers").at(0).at("height"));
  const IdProof proof = read_id_proof_json(evidence.at("proof")).value();
  const IdStatus status =
      read_id_status(proof, derive_payment_id(chain_.chain_id, account_id, status_key).value()).value();
  require_condition(proof.account_id == account_id && status.state == AttemptState::unused &&
                    response.at("status") == "unknown" && verify_id_proof(proof, verify_state_root(height, evidence)));
  return height;
}

const Hash& ReadChecker::verify_state_root(Height height, const json::value& evidence) {
  if (const auto entry = state_roots_.find(height); entry != state_roots_.end()) return entry->second;
  const FinalityProof finality = read_finality_json(evidence.at("finality")).value();
  require_condition(verifier_.verify_finality(finality) && finality.headers.front().height == height);
  if (state_roots_.size() == state_root_count_max) state_roots_.erase(state_roots_.begin());
  return state_roots_[height] = finality.headers.front().state_root;
}

}  // namespace proofledger
