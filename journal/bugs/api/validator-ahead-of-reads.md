# A validator shows a final block that reads omit

**Found.** A model reviewer suspected it from the documented assumption on reads. It repeats in the simulator: the leader
understates its heights, and the honest holders verify 500 ms late. A validator had block 65, and a later read was of height 64.
Six `unknown` answers in one recorded history were not traced.

**Cause.** A read covers what an honest holder may have released. Validators get a certificate before any release, and the
honest holders cannot tell such a block from one that still awaits its proof.

**First attempt.** Holders reported their highest block with custody, and a read waited for it. The test then passed, but
`CurrentReadTest.ReadsContinueInAHaltWithOneProducerDown` failed: in a halt, that block never becomes final. Nor could a read then
show a pending result of an earlier block. The change was undone.

**Why no rule has both,** if a validator shows a block once it has the certificate. Take a block with custody, and validators with a third of the stake that no honest holder can reach. In one
run they are down, and the block is not final. In another, a lying leader reaches them, and finalizes it with the votes of the others,
which have not seen the certificate. Every message to an honest holder is the same in both. So a read that is answered in the first run,
as reads in a halt are, omits a final block in the second. Making votes depend on the holders' signatures only moves the same two runs
to the block that they have signed, and a lying leader skips any acknowledgement that validators do not verify. A client that holds the certificate can compare its height with a read's `finalized_height`.

**Second attempt.** That leaves one option: a validator hides a certified block until a release quorum has signed that it is final. In a prototype, each holder signed
every new final height, the overlay carried all signatures down, and they limited a validator's `finalized_height`. The test's validator then did not show the block.
Of 148 other tests of validators, reads, partitions, rollbacks and recoveries, `NewLeaderRetriesWithTheValidatorsLock` failed, which was not traced. The prototype was dropped:

- It hides only one field. `recovery draft` needs a validator's true `stored_final_height`, or it could replace a final block. `audit` and `diagnose` compare
  its `last_header_height` and its headers. The lying leader can also show the certificate itself.
- A restarted validator would show height 0 until it hears from a release quorum, unless the signatures get a new file.
- It adds a member message, and one signature check for each holder and certificate at every validator. Producers are already at their target of 20 Mbit/s.
  The cost is unmeasured: `fan_out_benchmark` no longer finished within 200 s.

So a fix of `finalized_height` alone is possible, with a protocol change. The two runs above rule one out for every report that rests on the certificate alone.

**Fix for a reader that has the certificate.** The reader supplies what the holders cannot know. The C++ client accepts no answer about the current state below a header that it has verified, as the SDK already did, or below
`read_height_min`. It asks again until its timeout. Every such answer states its height, so this needs no message, and costs receipts and validators nothing. Before, only `Wallet` checked its own
heights, and `Client` returned any valid old proof.

**Fix for validators.** That left a user who only reads a validator's status. So the second attempt came back in a cheaper form. Each holder signs its final height in the `ProducerStatus` that it already
sends. Once a second, the leader's heartbeat carries the signatures of a release quorum, and a validator's `finalized_height` and `/v1/blocks` stay at or below the lowest. A release quorum and a read quorum
share an honest holder, which reports at least that height.

| Objection to the prototype | Now |
|---|---|
| A new message, and a check for each holder and certificate | No new message. With 16 holders, 11 signatures of 76 bytes a second: 7 kbit/s on each link, by calculation, whatever the load. With 4 holders at 20 blocks a second, `ValidatorTrafficTest` counted 82,064 bytes a second to each validator instead of 81,592. |
| Height 0 after a restart | The file `confirmed-height`. It is never synced, because a lower height is safe. |
| `recovery draft`, `audit` and `diagnose` need the true height | They read `stored_final_height`, `last_header_height` and `allow_stale=true`, which are unchanged. |

The cost is that a validator's `finalized_height` is up to about a second old, and stays behind while the leader withholds the signatures or a release quorum is down. Signing the height into custody
attestations would need no further signature, but 8 signers of 16 meet a read quorum in only 3 holders, and an idle chain would confirm a block only with the next.

**Test.** `ClientReadsNoStateBelowTheHeightOfAValidatorDespiteALyingLeader` and `ClientQueries.AcceptsNoStateBelowAVerifiedHeader` cover the first fix, and `CurrentReadTest.ReadCoversABlockThatOnlyValidatorsAndALyingLeaderKnowToBeFinal` the second.
It stops the honest holders' verification at the event that sends the certificate, on an idle chain, and asserts that none has the block after the read. So the
order of events does not depend on the schedule: before the fix, it failed with each of 100 seeds. The same steps with an honest leader passed with all of them.

**A reader without a height.** `ReadWithoutAHeightCoversACertificateThatALyingLeaderHandsOut` remains an expected failure. A client cannot fix it: in the two runs above it reaches the same nodes as the honest holders,
and gets the same answers. Nor can a timeout, since the leader can finalize the block at any time during a halt. The first attempt is the only other choice, and ends reads in a halt.
