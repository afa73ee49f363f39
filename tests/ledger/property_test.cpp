#include <gtest/gtest.h>
#include <rapidcheck.h>

#include "ledger/random_ledger.hpp"

namespace proofledger {
namespace {

/// The account counts of a property are drawn from [minimum, maximum].
struct LedgerSize {
  uint32_t account_count_min = 1;
  uint32_t account_count_max = 40;
  int step_count_max = 30;
};

void perform_random_step(RandomLedger& random) {
  TestLedger& ledger = random.get_ledger();
  const Height height = random.draw_integer(ledger.executor->get_finalized_height(), random.get_executed_height());
  switch (random.draw_integer(0, 5)) {
    case 0:
      return random.roll_back(height);
    case 1:
      return ledger.finalize(height);
    default:
      random.append_random_block();
  }
}

/// Calls `check_state` after each random execution, rollback or finalization. Each case has its own copy of it.
template <typename Checker>
void check_random_histories(const LedgerSize& size, const Checker& check_state) {
  EXPECT_TRUE(rc::check([&] {
    RandomLedger random(*rc::gen::resize(100, rc::gen::arbitrary<uint64_t>()),
                        *rc::gen::resize(100, rc::gen::inRange(size.account_count_min, size.account_count_max + 1)),
                        /*draws_controls=*/*rc::gen::resize(100, rc::gen::arbitrary<bool>()));
    Checker checker = check_state;
    for (int step = *rc::gen::resize(100, rc::gen::inRange(1, size.step_count_max + 1)); step > 0; --step) {
      perform_random_step(random);
      checker(random);
    }
  }));
}

/// Returns a random unfinalized height, if there is one.
std::optional<Height> draw_tail_height(RandomLedger& random) {
  const Height finalized_height = random.get_ledger().executor->get_finalized_height();
  if (finalized_height == random.get_executed_height()) return std::nullopt;
  return random.draw_integer(finalized_height + 1, random.get_executed_height());
}

bool matches_model(const ReferenceModel& model, AccountId account_id, const std::optional<Account>& account) {
  const bool exists =
      account_id < model.get_account_count() && model.get_account(account_id).mode != AccountMode::placeholder;
  return exists ? account && model.is_consistent_with(account_id, *account) : !account;
}

struct ReachedResults {
  /// By kind.
  std::map<std::string_view, std::set<Outcome>> outcomes;
  std::set<SkipReason> skip_reasons;
  /// The kinds that applied in a block of the current rules, and those that did while payments were suspended.
  std::set<std::string_view> current_kinds;
  std::set<std::string_view> suspended_kinds;
};

ReachedResults execute_random_ledgers(bool draws_controls) {
  ReachedResults reached;
  for (uint32_t seed = 0; seed < 400; ++seed) {
    RandomLedger random(seed, 3 + seed % 8, draws_controls);
    for (int block_index = 0; block_index < 33; ++block_index) {
      if (block_index == 30) random.suspend_payments();
      const ExecutedBlockPtr executed = random.append_random_block();
      for (size_t index = 0; const ExecutionResult& result : executed->results.results) {
        const std::string_view kind = operation_kind_names.at(executed->block->transactions[index++].operation.index());
        std::visit(Overloaded{[&](Outcome outcome) { reached.outcomes[kind].insert(outcome); },
                              [&](SkipReason reason) { reached.skip_reasons.insert(reason); }},
                   result);
        if (result != ExecutionResult(Outcome::applied)) continue;
        if (executed->block->descriptor.rules_version == current_rules_version) reached.current_kinds.insert(kind);
        if (block_index >= 30) reached.suspended_kinds.insert(kind);
      }
    }
  }
  return reached;
}

TEST(LedgerProperty, GeneratorReachesEveryOutcomeOfControls) {
  using enum Outcome;
  auto [outcomes, skip_reasons, current_kinds, suspended_kinds] = execute_random_ledgers(/*draws_controls=*/true);
  EXPECT_TRUE(current_kinds.contains("complete_recovery"));
  for (const char* kind : {"rotate_key", "set_signers", "transfer"})
    EXPECT_TRUE(suspended_kinds.contains(kind)) << kind;
  for (const char* kind : {"transfer", "atomic_transfer", "redeem", "reserve", "capture_reservation"})
    EXPECT_TRUE(outcomes[kind].contains(hot_key_limit_reached)) << kind;
  const decltype(outcomes) expected_outcomes{
      {"set_recovery", {applied, unknown_account}},
      {"request_recovery", {applied, not_recovery_account, sender_frozen}},
      {"cancel_recovery", {applied, not_recovery_account, recovery_not_requested}},
      {"complete_recovery",
       {applied, not_recovery_account, sender_frozen, recovery_not_requested, recovery_delay_pending}},
      {"set_signers", {applied}},
      {"open_recoverable_account", {applied, not_registrar, unknown_currency, unknown_account}}};
  for (const auto& [kind, expected] : expected_outcomes) EXPECT_EQ(outcomes[kind], expected) << kind;
}

TEST(LedgerProperty, GeneratorReachesEveryOutcomeOfEveryKind) {
  using enum Outcome;
  const auto [outcomes, skip_reasons, current_kinds, suspended_kinds] =
      execute_random_ledgers(/*draws_controls=*/false);
  // account_limit_reached needs 2^32 - 1 accounts, and reservation_limit_reached 65,536 reservations.
  const decltype(outcomes) expected_outcomes{
      {"transfer",
       {applied, insufficient_funds, unknown_recipient, currency_mismatch, sender_frozen, recipient_frozen}},
      {"open_account", {applied, not_registrar, unknown_currency}},
      {"rotate_key", {applied}},
      {"cancel_nonces", {applied}},
      {"salt_accounts", {applied}},
      {"atomic_transfer",
       {applied, insufficient_funds, unknown_recipient, currency_mismatch, sender_frozen, recipient_frozen,
        unknown_account, wrong_cosigner_key, cosigner_id_used, import_required, format_not_accepted}},
      {"issue",
       {applied, unknown_recipient, not_issuer, sender_frozen, recipient_frozen, supply_limit_reached,
        currency_mismatch, unknown_account, wrong_cosigner_key, cosigner_id_used, import_required}},
      {"redeem",
       {applied, insufficient_funds, not_issuer, sender_frozen, unknown_account, wrong_cosigner_key, currency_mismatch,
        cosigner_id_used, import_required, format_not_accepted}},
      {"set_frozen", {applied, not_compliance_authority, unknown_account, unchanged}},
      {"change_registry", {applied, unknown_account}},
      {"abort_attempt", {aborted}},
      {"cancel_id", {cancelled}},
      {"begin_import", {applied, unchanged}},
      {"import_ids", {applied}},
      {"enable_entry_count", {applied}},
      {"reserve",
       {applied, insufficient_funds, unknown_recipient, currency_mismatch, sender_frozen, recipient_frozen,
        unknown_account}},
      {"capture_reservation",
       {applied, insufficient_funds, unknown_recipient, currency_mismatch, sender_frozen, recipient_frozen,
        unknown_account, wrong_cosigner_key, cosigner_id_used, import_required, not_resolver, unknown_reservation,
        reservation_captured, reservation_voided, reservation_expired}},
      {"void_reservation",
       {applied, not_resolver, unknown_reservation, reservation_captured, reservation_voided, reservation_expired}},
      {"expire_reservation", {applied}},
      {"enable_ids", {applied, unchanged}}};
  EXPECT_EQ(outcomes, expected_outcomes);
  EXPECT_EQ(skip_reasons.size(), static_cast<size_t>(get_last_enumerator(SkipReason{})) + 1);
}

TEST(LedgerProperty, ExecutedAndFinalizedAccountsMatchTheModel) {
  check_random_histories({}, [](RandomLedger& random) {
    const Executor& executor = *random.get_ledger().executor;
    const ReferenceModel& executed = random.get_model(executor.get_executed_height());
    const ReferenceModel& finalized = random.get_model(executor.get_finalized_height());
    RC_ASSERT(executor.get_account_count() == executed.get_account_count());
    RC_ASSERT(executor.get_executed_registry() == executed.get_registry());
    RC_ASSERT(executor.get_finalized_registry() == finalized.get_registry());
    for (AccountId account_id = 0; account_id <= executed.get_account_count(); ++account_id) {
      RC_ASSERT(matches_model(executed, account_id, executor.find_executed_account(account_id)));
      RC_ASSERT(matches_model(finalized, account_id, executor.find_finalized_account(account_id)));
    }
  });
}

TEST(LedgerProperty, ExecutedAndFinalizedAttemptsMatchTheModel) {
  check_random_histories({.account_count_max = 8}, [](RandomLedger& random) {
    const Executor& executor = *random.get_ledger().executor;
    const ReferenceModel& executed = random.get_model(executor.get_executed_height());
    const ReferenceModel& finalized = random.get_model(executor.get_finalized_height());
    for (int count = 0; count < 100; ++count) {
      const AccountId account_id = random.draw_account_id(executed.get_account_count());
      const PaymentAttempt payment{random.draw_id(), random.draw_integer<uint16_t>(0, 1)};
      const AttemptState state = finalized.get_attempt_state(account_id, payment);
      NonceState expected_use = state == AttemptState::unused ? NonceState::unused : NonceState::finalized;
      if (executed.get_attempt_state(account_id, payment) != state) expected_use = NonceState::pending;
      RC_ASSERT(executor.get_attempt_use(account_id, payment) == expected_use);
      RC_ASSERT(executor.get_finalized_attempt_state(account_id, payment) == state);
      RC_ASSERT(executor.find_finalized_id_status(account_id, payment.id) ==
                finalized.get_id_status(account_id, payment.id));
    }
  });
}

/// Reads a part of a snapshot in each call, and sometimes replaces an unfinished one.
struct SnapshotChecker {
  void operator()(RandomLedger& random) {
    Executor& executor = *random.get_ledger().executor;
    if (unread_accounts.empty() || random.draw_integer(0, 19) == 0) {
      unread_accounts = random.get_model(executor.get_finalized_height()).list_accounts();
      RC_ASSERT(executor.begin_snapshot() == unread_accounts.size());
      return;
    }
    const auto count = random.draw_integer<uint32_t>(0, executor.get_account_count() / 4 + 1);
    const auto end = unread_accounts.begin() + std::min<ptrdiff_t>(count, std::ssize(unread_accounts));
    RC_ASSERT(executor.read_snapshot_accounts(count) == std::vector(unread_accounts.begin(), end));
    unread_accounts.erase(unread_accounts.begin(), end);
  }

  std::vector<Account> unread_accounts;
};

TEST(LedgerProperty, SnapshotKeepsThePinnedStateWhileTheLedgerAdvances) {
  check_random_histories({}, SnapshotChecker());
  check_random_histories({.account_count_min = 2040, .account_count_max = 2056}, SnapshotChecker());
}

void check_committer_call(RandomLedger& random) {
  Committer& committer = *random.get_ledger().committer;
  const std::optional<Height> height = draw_tail_height(random);
  if (!height) return;
  const uint32_t transaction_count = random.get_block(*height).descriptor.transaction_count;
  const auto index = random.draw_integer<uint32_t>(0, transaction_count);
  const Hash state_root = index == transaction_count ? committer.commit_block(*height)->header.state_root
                                                     : committer.compute_checkpoint(*height, index).state_root;
  RC_ASSERT(state_root == random.compute_model(*height, index).compute_state_root());
}

TEST(LedgerProperty, RootsMatchTheModelAfterRandomCursorMoves) {
  check_random_histories({}, [](RandomLedger& random) {
    for (int count = random.draw_integer(0, 2); count > 0; --count) check_committer_call(random);
  });
}

void check_account_proof(RandomLedger& random) {
  TestLedger& ledger = random.get_ledger();
  if (const std::optional<Height> height = draw_tail_height(random)) ledger.committer->commit_block(*height);
  const ReferenceModel& model = random.get_model(ledger.executor->get_finalized_height());
  const AccountId account_id =
      std::min(random.draw_account_id(model.get_account_count()), model.get_account_count() - 1);
  const AccountProof proof = ledger.committer->prove_finalized_account(account_id, /*first_nonce=*/0);
  RC_ASSERT(model.is_consistent_with(account_id, proof.account));
  RC_ASSERT(verify_account_proof(proof, model.compute_state_root()).has_value());

  RC_ASSERT(proof.account.sections == model.compute_sections(account_id));

  std::vector<PaymentId> ids(random.draw_integer<size_t>(0, 20));
  for (PaymentId& id : ids) id = random.draw_id();
  const IdProof id_proof = decode<IdProof>(encode(ledger.committer->prove_finalized_ids(account_id, ids))).value();
  RC_ASSERT(get_error_code(verify_id_proof(id_proof, model.compute_state_root())) == "ok");
  for (const PaymentId& id : ids)
    RC_ASSERT(read_id_status(id_proof, id).value() == model.get_id_status(account_id, id));

  RegistryProof registry_proof{model.get_registry(), model.get_account_count(), model.compute_tree_root()};
  const Hash state_root = model.compute_state_root();
  RC_ASSERT(verify_registry_proof(registry_proof, random.get_chain().genesis, state_root).has_value());
  registry_proof.registry.currencies.back().supply ^= 1;
  RC_ASSERT(!verify_registry_proof(registry_proof, random.get_chain().genesis, state_root).has_value());
}

TEST(LedgerProperty, AccountProofsLeadToTheFinalizedRoot) {
  check_random_histories({}, &check_account_proof);
}

TEST(LedgerProperty, AccountProofsHoldWhileTheStateGrowsIntoAnotherSubtree) {
  check_random_histories({.account_count_min = 4092, .account_count_max = 4098, .step_count_max = 10},
                         &check_account_proof);
}

Checkpoint compute_expected_checkpoint(RandomLedger& random, Height height, uint32_t index) {
  Committer& committer = *random.get_ledger().committer;
  if (index < random.get_block(height).descriptor.transaction_count) return committer.compute_checkpoint(height, index);
  return make_boundary_checkpoint(committer.commit_block(height)->header);
}

TEST(LedgerProperty, ReplayedSegmentsDeriveTheCheckpointsOfTheCommitter) {
  check_random_histories({.step_count_max = 12}, [](RandomLedger& random) {
    const std::optional<Height> height = draw_tail_height(random);
    if (!height) return;
    const uint32_t transaction_count = random.get_block(*height).descriptor.transaction_count;
    std::optional<Checkpoint> previous_end;
    for (uint32_t begin = 0; !previous_end || begin < transaction_count;) {
      const uint32_t end = std::min(transaction_count, begin + random.draw_integer<uint32_t>(1, 12));
      const SegmentWitness witness = random.get_ledger().committer->build_witness({*height, begin, end});
      const Result<Statement> statement =
          replay_segment(random.get_chain(), decode<SegmentWitness>(encode(witness)).value());
      RC_ASSERT(get_error_code(statement) == "ok");
      RC_ASSERT(statement->context == make_proof_context(random.get_chain()));
      RC_ASSERT(statement->begin ==
                previous_end.value_or(random.get_ledger().committer->compute_checkpoint(*height, 0)));
      RC_ASSERT(statement->end == compute_expected_checkpoint(random, *height, end));
      RC_ASSERT(statement->end.state_root == random.compute_model(*height, end).compute_state_root());
      previous_end = statement->end;
      begin = end;
    }
  });
}

/// Completes each witness some rollbacks, finalizations or blocks after its capture.
struct CapturedWitnessChecker {
  void operator()(RandomLedger& random) {
    for (WorkerPool workers(1); !captures.empty() && random.draw_integer(0, 2) == 0; captures.pop_front()) {
      RC_ASSERT(encode(complete_witness(captures.front().first, workers)) == captures.front().second);
    }
    const std::optional<Height> height = draw_tail_height(random);
    const uint32_t end = height ? random.get_block(*height).descriptor.transaction_count : 0;
    if (end == 0) return;
    Committer& committer = *random.get_ledger().committer;
    const SegmentRange range{*height, random.draw_integer<uint32_t>(0, end - 1), end};
    CapturedWitness captured = committer.capture_witness(range);
    captures.emplace_back(std::move(captured), encode(committer.build_witness(range)));
  }

  std::deque<std::pair<CapturedWitness, Bytes>> captures;
};

TEST(LedgerProperty, CapturedWitnessesDoNotChangeWithTheLedger) {
  check_random_histories({}, CapturedWitnessChecker());
}

TEST(LedgerProperty, SplitWitnessesEqualThoseOfTheCommitter) {
  check_random_histories({.step_count_max = 12}, [](RandomLedger& random) {
    const std::optional<Height> height = draw_tail_height(random);
    const uint32_t end = height ? random.get_block(*height).descriptor.transaction_count : 0;
    if (end == 0) return;
    Committer& committer = *random.get_ledger().committer;
    auto begin = random.draw_integer<uint32_t>(0, end - 1);
    const auto segments = split_witness(random.get_chain(), committer.build_witness({*height, begin, end}),
                                        random.draw_integer<uint32_t>(1, end - begin));
    RC_ASSERT(get_error_code(segments) == "ok");
    for (const SegmentWitness& segment : *segments) {
      const auto size = static_cast<uint32_t>(segment.transactions.size());
      RC_ASSERT(encode(segment) == encode(committer.build_witness({*height, begin, begin + size})));
      begin += size;
    }
    RC_ASSERT(begin == end);
  });
}

}  // namespace
}  // namespace proofledger
