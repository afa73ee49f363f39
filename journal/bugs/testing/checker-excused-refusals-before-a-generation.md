# The history checker mishandled lost governance changes of format 1

**Found by** a run of the `history` stage, and a model developer's review of the first fix.

**Symptom.** The stage failed: two registry changes of format 1 had "neither a receipt nor a proof of its expiry". A restore had lost them, and rules version 4 refuses them for good once a generation has started.

**Cause.** The checker knew that rule only as a reason for a refusal, and not as proof that the transaction is void.

**First fix.** A recorded `not_authorized` counted as void if the history had any generation by its end. That was right for the failed run, but not as strict as before:

- A refusal *before* the generation also counted, although the change could still execute afterwards. The check of refusal reasons had the same gap, so a valid change that was wrongly refused before a later restore passed both.
- No check failed if such a change *executed* after the generation.

**Fix.** The refusal counts only if the generation's block may have been ordered by the time of the answer, and `validity` reports the execution.

**Tests.** In `checker/test/restore.test.ts`: a refusal after the generation is permitted; one before it, a missing one, and an execution are detected.

**Cost.** None.

## The look-up of such a change

Without its operation, it answers `unknown` with `resubmit: true`, although the change never executes. A look-up by sender and nonce cannot do better. In history A the lost block used that nonce for the change, and in history B for a transfer,
which its sender must submit again. The restored nodes and the request are equal, and `false` would lose the payment in B. The flag says that the nonce is unused; the resubmission then gets the permanent `not_authorized`, which ends the retries.
The same holds for a lost transaction of format 2, which gets `wrong_generation`. A look-up that names the operation [now recognizes a void change](../api/look-up-of-a-void-change.md).
