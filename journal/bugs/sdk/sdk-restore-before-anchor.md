# A restore right after a claim or a fence made the SDK pay twice

**Found by.** A model tester of the SDK found the claim. The search for the same mistake found the fence.

**Symptom.** The connection failed after a claim's receipt, and a restore lost the claim. A second store paid a key, and the first paid it again.

**Cause.** The [earlier fix](sdk-payment-in-flight-during-restore.md) anchored the store at the next account proof. That came from the
restored chain, which had the previous anchor, so the loss was not detected.

**Fix.** `anchorProof` anchors the header that proved a claim or a fence, before the view relies on it. If the anchor is higher already, it
checks that the chain has that header. `verifyAnchor` also checks an anchor that was appended during its own check before it supersedes
it. That race was found by reading, and has no test of its own.

**Test.** `restore-before-anchor.test.ts`: "pays once after the loss of a claim" and "of a fence".

**Cost.** One more anchor, of one commit and up to two header queries, for a claim that needs a fence, for the start of the fence, and for each fenced window.
