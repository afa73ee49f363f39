# Header queries starved each other under a quota

**Found by** a model tester of the [header hash rule](sdk-continues-after-rollback.md), which caused it. No release has it.

**How it showed.** An account had 112 entries, each over 16 blocks after the last. With 3 queries a second, the SDK of 0.3.0 streamed them in 42 s, and the new one timed out.

**Cause.** Each such entry needs a header query at two producers. Up to 32 run at once, and each had its own timeout of twice `attemptTimeoutMs`. One that the
quota refused for that long failed the whole page, whose repetition used up the quota again.

**Fix.** The queries of a batch share their progress, so one times out only after none has advanced for that long. A batch has finitely many headers, so a liar cannot extend that for ever.

**Cost.** A block that nobody confirms is reported later, after the others of its page. The header queries remain: with 10 queries a second, 94 entries took 6.2 s instead of 1.7 s.

**Test.** `ancestry.test.ts`, which failed without the fix.
