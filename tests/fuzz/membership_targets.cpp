// Membership changes and hand-overs, each followed by the checks that a node or client applies.

#include "chain/epoch_history.hpp"
#include "fuzz/targets.hpp"
#include "governance/change_review.hpp"
#include "ledger/transaction.hpp"
#include "support/test_chain.hpp"

namespace proofledger {
namespace {

const TestChain& get_test_chain() {
  static const TestChain chain({.producer_count = 5, .governance_key_count = 3});
  return chain;
}

std::vector<MembershipDelta> make_deltas() {
  return {{.validators = {{0, {}}, {1, make_test_validator(1, 2, true)}}, .producers = {{4, {}}}},
          {.validators = {{4, make_test_validator(4)}},
           .producers = {{5, make_test_producer(5)}},
           .provers = {{0, make_test_prover(4, 5)}}},
          {.custody_policy = CustodyPolicy{3, 3, 0},
           .governance = GovernanceUpdate{{make_test_governance_key(4).get_public_key()}, 1}}};
}

std::vector<Transaction> make_transactions() {
  std::vector<Transaction> transactions;
  for (const MembershipDelta& delta : make_deltas()) {
    transactions.push_back({.operation = ChangeMembership{std::make_shared<const MembershipChange>(
                                get_test_chain().make_membership_change(delta))}});
  }
  return transactions;
}

/// Every delta that the ledger accepts must lead to an epoch that verifiers accept.
bool run_transaction(const Transaction& transaction) {
  hash_transaction(transaction);
  const MembershipChange* change = find_membership_change(transaction);
  if (change == nullptr) return false;
  const ChainContext& chain = get_test_chain().get_context();
  std::ignore = verify_governance_signatures(chain.chain_id, chain.membership, *change, 0);
  if (!apply_membership_delta(chain.membership, change->delta)) return false;
  const auto next = verify_handover(chain, get_test_chain().make_handover(chain.genesis_header, change->delta));
  PROOFLEDGER_ASSERT(next && !(*next)->leader_candidates.empty(), "a valid delta leads to no usable epoch");
  return true;
}

std::vector<Handover> make_handovers() {
  std::vector<Handover> handovers;
  for (const MembershipDelta& delta : make_deltas()) {
    handovers.push_back(get_test_chain().make_handover(get_test_chain().get_context().genesis_header, delta));
  }
  return handovers;
}

bool run_handover(const Handover& handover) {
  EpochHistory history(get_test_chain().get_shared_context());
  const bool is_valid = history.add_handovers({&handover, 1}).has_value();
  std::ignore = history.verify_certificate(handover.finality.certificate);
  return is_valid;
}

std::vector<Bytes> make_checkpoint_texts() {
  const std::string text = format_pinned_checkpoint({7, make_test_hash(1)});
  return {Bytes(text.begin(), text.end())};
}

bool run_checkpoint_text(ByteSpan input) {
  const auto checkpoint = parse_pinned_checkpoint(as_string_view(input));
  PROOFLEDGER_ASSERT(
      !checkpoint || parse_pinned_checkpoint(format_pinned_checkpoint(*checkpoint)).value() == *checkpoint,
      "a checkpoint does not survive formatting");
  return checkpoint.has_value();
}

MemberFile make_member_file() {
  return create_member_file({.role = "validator"}, make_test_key_seed(make_validator_id(99))).value();
}

std::vector<Bytes> make_member_texts() {
  const std::string text = format_member_file(make_member_file());
  return {Bytes(text.begin(), text.end())};
}

bool run_member_text(ByteSpan input) {
  return parse_member_file(as_string_view(input)).has_value();
}

const std::shared_ptr<const ChainContext>& get_governed_genesis() {
  static const TestChain chain({.governance_key_count = 3});
  return chain.get_shared_context();
}

std::vector<Bytes> make_change_texts() {
  ChangeDraft draft = draft_change(EpochHistory(get_governed_genesis()), {.additions = {make_member_file()}}).value();
  const Status status = draft.add_signature(make_test_governance_key(1));
  PROOFLEDGER_ASSERT(status.has_value(), "a governance key cannot sign");
  const std::string text = format_change_file(draft.file);
  return {Bytes(text.begin(), text.end())};
}

bool run_change_text(ByteSpan input) {
  return parse_change_file(as_string_view(input), get_governed_genesis()).map(review_change).has_value();
}

}  // namespace

std::vector<FuzzTarget> list_membership_targets() {
  return {make_value_target<Transaction>("membership_change", make_transactions, run_transaction),
          make_value_target<Handover>("handover", make_handovers, run_handover),
          {"pinned_checkpoint", make_checkpoint_texts, run_checkpoint_text},
          {"member_file", make_member_texts, run_member_text},
          {"change_file", make_change_texts, run_change_text}};
}

}  // namespace proofledger
