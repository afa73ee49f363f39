/* The interval between a recovery that may have lost blocks and the start of its generation; docs/internals/model.md explains the
 * abstractions. Each iteration of the loop is one step of the adversary, who controls all leaders, the network, restarts
 * and when governance acts. Defining a NO_ macro removes one rule. */

/* The lying holders acknowledge and attest everything. */
#ifndef HOLDER_COUNT
#define HOLDER_COUNT 5
#endif
#ifndef LIAR_COUNT
#define LIAR_COUNT 1
#endif
#ifndef CUSTODY_COUNT
#define CUSTODY_COUNT 4
#endif
#ifndef ACKNOWLEDGEMENT_COUNT
#define ACKNOWLEDGEMENT_COUNT 4
#endif
#ifndef LOSS_COUNT
#define LOSS_COUNT 2
#endif
#define HONEST_COUNT (HOLDER_COUNT - LIAR_COUNT)

/* The kinds of blocks. KEPT is the stored block that a declaration names. OLD is a conflicting child of the lock whose
 * custody certificate precedes the loss. PAYMENT opens an account or pays in format 1, which any generation accepts.
 * KEYED_PAYMENT has format 2 and generation 0. START + n - 1 starts generation n, and execution skips INVALID_START. */
#define NONE 0
#define KEPT 1
#define OLD 2
#define PAYMENT 3
#define KEYED_PAYMENT 4
#define INVALID_START 5
#define START 6

/* The number of the latest loss, which is that of its generation, and whether validators can vote since. */
byte loss_number = 1;
bit is_recovered;
/* The recovery has given that number to honest validators with a third of the stake. It names none on a running chain. */
bit requires_number;
/* The final chain above the lock: its first block, and its generation. */
byte final_first, final_generation;

/* A leader's blocks above the final ones, and the honest holders that have attested the last. */
#define BLOCK_COUNT 3
byte blocks[BLOCK_COUNT];
byte attesters;

/* The highest declaration of each honest holder, in memory and on disk, and who has acknowledged the latest. */
byte adopted[HONEST_COUNT], stored[HONEST_COUNT];
byte acknowledgers;

/* Temporaries of one step. They are zero between steps. */
byte step_index, step_number, step_offset, step_first, step_generation;
bit step_is_allowed;
hidden byte is_interval_empty, is_stored_block_kept, is_unreached;

#define CHECK(name, condition) name = (condition); assert(name)
#define COUNT_BITS(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1) + ((set) >> 4 & 1))
#define STEP_BLOCK blocks[step_offset]
#define STARTED_NUMBER (STEP_BLOCK >= START && STEP_BLOCK - START + 1 > step_generation -> STEP_BLOCK - START + 1 : 0)

inline clear_blocks() {
  blocks[0] = NONE; blocks[1] = NONE; blocks[2] = NONE;
  attesters = 0
}

/* Only governance can sign a start, so its number is at most loss_number. */
inline order_blocks() {
  clear_blocks();
  select(step_number : (final_first == NONE -> KEPT : PAYMENT) .. START + loss_number - 1);
  blocks[0] = step_number;
  if
  :: select(step_number : PAYMENT .. START + loss_number - 1); blocks[1] = step_number;
     if
     :: select(step_number : PAYMENT .. START + loss_number - 1); blocks[2] = step_number
     :: skip
     fi
  :: skip
  fi
}

inline execute_block() {
  step_first = (step_first == NONE -> STEP_BLOCK : step_first);
  step_generation = (STARTED_NUMBER != 0 -> STARTED_NUMBER : step_generation)
}

#ifdef NO_KEPT_TIP
#define FOLLOWS_KEPT_TIP true
#else
#define FOLLOWS_KEPT_TIP (step_first == KEPT || (step_first != NONE && final_first != NONE))
#endif
#ifdef NO_NUMBER_CHECK
#define STARTS_ADOPTED (STARTED_NUMBER != 0)
#else
#define STARTS_ADOPTED (STARTED_NUMBER >= adopted[step_index])
#endif
#if defined(NO_EXECUTION_CHECK)
#define IS_EXEMPT (STEP_BLOCK == INVALID_START)
#elif defined(NO_FORMAT_1_CHECK)
#define IS_EXEMPT (STEP_BLOCK == PAYMENT)
#elif defined(NO_STORED_BLOCK_CHECK)
/* The holder had this block on its disk, but the declaration does not name it. */
#define IS_EXEMPT (STEP_BLOCK == KEYED_PAYMENT && step_first == NONE)
#elif defined(NO_KEPT_PRECEDENCE)
/* The leader shows a lock proof, which it has assembled from the old custody certificate. */
#define IS_EXEMPT (STEP_BLOCK == OLD)
#else
#define IS_EXEMPT false
#endif

#ifdef NO_CUSTODY_NUMBER
#define IS_NUMBER_ACCEPTED(number) true
#else
#define IS_NUMBER_ACCEPTED(number) (!requires_number || (number) >= loss_number)
#endif

/* The holders' rule. An attestation covers all ancestors of its block, and names the holder's stored declaration. */
inline attest_blocks() {
  step_first = final_first;
  step_generation = final_generation;
  step_is_allowed = true;
  for (step_offset : 0 .. BLOCK_COUNT - 1) {
    if
    :: STEP_BLOCK == NONE || step_generation >= adopted[step_index] || STEP_BLOCK == KEPT ||
       (STARTS_ADOPTED && FOLLOWS_KEPT_TIP)
    :: IS_EXEMPT -> step_generation = (STEP_BLOCK == INVALID_START -> adopted[step_index] : step_generation)
    :: else -> step_is_allowed = false
    fi;
#ifdef NO_NUMBER_CHECK
    step_generation = (STARTED_NUMBER != 0 -> LOSS_COUNT : step_generation);
#endif
    execute_block()
  }
  attesters = attesters | (step_is_allowed && IS_NUMBER_ACCEPTED(stored[step_index])) << step_index
}

inline finalize_blocks() {
  step_first = final_first;
  step_generation = final_generation;
  for (step_offset : 0 .. BLOCK_COUNT - 1) {
    CHECK(is_interval_empty, step_generation >= loss_number ||
                             (STEP_BLOCK != PAYMENT && (STEP_BLOCK != KEYED_PAYMENT || step_generation != 0)));
    execute_block();
#ifndef INTERVAL_ONLY
    CHECK(is_stored_block_kept, step_first == NONE || step_first == KEPT || (step_first == OLD && !requires_number));
#endif
#ifdef REACH_PAYMENT
    CHECK(is_unreached, !(STEP_BLOCK == PAYMENT && step_generation == LOSS_COUNT && requires_number));
#endif
  }
  final_first = step_first;
  final_generation = step_generation;
  clear_blocks()
}

/* Any declaration that governance has ever signed can arrive, from a client or another holder. */
inline adopt_declaration() {
  select(step_number : 1 .. loss_number);
#ifdef NO_NUMBER_ORDER
  adopted[step_index] = step_number
#else
  adopted[step_index] = (step_number > adopted[step_index] -> step_number : adopted[step_index])
#endif
}

/* Every disk returns to a backup, which has the lock and possibly the holder's declaration. */
inline lose_blocks() {
  loss_number++;
  is_recovered = false; requires_number = false;
  final_first = NONE; final_generation = 0; acknowledgers = 0;
  clear_blocks();
  for (step_offset : 0 .. HONEST_COUNT - 1) {
    if
    :: stored[step_offset] = 0
    :: skip
    fi;
    adopted[step_offset] = stored[step_offset]
  }
}

#ifdef NO_SYNC
#define MAY_ACKNOWLEDGE (adopted[step_index] == loss_number)
#else
#define MAY_ACKNOWLEDGE (stored[step_index] == loss_number)
#endif
#define HAS_OLD_CUSTODY (blocks[0] == OLD && blocks[1] == NONE && IS_NUMBER_ACCEPTED(loss_number - 1))
#define HAS_CUSTODY (COUNT_BITS(attesters) + LIAR_COUNT >= CUSTODY_COUNT || HAS_OLD_CUSTODY)

active proctype adversary() {
  do
  :: atomic {
    select(step_index : 0 .. HONEST_COUNT - 1);
    if
    :: adopt_declaration()
    :: stored[step_index] = adopted[step_index]
    :: /* A restart. */ adopted[step_index] = stored[step_index]
    :: !is_recovered && MAY_ACKNOWLEDGE -> acknowledgers = acknowledgers | 1 << step_index
    :: !is_recovered && COUNT_BITS(acknowledgers) + LIAR_COUNT >= ACKNOWLEDGEMENT_COUNT ->
       is_recovered = true; acknowledgers = 0;
       select(step_number : 0 .. 1); requires_number = step_number
#ifdef NO_RETENTION
    :: /* A later recovery, which has witnesses and so no generation, replaces the declaration. */
       is_recovered -> adopted[step_index] = 0
#endif
    /* A restarted holder attests nothing before validators vote. */
    :: is_recovered && step_index == 0 -> order_blocks()
    :: is_recovered && blocks[0] != NONE -> attest_blocks()
    :: is_recovered && blocks[0] != NONE && HAS_CUSTODY -> finalize_blocks()
    :: loss_number < LOSS_COUNT && step_index == 0 -> lose_blocks()
    fi;
    step_index = 0; step_number = 0; step_offset = 0; step_first = 0; step_generation = 0; step_is_allowed = 0
  }
  od
}
