/* The rules of src/light_node/consensus/voting_rules.cpp and restart_challenge.cpp. `v` is a Validator, and `ballot` is what it is
 * asked to sign. Defining a NO_ macro removes one rule. */

#define IS_QUORUM(count) (3 * (count) + IS_SET(NO_STRICT_QUORUM) > 2 * (HONEST_COUNT + BYZANTINE_COUNT))

/* Vote: the conditions on the proposal alone. */

#define IS_JUSTIFY_IN_VIEW (VIEW_OF(ballot.justify_rank) == VIEW_OF(ballot.rank))
#define IS_JUSTIFY_BASE \
  (IS_SET(NO_BASE_CHECK) || HAS_BIT(CERTIFICATE(ballot.justify_rank, ballot.justify_tip), VIEW_OF(ballot.rank)))
#define JUSTIFY_DISTANCE (IS_JUSTIFY_IN_VIEW -> ballot.rank - ballot.justify_rank : ROUND_OF(ballot.rank))
#define IS_JUSTIFY_RECENT \
  (base_counts[VIEW_OF(ballot.rank)] > 0 && (IS_JUSTIFY_IN_VIEW || IS_JUSTIFY_BASE) && \
   (IS_SET(NO_DISTANCE_CHECK) || JUSTIFY_DISTANCE <= PIPELINE_DEPTH))

#define COMMIT_TIP COMMIT_OF(ballot.tip)
#define JUSTIFY_COMMIT_TIP COMMIT_OF(ballot.justify_tip)
#define JUSTIFY_ORDER_TIP ORDER_OF(ballot.justify_tip)
#define CHECKED_BLOCKS ((IS_SET(NO_RANGE_CHECK) -> BIT(COMMIT_TIP) : CHAIN(COMMIT_TIP)) & ~CHAIN(JUSTIFY_COMMIT_TIP))
#define CUSTODY_BLOCK \
  (IS_SET(ORDERING) && IS_JUSTIFY_IN_VIEW && !IS_SET(NO_ORDER_CUSTODY) -> JUSTIFY_ORDER_TIP : COMMIT_TIP)
#define IS_COMMIT_VALID \
  ((IS_SET(NO_EXTENDS_JUSTIFY) || EXTENDS(COMMIT_TIP, JUSTIFY_COMMIT_TIP)) && \
   (IS_SET(NO_PROOF_CHECK) || (CHECKED_BLOCKS & BLOCKS_WITHOUT_PROOF) == 0) && \
   (IS_SET(NO_CUSTODY_CHECK) || COMMIT_TIP == JUSTIFY_COMMIT_TIP || HAS_CUSTODY(CUSTODY_BLOCK)))

/* The order rules serve progress alone, so the searches without ORDERING omit them. */
#define IS_ORDER_VALID \
  (!IS_SET(ORDERING) || !IS_JUSTIFY_IN_VIEW || \
   (COMMIT_TIP == JUSTIFY_COMMIT_TIP && (JUSTIFY_DISTANCE > 1 || IS_SET(NO_SKIPPED_ROUND))) || \
   (EXTENDS(ORDER_OF(ballot.tip), JUSTIFY_ORDER_TIP) && \
    (IS_SET(NO_FIRST_PHASE) || EXTENDS(JUSTIFY_ORDER_TIP, COMMIT_TIP))))
#define IS_TIP_VALID (COMMIT_TIP >= 0 && IS_COMMIT_VALID && IS_ORDER_VALID)

/* Vote: the conditions on the validator's state. */

#define ACCEPTS_VOTE(v) \
  ((IS_SET(NO_ABSTENTION) || !v.is_abstaining) && \
   (IS_SET(NO_VIEW_PROMISE) || VIEW_OF(ballot.rank) >= v.record.view) && \
   (IS_SET(NO_RANK_CHECK) || ballot.rank > v.record.last_rank) && \
   (IS_SET(NO_LOCK_CHECK) || (!IS_SET(NO_LOCK_RELEASE) && ballot.justify_rank >= v.record.locked_rank) || \
    EXTENDS(COMMIT_TIP, v.record.locked_block)) && \
   (IS_SET(NO_EXTENDS_LAST_VOTE) || VIEW_OF(v.record.last_rank) != VIEW_OF(ballot.rank) || \
    ballot.justify_rank >= v.record.last_rank || EXTENDS(ORDER_OF(ballot.tip), v.record.last_tip)))

/* Finality */

#define IS_FINALIZING (IS_SET(NO_SAME_VIEW_COMMIT) || IS_JUSTIFY_IN_VIEW)

/* Join and mass restart. The timeout may expire at any moment. An old disk signs a Join only with OLD_DISK_JOINS, and
 * then just the released block is safe. */

/* The record is as it was created. An old disk has the same fields here, but stands for a record with votes. */
#define HAS_UNUSED_RECORD(v) (!IS_SET(NO_UNUSED_RECORD_CHECK) && v.record.view == 0 && !v.has_old_disk)
#define IS_BASE_ENDORSED (IS_SET(NO_ENDORSEMENT) || ballot.justify_rank >= released_rank)

#define MAY_JOIN_ABSTAINING(v) \
  (!IS_SET(NO_MASS_RESTART_RULE) && (IS_SET(NO_RECORD_CHECK) || !v.has_empty_disk) && \
   (!HAS_UNUSED_RECORD(v) || ballot.justify_rank == 0) && IS_BASE_ENDORSED && \
   (IS_SET(OLD_DISK_JOINS) || !v.has_old_disk) && !HAS_BIT(v.stale_ballots, ballot_index))
#define ACCEPTS_JOIN(v) \
  (VIEW_OF(ballot.rank) >= v.record.view && VIEW_OF(v.record.last_rank) < VIEW_OF(ballot.rank) && \
   (IS_SET(NO_JOIN_LOCK_CHECK) || ballot.justify_rank >= v.record.lock) && \
   (!v.is_abstaining || MAY_JOIN_ABSTAINING(v)))

#define ACCEPTS_BALLOT(v) (IS_JOIN(ballot) -> ACCEPTS_JOIN(v) : ACCEPTS_VOTE(v))

#define RAISE(variable, value) variable = ((value) > variable -> (value) : variable)

/* Every block extends the genesis, so that lock needs no rank. */
inline lock_block(v, vote_rank, block) {
  if
  :: vote_rank > v.record.locked_rank ->
    v.record.locked_block = block;
    v.record.locked_rank = (v.record.locked_block == 0 -> 0 : vote_rank)
  :: else
  fi
}

/* The record is durable before the signature exists, so both happen in one step. */
inline sign_ballot(v) {
#ifdef NO_SYNC_BEFORE_SIGNING
  copy_record(v.synced_record, v.record);
#endif
  RAISE(v.record.view, VIEW_OF(ballot.rank));
  if
  :: IS_JOIN(ballot) ->
    v.joined_view = (v.is_abstaining -> VIEW_OF(ballot.rank) : 0);
    if
    :: v.is_abstaining && !IS_SET(NO_BASE_ADOPTION) ->
      RAISE(v.record.lock, ballot.justify_rank);
      lock_block(v, ballot.justify_rank, JUSTIFY_COMMIT_TIP)
    :: else
    fi
  :: else ->
    RAISE(v.record.lock, ballot.justify_rank);
    v.record.last_rank = ballot.rank;
    v.record.last_tip = IS_SET(ORDERING) * ORDER_OF(ballot.tip);
    lock_block(v, IS_FINALIZING * ballot.rank, COMMIT_TIP)
  fi
}

/* Restart */

inline restart_validator(v) {
#ifdef NO_SYNC_BEFORE_SIGNING
  copy_record(v.record, v.synced_record);
#endif
  v.is_abstaining = 1;
  v.is_recovering = 1;
  v.joined_view = 0;
  v.covering_rank = 0;
  v.covering_views = 0;
  v.rejoin_event = 0;
  for (j : 0 .. OPEN_BALLOT_COUNT - 1) {
    v.stale_ballots = v.stale_ballots | (open_ballots[j].rank != 0) << j
  }
}

/* Leaders cover every challenge that they can, since coverage only enables steps. For the same reason, the validator
 * keeps the lowest covering rank. */
inline observe_certificate(v) {
  if
  :: v.is_recovering && !HAS_BIT(v.stale_ballots, ballot_index) ->
    if
    :: IS_JOIN(ballot) -> v.covering_views = v.covering_views | v.is_abstaining << VIEW_OF(ballot.rank)
    :: !IS_JOIN(ballot) && (v.covering_rank == 0 || ballot.rank < v.covering_rank) -> v.covering_rank = ballot.rank
    :: else
    fi
  :: else
  fi
}

inline end_abstention(v, event) {
  v.rejoin_event = (REACH == event && v.is_abstaining -> event : v.rejoin_event);
  v.is_abstaining = 0;
  v.joined_view = 0;
  v.covering_views = 0
}

/* Rule (a), for the certificate in the ballot's justify. */

#define IS_CONFIRMED(v, is_finalizing) \
  (IS_SET(NO_CHALLENGE) -> is_finalizing : \
   v.covering_rank != 0 && \
   (IS_SET(NO_CONFIRMATION) -> ballot.justify_rank >= v.covering_rank : \
    is_finalizing && ballot.justify_rank > v.covering_rank + (IS_SET(NO_ROUND_MARGIN) -> 0 : PIPELINE_DEPTH)))

inline rejoin_by_finality(v) {
#ifndef NO_RECORD_RAISE
  RAISE(v.record.view, VIEW_OF(ballot.justify_rank));
  RAISE(v.record.lock, ballot.justify_rank);
  v.record.last_tip =
      (IS_SET(ORDERING) && ballot.justify_rank > v.record.last_rank -> JUSTIFY_ORDER_TIP : v.record.last_tip);
  lock_block(v, ballot.justify_rank, JUSTIFY_COMMIT_TIP);
  RAISE(v.record.last_rank, ballot.justify_rank);
#endif
  end_abstention(v, QUORUM_AFTER_RULE_A);
  v.is_recovering = 0;
  v.has_empty_disk = 0;
  v.has_old_disk = 0;
  v.covering_rank = 0
}

/* Rule (b) */

#define HAS_COVERING_VIEW(v) \
  (v.is_abstaining && (IS_SET(NO_OWN_JOIN_CHECK) -> v.covering_views != 0 : HAS_BIT(v.covering_views, v.joined_view)))
