# One member's backlog delayed all other members

**Found by** a model's [review](../../decisions/faults/faulty-member.md) of what one member can fill. In a transport test, another member's message then waited behind all 200 slow
messages of a flood.

**Cause.** The protocol thread handled a member's whole receive backlog, up to 512 KiB, before the next event.

**Fix.** Deficit round-robin: each connection of a member runs for 2 ms, and then yields to the other events. The order within a connection is unchanged.

**Cost.** One clock read for each message; throughput was not measured. There is still no rate limit: a member can use all the time that others leave,
and a single message is not preempted.

**Test.** `OtherMembersOvertakeTheBacklogOfAMember`. With an unlimited slice, the other message has index 200; with the fix, under 10.
