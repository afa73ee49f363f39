# Three safety rules had no test that failed without them

**Found** in a full mutation run at `524de21`: 145 of 148 mutations were caught.

**Cause.** The rules were intact. Later rules had changed the scenarios of their tests, so that those passed without them.

| Mutation | Why its test passed | Added test |
|---|---|---|
| `receipt-copies` | The erased signers stayed down, so no release quorum synced the certificate either. | `CertificateWithoutItsBlockIsNoCopy` restarts them, and delays only the blocks. |
| `attestation-reset` | The order tip was one block above the stale attestations. | `AttestedOrderTipOfRestartedSignersGetsNoVote` erases the signers just after they have attested it. |
| `certificate_sync` | Enough holders had synced the certificate before the receipt anyway. Why was not traced. | `BlockThatFinalizesDuringADiskStallIsNotReleased` stalls every disk between the acknowledgements and the votes. |

**Fix.** Each added test fails with its mutation and passes without it. The earlier tests remain, with the same assertions.
`StaleAttestationTest` now also checks a validator's last vote, because missing acknowledgements prevent finality by themselves.
