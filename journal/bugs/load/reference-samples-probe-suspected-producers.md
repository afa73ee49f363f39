# Latency samples went to producers that withhold data

**Found by** a model that ran the simulated benchmark `successor_domain_withholding`, which CI did not run. Its p99 from 5 s after the fault was 1,407 ms, against 1,000.

**Cause.** I expected the proving collector or the deferral of proposals, but the chain's rounds were regular. The clients' penalty for a producer ends after 5 s, and a client then probes it with one transfer.
The client that prefers the faulty domain probed its four producers. The other clients sent five of their samples of other domains' latency there too. Nine slow transfers of 800 set the p99.

**Fix.** A sample for reference goes to a suspected producer only if all others are suspected. That producer is still probed once the client needs it. The p99 is now 626 ms.

**Test.** That case is now part of `Regression/DegradationTest`. It failed without the fix.

**Cost.** None measured. The transfer that probes a preferred producer still waits for about 1 s.
