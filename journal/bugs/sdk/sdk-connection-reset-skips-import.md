# One connection reset made the SDK pay twice

**Found by** a model tester of the third round of fixes.

**How it showed.** A producer had pruned two receipts, and the archive reset one connection. The SDK paid one of them again.

**Cause.** An [attempt to wait less for a silent producer](sdk-silent-producer-blocks-import.md) remembered the first failure for a whole page.

Without that attempt, a page of one nonce was still queried once, and so was a claim. After one reset, a fence then cancelled every lower
window, including those that no store owned and other programs may use.

**Fix.** The import [omits no receipt](sdk-pruned-receipt-hides-others.md), so it retries until the timeout. A claim counts as unknown only if every
producer denies its receipt, or after three rounds of attempts. An unknown claim only widens a fence, which pays nothing.

**Test.** `transient-archive-failure.test.ts`. Its two single nonces and its claim failed before the fix.

**Cost.** With a silent producer and no archive, another store's pruned claim delays a takeover by three attempt timeouts instead of one.
