# A long halt moved the validators to the producers

**Found** by a model tester of the validators. After 160 s without a prover, 4 producers had 183 and 263 of 300 validators as
subscribers, although all relays worked.

**Cause.** A validator treated 30 s without finality as an omission by its upstreams. All moved their fallbacks together, the third
attempt was a producer, and the hold time quadrupled.

**Fix.** The check is now a probe: a subscription of 2 s, at a random time every 20 to 40 s. A hidden view certificate arrives in that
time, after which the deposed leader's heartbeats no longer count and the ordinary fallback starts. A probe during which a new Join
arrives stays until that Join is resolved or the next probe is due.

**Test.** `RelayedHaltTest.ValidatorsStayWithWorkingRelays`, which counts the subscribers every second.

**Cost.** During a halt, each validator makes one handshake every 30 s on average, a third of them with a producer.
