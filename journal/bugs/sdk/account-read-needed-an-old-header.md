# The SDK could not read an account with an old recovery request

**Found by** a model tester of [the due time's fix](recovery-due-time-lacked-pauses.md), before its release.

**Symptom.** `getAccount` threw `before_checkpoint` if the client's checkpoint was later than the account's pending recovery request, and `pruned` once the producers had pruned that block.
So the owner saw neither the balance nor the request that it has to cancel. The SDK of 0.3.0 answered with the same checkpoint.

**Cause.** The date needs the header of the request's block, and the call failed without it. A delay can last 366 days, and a request stays after it. The command already had a fallback.

**Fix.** If two producers, or the only one, cannot prove that header to the client, the date is the proof's `due_time_ms` plus the margin. One URL of several cannot force that.

**Test.** "and is a lower bound if the request's header is pruned or precedes the checkpoint" in `sdk/test/cluster/controls.test.ts` failed without the fix.
Both cases were also run on real clusters, one of which pruned, before and after the fix.

**Cost.** That date omits all pauses, so it can precede the request. It is never too late. A client with an archive among its URLs can get it too.
