/* Ranks, blocks, and the state of the validators and of the network. */

/* A rank is one byte, ordered as (view, round). Rank 0 belongs to the genesis certificate. */
#define RANK(view_number, round_number) ((view_number) * 16 + (round_number))
#define VIEW_OF(rank) ((rank) / 16)
#define ROUND_OF(rank) ((rank) % 16)
#define ROUND_LIMIT(view_number) ((view_number) == LONG_VIEW -> LONG_ROUND_COUNT : ROUND_COUNT)

/* Blocks form a binary tree in heap order. Block 0 is the genesis block. A block stands for a header, so without
 * ORDERING two siblings may also be two headers of one ordering id, as a leaked proving key can prove them. */
#ifdef INVALID_BLOCKS
#define BLOCK_COUNT 7
#define TREE_DEPTH 2
#define BLOCKS_WITHOUT_PROOF (BIT(1) | BIT(6))
#define BLOCKS_WITHOUT_CUSTODY BIT(5)
#else
#define BLOCK_COUNT 3
#define TREE_DEPTH 1
#define BLOCKS_WITHOUT_PROOF 0
#define BLOCKS_WITHOUT_CUSTODY 0
#endif
/* The set of `block` and its ancestors. */
#define CHAIN(block) (1 | BIT(block) | BIT(((block) - 1) / 2))
#define EXTENDS(block, ancestor) HAS_BIT(CHAIN(block), ancestor)
#define HAS_PROOF(block) ((CHAIN(block) & BLOCKS_WITHOUT_PROOF) == 0)
#define HAS_CUSTODY(block) ((CHAIN(block) & BLOCKS_WITHOUT_CUSTODY) == 0)

/* A tip is one byte: the order tip, and the number of blocks by which the commit tip is below it. */
#define TIP_COUNT (BLOCK_COUNT * (1 + IS_SET(ORDERING) * TREE_DEPTH))
#define ORDER_OF(tip) ((tip) % BLOCK_COUNT)
#ifdef ORDERING
#define COMMIT_OF(tip) (((ORDER_OF(tip) + 1) >> ((tip) / BLOCK_COUNT)) - 1)
#else
#define COMMIT_OF(tip) (tip)
#endif

/* Every certificate that has ever formed stays available to the leaders. There is one entry for each rank and tip. Its
 * bits 1 to VIEW_COUNT say for which views it is the base of a view certificate. */
#define CERTIFIED 0
#define FINALIZING 7
#define RANK_INDEX(rank) \
  ((rank) == 0 -> 0 : (VIEW_OF(rank) - 1) * ROUND_COUNT + ROUND_OF(rank) + \
                      (VIEW_OF(rank) > LONG_VIEW -> LONG_ROUND_COUNT - ROUND_COUNT : 0))
#define NEXT_RANK(rank) \
  ((rank) == 0 || ROUND_OF(rank) == ROUND_LIMIT(VIEW_OF(rank)) -> RANK(VIEW_OF(rank) + 1, 1) : (rank) + 1)
#define CERTIFICATE(rank, tip) certificates[RANK_INDEX(rank) * TIP_COUNT + (tip)]
byte certificates[((VIEW_COUNT - 1) * ROUND_COUNT + LONG_ROUND_COUNT + 1) * TIP_COUNT];
byte base_counts[VIEW_COUNT + 1];
byte final_blocks;
byte restart_count;
/* The finality certificate that a release quorum of holders has synced. endorsement.pml checks that no Join with a
 * lower base is endorsed. */
byte released_rank;
byte released_block;
/* Blocks 1 and 2 are interchangeable until a validator votes for one. */
bit has_branched;

/* A vote, or a Join if the round is 0. A Join's justify is its base. Rank 0 marks an unused ballot. */
typedef Ballot {
  byte rank;
  byte tip;
  byte justify_rank;
  byte justify_tip
}
#define IS_JOIN(candidate) (ROUND_OF(candidate.rank) == 0)
Ballot open_ballots[OPEN_BALLOT_COUNT + 1];

/* VotingRecord, without the leader's incarnation: a lying leader can always repeat it. */
typedef Record {
  byte view;
  byte lock;
  byte last_rank;
  /* Only ORDERING reads it. */
  byte last_tip;
  byte locked_block;
  byte locked_rank
}

typedef Validator {
  Record record;
#ifdef NO_SYNC_BEFORE_SIGNING
  Record synced_record;
#endif
  /* VotingRules and RestartChallenge. The defaults describe a validator that has completed rule (a). */
  bit is_abstaining;
  bit is_recovering;
  bit has_empty_disk;
  byte joined_view;
  byte covering_rank;
  /* The views with a certificate that covers the challenge. */
  byte covering_views;
  /* Sets of indexes into open_ballots. A stale ballot predates the challenge, and so cannot cover it. */
  byte signed_ballots;
  byte stale_ballots;
  /* Not visible to the validator. */
  bit has_old_disk;
  byte forgotten_rank;
  byte rejoin_event
}
Validator validators[HONEST_COUNT];

/* Temporaries of one step. They are zero between steps. */
Ballot ballot;
byte ballot_index;
byte validator_index;
byte earlier_signers;
byte willing_signers;
byte signers;
/* Temporaries that never outlive a d_step. */
hidden byte i, j, scan_rank, swapped_value, signer_count;

inline copy_ballot(target, source) {
  target.rank = source.rank;
  target.tip = source.tip;
  target.justify_rank = source.justify_rank;
  target.justify_tip = source.justify_tip
}

inline clear_ballot(target) {
  target.rank = 0;
  target.tip = 0;
  target.justify_rank = 0;
  target.justify_tip = 0
}

inline copy_record(target, source) {
  target.view = source.view;
  target.lock = source.lock;
  target.last_rank = source.last_rank;
  target.last_tip = source.last_tip;
  target.locked_block = source.locked_block;
  target.locked_rank = source.locked_rank
}

inline clear_record(target) {
  target.view = 0;
  target.lock = 0;
  target.last_rank = 0;
  target.last_tip = 0;
  target.locked_block = 0;
  target.locked_rank = 0
}

#define SWAP(field) \
  swapped_value = validators[j].field; \
  validators[j].field = validators[j - 1].field; \
  validators[j - 1].field = swapped_value
#define SWAP_RECORD(name) \
  SWAP(name.view); SWAP(name.lock); SWAP(name.last_rank); SWAP(name.last_tip); \
  SWAP(name.locked_block); SWAP(name.locked_rank)
#define SORT_KEY(v) \
  (v.record.view << 24 | v.record.last_rank << 16 | v.record.lock << 8 | v.signed_ballots << 2 | \
   v.is_abstaining << 1 | v.is_recovering)

/* Symmetry reduction: no rule or invariant depends on a validator's index. */
inline sort_validators() {
  for (i : 1 .. HONEST_COUNT - 1) {
    j = i;
    do
    :: j > 0 && SORT_KEY(validators[j]) < SORT_KEY(validators[j - 1]) ->
      SWAP_RECORD(record);
#ifdef NO_SYNC_BEFORE_SIGNING
      SWAP_RECORD(synced_record);
#endif
      SWAP(is_abstaining); SWAP(is_recovering); SWAP(has_empty_disk); SWAP(joined_view);
      SWAP(covering_rank); SWAP(covering_views); SWAP(signed_ballots); SWAP(stale_ballots);
      SWAP(has_old_disk); SWAP(forgotten_rank); SWAP(rejoin_event);
      j--
    :: else -> break
    od
  }
}
