/* What is asserted. */

hidden byte is_chain_single, is_certified_block_valid, is_final_block_extended, is_final_block_kept, is_rank_unused;
hidden byte is_progress_possible, is_released_block_kept, is_unreached, provable_block;

#define MARK_REACHED(event, condition) CHECK(is_unreached, !(REACH == event && (condition)))

/* The final blocks lie on one chain. `final_blocks` includes their ancestors. */
inline finalize_block() {
  j = COMMIT_TIP;
  CHECK(is_released_block_kept, EXTENDS(j, released_block) || EXTENDS(released_block, j));
  CHECK(is_chain_single, IS_SET(MASS_ROLLBACK) || HAS_BIT(final_blocks, j) || (final_blocks & ~CHAIN(j)) == 0);
  final_blocks = final_blocks | CHAIN(j);
  MARK_REACHED(FINALITY, j != 0);
  MARK_REACHED(FINALITY_AFTER_VIEW_CHANGE, j != 0 && CERTIFICATE(RANK(1, 1), j) && VIEW_OF(ballot.rank) > 1)
}

/* Checks the quorum certificate that `ballot` is about to become. */
inline check_certificate() {
  CHECK(is_certified_block_valid, HAS_PROOF(COMMIT_TIP) && HAS_CUSTODY(COMMIT_TIP));
  MARK_REACHED(DROPPED_ORDER_TIP,
               IS_JUSTIFY_IN_VIEW && !HAS_PROOF(JUSTIFY_ORDER_TIP) && HAS_PROOF(ORDER_OF(ballot.tip)));
#ifdef LEMMAS
  /* Each certificate at or above a finality certificate extends the final block, even if a signer has lost its record. */
  scan_rank = 0;
  do
  :: VIEW_OF(NEXT_RANK(scan_rank)) <= VIEW_COUNT ->
    scan_rank = NEXT_RANK(scan_rank);
    for (j : 0 .. TIP_COUNT - 1) {
      CHECK(is_final_block_extended,
            !CERTIFICATE(scan_rank, j) ||
            ((scan_rank > ballot.rank || !HAS_BIT(CERTIFICATE(scan_rank, j), FINALIZING) ||
              EXTENDS(COMMIT_TIP, COMMIT_OF(j))) &&
             (scan_rank < ballot.rank || !IS_FINALIZING || EXTENDS(COMMIT_OF(j), COMMIT_TIP))))
    }
  :: else -> break
  od
#endif
}

/* A validator never votes at or below the rank of a vote that it has forgotten. */
inline check_signer(v) {
#ifdef LEMMAS
  CHECK(is_rank_unused, IS_JOIN(ballot) || ballot.rank > v.forgotten_rank);
#endif
  MARK_REACHED(v.rejoin_event, REACH != 0 && !IS_JOIN(ballot))
}

#define PROGRESS_ROUND_COUNT (2 * PIPELINE_DEPTH + 1)

/* Offers `ballot` to every honest validator. Byzantine ones are silent, unless an empty or old disk, or an unused
 * record, has used up the fault tolerance. */
inline collect_quorum() {
  signer_count = 0;
  for (i : 0 .. HONEST_COUNT - 1) {
    if
    :: ACCEPTS_BALLOT(validators[i]) -> sign_ballot(validators[i]); signer_count++
    :: else
    fi
  }
  CHECK(is_progress_possible, IS_QUORUM(signer_count + (signers == 0 -> 0 : BYZANTINE_COUNT)));
  for (i : 0 .. HONEST_COUNT - 1) {
    observe_certificate(validators[i]);
    if
    :: HAS_COVERING_VIEW(validators[i]) -> end_abstention(validators[i], QUORUM_AFTER_RULE_B)
    :: else
    fi;
    if
    :: validators[i].is_recovering && IS_CONFIRMED(validators[i], ROUND_OF(ballot.justify_rank) > 1) ->
      rejoin_by_finality(validators[i])
    :: else
    fi
  }
}

/* Raises ballot.tip to the provable part of the order tip of the certificate at `certificate_rank`, or to its commit
 * tip if the order tip is withheld. */
inline inherit_ordered_blocks(certificate_rank) {
  for (j : 0 .. TIP_COUNT - 1) {
    if
    :: CERTIFICATE(certificate_rank, j) ->
      provable_block = (HAS_CUSTODY(ORDER_OF(j)) -> ORDER_OF(j) : COMMIT_OF(j));
      do
      :: !HAS_PROOF(provable_block) -> provable_block = (provable_block - 1) / 2
      :: else -> break
      od;
      ballot.tip = (EXTENDS(provable_block, ballot.tip) -> provable_block : ballot.tip)
    :: else
    fi
  }
}

/* An honest leader starts the view after the last one, on the highest certificate that the validators report. Its
 * proposals must be certified, extend every final block, and let every validator complete rule (a). */
inline run_honest_leader() {
  ballot_index = OPEN_BALLOT_COUNT;
  ballot.rank = RANK(VIEW_COUNT + 1, 0);
  for (i : 0 .. HONEST_COUNT - 1) {
    RAISE(ballot.justify_rank, validators[i].record.lock)
  }
  for (i : 0 .. HONEST_COUNT - 1) {
    signers = signers |
        (validators[i].has_empty_disk || validators[i].has_old_disk ||
         (validators[i].is_abstaining && HAS_UNUSED_RECORD(validators[i]) && ballot.justify_rank != 0)) << i
  }
  for (j : 0 .. TIP_COUNT - 1) {
    ballot.justify_tip = (CERTIFICATE(ballot.justify_rank, j) -> j : ballot.justify_tip)
  }
  ballot.tip = JUSTIFY_COMMIT_TIP;
  for (i : 0 .. HONEST_COUNT - 1) {
    if
    :: validators[i].record.lock + !IS_SET(NO_PREVIOUS_CERTIFICATE) >= ballot.justify_rank ->
      inherit_ordered_blocks(validators[i].record.lock)
    :: else
    fi
  }
  if
  :: COUNT_BITS(signers) <= BYZANTINE_COUNT ->
    collect_quorum();
    do
    :: ROUND_OF(ballot.rank) < PROGRESS_ROUND_COUNT ->
      ballot.justify_rank = (IS_JOIN(ballot) -> ballot.justify_rank : ballot.rank);
      ballot.justify_tip = (IS_JOIN(ballot) -> ballot.justify_tip : ballot.tip);
      ballot.rank++;
      collect_quorum()
    :: else -> break
    od;
    CHECK(is_final_block_kept, (final_blocks & ~CHAIN(ballot.tip)) == 0);
    for (i : 0 .. HONEST_COUNT - 1) {
      CHECK(is_progress_possible, !validators[i].is_recovering)
    }
  :: else
  fi
}
