# One connection reset made the SDK pay twice

**Found by** a model tester of the third round of fixes.

**How it showed.** A producer had pruned two receipts, and the archive reset one connection. The SDK paid one of them again.

**Cause.** An [attempt to wait less for a silent producer](sdk-silent-producer-blocks-import.md) remembered the first failure for a whole page.

**Fix.** That attempt is undone, and its delay is a known issue again.

**Test.** `transient-archive-failure.test.ts`, which failed with the attempt.

**Open.** A page of one nonce is queried once, so one reset still counts as an unreachable archive there.
