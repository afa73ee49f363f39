/* The holders' acknowledgements (src/full_node/leadership/acknowledger.cpp). The validators sign everything, as if all
 * had been rolled back, so every Join is endorsed. Honest leaders use a certificate only with enough acknowledgements.
 * A leader commits one of two conflicting blocks, and keeps it for its view. Defining a NO_ macro removes one rule. */

#include "parameters.pml"

#define RELEASE_COUNT ((HOLDER_COUNT + (HOLDER_COUNT - 1) / 3) / 2 + 1)
#define ALL_HOLDERS (BIT(HOLDER_COUNT) - 1)
#define COUNT_HOLDERS(mask) (COUNT_BITS(mask) + COUNT_BITS((mask) >> 4))
#define MINIMUM(first, second) ((first) < (second) -> (first) : (second))
#define MINORITY_COUNT ((HOLDER_COUNT - 1) / 2)
/* Round 1 has the base as its justify. Round 2 has round 1, and finalizes. */
#define RANK(view, round) (2 * (view) + (round) - 2)

/* Block 0 is the genesis, which blocks 1 and 2 extend. */
#define EXTENDS(block, ancestor) ((ancestor) == 0 || (block) == (ancestor))

byte last_ranks[HOLDER_COUNT], locked_ranks[HOLDER_COUNT], locked_blocks[HOLDER_COUNT];
/* By rank: a bit for the commit tip of each certificate. */
byte certified_blocks[RANK(VIEW_COUNT, 2) + 1];
byte final_block, restarted, view, block, base_rank, willing, signers, i;
hidden byte is_chain_single, is_unreached;

inline choose_subset(subset, superset) {
  subset = superset;
  do
  :: subset != 0 -> subset = (subset - 1) & (superset)
  :: break
  od
}

/* Any holders that the voting rules allow acknowledge the proposal. */
inline acknowledge(rank, justify_rank, is_locking) {
  willing = 0;
  for (i : 0 .. HOLDER_COUNT - 1) {
    willing = willing | ((IS_SET(NO_RANK_CHECK) || rank > last_ranks[i]) &&
        (IS_SET(NO_LOCK_CHECK) || justify_rank >= locked_ranks[i] || EXTENDS(block, locked_blocks[i]))) << i
  }
  choose_subset(signers, willing);
  for (i : 0 .. HOLDER_COUNT - 1) {
    if
    :: HAS_BIT(signers, i) ->
      last_ranks[i] = rank;
      locked_ranks[i] = (is_locking -> rank : locked_ranks[i]);
      locked_blocks[i] = (is_locking -> block : locked_blocks[i])
    :: else
    fi
  }
  printf("step: rank %d, justify %d, block %d, acknowledged by %d\n", rank, justify_rank, block, signers)
}

#define HAS_RELEASE_QUORUM (COUNT_HOLDERS(signers) >= RELEASE_COUNT)
#define HAS_ENDORSEMENT_QUORUM \
  (HOLDER_COUNT - COUNT_HOLDERS(signers) + MINIMUM(COUNT_HOLDERS(signers & restarted), MINORITY_COUNT) < RELEASE_COUNT)

/* Views come in any order, and repeat. */
inline run_view() {
  select(view : 1 .. VIEW_COUNT);
  select(block : 0 .. 2);
  select(base_rank : 0 .. RANK(view, 0));
  if
  :: HAS_BIT(certified_blocks[base_rank], 0) || HAS_BIT(certified_blocks[base_rank], block) ->
    acknowledge(RANK(view, 1), base_rank, 0);
    if
    :: HAS_RELEASE_QUORUM && (IS_SET(NO_ENDORSEMENT) || HAS_ENDORSEMENT_QUORUM) ->
      certified_blocks[RANK(view, 1)] = certified_blocks[RANK(view, 1)] | BIT(block);
      acknowledge(RANK(view, 2), RANK(view, 1), 1);
      if
      :: HAS_RELEASE_QUORUM || IS_SET(NO_FINALITY_QUORUM) ->
        certified_blocks[RANK(view, 2)] = certified_blocks[RANK(view, 2)] | BIT(block);
        CHECK(is_chain_single, block == 0 || EXTENDS(block, final_block));
        CHECK(is_unreached, REACH != FINALITY_AFTER_VIEW_CHANGE || restarted == 0 || final_block == 0);
        final_block = (block == 0 -> final_block : block)
      :: else
      fi
    :: else
    fi
  :: else
  fi
}

/* All holders restart, and by symmetry the first ones are rolled back. */
inline roll_back_minority() {
  restarted = ALL_HOLDERS;
  for (i : 0 .. MINORITY_COUNT - 1) {
    last_ranks[i] = 0;
    locked_ranks[i] = 0;
    locked_blocks[i] = 0
  }
  printf("step: rollback\n")
}

active proctype run_holders() {
  certified_blocks[0] = BIT(0);
  do
  :: atomic {
    if
    :: run_view()
    :: restarted == 0 -> roll_back_minority()
    fi;
    view = 0;
    block = 0;
    base_rank = 0;
    willing = 0;
    signers = 0
  }
  od
}
