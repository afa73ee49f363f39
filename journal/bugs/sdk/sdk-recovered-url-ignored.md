# A URL was ignored after a timeout, so one lying producer caused a double payment

**Found by.** A model tester of the SDK's fixes.

**Symptom.** One of two URLs replayed an old account proof. The other had 300 ms of latency and one timeout 10 s earlier. The SDK repeated another program's final transfer.

**Cause.** For 60 s after a timeout, a second query [waited at most 250 ms](sdk-silent-second-url.md) for that producer, and then trusted the first. Header queries had the same rule.

**Fix.** That rule is removed. Each second query gets a whole attempt.

**Rejected.** Probing in the background: a producer can return between two probes, and is ignored until the next.

**Test.** `recovered-producer.test.ts`.

**Cost.** While one of only two URLs is silent, each second query takes `attemptTimeoutMs` again.
In one run with default timeouts on a busy machine, a payment took 16 to 20 s, and a restarted wallet's first one 33 to 49 s. With three URLs, both took under 1 s.
