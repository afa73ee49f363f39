/* Bounds and switches. Each can be set with -D; configurations.txt lists the combinations that are checked. */

/* Expands to 1 if `flag` was set with -D, and to 0 if it is undefined. */
#define IS_SET(flag) IS_SET_EXPANDED(flag)
#define IS_SET_EXPANDED(value) SELECT_SECOND_EXPANDED(COMMA_IF_##value 1, 0, 0)
#define COMMA_IF_1 0,
#define SELECT_SECOND_EXPANDED(...) SELECT_SECOND(__VA_ARGS__)
#define SELECT_SECOND(first, second, ...) second

#define BIT(index) (1 << (index))
#define HAS_BIT(mask, index) (((mask) >> (index)) & 1)
#define COUNT_BITS(mask) (HAS_BIT(mask, 0) + HAS_BIT(mask, 1) + HAS_BIT(mask, 2) + HAS_BIT(mask, 3))

/* check.sh identifies a violation by the name of its variable. */
#define CHECK(name, condition) name = (condition); assert(name)

/* K: a vote is at most this many rounds above its justify. */
#define PIPELINE_DEPTH 2

/* All validators have equal stake. Byzantine ones sign everything, so they have no state. */
#ifndef HONEST_COUNT
#define HONEST_COUNT 3
#endif
#ifndef BYZANTINE_COUNT
#define BYZANTINE_COUNT 1
#endif

#ifndef VIEW_COUNT
#define VIEW_COUNT 2
#endif
#ifndef ROUND_COUNT
#define ROUND_COUNT 2
#endif
/* One view may have more rounds than the others: a vote after restart rule (a) needs five. */
#ifndef LONG_VIEW
#define LONG_VIEW 1
#endif
#ifndef LONG_ROUND_COUNT
#define LONG_ROUND_COUNT ROUND_COUNT
#endif
/* Certificates of one view that differ in their base. */
#ifndef BASE_COUNT
#define BASE_COUNT 1
#endif
/* Ballots that hold honest signatures, but no quorum yet, at one time. */
#ifndef OPEN_BALLOT_COUNT
#define OPEN_BALLOT_COUNT 0
#endif
/* If not negative, only ballots of this round stay open. Round 0 is the Join. */
#ifndef OPEN_ROUND
#define OPEN_ROUND -1
#endif
/* A restart of all validators counts as one. */
#ifndef RESTART_COUNT
#define RESTART_COUNT 0
#endif

/* Flags, off unless defined:
 *   INTACT_DISK, OLD_DISK, EMPTY_DISK, MASS_RESTART   the kinds of restart that occur
 *   MASS_RESTORE          all validators restart, any number of them from file copies, which they detect
 *   MASS_ROLLBACK         any number of validators restart with old disks, after a release quorum has synced a certificate
 *   NEW_RECORDS           any number of validators restart with newly created records
 *   OLD_DISK_JOINS        the mass-restart timeout also expires on validators with an old disk
 *   ONE_FAULT_AT_A_TIME   no restart occurs while such a validator counts as faulty
 *   OPEN_BEFORE_RESTART   only ballots from before the first restart stay open
 *   EARLY_RESTART         no new vote reaches a quorum before the first restart
 *   SURPLUS_SIGNERS       more validators sign a ballot than its quorum needs
 *   INVALID_BLOCKS        seven blocks instead of three, two without a proof and one without custody
 *   ORDERING              votes have order tips, and follow the order rules; PROGRESS needs it
 *   IMPLICIT_FIRST_VIEW   view 1 needs no Join, as in every epoch but the first
 *   LOST_HANDOVER, SECOND_INITIALIZATION, RETIRED_KEY_LEAKS   faults of handover.pml
 *   DEVICE_SNAPSHOT, COPY_BEFORE_POWER_LOSS                    faults of record.pml
 *   TOTAL_ROLLBACK                                             fault of endorsement.pml
 *   LEMMAS                asserts the steps of the safety argument too
 *   PROGRESS              asserts in every state that an honest leader can finalize
 *   NO_...                removes a rule; see rules.pml */

/* REACH names an event that fails an assertion, so that the search shows it to be reachable. */
#define FINALITY 1
#define FINALITY_AFTER_VIEW_CHANGE 2
#define QUORUM_AFTER_RULE_A 3
#define QUORUM_AFTER_RULE_B 4
#define FORGOTTEN_SIGNATURE_IN_QUORUM 5
#define TWO_BASES 6
#define NEW_VALIDATOR_VOTE 7
#define RESTARTED_VALIDATOR_VOTE 8
#define RESTORE_DETECTED 9
#define ENDORSEMENT_WITH_ABSENT_HOLDER 10
#define DROPPED_ORDER_TIP 20
#ifndef REACH
#define REACH 0
#endif
