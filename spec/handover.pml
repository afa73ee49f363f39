/* The hand-over from epoch 0 to epoch 1; docs/internals/model.md explains the abstractions. Each iteration of the loop is one
 * step of the adversary, who controls all leaders and the network. A leader crash or a partition at the boundary is a
 * run in which only some validators, or none, get the hand-over certificate. Defining a NO_ macro removes one rule. */

#include "parameters.pml"

/* Each epoch has three honest validators and a Byzantine one. Validator 0 retires, and validator 3 is new. */
#define VALIDATOR_COUNT 4
#define IS_MEMBER(index, epoch_number) ((index) != ((epoch_number) == 0 -> 3 : 0))
#define QUORUM_SIZE 3

/* LAST names the membership of epoch 1, and ORDINARY conflicts with it. LEFT and RIGHT are children of LAST. */
#define GENESIS 0
#define ORDINARY 1
#define LAST 2
#define LEFT 3
#define RIGHT 4
#define CHAIN(block) (BIT(GENESIS) | BIT(block) | ((block) > LAST -> BIT(LAST) : 0))
#define EXTENDS(block, ancestor) HAS_BIT(CHAIN(block), ancestor)

typedef Validator {
  /* The voting record. `lock` stands for everything that the rules of one epoch remember. */
  bit has_record;
  bit record_epoch;
  byte lock;
  /* The epoch that the hand-over store leads to, and its durable part. */
  bit epoch;
  bit synced_epoch;
  /* The process. */
  bit is_abstaining;
  bit is_covered;
  /* Not visible to the validator. */
  bit has_lost_record;
  bit has_restarted
}
Validator validators[VALIDATOR_COUNT];

/* By epoch: the sets of blocks with a quorum certificate and with a finality certificate. */
byte certified_blocks[2];
byte final_blocks[2];
byte restart_count;

/* Temporaries of one step. They are zero between steps. */
byte step_epoch, step_block, step_order, step_index, signers;
hidden byte i, signer_count;
hidden byte is_chain_single, is_progress_possible, is_restart_rule_skipped, is_unreached;

#define MARK_REACHED(event, condition) CHECK(is_unreached, !(REACH == event && (condition)))
#define SELECTED validators[step_index]

/* Rules */

/* A validator signs only in the epoch of its store, and never in an epoch below that of its record. */
#define IS_RECORD_USABLE(v) (IS_SET(NO_RECORD_EPOCH_CHECK) || v.record_epoch <= v.epoch)
#define LOCK_OF(v) (v.record_epoch == v.epoch -> v.lock : GENESIS)
#define ACCEPTS_BLOCK(v) \
  (v.epoch == step_epoch && !v.is_abstaining && IS_RECORD_USABLE(v) && EXTENDS(step_block, LOCK_OF(v)))

/* Epoch 0 commits nothing above its last block, and epoch 1 only what extends it. */
#define IS_BLOCK_VALID (step_epoch == 0 -> step_block <= LAST || IS_SET(NO_LAST_BLOCK_CHECK) : step_block >= LAST)

#define HANDOVER_EXISTS HAS_BIT((IS_SET(NO_HANDOVER_FINALITY) -> certified_blocks[0] : final_blocks[0]), LAST)

/* A certificate for the last block of its epoch covers no challenge: a hand-over certificate may have existed when the
 * process started. Any other one shows that none did, and so that no earlier process has signed in a later epoch. */
#define COVERING_TIP (IS_SET(NO_COVERING_COMMIT_TIP) -> step_order : step_block)
#define MAY_COVER (IS_SET(NO_COVERING_TIP_CHECK) || step_epoch == 1 || COVERING_TIP != LAST)
#define IS_FIRST_PROCESS(v) (!IS_SET(NO_CARRY_OVER) && v.is_covered)

inline enter_epoch(v) {
  v.epoch = 1;
  v.synced_epoch = !IS_SET(NO_HANDOVER_SYNC);
  if
  :: IS_FIRST_PROCESS(v) -> v.is_abstaining = 0
  :: else ->
    v.is_abstaining = !IS_SET(NO_ENTRY_ABSTENTION);
    v.is_covered = 0;
    v.has_record = v.has_record || IS_SET(NO_RECORD_CHECK)
  fi
}

/* The mass-restart rule and rule (b). As in consensus.pml, an old disk that uses them is outside the assumptions. */
#define MAY_TRUST_RECORD(v) (v.has_record && (!v.has_lost_record || IS_SET(NO_RECORD_CHECK)))

inline write_record(v, block) {
  v.lock = (EXTENDS(LOCK_OF(v), block) -> LOCK_OF(v) : block);
  v.record_epoch = v.epoch;
  v.has_record = 1;
  v.has_lost_record = v.has_lost_record && !v.is_covered
}

/* Steps */

#define REQUIRE(condition) if :: (condition) :: else -> goto end_step fi
#define CHOOSE(variable, limit) do :: variable < (limit) -> variable++ :: break od

/* The retired key signs everything too if it has leaked. It counts only in epoch 0, unless that rule is removed. */
#define BYZANTINE_SIGNER_COUNT \
  (1 + (final_blocks[1] != 0 && (step_epoch == 0 -> IS_SET(RETIRED_KEY_LEAKS) : IS_SET(NO_MEMBER_CHECK))))

/* Any smallest quorum certifies any valid commit tip, with any order tip above it, even beyond the last block. If an
 * earlier certificate has ordered the commit tip, it may become final and lock the signers. Each certificate may cover
 * the challenge of one validator. */
inline form_certificate() {
  CHOOSE(step_epoch, 1);
  CHOOSE(step_block, RIGHT);
  CHOOSE(step_order, RIGHT);
  REQUIRE(IS_BLOCK_VALID && EXTENDS(step_order, step_block));
  do
  :: step_index < VALIDATOR_COUNT -> step_index++
  :: step_index < VALIDATOR_COUNT && IS_MEMBER(step_index, step_epoch) && ACCEPTS_BLOCK(SELECTED) ->
    signers = signers | BIT(step_index);
    step_index++
  :: step_index == VALIDATOR_COUNT -> break
  od;
  REQUIRE(COUNT_BITS(signers) + BYZANTINE_SIGNER_COUNT == QUORUM_SIZE);
  step_index = 0;
  CHOOSE(step_index, VALIDATOR_COUNT);
  printf("step: validators %d (a bit set) certify block %d in epoch %d\n", signers, step_block, step_epoch);
  if
  :: step_index < VALIDATOR_COUNT && IS_MEMBER(step_index, step_epoch) && SELECTED.epoch == step_epoch &&
     !SELECTED.is_covered && MAY_COVER ->
    printf("step: the certificate covers validator %d\n", step_index);
    SELECTED.is_covered = 1
  :: else
  fi;
  if
  :: HAS_BIT(certified_blocks[step_epoch], step_block) -> finalize_block()
  :: true
  fi;
  /* An order tip that its epoch cannot commit is never read. */
  step_block = step_order;
  certified_blocks[step_epoch] = certified_blocks[step_epoch] | BIT((IS_BLOCK_VALID -> step_order : LAST))
}

inline finalize_block() {
  printf("step: the certificate finalizes the block\n");
  i = final_blocks[0] | final_blocks[1];
  CHECK(is_chain_single, HAS_BIT(i, step_block) || (i & ~CHAIN(step_block)) == 0);
  final_blocks[step_epoch] = final_blocks[step_epoch] | CHAIN(step_block);
  for (i : 0 .. VALIDATOR_COUNT - 1) {
    if
    :: HAS_BIT(signers, i) ->
      write_record(validators[i], step_block);
      MARK_REACHED(NEW_VALIDATOR_VOTE, i == 3 && step_block > LAST);
      MARK_REACHED(RESTARTED_VALIDATOR_VOTE, validators[i].has_restarted && step_block > LAST)
    :: else
    fi
  }
}

/* Rule (a): the finality certificate that follows the covering one is above everything final in that epoch. */
inline rejoin_by_finality(v) {
  for (i : GENESIS .. RIGHT) {
    if
    :: i == GENESIS || HAS_BIT(final_blocks[v.epoch], i) -> write_record(v, i)
    :: else
    fi
  }
  v.is_abstaining = 0
}

inline restart_validator(v) {
  v.epoch = v.synced_epoch;
  v.is_abstaining = 1;
  v.is_covered = 0;
  v.has_restarted = (REACH != 0)
}

inline lose_record(v, keeps_first_record) {
  v.has_record = keeps_first_record;
  v.has_lost_record = 1;
  v.record_epoch = 0;
  v.lock = GENESIS;
  v.synced_epoch = 0;
  restart_validator(v)
}

inline restart_any_validator() {
  CHOOSE(step_index, VALIDATOR_COUNT - 1);
  if
  :: IS_SET(INTACT_DISK) -> restart_validator(SELECTED)
  :: IS_SET(LOST_HANDOVER) -> SELECTED.synced_epoch = 0; restart_validator(SELECTED)
  :: IS_SET(OLD_DISK) -> lose_record(SELECTED, 1)
  :: IS_SET(EMPTY_DISK) -> lose_record(SELECTED, 0)
  :: IS_SET(SECOND_INITIALIZATION) -> lose_record(SELECTED, 1); SELECTED.has_lost_record = 0
  :: IS_SET(MASS_RESTART) -> for (i : 0 .. VALIDATOR_COUNT - 1) { restart_validator(validators[i]) }
  fi;
  printf("step: restart; validator %d has a record: %d, lost one: %d\n", step_index, SELECTED.has_record,
         SELECTED.has_lost_record);
  restart_count++
}

inline update_any_validator() {
  CHOOSE(step_index, VALIDATOR_COUNT - 1);
  if
  :: SELECTED.epoch == 0 && HANDOVER_EXISTS ->
    enter_epoch(SELECTED);
    printf("step: validator %d enters epoch 1; abstaining: %d\n", step_index, SELECTED.is_abstaining);
    CHECK(is_restart_rule_skipped, step_index == 3 || restart_count > 0 || !SELECTED.is_abstaining)
  :: SELECTED.is_abstaining && SELECTED.is_covered && IS_RECORD_USABLE(SELECTED) ->
    rejoin_by_finality(SELECTED);
    printf("step: validator %d rejoins by rule (a)\n", step_index)
  :: SELECTED.is_abstaining && MAY_TRUST_RECORD(SELECTED) ->
    SELECTED.is_abstaining = 0;
    printf("step: validator %d relies on its record\n", step_index)
  :: else
  fi
}

/* Every leader has crashed with the certificates that only it had, and all partitions have healed. An honest leader
 * then has a quorum in the latest epoch that a validator's store leads to. The Byzantine validator stays silent, unless
 * a lost disk has used up the fault tolerance. */
inline check_progress() {
  for (i : 0 .. VALIDATOR_COUNT - 1) { step_epoch = step_epoch || validators[i].epoch }
  signer_count = 0;
  for (i : 0 .. VALIDATOR_COUNT - 1) {
    signers = signers + validators[i].has_lost_record;
    signer_count = signer_count + (IS_MEMBER(i, step_epoch) && validators[i].record_epoch <= step_epoch &&
                                   MAY_TRUST_RECORD(validators[i]))
  }
  CHECK(is_progress_possible, signers > 1 || signer_count + signers >= QUORUM_SIZE)
}

active proctype run_handover() {
  d_step {
    /* The members of epoch 0 have completed rule (a). The new validator has only the record of its initialization. */
    for (i : 0 .. VALIDATOR_COUNT - 1) {
      validators[i].has_record = i != 3 || !IS_SET(NO_FIRST_RECORD);
      validators[i].is_covered = i != 3;
      validators[i].is_abstaining = i == 3
    }
    skip
  }
  do
  :: atomic {
    if
    :: form_certificate()
    :: update_any_validator()
#if RESTART_COUNT > 0
    :: restart_count < RESTART_COUNT -> restart_any_validator()
#endif
#ifdef PROGRESS
    :: check_progress()
#endif
    fi;
end_step:
    step_epoch = 0;
    step_block = 0;
    step_order = 0;
    step_index = 0;
    signers = 0
  }
  od
}
