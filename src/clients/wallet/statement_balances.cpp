#include "wallet/statement_balances.hpp"

#include "base/hex.hpp"
#include "chain/json_codec.hpp"
#include "client/chain_check.hpp"

namespace proofledger {
namespace {

constexpr uint32_t format_version = 1;

Status compare_balance(std::string_view name, Amount balance, std::optional<Amount> proven_balance) {
  if (proven_balance.value_or(balance) == balance) return {};
  return make_error("statement_inconsistent", "the {} balance is {} minor units, but a proof shows {}", name, balance,
                    *proven_balance);
}

}  // namespace

Status check_statement_balances(const StatementAnswer& page, const ProvenBalances& proven) {
  PROOFLEDGER_RETURN_IF_ERROR(compare_balance("opening", page.opening_balance, proven.opening_balance));
  return compare_balance("closing", page.closing_balance, proven.closing_balance);
}

std::string format_balance_proof(const AccountProofAnswer& answer, uint64_t generation) {
  return format_versioned_json(format_version, boost::json::object{{"wallet", answer.proof.account_id},
                                                                   {"height", answer.finality.headers.front().height},
                                                                   {"generation", std::to_string(generation)},
                                                                   {"account_proof", format_hex(encode(answer))}});
}

Result<SavedBalanceProof> parse_balance_proof(std::string_view text) {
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
  PROOFLEDGER_RETURN_IF_ERROR(verify_finality_linkage(answer->finality));
  PROOFLEDGER_RETURN_IF_ERROR(verify_account_proof(answer->proof, answer->finality.headers.front().state_root));
  return SavedBalanceProof{std::move(*answer), *generation};
}

Result<AccountProofAnswer> load_balance_proof(Client& client, AccountId account_id, std::string_view text) {
  const Result<SavedBalanceProof> saved = parse_balance_proof(text);
  PROOFLEDGER_RETURN_IF_ERROR(saved);
  const auto& [answer, generation] = *saved;
  if (answer.proof.account_id != account_id) {
    return make_error("statement_inconsistent", "the proof is of wallet {}, expected wallet {}",
                      answer.proof.account_id, account_id);
  }
  // The comparison with the chain's own header replaces a check of the certificate.
  const auto mismatch = compare_with_chain(client, answer.finality, generation);
  PROOFLEDGER_RETURN_IF_ERROR(mismatch);
  if (*mismatch) return tl::unexpected((*mismatch)->make_error());
  return answer;
}

}  // namespace proofledger
