# One holder with a lost hand-over stopped the C++ client

**Found by** a model tester of the core, when `registry draft` used an epoch that a restore had lost.

**Symptom.** A restore lost a membership change. One of five holders had been off, and returned with its disk. The chain kept running, but 9 of 9 commands
failed after 10 s, with `not_ready` or `answer_invalid`. Without the change, none did. The Python package uses the same client.

**Cause.** `EpochFollower` stored any valid hand-over from the first holder that sent it. Every later certificate of the current chain then failed as `epoch_retired`.
[Nodes](../../decisions/consensus/handover-acceptance.md) already needed several senders, and the SDK compares a new hand-over with a current head.

**Fix.** A hand-over that at most f holders have sent waits while over f connected holders have not sent it. Those include an honest one, so a true hand-over is only delayed.
It also waits for the first second after the client's first link, in which the other links come up. The commands of a recovery still take one survivor's hand-over, which they must learn of.

**Tests.** The three of `LostHandoverTest` and `test_client_leaves_the_hand_over_of_a_lost_chain` failed without the fix. `OnlyReachableHolderSuppliesTheHandovers` covers the other side. The tester's script then passed, as did a run of 20 membership changes under load.

**Cost.** A client enters an epoch with the (f + 1)-th holder's message instead of the first. One that reaches at most f holders of the genesis starts 1 s later. No message or format changes.

**What remains,** from reading. A client that reaches at most f other holders, or uses only replicas or one producer, takes one sender's hand-over and keeps it. Create a new client.
