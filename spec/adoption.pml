/* Which hand-overs a node takes from its peers; docs/internals/model.md explains the abstractions. Each iteration of the
 * loop is one step of the adversary, who controls the network and the restarts. Defining a NO_ macro removes one rule. */

#include "parameters.pml"

/* Three honest holders, a prover, a relay and its subscriber. STRANGER has a disk from a lost chain or a copy of the
 * cluster, and the key of the fourth holder, so f is 1. With SECOND_STRANGER, it has the key of a fifth too. */
#define HOLDER_COUNT 3
#define PROVER 3
#define RELAY 4
#define SUBSCRIBER 5
#define STRANGER 6
#define NODE_COUNT 6
#define FAULTY_COUNT 1
#define RELEASE_COUNT 3
#define HEIGHT_MAX 2

/* The hand-overs of epoch 0. The chain of FOREIGN forks at the genesis, and both have valid certificates. */
#define NONE 0
#define CURRENT 1
#define FOREIGN 2

typedef Node {
  /* On disk: the height of its last final header, which is on the current chain, and its hand-over. */
  byte final_height;
  byte handover;
  /* The process: a certificate has covered its challenge, and a survey has reached it before that. */
  bit is_running;
  bit is_surveyed
}
Node nodes[NODE_COUNT];

/* The final height of the current chain, and the height of each hand-over's header, or 0 if there is none. */
byte chain_height;
byte heights[3];
byte restart_count;

/* Temporaries of one step. They are zero between steps. */
byte receiver, sender;
hidden byte i, offer, report_count;
hidden byte is_handover_current, is_disk_consistent, is_progress_possible, is_survivor_reported, is_unreached;

#define RECEIVER nodes[receiver]
#define REQUIRE(condition) skip; if :: (condition) :: else -> goto end_step fi
#define CHOOSE(variable, limit) do :: variable < (limit) -> variable++ :: break od
#define COUNT_HOLDERS(field, test) ((nodes[0].field test) + (nodes[1].field test) + (nodes[2].field test))

/* Rules */

/* A hand-over has the hash of its header and that of the parent. A holder's own block counts like a final one. */
#define CONFLICTS(node, kind) (kind == FOREIGN && node.final_height > 0 && node.final_height + 1 >= heights[FOREIGN])
#define IS_FINAL(node, kind) (!IS_SET(NO_OWN_HEADER) && kind == CURRENT && node.final_height >= heights[CURRENT])

/* The peers that validators dial. The stranger is one only with FOREIGN_UPSTREAM. */
#define IS_UPSTREAM \
  (receiver >= RELAY && (sender < HOLDER_COUNT || (sender == RELAY && receiver == SUBSCRIBER) || \
                         (sender == STRANGER && IS_SET(FOREIGN_UPSTREAM)) || IS_SET(NO_DIRECTION_CHECK)))
/* One upstream suffices if headers link the hand-over to the validator's final one. Its sender can supply them all. */
#define IS_LINKED(node, kind) (kind == CURRENT || node.final_height == 0 || IS_SET(NO_LINK_CHECK))
#define COUNT_UPSTREAMS(kind) (COUNT_REPORTS(kind) + (receiver == SUBSCRIBER && nodes[RELAY].handover == kind))
#define FOLLOWS_UPSTREAM(node, kind) (IS_UPSTREAM && (IS_LINKED(node, kind) || COUNT_UPSTREAMS(kind) >= 2))
#define IS_RECOVERING(node) (node.is_surveyed && (!node.is_running || IS_SET(NO_RUNNING_CHECK)))

/* Every holder that has the hand-over reports it, which is the adversary's best schedule for an adoption. */
#define COUNT_REPORTS(kind) (COUNT_HOLDERS(handover, == kind) + (kind == FOREIGN) * (1 + IS_SET(SECOND_STRANGER)))
/* Erased holders follow a survivor with which they are a release quorum. */
#define IS_EMPTY(node) (!node.is_running && node.final_height == 0 && node.handover == NONE)
#define FOLLOWS_SURVIVOR(node, kind) \
  (receiver < HOLDER_COUNT && IS_EMPTY(node) && COUNT_REPORTS(kind) != 0 && \
   IS_EMPTY(nodes[0]) + IS_EMPTY(nodes[1]) + IS_EMPTY(nodes[2]) + COUNT_REPORTS(kind) >= RELEASE_COUNT)
#define ACCEPTS(node, kind) \
  ((!CONFLICTS(node, kind) || IS_SET(NO_HASH_CHECK)) && \
   (IS_FINAL(node, kind) || COUNT_REPORTS(kind) > (IS_SET(NO_REPORT_QUORUM) -> 0 : FAULTY_COUNT) || \
    FOLLOWS_UPSTREAM(node, kind) || IS_RECOVERING(node) || FOLLOWS_SURVIVOR(node, kind)))

/* Steps */

inline finalize_block() {
  REQUIRE(chain_height < HEIGHT_MAX && heights[CURRENT] == 0);
  chain_height++;
  if
  :: heights[CURRENT] = chain_height; printf("step: height %d is final, and ends the epoch\n", chain_height)
  :: printf("step: height %d is final\n", chain_height)
  fi
}

/* A node gets headers only from peers that still run its epoch. */
inline append_headers() {
  CHOOSE(receiver, NODE_COUNT - 1);
  REQUIRE(receiver != PROVER && RECEIVER.handover == NONE && COUNT_HOLDERS(handover, == CURRENT) == 0);
  RECEIVER.final_height = chain_height;
  RECEIVER.is_running = 1;
  printf("step: node %d has the headers up to %d\n", receiver, chain_height)
}

/* The stranger may count itself into the release quorum. Only one holder need have the block's delta. */
inline assemble_handover() {
  REQUIRE(heights[CURRENT] != 0 && nodes[0].handover == NONE && nodes[0].final_height == heights[CURRENT] &&
          COUNT_HOLDERS(final_height, == heights[CURRENT]) + 1 >= RELEASE_COUNT);
  nodes[0].handover = CURRENT;
  printf("step: holder 0 assembles the hand-over\n")
}

inline deliver_handover() {
  CHOOSE(receiver, NODE_COUNT - 1);
  CHOOSE(sender, STRANGER);
  offer = (sender == STRANGER -> (heights[FOREIGN] != 0 -> FOREIGN : NONE) : nodes[sender].handover);
  REQUIRE(offer != NONE && RECEIVER.handover == NONE && ACCEPTS(RECEIVER, offer));
  RECEIVER.handover = offer;
  printf("step: node %d stores the hand-over %d of node %d\n", receiver, offer, sender);
  CHECK(is_disk_consistent, !CONFLICTS(RECEIVER, offer));
  CHECK(is_handover_current, offer == CURRENT || IS_SET(CONSISTENCY_ONLY));
  CHECK(is_unreached, !(IS_SET(REACH_ERASED_HOLDER) && receiver < HOLDER_COUNT && RECEIVER.final_height == 0))
}

inline restart_node() {
  CHOOSE(receiver, NODE_COUNT - 1);
  RECEIVER.is_running = 0;
  RECEIVER.is_surveyed = 0;
  if
  :: IS_SET(EMPTY_DISK) -> RECEIVER.final_height = 0; RECEIVER.handover = NONE
  :: true
  fi;
  printf("step: node %d restarts at height %d\n", receiver, RECEIVER.final_height);
  restart_count++
}

inline deliver_survey() {
  CHOOSE(receiver, NODE_COUNT - 1);
  REQUIRE(receiver != PROVER && (IS_SET(SURVEY_AFTER_RESTART) || RECEIVER.is_running));
  RECEIVER.is_surveyed = 1;
  printf("step: a survey reaches node %d\n", receiver)
}

/* Without the stranger's help, a holder that lacks the hand-over can get it, and then so can every other node. A lost
 * disk counts as a second fault, so the check needs a survey then. */
inline check_progress() {
  REQUIRE(COUNT_HOLDERS(handover, == CURRENT) != 0 && COUNT_HOLDERS(handover, == NONE) != 0);
  report_count = 0;
  for (i : 0 .. HOLDER_COUNT - 1) {
    report_count = report_count + (nodes[i].handover == NONE && ACCEPTS(nodes[i], CURRENT))
  }
  CHECK(is_progress_possible, report_count != 0 || (restart_count != 0 && IS_SET(EMPTY_DISK)));
  for (i : 0 .. HOLDER_COUNT - 1) {
    CHECK(is_survivor_reported, nodes[i].is_running || !nodes[i].is_surveyed || ACCEPTS(nodes[i], CURRENT))
  }
}

active proctype run_adoption() {
  atomic {
    /* With PAST_FORK, every node has a final header that the other chain lacks. */
    chain_height = IS_SET(PAST_FORK);
    for (i : 0 .. NODE_COUNT - 1) { nodes[i].is_running = 1; nodes[i].final_height = (i != PROVER) * chain_height }
    /* HEIGHT_MAX + 2 is beyond what any header can refute. */
    if
    :: heights[FOREIGN] = 1
    :: heights[FOREIGN] = HEIGHT_MAX + 2
    fi
  }
  do
  :: atomic {
    if
    :: finalize_block()
    :: append_headers()
    :: assemble_handover()
    :: deliver_handover()
    :: deliver_survey()
    :: restart_count < RESTART_COUNT -> restart_node()
    :: !IS_SET(CONSISTENCY_ONLY) -> check_progress()
    fi;
end_step:
    receiver = 0;
    sender = 0
  }
  od
}
