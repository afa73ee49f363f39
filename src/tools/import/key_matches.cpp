#include "import/key_matches.hpp"

#include "base/hex.hpp"
#include "ledger/effects.hpp"

namespace proofledger {
namespace {

constexpr HashDomain unmatched_domain("proofledger unmatched payments");
constexpr size_t digest_digit_count = 16;

std::string describe_key(std::string_view key) {
  return key.empty() ? "a key of an earlier run of the import" : fmt::format("key {:?}", key);
}

std::string describe_match(const std::optional<OriginalTransaction>& original) {
  return original ? "paid by " + describe_original(*original) : "cancelled";
}

bool is_payment(const HistoryEntry& entry) {
  bool has_posting = false;
  visit_postings(entry.name.sender, entry.operation, [&](const Posting&) { has_posting = true; });
  return entry.is_applied() && (has_posting || find_opening(entry.operation));
}

}  // namespace

Status KeyMatches::add_match(const ImportedId& match, std::string_view key) {
  if (const auto earlier = originals_.find(match.id); earlier != originals_.end()) {
    if (earlier->second == match.original) return {};
    return make_error("import_ambiguous", "{} is {}, but an earlier run of the import has recorded it as {}",
                      describe_key(key), describe_match(match.original), describe_match(earlier->second));
  }
  if (match.original) {
    const auto [other, is_new] =
        keys_.try_emplace({match.original->sender, match.original->nonce}, Key{match.id, std::string(key)});
    if (!is_new) {
      return make_error("import_ambiguous", "{} matches both {} and {}; give each key its own nonce, or remove one",
                        describe_original(*match.original), describe_key(key), describe_key(other->second.text));
    }
  }
  originals_.emplace(match.id, match.original);
  return {};
}

const PaymentId* KeyMatches::find_id(const OriginalTransaction& original) const {
  const auto key = keys_.find({original.sender, original.nonce});
  return key == keys_.end() ? nullptr : &key->second.id;
}

std::vector<const HistoryEntry*> list_unmatched_payments(const WalletHistory& history, const KeyMatches& matches) {
  std::vector<const HistoryEntry*> payments;
  for (const auto& [name, entry] : history.entries) {
    if (is_payment(entry) && matches.find_id(entry.name) == nullptr) payments.push_back(&entry);
  }
  return payments;
}

std::string compute_payments_digest(const Hash& chain_id, AccountId account_id,
                                    std::span<const HistoryEntry* const> payments) {
  Hash digest = hash_values(unmatched_domain, chain_id, account_id);
  for (const HistoryEntry* payment : payments)
    digest = hash_values(unmatched_domain, digest, payment->name, payment->operation);
  return format_hex(digest).substr(0, digest_digit_count);
}

}  // namespace proofledger
