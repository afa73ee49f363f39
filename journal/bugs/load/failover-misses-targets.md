# Two faulty leaders, or a withholding domain, miss the failover targets

> Later: After [faster failover](../../decisions/faults/failover-at-peak.md), these cases pass as `Hardest/DegradationTest` with one seed. The search over 20 seeds has not been repeated.

**Found by** the simulator's degradation tests.

**Symptom.** The targets are a gap of 1 s between receipts, and 2 s for every transfer. A slow leader with a slow successor caused a gap of 1,354 ms.
The slowest transfer took 2,599 ms with a withholding leader and a colluder, and 3,731 ms with a withholding failure domain at peak.

**Cause.** One refusal as overloaded keeps a client at a late producer for 1.5 s. The other causes are [only inferred](../../decisions/faults/leader-faults.md#costs-and-misses):
two hedges of 1 s in a row, and two slow producers that serve both relays of a group.

**Open.** No fix was attempted: it is performance work, and every transfer still becomes final.

**Test.** `MissedTargetTest` is an expected failure. It still requires a gap of at most 2 s, and every transfer within 5 s.
