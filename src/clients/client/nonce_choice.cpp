#include "client/nonce_choice.hpp"

#include "client/nonce_allocator.hpp"
#include "net/host.hpp"

namespace proofledger {
namespace {

std::optional<Nonce> find_lowest_unused_nonce(const Account& account) {
  return NonceAllocator(account).allocate_nonce();
}

/// Returns the accounts that have an unused nonce, in ascending order of the lowest.
std::vector<Account> list_claims(std::span<const Answer> answers) {
  std::vector<Account> claims;
  for (const Answer& answer : answers) {
    const std::optional<Account>& account = std::get<AccountsAnswer>(answer).accounts.front();
    if (account && find_lowest_unused_nonce(*account)) claims.push_back(*account);
  }
  std::ranges::sort(claims, {}, find_lowest_unused_nonce);
  return claims;
}

bool has_equal_claims(std::span<const Answer> answers) {
  const std::vector<Account> claims = list_claims(answers);
  return std::ranges::adjacent_find(claims, {}, find_lowest_unused_nonce) != claims.end();
}

}  // namespace

Result<Nonce> choose_nonce(Client& client, AccountId sender, unsigned conflict_count) {
  // This waits for the connections of a new client.
  PROOFLEDGER_RETURN_IF_ERROR(client.choose_expiry_height({}));
  std::vector<Account> claims = list_claims(client.collect_answers(AccountsQuery{{sender}}, has_equal_claims));
  if (claims.empty()) {
    const Result<AccountsAnswer> answer = client.fetch_accounts({sender});
    PROOFLEDGER_RETURN_IF_ERROR(answer);
    const std::optional<Account>& claim = answer->accounts.front();
    if (!claim) return make_error("unknown_account", "sender {} does not exist", sender);
    claims.push_back(*claim);
  }
  // Of two claims, the lower one is safe: if it is false, it costs only an attempt.
  Account account = claims[(claims.size() - 1) / 2];
  if (conflict_count != 0) {
    if (const Result<AccountProofAnswer> proven = client.prove_account(sender))
      account.next_nonce = std::max(account.next_nonce, proven->proof.account.next_nonce);
  }

  // Of the senders that race for the lowest nonce, only one wins in each round, so repeated losers spread over up to
  // 256 nonces. Later payments fill the gaps.
  const uint64_t candidate_count = uint64_t{1} << (2 * (std::clamp(conflict_count, 1U, 5U) - 1));
  NonceAllocator allocator(account);
  std::optional<Nonce> nonce = allocator.allocate_nonce();
  if (!nonce) return make_error("nonces_exhausted", "sender {} has no unused nonce", sender);
  for (uint64_t skip_count = get_native_random_source().draw_uint64() % candidate_count; skip_count > 0; --skip_count) {
    nonce = allocator.allocate_nonce().value_or(*nonce);
  }
  return *nonce;
}

}  // namespace proofledger
