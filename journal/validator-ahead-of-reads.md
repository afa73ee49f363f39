# Open: a validator shows a final block that reads omit

**Found.** A model reviewer suspected it from the documented assumption on reads. It repeats in the simulator: the leader
understates its heights, and the honest holders verify 500 ms late. A validator had block 65, and a later read was of height 64.
Six `unknown` answers in one recorded history were not traced.

**Cause.** A read covers what an honest holder may have released. Validators get a certificate before any release, and the
honest holders cannot tell such a block from one that still awaits its proof.

**Attempt.** Holders reported their highest block with custody, and a read waited for it. The test then passed, but
`CurrentReadTest.ReadsContinueInAHaltWithOneProducerDown` failed: in a halt, that block never becomes final. Nor could a read then
show a pending result of an earlier block. The change was undone.

**Why no rule has both.** Take a block with custody, and validators with a third of the stake that no honest holder can reach. In one
run they are down, and the block is not final. In another, a lying leader reaches them, and finalizes it with the votes of the others,
which have not seen the certificate. Every message to an honest holder is the same in both. So a read that is answered in the first run,
as reads in a halt are, omits a final block in the second. Making votes depend on the holders' signatures only moves the same two runs
to the block that they have signed, and a lying leader skips any acknowledgement that validators do not verify. A client that holds the certificate can compare its height with a read's `finalized_height`.

**Test.** `CurrentReadTest.ReadCoversABlockThatOnlyValidatorsAndALyingLeaderKnowToBeFinal` is expected to fail.
