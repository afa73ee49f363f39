/* What is asserted. */

hidden byte is_chain_single, is_certified_block_valid, is_view_linear, is_final_block_kept, is_rank_unused;
hidden byte is_progress_possible, is_unreached;

#define MARK_REACHED(event, condition) CHECK(is_unreached, !(REACH == event && (condition)))

/* The final blocks lie on one chain. `final_blocks` includes their ancestors. */
inline finalize_block() {
  j = FINALIZED_BLOCK;
  CHECK(is_chain_single, HAS_BIT(final_blocks, j) || (final_blocks & ~CHAIN(j)) == 0);
  final_blocks = final_blocks | CHAIN(j);
  MARK_REACHED(FINALITY, j != 0);
  MARK_REACHED(FINALITY_AFTER_VIEW_CHANGE, j != 0 && CERTIFICATE(RANK(1, 1), j) && VIEW_OF(ballot.rank) > 1)
}

/* Checks the quorum certificate that `ballot` is about to become. */
inline check_certificate() {
  CHECK(is_certified_block_valid, (CHAIN(ballot.tip) & (BLOCKS_WITHOUT_PROOF | BLOCKS_WITHOUT_CUSTODY)) == 0);
#ifdef LEMMAS
  /* The certified tips of a view lie on one chain, ordered by round, even if a signer has lost its record. */
  for (scan_rank : RANK(VIEW_OF(ballot.rank), 1) .. RANK(VIEW_OF(ballot.rank), ROUND_LIMIT(VIEW_OF(ballot.rank)))) {
    for (j : 0 .. BLOCK_COUNT - 1) {
      CHECK(is_view_linear, !CERTIFICATE(scan_rank, j) || ((scan_rank > ballot.rank || EXTENDS(ballot.tip, j)) &&
                                                           (scan_rank < ballot.rank || EXTENDS(j, ballot.tip))))
    }
  }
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

/* Offers `ballot` to every honest validator. Byzantine ones are silent, unless an empty or old disk has used up the
 * fault tolerance. */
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

/* An honest leader starts the view after the last one, on the highest lock that the validators report. Its proposals
 * must be certified, extend every final block, and let every validator complete rule (a). */
inline run_honest_leader() {
  ballot_index = OPEN_BALLOT_COUNT;
  ballot.rank = RANK(VIEW_COUNT + 1, 0);
  for (i : 0 .. HONEST_COUNT - 1) {
    RAISE(ballot.justify_rank, validators[i].record.lock);
    signers = signers | (validators[i].has_empty_disk || validators[i].has_old_disk) << i
  }
  for (j : 0 .. BLOCK_COUNT - 1) {
    ballot.tip = (CERTIFICATE(ballot.justify_rank, j) -> j : ballot.tip)
  }
  ballot.justify_tip = ballot.tip;
  if
  :: COUNT_BITS(signers) <= BYZANTINE_COUNT ->
    CHECK(is_final_block_kept, (final_blocks & ~CHAIN(ballot.tip)) == 0);
    collect_quorum();
    do
    :: ROUND_OF(ballot.rank) < PROGRESS_ROUND_COUNT ->
      ballot.justify_rank = (IS_JOIN(ballot) -> ballot.justify_rank : ballot.rank);
      ballot.rank++;
      collect_quorum()
    :: else -> break
    od;
    for (i : 0 .. HONEST_COUNT - 1) {
      CHECK(is_progress_possible, !validators[i].is_recovering)
    }
  :: else
  fi
}
