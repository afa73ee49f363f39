#include "wallet/statement_balances.hpp"

#include "base/hex.hpp"
#include "chain/json_codec.hpp"
#include "client/chain_check.hpp"

namespace proofledger {
namespace {

constexpr uint32_t format_version = 1;
/// Each round asks other producers, of which some may lag or have pruned the range.
constexpr int round_count_max = 3;

Status compare_balance(std::string_view name, Amount balance, std::optional<Amount> proven_balance) {
  if (proven_balance.value_or(balance) == balance) return {};
  return make_error("statement_inconsistent", "the {} balance is {} minor units, but a proof shows {}", name, balance,
                    *proven_balance);
}

}  // namespace

Result<bool> confirm_statement_balances(Client& client, StatementQuery query, const StatementAnswer& page,
                                        const ProvenBalances& proven) {
  PROOFLEDGER_RETURN_IF_ERROR(compare_balance("opening", page.opening_balance, proven.opening_balance));
  PROOFLEDGER_RETURN_IF_ERROR(compare_balance("closing", page.closing_balance, proven.closing_balance));
  if (proven.opening_balance && proven.closing_balance) return true;
  query.entry_count_max = 1;
  if (!page.is_closed) query.to = RangeBound{RangeBound::Unit::height, page.last_height};
  const auto is_equal = [&](const Answer& answer) {
    const auto& other = std::get<StatementAnswer>(answer);
    return other.opening_balance == page.opening_balance && other.closing_balance == page.closing_balance;
  };
  const auto is_confirmed = [&](std::span<const Answer> answers) {
    return std::ranges::count_if(answers, is_equal) >= 2;
  };
  bool is_contradicted = false;
  for (int round = 0; round < round_count_max; ++round) {
    const std::vector<Answer> answers = client.collect_answers(query, is_confirmed);
    if (is_confirmed(answers)) return true;
    is_contradicted |= !std::ranges::all_of(answers, is_equal);
  }
  if (!is_contradicted) return false;
  return make_error("statement_inconsistent", "the producers differ in the opening or closing balance of wallet {}",
                    query.account_id);
}

std::string format_balance_proof(const AccountProofAnswer& answer, uint64_t generation) {
  return format_versioned_json(format_version, boost::json::object{{"wallet", answer.proof.account_id},
                                                                   {"height", answer.finality.headers.front().height},
                                                                   {"generation", std::to_string(generation)},
                                                                   {"account_proof", format_hex(encode(answer))}});
}

Result<AccountProofAnswer> load_balance_proof(Client& client, AccountId account_id, std::string_view text) {
  Result<boost::json::value> json = parse_versioned_json(format_version, text);
  PROOFLEDGER_RETURN_IF_ERROR(json);
  boost::json::object& fields = json->get_object();
  const Result<uint64_t> generation = read_json<uint64_t>(fields["generation"], "generation");
  PROOFLEDGER_RETURN_IF_ERROR(generation);
  Result<AccountProofAnswer> answer =
      read_json<Bytes>(fields["account_proof"], "account_proof").and_then([](const Bytes& bytes) {
        return decode<AccountProofAnswer>(bytes);
      });
  PROOFLEDGER_RETURN_IF_ERROR(answer);
  if (answer->proof.account_id != account_id) {
    return make_error("statement_inconsistent", "the proof is of wallet {}, expected wallet {}",
                      answer->proof.account_id, account_id);
  }
  // The comparison with the chain's own header replaces a check of the certificate.
  PROOFLEDGER_RETURN_IF_ERROR(verify_finality_linkage(answer->finality));
  PROOFLEDGER_RETURN_IF_ERROR(verify_account_proof(answer->proof, answer->finality.headers.front().state_root));
  const auto mismatch = compare_with_chain(client, answer->finality, *generation);
  PROOFLEDGER_RETURN_IF_ERROR(mismatch);
  if (*mismatch) return tl::unexpected((*mismatch)->make_error());
  return answer;
}

}  // namespace proofledger
