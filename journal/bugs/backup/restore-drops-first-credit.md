# A restore dropped stored final payments after a new wallet's first credit

Found by a model reviewer of the backups, in 0.3.0.

**Symptom.** Every restored disk had a block that paid a new wallet, and none had the finality certificate of its opening. The recovery warned with `recipient_uncertain`, and dropped that block and all later ones, although they had been final.

**Cause.** A block could pay a wallet whose opening was not final. Without the certificate, that block equals an abandoned fork in which the payer meant another owner.

**Fix.** Under [rules version 4](../../decisions/ledger/finality-bounds.md), a transaction targets only accounts below its block's `certified_account_count`, and a holder stores a block that raises the count only after it has synced the certificate.

**Test.** `test_restore_keeps_the_stored_blocks_after_an_uncertified_opening`, `GenerationScenarioTest.BlocksAfterAnUncertifiedOpeningAreKeptWithoutAWarning`, `FinalityBoundsTest.PaymentToAPendingAccountAppliesWithoutARefusal` and `ForgedBoundsTest`. The simulator checks every attestation and final block against the finality that exists.

**Cost.** A format change, and a first credit that is sent before the opening's receipt waits for it.

**Still open.** A restore that has the opening without its certificate still retires that wallet. It then has no credit on the restored chain.
