# Lost certificates halted or delayed a replay

**Found by** a model tester of the fixes.

**Symptom.** All holders were restored from one damaged backup, above its newest snapshot.

1. Without one certificate file they stayed at height 0, although all headers and blocks were intact.
2. A corrupt header and the certificate before it cost 10 s for each earlier certificate, 145 s in all.
3. A corrupt first header of an epoch halted them if the header before it had no certificate.

**Cause.** The replay read headers only as a proof of up to 256, which fails with its last certificate. It then took the start of that window for the
damaged height, searched only 256 heights for a proof, and accepted no gap of two epochs.

**Fix.** A failed read falls back to the shortest proof. After the 10 s for a repair from peers, intact stored headers need no certificate, since the store
receives only verified proofs. The intact headers of an earlier epoch are replayed before a gap. On real processes, the replays of cases 1 and 2 took 12 s.
The header store is unchanged, because its other readers must not offer what has no proof.

**Test.** `RestoredHoldersReplayIntactHeadersAfterOneRepairTimeout`, `IntactCertificatesBelowAGapDoNotDelayTheReplay` and
`HeaderAfterAnUncertifiedEpochEndIsComputed` failed without the fix.

**Longer ranges, in version 0.4.** Blocks more than 256 heights below the next intact certificate still had no proof, so no holder offered them, and a restored cluster could halt.
After the same 10 s, the replay now follows the intact headers to a certificate up to 16,384 heights later, the limit of a proof, and repairs the store with that proof.
`OlderHoldersCatchUpPastLostCertificates` lost its marker. Receipts of those blocks have every header up to that certificate. A longer range, or one that ends an epoch, still needs a backup; no test covers that.
