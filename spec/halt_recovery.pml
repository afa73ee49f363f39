/* A recovery that governance signs for a lost voting record; docs/internals/model.md explains the abstractions. Each iteration of
 * the loop is one step of the adversary, who controls all leaders, the network, and when governance acts. Defining a
 * NO_ macro removes one rule. */

/* Beside these, one Byzantine validator signs everything, and a quorum is three. Validator 0 loses its record. */
#define HONEST_COUNT 3
/* A set of two honest signers is stored as the set of all three, which merges states. */
#define IS_QUORUM(signers) ((signers) == 7)
#define ADD_SIGNER(signers) signers = ((signers & ~(1 << step_index)) != 0 -> 7 : 1 << step_index)
#define VIEW_COUNT 3
#ifndef WITNESS_COUNT
#define WITNESS_COUNT 2
#endif

/* Blocks 0 and 1 conflict. Round 1 of a view orders or commits one of them, and round 2 locks and finalizes it. A lock
 * or a base is the view of a certificate of round 1, or 0. VOTES is a set of honest signers. */
#define ORDERING_VOTE 0
#define COMMITTING_VOTE 1
#define FINALIZING_VOTE 2
#define VOTES(view, kind, block) votes[((view) - 1) * 6 + (kind) * 2 + (block)]
#define IS_ORDERED(view, block) \
  (IS_QUORUM(VOTES(view, ORDERING_VOTE, block)) || IS_QUORUM(VOTES(view, COMMITTING_VOTE, block)))
byte votes[VIEW_COUNT * 6];

typedef Record { byte view = 1; byte lock; byte vote_view; byte vote_round; byte locked_view; bit locked_block }
Record records[HONEST_COUNT];
byte final_blocks;

/* Validator 0 has no record. records[0] then holds only the view that it has forgotten. */
bit is_lost;
bit was_lost;

/* The survey: who has reported, their highest lock and last vote, and the lowest view that one of them is in. */
byte reporters, report_count, reported_lock, reported_vote_view;
byte reported_view = VIEW_COUNT;
/* A reporter has locked the block that reported_lock orders. */
bit is_block_reported;

/* Temporaries of one step. They are zero between steps. */
byte step_index, step_view, step_base, step_kind, step_block;
hidden byte is_chain_single, is_unreached;

#define CHECK(name, condition) name = (condition); assert(name)
#define MAX(first, second) ((first) > (second) -> (first) : (second))
#define SELECTED records[step_index]
#define STEP_ROUND (step_kind == FINALIZING_VOTE -> 2 : 1)
#define MAY_SIGN (step_index != 0 || !is_lost)

/* Leaders may use any base, which includes every choice that Joins allow. */
inline enter_view() {
  if
  :: MAY_SIGN && step_view > SELECTED.view -> SELECTED.view = step_view; SELECTED.vote_round = 0
  :: else
  fi
}

#define COMMITS(block) (step_kind == COMMITTING_VOTE && step_block == (block))
#define KEEPS_BASE_BLOCK(block) (!IS_QUORUM(VOTES(step_base, COMMITTING_VOTE, block)) || COMMITS(block))
#define EXTENDS_BASE (step_base == 0 || (KEEPS_BASE_BLOCK(0) && KEEPS_BASE_BLOCK(1)))
#define EXTENDS_LOCKED_BLOCK \
  (SELECTED.locked_view == 0 || step_base > SELECTED.locked_view || COMMITS(SELECTED.locked_block))

/* Committing gains nothing in view 1, where nobody is locked, and restricts nothing in the last view. */
#define IS_KIND_REDUNDANT \
  ((step_view == 1 && step_kind == COMMITTING_VOTE) || (step_view == VIEW_COUNT && step_kind == ORDERING_VOTE))

/* By symmetry, view 1 has only block 0. */
inline sign_vote() {
  if
  :: MAY_SIGN && step_view >= SELECTED.view && !IS_KIND_REDUNDANT &&
     (step_view > 1 || step_block == 0) && (step_base == 0 || IS_ORDERED(step_base, 0) || IS_ORDERED(step_base, 1)) &&
     (step_view > SELECTED.vote_view || STEP_ROUND > SELECTED.vote_round) &&
     (STEP_ROUND == 2 -> IS_ORDERED(step_view, step_block) : EXTENDS_BASE && EXTENDS_LOCKED_BLOCK) ->
#ifdef REACH_DROPPED_ORDER_TIP
    CHECK(is_unreached, !(was_lost && step_index == 0 && SELECTED.lock == 1 && step_view == 2 && COMMITS(1)));
#endif
    SELECTED.view = step_view;
    SELECTED.lock = MAX(SELECTED.lock, (STEP_ROUND == 1 -> step_base : step_view));
    SELECTED.vote_view = step_view;
    SELECTED.vote_round = STEP_ROUND;
    if
    :: STEP_ROUND == 2 -> SELECTED.locked_view = step_view; SELECTED.locked_block = step_block
    :: else
    fi;
    ADD_SIGNER(VOTES(step_view, step_kind, step_block));
    final_blocks = final_blocks | IS_QUORUM(VOTES(step_view, FINALIZING_VOTE, step_block)) << step_block;
#ifdef REACH_RECOVERED_VOTE
    CHECK(is_unreached, !(was_lost && step_index == 0 && IS_QUORUM(VOTES(step_view, FINALIZING_VOTE, step_block))));
#endif
    CHECK(is_chain_single, final_blocks != 3)
  :: else
  fi
}

/* A single signature is forgotten once the other honest validators have left its view, which merges states. */
#define MAY_ADD_VOTE(index, ballot) (records[index].view <= (ballot) / 6 + 1 && !(votes[ballot] >> index & 1))
inline remove_dead_signatures() {
  for (step_kind : 0 .. VIEW_COUNT * 6 - 1) {
    votes[step_kind] = (IS_QUORUM(votes[step_kind]) || MAY_ADD_VOTE(0, step_kind) || MAY_ADD_VOTE(1, step_kind) ||
                        MAY_ADD_VOTE(2, step_kind) -> votes[step_kind] : 0)
  }
  skip
}

inline lose_record() {
  is_lost = 1;
  was_lost = 1;
  records[0].lock = 0; records[0].vote_view = 0; records[0].vote_round = 0;
  records[0].locked_view = 0; records[0].locked_block = 0
}

inline add_report() {
  reporters = reporters | 1 << step_index;
  report_count++;
  is_block_reported = is_block_reported && reported_lock >= SELECTED.lock;
  reported_lock = MAX(reported_lock, SELECTED.lock);
#ifndef NO_REPORTED_BLOCK
  is_block_reported = is_block_reported || (reported_lock != 0 && SELECTED.locked_view == reported_lock);
#endif
  reported_vote_view = MAX(reported_vote_view, SELECTED.vote_view);
  reported_view = (SELECTED.view < reported_view -> SELECTED.view : reported_view)
}

#define IS_COMMITTED(view) (IS_QUORUM(VOTES(view, COMMITTING_VOTE, 0)) || IS_QUORUM(VOTES(view, COMMITTING_VOTE, 1)))

/* The lowest view floor that the assumptions allow: nothing more is signed in the forgotten view. The ordered block may
 * always be locked, because the Byzantine validator can report it. */
inline apply_recovery() {
  is_lost = 0;
#ifndef NO_RECOVERY_LOCK
  records[0].lock = reported_lock;
  if
  :: reported_lock != 0 -> records[0].locked_view = reported_lock; records[0].locked_block = IS_ORDERED(reported_lock, 1)
  :: reported_lock == 0 || !(is_block_reported || IS_COMMITTED(reported_lock))
  fi;
#endif
#ifdef NO_VIEW_FLOOR
  records[0].view = reported_vote_view;
#endif
  records[0].vote_view = records[0].view;
  records[0].vote_round = 2;
  reporters = 0; report_count = 0; reported_lock = 0; reported_vote_view = 0; reported_view = 0; is_block_reported = 0
}

/* The reports sign the id of the process that the recovery names, so they follow the loss. */
#ifdef NO_PROCESS_CHECK
#define MAY_REPORT (is_lost || !was_lost)
#else
#define MAY_REPORT is_lost
#endif

#ifdef NO_LEFT_VIEW_CHECK
#define HAS_WITNESSES (report_count >= WITNESS_COUNT)
#else
#define HAS_WITNESSES (report_count >= WITNESS_COUNT && reported_view > reported_vote_view)
#endif

active proctype adversary() {
  do
  :: atomic {
    select(step_index : 0 .. HONEST_COUNT - 1);
    if
    :: select(step_view : 1 .. VIEW_COUNT);
       select(step_base : 0 .. step_view - 1);
       if
       :: enter_view()
       :: select(step_kind : ORDERING_VOTE .. FINALIZING_VOTE); select(step_block : 0 .. 1); sign_vote()
       fi
    :: !was_lost -> lose_record()
    :: MAY_REPORT && step_index != 0 && !(reporters >> step_index & 1) -> add_report()
    :: is_lost && HAS_WITNESSES -> apply_recovery()
    fi;
#ifndef NO_VIEW_FLOOR
    d_step { remove_dead_signatures() };
#endif
    step_index = 0; step_view = 0; step_base = 0; step_kind = 0; step_block = 0
  }
  od
}
