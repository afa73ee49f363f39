# Open: a validator shows a final block that reads omit

**Found.** A model reviewer suspected it from the documented assumption on reads. It repeats in the simulator: the leader
understates its heights, and the honest holders verify 500 ms late. A validator had block 65, and a later read was of height 64.
Six `unknown` answers in one recorded history were not traced.

**Cause.** A read covers what an honest holder may have released. Validators get a certificate before any release, and the
honest holders cannot tell such a block from one that still awaits its proof.

**Fix.** None. A read would have to ask the validators, or wait for every attested block. Both make reads fail during a halt;
see [current answers](current-answers.md). Neither was built.

**Test.** `CurrentReadTest.ReadCoversABlockThatOnlyValidatorsAndALyingLeaderKnowToBeFinal` is expected to fail.
