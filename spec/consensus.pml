/* The consensus protocol against adversarial leaders and an adversarial network; docs/internals/model.md explains the
 * abstractions. Each iteration of the loop is one step: a ballot is signed, or a validator restarts or rejoins. A
 * choice that the rules refuse jumps to end_step and changes nothing.
 *
 * Spin forbids jumps into and out of a d_step, which is why some are bracketed by `skip`. */

#include "parameters.pml"
#include "state.pml"
#include "rules.pml"
#include "invariants.pml"

#define REQUIRE(condition) if :: (condition) :: else -> goto end_step fi
#define CHOOSE(variable, limit) do :: variable < (limit) -> variable++ :: break od
#define SELECTED validators[validator_index]

/* Sets the ballot's justify to any quorum certificate. */
inline choose_justify() {
  do
  :: VIEW_OF(NEXT_RANK(ballot.justify_rank)) <= VIEW_COUNT -> ballot.justify_rank = NEXT_RANK(ballot.justify_rank)
  :: CERTIFICATE(ballot.justify_rank, 0) -> break
  :: CERTIFICATE(ballot.justify_rank, 1) -> ballot.justify_tip = 1; break
  :: CERTIFICATE(ballot.justify_rank, 2) -> ballot.justify_tip = 2; break
#if TIP_COUNT > 3
  :: ballot.justify_tip = 3;
    CHOOSE(ballot.justify_tip, TIP_COUNT - 1);
    REQUIRE(CERTIFICATE(ballot.justify_rank, ballot.justify_tip));
    break
#endif
  :: else -> goto end_step
  od
}

/* Sets the rank and the tip to those of any Join or any valid proposal on the chosen justify. */
inline choose_ballot() {
  if
  :: VIEW_OF(ballot.justify_rank) < VIEW_COUNT ->
    ballot.rank = RANK(VIEW_OF(ballot.justify_rank) + 1, 0);
    do
    :: VIEW_OF(ballot.rank) < VIEW_COUNT -> ballot.rank = ballot.rank + RANK(1, 0)
    :: base_counts[VIEW_OF(ballot.rank)] < BASE_COUNT -> break
    :: else -> goto end_step
    od
  :: ballot.rank = NEXT_RANK(ballot.justify_rank);
    do
    :: VIEW_OF(ballot.rank) <= VIEW_COUNT -> ballot.rank = NEXT_RANK(ballot.rank)
    :: VIEW_OF(ballot.rank) <= VIEW_COUNT && IS_JUSTIFY_RECENT -> break
    :: else -> goto end_step
    od;
    do
    :: ballot.tip < (has_branched || TIP_COUNT > 3 -> TIP_COUNT - 1 : 1) -> ballot.tip++
    :: IS_TIP_VALID -> break
    :: else -> goto end_step
    od
  fi
}

#define MAY_OPEN_BALLOT \
  ((!IS_SET(OPEN_BEFORE_RESTART) || restart_count == 0) && (OPEN_ROUND < 0 || ROUND_OF(ballot.rank) == OPEN_ROUND))
#define MAY_CERTIFY_BALLOT (!IS_SET(EARLY_RESTART) || restart_count > 0 || IS_JOIN(ballot))

/* The last entry of open_ballots is always unused. */
inline choose_unused_index() {
  do
  :: ballot_index < OPEN_BALLOT_COUNT -> ballot_index++
  :: ballot_index < OPEN_BALLOT_COUNT && open_ballots[ballot_index].rank == 0 && MAY_OPEN_BALLOT -> break
  :: ballot_index == OPEN_BALLOT_COUNT && MAY_CERTIFY_BALLOT -> break
  :: else -> goto end_step
  od
}

/* Clears the fields that no later step can read. A restart may expose them, and so may the honest leader. */
inline normalize_validators() {
#if !defined(NO_VIEW_PROMISE) && !defined(PROGRESS)
  for (i : 0 .. HONEST_COUNT - 1) {
    if
    :: restart_count == RESTART_COUNT && VIEW_OF(validators[i].record.last_rank) < validators[i].record.view ->
      validators[i].record.last_rank = 0;
      validators[i].record.last_tip = 0
    :: restart_count == RESTART_COUNT && VIEW_OF(validators[i].record.last_rank) == VIEW_COUNT ->
      validators[i].record.lock = 0
    :: else
    fi
  }
#endif
  sort_validators()
}

/* Validators are sorted after each step, so a counterexample identifies them by their record. */
inline print_validator(v) {
  printf("step: validator with view %d, lock (%d, %d), last vote (%d, %d) ", v.record.view, VIEW_OF(v.record.lock),
         ROUND_OF(v.record.lock), VIEW_OF(v.record.last_rank), ROUND_OF(v.record.last_rank))
}

inline print_signature(v) {
  print_validator(v);
  printf("signs rank (%d, %d), tip %d, justify (%d, %d), justify tip %d\n", VIEW_OF(ballot.rank), ROUND_OF(ballot.rank),
         ballot.tip, VIEW_OF(ballot.justify_rank), ROUND_OF(ballot.justify_rank), ballot.justify_tip)
}

inline form_certificate() {
  printf("step: the ballot has a quorum\n");
  if
  :: IS_JOIN(ballot) ->
    base_counts[VIEW_OF(ballot.rank)] = base_counts[VIEW_OF(ballot.rank)] +
        !HAS_BIT(CERTIFICATE(ballot.justify_rank, ballot.justify_tip), VIEW_OF(ballot.rank));
    CERTIFICATE(ballot.justify_rank, ballot.justify_tip) =
        CERTIFICATE(ballot.justify_rank, ballot.justify_tip) | BIT(VIEW_OF(ballot.rank));
    MARK_REACHED(TWO_BASES, base_counts[VIEW_OF(ballot.rank)] == 2)
  :: else ->
    check_certificate();
    /* Only rule (a) reads the FINALIZING bit. */
    CERTIFICATE(ballot.rank, ballot.tip) =
        CERTIFICATE(ballot.rank, ballot.tip) | BIT(CERTIFIED) | (RESTART_COUNT > 0 && IS_FINALIZING) << FINALIZING;
    if
    :: IS_FINALIZING -> finalize_block()
    :: else
    fi
  fi;
  for (i : 0 .. HONEST_COUNT - 1) {
    MARK_REACHED(FORGOTTEN_SIGNATURE_IN_QUORUM,
                 validators[i].has_empty_disk && HAS_BIT(validators[i].signed_ballots, ballot_index));
    observe_certificate(validators[i]);
    validators[i].signed_ballots = validators[i].signed_ballots & ~BIT(ballot_index);
    validators[i].stale_ballots = validators[i].stale_ballots & ~BIT(ballot_index)
  }
  clear_ballot(open_ballots[ballot_index])
}

/* The number of validators that have signed the ballot once `signers` have. */
#define SIGNER_COUNT (COUNT_BITS(signers | earlier_signers) + BYZANTINE_COUNT)

/* Lets any set of willing validators sign. Without a quorum, the ballot has to stay open at ballot_index; the index
 * OPEN_BALLOT_COUNT is for ballots that reach a quorum at once. */
inline collect_signatures() {
  skip;
  d_step {
    for (i : 0 .. HONEST_COUNT - 1) {
      earlier_signers = earlier_signers | HAS_BIT(validators[i].signed_ballots, ballot_index) << i;
      willing_signers = willing_signers | ACCEPTS_BALLOT(validators[i]) << i
    }
    willing_signers = willing_signers & ~earlier_signers;
    signers = willing_signers
  }
  do
  :: signers != 0 -> signers = (signers - 1) & willing_signers
  :: signers != 0 && (IS_SET(SURPLUS_SIGNERS) || !IS_QUORUM(SIGNER_COUNT - 1)) &&
     IS_QUORUM(SIGNER_COUNT) == (ballot_index == OPEN_BALLOT_COUNT || earlier_signers != 0) -> break
  :: else -> goto end_step
  od;
  skip;
  d_step {
    has_branched = has_branched || ballot.tip != 0;
    copy_ballot(open_ballots[ballot_index], ballot);
    for (i : 0 .. HONEST_COUNT - 1) {
      if
      :: HAS_BIT(signers, i) ->
        print_signature(validators[i]);
        check_signer(validators[i]);
        sign_ballot(validators[i]);
        validators[i].signed_ballots = validators[i].signed_ballots | BIT(ballot_index)
      :: else
      fi
    }
    if
    :: IS_QUORUM(SIGNER_COUNT) -> form_certificate()
    :: else
    fi;
    normalize_validators();
    skip
  }
}

/* The oldest record is the most permissive one, so it stands for every old disk. */
inline lose_record(v) {
  RAISE(v.forgotten_rank, IS_SET(LEMMAS) * v.record.last_rank);
  clear_record(v.record);
  restart_validator(v)
}

/* An old disk that may sign Joins counts as faulty until it has completed rule (a). */
#define COUNTS_AS_FAULTY(v) (v.has_old_disk)

/* The set `signers` restarts from file copies, and the others with intact disks. record.pml checks the detection. */
inline restore_validators() {
  for (i : 0 .. HONEST_COUNT - 1) {
    if
    :: HAS_BIT(signers, i) -> lose_record(validators[i]); validators[i].has_empty_disk = !IS_SET(NO_RESTORE_CHECK)
    :: else -> restart_validator(validators[i])
    fi
  }
}

/* The set `signers` restarts with old disks or new records. The certificate in the ballot's justify is released. */
inline roll_back_validators() {
  released_rank = ballot.justify_rank;
  released_block = JUSTIFY_COMMIT_TIP;
  for (i : 0 .. HONEST_COUNT - 1) {
    if
    :: HAS_BIT(signers, i) -> lose_record(validators[i]); validators[i].has_old_disk = IS_SET(MASS_ROLLBACK)
    :: else
    fi
  }
}

inline restart_any_validator() {
#ifdef ONE_FAULT_AT_A_TIME
  for (validator_index : 0 .. HONEST_COUNT - 1) {
    REQUIRE(!COUNTS_AS_FAULTY(SELECTED))
  }
  validator_index = 0;
#endif
  CHOOSE(validator_index, HONEST_COUNT - 1);
  print_validator(SELECTED);
  if
  :: d_step { IS_SET(INTACT_DISK) -> restart_validator(SELECTED); skip }
  :: d_step { IS_SET(OLD_DISK) -> lose_record(SELECTED); SELECTED.has_old_disk = 1; SELECTED.has_empty_disk = 0 }
  :: d_step { IS_SET(EMPTY_DISK) -> lose_record(SELECTED); SELECTED.has_old_disk = 0; SELECTED.has_empty_disk = 1 }
  :: d_step { IS_SET(MASS_RESTART) -> for (i : 0 .. HONEST_COUNT - 1) { restart_validator(validators[i]) }; skip }
#ifdef MASS_RESTORE
  :: CHOOSE(signers, BIT(HONEST_COUNT) - 1);
    skip;
    d_step { restore_validators(); skip }
#endif
#if defined(MASS_ROLLBACK) || defined(NEW_RECORDS)
  :: choose_justify();
    REQUIRE(HAS_BIT(CERTIFICATE(ballot.justify_rank, ballot.justify_tip), FINALIZING));
    CHOOSE(signers, BIT(HONEST_COUNT) - 1);
    skip;
    d_step { roll_back_validators(); skip }
#endif
  fi;
  skip;
  d_step {
    printf("restarts: old disk %d, empty disk %d\n", SELECTED.has_old_disk, SELECTED.has_empty_disk);
    restart_count++;
    normalize_validators();
    skip
  }
}

inline rejoin_any_validator() {
  CHOOSE(validator_index, HONEST_COUNT - 1);
  REQUIRE(SELECTED.is_recovering);
  if
  :: d_step { HAS_COVERING_VIEW(SELECTED) -> end_abstention(SELECTED, QUORUM_AFTER_RULE_B) }
  :: choose_justify();
    REQUIRE(IS_CONFIRMED(SELECTED, HAS_BIT(CERTIFICATE(ballot.justify_rank, ballot.justify_tip), FINALIZING)));
    skip;
    d_step { rejoin_by_finality(SELECTED) }
  fi;
  skip;
  d_step {
    print_validator(SELECTED);
    printf("has rejoined\n");
    normalize_validators();
    skip
  }
}

active proctype run_protocol() {
  d_step {
    CERTIFICATE(0, 0) = BIT(CERTIFIED) | IS_SET(IMPLICIT_FIRST_VIEW) << 1;
    base_counts[1] = IS_SET(IMPLICIT_FIRST_VIEW);
    final_blocks = CHAIN(0)
  }
  do
  :: atomic {
    if
    :: choose_justify();
      choose_ballot();
      choose_unused_index();
      collect_signatures()
#if OPEN_BALLOT_COUNT > 0
    :: CHOOSE(ballot_index, OPEN_BALLOT_COUNT - 1);
      REQUIRE(open_ballots[ballot_index].rank != 0);
      skip;
      d_step { copy_ballot(ballot, open_ballots[ballot_index]) }
      collect_signatures()
#endif
#if RESTART_COUNT > 0
    :: restart_count < RESTART_COUNT -> restart_any_validator()
    :: restart_count > 0 -> rejoin_any_validator()
#endif
#ifdef PROGRESS
    :: d_step { run_honest_leader(); skip }
      break
#endif
    fi;
end_step:
    skip;
    d_step {
      clear_ballot(ballot);
      ballot_index = 0;
      validator_index = 0;
      earlier_signers = 0;
      willing_signers = 0;
      signers = 0
    }
  }
  od
}
