# The fence after a restore skipped a lost window without cancelling it

**Found by.** A model tester of the fixes.

**Symptom.** After one restore, a second store paid a key, and the key's lost transaction executed too. The wallet's next nonce was above 2^26, or both stores had one
`firstNonce` and a store without it paid first.

**Cause.** The [fence for a second restore](sdk-second-restore-defeats-fence.md) skipped all claims below the recovery's window, so a lost window outside the fence seemed never to have had an owner.

**Fix.** That design is undone. No release had it. The second store claims the lost window again.

**Open.** That prevents the lost transaction only if its nonce is used again; see [lost windows](sdk-lost-transaction-delivered.md).

**Test.** The two tests "does not execute if" in `recovery-fence.test.ts` failed with that design.
