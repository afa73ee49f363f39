# The testers' own fixes

A model tester who wrote none of the changes had about 15 minutes, so most cases ran once.

**Workbooks.** Of 26 number formats on the real program, all 16 ordinary ones passed, and 6 of the 10 that show another unit were refused. [One gap](../bugs/payouts/unit-in-format-of-uncomputed-total.md) is fixed, and two have expected failures.

**Results files.** `statement --csv` kept the results in 6 forms: unchanged, with semicolons, in UTF-16, in Windows-1252, below a title, and behind a symbolic link. Repeats of a statement, `open-file`, a receipt and a payout succeeded.

**A degraded producer with the only provers.** Batches of 2,000 transfers became final in 4 phases: with that fault, with another producer stopped, after the links to the provers returned, and after the degraded producer lost its own.

**The SDK.** The earlier tester's case was repeated: all 6 reads that ran during a restore threw `chain_mismatch`.

**Object stores and retired keys.** No new case. Both tests of `test_object_copies`, `test_object_offloading`, `test_object_retention` and 3 tests of rotations passed.

**Only read, or not tried.** The bound on blocks that wait for disk space, refused snapshots, the SDK's header queries under a quota, and the replica's expected failure.

**Altered tests.**

- `test_copies_are_counted_served_and_fetched_back` waits for the removal of `offloaded-height`. That is as strict: the file must still go, and now has to outlast the fetch.
- `OnlyProducerThatReachesTheProversTakesTheLead` has the same steps and limits.
- The other tests only gained cases.
