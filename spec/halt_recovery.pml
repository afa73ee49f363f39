/* A recovery that governance signs for a lost voting record; docs/model.md explains the abstractions. Each iteration of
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

/* Blocks 0 and 1 conflict. Round 1 of a view certifies one of them, and round 2 finalizes it. A lock or a base is the
 * view of such a certificate, or 0. Each of these is a set of honest signers. */
#define JOINS(view, base) joins[((view) - 1) * VIEW_COUNT + (base)]
#define VOTES(view, round, block) votes[((view) - 1) * 4 + ((round) - 1) * 2 + (block)]
byte joins[VIEW_COUNT * VIEW_COUNT];
byte votes[VIEW_COUNT * 4];

typedef Record { byte view = 1; byte lock; byte vote_view; byte vote_round; bit vote_block }
Record records[HONEST_COUNT];
byte final_blocks;

/* Validator 0 has no record. records[0] then holds only the view that it has forgotten. */
bit is_lost;
bit was_lost;

/* The survey: who has reported, their highest lock and last vote, and the lowest view that one of them is in. */
byte reporters, report_count, reported_lock, reported_vote_view;
byte reported_view = VIEW_COUNT;

/* Temporaries of one step. They are zero between steps. */
byte step_index, step_view, step_base, step_round, step_block;
hidden byte is_chain_single, is_unreached;

#define CHECK(name, condition) name = (condition); assert(name)
#define MAX(first, second) ((first) > (second) -> (first) : (second))
#define SELECTED records[step_index]
#define MAY_SIGN (step_index != 0 || !is_lost)

inline sign_join() {
  if
  :: MAY_SIGN && step_view > SELECTED.view && step_base >= SELECTED.lock &&
     (step_base == 0 || IS_QUORUM(VOTES(step_base, 1, 0)) || IS_QUORUM(VOTES(step_base, 1, 1))) ->
    SELECTED.view = step_view;
    SELECTED.vote_round = 0;
    SELECTED.vote_block = 0;
    ADD_SIGNER(JOINS(step_view, step_base))
  :: else
  fi
}

/* View 1 needs no Join and, by symmetry, has only block 0. */
inline sign_vote() {
  if
  :: MAY_SIGN && step_view >= SELECTED.view &&
     (step_view == 1 -> step_block == 0 : IS_QUORUM(JOINS(step_view, step_base))) &&
     (step_view > SELECTED.vote_view || (step_round > SELECTED.vote_round && step_block == SELECTED.vote_block)) &&
     (step_round == 1 -> step_base == 0 || IS_QUORUM(VOTES(step_base, 1, step_block))
                      : IS_QUORUM(VOTES(step_view, 1, step_block))) ->
    SELECTED.view = step_view;
    SELECTED.lock = MAX(SELECTED.lock, (step_round == 1 -> step_base : step_view));
    SELECTED.vote_view = step_view;
    SELECTED.vote_round = step_round;
    SELECTED.vote_block = step_block;
    ADD_SIGNER(VOTES(step_view, step_round, step_block));
    final_blocks = final_blocks | IS_QUORUM(VOTES(step_view, 2, step_block)) << step_block;
#ifdef REACH_RECOVERED_VOTE
    CHECK(is_unreached, !(was_lost && step_index == 0 && IS_QUORUM(VOTES(step_view, 2, step_block))));
#endif
    CHECK(is_chain_single, final_blocks != 3)
  :: else
  fi
}

inline lose_record() {
  is_lost = 1;
  was_lost = 1;
  records[0].lock = 0; records[0].vote_view = 0; records[0].vote_round = 0; records[0].vote_block = 0
}

inline add_report() {
  reporters = reporters | 1 << step_index;
  report_count++;
  reported_lock = MAX(reported_lock, SELECTED.lock);
  reported_vote_view = MAX(reported_vote_view, SELECTED.vote_view);
  reported_view = (SELECTED.view < reported_view -> SELECTED.view : reported_view)
}

/* The lowest view floor that the assumptions allow: nothing more is signed in the forgotten view. */
inline apply_recovery() {
  is_lost = 0;
#ifndef NO_RECOVERY_LOCK
  records[0].lock = reported_lock;
#endif
#ifdef NO_VIEW_FLOOR
  records[0].view = reported_vote_view;
#endif
  records[0].vote_view = records[0].view;
  records[0].vote_round = 2;
  reporters = 0; report_count = 0; reported_lock = 0; reported_vote_view = 0; reported_view = 0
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
       :: sign_join()
       :: select(step_round : 1 .. 2); select(step_block : 0 .. 1); sign_vote()
       fi
    :: !was_lost -> lose_record()
    :: MAY_REPORT && step_index != 0 && !(reporters >> step_index & 1) -> add_report()
    :: is_lost && HAS_WITNESSES -> apply_recovery()
    fi;
    step_index = 0; step_view = 0; step_base = 0; step_round = 0; step_block = 0
  }
  od
}
