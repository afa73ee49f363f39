#include "ledger/partial_ids.hpp"

namespace proofledger {

Result<PartialIdTrie> decode_id_trie(ByteSpan bytes, const AccountSections& sections) {
  Result<PartialIdTrie> trie = decode<PartialIdTrie>(bytes);
  if (!trie) return make_error("id_trie_invalid", "an id trie is malformed: {}", trie.error().message);
  if (trie->compute_root() == find_section(sections, id_section_type)) return trie;
  return make_error("id_trie_invalid", "the root of an id trie differs from the account's section");
}

std::map<AccountId, std::vector<IdSlot>> list_witness_slots(std::span<const Transaction> transactions,
                                                            uint32_t account_count) {
  std::map<AccountId, std::vector<IdSlot>> slots;
  for (const Transaction& transaction : transactions) {
    visit_id_slots(transaction, [&](AccountId account_id, const IdSlot& slot) {
      if (account_id >= account_count) return;
      std::vector<IdSlot>& account_slots = slots[account_id];
      if (account_slots.empty() || account_slots.back() != slot) account_slots.push_back(slot);
    });
  }
  return slots;
}

Result<PartialIds> PartialIds::create(const SegmentWitness& witness) {
  PartialIds ids;
  for (size_t index = 0; index < witness.accounts.size(); ++index) {
    const AccountSections& sections = witness.accounts[index].sections;
    if (!sections.empty()) ids.initial_sections_.emplace(witness.account_ids[index], sections);
  }
  const auto slots_by_account = list_witness_slots(witness.transactions, witness.account_count);
  if (witness.id_tries.size() != slots_by_account.size()) {
    return make_error("witness_invalid", "id_tries has {} entries, expected {}", witness.id_tries.size(),
                      slots_by_account.size());
  }
  for (const auto& [account_id, slots] : slots_by_account) {
    Result<PartialIdTrie> trie = decode_id_trie(witness.id_tries[ids.tries_.size()], ids.get_sections(account_id));
    if (!trie) return make_error("witness_invalid", "account {}: {}", account_id, trie.error().message);
    if (!std::ranges::all_of(slots, [&](const IdSlot& slot) { return trie->is_revealed(slot); })) {
      return make_error("witness_invalid", "the id trie of account {} omits an attempt that the segment reads",
                        account_id);
    }
    ids.tries_.emplace(account_id, std::move(*trie));
  }
  return ids;
}

AttemptState PartialIds::get_state(AccountId account_id, const PaymentAttempt& payment) {
  return tries_[account_id].get_state(derive_id_slot(payment), get_state_index(payment.id));
}

void PartialIds::set_state(AccountId account_id, const PaymentAttempt& payment, AttemptState state) {
  tries_[account_id].set_state(derive_id_slot(payment), get_state_index(payment.id), state);
}

AccountSections PartialIds::get_sections(AccountId account_id) const {
  const auto initial = initial_sections_.find(account_id);
  AccountSections sections = initial != initial_sections_.end() ? initial->second : AccountSections();
  if (const auto trie = tries_.find(account_id); trie != tries_.end()) {
    set_section(sections, id_section_type, trie->second.compute_root());
  }
  return sections;
}

void PartialIds::export_ids(SegmentWitness& segment) {
  for (size_t index = 0; index < segment.accounts.size(); ++index) {
    segment.accounts[index].sections = get_sections(segment.account_ids[index]);
  }
  for (const auto& [account_id, slots] : list_witness_slots(segment.transactions, segment.account_count)) {
    segment.id_tries.push_back(encode(tries_[account_id].extract_paths(slots)));
  }
}

}  // namespace proofledger
