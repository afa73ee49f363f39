# A stolen hot key blocked its own revocation

Found by a model tester of the ledger, in 0.3.0.

**Symptom.** The hot key of a `legacy` wallet sent 65,536 failing transfers with nonces 512 apart. The signers' draft then got `nonce_ranges_full`, and the key kept paying its limit.

**Cause.** The hot key and the signers shared the limit of the nonce tree, and a draft needs a new leaf.

**Fix.** Admission lets a transaction without full authority grow its sender's tree to a quarter of the limit. Each producer admits 128 such leaves before they execute, so even 256 producers leave a quarter
to the signers. The hot key can still use its existing pages and the lowest unused nonce.

The existing limit for large trees, 1,024 leaves, would have been simpler, but a hot key's own drafts spread over 8,192 pages.

**Test.** `NonceBudgetTest.HotKeyLeavesMostOfTheTreeToTheSigners`, which admitted every transfer without the fix. The tester's script passes.

**Cost.** Admission reads the final key and signers of each sender that uses a nonce. No rule of execution changes.

**Second fix.** A lying producer skips admission, so rules version 4 skips the transaction as `nonce_ranges_full`, at the same quarter. That replaces admission's limit, its 128 reserved leaves and its cost.
`SignerTest.ExecutionLeavesMostOfTheNonceTreeToTheSigners` shows it, and that version 3 accepts the same transaction.

**Still open.** A tree that 0.3.0 filled stays full. The signers then need `--nonce` with the wallet's lowest unused nonce.
