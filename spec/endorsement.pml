/* The holders that must endorse a Join (src/light_node/consensus/join_endorsement.cpp). A release quorum syncs a
 * finality certificate. Then any holders restart, some with old disks, and any endorse a Join below that certificate if
 * they lack it. Each variable is a set of holders. Defining a NO_ macro removes one rule.
 *
 * With ADDED_HOLDERS or REMOVED_HOLDERS, that certificate ends the epoch of the Join, and the receipt is of the next. */

#include "parameters.pml"

#ifndef ADDED_HOLDERS
#define ADDED_HOLDERS 0
#endif
#ifndef REMOVED_HOLDERS
#define REMOVED_HOLDERS 0
#endif

#define ALL_HOLDERS (BIT(HOLDER_COUNT) - 1)
#define JOIN_HOLDERS (ALL_HOLDERS & ~ADDED_HOLDERS)
#define RECEIPT_HOLDERS (ALL_HOLDERS & ~REMOVED_HOLDERS)
#define COUNT_HOLDERS(mask) (COUNT_BITS(mask) + COUNT_BITS((mask) >> 4))
#define RELEASE_COUNT(holders) ((COUNT_HOLDERS(holders) + (COUNT_HOLDERS(holders) - 1) / 3) / 2 + 1)
#define HAS_SYNCED(holders) (COUNT_HOLDERS(synced & (holders)) >= RELEASE_COUNT(holders))
#define MINORITY_COUNT ((COUNT_HOLDERS(JOIN_HOLDERS) - 1) / 2)
/* Holder h is in domain h mod DOMAIN_COUNT. */
#define DOMAIN(index) ((BIT(index) | BIT((index) + DOMAIN_COUNT) | BIT((index) + 2 * DOMAIN_COUNT)) & ALL_HOLDERS)

byte synced, restarted, rolled_back, endorsers, domain_index, rollback_count_max;
bit is_one_domain;
hidden byte is_released_block_kept, is_unreached;

inline choose_subset(subset, superset) {
  subset = superset;
  do
  :: subset != 0 -> subset = (subset - 1) & (superset)
  :: break
  od
}

inline compute_rollback_count() {
  rollback_count_max = (IS_SET(NO_MINORITY_MARGIN) -> 0 : COUNT_HOLDERS(endorsers & restarted));
  rollback_count_max = (rollback_count_max > MINORITY_COUNT -> MINORITY_COUNT : rollback_count_max);
  for (domain_index : 0 .. DOMAIN_COUNT - 1) {
    if
    :: !IS_SET(NO_DOMAIN_MARGIN) && COUNT_HOLDERS(endorsers & restarted & DOMAIN(domain_index)) > rollback_count_max ->
      rollback_count_max = COUNT_HOLDERS(endorsers & restarted & DOMAIN(domain_index))
    :: else
    fi
  }
}

#define IS_ENDORSED \
  (endorsers == JOIN_HOLDERS || \
   COUNT_HOLDERS(JOIN_HOLDERS & ~endorsers) + rollback_count_max < RELEASE_COUNT(JOIN_HOLDERS))
/* A power loss takes an unsynced certificate. */
#define INFORMED_HOLDERS (synced & ~(IS_SET(NO_CERTIFICATE_SYNC) -> restarted : rolled_back))

active proctype run_holders() {
  choose_subset(synced, ALL_HOLDERS);
  choose_subset(restarted, ALL_HOLDERS);
  choose_subset(rolled_back, restarted);
  atomic {
    for (domain_index : 0 .. DOMAIN_COUNT - 1) {
      is_one_domain = is_one_domain || (rolled_back & ~DOMAIN(domain_index)) == 0
    }
    if
    :: HAS_SYNCED(RECEIPT_HOLDERS) && (IS_SET(NO_HANDOVER_QUORUM) || HAS_SYNCED(JOIN_HOLDERS)) &&
       (is_one_domain || COUNT_HOLDERS(rolled_back) <= MINORITY_COUNT || IS_SET(TOTAL_ROLLBACK)) ->
      choose_subset(endorsers, JOIN_HOLDERS);
      compute_rollback_count();
      printf("step: synced %d, restarted %d, rolled back %d, endorsers %d\n", synced, restarted, rolled_back, endorsers);
      CHECK(is_released_block_kept, !IS_ENDORSED || (endorsers & INFORMED_HOLDERS) != 0);
      CHECK(is_unreached, REACH != ENDORSEMENT_WITH_ABSENT_HOLDER || !IS_ENDORSED || endorsers == JOIN_HOLDERS ||
                          restarted != ALL_HOLDERS);
      endorsers = 0;
      rollback_count_max = 0
    :: else
    fi
  }
}
